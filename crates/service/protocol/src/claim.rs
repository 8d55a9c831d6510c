//! A worker's notes, held against a receipt. The worker does it with its payslip, to learn that it
//! has a claim, and the market with the receipt that it paid by, to see that the claim stands.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::Credit;
use crate::{Accepted, Address, Id, JobName, Note, Payslip, Says};

/// All that a worker was told of one run.
#[derive(Clone, Debug)]
pub struct Promised {
    /// The run.
    pub job: JobName,
    /// An answer counts once, however many notes repeat it.
    pub accepted: BTreeSet<Accepted>,
    /// In the order in which they came. They differ only after a restore from a backup, or a lie.
    pub payslips: Vec<Payslip>,
}

/// What a receipt lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    /// The number of the receipt.
    pub receipt: u64,
    /// The chunk and the barrier of each accepted answer that has no line.
    pub missing: Vec<(u32, u32)>,
    /// Their cost, or what a payslip credits beyond the receipt if that is more.
    pub cost: u64,
}

/// A claim on one run that a market has paid. Two that are equal are copies of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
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
    /// As in its [`Shortfall`]. These two tell apart the claims of versions with no `paid_before`.
    #[serde(default)]
    pub receipt: u64,
    /// Likewise.
    #[serde(default)]
    pub missing: Vec<(u32, u32)>,
}

impl Settled {
    /// What these claims have paid.
    pub fn total<'a>(claims: impl IntoIterator<Item = &'a Self>) -> u64 {
        claims.into_iter().fold(0, |sum, claim| claim.cost.saturating_add(sum))
    }
}

impl Promised {
    /// Sorts notes by worker and run. The caller has checked their signatures.
    pub fn gather<'a>(notes: impl IntoIterator<Item = &'a Note>) -> BTreeMap<(Address, Id), Self> {
        let mut all = BTreeMap::new();
        for Note { worker, job, says } in notes {
            let new = || Self { job: job.clone(), accepted: BTreeSet::new(), payslips: Vec::new() };
            let promised = all.entry((*worker, job.run)).or_insert_with(new);
            match says {
                Says::Accepted(answers) => promised.accepted.extend(answers),
                Says::Payslip(payslip) => promised.payslips.push(payslip.clone()),
            }
        }
        all
    }

    /// `paid` is the worker's part of the run's receipt. Any line but `late` accounts for an answer.
    pub fn shortfall(&self, paid: &Payslip) -> Option<Shortfall> {
        let mut lines = BTreeMap::<_, usize>::new();
        for &(chunk, barrier, _) in paid.lines.iter().filter(|line| line.2 != Credit::Late) {
            *lines.entry((chunk, barrier)).or_default() += 1;
        }
        let mut missing = Vec::new();
        for &Accepted(chunk, barrier, _) in &self.accepted {
            match lines.entry((chunk, barrier)).or_default() {
                0 => missing.push((chunk, barrier)),
                left => *left -= 1,
            }
        }
        let beyond = |told| {
            worth(told).into_iter().zip(worth(paid)).map(|(told, paid)| told.saturating_sub(paid))
        };
        let costs = self.payslips.iter().flat_map(beyond);
        let cost = costs.fold(paid.cost(missing.iter().map(|it| it.1)), u64::max);
        (cost > 0 || !missing.is_empty()).then_some(Shortfall {
            receipt: paid.receipt,
            missing,
            cost,
        })
    }
}

impl Shortfall {
    /// What is left of it after these claims, which are of its worker and run. One that was paid in
    /// full is set off against the receipt first, which is `paid`.
    pub fn after(self, settled: &BTreeSet<Settled>, paid: &Payslip) -> Option<Self> {
        let sum = |in_full| Settled::total(settled.iter().filter(|it| it.in_full == in_full));
        let cost = self.cost.saturating_sub(sum(true).saturating_sub(paid.earned()));
        let cost = cost.saturating_sub(sum(false));
        (cost > 0 || settled.is_empty()).then_some(Self { cost, ..self })
    }
}

/// What a market may pay for, from the most generous to the least: all that is earned, that of a
/// proved run, and that which went into the result.
fn worth(payslip: &Payslip) -> [u64; 3] {
    let used = payslip.lines.iter().filter(|it| matches!(it.2, Credit::Used | Credit::UsedHedge));
    let earned = payslip.earned();
    [earned, if payslip.proved { earned } else { 0 }, payslip.cost(used.map(|it| it.1))]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payslip(lines: &[(u32, u32, Credit)]) -> Payslip {
        Payslip { receipt: 0, proved: true, costs: vec![100, 10], lines: lines.to_vec() }
    }

    fn shortfall(told: &[Says], paid: &[(u32, u32, Credit)]) -> Option<(Vec<(u32, u32)>, u64)> {
        let job = JobName { tenant: "north".into(), batch: 0, run: Id::default() };
        let note =
            |says: &Says| Note { worker: Address::default(), job: job.clone(), says: says.clone() };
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
}
