//! A worker that has a run to itself must not learn that it has no rival.
//!
//! Beside others, a late worker sees its request cancelled. Alone it would never see that, and could
//! hold each answer for longer than the last. So it is *prodded*: one overdue request of each barrier
//! is cancelled all the same. No work is lost. An honest worker answers a request that it has begun,
//! and one that it hands back is asked again, and counts as no miss.

use shardproof_accountable::Id;

use crate::{Command, Scheduler, tuning::PRESSING};

impl Scheduler {
    pub(crate) fn prod(&mut self, id: Id) -> Option<Command> {
        let run = &self.runs[&id];
        let address = run.homes[0].filter(|home| run.held_by(home) == run.homes.len())?;
        let worker = self.fleet.workers.get_mut(&address).filter(|it| it.is_known_to(id))?;
        let stage = Some((run.attempt, run.barrier));
        let part = worker.parts.get_mut(&id).filter(|part| part.prodded_at != stage)?;
        let owed = worker.owed.iter_mut().find(|owed| {
            let slot = run.slots.get(&owed.chunk).filter(|slot| slot.request == owed.request);
            owed.is_wanted
                && !owed.downloads
                && slot.is_some_and(|slot| self.now >= owed.sent + PRESSING * slot.allowance)
        })?;
        (part.prodded_at, owed.is_prodded) = (stage, true);
        Some(Command::Cancel { worker: address, request: owed.request })
    }
}
