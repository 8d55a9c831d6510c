//! Answers a request that is no longer wanted. An honest worker drops a queued request when it is
//! cancelled or its run ends, so on a busy machine a hedge could keep a liar from ever lying.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{Id, Order};
use shardproof_worker::Core;

#[derive(Default)]
pub(super) struct Insistence {
    /// The requests that have yet to be computed, each with its run.
    pending: BTreeMap<Digest, Id>,
    /// The runs whose release waits for them.
    ended: BTreeSet<Id>,
}

impl Insistence {
    pub fn on(&mut self, request: Digest, run: Id) {
        self.pending.insert(request, run);
    }

    pub fn computed(&mut self, request: Digest) {
        self.pending.remove(&request);
    }

    /// Whether the order would drop a pending request. A release is then put off.
    pub fn withholds(&mut self, order: &Order) -> bool {
        match order {
            Order::Cancel { request } => self.pending.contains_key(request),
            Order::Release { run } if self.pending.values().any(|of| of == run) => {
                self.ended.insert(*run);
                true
            }
            _ => false,
        }
    }

    /// The releases that need wait no longer. The core gives up a request whose inputs are gone.
    pub fn releases(&mut self, core: &Core) -> Vec<Order> {
        self.pending.retain(|request, _| core.knows(*request));
        let due = self.ended.extract_if(.., |run| self.pending.values().all(|of| of != run));
        due.map(|run| Order::Release { run }).collect()
    }
}
