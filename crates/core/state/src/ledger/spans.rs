//! A tenant's spans, one at a time.
//!
//! Spans are the jobs of a second tenant, [`spans_of`] the first, whose circuits and cell it
//! shares. So they are proved, published, archived and paid for like batches. A plan says which
//! batches the latest span has, and all that follows from a span's end is read from the records.

use shardproof_protocol::api::{
    ApiError, ErrorCode, LatestSpan, MAX_SPAN_BATCHES, ReadyBatch, SpanMode, SpanSettings,
    Spanning, owner_of, spans_of,
};

use super::{Event, Ledger, tenant::conflict};
use crate::{
    proofs::Proved,
    records::{Cause, JobRecord, KeptRecord, SpanPlan, SpanningRecord, Stage, Statement, put},
    time::MILLISECOND,
};

fn out_of_date(why: String) -> ApiError {
    ApiError::new(ErrorCode::Conflict, format!("{why}; read /v1/spans again"))
}

pub(super) fn is_spans(name: &str) -> bool {
    owner_of(name) != name
}

impl Ledger {
    /// What the tenant is shown.
    pub fn spanning(&self, name: &str) -> Spanning {
        let (series, tenant) = (spans_of(name), self.tenants.get(name));
        let SpanningRecord { mode, next_batch, plan } =
            tenant.map(|it| it.spanning.clone()).unwrap_or_default();
        let latest = plan.map(|plan| LatestSpan {
            span: plan.span,
            batches: plan.range(),
            job: self.job_of_plan(name, &plan).map(|job| self.status(&series, plan.span, job)),
        });
        let mut batches = Vec::from_iter(tenant.iter().flat_map(|tenant| {
            tenant.kept.keys().copied().chain(tenant.live().map(|(_, batch, _)| batch))
        }));
        batches.sort_unstable();
        let ready = batches.into_iter().filter_map(|batch| Some((batch, self.ready(name, batch)?)));
        let ready = Vec::from_iter(ready.take(MAX_SPAN_BATCHES.into()));
        let is_full =
            ready.last().is_some_and(|(at, it)| self.is_full_after(name, *at, it.statement));
        let show = |(batch, KeptRecord { statement, acknowledged_at, .. })| ReadyBatch {
            batch,
            circuit: statement.circuit,
            witnesses: statement.witnesses,
            waited_ms: self.now.saturating_sub(acknowledged_at) / MILLISECOND,
        };
        let (next_span, ready) = (self.next_batch(&series), ready.into_iter().map(show).collect());
        Spanning { mode, next_span, next_batch, latest, ready, is_full }
    }

    /// Setting the same mode again changes nothing.
    pub fn set_spans(&mut self, name: &str, SpanSettings { mode, from }: SpanSettings) {
        self.settle_span(name);
        let tenant = self.tenant(name);
        if tenant.spanning.mode == mode {
            return;
        }
        if tenant.spanning.mode == SpanMode::Off {
            // No batch is in two spans, but an earlier `from` may be taken back.
            let SpanningRecord { next_batch, plan, .. } = &mut tenant.spanning;
            let least = plan.as_ref().map_or(0, |plan| (plan.range().last + 1).min(*next_batch));
            *next_batch = from.unwrap_or(tenant.next_batch).max(least);
        }
        tenant.spanning.mode = mode;
        self.record_spanning(name);
        self.settle_span(name);
    }

    /// Whether a span may have this number, and start at this batch.
    pub fn may_plan(&self, name: &str, span: u64, first: u64) -> Result<(), ApiError> {
        let Some(tenant) = self.tenants.get(name).filter(|it| it.spanning.mode != SpanMode::Off)
        else {
            return Err(ApiError::new(ErrorCode::Conflict, "spans are off for this tenant"));
        };
        let (series, SpanningRecord { next_batch, plan, .. }) = (spans_of(name), &tenant.spanning);
        let next_span = self.next_batch(&series);
        let is_open = |job: &JobRecord| !matches!(job.stage, Stage::Failed(_));
        let unsettled = plan.as_ref().filter(|plan| {
            plan.range().last >= *next_batch && self.job_of_plan(name, plan).is_some_and(is_open)
        });
        Err(out_of_date(if let Some(plan) = unsettled {
            format!("span {} is under way", plan.span)
        } else if span != next_span || self.unarchived(&series, span).is_ok_and(is_open) {
            format!("span {span} is not the next, which is {next_span}")
        } else if first < *next_batch {
            format!("spans have passed batch {first}")
        } else if let Some((kept, _)) = tenant.kept.range(*next_batch..first).next() {
            format!("batch {kept} would be left out")
        } else if first > tenant.next_batch {
            format!("batch {} would be left out", tenant.next_batch)
        } else {
            return Ok(());
        }))
    }

    /// Records the plan, unless it is the latest already. Its job is submitted afterwards.
    pub fn plan_span(&mut self, name: &str, plan: SpanPlan) -> Result<(), ApiError> {
        self.may_plan(name, plan.span, plan.first)?;
        if plan.batches.len() > 1 {
            if !self.is_intact(name, &plan) {
                return Err(out_of_date("a batch of the span has changed".into()));
            }
            self.check_copy(name, plan.statement)?;
        }
        if self.tenant(name).spanning.plan.replace(plan.clone()) != Some(plan) {
            self.record_spanning(name);
        }
        Ok(())
    }

    /// Makes a span of one batch, with that batch's own proof. `series` is [`spans_of`] the tenant.
    pub fn adopt_span(&mut self, series: &str, span: u64, proof: &Proved) -> Result<(), ApiError> {
        self.check_plan(series, span, proof.statement())?;
        if !self.is_final(series, span) {
            self.check_archive(series, span)?;
            let job = JobRecord::blank(Some(proof.statement()), self.now, 0);
            self.adopt(series, span, job, proof);
        }
        Ok(())
    }

    /// A span gets no job but that of its plan, since another call may have replaced the plan.
    pub(super) fn check_plan(
        &self,
        name: &str,
        number: u64,
        statement: Statement,
    ) -> Result<(), ApiError> {
        let plan = self.tenants.get(owner_of(name)).and_then(|it| it.spanning.plan.as_ref());
        let is_planned = plan.is_some_and(|it| (it.span, it.statement) == (number, statement));
        match !is_spans(name) || is_planned {
            true => Ok(()),
            false => Err(conflict(number, "of the spans has since been given other batches")),
        }
    }

    /// The uploads that an earlier leader was filling with copies. Nobody could resume them.
    pub(super) fn abandon_copies(&mut self) {
        let copies = self.uploads.iter().filter(|(_, it)| is_spans(&it.record.tenant));
        Vec::from_iter(copies.map(|(&id, _)| id)).into_iter().for_each(|id| self.abandon(id));
    }

    pub(super) fn settle_spans(&mut self) {
        let is_spanning = |it: &super::Tenant| it.spanning.plan.is_some() || !it.kept.is_empty();
        let tenants =
            self.tenants.iter().filter(|(_, it)| it.unreadable.is_none() && is_spanning(it));
        for name in Vec::from_iter(tenants.map(|(name, _)| name.clone())) {
            self.settle_span(&name);
        }
    }

    /// Does what follows from how the latest span stands. A new leader repeats what is left undone.
    fn settle_span(&mut self, name: &str) {
        let (series, spanning) = (spans_of(name), &self.tenant(name).spanning);
        let (is_off, next_batch) = (spanning.mode == SpanMode::Off, spanning.next_batch);
        if let Some(plan) = spanning.plan.clone() {
            let job = self.job_of_plan(name, &plan);
            if job.is_some_and(|job| job.proof().is_some()) && plan.range().last >= next_batch {
                self.pass(name, &plan);
            } else if let Some(run) = job.and_then(JobRecord::run)
                && !self.is_intact(name, &plan)
            {
                self.fail(run, Cause::Cancelled.with("one of its batches no longer waits for it"));
            }
            // Nothing would take its place.
            let has_failed = |job: &JobRecord| matches!(job.stage, Stage::Failed(_));
            if is_off && self.unarchived(&series, plan.span).is_ok_and(has_failed) {
                drop(self.skip(&series, plan.span));
            }
        }
        self.release_kept(name);
    }

    /// The span is proved, so its batches need no proofs of their own.
    fn pass(&mut self, name: &str, plan: &SpanPlan) {
        for (batch, &digest) in (plan.first..).zip(&plan.batches) {
            let is_covered = |job: &&JobRecord| {
                !job.is_final() && job.statement.is_some_and(|it| it.digest == digest)
            };
            if let Some(job) = self.tenants[name].jobs.get(&batch).filter(is_covered).cloned() {
                self.conclude(name, batch, job, Stage::Spanned(plan.span), Vec::new());
            }
        }
        self.tenant(name).spanning.next_batch = plan.range().last + 1;
        self.record_spanning(name);
    }

    /// Whether the batch is in a span that is being copied or proved.
    pub(super) fn is_being_spanned(&self, name: &str, batch: u64) -> bool {
        let plan = self.tenants[name].spanning.plan.as_ref();
        plan.filter(|it| (it.first..=it.range().last).contains(&batch)).is_some_and(|plan| {
            self.job_of_plan(name, plan).and_then(JobRecord::run).is_some()
                || !self.uploads_of(&spans_of(name)).is_empty()
        })
    }

    fn is_intact(&self, name: &str, plan: &SpanPlan) -> bool {
        (plan.first..).zip(&plan.batches).all(|(batch, &digest)| {
            self.ready(name, batch).is_some_and(|it| it.statement.digest == digest)
        })
    }

    fn job_of_plan(&self, name: &str, plan: &SpanPlan) -> Option<&JobRecord> {
        let job = self.tenants.get(&spans_of(name))?.jobs.get(&plan.span);
        job.filter(|job| job.states(plan.statement))
    }

    fn record_spanning(&mut self, name: &str) {
        self.commit(vec![put(SpanningRecord::key(name), &self.tenants[name].spanning)]);
        self.events.push_back(Event::Changed(name.into()));
    }
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::Digest;

    use super::*;
    use crate::ledger::Limits;

    #[test]
    fn a_wrong_start_can_be_taken_back_as_far_as_the_last_span() {
        let mut ledger =
            Ledger::recover(0, Limits::default(), [0; 32], Default::default(), Default::default());
        let start_at = |ledger: &mut Ledger, from| {
            ledger.set_spans("eve", SpanSettings { mode: SpanMode::Off, from: None });
            ledger.set_spans("eve", SpanSettings { mode: SpanMode::Both, from: Some(from) });
            ledger.spanning("eve").next_batch
        };
        assert_eq!([100_000, 0].map(|from| start_at(&mut ledger, from)), [100_000, 0]);
        let statement = Statement::new(Digest::default(), 2, &[]);
        let plan = SpanPlan { span: 0, statement, first: 0, batches: vec![statement.digest; 2] };
        ledger.tenant("eve").spanning.plan = Some(plan.clone());
        ledger.pass("eve", &plan);
        assert_eq!([100_000, 3, 0].map(|from| start_at(&mut ledger, from)), [100_000, 3, 2]);
    }
}
