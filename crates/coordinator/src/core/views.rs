//! What tenants, operators and markets are shown.

use std::collections::VecDeque;

use shardproof_protocol::{
    JobName, Verdict,
    api::{
        ApiError, JobState, JobStatus, Overview, Span, SpanOutcome, Timeline, VerdictSummary,
        Waiting, WorkerState, WorkerStatus,
    },
};

use super::{
    Core, MILLISECOND, Time,
    fleet::{Errand, Worker},
};
use crate::records::{JobRecord, Stage, Stored};

/// Timelines are kept for this many tries, and up to this many requests each.
const TIMELINES: usize = 64;
const SPANS: usize = 50_000;

/// A record that is in the core, or else in the archive.
pub enum Lookup<T> {
    Here(T),
    Archived(u64),
}

#[derive(Default)]
pub struct Timelines(VecDeque<(JobName, Vec<Span>)>);

impl Timelines {
    fn spans(&mut self, job: &JobName) -> Option<&mut Vec<Span>> {
        self.0.iter_mut().rev().find(|(name, _)| name.run == job.run).map(|(_, spans)| spans)
    }

    /// Returns the span's number.
    pub fn open(&mut self, job: &JobName, span: Span) -> usize {
        if self.spans(job).is_none() {
            self.0.drain(..(self.0.len() + 1).saturating_sub(TIMELINES));
            self.0.push_back((job.clone(), Vec::new()));
        }
        let spans = self.spans(job).expect("it was just added");
        let number = spans.len();
        spans.extend((number < SPANS).then_some(span));
        number
    }

    pub fn close(&mut self, errand: &Errand, now: Time, outcome: SpanOutcome) {
        let span = self.spans(&errand.request.job).and_then(|spans| spans.get_mut(errand.span));
        if let Some(span) =
            span.filter(|span| span.ended_at.is_none() || outcome == SpanOutcome::Answered)
        {
            (span.ended_at, span.outcome) = (Some(now / MILLISECOND), outcome);
        }
    }

    /// Several barriers have the same step. `barrier` is not known once the run is over.
    pub fn mark_lie(&mut self, verdict: &Verdict, barrier: Option<u32>) {
        let step = verdict.step().to_owned();
        let is_lie = |span: &&mut Span| {
            (span.worker, span.chunk, &span.step) == (verdict.worker(), verdict.chunk(), &step)
                && barrier.is_none_or(|barrier| barrier == span.barrier)
        };
        if let Some(span) = self.spans(verdict.job()).into_iter().flatten().rfind(is_lie) {
            span.outcome = SpanOutcome::Lie;
        }
    }
}

/// A job as its record alone shows it. `next_batch` is the tenant's first that is not final.
pub fn status_of(tenant: &str, batch: u64, job: &JobRecord, next_batch: u64) -> JobStatus {
    let (state, waiting) = match job.stage {
        Stage::Live { .. } => (JobState::Queued, Some(Waiting::Turn)),
        Stage::Proved(_) if batch < next_batch => (JobState::Published, None),
        Stage::Proved(_) => (JobState::Proved, Some(Waiting::Batch { batch: next_batch })),
        Stage::Failed(_) => (JobState::Failed, None),
        Stage::Skipped => (JobState::Skipped, None),
    };
    JobStatus {
        tenant: tenant.into(),
        batch,
        state,
        circuit: job.statement.map(|statement| statement.circuit),
        statement: job.statement.map(|statement| statement.digest),
        waiting,
        failure: if let Stage::Failed(failure) = &job.stage { Some(failure.clone()) } else { None },
        tries: job.tries,
        attempts: job.effort.attempts,
        barriers_passed: job.effort.barriers_passed,
        barriers: job.effort.barriers,
        reply_bytes_per_chunk: job.effort.reply_bytes_per_chunk,
        blame_ms: job.effort.blame.div_ceil(MILLISECOND),
        acknowledged_at: job.acknowledged_at / MILLISECOND,
        deadline: job.deadline / MILLISECOND,
        finished_at: job.finished_at.map(|at| at / MILLISECOND),
    }
}

impl Core {
    pub(super) fn status(&self, tenant: &str, batch: u64) -> Result<JobStatus, ApiError> {
        let (job, next_batch) = (self.unarchived(tenant, batch)?, self.next_batch(tenant));
        let Some(id) = job.run() else { return Ok(status_of(tenant, batch, job, next_batch)) };
        let job = JobRecord { effort: self.effort(id), ..job.clone() };
        let mut status = status_of(tenant, batch, &job, next_batch);
        if self.runs.get(&id).is_some_and(|run| run.priority.is_some()) {
            (status.state, status.waiting) = (JobState::Proving, None);
        }
        if !self.has_enough_workers() || !self.fleet.connected().any(|w| w.is_responsive(self.now))
        {
            status.waiting = Some(Waiting::Workers);
        }
        Ok(status)
    }

    pub fn next_batch(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |ledger| ledger.next_batch)
    }

    /// A job's status, and its proof once that is published.
    pub fn job(
        &self,
        tenant: &str,
        batch: u64,
    ) -> Result<Lookup<(JobStatus, Option<Stored>)>, ApiError> {
        if batch < self.floor(tenant) {
            return Ok(Lookup::Archived(batch));
        }
        let proof =
            self.unarchived(tenant, batch)?.proof().filter(|_| batch < self.next_batch(tenant));
        Ok(Lookup::Here((self.status(tenant, batch)?, proof.cloned())))
    }

    /// Jobs from batch `from` on, or else the unpublished ones and the latest before them.
    pub fn jobs(&self, tenant: &str, from: Option<u64>, limit: usize) -> Vec<Lookup<JobStatus>> {
        let Some(ledger) = self.tenants.get(tenant) else { return Vec::new() };
        let room = limit.saturating_sub(ledger.jobs.range(ledger.next_batch..).count()) as u64;
        let from = from.unwrap_or(ledger.next_batch.saturating_sub(room).max(ledger.floor));
        let here =
            ledger.jobs.range(from..).filter_map(|(&batch, _)| self.status(tenant, batch).ok());
        (from..ledger.floor)
            .map(Lookup::Archived)
            .chain(here.map(Lookup::Here))
            .take(limit)
            .collect()
    }

    pub fn timeline(&self, tenant: &str, batch: u64) -> Timeline {
        let mut tries = self.timelines.0.iter().rev();
        let latest = tries.find(|(job, _)| job.tenant == tenant && job.batch == batch);
        Timeline { spans: latest.map(|(_, spans)| spans.clone()).unwrap_or_default() }
    }

    pub fn verdicts(&self, from: u64, limit: usize) -> Vec<VerdictSummary> {
        self.verdicts
            .iter()
            .skip(self.verdicts.partition_point(|verdict| verdict.number < from))
            .take(limit)
            .cloned()
            .collect()
    }

    pub fn receipts(&self, from: u64, limit: usize) -> Vec<(u64, Lookup<Stored>)> {
        let find = |n| self.receipts.get(&n).cloned().map_or(Lookup::Archived(n), Lookup::Here);
        (from..self.feed.head.count).take(limit).map(|number| (number, find(number))).collect()
    }

    pub fn workers(&self) -> Vec<WorkerStatus> {
        let gone = Worker::new(self.now);
        let convicts = self.fleet.banned.iter().filter(|address| !self.fleet.knows(address));
        let workers = self
            .fleet
            .workers
            .iter()
            .chain(&self.fleet.gone)
            .chain(convicts.map(|address| (address, &gone)));
        let status = |(&address, worker): (_, &Worker)| {
            let proven = self.proven.contains(&address);
            let state = match () {
                () if self.fleet.banned.contains(&address) => WorkerState::Faulty,
                () if !worker.is_responsive(self.now) => WorkerState::Unresponsive,
                () if worker.draining => WorkerState::Draining,
                () => WorkerState::Ready,
            };
            WorkerStatus {
                address,
                state,
                connected: worker.session.is_some(),
                threads: worker.threads,
                proven,
                speed: 1.0 / worker.pace.slowness(self.now, proven),
                outstanding: worker.owed().count() as u32,
                cached_keys: worker.keys.len() as u32,
                answered: worker.answered,
                late: worker.late,
                cpu_us: worker.cpu_us,
                peak_memory_bytes: worker.peak_memory_bytes,
            }
        };
        workers.map(status).collect()
    }

    /// The driver fills in the epoch and the core's busy time.
    pub fn overview(&self) -> Overview {
        let (now, verdicts) = (self.now / MILLISECOND, self.verdict_count);
        let mut overview = Overview { now, verdicts, ..self.counts.clone() };
        for job in
            self.tenants.values().flat_map(|t| t.jobs.range(t.next_batch..)).map(|(_, job)| job)
        {
            let admitted = |run| self.runs.get(run).is_some_and(|run| run.priority.is_some());
            match &job.stage {
                Stage::Live { run } if admitted(run) => overview.jobs_proving += 1,
                Stage::Live { .. } => overview.jobs_queued += 1,
                Stage::Proved(_) => overview.jobs_held += 1,
                Stage::Failed(_) => overview.jobs_blocking += 1,
                Stage::Skipped => {}
            }
            if job.run().is_some() {
                let age = self.now.saturating_sub(job.acknowledged_at) / MILLISECOND;
                overview.oldest_job_ms = overview.oldest_job_ms.max(age);
                let deadline = job.deadline / MILLISECOND;
                overview.next_deadline =
                    Some(overview.next_deadline.unwrap_or(deadline).min(deadline));
            }
        }
        overview
    }
}
