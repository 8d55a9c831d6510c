//! A worker that has most of a run to itself must not learn that it has no rival.
//!
//! Beside others, a late worker sees its request cancelled. Alone, or beside workers who only sit,
//! it would never see that, and could hold each answer for longer than the last. So it is *prodded*:
//! one overdue request of each barrier is cancelled all the same.
//!
//! No work is lost. An honest worker answers a request that it has begun,
//! and one that it hands back is asked again, and counts as no miss.

use shardproof_accountable::{Address, Id};

use crate::{Command, Scheduler, runs::Run, tuning::PRESSING, worker::Worker};

impl Run {
    /// Sitters may be home to some chunks, which this worker is then asked for too.
    fn rests_on(&self, address: &Address, worker: &Worker) -> bool {
        let (id, chunks) = (self.workload.job.run, self.homes.len());
        let has_most =
            worker.part(id).is_some_and(|it| it.has_answered && 2 * it.chunks.len() > chunks);
        has_most || worker.is_known_to(id) && self.held_by(address) == chunks
    }
}

impl Scheduler {
    pub(crate) fn prod(&mut self, id: Id) -> Option<Command> {
        let run = &self.runs[&id];
        let stage = Some((run.attempt, run.barrier));
        let overdue = run.overdue(self.now).filter(|&(.., allowances)| allowances >= PRESSING);
        let mut asked =
            overdue.flat_map(|(_, _, slot, _)| slot.asked.iter().map(move |it| (it.0, slot)));
        let (address, request) = asked.find_map(|(address, slot)| {
            let worker = self.fleet.workers.get(&address)?;
            worker
                .part(id)
                .filter(|it| it.prodded_at != stage && run.rests_on(&address, worker))?;
            let owed = worker.owes(slot.request).filter(|it| it.is_wanted && !it.downloads)?;
            (self.now >= owed.sent + PRESSING * slot.allowance).then_some((address, slot.request))
        })?;
        let worker = self.fleet.workers.get_mut(&address)?;
        worker.parts.get_mut(&id)?.prodded_at = stage;
        worker.owed.iter_mut().find(|owed| owed.request == request)?.is_prodded = true;
        Some(Command::Cancel { worker: address, request })
    }
}
