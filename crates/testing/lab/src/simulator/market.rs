//! A market that reads the feeds of verdicts and receipts, and checks the promises about them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::RngExt;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{Credit, Receipt, VerdictSummary, WorkerState};
use shardproof_protocol::{Address, Id, Reply, SignedReceipt};

use super::{SECOND, World};
use crate::rogue::Event;

const PAGE: usize = 1000;

#[derive(Default)]
pub struct Market {
    pub verdicts: Vec<VerdictSummary>,
    pub receipts: Vec<SignedReceipt>,
    liars: BTreeSet<Address>,
    /// The different answers that each worker has sent to each request.
    answers: BTreeMap<(Address, Digest), BTreeSet<Digest>>,
    lies: BTreeSet<(Address, Digest)>,
    /// The run of each request.
    pub runs: BTreeMap<Digest, Id>,
    /// Listed as faulty, or turned away.
    banned: BTreeSet<Address>,
    /// Each with the run in which it lied.
    convicts: BTreeSet<(Id, Address)>,
    /// Whom each run's receipt credits.
    pub credited: BTreeMap<Id, BTreeSet<Address>>,
}

impl World {
    /// It starts from anywhere that it has reached, to see that the feeds never change.
    pub(super) fn market_reads(&mut self) -> Result<()> {
        let pause = self.rng.random_range(0..2 * SECOND);
        self.after(pause, Self::market_reads);

        let from = self.rng.random_range(0..=self.market.verdicts.len());
        self.call_any_leader(
            |_, leader| async move { leader.verdicts(from as u64, PAGE).await },
            move |world, page| {
                let mut numbered = (from..).zip(page.unwrap_or_default());
                numbered.try_for_each(|(number, verdict)| world.check_verdict(number, verdict))
            },
        );
        let from = self.rng.random_range(0..=self.market.receipts.len());
        self.call_any_leader(
            |_, leader| async move { leader.receipts(from as u64, PAGE).await },
            move |world, page| {
                world.read_lies();
                let mut numbered = page.unwrap_or_default().into_iter();
                numbered.try_for_each(|(number, signed)| world.market.check(number, signed))
            },
        );
        self.call_any_leader(
            |_, leader| async move { leader.workers().await },
            |world, workers| {
                let mut faulty =
                    workers.into_iter().flatten().filter(|w| w.state == WorkerState::Faulty);
                faulty.try_for_each(|worker| world.check_ban(worker.address))
            },
        );
        Ok(())
    }

    pub(super) fn check_ban(&mut self, worker: Address) -> Result<()> {
        self.read_lies();
        ensure!(self.market.liars.contains(&worker), "{worker} never lied, but is banned");
        self.market.banned.insert(worker);
        Ok(())
    }

    pub(super) fn read_lies(&mut self) {
        for lie in self.fleet.log.take().into_iter().filter(|record| record.event == Event::Lie) {
            self.tally.lies += 1;
            self.market.liars.insert(lie.worker);
            self.market.lies.insert((lie.worker, lie.request));
        }
    }

    fn check_verdict(&mut self, number: usize, verdict: VerdictSummary) -> Result<()> {
        if let Some(first) = self.market.verdicts.get(number) {
            ensure!(*first == verdict, "verdict {number} has changed");
            return Ok(());
        }
        self.read_lies();
        let (worker, judged) = (verdict.worker, self.evidence(number, verdict.evidence)?.verify()?);
        let (market, run) = (&mut self.market, judged.job().run);
        ensure!(market.liars.contains(&worker), "{worker} never lied, but was convicted");
        ensure!(judged.worker() == worker, "the evidence names another worker");
        ensure!(
            market.credited.get(&run).is_none_or(|credited| !credited.contains(&worker)),
            "{worker} was credited for the run in which it lied"
        );
        market.convicts.insert((run, worker));
        market.verdicts.push(verdict);
        Ok(())
    }
}

impl Market {
    pub fn overhear(&mut self, reply: &Reply) {
        let answers = self.answers.entry((reply.worker(), reply.request())).or_default();
        answers.insert(Digest::of(reply.answer()));
    }

    /// Where no proof vouches for its answers, a worker is paid only if one of them was true.
    fn check_pay_for_garbage(&self, Receipt { run, proved, workers, .. }: &Receipt) -> Result<()> {
        let needs_a_truth = |credit| match credit {
            Credit::Used | Credit::UsedHedge | Credit::Spare => !proved,
            Credit::Redone => true,
            Credit::Late | Credit::Forfeited | Credit::Unchecked => false,
        };
        for account in workers.iter().filter(|w| w.lines.iter().any(|l| needs_a_truth(l.credit))) {
            let has_a_truth = self.answers.iter().any(|(asked @ (worker, request), answers)| {
                (*worker, self.runs.get(request)) == (account.worker, Some(run))
                    && (answers.len() > 1 || !self.lies.contains(asked))
            });
            ensure!(has_a_truth, "{run} pays {} for nothing but lies", account.worker);
        }
        Ok(())
    }

    pub fn banned_without_verdict(&self) -> Option<&Address> {
        self.banned.iter().find(|&&worker| self.verdicts.iter().all(|v| v.worker != worker))
    }

    fn check(&mut self, number: u64, signed: SignedReceipt) -> Result<()> {
        if let Some(first) = self.receipts.get(number as usize) {
            ensure!(*first == signed, "receipt {number} has changed");
            return Ok(());
        }
        ensure!(number == self.receipts.len() as u64, "receipt {number} follows a gap");
        ensure!(signed.verify(), "receipt {number} is not signed");
        let (place, last) =
            ((signed.receipt.number, signed.receipt.previous), self.receipts.last());
        let follows = place == (number, last.map(|last| last.digest));
        ensure!(follows, "receipt {number} does not follow the one before it");
        self.check_pay_for_garbage(&signed.receipt)?;
        let (run, workers) = (signed.receipt.run, &signed.receipt.workers);
        let credited =
            workers.iter().filter(|w| w.lines.iter().any(|line| line.credit != Credit::Forfeited));
        let credited: BTreeSet<_> = credited.map(|account| account.worker).collect();
        let is_convict = |&worker: &Address| self.convicts.contains(&(run, worker));
        ensure!(!credited.iter().any(is_convict), "{run} credits a worker that lied in it");
        ensure!(self.credited.insert(run, credited).is_none(), "{run} has a second receipt");
        let lines = workers.iter().flat_map(|worker| &worker.lines);
        let mut paid = BTreeSet::new();
        for line in lines.filter(|line| matches!(line.credit, Credit::Used | Credit::UsedHedge)) {
            ensure!(paid.insert((line.chunk, line.barrier)), "{run} credits a chunk twice");
        }
        self.receipts.push(signed);
        Ok(())
    }
}
