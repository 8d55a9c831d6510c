//! A worker computes one heavy step at a time, and a barrier waits for its last answer. Homes are
//! chosen when a run's first slices arrive, and on a shared fleet some are busy by the time that theirs
//! do. A chunk has no state yet, so its first step can go to any holder of its keys for nothing.
//!
//! That is decided once, as the request is sent. One whose home is free costs no pricing.

use shardproof_accountable::{Address, Id};

use crate::{Scheduler, Time, runs::Run, tuning::JITTER, worker::Worker};

impl Scheduler {
    /// Who should be asked in place of the chunk's `home`, if anybody.
    pub(super) fn detour(&mut self, id: Id, chunk: u32, home: Address) -> Option<Address> {
        let run = &self.runs[&id];
        let may_move =
            run.barrier == 0 && run.costs[0].is_timed && self.has_choice() && self.may_adapt(run);
        // A stranger keeps its chunk, as that is how it comes to be proven.
        let worker = may_move.then(|| &self.fleet.workers[&home]).filter(|it| it.is_proven())?;
        if self.start(run, worker) <= self.now + self.round_trip(worker) + JITTER {
            return None;
        }
        let own = self.first_price(run, chunk, home, worker);
        let (slot, keys) = (&run.slots[&chunk], &run.workload.keys.chunks[chunk as usize]);
        let holders = self.fleet.in_pool(0, self.fleet.holders(keys));
        let work = holders.len() as u64;
        let free = holders.into_iter().filter(|&(at, it)| {
            it.is_proven() && self.is_free_to_ask(run, slot, at, it) && self.risk(run, &at) == 0
        });
        let best = free.map(|(at, it)| (self.first_price(run, chunk, at, it), at)).min();
        self.work += work;
        best.filter(|(price, _)| price + JITTER < own).map(|(_, at)| at)
    }

    /// When an answer that took no computing would arrive, behind the worker's other heavy steps.
    fn start(&self, run: &Run, worker: &Worker) -> Time {
        let free = worker.free_for((true, run.turn.end), self.now, self.slack.at(self.now));
        free.max(self.now + self.round_trip(worker))
    }

    /// Without the load, a worker who is between the heavy steps of several runs would get one more.
    fn first_price(&self, run: &Run, chunk: u32, address: Address, worker: &Worker) -> Time {
        self.start(run, worker)
            + run.work(0, false, worker.slowness(self.busy))
            + self.penalty(run, worker)
            + self.later_cost(run, chunk, &address, worker)
            + self.load(run, &address, worker) / 2
    }
}
