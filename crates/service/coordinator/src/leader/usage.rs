//! Adding up the feed of receipts, by tenant and day. See `journal/usage.md`.
//!
//! The sums follow from the receipts alone. They are saved in the bucket only so that no later leader
//! need read them all again, and not before somebody has asked for them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_protocol::api::{Credit, Receipt, Usage, owner_of};
use shardproof_protocol::{Id, Lot};
use tokio::time::{Instant, sleep};

use super::{Leader, Result, unavailable};
use crate::records::{decode, encode};
use crate::sources::{seal, unseal};

const SAVED: &str = "usage/sums";
const DAY_MS: u64 = 86_400_000;
const RECEIPTS_AT_ONCE: usize = 256;
/// No call counts for longer. The next goes on from there.
const PATIENCE: Duration = Duration::from_secs(10);
const PERIOD: Duration = Duration::from_secs(60);
/// A second receipt that comes after more such runs than this counts as a run of its own.
const UNCHECKED_RUNS: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sums {
    /// A restore may change the feed, and always changes this.
    history: Id,
    /// So many receipts are counted.
    receipts: u64,
    /// By tenant, and by days since 1970. Earlier versions' runs have no time, and are in day 0.
    days: BTreeMap<(String, u64), Usage>,
    /// The latest runs that may get a second receipt.
    unchecked: VecDeque<Id>,
    #[serde(skip)]
    saved: Option<(u64, Instant)>,
}

impl Sums {
    fn count(&mut self, receipt: &Receipt) {
        self.receipts += 1;
        if receipt.is_stand_in() {
            return;
        }
        let (owner, day) = (owner_of(&receipt.tenant), receipt.began.unwrap_or(0) / DAY_MS);
        let usage = self.days.entry((owner.into(), day)).or_default();
        let lines = || receipt.workers.iter().flat_map(|it| &it.lines);
        let earned = lines().filter(|it| it.credit.is_earned());
        usage.worker_us += earned.map(|it| receipt.cost(it.barrier)).sum::<u64>();
        if self.unchecked.contains(&Receipt::second_of(receipt.run)) {
            return;
        }
        if lines().any(|it| it.credit == Credit::Unchecked) {
            self.unchecked.push_front(receipt.run);
            self.unchecked.truncate(UNCHECKED_RUNS);
        }
        if !receipt.proved {
            return usage.unproved_runs += 1;
        }
        *if owner == receipt.tenant { &mut usage.batches } else { &mut usage.spans } += 1;
        // A lot's line names a witness.
        let is_lot =
            |barrier| receipt.steps.get(barrier as usize).is_some_and(|it| it == Lot::STEP);
        let chunks = lines().filter(|it| !is_lot(it.barrier)).map(|it| it.chunk + 1).max();
        usage.gates += u64::from(chunks.unwrap_or(0)) * receipt.chunk_rows;
    }
}

impl Leader {
    /// The usage of each tenant of this cell that had a run in these days since 1970.
    #[shardproof_store::boxed]
    pub async fn usage(&self, days: Range<u64>) -> Result<Vec<Usage>> {
        let mut known = self.sums.lock().await;
        if known.is_none() {
            *known = Some(self.saved_sums().await?.unwrap_or_default());
        }
        let sums = known.as_mut().expect("it was just read");
        if !self.catch_up(sums).await? {
            let why = anyhow::anyhow!("{} receipts are added up so far; call again", sums.receipts);
            return Err(unavailable(why));
        }
        let mut all = BTreeMap::<_, Usage>::new();
        for ((tenant, _), usage) in sums.days.iter().filter(|((_, day), _)| days.contains(day)) {
            let new = || Usage { tenant: tenant.clone(), ..Usage::default() };
            all.entry(tenant).or_insert_with(new).add(usage);
        }
        Ok(all.into_values().collect())
    }

    /// Keeps the sums up to date, once there are any, for as long as it is polled.
    pub async fn follow_usage(&self) -> ! {
        sleep(PERIOD).await;
        let mut has_looked = false;
        loop {
            let follow = async {
                let mut known = self.sums.lock().await;
                if known.is_none() && !has_looked {
                    (*known, has_looked) = (self.saved_sums().await?, true);
                }
                match known.as_mut() {
                    Some(sums) => self.catch_up(sums).await,
                    None => Ok(true),
                }
            };
            let later = |error: &_| tracing::warn!("usage is added up later: {error}");
            if follow.await.inspect_err(later).unwrap_or(true) {
                sleep(PERIOD).await;
            }
        }
    }

    /// `None` if there are none that are sound.
    async fn saved_sums(&self) -> Result<Option<Sums>> {
        match self
            .resources
            .blobs
            .allow_missing()
            .get_if(SAVED, |it| unseal(SAVED, it).is_some())
            .await
        {
            Err(error) if error.needs_mending() => Ok(None),
            bytes => Ok(unseal(SAVED, &bytes.map_err(unavailable)?).and_then(|it| decode(it).ok())),
        }
    }

    /// Returns whether it has reached the end of the feed.
    async fn catch_up(&self, sums: &mut Sums) -> Result<bool> {
        let end = self.call(|core| core.proving(|it| it.feed_head().count)).await.provisional()?;
        if sums.history != self.history || sums.receipts > end {
            *sums = Sums { history: self.history, ..Sums::default() };
        }
        let start = Instant::now();
        while sums.receipts < end && start.elapsed() < PATIENCE {
            let page = self.receipts(sums.receipts, RECEIPTS_AT_ONCE).await?;
            page.iter().for_each(|(_, signed)| sums.count(&signed.receipt));
        }
        if sums.saved.is_none_or(|(count, at)| count < sums.receipts && at.elapsed() > PATIENCE) {
            let mut bytes = encode(sums);
            bytes.extend(seal(SAVED, &bytes));
            match self.resources.blobs.fail_fast().put(SAVED, bytes.into()).await {
                Ok(()) => sums.saved = Some((sums.receipts, Instant::now())),
                Err(error) => tracing::warn!("the sums of usage are not saved: {error}"),
            }
        }
        Ok(sums.receipts >= end)
    }
}

#[cfg(test)]
mod tests {
    use shardproof_protocol::api::{ReceiptLine, WorkerReceipt};

    use super::*;

    fn receipt(tenant: &str, run: Id, lines: &[(u32, u32, Credit)]) -> Receipt {
        let line = |&(chunk, barrier, credit)| ReceiptLine { chunk, barrier, credit };
        let lines = lines.iter().map(line).collect();
        Receipt {
            tenant: tenant.into(),
            run,
            began: Some(3 * DAY_MS - 1),
            proved: true,
            chunk_rows: 64,
            steps: vec!["wires".into(), Lot::STEP.into()],
            costs: vec![10, 1],
            workers: vec![WorkerReceipt { worker: <_>::default(), lines }],
            ..Receipt::default()
        }
    }

    #[test]
    fn a_second_receipt_adds_only_its_pay_and_a_lot_no_gates() {
        use Credit::*;
        let (mut sums, run) = (Sums::default(), Id([1; 16]));
        for receipt in [
            receipt("north", run, &[(0, 0, Used), (1, 0, Used), (1, 0, Unchecked), (9, 1, Used)]),
            Receipt::stand_in(0, 1),
            receipt("north", Receipt::second_of(run), &[(1, 0, Redone)]),
            receipt("north.spans", Id([2; 16]), &[(0, 0, Used), (0, 0, Late)]),
            Receipt { proved: false, ..receipt("north", Id([3; 16]), &[(0, 0, Used)]) },
        ] {
            sums.count(&receipt);
        }
        let (batches, spans, unproved_runs, gates, worker_us) = (1, 1, 1, 192, 51);
        let usage = Usage { batches, spans, unproved_runs, gates, worker_us, ..Usage::default() };
        assert_eq!((sums.receipts, sums.days), (5, [(("north".into(), 2), usage)].into()));
    }
}
