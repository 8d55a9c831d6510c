//! How a job goes from stage to stage.

use shardproof_protocol::api::{ApiError, Seen};
use shardproof_protocol::{Id, JobName};
use shardproof_writes::Write;

use super::{Event, Ledger, Prior, moved_on, spans::is_spans, tenant::conflict};
use crate::{
    proofs::Proved,
    records::{Cause, Effort, FailureRecord, JobRecord, MadeOf, Stage, Stored, put},
    spec::RunSpec,
    time::{MILLISECOND, SECOND, Time},
};

impl Ledger {
    /// How the job stands, for a call that is about to steer it.
    pub fn seen(&self, tenant: &str, batch: u64) -> Seen {
        let has_failed = |job: &JobRecord| matches!(job.stage, Stage::Failed(_));
        let seen = |job: &JobRecord| Seen { tries: job.runs, has_failed: has_failed(job) };
        self.unarchived(tenant, batch).map(seen).unwrap_or_default()
    }

    /// Refuses a call that was meant for the job as it stood earlier.
    pub fn check_seen(&self, tenant: &str, batch: u64, seen: Option<Seen>) -> Result<(), ApiError> {
        // The call itself refuses a batch that is archived.
        match batch < self.floor(tenant) || seen.is_none_or(|seen| seen == self.seen(tenant, batch))
        {
            true => Ok(()),
            false => Err(conflict(batch, "has changed since this call began; read its status")),
        }
    }

    /// Fails a live job.
    pub fn cancel(&mut self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        match self.unarchived(tenant, batch)?.stage {
            Stage::Live { run } => {
                self.fail(run, Cause::Cancelled.with("the tenant cancelled it; retry or skip it"))
            }
            Stage::Failed(_) => {}
            Stage::Proved(_) | Stage::Spanned(_) => {
                return Err(conflict(batch, "is already proved"));
            }
            Stage::Skipped => return Err(conflict(batch, "is skipped")),
        }
        Ok(())
    }

    /// Starts a new run of a failed job, on the witness that it has.
    pub fn retry(&mut self, tenant: &str, batch: u64, prior: &Prior) -> Result<(), ApiError> {
        self.retry_within(tenant, batch, None, prior)
    }

    /// The same, with any `deadline_s` in place of the job's own.
    pub fn retry_within(
        &mut self,
        tenant: &str,
        batch: u64,
        deadline_s: Option<u64>,
        prior: &Prior,
    ) -> Result<(), ApiError> {
        let mut job = self.unarchived(tenant, batch)?.clone();
        job.allowance =
            deadline_s.map_or(job.allowance, |it| it.min(self.limits.deadline) * SECOND);
        let statement = match (&job.stage, job.statement) {
            (Stage::Live { .. } | Stage::Proved(_) | Stage::Spanned(_), _) => return Ok(()),
            (Stage::Failed(_), Some(statement)) => statement,
            _ => return Err(conflict(batch, "is skipped, which is final")),
        };
        // Wrong inputs have not given their job's statement.
        if !matches!(&job.stage, Stage::Failed(it) if it.cause == Cause::CalculatorFailed)
            && let Some(proof) = self.earlier_proof(tenant, statement, prior)?
        {
            self.check_workless(tenant)?;
            return self.adopt_earlier(tenant, batch, job, proof);
        }
        if !job.has_witness() {
            return Err(conflict(batch, "has no usable witness; submit another"));
        }
        self.check_price(tenant, statement)?;
        self.check_pause(tenant, statement)?;
        self.check_queue(tenant, batch)?;
        let run = self.fresh_id();
        self.start(JobName { tenant: tenant.into(), batch, run }, job, Vec::new())
    }

    /// Makes a failed or missing batch final, with no proof.
    pub fn skip(&mut self, tenant: &str, batch: u64) -> Result<(), ApiError> {
        self.check_window(tenant, batch)?;
        if batch < self.floor(tenant) {
            return Err(conflict(batch, "is final, and archived"));
        }
        let known = self.tenant(tenant).jobs.get(&batch).cloned();
        match known.as_ref().map(|job| &job.stage) {
            Some(Stage::Skipped) => {}
            Some(Stage::Proved(_) | Stage::Spanned(_)) => {
                return Err(conflict(batch, "is already proved"));
            }
            Some(Stage::Live { .. }) => return Err(conflict(batch, "is live; cancel it first")),
            Some(Stage::Failed(_)) | None => {
                self.check_archive(tenant, batch)?;
                let job = known.unwrap_or(JobRecord::blank(None, self.now, 0));
                if job.effort.barriers_passed == 0 {
                    self.check_workless(tenant)?;
                }
                self.conclude(tenant, batch, job, Stage::Skipped, Vec::new());
            }
        }
        Ok(())
    }

    /// The run has left the queue.
    pub fn admitted(&mut self, run: Id) {
        self.admitted.insert(run);
        self.events.extend(self.live.get(&run).map(|(tenant, _)| Event::Changed(tenant.clone())));
    }

    /// It is recorded when the run ends.
    pub fn progress(&mut self, run: Id, effort: Effort) {
        let Some((tenant, batch)) = self.live.get(&run).cloned() else { return };
        self.tenant(&tenant).jobs.entry(batch).and_modify(|job| job.effort = effort);
    }

    /// Ends a run with no proof.
    pub fn fail(&mut self, run: Id, failure: FailureRecord) {
        // Early work is only dropped. If its upload is submitted, the run will meet the same end.
        let Some((tenant, batch, job)) = self.job_of(run) else { return self.drop_early(run) };
        tracing::warn!(tenant, batch, %run, reason = failure.reason, "job failed");
        self.conclude(&tenant, batch, job, Stage::Failed(failure), Vec::new());
    }

    /// Ends a run with its proof, which the job's twins take too.
    pub fn prove(&mut self, run: Id, proved: &Proved) {
        let Some((tenant, batch, job)) = self.job_of(run) else { return };
        let ms = self.now.saturating_sub(job.acknowledged_at) / MILLISECOND;
        tracing::info!(tenant, batch, %run, ms, "proved");
        self.counts.latency.add(ms);
        self.counts.proofs += 1;
        // Only this job's witness is shown to be true. A twin's may be anything.
        self.count_as_proved(&tenant, &job);
        let kept = Vec::from_iter(self.keep(&tenant, batch, &job));
        self.end_with_proof(&tenant, batch, job, proved, kept);
        self.share_proof(&tenant, proved);
    }

    /// Whether this batch would take an earlier proof of its statement, as far as its number says.
    pub fn may_adopt(&self, tenant: &str, batch: u64) -> bool {
        let has_failed = |job: &JobRecord| matches!(job.stage, Stage::Failed(_));
        self.check_window(tenant, batch).is_ok()
            && self.unarchived(tenant, batch).ok().is_none_or(has_failed)
    }

    /// Gives a job its copy of the proof that a [`Prior`] has found.
    pub(super) fn adopt_earlier(
        &mut self,
        tenant: &str,
        batch: u64,
        job: JobRecord,
        proved: &Proved,
    ) -> Result<(), ApiError> {
        if !proved.is_own(tenant, batch) {
            return Err(moved_on());
        }
        self.adopt(tenant, batch, job, proved);
        Ok(())
    }

    /// Gives a job the proof of another.
    pub(super) fn adopt(&mut self, tenant: &str, batch: u64, mut job: JobRecord, proved: &Proved) {
        // A run has one result, so unless one is under way this counts as a new one, with no work in it.
        if job.run().is_none() {
            let earlier = self.tenant(tenant).jobs.get(&batch).map_or(0, |job| job.runs);
            (job.runs, job.effort) = (earlier + 1, Effort::default());
        }
        self.end_with_proof(tenant, batch, job, proved, Vec::new());
    }

    /// The only way in which a job is proved.
    fn end_with_proof(
        &mut self,
        tenant: &str,
        batch: u64,
        job: JobRecord,
        proved: &Proved,
        writes: Vec<Write>,
    ) {
        assert!(job.states(proved.statement()), "a proof is adopted for its own statement");
        self.conclude(tenant, batch, job, Stage::Proved(proved.stored().clone()), writes);
    }

    /// The run cannot go on, so a fresh run takes its place. The tenant sees no difference.
    pub fn rerun(&mut self, lost: Id) {
        let Some((tenant, batch, job)) = self.job_of(lost) else { return };
        let run = self.fresh_id();
        tracing::error!(tenant, batch, %lost, %run, "its run cannot go on; starting afresh");
        let job = JobRecord { stage: Stage::Live { run }, ..job };
        let starts = self.run_of(JobName { tenant: tenant.clone(), batch, run }, &job);
        self.record(&tenant, batch, job, Vec::new(), Some(starts.expect("keys are kept")));
    }

    /// For a run that an earlier leader started.
    pub fn hand_over(&mut self, run: Id) {
        // A span has ended if one of its batches has just failed.
        let Some((tenant, batch, job)) = self.job_of(run) else { return };
        if job.follows {
            return;
        }
        if let Some(cut) = self.unread_key_of(&tenant, &job) {
            self.unread_keys.entry(cut).or_default().push(run);
            self.events.push_back(Event::AwaitsKey(run));
        } else if let Some((spec, manifest)) =
            self.run_or_fail(JobName { tenant, batch, run }, &job)
        {
            self.events.push_back(Event::Recovered(spec, manifest));
        }
    }

    pub(super) fn run_or_fail(
        &mut self,
        name: JobName,
        job: &JobRecord,
    ) -> Option<(RunSpec, Stored)> {
        let run = name.run;
        let lost = |error| Cause::WitnessLost.with(format!("{error}; then retry"));
        self.run_of(name, job).map_err(|error| self.fail(run, lost(error))).ok()
    }

    /// Records a new run of `job`, in one commit with `writes`.
    pub(super) fn start(
        &mut self,
        name: JobName,
        job: JobRecord,
        writes: Vec<Write>,
    ) -> Result<(), ApiError> {
        self.start_at(name, self.now, job, writes)
    }

    /// The same for a run whose id was drawn earlier.
    pub(super) fn start_at(
        &mut self,
        name: JobName,
        began: Time,
        mut job: JobRecord,
        writes: Vec<Write>,
    ) -> Result<(), ApiError> {
        let mut starts = self.run_of(name.clone(), &job)?;
        starts.0.began = began;
        let JobName { tenant, batch, run } = name;
        (job.stage, job.runs) = (Stage::Live { run }, job.runs + 1);
        let statement = job.statement.expect("a job with a witness has a statement");
        job.follows =
            self.live_twin(&tenant, statement).is_some() || self.gets_no_run_yet(&tenant, batch);
        job.effort = Effort::default();
        let starts = (!job.follows).then_some(starts);
        (job.deadline, job.finished_at) = (self.now + job.allowance, None);
        self.record(&tenant, batch, job, writes, starts);
        tracing::info!(tenant, batch, %run, "acknowledged");
        Ok(())
    }

    /// Moves a job to a stage that needs no workers. A span and its batches change in the same step.
    pub(super) fn conclude(
        &mut self,
        tenant: &str,
        batch: u64,
        job: JobRecord,
        stage: Stage,
        writes: Vec<Write>,
    ) {
        self.end(tenant, batch, job, stage, writes);
        self.settle_span(tenant);
    }

    /// The same for that job alone.
    pub(super) fn end(
        &mut self,
        tenant: &str,
        batch: u64,
        mut job: JobRecord,
        stage: Stage,
        writes: Vec<Write>,
    ) {
        self.counts.failures += u64::from(matches!(stage, Stage::Failed(_)));
        (job.stage, job.finished_at) = (stage, Some(self.now));
        // A span that failed is made again of a fresh copy.
        if (job.is_final() || is_spans(tenant))
            && let Some(witness) = &mut job.witness
        {
            witness.manifest = None;
        }
        self.record(tenant, batch, job, writes, None);
    }

    /// Replaces a job's record and ends the run that it had, in one commit with `writes`.
    pub(super) fn record(
        &mut self,
        tenant: &str,
        batch: u64,
        mut job: JobRecord,
        mut writes: Vec<Write>,
        starts: Option<(RunSpec, Stored)>,
    ) {
        job.made_of = self.planned_range(tenant, batch, &job).map_or(job.made_of, MadeOf::Batches);
        writes.push(put(self.lineage(tenant).key(tenant, batch), &job));
        let (is_taken, statement) = (!matches!(job.stage, Stage::Failed(_)), job.statement);
        let (is_skipped, next_run) = (matches!(job.stage, Stage::Skipped), job.run());
        self.live.extend(job.run().map(|run| (run, (tenant.into(), batch))));
        let ends = self.tenant(tenant).jobs.insert(batch, job).and_then(|before| before.run());
        let ends = ends.filter(|&run| Some(run) != next_run);
        if let Some(run) = &ends {
            self.live.remove(run);
            self.admitted.remove(run);
        }
        self.events.push_back(Event::Commit { writes, ends, starts });
        let rivals = self.uploads_of(tenant).into_iter().filter(|(_, upload)| {
            let is_twin = !is_skipped && statement == Some(upload.statement);
            is_taken && (upload.batch == batch || is_twin)
        });
        for rival in rivals.map(|(id, _)| id).collect::<Vec<_>>() {
            self.drop_early(rival);
        }
        self.publish(tenant);
    }

    pub(super) fn publish(&mut self, tenant: &str) {
        let limit = self.publication_limit(tenant);
        self.tenant(tenant).publish(limit);
        self.events.push_back(Event::Changed(tenant.into()));
    }

    fn job_of(&self, run: Id) -> Option<(String, u64, JobRecord)> {
        let (tenant, batch) = self.live.get(&run)?;
        Some((tenant.clone(), *batch, self.tenants[tenant].jobs[batch].clone()))
    }

    fn run_of(&self, name: JobName, job: &JobRecord) -> Result<(RunSpec, Stored), ApiError> {
        let statement = job.statement.expect("a job with a witness has a statement");
        let witness = job.witness.as_ref().expect("a job runs on a witness");
        let manifest = witness.manifest.clone().expect("a usable witness has a manifest");
        Ok((self.spec(name, statement, witness.upload)?, manifest))
    }
}
