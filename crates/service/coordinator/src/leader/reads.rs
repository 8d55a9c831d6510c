//! How much of the stores one tenant's calls may be reading. Those beyond that wait.
//!
//! A call of a few bytes can need a thousand archived records, or a proof of many megabytes. The
//! bounds are here and not in the handlers, since many kinds of call lead to each such read.

use shardproof_limits::{Limit, PerTenant, Permit};

/// Lists count as the jobs that they may have, and none as more than this.
const LONGEST_LIST: u32 = 1000;

#[derive(Clone, Copy)]
pub(super) enum Read {
    /// Of the archive. Each takes a few connections to the blob store.
    Record,
    /// It is held whole, and verified.
    Proof,
    /// That of a retired circuit.
    CutKey,
    List,
}

/// Each tenant has a limit for each [`Read`], in that order.
#[derive(Default)]
pub(super) struct Reads(PerTenant<[Limit; 4]>);

impl Reads {
    /// Whoever has a turn must not wait for another of the same kind.
    pub(super) async fn turn(&self, tenant: &str, read: Read, count: usize) -> Permit {
        let new = || {
            [32, 4, 4, 16 * LONGEST_LIST].map(|it| Limit::new(it.into()).charging(0..=LONGEST_LIST))
        };
        self.0.of(tenant, new)[read as usize].take(count as u64).await
    }
}
