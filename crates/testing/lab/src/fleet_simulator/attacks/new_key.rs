//! Some time after its first request it leaves, and comes back under a key with no record.

use shardproof_coordinator::time::Time;

use super::Attack;

pub struct NewKey(pub Time);

impl Attack for NewKey {
    fn leaves_in(&self) -> Option<Time> {
        Some(self.0)
    }
}
