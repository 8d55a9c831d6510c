//! What a market still owes a worker, given all that it has paid.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::api::VerdictSummary;
use crate::chain::Chain;
use crate::{Address, Id, JobName, Measure, Payslip, Promised, Settled, Shortfall, SignedReceipt};

/// A market's receipts, paid claims and verdicts, held against some workers' notes.
pub struct Hearing {
    /// By run and worker.
    cases: BTreeMap<Id, BTreeMap<Address, Case>>,
    chain: Chain,
    convicts: BTreeSet<(Address, String, u64)>,
}

struct Case {
    promised: Promised,
    /// The worker's part of each receipt of the run. The first is the one that was paid.
    paid: Vec<Payslip>,
    settled: BTreeSet<Settled>,
    /// What a contract pays for the run.
    counted: Option<u64>,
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

impl Hearing {
    /// `promises` are as [`Promised::gather`] gives them.
    pub fn new(promises: BTreeMap<(Address, Id), Promised>) -> Self {
        let mut cases = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((worker, run), promised) in promises {
            let (paid, settled, counted) = Default::default();
            cases.entry(run).or_default().insert(worker, Case { promised, paid, settled, counted });
        }
        Self { cases, chain: Chain::default(), convicts: BTreeSet::new() }
    }

    /// In the order in which they were paid. The caller checks signatures.
    pub fn add_receipt(&mut self, signed: &SignedReceipt) {
        self.chain.add(signed);
        for (&worker, case) in self.cases.get_mut(&signed.receipt.run).into_iter().flatten() {
            case.paid.push(Payslip::of(&signed.receipt, worker));
        }
    }

    /// One that is given twice counts once.
    pub fn add_settled(&mut self, claim: Settled) {
        if let Some(case) = self.case(claim.worker, claim.run) {
            case.settled.insert(claim);
        }
    }

    /// Those of this worker's notes.
    pub fn runs(&self, worker: Address) -> Vec<Id> {
        self.cases.iter().filter(|it| it.1.contains_key(&worker)).map(|it| *it.0).collect()
    }

    /// A contract pays this `cost`, by a receipt that need not be among those added.
    pub fn add_counted(&mut self, worker: Address, run: Id, cost: u64) {
        self.case(worker, run).into_iter().for_each(|case| case.counted = Some(cost));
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
        for (worker, case) in self.cases.into_values().flatten() {
            let Case { mut promised, paid, settled, counted } = case;
            let (in_full, JobName { tenant, batch, .. }) = (paid.is_empty(), &promised.job);
            // A liar has only one verdict.
            let mut verdicts = self.convicts.iter().filter(|it| it.0 == worker);
            let is_liar = verdicts.any(|it| in_full || (&it.1, it.2) == (tenant, *batch));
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
            if let Some(shortfall) = promised.shortfall_after(first, later, &settled, pays) {
                let (job, lost) = (promised.job, lost.is_some());
                let beyond = paid.first().map(Payslip::earned).max(counted);
                let in_full = beyond.is_none();
                owed.push(Owed { worker, job, shortfall, in_full, paid_before, beyond, lost });
            }
        }
        (owed, without_receipt)
    }
}
