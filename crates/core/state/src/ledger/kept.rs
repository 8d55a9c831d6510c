//! The witnesses that wait for a span.
//!
//! A batch that has its own proof is *kept*, if there is room. That is only ever a saving: without
//! it, the batch is a span by itself. If the tenant wants only spans, the batch stays a live job
//! with no run, and so has every promise of an acknowledged job.

use std::collections::BTreeSet;

use shardproof_protocol::{
    Id, JobName,
    api::{ApiError, ErrorCode, SpanMode},
};
use shardproof_writes::Write;

use super::{Event, Ledger, Tenant, submission::OpenUpload, tenant::conflict};
use crate::{
    records::{Cause, JobRecord, KeptRecord, Stage, Statement, UploadRecord, WitnessRecord, put},
    time::{SECOND, Time},
};

/// Each has a record, and every checkpoint in the bucket holds them all.
const KEPT_PER_TENANT: usize = 512;
/// Batches often come out of order, and one that stops waiting for its span is proved twice.
const GAP_PATIENCE: Time = 30 * SECOND;
/// For so many bytes that are kept, one of the quota stays free, so that batches still have room.
const KEPT_PER_FREE: u64 = 4;
/// A full store gets so long to be collected, before kept witnesses make way.
const ROOM_PATIENCE: Time = 10 * SECOND;
/// The same for a store that may only be down.
const OUTAGE_PATIENCE: Time = 300 * SECOND;
/// Refusals that are further apart belong to two shortages, even if nothing was stored between them.
const LONGEST_PAUSE: Time = 3600 * SECOND;

/// How it is known that the store is full.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    /// It fails writes, in words that we do not know.
    Presumed,
    /// It says so.
    Stated,
}

/// A run of calls that have found no room.
#[derive(Clone, Copy)]
pub(super) struct Shortage {
    /// When it began, or kept witnesses last made way.
    since: Time,
    latest: Time,
    /// The surest of them.
    fullness: Fullness,
    /// Since the latest.
    pub has_taken_witness: bool,
}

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
        self.tenants.get(name).is_some_and(|Tenant { spanning, resent, .. }| {
            spanning.mode == SpanMode::Only
                && batch >= spanning.next_batch
                && !resent.0.contains(&batch)
        })
    }

    pub(super) fn waits_for_span(&self, name: &str, batch: u64, job: &JobRecord) -> bool {
        job.run().is_some() && job.follows && self.is_left_to_span(name, batch)
    }

    /// Tells whether each of the tenant's live jobs should go on waiting. Waiting alone must not fail it.
    pub(super) fn can_expect_span(&self, name: &str) -> impl Fn(u64, &JobRecord) -> bool {
        let (gap, is_only) = (self.first_gap(name), self.wants_only_spans(name));
        let begun = is_only.then(|| self.being_spanned(name)).flatten();
        let waiting = self.tenants[name].live().filter(|it| is_only && it.2.follows);
        let mut waiting = Vec::from_iter(waiting.map(|(.., job)| job));
        waiting.sort_unstable_by_key(|job| job.allowance);
        let usual = waiting.get(waiting.len() / 2).map_or(0, |job| job.allowance);
        let witnesses: Time =
            waiting.iter().flat_map(|job| job.statement).map(|it| Time::from(it.witnesses)).sum();
        move |batch, job| {
            let left = job.deadline.saturating_sub(self.now);
            let waited = job.allowance.saturating_sub(left);
            let has_time = waited < job.allowance / 2;
            // Many runs of their own would starve a span that has begun. A few hurried ones do not.
            let is_in_time = if job.allowance < usual / 2 {
                let pace = job.statement.map_or(0, |it| self.pace(name, it.circuit));
                has_time && pace.saturating_mul(witnesses) <= left
            } else {
                has_time || begun.is_some_and(|it| (it.first..=it.last).contains(&batch))
            };
            self.is_left_to_span(name, batch)
                && (batch < gap || waited < GAP_PATIENCE)
                && is_in_time
        }
    }

    /// The first batch that has failed or is missing, and is not being sent. No span can pass it.
    fn first_gap(&self, name: &str) -> u64 {
        if !self.wants_only_spans(name) {
            return u64::MAX;
        }
        let tenant = &self.tenants[name];
        let sent = BTreeSet::from_iter(self.arriving(name).map(|it| it.batch));
        let has_failed = |job: &JobRecord| matches!(job.stage, Stage::Failed(_));
        let is_gap =
            |batch: &u64| tenant.jobs.get(batch).is_none_or(has_failed) && !sent.contains(batch);
        (tenant.next_batch..).find(is_gap).expect("a tenant's batches end")
    }

    /// The tenant's uploads that have moved lately.
    pub(super) fn arriving(&self, name: &str) -> impl Iterator<Item = &UploadRecord> {
        let is_sent = move |it: &&OpenUpload| {
            it.record.tenant == name && self.now < it.touched + GAP_PATIENCE
        };
        self.uploads.values().filter(is_sent).map(|it| &it.record)
    }

    /// For a job whose own run has just proved it. The write belongs in the same commit.
    pub(super) fn keep(&mut self, name: &str, batch: u64, job: &JobRecord) -> Option<Write> {
        let kept = witnesses_of(job).filter(|_| self.would_keep(name, batch))?;
        if !self.has_room_to_keep(name, kept.statement, 0) {
            tracing::warn!(tenant = name, batch, "there is no room to keep it for a span");
            return None;
        }
        let write = put(KeptRecord::key(name, self.lineage(name).place(batch)), &kept);
        self.tenant(name).kept.insert(batch, kept);
        Some(write)
    }

    /// Whether a span could still take this batch, and has none of its witnesses.
    pub(super) fn would_keep(&self, name: &str, batch: u64) -> bool {
        self.tenants.get(name).is_some_and(|Tenant { spanning, kept, .. }| {
            spanning.mode != SpanMode::Off
                && batch >= spanning.next_batch
                && !kept.contains_key(&batch)
        })
    }

    /// For a batch that has just taken a withdrawn one's proof. Nothing shows that this witness is
    /// true. If it is not, its span fails, and the batch ends up as a span by itself.
    pub(super) fn keep_unchanged(&mut self, name: &str, batch: u64, witness: WitnessRecord) {
        let Ok(job) = self.unarchived(name, batch).cloned() else { return };
        if job.proof().is_some()
            && let Some(write) =
                self.keep(name, batch, &JobRecord { witness: Some(witness), ..job })
        {
            self.commit(vec![write]);
        }
    }

    /// `uncounted` is 1 if the batch has yet to come.
    fn has_room_to_keep(&self, name: &str, statement: Statement, uncounted: u64) -> bool {
        let bytes = self.witness_bytes(name, statement);
        let copy = if self.wants_only_spans(name) { 0 } else { bytes };
        let free = self.quota().saturating_sub(self.stored_bytes(name) + uncounted * bytes + copy);
        self.tenants[name].kept.len() < KEPT_PER_TENANT
            && self.kept_bytes(name) + bytes <= KEPT_PER_FREE * free
    }

    /// If so, a span may copy any of its witnesses, and not only those that are kept.
    pub(super) fn wants_only_spans(&self, name: &str) -> bool {
        self.tenants.get(name).is_some_and(|it| it.spanning.mode == SpanMode::Only)
    }

    pub(super) fn kept_bytes(&self, name: &str) -> u64 {
        let kept = self.tenants.get(name).into_iter().flat_map(|tenant| tenant.kept.values());
        kept.map(|it| self.witness_bytes(name, it.statement)).sum()
    }

    /// Whether the batch after this one, if it is alike, would be refused or not kept. So it is if
    /// a real batch was refused, and still would be.
    pub(super) fn is_full_after(&self, name: &str, batch: u64, statement: Statement) -> bool {
        if self.tenants[name].refused.is_some_and(|(at, it)| self.check_room(name, at, it).is_err())
            || self
                .shortage
                .is_some_and(|it| !it.has_taken_witness && self.now < it.latest + ROOM_PATIENCE)
        {
            return true;
        }
        match self.is_left_to_span(name, batch + 1) {
            true => self.check_room(name, batch + 1, statement).is_err(),
            false => !self.has_room_to_keep(name, statement, 1),
        }
    }

    /// A call has failed for want of room. A span frees its witnesses only after it has copied them,
    /// so if that goes on, the tenant that keeps the most loses the older half.
    pub fn found_no_room(&mut self, fullness: Fullness) {
        let now = self.now;
        let goes_on = |it: &Shortage| {
            now < it.latest + if it.has_taken_witness { ROOM_PATIENCE } else { LONGEST_PAUSE }
        };
        let earlier = self.shortage.filter(goes_on);
        let (since, fullness) =
            earlier.map_or((now, fullness), |it| (it.since, it.fullness.max(fullness)));
        let patience = match fullness {
            Fullness::Stated => ROOM_PATIENCE,
            Fullness::Presumed => OUTAGE_PATIENCE,
        };
        let is_due = now >= since + patience;
        let since = if is_due { now } else { since };
        self.shortage = Some(Shortage { since, latest: now, fullness, has_taken_witness: false });
        let keepers = self.tenants.iter().filter(|(_, tenant)| is_due && !tenant.kept.is_empty());
        if let Some((name, tenant)) = keepers.max_by_key(|(name, _)| self.kept_bytes(name)) {
            let older = tenant.kept.keys().copied().take(tenant.kept.len().div_ceil(2));
            let (name, batches) = (name.clone(), Vec::from_iter(older));
            tracing::warn!(tenant = name, ?batches, "the store is full, so these are kept no more");
            batches.into_iter().for_each(|batch| self.forget_kept(&name, batch));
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
        self.commit(vec![Write::Delete(KeptRecord::key(name, self.lineage(name).place(batch)))]);
    }

    /// A kept witness keeps giving errors. Its batch has a proof, so spans need not wait for it.
    pub fn forgo_kept(&mut self, name: &str, batch: u64) {
        if self.tenant(name).kept.contains_key(&batch) {
            self.forget_kept(name, batch);
            self.events.push_back(Event::Changed(name.into()));
        }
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
