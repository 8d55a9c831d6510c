//! A slow worker gets no chunk, so nothing would show that it has recovered. To find out by giving it
//! a home would slow a whole job. So it is sent a copy of one request, which nobody waits for.

use shardproof_accountable::Id;

use crate::{Scheduler, runs::Reason};

impl Scheduler {
    /// The chunk's first step has just been placed.
    pub(super) fn retest(&mut self, id: Id, chunk: u32) {
        let run = &self.runs[&id];
        if self.admission.is_shared() || !self.may_adapt(run) || run.attempt > 1 {
            return;
        }
        let slot = &run.slots[&chunk];
        let due = self.fleet.holders(&run.workload.keys.chunks[chunk as usize]).find(|at| {
            self.fleet.usable(at).is_some_and(|it| {
                it.measured.needs_retest(self.busy)
                    && it.is_proven()
                    && it.owed.is_empty()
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
