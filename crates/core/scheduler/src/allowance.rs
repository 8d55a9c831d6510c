//! How long a request may wait before the [backstop](crate::backstop) copies it.
//!
//! If the whole fleet is slower than the operator accepts, every request is overdue. Copies then
//! find nobody quicker, and make other requests overdue in turn. So allowances are *stretched* while
//! every proven worker has just overrun one. Attackers cannot bring that about, nor prolong it: one
//! proven worker who is within the limits, or has not been seen beyond them, ends it.

use shardproof_accountable::{Address, Id};

use crate::{
    SECOND, Scheduler, Time,
    runs::Run,
    tuning::{Acceptable, HALF_LIFE, MOST_STRETCH, REBUILDING},
    worker::{Owed, Worker},
};

impl Run {
    /// All that a step reads.
    pub fn input_bytes(&self, barrier: usize, chunk: u32) -> u64 {
        let keys = self.workload.reads(barrier, chunk).iter().map(|key| key.bytes);
        self.slice_bytes[chunk as usize] + keys.sum::<u64>()
    }

    /// That of the chunk's open request.
    pub fn allowance(&self, chunk: u32, acceptable: Acceptable) -> Time {
        let work = self.estimate(self.barrier) * acceptable.slowness;
        (self.longest_wait(self.barrier, chunk, acceptable) + work as Time).max(1) * self.stretch
    }

    fn longest_wait(&self, barrier: usize, chunk: u32, limits: Acceptable) -> Time {
        limits.round_trip + self.input_bytes(barrier, chunk) * SECOND / limits.link_bytes_per_s
    }

    /// With rebuilding the chunk.
    fn estimate(&self, barrier: usize) -> f64 {
        let steps = &self.workload.steps;
        let rebuilding = if barrier > 0 { REBUILDING * steps[0].estimate as f64 } else { 0.0 };
        steps[barrier].estimate as f64 + rebuilding
    }
}

impl Worker {
    /// What allowances would need if all workers were like it.
    pub fn stretch(&self, now: Time) -> u64 {
        self.measured.overrun.filter(|(_, at)| now < at + HALF_LIFE).map_or(1, |(by, _)| by)
    }
}

impl Scheduler {
    /// The worker has just answered, after `took` at work on it.
    pub(crate) fn note_overrun(&mut self, address: Address, owed: &Owed, took: Time) {
        let Some(run) = self.runs.get(&owed.run).filter(|_| owed.rank.0) else { return };
        let limits = self.tuning.acceptable;
        let computing = took.saturating_sub(run.longest_wait(owed.barrier, owed.chunk, limits));
        let slowness = computing as f64 / run.estimate(owed.barrier).max(1.0);
        // In powers of two, so that allowances seldom change.
        let stretch = ((slowness / limits.slowness) as u64).min(MOST_STRETCH - 1) + 1;
        let overrun =
            (slowness > limits.slowness).then_some((stretch.next_power_of_two(), self.now));
        self.fleet.workers[&address].measured.overrun = overrun;
    }

    /// Brings the allowances of the run's open requests up to date.
    pub(crate) fn stretch(&mut self, id: Id) {
        let (run, stretch) = (&mut self.runs[&id], self.fleet.fleet_stats.stretch.max(1));
        if core::mem::replace(&mut run.stretch, stretch) != stretch {
            let mut slots = core::mem::take(&mut run.slots);
            for (&chunk, slot) in &mut slots {
                slot.allowance = run.allowance(chunk, self.tuning.acceptable);
            }
            run.slots = slots;
        }
    }
}
