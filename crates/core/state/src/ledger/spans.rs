//! A tenant's spans, as one state machine.
//!
//! Spans are the jobs of a second tenant, [`spans_of`] the first, whose circuits and cell it
//! shares. So they are proved, published, archived and paid for like batches.
//!
//! ```text
//! Off ◀──▶ Idle ── planned and opened ──▶ Copying ── submitted ──▶ Proving
//!           ▲◀──── proved, failed, or one of its batches fails ────────┘
//! ```
//!
//! The phase is read from the records. [`Ledger::settle_span`] does all that follows from them, in
//! the same step in which a span or a batch ends, and again before a new leader takes any call. So
//! no call finds a proved span with a batch that can change, or a live span with one that has.

mod next;
mod past;
mod repeats;

use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, Deleted, ErrorCode, SpanMode, SpanRange, SpanSettings, owner_of, spans_of,
};
use shardproof_writes::Write;

pub(super) use self::next::SpanRoom;
pub use self::past::Unread;
use super::{Event, Ledger, Tenant};
use crate::{
    proofs::Proved,
    records::{
        Cause, JobRecord, KeptRecord, Reach, Resent, SpanPlan, SpanningRecord, Stage, Statement,
        put,
    },
};

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Off,
    Idle,
    /// The plan's witnesses are being copied into this upload.
    Copying(Id),
    /// The plan's job has this run.
    Proving(Id),
    /// A span is final, but the archive must move before it is published, or say which batches it has.
    Ending,
}

fn out_of_date(why: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Conflict, format!("{why}; read /v1/spans again"))
}

pub(super) fn is_spans(name: &str) -> bool {
    owner_of(name) != name
}

fn has_failed(job: &JobRecord) -> bool {
    matches!(job.stage, Stage::Failed(_))
}

impl Ledger {
    fn phase(&self, name: &str) -> Phase {
        let (series, Some(tenant)) = (spans_of(name), self.tenants.get(name)) else {
            return Phase::Off;
        };
        let span = self.next_batch(&series);
        if let Some(run) = self.unarchived(&series, span).ok().and_then(JobRecord::run) {
            Phase::Proving(run)
        } else if let Some(&(upload, _)) = self.uploads_of(&series).first() {
            Phase::Copying(upload)
        } else if tenant.spanning.mode == SpanMode::Off {
            Phase::Off
        } else if span != tenant.spanning.reach().spans {
            Phase::Ending
        } else {
            Phase::Idle
        }
    }

    /// Setting the same mode again changes nothing.
    pub fn set_spans(&mut self, name: &str, SpanSettings { mode, from }: SpanSettings) {
        let tenant = self.tenant(name);
        if tenant.spanning.mode == mode {
            return;
        }
        if (tenant.spanning.mode, mode) == (SpanMode::Only, SpanMode::Both)
            && !std::mem::take(&mut tenant.resent).0.is_empty()
        {
            self.commit(vec![Write::Delete(Resent::key(name))]);
        }
        let tenant = self.tenant(name);
        let reach = tenant.spanning.reach();
        if tenant.spanning.mode == SpanMode::Off {
            let usual = match tenant.spanning.has_begun() {
                true => tenant.spanning.next_batch.min(tenant.next_batch),
                false => tenant.next_batch,
            };
            // No batch is in two spans, but an earlier `from` may be taken back.
            tenant.spanning.next_batch =
                from.unwrap_or(usual).max(reach.batches).max(tenant.lowest());
            tenant.passed_over = 0;
        }
        (tenant.spanning.mode, tenant.spanning.reach) = (mode, Some(reach));
        self.record_spanning(name);
        self.settle_span(name);
    }

    /// Whether this span is acknowledged with these batches, and has not failed.
    pub fn has_span(&self, name: &str, span: u64, batches: SpanRange) -> bool {
        let plan = self.plan(name).filter(|it| (it.span, it.range()) == (span, batches));
        plan.and_then(|plan| self.job_of_plan(name, plan)).is_some_and(|job| !has_failed(job))
    }

    /// Whether a span may have this number, and start at this batch.
    pub fn may_plan(&self, name: &str, span: u64, first: u64) -> Result<(), ApiError> {
        self.check_records(&spans_of(name))?;
        let next_span = self.next_batch(&spans_of(name));
        match self.phase(name) {
            Phase::Idle => {}
            Phase::Off => {
                return Err(ApiError::new(ErrorCode::Conflict, "spans are off for this tenant"));
            }
            _ => return Err(out_of_date(format!("span {next_span} is under way"))),
        }
        let tenant = &self.tenants[name];
        let uncovered = tenant.first_uncovered();
        Err(out_of_date(if span != next_span {
            format!("span {span} is not the next, which is {next_span}")
        } else if first < uncovered {
            format!("spans have passed batch {first}")
        } else if first > uncovered.min(tenant.next_batch) {
            format!("batch {} would be left out", uncovered.min(tenant.next_batch))
        } else {
            return Ok(());
        }))
    }

    /// The witnesses of each batch of a span that could be made now.
    pub fn span_parts(
        &self,
        name: &str,
        span: u64,
        SpanRange { first, last }: SpanRange,
    ) -> Result<Vec<KeptRecord>, ApiError> {
        self.may_plan(name, span, first)?;
        let mut parts = Vec::new();
        for batch in first..=last {
            parts.push(self.next_part(name, batch, &parts)?);
        }
        self.check_postable(name, first, &parts).and(Ok(parts))
    }

    /// Records the plan of a span of several batches. Its upload is opened afterwards.
    pub fn plan_span(&mut self, name: &str, plan: SpanPlan) -> Result<(), ApiError> {
        self.check_parts(name, &plan)?;
        self.tenant(name).spanning.set_plan(Some(plan));
        self.record_spanning(name);
        Ok(())
    }

    /// Makes a span of one batch, with that batch's own proof.
    pub fn adopt_span(
        &mut self,
        name: &str,
        span: u64,
        batch: u64,
        proof: &Proved,
    ) -> Result<(), ApiError> {
        let (series, statement) = (spans_of(name), proof.statement());
        self.may_plan(name, span, batch)?;
        self.check_archive(&series, span)?;
        let plan = SpanPlan { span, statement, first: batch, batches: vec![statement.digest] };
        self.tenant(name).spanning.set_plan(Some(plan));
        self.record_spanning(name);
        self.adopt_earlier(&series, span, JobRecord::blank(Some(statement), self.now, 0), proof)
    }

    /// A span gets an upload, or an earlier proof, only for a plan that could still be made.
    pub(super) fn check_plan(
        &self,
        series: &str,
        span: u64,
        statement: Statement,
    ) -> Result<(), ApiError> {
        let name = owner_of(series);
        match self.plan(name).filter(|it| (it.span, it.statement) == (span, statement)) {
            _ if name == series => Ok(()),
            Some(plan) => self.check_parts(name, plan),
            None => Err(out_of_date(format!("span {span} has since been given other batches"))),
        }
    }

    fn check_parts(&self, name: &str, plan: &SpanPlan) -> Result<(), ApiError> {
        let parts = self.span_parts(name, plan.span, plan.range())?;
        match parts.iter().map(|it| &it.statement.digest).eq(&plan.batches) {
            true => Ok(()),
            false => Err(out_of_date("a batch of the span has changed")),
        }
    }

    /// Finishes the step in which the last leader stopped. Nobody could resume its copies, or any other
    /// upload that it had opened for itself.
    pub(super) fn recover_spans(&mut self) {
        let copies = self
            .uploads
            .iter()
            .filter(|(_, it)| it.record.is_unseen || is_spans(&it.record.tenant));
        Vec::from_iter(copies.map(|(&id, _)| id)).into_iter().for_each(|id| self.abandon(id));
        self.settle_spans();
    }

    pub(super) fn settle_spans(&mut self) {
        let tenants = self.tenants.iter().filter(|(name, it)| is_spans(name) || it.has_spans());
        for name in Vec::from_iter(tenants.map(|(name, _)| name.clone())) {
            self.settle_span(&name);
        }
    }

    /// Does all that follows from the records of this tenant, or of the one whose spans these are.
    pub(super) fn settle_span(&mut self, changed: &str) {
        let name = owner_of(changed);
        if !self.tenants.get(name).is_some_and(|it| is_spans(changed) || it.has_spans()) {
            return;
        }
        let series = spans_of(name);
        if self.check_records(name).and(self.check_records(&series)).is_err() {
            return;
        }
        self.forget_lost_span(name);
        self.pass_deleted_spans(name);
        let spanning = &self.tenants[name].spanning;
        let (is_off, span) = (spanning.mode == SpanMode::Off, spanning.reach().spans);
        let (job, plan) = (self.unarchived(&series, span).ok(), self.plan(name));
        let is_proved = |plan: &&SpanPlan| {
            plan.span == span && self.job_of_plan(name, plan).is_some_and(|it| it.proof().is_some())
        };
        match self.phase(name) {
            Phase::Copying(upload) if !self.is_intact(name) => {
                self.abandon(upload);
                self.settle_span(name);
            }
            Phase::Proving(run) if !self.is_intact(name) => {
                self.fail(run, Cause::Cancelled.with("one of its batches no longer waits for it"));
            }
            _ if job.is_some_and(|job| matches!(job.stage, Stage::Skipped)) => {
                self.span_ended(name, span, None);
            }
            // Nothing would take its place. If the archive has no room yet, a later tick skips it.
            _ if is_off && job.is_some_and(has_failed) => drop(self.skip(&series, span)),
            _ => {
                if let Some(plan) = plan.filter(is_proved).cloned() {
                    self.span_ended(name, span, Some(plan));
                }
            }
        }
        self.release_kept(name);
    }

    /// A restore from damaged records can lose a span that the record accounts for. The latest is
    /// made again. Any other is skipped, so that the later ones are published.
    fn forget_lost_span(&mut self, name: &str) {
        let series = spans_of(name);
        let (span, reach) = (self.next_batch(&series), self.tenants[name].spanning.reach());
        if span >= reach.spans || self.is_final(&series, span) {
            return;
        }
        let Some(&SpanPlan { first, .. }) = self.plan(name).filter(|it| it.span == span) else {
            return drop(self.skip(&series, span));
        };
        let tenant = self.tenant(name);
        (tenant.spanning.next_batch, tenant.passed_over) = (first, 0);
        tenant.spanning.reach = Some(Reach { spans: span, batches: first });
        self.record_spanning(name);
    }

    /// A restore can find a deletion that is later than the records.
    fn pass_deleted_spans(&mut self, name: &str) {
        let Deleted { before_batch, before_span } = self.deleted(name);
        let spanning = &mut self.tenant(name).spanning;
        if spanning.reach().spans < before_span && before_span < u64::MAX {
            spanning.next_batch = spanning.next_batch.max(before_batch);
            spanning.reach = Some(Reach { spans: before_span, batches: before_batch });
            spanning.plan = None;
            self.record_spanning(name);
        }
    }

    /// This span is final. If it is proved, it has these batches, which need no proofs of their own.
    /// Nothing changes unless it is the first that the record does not account for.
    pub fn span_ended(&mut self, name: &str, span: u64, proved: Option<SpanPlan>) {
        let reach = self.tenant(name).spanning.reach();
        if span != reach.spans {
            return;
        }
        for (batch, &digest) in proved.iter().flat_map(|plan| (plan.first..).zip(&plan.batches)) {
            let is_covered = |job: &&JobRecord| {
                !job.is_final() && job.statement.is_some_and(|it| it.digest == digest)
            };
            if let Some(mut job) = self.tenants[name].jobs.get(&batch).filter(is_covered).cloned() {
                // A restore can bring one back as failed, and a run has one result.
                job.runs += u32::from(has_failed(&job));
                self.count_as_proved(name, &job);
                self.end(name, batch, job, Stage::Spanned(span), Vec::new());
            }
        }
        let batches = proved.as_ref().map_or(reach.batches, |plan| plan.range().last + 1);
        self.tenant(name).refused = None;
        let spanning = &mut self.tenant(name).spanning;
        spanning.next_batch = spanning.next_batch.max(batches);
        (spanning.plan, spanning.reach) = (proved, Some(Reach { spans: span + 1, batches }));
        self.record_spanning(name);
        self.settle_span(name);
    }

    /// Whether each batch of the plan still has the plan's statement, and is proved or can be spanned.
    fn is_intact(&self, name: &str) -> bool {
        let tenant = &self.tenants[name];
        let stands = |(batch, digest)| match tenant.jobs.get(&batch) {
            Some(job) => {
                let can_be_spanned = job.run().is_some() && self.is_left_to_span(name, batch);
                job.statement.is_some_and(|it| it.digest == digest)
                    && (job.proof().is_some() || can_be_spanned)
            }
            // It was proved when it was last here.
            None => batch < tenant.floor,
        };
        let plan = self.plan(name).filter(|it| it.span == self.next_batch(&spans_of(name)));
        tenant.spanning.mode != SpanMode::Off
            && plan.is_some_and(|it| (it.first..).zip(it.batches.iter().copied()).all(stands))
    }

    /// The batches of the span that is being copied or proved.
    pub(super) fn being_spanned(&self, name: &str) -> Option<SpanRange> {
        let has_begun = matches!(self.phase(name), Phase::Copying(_) | Phase::Proving(_));
        self.plan(name).filter(|_| has_begun).map(SpanPlan::range)
    }

    /// The store had no room for the plan's copy. Only spans free kept witnesses, so it counts as failed.
    pub fn copy_found_no_room(&mut self, name: &str) {
        self.tenant(name).uncopied = self.plan(name).map(|plan| plan.statement);
    }

    fn plan(&self, name: &str) -> Option<&SpanPlan> {
        self.tenants.get(name)?.spanning.plan.as_ref()
    }

    fn job_of_plan(&self, name: &str, plan: &SpanPlan) -> Option<&JobRecord> {
        let job = self.tenants.get(&spans_of(name))?.jobs.get(&plan.span);
        job.filter(|job| job.states(plan.statement))
    }

    /// The plan's batches, if this job of `series` is the plan's.
    pub(super) fn planned_range(
        &self,
        series: &str,
        span: u64,
        job: &JobRecord,
    ) -> Option<SpanRange> {
        let plan = self.plan(owner_of(series)).filter(|_| is_spans(series));
        plan.filter(|it| it.span == span && job.states(it.statement)).map(SpanPlan::range)
    }

    fn record_spanning(&mut self, name: &str) {
        self.commit(vec![put(SpanningRecord::key(name), &self.tenants[name].spanning)]);
        self.events.push_back(Event::Changed(name.into()));
    }
}

impl Tenant {
    fn has_spans(&self) -> bool {
        self.spanning.has_begun() || !self.kept.is_empty()
    }
}
