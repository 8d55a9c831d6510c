//! A market that reads the feeds of verdicts and receipts, and checks the promises about them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::RngExt;
use shardproof_protocol::api::{Credit, VerdictSummary, WorkerState};
use shardproof_protocol::{Address, Id, SignedReceipt};

use super::{SECOND, World};
use crate::rogue::Event;

const PAGE: usize = 1000;

#[derive(Default)]
pub struct Market {
    pub verdicts: Vec<VerdictSummary>,
    pub receipts: Vec<SignedReceipt>,
    liars: BTreeSet<Address>,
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
