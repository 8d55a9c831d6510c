//! What a market still owes a worker, given all that it has paid.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardproof_protocol::api::{Credit, Receipt, VerdictSummary};
use shardproof_protocol::{Address, Id, JobName, Payslip, SignedReceipt};

use crate::chain::Chain;
use crate::{Measure, Promised, Settled, Shortfall};

/// A market's receipts, paid claims and verdicts, held against some workers' notes.
pub struct Reconciliation {
    /// By run and worker.
    cases: BTreeMap<Id, BTreeMap<Address, Case>>,
    chain: Chain,
    convicts: BTreeSet<(Address, String, u64)>,
    /// Those whom a receipt forfeits. A restore may have lost their verdicts.
    forfeited: BTreeSet<Address>,
}

struct Case {
    promised: Promised,
    /// The worker's part of each receipt of the run. The first is the one that was paid.
    paid: Vec<Payslip>,
    settled: BTreeSet<Settled>,
    /// If a contract's books have the run, what they pay for it, where they know that.
    counted: Option<Option<u64>>,
    twin: Twin,
}

/// What was paid under a run's other name. Lines that one receipt leaves unchecked may be paid by a
/// second, and after a restore the run may end again with all of them earned.
#[derive(Default)]
struct Twin {
    first: Option<Payslip>,
    settled: BTreeSet<Settled>,
    counted: u64,
}

impl Twin {
    /// What is left of a claim for this `cost`, if the twin's has been `granted` so much just now.
    fn leaves(&self, cost: u64, has_receipt: bool, granted: u64) -> u64 {
        let claimed = Settled::total(&self.settled).saturating_add(granted);
        match &self.first {
            first if has_receipt => {
                let earned = first.as_ref().map_or(0, Payslip::earned);
                cost.saturating_sub(claimed.max(self.counted).max(earned))
            }
            Some(first) => cost.min(first.unchecked().saturating_sub(claimed)),
            None => cost,
        }
    }
}

/// What a worker is owed for one run.
#[derive(Debug, Serialize)]
pub struct Owed {
    /// Who is.
    pub worker: Address,
    /// The run.
    #[serde(flatten)]
    pub job: JobName,
    /// How much.
    #[serde(flatten)]
    pub shortfall: Shortfall,
    /// See [`Settled::in_full`].
    pub in_full: bool,
    /// See [`Settled::paid_before`].
    pub paid_before: u64,
    /// See [`Settled::beyond`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beyond: Option<u64>,
    /// The service has lost the run.
    pub lost: bool,
}

impl Reconciliation {
    /// `promises` are as [`Promised::gather`] gives them.
    pub fn new(promises: BTreeMap<(Address, Id), Promised>) -> Self {
        let mut cases = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((worker, run), promised) in promises {
            let (paid, settled, counted, twin) = Default::default();
            cases
                .entry(run)
                .or_default()
                .insert(worker, Case { promised, paid, settled, counted, twin });
        }
        Self { cases, chain: Chain::default(), convicts: [].into(), forfeited: [].into() }
    }

    /// In the order in which they were paid. The caller checks signatures.
    pub fn add_receipt(&mut self, signed: &SignedReceipt) {
        self.chain.add(signed);
        for account in &signed.receipt.workers {
            let forfeits = account.lines.iter().any(|line| line.credit == Credit::Forfeited);
            self.forfeited.extend(forfeits.then_some(account.worker));
        }
        for (&worker, case) in self.cases.get_mut(&signed.receipt.run).into_iter().flatten() {
            case.paid.push(Payslip::of(&signed.receipt, worker));
        }
        for (&worker, case) in
            self.cases.get_mut(&Receipt::second_of(signed.receipt.run)).into_iter().flatten()
        {
            case.twin.first.get_or_insert_with(|| Payslip::of(&signed.receipt, worker));
        }
    }

    /// One that is given twice counts once.
    pub fn add_settled(&mut self, claim: Settled) {
        if let Some(case) = self.case(claim.worker, Receipt::second_of(claim.run)) {
            case.twin.settled.insert(claim.clone());
        }
        if let Some(case) = self.case(claim.worker, claim.run) {
            case.settled.insert(claim);
        }
    }

    /// Those of this worker's notes, under both their names.
    pub fn runs(&self, worker: Address) -> Vec<Id> {
        let own = self.cases.iter().filter(|it| it.1.contains_key(&worker));
        own.flat_map(|(&run, _)| [run, Receipt::second_of(run)]).collect()
    }

    /// A contract pays this `cost`, by a receipt that need not be among those added.
    pub fn add_counted(&mut self, worker: Address, run: Id, cost: Option<u64>) {
        self.case(worker, run).into_iter().for_each(|case| case.counted = Some(cost));
        let other = self.case(worker, Receipt::second_of(run));
        other.into_iter().for_each(|case| case.twin.counted = cost.unwrap_or(0));
    }

    fn case(&mut self, worker: Address, run: Id) -> Option<&mut Case> {
        self.cases.get_mut(&run)?.get_mut(&worker)
    }

    /// A restore may have lost the receipt that forfeited its worker.
    pub fn add_verdict(&mut self, verdict: VerdictSummary) {
        self.convicts.insert((verdict.worker, verdict.tenant, verdict.batch));
    }

    /// What a market that `pays` so owes, and the runs that may yet get a receipt.
    pub fn decide(self, pays: Measure) -> (Vec<Owed>, Vec<JobName>) {
        let (mut owed, mut without_receipt) = (Vec::new(), Vec::new());
        let mut granted = BTreeMap::new();
        for (worker, case) in self.cases.into_values().flatten() {
            let Case { mut promised, mut paid, settled, counted, twin } = case;
            if counted == Some(None) && paid.is_empty() {
                without_receipt.push(promised.job);
                continue;
            }
            // The run has ended twice, and the contract has paid by a receipt that is not here.
            if let Some(first) = paid.first_mut()
                && counted.flatten().is_some_and(|cost| cost < first.earned())
            {
                promised.void_accepted();
                promised.payslips.push(first.clone());
                first.lines.clear();
            }
            let counted = counted.map(Option::unwrap_or_default);
            let (in_full, JobName { tenant, batch, .. }) = (paid.is_empty(), &promised.job);
            // A liar has only one verdict.
            let mut verdicts = self.convicts.iter().filter(|it| it.0 == worker);
            let is_liar = verdicts.any(|it| in_full || (&it.1, it.2) == (tenant, *batch))
                || in_full && self.forfeited.contains(&worker);
            // Or the receipt that has judged its answers is not here.
            if is_liar || in_full && counted.is_some() {
                promised.void_accepted();
            }
            let displaced = in_full.then(|| promised.displaced(&self.chain)).flatten();
            let lost =
                (in_full && displaced.is_none()).then(|| promised.write_off(&self.chain)).flatten();
            let Some(first) = paid.first().or(displaced.as_ref()).or(lost.as_ref()) else {
                without_receipt.push(promised.job);
                continue;
            };
            let later = paid.get(1..).unwrap_or_default();
            let (paid_before, mut settled) = (Settled::total(&settled), settled);
            if let cost @ 1.. = Settled::rest(counted.unwrap_or(0), &settled) {
                settled.insert(Settled { cost, in_full: true, ..Settled::default() });
            }
            if let Some(mut shortfall) = promised.shortfall_after(first, later, &settled, pays) {
                let (run, whole) = (promised.job.run, shortfall.cost);
                let just_now =
                    granted.get(&(worker, Receipt::second_of(run))).copied().unwrap_or(0);
                shortfall.cost = twin.leaves(whole, !in_full, just_now);
                if shortfall.cost == 0 && whole > 0 {
                    continue;
                }
                granted.insert((worker, run), shortfall.cost);
                let (job, lost) = (promised.job, lost.is_some());
                let beyond = paid.first().map(Payslip::earned).max(counted);
                let in_full = beyond.is_none();
                owed.push(Owed { worker, job, shortfall, in_full, paid_before, beyond, lost });
            }
        }
        (owed, without_receipt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardproof_protocol::api::{ReceiptLine, WorkerReceipt};
    use shardproof_protocol::{Accepted, Closed, Identity, Note, Says, Stamp, Terms};

    #[test]
    fn lines_that_were_cleared_late_are_paid_once_though_their_run_ends_again() {
        let (worker, run) = Default::default();
        let [unchecked, late, again] = [
            (run, Credit::Unchecked),
            (Receipt::second_of(run), Credit::Redone),
            (run, Credit::Redone),
        ]
        .map(|(run, credit)| {
            let workers = vec![WorkerReceipt {
                worker,
                lines: vec![ReceiptLine { chunk: 0, barrier: 0, credit }],
            }];
            let (tenant, steps) = ("north".into(), vec!["wires".into()]);
            Receipt { tenant, run, steps, costs: vec![10], workers, ..Receipt::default() }
        });
        let notes = [&unchecked, &late, &again].map(|it| {
            let job = JobName { tenant: String::new(), batch: 0, run: it.run };
            Note { worker, job, says: Says::Payslip(Payslip::of(it, worker)), terms: None }
        });
        for paid in [&[&unchecked, &late, &again][..], &[&unchecked, &again], &[&again]] {
            let mut reconciliation = Reconciliation::new(Promised::gather(&notes));
            for &receipt in paid {
                reconciliation.add_receipt(&SignedReceipt::sign(
                    &Identity::from_seed([1; 32]),
                    receipt.clone(),
                ));
            }
            let owed: u64 =
                reconciliation.decide(Measure::Earned).0.iter().map(|it| it.shortfall.cost).sum();
            assert_eq!(owed, if paid.len() == 2 { 10 } else { 0 });
        }
    }

    #[test]
    fn a_lost_run_owes_nothing_to_a_worker_whom_any_receipt_forfeits() {
        let (worker, run) = (Address::default(), Id([1; 16]));
        let is_owed = |credit| {
            let lines = vec![ReceiptLine { chunk: 0, barrier: 0, credit }];
            let other = Receipt {
                tenant: "north".into(),
                workers: vec![WorkerReceipt { worker, lines }],
                ..Receipt::default()
            };
            let terms = Some(Terms { costs: vec![10], ..Terms::default() });
            let closed =
                Closed { stamp: Stamp { at: 1, ..Stamp::default() }, receipts: 0, last: None };
            let notes =
                [Says::Accepted(vec![Accepted(0, 0, 1)]), Says::Closed(closed)].map(|says| {
                    let job = JobName { tenant: String::new(), batch: 0, run };
                    Note { worker, job, says, terms: terms.clone() }
                });
            let mut reconciliation = Reconciliation::new(Promised::gather(&notes));
            reconciliation.add_receipt(&SignedReceipt::sign(&Identity::from_seed([1; 32]), other));
            !reconciliation.decide(Measure::Earned).0.is_empty()
        };
        assert_eq!([Credit::Used, Credit::Forfeited].map(is_owed), [true, false]);
    }

    #[test]
    fn a_second_receipt_is_owed_beyond_what_the_contract_paid_by_the_first() {
        let (worker, run) = Default::default();
        let lines = vec![ReceiptLine { chunk: 0, barrier: 0, credit: Credit::Used }];
        let workers = vec![WorkerReceipt { worker, lines }];
        let second =
            Receipt { steps: vec!["wires".into()], costs: vec![10], workers, ..Receipt::default() };
        let job = JobName { tenant: String::new(), batch: 0, run };
        let note =
            Note { worker, job, says: Says::Payslip(Payslip::of(&second, worker)), terms: None };
        let owed = |counted, settled: Option<Settled>| {
            let mut reconciliation = Reconciliation::new(Promised::gather([&note]));
            reconciliation
                .add_receipt(&SignedReceipt::sign(&Identity::from_seed([1; 32]), second.clone()));
            reconciliation.add_counted(worker, run, counted);
            settled.into_iter().for_each(|claim| reconciliation.add_settled(claim));
            reconciliation
                .decide(Measure::Earned)
                .0
                .first()
                .map(|it| (it.shortfall.cost, it.beyond))
        };
        assert_eq!(
            [Some(0), Some(3), Some(10), None].map(|counted| owed(counted, None)),
            [Some((10, Some(0))), Some((7, Some(3))), None, None]
        );
        let paid = Settled { cost: 7, beyond: Some(3), ..Settled::default() };
        assert_eq!(owed(Some(3), Some(paid)), None);
    }
}
