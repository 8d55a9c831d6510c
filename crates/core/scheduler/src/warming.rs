//! A run whose keys nobody has would download them all at once, and so would each run beside it. One
//! whose keys few have would queue at those few. Either way its requests grow overdue, and are copied
//! to yet more workers without keys. So on a shared fleet such a run waits while its keys are fetched,
//! within the [budget](crate::downloads). As in the queue, it waits only behind an earlier turn.
//! And only while the store is seen to be at work, since workers who fetch nothing spend the budget too.

use alloc::vec::Vec;

use rand::RngExt;
use shardproof_accountable::Id;

use crate::{
    Cause, Scheduler, Time,
    runs::Run,
    tuning::{AMPLY_IDLE, CROWDED, FOR_WARMING, SMALL_POOL, WARMING, WARMING_PERIOD},
    worker::Worker,
};

impl Scheduler {
    /// A run that waits is not served, so its requests do not age.
    pub(crate) fn place_once_warm(&mut self, id: Id) {
        if self.runs[&id].layout.is_none() && self.warm(id) {
            self.runs[&id].is_served = false;
            self.wake(id, (self.now + 1).next_multiple_of(WARMING_PERIOD));
        } else {
            self.place(id);
        }
    }

    /// Orders keys for a run that has yet to be laid out. Returns whether it should wait for more.
    fn warm(&mut self, id: Id) -> bool {
        let run = &self.runs[&id];
        let may_wait = !self.admission.is_first(id) && self.now <= run.moved_at + WARMING;
        let is_store_at_work = self.are_keys_arriving() || self.is_strained();
        if !self.is_thrifty() || run.barrier > 0 || !may_wait || !is_store_at_work {
            return false;
        }
        let (cut, keys) = (run.workload.keys.cut, &run.workload.keys.chunks);
        let chunks = (0..keys.len() as u32).rev();
        let mut lacking = Vec::from_iter(chunks.filter(|&chunk| self.lacks_holder(run, chunk)));
        self.work += keys.len() as u64;
        let bytes = lacking.iter().flat_map(|&it| &keys[it as usize]).map(|key| key.bytes).sum();
        if lacking.is_empty() || self.spent(bytes) <= 1.0 {
            return false;
        } else if self.spent(0) >= FOR_WARMING {
            return true;
        }
        let drawn = self.fleet.draw_from_pool(keys.len(), self.rng.random());
        let mut takers = self.fleet.in_pool(keys.len(), drawn.take(keys.len() + SMALL_POOL));
        takers.retain(|(_, it)| !it.prefetch.has_order() && !self.is_crowded(run, it));
        takers.sort_by_cached_key(|(_, it)| {
            let cost = self.distance(it) * it.slowness(self.busy);
            (!it.is_proven(), ((it.fullness() + keys[0].len()) as f64 * cost) as u64)
        });
        for taker in Vec::from_iter(takers.into_iter().map(|(address, _)| address)) {
            let Some(chunk) = lacking.pop() else { break };
            if self.spent(0) >= FOR_WARMING {
                return true;
            }
            self.runs[&id].warmed.insert(chunk);
            self.order_keys(taker, cut, vec![chunk], Cause::Warming);
        }
        false
    }

    /// Keys that did not come when they were ordered for the run are left to its requests.
    fn lacks_holder(&self, run: &Run, chunk: u32) -> bool {
        let holders = self.fleet.holders(&run.workload.keys.chunks[chunk as usize]);
        let holders = holders.filter(|it| self.fleet.is_in_pool(run.homes.len(), it));
        let mut holders = holders.chain(self.fetcher(run, chunk)).peekable();
        match holders.peek() {
            Some(_) => holders.all(|it| self.is_crowded(run, &self.fleet.workers[&it])),
            None => !run.warmed.contains(&chunk),
        }
    }

    /// In a full fleet, more keys would not help. But workers who wait for a slow store only seem busy.
    fn is_crowded(&self, run: &Run, worker: &Worker) -> bool {
        (self.fleet.fleet_stats.idle_share > AMPLY_IDLE || self.spent(0) >= FOR_WARMING)
            && worker.ahead_of(run.turn.end).map(|owed| owed.work).sum::<Time>() > CROWDED
    }
}
