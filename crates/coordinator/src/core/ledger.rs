//! Each tenant's batches: how they end, and the order in which they are published.
//!
//! Publication writes nothing. Proofs and skips are final, so the published batches are simply
//! the unbroken run of final ones from zero.

use std::collections::BTreeMap;

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Id,
    api::{ApiError, ErrorCode, Failure, FailureCode, JobStatus},
};
use shardproof_store::Write;

use super::{Action, Core, Effect, MILLISECOND, Time, submission::Prior};
use crate::{
    proofs::Proved,
    records::{Cut, Effort, JobRecord, Stage, Statement, Stored, TenantRecords, key, put},
};

/// How far ahead of its first unpublished batch a tenant may go.
const WINDOW: u64 = 1024;

#[derive(Default)]
pub struct Tenant {
    pub circuits: BTreeMap<Digest, Cut>,
    pub jobs: BTreeMap<u64, JobRecord>,
    /// The first batch that is not archived.
    pub floor: u64,
    /// The first batch that is not final.
    pub next_batch: u64,
    /// Where its latest turn in the queue ends.
    pub served: u64,
    unreadable: Option<String>,
}

impl Tenant {
    pub fn recover(now: Time, records: TenantRecords) -> Self {
        let TenantRecords { circuits, mut jobs, floor, time_left, unreadable } = records;
        for job in jobs.values_mut() {
            let Some(run) = job.run() else { continue };
            // Our clock may be hours from the last leader's, so only spans of time carry over.
            job.deadline = now + time_left.get(&run).unwrap_or(&job.allowance);
        }
        let mut tenant = Self { circuits, jobs, floor, next_batch: floor, served: 0, unreadable };
        tenant.publish();
        tenant
    }

    fn publish(&mut self) {
        while self.jobs.get(&self.next_batch).is_some_and(JobRecord::is_final) {
            self.next_batch += 1;
        }
    }

    pub fn is_final(&self, batch: u64) -> bool {
        batch < self.floor || self.jobs.get(&batch).is_some_and(JobRecord::is_final)
    }

    pub fn live(&self) -> impl Iterator<Item = (u64, &JobRecord)> {
        let unpublished = self.jobs.range(self.next_batch..);
        unpublished.filter(|(_, job)| job.run().is_some()).map(|(&batch, job)| (batch, job))
    }

    pub fn check_window(&self, batch: u64) -> Result<(), ApiError> {
        if batch < self.next_batch + WINDOW {
            return Ok(());
        }
        let next = self.next_batch;
        let message = format!("batch {batch} is too far ahead: supply or skip batch {next} first");
        Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(10_000))
    }
}

pub fn conflict(batch: u64, why: &str) -> ApiError {
    ApiError::new(ErrorCode::Conflict, format!("batch {batch} {why}"))
}

impl Core {
    /// No call may be made for a tenant unless this passes.
    pub fn check_records(&self, tenant: &str) -> Result<(), ApiError> {
        let unreadable = self.tenants.get(tenant).and_then(|ledger| ledger.unreadable.as_ref());
        let Some(key) = unreadable else { return Ok(()) };
        let message = format!("the record {key} cannot be read; the operator must mend it");
        Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000))
    }

    pub fn cancel(&mut self, tenant: &str, batch: u64) -> Result<JobStatus, ApiError> {
        match self.unarchived(tenant, batch)?.stage {
            Stage::Live { run } => {
                let reason = "the tenant cancelled it; retry or skip it".into();
                self.fail_run(run, Failure { code: FailureCode::Cancelled, reason });
            }
            Stage::Failed(_) => {}
            Stage::Proved(_) => return Err(conflict(batch, "is already proved")),
            Stage::Skipped => return Err(conflict(batch, "is skipped")),
        }
        self.status(tenant, batch)
    }

    /// Starts a new try at a failed job, on the witness that it has.
    pub fn retry(
        &mut self,
        tenant: &str,
        batch: u64,
        prior: &Prior,
    ) -> Result<JobStatus, ApiError> {
        let job = self.unarchived(tenant, batch)?.clone();
        match (&job.stage, job.statement) {
            (Stage::Live { .. } | Stage::Proved(_), _) => {}
            (Stage::Failed(_), Some(statement)) => {
                if let Some(proof) = self.earlier_proof(tenant, statement, prior)? {
                    self.adopt(tenant, batch, job, proof);
                } else if job.witness.as_ref().is_some_and(|witness| witness.manifest.is_some()) {
                    self.check_queue(tenant, batch)?;
                    let run = self.fresh_id();
                    self.start_try(tenant, batch, job, run, Vec::new())?;
                } else {
                    return Err(conflict(batch, "has no usable witness; submit another"));
                }
            }
            _ => return Err(conflict(batch, "is skipped, which is final")),
        }
        self.status(tenant, batch)
    }

    pub fn skip(&mut self, tenant: &str, batch: u64) -> Result<JobStatus, ApiError> {
        let blank = self.blank_job(None, 0);
        let ledger = self.tenant(tenant);
        ledger.check_window(batch)?;
        if batch < ledger.floor {
            return Err(conflict(batch, "is final, and archived"));
        }
        let known = ledger.jobs.get(&batch);
        match known.map(|job| &job.stage) {
            Some(Stage::Skipped) => {}
            Some(Stage::Proved(_)) => return Err(conflict(batch, "is already proved")),
            Some(Stage::Live { .. }) => return Err(conflict(batch, "is live; cancel it first")),
            Some(Stage::Failed(_)) | None => {
                let job = known.cloned().unwrap_or(blank);
                self.conclude(tenant, batch, job, Stage::Skipped, Vec::new());
            }
        }
        self.status(tenant, batch)
    }

    pub(super) fn tenant(&mut self, name: &str) -> &mut Tenant {
        self.tenants.entry(name.into()).or_default()
    }

    pub(super) fn unarchived(&self, tenant: &str, batch: u64) -> Result<&JobRecord, ApiError> {
        match self.tenants.get(tenant) {
            Some(ledger) if batch < ledger.floor => Err(conflict(batch, "is final, and archived")),
            ledger => ledger.and_then(|ledger| ledger.jobs.get(&batch)).ok_or_else(|| {
                ApiError::new(ErrorCode::NotFound, format!("batch {batch} was never submitted"))
            }),
        }
    }

    /// A record for the caller to give a stage.
    pub(super) fn blank_job(&self, statement: Option<Statement>, allowance: Time) -> JobRecord {
        JobRecord {
            stage: Stage::Skipped,
            statement,
            witness: None,
            tries: 0,
            effort: Effort::default(),
            acknowledged_at: self.now,
            allowance,
            deadline: self.now + allowance,
            finished_at: None,
        }
    }

    /// Replaces a job's record, in one commit with `writes`.
    pub(super) fn record(
        &mut self,
        tenant: &str,
        batch: u64,
        job: JobRecord,
        mut writes: Vec<Write>,
    ) {
        writes.push(put(key::job(tenant, batch), &job));
        self.commit(writes);
        if !matches!(job.stage, Stage::Failed(_)) {
            self.release_rivals(tenant, batch);
        }
        let ledger = self.tenant(tenant);
        ledger.jobs.insert(batch, job);
        ledger.publish();
        self.actions.push(Action::Changed(tenant.into()));
    }

    /// The batch is taken, so early work on its other uploads would be neither used nor paid.
    fn release_rivals(&mut self, tenant: &str, batch: u64) {
        let rivals = self
            .uploads
            .iter()
            .filter(|(_, u)| u.record.tenant == tenant && u.record.batch == batch);
        for upload in rivals.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.release(upload);
        }
    }

    /// Moves a job to a stage that needs no workers, and ends its try if it has one.
    pub(super) fn conclude(
        &mut self,
        tenant: &str,
        batch: u64,
        mut job: JobRecord,
        stage: Stage,
        mut writes: Vec<Write>,
    ) {
        let ended = job.run();
        if let Some(run) = ended {
            job.effort = self.effort(run);
            let journal = self.journals.get_mut(&run).expect("a live job has a journal");
            journal.record.proved.get_or_insert(false);
            writes.push(put(key::run(run), &journal.record));
        }
        job.stage = stage;
        job.finished_at = Some(self.now);
        if job.is_final()
            && let Some(witness) = &mut job.witness
        {
            witness.manifest = None;
        }
        self.record(tenant, batch, job, writes);
        if let Some(run) = ended {
            self.release(run);
            self.once_durable(Effect::Account(run));
        }
    }

    /// Gives a job the proof that its statement already has.
    pub(super) fn adopt(&mut self, tenant: &str, batch: u64, mut job: JobRecord, proved: &Proved) {
        assert!(job.states(proved.statement()), "a proof is adopted for its own statement");
        // A try has one result, so unless one is under way this is a new one, with no work in it.
        if job.run().is_none() {
            let earlier = self.tenant(tenant).jobs.get(&batch).map_or(0, |job| job.tries);
            (job.tries, job.effort) = (earlier + 1, Effort::default());
        }
        self.conclude(tenant, batch, job, Stage::Proved(proved.stored().clone()), Vec::new());
    }

    pub(super) fn fail_run(&mut self, run: Id, failure: Failure) {
        // An early run is only dropped. If its upload is submitted, the try will meet the same end.
        let Some((tenant, batch, job)) = self.job_of(run) else { return self.release(run) };
        tracing::warn!(tenant, batch, %run, reason = failure.reason, "job failed");
        self.counts.failures += 1;
        self.conclude(&tenant, batch, job, Stage::Failed(failure), Vec::new());
    }

    pub(super) fn prove_run(&mut self, run: Id, proved: Proved, last_entry: Write) {
        let Some((tenant, batch, job)) = self.job_of(run) else { return };
        let ms = self.now.saturating_sub(job.acknowledged_at) / MILLISECOND;
        tracing::info!(tenant, batch, %run, ms, "proved");
        self.counts.latency.add(ms);
        self.counts.proofs += 1;
        self.journals.get_mut(&run).expect("a live job has a journal").record.proved = Some(true);
        self.conclude(
            &tenant,
            batch,
            job,
            Stage::Proved(proved.stored().clone()),
            vec![last_entry],
        );
        self.share_proof(&tenant, &proved);
    }

    /// The job that `run` is the present try of.
    pub(super) fn job_of(&self, run: Id) -> Option<(String, u64, JobRecord)> {
        let record = &self.journals.get(&run)?.record;
        let job = self.tenants.get(&record.tenant)?.jobs.get(&record.batch)?;
        (job.run() == Some(run)).then(|| (record.tenant.clone(), record.batch, job.clone()))
    }

    /// The first durable proof of a statement wins: other live jobs for it take the same bytes.
    pub fn share_proof(&mut self, tenant: &str, proved: &Proved) {
        let twins = self.tenant(tenant).live().filter(|(_, job)| job.states(proved.statement()));
        for (batch, job) in twins.map(|(batch, job)| (batch, job.clone())).collect::<Vec<_>>() {
            self.adopt(tenant, batch, job, proved);
        }
    }

    /// What the batches that are not archived hold as proofs of this statement.
    pub fn stored_proofs(&self, tenant: &str, statement: Statement) -> Vec<Stored> {
        let jobs = self.tenants.get(tenant).into_iter().flat_map(|ledger| ledger.jobs.values());
        jobs.filter(|job| job.states(statement)).filter_map(JobRecord::proof).cloned().collect()
    }
}
