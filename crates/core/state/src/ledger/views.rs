//! What tenants and operators are shown.

use shardproof_protocol::api::{
    ApiError, ErrorCode, JobState, JobStatus, Overview, Waiting, spans_of,
};

use super::{Ledger, spans::is_spans, tenant::conflict};
use crate::{
    records::{JobRecord, Lookup, Stage, Statement, StatementRecord, Stored},
    time::{MILLISECOND, Time},
};

/// A job as its record alone shows it. `next_batch` is the tenant's first unpublished one.
pub fn status_of(tenant: &str, batch: u64, job: &JobRecord, next_batch: u64) -> JobStatus {
    let (state, waiting) = match job.stage {
        Stage::Live { .. } => (JobState::Queued, Some(Waiting::Turn)),
        Stage::Proved(_) if batch < next_batch => (JobState::Published, None),
        // The archive lags.
        Stage::Proved(_) if batch == next_batch => (JobState::Proved, Some(Waiting::Turn)),
        Stage::Proved(_) => (JobState::Proved, Some(Waiting::Batch { batch: next_batch })),
        Stage::Failed(_) => (JobState::Failed, None),
        Stage::Skipped => (JobState::Skipped, None),
        Stage::Spanned(_) => (JobState::Spanned, None),
    };
    JobStatus {
        tenant: tenant.into(),
        batch,
        state,
        circuit: job.statement.map(|statement| statement.circuit),
        statement: job.statement.map(|statement| statement.digest),
        witnesses: job.statement.map(|statement| statement.witnesses),
        waiting,
        unreadable: None,
        failure: if let Stage::Failed(failure) = &job.stage { Some(failure.into()) } else { None },
        span: if let Stage::Spanned(span) = job.stage { Some(span) } else { None },
        batches: job.batches(),
        tries: job.runs,
        attempts: job.effort.attempts,
        barriers_passed: job.effort.barriers_passed,
        barriers: job.effort.barriers,
        reply_bytes_per_chunk: job.effort.reply_bytes_per_chunk,
        blame_ms: job.effort.blame.div_ceil(MILLISECOND),
        acknowledged_at: job.acknowledged_at / MILLISECOND,
        deadline: job.deadline / MILLISECOND,
        expected_at: None,
        finished_at: job.finished_at.map(|at| at / MILLISECOND),
    }
}

/// How one tenant's batches stand.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The first that is neither published nor skipped.
    pub next_batch: u64,
    /// How many later ones are queued, proving, held and failed.
    pub jobs: [u64; 4],
    /// The age of its oldest live batch or span, but for those that wait for a span.
    pub oldest_job: Time,
    /// That of the oldest batch which waits for a span, with a proof of its own or without.
    pub span_wait: Time,
}

impl Backlog {
    /// With another's jobs.
    pub fn and(self, other: Self) -> Self {
        Self {
            jobs: std::array::from_fn(|at| self.jobs[at] + other.jobs[at]),
            oldest_job: self.oldest_job.max(other.oldest_job),
            span_wait: self.span_wait.max(other.span_wait),
            ..self
        }
    }
}

impl Ledger {
    /// No call may be made for a tenant unless this passes.
    pub fn check_records(&self, tenant: &str) -> Result<(), ApiError> {
        let unreadable = self.tenants.get(tenant).and_then(|tenant| tenant.unreadable.as_ref());
        let Some(key) = unreadable else { return Ok(()) };
        let message = format!("the record {key} cannot be read; the operator must mend it");
        Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(10_000))
    }

    /// The tenant's first batch that is not archived.
    pub fn floor(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |tenant| tenant.floor)
    }

    /// The tenant's first batch that is neither published nor skipped.
    pub fn next_batch(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |tenant| tenant.next_batch)
    }

    pub(super) fn unarchived(&self, tenant: &str, batch: u64) -> Result<&JobRecord, ApiError> {
        if self.is_archived(tenant, batch) {
            return Err(conflict(batch, "is final, and archived"));
        }
        self.tenants.get(tenant).and_then(|tenant| tenant.jobs.get(&batch)).ok_or_else(|| {
            let why = match self.lineage(tenant).withdrawal(0, batch) {
                Some(_) => "has not been submitted since a rewind",
                None => "was never submitted",
            };
            ApiError::new(ErrorCode::NotFound, format!("batch {batch} {why}"))
        })
    }

    /// Whether only the archive has the batch.
    pub fn is_archived(&self, tenant: &str, batch: u64) -> bool {
        self.tenants.get(tenant).is_some_and(|it| (it.lineage.first()..it.floor).contains(&batch))
    }

    pub(super) fn status(&self, tenant: &str, batch: u64, job: &JobRecord) -> JobStatus {
        let mut status = status_of(tenant, batch, job, self.next_batch(tenant));
        let Some(mut run) = job.run() else { return status };
        if self.admitted.contains(&run) {
            (status.state, status.waiting) = (JobState::Proving, None);
        }
        let twin = job.statement.and_then(|statement| self.live_twin(tenant, statement));
        if let Some(batch) = twin.filter(|&twin| job.follows && twin != batch) {
            status.waiting = Some(Waiting::Twin { batch });
            run = self.unarchived(tenant, batch).ok().and_then(JobRecord::run).unwrap_or(run);
        }
        status.expected_at =
            self.expected_ends.get(&run).map(|end| self.now.max(*end) / MILLISECOND);
        status.unreadable = job.statement.and_then(|it| self.barring_key(tenant, it.circuit));
        if self.short_of_workers {
            (status.waiting, status.expected_at) = (Some(Waiting::Workers), None);
        }
        if self.waits_for_span(tenant, batch, job) {
            status.waiting = Some(Waiting::Span);
        }
        status
    }

    /// A job's status, and its proof once that is published.
    pub fn job(
        &self,
        tenant: &str,
        batch: u64,
    ) -> Result<Lookup<(JobStatus, Option<Stored>)>, ApiError> {
        self.check_kept(tenant, batch)?;
        if self.is_archived(tenant, batch) {
            return Ok(Lookup::Archived(batch));
        }
        let job = self.unarchived(tenant, batch)?;
        let proof = job.proof().filter(|_| batch < self.next_batch(tenant));
        Ok(Lookup::Here((self.status(tenant, batch, job), proof.cloned())))
    }

    /// Jobs from batch `from` on, or else the unpublished ones and the latest before them.
    pub fn jobs(&self, name: &str, from: Option<u64>, limit: usize) -> Vec<Lookup<JobStatus>> {
        let Some(tenant) = self.tenants.get(name) else { return Vec::new() };
        let room = limit.saturating_sub(tenant.unpublished().count()) as u64;
        let from = from.unwrap_or(tenant.next_batch.saturating_sub(room).max(tenant.floor));
        let from = from.max(tenant.deleted.before);
        let here = tenant.jobs.range(from..).map(|(&batch, job)| self.status(name, batch, job));
        let archived = (from.max(tenant.lineage.first())..tenant.floor).map(Lookup::Archived);
        archived.chain(here.map(Lookup::Here)).take(limit).collect()
    }

    /// What the jobs that are not archived hold as proofs of this statement, withdrawn or not.
    pub fn stored_proofs(&self, name: &str, statement: Statement) -> Vec<StatementRecord> {
        let Some(tenant) = self.tenants.get(name) else { return Vec::new() };
        let withdrawn = tenant.withdrawn.iter().map(|(&place, job)| (place, job));
        let standing = tenant.jobs.iter().map(|(&batch, job)| (tenant.lineage.place(batch), job));
        let own = withdrawn.chain(standing).filter(|(_, job)| job.states(statement));
        let record = |(place, job): (_, &JobRecord)| {
            Some(StatementRecord { proof: job.proof()?.clone(), place: Some(place) })
        };
        own.filter_map(record).collect()
    }

    /// Of one series of jobs.
    fn backlog(&self, name: &str) -> Backlog {
        let Some(tenant) = self.tenants.get(name) else { return Backlog::default() };
        let age = |since: Time| self.now.saturating_sub(since);
        let span_wait = tenant.kept.values().map(|it| age(it.acknowledged_at)).max().unwrap_or(0);
        let mut own = Backlog { next_batch: tenant.next_batch, span_wait, ..Backlog::default() };
        for (batch, job) in tenant.unpublished() {
            own.jobs[match &job.stage {
                Stage::Live { run } => usize::from(self.admitted.contains(run)),
                Stage::Proved(_) => 2,
                Stage::Failed(_) => 3,
                Stage::Skipped | Stage::Spanned(_) => continue,
            }] += 1;
            // A batch waits for its span as long as its tenant likes.
            let oldest = match self.waits_for_span(name, batch, job) {
                true => &mut own.span_wait,
                false => &mut own.oldest_job,
            };
            *oldest = job.run().map_or(0, |_| age(job.acknowledged_at)).max(*oldest);
        }
        own
    }

    /// That of each tenant with its spans, by name.
    pub fn backlogs(&self) -> Vec<(String, Backlog)> {
        let present =
            self.tenants.iter().filter(|(name, it)| !is_spans(name) && !it.lineage.is_removed());
        let with_spans = |name| self.backlog(name).and(self.backlog(&spans_of(name)));
        present.map(|(name, _)| (name.clone(), with_spans(name))).collect()
    }

    /// Its part of the counts that an operator is shown.
    pub fn overview(&self) -> Overview {
        let all = self.tenants.keys().map(|name| self.backlog(name));
        let Backlog { jobs, oldest_job, .. } = all.fold(Backlog::default(), Backlog::and);
        let [jobs_queued, jobs_proving, jobs_held, jobs_blocking] = jobs;
        let live = self.tenants.values().flat_map(|tenant| tenant.live());
        Overview {
            now: self.now / MILLISECOND,
            jobs_queued,
            jobs_proving,
            jobs_held,
            jobs_blocking,
            oldest_job_ms: oldest_job / MILLISECOND,
            next_deadline: live.map(|(.., job)| job.deadline / MILLISECOND).min(),
            ..self.counts.clone()
        }
    }
}
