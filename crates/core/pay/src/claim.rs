//! A worker's notes, held against a receipt. The worker does it with its payslip, to learn that it
//! has a claim, and the market with the receipt that it paid by, to see that the claim stands.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardproof_protocol::api::Credit;
use shardproof_protocol::{Accepted, Address, Closed, Id, JobName, Note, Payslip, Says, Terms};

use crate::chain::Chain;

/// What a market pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// Every earned credit.
    Earned,
    /// Those of proved runs.
    Proved,
    /// What went into the result.
    Used,
}

impl Measure {
    fn of(self, payslip: &Payslip) -> u64 {
        let used =
            payslip.lines.iter().filter(|it| matches!(it.2, Credit::Used | Credit::UsedHedge));
        match self {
            Self::Used => payslip.cost(used.map(|it| it.1)),
            Self::Proved if !payslip.proved => 0,
            Self::Earned | Self::Proved => payslip.earned(),
        }
    }
}

/// All that a worker was told of one run.
#[derive(Clone, Debug)]
pub struct Promised {
    /// The run.
    pub job: JobName,
    /// An answer counts once, however many notes repeat it.
    pub accepted: BTreeSet<Accepted>,
    /// In the order in which they came. They differ only after a restore from a backup, or a lie.
    pub payslips: Vec<Payslip>,
    /// Each time that the service said that it has no journal of the run.
    pub closed: Vec<Closed>,
    /// The histories in which it said so.
    closed_in: BTreeSet<Id>,
    /// That of the run, if a note tells it.
    cell: Option<u32>,
    /// The notes of accepted answers that state terms.
    on_terms: Vec<(Terms, Vec<Accepted>)>,
}

/// What a receipt lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    /// The number of the receipt.
    pub receipt: u64,
    /// The chunk and the barrier of each accepted answer that has no line.
    pub missing: Vec<(u32, u32)>,
    /// Their cost and what the receipt takes off the costs that were promised, or what a payslip credits beyond the receipt if that is more.
    pub cost: u64,
}

/// A claim on one run that a market has paid. Two that are equal are copies of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settled {
    /// Who was paid.
    pub worker: Address,
    /// For which run.
    pub run: Id,
    /// What was paid.
    pub cost: u64,
    /// The run had no receipt, so the claim was for all its work. After a restore one may yet come.
    #[serde(default)]
    pub in_full: bool,
    /// What earlier claims of this worker had paid for the run, so a later one never equals them.
    #[serde(default)]
    pub paid_before: u64,
    /// Unless it is in full, the claim was for all beyond this, which a receipt had credited.
    /// Earlier versions did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub beyond: Option<u64>,
    /// As in its [`Shortfall`]. These two tell apart the claims of versions with no `paid_before`.
    #[serde(default)]
    pub receipt: u64,
    /// Likewise.
    #[serde(default)]
    pub missing: Vec<(u32, u32)>,
}

impl Settled {
    /// What these claims have paid.
    pub(crate) fn total<'a>(claims: impl IntoIterator<Item = &'a Self>) -> u64 {
        claims.into_iter().fold(0, |sum, claim| claim.cost.saturating_add(sum))
    }

    /// What is still owed to a worker whom a run's receipt credits with `earned`.
    pub(crate) fn rest<'a>(earned: u64, claims: impl IntoIterator<Item = &'a Self> + Clone) -> u64 {
        let most = claims.clone().into_iter().filter_map(|it| it.beyond).max();
        earned.min(most.unwrap_or(earned)).saturating_sub(Self::advance(claims))
    }

    /// Whether it says nothing of `beyond`, and was against another receipt of its run than the one
    /// with this `number`, which `lacks` some answers. That one pays for the same work, so the claim
    /// is set off as if it were in full.
    pub(crate) fn is_against_another(
        &self,
        number: u64,
        lacks: impl Fn(&(u32, u32)) -> bool,
    ) -> bool {
        let is_same = self.missing.is_empty() || self.missing.iter().any(lacks);
        !self.in_full && self.beyond.is_none() && !(self.receipt == number && is_same)
    }

    /// The part of their total that is set off against the run's receipt.
    fn advance<'a>(claims: impl IntoIterator<Item = &'a Self>) -> u64 {
        Self::total(claims.into_iter().filter(|claim| claim.in_full))
    }
}

impl Promised {
    fn new(job: JobName) -> Self {
        let (accepted, payslips, closed, closed_in, cell, on_terms) = Default::default();
        Self { job, accepted, payslips, closed, closed_in, cell, on_terms }
    }

    /// Sorts notes by worker and run. The caller has checked their signatures.
    pub fn gather<'a>(notes: impl IntoIterator<Item = &'a Note>) -> BTreeMap<(Address, Id), Self> {
        let mut all = BTreeMap::new();
        for Note { worker, job, says, terms } in notes {
            let promised = all.entry((*worker, job.run)).or_insert_with(|| Self::new(job.clone()));
            match says {
                Says::Accepted(answers) => {
                    promised.accepted.extend(answers);
                    promised.on_terms.extend(terms.clone().map(|it| (it, answers.clone())));
                }
                Says::Payslip(payslip) => {
                    promised.payslips.push(payslip.clone());
                    promised.cell = Some(payslip.cell);
                }
                Says::Closed(closed) => {
                    promised.closed.push(*closed);
                    promised.closed_in.extend(terms.iter().map(|it| it.stamp.deployment));
                    let names_cell = terms.as_ref().is_some_and(|it| it.stamp.at != 0);
                    promised.cell = promised.cell.or(names_cell.then_some(job.batch as u32));
                    continue;
                }
            }
            promised.job.clone_from(job);
        }
        all.retain(|_, it| !it.accepted.is_empty() || !it.payslips.is_empty());
        all
    }

    /// The cost of each barrier, as it was stated when answers were accepted.
    pub fn costs(&self) -> Option<&[u64]> {
        self.on_terms.first().map(|(terms, _)| &terms.costs[..])
    }

    /// For a liar, whose accepted answers are owed nothing.
    pub fn void_accepted(&mut self) {
        self.accepted.clear();
        self.on_terms.clear();
    }

    /// The lowest number that a receipt of the run can have.
    fn first_receipt(&self) -> Option<u64> {
        let began = self.on_terms.iter().map(|(terms, _)| terms.first_receipt);
        began.chain(self.payslips.iter().map(|it| it.receipt)).min()
    }

    /// For a run of which `chain` has no receipt. If the number of a payslip has gone to another,
    /// returns a payslip with no lines.
    pub(crate) fn displaced(&self, chain: &Chain) -> Option<Payslip> {
        let told =
            self.payslips.last().filter(|it| chain.has(it.cell, it.receipt, &self.closed_in))?;
        Some(Payslip { lines: Vec::new(), ..told.clone() })
    }

    /// Likewise if the chain and the notes show that no receipt will come. It keeps only the answers
    /// of which they show it.
    pub(crate) fn write_off(&mut self, chain: &Chain) -> Option<Payslip> {
        let first = self.first_receipt()?;
        let lost_by = |closed: &Closed| {
            let lost = self.on_terms.iter().filter(|(Terms { stamp, .. }, _)| {
                stamp.deployment == closed.stamp.deployment && stamp.at < closed.stamp.at
            });
            (closed.receipts, BTreeSet::from_iter(lost.flat_map(|it| &it.1).copied()))
        };
        let shown =
            self.closed.iter().filter(|it| chain.covers(self.cell, first, it, &self.closed_in));
        let most = shown.map(lost_by).max_by_key(|(_, lost)| lost.len());
        let (receipt, lost) =
            most.filter(|(_, lost)| !lost.is_empty() || !self.payslips.is_empty())?;
        self.accepted = lost;
        Some(Payslip {
            receipt,
            costs: self.costs().unwrap_or_default().to_vec(),
            ..Payslip::default()
        })
    }

    /// `paid` is the worker's part of the run's receipt. Any line but `late` accounts for an answer.
    pub fn shortfall(&self, paid: &Payslip) -> Option<Shortfall> {
        self.shortfall_after(paid, &[], &BTreeSet::new(), Measure::Earned)
    }

    /// The same for a market, which may also hold `later` receipts of the run, and have `settled`
    /// claims of this worker on it.
    pub(crate) fn shortfall_after(
        &self,
        paid: &Payslip,
        later: &[Payslip],
        settled: &BTreeSet<Settled>,
        pays: Measure,
    ) -> Option<Shortfall> {
        // What was paid in full is set off against the receipt, so the worker has the greater of them.
        let advance = Settled::advance(settled);
        let beyond = |told| pays.of(told).saturating_sub(pays.of(paid).max(advance));
        let missing = self.missing(paid, later);
        let costs = self.costs().unwrap_or(&paid.costs).to_vec();
        let as_promised = Payslip { costs, ..paid.clone() };
        let discount = as_promised.earned().saturating_sub(paid.earned());
        let cost = as_promised.cost(missing.iter().map(|it| it.1)).saturating_add(discount);
        let cost = cost.saturating_sub(advance.saturating_sub(paid.earned()));
        let cost = self.payslips.iter().map(beyond).fold(cost, u64::max);
        let cost = cost.saturating_sub(Settled::total(settled) - advance);
        let stands = cost > 0 || settled.is_empty() && !missing.is_empty();
        stands.then_some(Shortfall { receipt: paid.receipt, missing, cost })
    }

    /// Lies are accepted too. So an answer is owed nothing if any receipt of the run leaves it
    /// unchecked, or forfeits its worker.
    fn missing(&self, paid: &Payslip, later: &[Payslip]) -> Vec<(u32, u32)> {
        let all = || self.payslips.iter().chain(later).chain([paid]);
        if all().flat_map(|it| &it.lines).any(|line| line.2 == Credit::Forfeited) {
            return Vec::new();
        }
        let mut lines = count(paid, Credit::is_earned);
        let mut unchecked = BTreeMap::<_, usize>::new();
        for (place, count) in all().flat_map(|it| count(it, |it| it == Credit::Unchecked)) {
            unchecked.entry(place).and_modify(|most| *most = count.max(*most)).or_insert(count);
        }
        unchecked.into_iter().for_each(|(place, count)| *lines.entry(place).or_default() += count);
        let mut missing = Vec::new();
        for &Accepted(chunk, barrier, _) in &self.accepted {
            match lines.entry((chunk, barrier)).or_default() {
                0 => missing.push((chunk, barrier)),
                left => *left -= 1,
            }
        }
        missing
    }
}

/// How many such lines each chunk has at each barrier.
fn count(payslip: &Payslip, counts: fn(Credit) -> bool) -> BTreeMap<(u32, u32), usize> {
    let mut lines = BTreeMap::new();
    for &(chunk, barrier, _) in payslip.lines.iter().filter(|line| counts(line.2)) {
        *lines.entry((chunk, barrier)).or_default() += 1;
    }
    lines
}

#[cfg(test)]
mod tests {
    use shardproof_digest::Digest;

    use super::*;
    use shardproof_protocol::{Identity, SignedReceipt, Stamp, api::Receipt};

    fn payslip(lines: &[(u32, u32, Credit)]) -> Payslip {
        Payslip { cell: 0, receipt: 0, proved: true, costs: vec![100, 10], lines: lines.to_vec() }
    }

    fn shortfall(told: &[Says], paid: &[(u32, u32, Credit)]) -> Option<(Vec<(u32, u32)>, u64)> {
        let job = JobName { tenant: "north".into(), batch: 0, run: Id::default() };
        let note = |says: &Says| Note {
            worker: Address::default(),
            job: job.clone(),
            says: says.clone(),
            terms: None,
        };
        let (_, promised) = Promised::gather(&Vec::from_iter(told.iter().map(note))).pop_first()?;
        promised.shortfall(&payslip(paid)).map(|it| (it.missing, it.cost))
    }

    #[test]
    fn an_answer_needs_one_line_however_often_it_was_accepted() {
        let [first, second] = [1, 2].map(|request| Says::Accepted(vec![Accepted(5, 1, request)]));
        let [used, redone, late] =
            [Credit::Used, Credit::Redone, Credit::Late].map(|it| (5, 1, it));
        assert_eq!(shortfall(&[first.clone(), first.clone()], &[used]), None);
        let both = [first, second];
        assert_eq!(shortfall(&both, &[used, redone]), None);
        for other in [late, (4, 1, Credit::Used), (5, 0, Credit::Used)] {
            assert_eq!(shortfall(&both, &[used, other]), Some((vec![(5, 1)], 10)));
        }
    }

    #[test]
    fn a_receipt_may_not_credit_less_than_a_payslip() {
        let told = [Says::Payslip(payslip(&[(0, 0, Credit::Used), (0, 1, Credit::Late)]))];
        assert_eq!(shortfall(&told, &[(0, 0, Credit::Used)]), None);
        assert_eq!(shortfall(&told, &[(0, 0, Credit::Unchecked)]), Some((Vec::new(), 100)));
    }

    fn promised(accepted: &[Accepted], payslips: &[Payslip]) -> Promised {
        let job = JobName { tenant: "north".into(), batch: 0, run: Id::default() };
        Promised {
            accepted: accepted.iter().copied().collect(),
            payslips: payslips.into(),
            ..Promised::new(job)
        }
    }

    #[test]
    fn an_accepted_answer_that_another_receipt_of_its_run_does_not_credit_is_owed_nothing() {
        let (accepted, none) = ([Accepted(5, 1, 1)], BTreeSet::new());
        for (credit, owed) in
            [(Credit::Used, Some(10)), (Credit::Forfeited, None), (Credit::Unchecked, None)]
        {
            let (first, other) = (payslip(&[]), [payslip(&[(5, 1, credit)])]);
            let by_receipt =
                promised(&accepted, &[]).shortfall_after(&first, &other, &none, Measure::Earned);
            let by_payslip = promised(&accepted, &other).shortfall(&first);
            assert_eq!([by_receipt, by_payslip].map(|it| it.map(|it| it.cost)), [owed; 2]);
        }
    }

    /// One answer, accepted at time 50 in a run that began when the feed had 3 receipts.
    fn on_terms() -> Promised {
        let (answers, stamp) = (vec![Accepted(5, 1, 1)], Stamp { at: 50, ..Stamp::default() });
        let terms = Terms { stamp, first_receipt: 3, costs: vec![100, 30] };
        Promised { on_terms: vec![(terms, answers.clone())], ..promised(&answers, &[]) }
    }

    #[test]
    fn a_receipt_may_not_state_lower_costs_than_an_answer_was_accepted_at() {
        let short = |credit| on_terms().shortfall(&payslip(&[(5, 1, credit)])).map(|it| it.cost);
        assert_eq!([Credit::Used, Credit::Forfeited].map(short), [Some(20), None]);
    }

    #[test]
    fn a_run_is_lost_only_if_it_was_closed_later_and_the_market_has_every_receipt_between() {
        let digest = |number| Digest([number; 32]);
        let is_lost = |closed, held: &[u8]| {
            let mut chain = Chain::default();
            for &it in held {
                let receipt = Receipt {
                    number: it.into(),
                    previous: Some(digest(it - 1)),
                    ..Receipt::default()
                };
                let signed = SignedReceipt::sign(&Identity::from_seed([1; 32]), receipt);
                chain.add(&SignedReceipt { digest: digest(it), ..signed });
            }
            Promised { closed: vec![closed], ..on_terms() }.write_off(&chain).is_some()
        };
        let stamp = Stamp { at: 51, ..Stamp::default() };
        let closed = Closed { stamp, receipts: 6, last: Some(digest(5)) };
        assert!(is_lost(closed, &[3, 4, 5]));
        let shortened = Closed { receipts: 2, last: Some(digest(1)), ..closed };
        assert!(is_lost(shortened, &[1]) && is_lost(shortened, &[2]));
        assert!(
            !is_lost(shortened, &[]) && !is_lost(shortened, &[5]),
            "a dropped file may have paid it"
        );
        for held in [[4, 5], [3, 5], [3, 4]] {
            assert!(!is_lost(closed, &held), "the one that it lacks may be the run's");
        }
        let of_another_branch = Closed { last: Some(digest(9)), ..closed };
        let earlier = Closed { stamp: Stamp { at: 50, ..stamp }, ..closed };
        let elsewhere = Closed { stamp: Stamp { deployment: Id([1; 16]), ..stamp }, ..closed };
        for closed in [of_another_branch, earlier, elsewhere] {
            assert!(!is_lost(closed, &[3, 4, 5]), "{closed:?}");
        }
    }

    #[test]
    fn files_that_begin_after_a_restore_do_not_show_that_a_run_which_it_lost_is_unpaid() {
        let (last, restored) = (Some(Digest([1; 32])), Id([2; 16]));
        let closed = Closed { stamp: Stamp { at: 51, ..Stamp::default() }, receipts: 3, last };
        for (history, is_owed) in [(Id([1; 16]), true), (restored, false)] {
            let receipt = Receipt { number: 3, previous: last, history, ..Receipt::default() };
            let mut chain = Chain::default();
            chain.add(&SignedReceipt::sign(&Identity::from_seed([1; 32]), receipt));
            let payslips = vec![Payslip { receipt: 3, ..payslip(&[]) }];
            let mut run = Promised {
                payslips,
                closed: vec![closed],
                closed_in: [restored].into(),
                ..on_terms()
            };
            assert_eq!(
                [run.displaced(&chain).is_some(), run.write_off(&chain).is_some()],
                [is_owed; 2]
            );
        }
    }

    /// Garbage leaves the same notes as honest work, which must be paid.
    #[test]
    fn a_lost_run_owes_its_accepted_answers_at_their_promised_cost() {
        let closed =
            Closed { stamp: Stamp { at: 51, ..Stamp::default() }, receipts: 0, last: None };
        let mut run = Promised { closed: vec![closed], ..on_terms() };
        let lost = run.write_off(&Chain::default()).unwrap();
        let owed = run.shortfall(&lost).unwrap();
        assert_eq!((owed.missing, owed.cost), (vec![(5, 1)], 30));
    }

    #[test]
    fn a_run_that_an_empty_feed_has_lost_needs_no_old_file_of_another_cell() {
        let receipt = Receipt { number: 3, tenant: "north".into(), ..Receipt::default() };
        let mut chain = Chain::default();
        chain.add(&SignedReceipt::sign(&Identity::from_seed([1; 32]), receipt));
        let note = |batch, says, at| Note {
            worker: Address::default(),
            job: JobName { tenant: String::new(), batch, run: Id::default() },
            says,
            terms: Some(Terms::of_history(Id::default(), at)),
        };
        let closed =
            Closed { stamp: Stamp { at: 51, ..Stamp::default() }, receipts: 0, last: None };
        let is_lost = |cell| {
            let accepted = note(7, Says::Accepted(vec![Accepted(5, 1, 1)]), 50);
            let mut all = Promised::gather(&[accepted, note(cell, Says::Closed(closed), 51)]);
            all.pop_first().unwrap().1.write_off(&chain).is_some()
        };
        assert_eq!([0, 1].map(is_lost), [false, true]);
    }

    #[test]
    fn a_claim_that_was_paid_in_full_does_not_stand_again_however_its_run_ends() {
        let told = payslip(&[(0, 0, Credit::Used), (0, 1, Credit::Used)]);
        let promised = promised(&[Accepted(0, 0, 1), Accepted(0, 1, 2)], &[told]);
        let unproved = Payslip { proved: false, ..payslip(&[(0, 0, Credit::Used)]) };
        for receipt in [unproved, payslip(&[(0, 0, Credit::Redone)])] {
            let owed = |cost| {
                let settled = [Settled { cost, in_full: true, ..Settled::default() }].into();
                let by = |pays| {
                    promised.shortfall_after(&receipt, &[], &settled, pays).map(|it| it.cost)
                };
                [Measure::Earned, Measure::Proved, Measure::Used].map(by)
            };
            assert_eq!((owed(110), owed(103)), ([None; 3], [Some(7); 3]));
        }
    }
}
