//! Placement in the attackers' hands, which leaves the scheduler with its backstop alone.

use std::collections::BTreeSet;
use std::sync::Mutex;

use shardproof_protocol::Address;
use shardproof_scheduler::Placement;

/// Gives every request to an attacker. Until there is one, it deals them out in turn.
#[derive(Debug, Default)]
pub struct Rigging(Mutex<BTreeSet<Address>>);

impl Rigging {
    pub fn add(&self, attacker: Address) {
        self.0.lock().expect("no holder panics").insert(attacker);
    }
}

impl Placement for Rigging {
    fn choose(&self, barrier: usize, chunk: u32, workers: &[Address]) -> Option<Address> {
        let attackers = self.0.lock().expect("no holder panics");
        let own: Vec<_> =
            workers.iter().filter(|it| attackers.is_empty() || attackers.contains(it)).collect();
        let turn = chunk as usize + if attackers.is_empty() { 0 } else { barrier };
        own.get(turn % own.len().max(1)).copied().copied()
    }
}
