//! A new leader asks each worker at once for all the replies that died with the last one.
//!
//! Only requests that the worker says it has begun are sent. They make no new work, so the scheduler
//! is not told of them, and they need not wait until the fleet has gathered. It still asks for
//! whatever a barrier lacks.

use shardproof_protocol::{Address, Id, Order, Reply};

use super::Fleet;
use crate::proving::{HeldInputs, Proving};

impl Fleet {
    /// The worker has a session, and has signed answers that the run has on record.
    pub(crate) fn recollect(&mut self, worker: Address, run: Id, proving: &Proving) {
        for (digest, lost) in proving.lost_with(run, worker) {
            if self.scheduler.knows(worker, digest) {
                let request = lost.request.clone();
                let held = HeldInputs { keys: lost.is_answered, slices: lost.is_answered };
                let places = proving.places(run);
                let sources = places.for_worker(request.place.chunk, request.query.reads(), held);
                self.recollecting.entry(worker).or_default().insert(digest, run);
                self.requests += 1;
                // One that is in hand keeps its own priority.
                self.order(worker, Order::Assign { request, priority: u64::MAX, sources });
            }
        }
    }

    /// The scheduler has not asked for this reply.
    pub(super) fn recollected(&mut self, reply: Reply, proving: &mut Proving) {
        let asked = self.recollecting.get_mut(&reply.worker());
        if let Some(run) = asked.and_then(|asked| asked.remove(&reply.request())) {
            proving.recollected(run, reply);
        }
    }
}
