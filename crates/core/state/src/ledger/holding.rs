//! Which new batches wait while the leader is what limits the cell.
//!
//! An upload takes the leader's CPU and memory from the jobs that are under way. So each tenant then
//! has only a few batches that wait for their turn: enough to keep its place in the queue. See
//! journal/late-leader.md.

use std::collections::BTreeMap;

use super::{Ledger, spans::is_spans, tenant::Tenant};

/// Of one tenant's batches, so many may be arriving or queued.
const WAITING: u64 = 3;

impl Ledger {
    /// For each tenant, the first batch that should not be sent yet. Those that it has begun, the gaps
    /// between them and its first unpublished batch all come before that.
    pub fn first_held_batches(&self) -> BTreeMap<String, u64> {
        let mut uploads = BTreeMap::<&str, Vec<u64>>::new();
        for upload in self.uploads.values() {
            uploads.entry(&upload.record.tenant).or_default().push(upload.record.batch);
        }
        let first_held = |(name, tenant): (&String, &Tenant)| {
            let mut arriving = uploads.get(name.as_str()).cloned().unwrap_or_default();
            arriving.retain(|&batch| !tenant.is_final(batch));
            let queued = tenant.live().filter(|(run, ..)| !self.admitted.contains(run));
            let room = WAITING.saturating_sub((arriving.len() + queued.count()) as u64);
            let last = arriving.into_iter().chain(tenant.jobs.keys().next_back().copied()).max();
            let end = last.map_or(0, |last| last + 1).max(tenant.next_batch);
            (name.clone(), (end + room).max(tenant.next_batch + 1))
        };
        self.tenants.iter().filter(|(name, _)| !is_spans(name)).map(first_held).collect()
    }
}
