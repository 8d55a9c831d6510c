//! What [placement](crate::placement) has settled for a run, beside its homes.

use alloc::collections::BTreeMap;

use shardproof_accountable::Address;

use crate::Time;

/// What the choice of homes expects of the run.
#[derive(Default)]
pub struct Layout {
    pub shares: Shares,
    /// Of one attempt.
    pub duration: Time,
    /// The attempt and the barrier at which the homes were last chosen or rebalanced.
    pub reviewed: (u32, usize),
    /// Strangers who were given no chunk do the first step of one, which earns them pay and proves them.
    pub trials: BTreeMap<u32, Address>,
}

/// What the quotas promise.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    /// The longest round trip of a worker with a share.
    pub reach: Time,
    /// The most work of one, in chunks on the usual worker.
    pub height: f64,
    /// The latest finish of one.
    pub level: Time,
    /// Of the barriers that were left.
    pub duration: Time,
}

impl Layout {
    pub fn tries(&self, chunk: u32, worker: Option<Address>) -> bool {
        worker.is_some() && self.trials.get(&chunk) == worker.as_ref()
    }
}
