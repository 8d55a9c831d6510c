//! Work that was begun for an earlier leader is not done again.
//!
//! The journal names only who answered the last barrier, and a chunk may have moved since. So each
//! worker lists the requests that it has begun, and gets those back, however late it returns. Nobody
//! can name a request without the digests of its slices, so a false list wins no new chunk.

use alloc::vec::Vec;

use shardproof_accountable::{Address, Id};
use shardproof_digest::Digest;

use crate::Scheduler;

impl Scheduler {
    /// The worker has just joined, and has these requests in hand or has answered them.
    pub fn has_begun(&mut self, address: Address, requests: Vec<Digest>) {
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        worker.begun = requests.into_iter().collect();
        let is_placed =
            |id: &&Id| self.runs.get(*id).is_some_and(|it| it.is_resumed && it.is_served);
        self.urgent.extend(worker.parts.keys().filter(is_placed));
    }

    /// Whether the worker said so of this request.
    pub fn knows(&self, address: Address, request: Digest) -> bool {
        self.fleet.workers.get(&address).is_some_and(|it| it.begun.contains(&request))
    }

    /// Each usable worker with each chunk whose wanted request it has begun.
    pub(crate) fn begun(&self, id: Id) -> impl Iterator<Item = (Address, u32)> {
        let run = &self.runs[&id];
        let members = self.fleet.members.get(&id).filter(|_| run.is_resumed).into_iter().flatten();
        members.filter_map(|it| Some((*it, self.fleet.usable(it)?))).flat_map(
            move |(address, worker)| {
                let is_begun = |chunk: &&u32| {
                    run.slots.get(chunk).is_some_and(|it| worker.begun.contains(&it.request))
                };
                let claims = worker.part(id).into_iter().flat_map(|part| &part.claims);
                claims.filter(is_begun).map(move |&chunk| (address, chunk))
            },
        )
    }

    pub(super) fn resume_begun(&mut self, id: Id) {
        for (address, chunk) in Vec::from_iter(self.begun(id)) {
            let (run, workers) = (&self.runs[&id], &self.fleet.workers);
            let slot = &run.slots[&chunk];
            let is_resumed =
                slot.asked.iter().any(|(at, _)| workers[at].begun.contains(&slot.request));
            let has_failed =
                workers[&address].part(id).is_some_and(|it| it.has_sat || it.lacks_inputs)
                    || slot.given_up.iter().any(|(by, _)| *by == address);
            if !is_resumed
                && !has_failed
                && self.is_free_to_ask(run, slot, address, &workers[&address])
            {
                self.fleet.part(address, id).chunks.insert(chunk);
                self.move_to(id, chunk, address);
            }
        }
    }
}
