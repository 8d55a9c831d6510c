//! Receipts checked and added up, as a market does before it pays.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardproof_digest::Digest;
use shardproof_protocol::api::{Credit, NumberedReceipt, Receipt};
use shardproof_protocol::{Address, Id};

use crate::{RunAccount, Settled};

/// For each worker and kind of credit, a sum over its lines.
type Sums = BTreeMap<Address, BTreeMap<Credit, u64>>;

/// First give it the receipts that were paid before, if any, and then the new ones.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    signer: Address,
    /// Other keys that the service has signed with.
    #[serde(skip)]
    also: Vec<Address>,
    /// The cost of the lines in runs that ended in a verified proof, in microseconds of one core.
    pub proved_cost: Sums,
    /// The same in the other runs, where nothing shows that an answer was true.
    pub unproved_cost: Sums,
    /// The rows of the lines in proved runs, whatever their step.
    pub proved: Sums,
    /// The same in the other runs.
    pub unproved: Sums,
    /// The runs that were counted.
    pub runs: BTreeSet<Id>,
    /// Runs that came again, as after a restore. They were not counted again.
    pub repeated: BTreeSet<Id>,
    /// By run and worker, the cost that was not counted, since a claim has paid for it.
    pub settled: BTreeMap<Id, BTreeMap<Address, u64>>,
    #[serde(skip)]
    claimed: BTreeMap<Id, RunAccount>,
    /// How far each cell's chain has been followed.
    pub cells: BTreeMap<u32, Followed>,
    /// Where a chain starts of which no receipt has come yet.
    #[serde(skip)]
    start: Followed,
    #[serde(skip)]
    paid: BTreeSet<Id>,
    /// The history in which each new run ended, and the digest of that receipt.
    #[serde(skip)]
    ends: BTreeMap<Id, (Id, Digest)>,
}

/// What a tally has seen of one cell's chain of receipts.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Followed {
    /// The number of the first new receipt.
    pub from: Option<u64>,
    /// The first new receipt that has the number of a paid one, and differs from it.
    pub forked_at: Option<u64>,
    /// The digest of the last receipt, paid or new.
    pub last: Option<Digest>,
    /// The numbers of the new receipts that a restore gave up. Their workers must make claims.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<u64>,
    /// Whether the last is a stand-in for such a one.
    #[serde(skip)]
    is_broken: bool,
    #[serde(skip)]
    next: Option<u64>,
    #[serde(skip)]
    paid_from: Option<u64>,
    #[serde(skip)]
    paid_up_to: u64,
    /// What a receipt may name as its `previous`, and still join the paid ones without a gap.
    #[serde(skip)]
    joints: BTreeSet<Option<Digest>>,
    /// The numbers of paid stand-ins, and those that follow them. Any receipt joins there.
    #[serde(skip)]
    beside_lost: BTreeSet<u64>,
    /// As `joints`, for the new receipts, each with the number that goes with it.
    #[serde(skip)]
    new_joints: BTreeSet<(u64, Option<Digest>)>,
    /// That of the last new receipt.
    #[serde(skip)]
    history: Option<Id>,
}

impl Followed {
    fn advance(&mut self, entry: &NumberedReceipt) {
        (self.next, self.last) = (Some(entry.cursor().from), Some(entry.receipt.digest));
        self.is_broken = entry.receipt.receipt.is_stand_in();
    }

    fn check_next(&self, receipt: &Receipt) -> Result<(), BadReceipt> {
        let joins_the_paid = match receipt.is_stand_in() {
            true => self
                .paid_from
                .is_some_and(|from| (from..=self.paid_up_to).contains(&receipt.number)),
            false => {
                self.joints.contains(&receipt.previous)
                    || self.beside_lost.contains(&receipt.number)
            }
        };
        let is_restored = self.history != Some(receipt.history)
            && self.new_joints.contains(&(receipt.number, receipt.previous));
        match self.next {
            _ if is_restored => Ok(()),
            _ if joins_the_paid && self.from.is_none() => Ok(()),
            Some(next) if next != receipt.number => Err(BadReceipt::OutOfPlace(next)),
            _ if self.is_broken || receipt.is_stand_in() => Ok(()),
            _ if self.last.is_some() && self.last != receipt.previous => Err(BadReceipt::Forked),
            _ => Ok(()),
        }
    }
}

/// Why a receipt must not be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    /// This key signed it, and not the expected one.
    #[error(
        "it is signed by {0}, which is not an expected signer; add it only if the operator says that the key has changed"
    )]
    OtherSigner(Address),
    /// It was changed after it was signed.
    #[error("its signature does not match what it says")]
    Altered,
    /// The receipt with this number was due.
    #[error("receipt {0} should come here, so some are missing, repeated or out of order")]
    OutOfPlace(u64),
    #[error(
        "it follows another receipt than the one before it, so the history forked; \
         `receipts --resume` finds where"
    )]
    /// It does not follow the one before.
    Forked,
    /// This run has another receipt.
    #[error("its run, {0}, has been counted already")]
    Repeated(Id),
    /// One answer has two credits.
    #[error("it credits chunk {chunk} twice at barrier {barrier}")]
    #[allow(missing_docs, reason = "the fields are named")]
    CreditedTwice { chunk: u32, barrier: u32 },
    /// This worker both forfeits and earns.
    #[error("it both forfeits and credits {0}")]
    CreditsLiar(Address),
}

impl Tally {
    /// `signer` is the address of the coordinators' receipt key.
    pub fn new(signer: Address) -> Self {
        Self { signer, ..Self::default() }
    }

    /// For a service whose key has changed.
    pub fn also_signed_by(self, also: &[Address]) -> Self {
        Self { also: also.into(), ..self }
    }

    /// Each cell's first receipt must have the number `from`, and follow the digest `after`.
    pub fn starting(self, from: Option<u64>, after: Option<Digest>) -> Self {
        Self { start: Followed { next: from, last: after, ..Followed::default() }, ..self }
    }

    /// Notes a receipt that must not be paid again. Those of abandoned histories count too.
    pub fn add_paid(&mut self, entry: &NumberedReceipt) -> Result<(), BadReceipt> {
        let receipt = self.check(entry)?;
        self.paid.insert(receipt.run);
        let chain = self.cells.entry(receipt.cell).or_default();
        chain.paid_up_to = entry.cursor().from;
        chain.paid_from.get_or_insert(receipt.number);
        chain.joints.insert(Some(entry.receipt.digest));
        match receipt.is_stand_in() {
            true => chain.beside_lost.extend([receipt.number, chain.paid_up_to]),
            false => chain.joints.extend([receipt.previous]),
        }
        chain.advance(entry);
        Ok(())
    }

    /// Notes a claim that was paid, so that a later receipt does not pay for the same run again.
    pub fn add_settled(&mut self, claim: &Settled) {
        self.claimed.entry(claim.run).or_default().claims.insert(claim.clone());
    }

    /// A bad receipt changes nothing.
    pub fn add(&mut self, entry: &NumberedReceipt) -> Result<(), BadReceipt> {
        let receipt = self.check(entry)?;
        let earlier = self.ends.insert(receipt.run, (receipt.history, entry.receipt.digest));
        let has_another =
            |(history, digest)| history == receipt.history && digest != entry.receipt.digest;
        if earlier.is_some_and(has_another) && !receipt.is_stand_in() {
            return Err(BadReceipt::Repeated(receipt.run));
        }
        let chain = self.cells.entry(receipt.cell).or_default();
        if receipt.number < chain.paid_up_to && !chain.joints.contains(&Some(entry.receipt.digest))
        {
            chain.forked_at.get_or_insert(receipt.number);
        }
        chain.from.get_or_insert(receipt.number);
        chain.advance(entry);
        if receipt.is_stand_in() {
            chain.lost.push(receipt.number);
            return Ok(());
        }
        if chain.new_joints.last().is_some_and(|end| receipt.number < end.0) {
            chain.forked_at.get_or_insert(receipt.number);
        }
        let next = entry.cursor();
        chain.new_joints.extend([(receipt.number, receipt.previous), (next.from, next.after)]);
        chain.history = Some(receipt.history);
        if earlier.is_some() || self.paid.contains(&receipt.run) {
            self.repeated.insert(receipt.run);
            return Ok(());
        }
        self.runs.insert(receipt.run);
        let mut advances = self.advances(entry);
        let (rows, costs) = match receipt.proved {
            true => (&mut self.proved, &mut self.proved_cost),
            false => (&mut self.unproved, &mut self.unproved_cost),
        };
        for account in &receipt.workers {
            let mut advance = advances.remove(&account.worker).unwrap_or(0);
            for line in &account.lines {
                let cost = receipt.cost(line.barrier);
                let set_off = if line.credit.is_earned() { cost.min(advance) } else { 0 };
                if set_off > 0 {
                    advance -= set_off;
                    let run = self.settled.entry(receipt.run).or_default();
                    *run.entry(account.worker).or_default() += set_off;
                    if set_off == cost {
                        continue;
                    }
                }
                let add = |sums: &mut Sums, amount| {
                    let sum =
                        sums.entry(account.worker).or_default().entry(line.credit).or_default();
                    *sum = sum.saturating_add(amount);
                };
                add(rows, receipt.chunk_rows);
                add(costs, cost - set_off);
            }
        }
        Ok(())
    }

    /// How much of what this new receipt credits each worker has had by claims.
    fn advances(&mut self, entry: &NumberedReceipt) -> BTreeMap<Address, u64> {
        let run = entry.receipt.receipt.run;
        let lost_second = self.claimed.get(&Receipt::second_of(run));
        let lost_second =
            lost_second.and_then(RunAccount::paid_without_receipt).unwrap_or_default();
        if lost_second.is_empty() && !self.claimed.contains_key(&run) {
            return BTreeMap::new();
        }
        let account = RunAccount { lost_second, ..self.claimed.remove(&run).unwrap_or_default() };
        let account = account.counting(entry, 0);
        account.dues().map(|(it, due)| (it, account.cost(it).unwrap_or(0) - due)).collect()
    }

    /// How far this cell's chain has been followed.
    pub fn followed(&self, cell: u32) -> &Followed {
        self.cells.get(&cell).unwrap_or(&self.start)
    }

    fn check<'a>(&self, entry: &'a NumberedReceipt) -> Result<&'a Receipt, BadReceipt> {
        let (signed, receipt) = (&entry.receipt, &entry.receipt.receipt);
        if signed.signer != self.signer && !self.also.contains(&signed.signer) {
            return Err(BadReceipt::OtherSigner(signed.signer));
        }
        if !entry.verify() {
            return Err(BadReceipt::Altered);
        }
        self.followed(receipt.cell).check_next(receipt)?;
        check_credits(receipt).map(|()| receipt)
    }
}

fn check_credits(receipt: &Receipt) -> Result<(), BadReceipt> {
    let (mut used, mut forfeits) = (BTreeSet::new(), BTreeMap::new());
    for account in &receipt.workers {
        for line in &account.lines {
            let forfeited = line.credit == Credit::Forfeited;
            if *forfeits.entry(account.worker).or_insert(forfeited) != forfeited {
                return Err(BadReceipt::CreditsLiar(account.worker));
            }
            let (chunk, barrier) = (line.chunk, line.barrier);
            let is_used = matches!(line.credit, Credit::Used | Credit::UsedHedge);
            if is_used && !used.insert((chunk, barrier)) {
                return Err(BadReceipt::CreditedTwice { chunk, barrier });
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardproof_protocol::api::{ReceiptLine, WorkerReceipt};
    use shardproof_protocol::{Identity, SignedReceipt};

    const WORKER: Address = Address([7; 20]);

    fn service() -> Identity {
        Identity::from_seed([1; 32])
    }

    fn receipt(run: u8, credits: &[Credit]) -> Receipt {
        let lines = credits.iter().map(|&credit| ReceiptLine { chunk: 5, barrier: 1, credit });
        let workers = vec![WorkerReceipt { worker: WORKER, lines: lines.collect() }];
        Receipt { run: Id([run; 16]), proved: true, chunk_rows: 8, workers, ..Receipt::default() }
    }

    /// `before`, and then a receipt in `history` for each of `runs`.
    fn feed(before: &[NumberedReceipt], history: u8, runs: &[u8]) -> Vec<NumberedReceipt> {
        feed_of(0, before, history, runs)
    }

    fn feed_of(
        cell: u32,
        before: &[NumberedReceipt],
        history: u8,
        runs: &[u8],
    ) -> Vec<NumberedReceipt> {
        let mut feed = before.to_vec();
        for &run in runs {
            let (number, previous) = (feed.len() as u64, feed.last().map(|e| e.receipt.digest));
            let history = Id([history; 16]);
            let receipt =
                Receipt { cell, number, previous, history, ..receipt(run, &[Credit::Used]) };
            feed.push(SignedReceipt::sign(&service(), receipt).into());
        }
        feed
    }

    fn tally(paid: &[&[NumberedReceipt]], new: &[NumberedReceipt]) -> Result<Tally, BadReceipt> {
        let mut tally = Tally::new(service().address());
        paid.concat().iter().try_for_each(|entry| tally.add_paid(entry))?;
        new.iter().try_for_each(|entry| tally.add(entry)).map(|()| tally)
    }

    fn ids(runs: &[u8]) -> BTreeSet<Id> {
        runs.iter().map(|&run| Id([run; 16])).collect()
    }

    #[test]
    fn a_signed_receipt_that_breaks_a_rule_is_refused() {
        let add = |credits: [Credit; 2]| {
            tally(&[], &[SignedReceipt::sign(&service(), receipt(1, &credits)).into()]).map(drop)
        };
        assert_eq!(add([Credit::Used, Credit::Redone]), Ok(()));
        let twice = BadReceipt::CreditedTwice { chunk: 5, barrier: 1 };
        assert_eq!(add([Credit::Used, Credit::UsedHedge]), Err(twice));
        assert_eq!(add([Credit::Forfeited, Credit::Used]), Err(BadReceipt::CreditsLiar(WORKER)));
    }

    #[test]
    fn a_run_is_counted_once_however_often_the_history_forks() {
        let first = feed(&[], 0, &[1, 2, 3]);
        let second = feed(&first[..1], 0, &[3, 4]);
        let third = feed(&first[..1], 0, &[4, 2, 5]);
        let due = tally(&[&first, &second[1..]], &third[1..]).unwrap();
        assert_eq!(
            (due.runs, due.repeated, due.cells[&0].forked_at),
            (ids(&[5]), ids(&[2, 4]), Some(1))
        );
        assert_eq!(due.proved[&WORKER][&Credit::Used], 8);
    }

    #[test]
    fn new_receipts_may_fork_too_but_only_at_a_restore() {
        let first = feed(&[], 0, &[1, 2, 3]);
        let second = feed(&first[..1], 1, &[3, 4]);
        let due = tally(&[], &[&first[..], &second[1..]].concat()).unwrap();
        assert_eq!((due.runs, due.cells[&0].forked_at), (ids(&[1, 2, 3, 4]), Some(1)));
        let repeated = tally(&[], &[&first[..], &first[1..]].concat());
        assert_eq!(repeated.unwrap_err(), BadReceipt::OutOfPlace(3));
    }

    #[test]
    fn each_cell_has_a_chain_of_its_own_and_all_are_added_up() {
        let (first, second) = (feed(&[], 0, &[1, 2]), feed_of(1, &[], 9, &[3, 4, 5]));
        let paid = [&first[..1], &second[..1]];
        let due = tally(&paid, &[&second[1..2], &first[1..], &second[2..]].concat()).unwrap();
        assert_eq!((&due.runs, due.proved[&WORKER][&Credit::Used]), (&ids(&[2, 4, 5]), 24));
        assert!(due.cells.values().all(|chain| chain.forked_at.is_none()));
        let with_gap = tally(&paid, &[&first[1..], &second[2..]].concat());
        assert_eq!(with_gap.unwrap_err(), BadReceipt::OutOfPlace(1));
    }

    #[test]
    fn receipts_that_are_read_again_are_no_fork_and_are_not_paid_again() {
        let all = feed(&[], 0, &[1, 2, 3]);
        let due = tally(&[&all[..2]], &all).unwrap();
        assert_eq!((due.runs, due.cells[&0].forked_at), (ids(&[3]), None));
    }

    #[test]
    fn a_gap_among_the_paid_receipts_is_refused_because_it_could_hide_a_run() {
        let all = feed(&[], 0, &[1, 2, 3, 4]);
        let refused = tally(&[&all[..1], &all[2..3]], &all[3..]);
        assert_eq!(refused.unwrap_err(), BadReceipt::OutOfPlace(1));
    }

    #[test]
    fn only_an_acknowledged_restore_lets_a_run_come_twice_in_one_chain() {
        let before = feed(&[], 0, &[1]);
        let twice = tally(&[], &feed(&before, 0, &[1]));
        assert_eq!(twice.unwrap_err(), BadReceipt::Repeated(Id([1; 16])));
        let due = tally(&[], &feed(&before, 1, &[1])).unwrap();
        assert_eq!((due.proved[&WORKER][&Credit::Used], due.repeated), (8, ids(&[1])));
    }

    #[test]
    fn a_paid_claim_that_is_given_twice_is_set_off_once() {
        let (worker, run) = (WORKER, Id([1; 16]));
        let claim = &Settled { worker, run, cost: 3, in_full: true, ..Settled::default() };
        let due = |claims: &[&Settled]| {
            let mut tally = Tally::new(service().address());
            claims.iter().for_each(|claim| tally.add_settled(claim));
            tally.add(&feed(&[], 0, &[1])[0]).unwrap();
            tally.proved_cost[&WORKER][&Credit::Used]
        };
        assert_eq!((due(&[]), due(&[claim])), (8, 5));
        assert_eq!(due(&[claim, claim]), 5);
        let second = &Settled { paid_before: 3, ..claim.clone() };
        assert_eq!(due(&[claim, second, claim, second]), 2);
    }
}
