//! A slow worker gets no chunk, so nothing would show that it has recovered. To find out by giving it
//! a home would slow a whole job. So it is sent a copy of one request, which nobody waits for.
//!
//! So is one who has been late, on a large shared fleet. A full fleet cannot spare it until its penalty has faded.

use shardproof_accountable::Id;

use crate::{Scheduler, runs::Reason, tuning::MISS, worker::Measured};

impl Scheduler {
    /// The chunk's first step has just been placed.
    pub(super) fn retest(&mut self, id: Id, chunk: u32) {
        let (run, is_shared) = (&self.runs[&id], self.admission.is_shared());
        if is_shared && !self.saves_time() || !self.may_adapt(run) || run.attempt > 1 {
            return;
        }
        let slot = &run.slots[&chunk];
        let is_due = |it: &Measured| match is_shared {
            true => it.penalty(self.now) > MISS,
            false => it.needs_retest(self.busy),
        };
        let due = self.fleet.holders(&run.workload.keys.chunks[chunk as usize]).find(|at| {
            self.fleet.usable(at).is_some_and(|it| {
                it.owed.is_empty()
                    && is_due(&it.measured)
                    && it.is_proven()
                    && it.part(id).is_none()
                    && self.is_free_to_ask(run, slot, *at, it)
            })
        });
        let Some(address) = due.filter(|_| !slot.asked.is_empty()) else { return };
        self.send(id, chunk, address, Reason::Placed);
        // Off the run's books, it is not cancelled when the home answers.
        self.runs[&id].slots.entry(chunk).and_modify(|slot| _ = slot.asked.pop());
        let worker = &mut self.fleet.workers[&address];
        worker.owed.iter_mut().for_each(|owed| owed.is_wanted = false);
        worker.measured.retested = self.busy;
    }
}
