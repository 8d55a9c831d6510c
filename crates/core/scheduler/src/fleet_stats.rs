//! What placement and the queue know of the fleet as a whole, from the last [census](crate::census).

use alloc::vec::Vec;

use shardproof_accountable::Address;

use crate::Time;

#[derive(Default)]
pub struct FleetStats {
    /// Those whom placement may use: the proven, those on probation, and then the other strangers in
    /// the order of their turns. Each comes with the capacity of the pool up to it.
    pub pool: Vec<(Address, Capacity)>,
    pub proven: usize,
    /// With those on probation.
    pub known: usize,
    /// How many proofs ago the median proven worker was proven.
    pub seniority: u64,
    /// The share of the workers who have nothing to compute.
    pub idle_share: f64,
    /// The least that any proven worker needs of [allowances](crate::allowance).
    pub stretch: u64,
    /// Those of the median worker.
    pub usual_threads: u64,
    /// Whether workers have joined since.
    pub has_missed_some: bool,
    /// When the idle were last counted, and are next.
    pub counted_at: Time,
    pub next: Time,
    pub expires: Time,
    pub next_clearing: Time,
}

#[derive(Clone, Copy, Default)]
pub struct Capacity {
    /// In usual workers.
    pub speed: f64,
    pub threads: u64,
}

impl FleetStats {
    /// Identities are free, so a run of so many chunks considers only some of the strangers: half
    /// as many as are known, or as many as it needs.
    pub fn pool_size(&self, chunks: usize) -> usize {
        let strangers = self.known.div_ceil(2).max(chunks.saturating_sub(3 * self.known));
        self.known.saturating_add(strangers).min(self.pool.len())
    }

    /// That of the pool. While nobody is proven, it has every stranger.
    pub fn whole(&self) -> Capacity {
        self.capacity(if self.proven == 0 { usize::MAX } else { 0 })
    }

    pub fn capacity(&self, chunks: usize) -> Capacity {
        self.pool[..self.pool_size(chunks)].last().map(|(_, sum)| *sum).unwrap_or_default()
    }
}
