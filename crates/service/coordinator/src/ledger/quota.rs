//! How much one tenant may have: circuits, unfinished batches, uploads, and room in the blob store.
//!
//! Keys and witnesses count at the most that they could take. That is known before a byte is
//! stored, and follows from the records, so there is no count to keep or to recover.

use std::collections::BTreeSet;

use shardproof_circuit::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};

use super::Ledger;
use crate::{
    records::{JobRecord, Statement},
    time::SECOND,
};

const CIRCUITS_PER_TENANT: usize = 64;
/// How far ahead of its first unpublished batch a tenant may go.
const WINDOW: u64 = 1024;
/// Opening one more for the same batch abandons the stalest.
const UPLOADS_PER_BATCH: usize = 3;
/// An upload whose batch has become final is outside the queue, and needs a bound of its own.
const LEFTOVER_UPLOADS: usize = 32;

impl Ledger {
    /// Whether the tenant has room for a circuit whose keys may take so many bytes.
    pub fn may_add_circuit(
        &self,
        tenant: &str,
        circuit: Digest,
        key_bytes: u64,
    ) -> Result<(), ApiError> {
        let circuits = self.tenants.get(tenant).map(|tenant| &tenant.circuits);
        if circuits.is_some_and(|circuits| circuits.contains_key(&circuit)) {
            return Ok(());
        }
        self.check_cut_is_known(circuit)?;
        if circuits.map_or(0, |circuits| circuits.len()) >= CIRCUITS_PER_TENANT {
            let message = format!("a tenant may register {CIRCUITS_PER_TENANT} circuits");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        self.check_storage(tenant, "this circuit's keys", key_bytes, ErrorCode::Forbidden)
    }

    pub(super) fn check_window(&self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        let next = self.next_batch(tenant);
        if batch < next + WINDOW {
            return Ok(());
        }
        let message = format!("batch {batch} is too far ahead: supply or skip batch {next} first");
        Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(10_000))
    }

    /// The first unpublished batch is always let in, or a queue full of later ones would jam.
    pub(super) fn check_queue(&self, name: &str, batch: u64) -> Result<(), ApiError> {
        let (tenant, limit) = (&self.tenants[name], self.limits.queue_limit);
        let uploads = self.uploads_of(name).into_iter().map(|(_, upload)| upload.batch);
        let mut queue: BTreeSet<_> = uploads.filter(|&batch| !tenant.is_final(batch)).collect();
        queue.extend(tenant.live().map(|(_, batch, _)| batch));
        if queue.len() < limit || queue.contains(&batch) || batch == tenant.next_batch {
            return Ok(());
        }
        let took = |job: &JobRecord| job.finished_at?.checked_sub(job.acknowledged_at);
        let wait =
            tenant.jobs.values().rev().find_map(took).unwrap_or(SECOND) / limit.max(1) as u64;
        let message = format!("{limit} batches are unfinished, which is the limit");
        Err(ApiError::new(ErrorCode::QueueFull, message)
            .retry_after((wait / 1000).clamp(200, 30_000)))
    }

    /// For one more upload.
    pub(super) fn make_room(
        &mut self,
        tenant: &str,
        batch: u64,
        statement: Statement,
    ) -> Result<(), ApiError> {
        self.check_queue(tenant, batch)?;
        // If jobs are live, they will make room by themselves.
        let is_busy = self.tenants[tenant].live().next().is_some();
        let code = if is_busy { ErrorCode::QueueFull } else { ErrorCode::Forbidden };
        let bytes = self.witness_bytes(statement);
        if self.check_storage(tenant, "this witness", bytes, code).is_err() {
            self.abandon_leftovers(tenant, 0);
            // As with the queue, later batches must not keep out the one that they wait for.
            if batch != self.next_batch(tenant) {
                self.check_storage(tenant, "this witness", bytes, code)?;
            }
        }
        let rivals = self.uploads_for(tenant, batch);
        rivals.into_iter().rev().skip(UPLOADS_PER_BATCH - 1).for_each(|id| self.abandon(id));
        self.abandon_leftovers(tenant, LEFTOVER_UPLOADS);
        Ok(())
    }

    fn abandon_leftovers(&mut self, tenant: &str, keep: usize) {
        let uploads = self.uploads_of(tenant).into_iter();
        let leftovers = uploads.filter(|(_, upload)| self.tenants[tenant].is_final(upload.batch));
        for id in leftovers.map(|(id, _)| id).rev().skip(keep).collect::<Vec<_>>() {
            self.abandon(id);
        }
    }

    fn check_storage(
        &self,
        tenant: &str,
        what: &str,
        bytes: u64,
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        let (used, quota) = (self.stored_bytes(tenant), self.limits.storage_quota_mib);
        if used + bytes <= u64::from(quota) << 20 {
            return Ok(());
        }
        let [used, more] = [used, bytes].map(|bytes| bytes.div_ceil(1 << 20));
        let message = format!(
            "{what} may take {more} MiB, and {used} of the tenant's {quota} MiB are taken: finish \
             or skip earlier batches, or ask the operator for a larger --storage-quota-mib"
        );
        let error = ApiError::new(code, message);
        Err(if code.is_transient() { error.retry_after(1000) } else { error })
    }

    fn stored_bytes(&self, tenant: &str) -> u64 {
        let jobs = self.tenants.get(tenant).into_iter().flat_map(|tenant| tenant.unpublished());
        let kept = jobs.filter(|(_, job)| job.has_witness());
        let uploads = self.uploads_of(tenant).into_iter().map(|(_, upload)| upload.statement);
        let witnesses = uploads.chain(kept.filter_map(|(_, job)| job.statement));
        let keys = self.circuits(tenant).into_iter().map(|(_, key)| key.max_bytes());
        keys.chain(witnesses.map(|statement| self.witness_bytes(statement))).sum()
    }

    fn witness_bytes(&self, statement: Statement) -> u64 {
        let each = self.known_circuit(statement.circuit).map_or(0, |key| key.max_witness_bytes());
        each * u64::from(statement.witnesses)
    }
}
