//! The witnesses that wait for a span.
//!
//! A batch that has its own proof is *kept*, if there is room. That is only ever a saving: without
//! it, the batch is a span by itself. If the tenant wants only spans, the batch stays a live job
//! with no run, and so has every promise of an acknowledged job.

use shardproof_protocol::{
    Id, JobName,
    api::{ApiError, ErrorCode, SpanMode},
};
use shardproof_writes::Write;

use super::{Event, Ledger, tenant::conflict};
use crate::records::{Cause, JobRecord, KeptRecord, Statement, put};

/// Each has a record, and every checkpoint in the bucket holds them all.
const KEPT_PER_TENANT: usize = 512;

fn witnesses_of(job: &JobRecord) -> Option<KeptRecord> {
    let witness = job.witness.as_ref()?;
    Some(KeptRecord {
        statement: job.statement?,
        upload: witness.upload,
        manifest: witness.manifest.clone()?,
        acknowledged_at: job.acknowledged_at,
    })
}

impl Ledger {
    /// What a span can take of this batch.
    pub fn ready(&self, name: &str, batch: u64) -> Option<KeptRecord> {
        let tenant = self.tenants.get(name).filter(|it| it.spanning.mode != SpanMode::Off)?;
        match tenant.jobs.get(&batch).filter(|job| self.waits_for_span(name, batch, job)) {
            Some(job) => witnesses_of(job),
            None => {
                tenant.kept.get(&batch).filter(|_| batch >= tenant.spanning.next_batch).cloned()
            }
        }
    }

    /// Whether a job with this number would get no run of its own.
    pub(super) fn is_left_to_span(&self, name: &str, batch: u64) -> bool {
        let spanning = self.tenants.get(name).map(|tenant| &tenant.spanning);
        spanning.is_some_and(|it| it.mode == SpanMode::Only && batch >= it.next_batch)
    }

    pub(super) fn waits_for_span(&self, name: &str, batch: u64, job: &JobRecord) -> bool {
        job.run().is_some() && job.follows && self.is_left_to_span(name, batch)
    }

    /// For a job that has just got its proof. The write belongs in the same commit.
    pub(super) fn keep(&mut self, name: &str, batch: u64, job: &JobRecord) -> Option<Write> {
        let spanning = &self.tenants.get(name)?.spanning;
        let is_wanted = spanning.mode != SpanMode::Off && batch >= spanning.next_batch;
        let kept = witnesses_of(job).filter(|_| is_wanted)?;
        if !self.has_room_to_keep(name, kept.statement, 0) {
            tracing::warn!(tenant = name, batch, "there is no room to keep it for a span");
            return None;
        }
        let write = put(KeptRecord::key(name, batch), &kept);
        self.tenant(name).kept.insert(batch, kept);
        Some(write)
    }

    /// Kept witnesses take no more of the quota than they leave free, so batches still have room.
    /// `uncounted` is 1 if the batch has yet to come.
    fn has_room_to_keep(&self, name: &str, statement: Statement, uncounted: u64) -> bool {
        let bytes = self.witness_bytes(name, statement);
        let free = self.quota().saturating_sub(self.stored_bytes(name) + uncounted * bytes);
        self.tenants[name].kept.len() < KEPT_PER_TENANT && self.kept_bytes(name) + bytes <= free
    }

    pub(super) fn kept_bytes(&self, name: &str) -> u64 {
        let kept = self.tenants.get(name).into_iter().flat_map(|tenant| tenant.kept.values());
        kept.map(|it| self.witness_bytes(name, it.statement)).sum()
    }

    /// Whether the batch after this one, if it is alike, would be refused or not kept.
    pub(super) fn is_full_after(&self, name: &str, batch: u64, statement: Statement) -> bool {
        match self.is_left_to_span(name, batch + 1) {
            true => self.check_room(name, batch + 1, statement).is_err(),
            false => !self.has_room_to_keep(name, statement, 1),
        }
    }

    /// Lets go of the kept witnesses that no span can take any more.
    pub(super) fn release_kept(&mut self, name: &str) {
        let tenant = self.tenant(name);
        let end = match tenant.spanning.mode {
            SpanMode::Off => u64::MAX,
            _ => tenant.spanning.next_batch,
        };
        for batch in Vec::from_iter(tenant.kept.range(..end).map(|(&batch, _)| batch)) {
            self.forget_kept(name, batch);
        }
    }

    pub(super) fn forget_kept(&mut self, name: &str, batch: u64) {
        self.tenant(name).kept.remove(&batch);
        self.commit(vec![Write::Delete(KeptRecord::key(name, batch))]);
    }

    /// The store has lost some of what this upload held for the batch.
    pub fn lose_witness(&mut self, name: &str, batch: u64, upload: Id) {
        if self.ready(name, batch).is_none_or(|ready| ready.upload != upload) {
            return;
        }
        match self.tenant(name).jobs.get(&batch).and_then(JobRecord::run) {
            Some(run) => self.fail(
                run,
                Cause::WitnessLost.with("the service has lost its witness; submit it again"),
            ),
            None => self.forget_kept(name, batch),
        }
        self.events.push_back(Event::Changed(name.into()));
    }

    /// Gives a batch that waits for its span a run of its own. If it is bad, it fails by itself.
    pub fn prove_alone(&mut self, name: &str, batch: u64) -> Result<(), ApiError> {
        let job = self.unarchived(name, batch)?.clone();
        let Some(run) = job.run() else { return Err(conflict(batch, "is not live")) };
        self.check_keys(name)?;
        if self.is_held_back(name) {
            let message = "too many of the tenant's runs wait for their receipts";
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(500));
        }
        if self.waits_for_span(name, batch, &job) {
            self.promote(JobName { tenant: name.into(), batch, run });
        }
        Ok(())
    }
}
