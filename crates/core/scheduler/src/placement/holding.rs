//! A new run's first step may queue long behind earlier runs, and speeds change meanwhile. No worker
//! has its state yet, so it waits at the leader, and goes to whichever holder of its keys runs out of
//! work first. In a worker's queue it could be moved only by asking for it twice.

use shardproof_accountable::{Address, Id};

use crate::{
    Scheduler, Time,
    runs::{Reason, Run, Slot},
    tuning::LOW_WATER,
    worker::Worker,
};

impl Scheduler {
    /// Whether the home has enough to do without this run's first step.
    pub(super) fn may_hold(&self, run: &Run, home: &Worker) -> bool {
        run.barrier == 0
            && run.attempt == 1
            && self.admission.is_shared()
            && self.may_adapt(run)
            && self.queued(run, home) > LOW_WATER
            && home.lateness(self.now) <= self.patience(run)
    }

    /// Whether the backstop has given a held request to a proven worker, who is on time.
    pub(super) fn is_taken(&self, run: &Run, slot: &Slot) -> bool {
        let copies = slot
            .asked
            .iter()
            .filter(|(at, why)| *why != Reason::Withdrawn && !run.set_aside.contains(at));
        let mut workers = copies.filter_map(|(at, _)| self.fleet.usable(at));
        run.barrier == 0
            && self.admission.is_shared()
            && workers.any(|it| it.is_proven() && it.lateness(self.now) <= self.patience(run))
    }

    /// The work that a request of this run would find ahead of it when it arrived.
    fn queued(&self, run: &Run, worker: &Worker) -> Time {
        let ahead = worker.owed.iter().filter(|it| it.rank <= (true, run.turn.end));
        let free = ahead.map(|owed| owed.end).max().unwrap_or(0);
        free.saturating_sub(self.now + self.round_trip(worker))
    }

    /// A holder of the chunk's keys who is running out of work, and would answer well before its home.
    pub(super) fn taker(&self, id: Id, chunk: u32, home: Address) -> Option<Address> {
        let (run, home) = (&self.runs[&id], &self.fleet.workers[&home]);
        let reach = run.layout.as_ref()?.shares.reach.max(self.round_trip(home));
        let work = |it: &Worker| run.work(0, false, it.slowness(self.busy));
        self.fleet.holders(&run.workload.keys.chunks[chunk as usize]).find(|at| {
            self.fleet.usable(at).is_some_and(|it| {
                it.ahead_of(run.turn.end).nth(1).is_none()
                    && it.is_proven()
                    && it.lateness(self.now) == 0
                    && self.round_trip(it) <= reach
                    && self.queued(run, it) + work(it) + it.measured.penalty(self.now)
                        < self.queued(run, home)
                    && self.is_free_to_ask(run, &run.slots[&chunk], *at, it)
            })
        })
    }
}
