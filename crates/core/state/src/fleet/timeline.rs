//! Who worked on each recent run, and when.

use std::collections::{BTreeMap, VecDeque};

use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Id, JobName,
    api::{Span, SpanOutcome, Timeline},
};

use crate::time::{MILLISECOND, Time};

/// Timelines are kept for this many runs, and up to this many requests each.
const TIMELINES: usize = 64;
const SPANS: usize = 50_000;

#[derive(Default)]
pub struct Timelines {
    /// Each span has the start of its request's digest.
    runs: VecDeque<(JobName, Vec<(Span, u64)>)>,
    /// The run and span of each request that a worker owes.
    owed: BTreeMap<(Address, u64), (Id, usize)>,
}

fn short(request: Digest) -> u64 {
    u64::from_le_bytes(request.0.as_chunks().0[0])
}

impl Timelines {
    pub fn open(&mut self, job: &JobName, request: Digest, span: Span) {
        if self.spans(job.run).is_none() {
            self.runs.drain(..(self.runs.len() + 1).saturating_sub(TIMELINES));
            self.runs.push_back((job.clone(), Vec::new()));
        }
        let (worker, spans) = (span.worker, self.spans(job.run).expect("it was just added"));
        let number = spans.len();
        spans.extend((number < SPANS).then_some((span, short(request))));
        self.owed.insert((worker, short(request)), (job.run, number));
    }

    /// The worker owes the request no longer.
    pub fn close(&mut self, worker: Address, request: Digest, now: Time, outcome: SpanOutcome) {
        let span = self.owed.remove(&(worker, short(request)));
        span.into_iter().for_each(|span| self.end(span, now, outcome));
    }

    /// The worker still owes the request, and its answer may yet be the first.
    pub fn cancel(&mut self, worker: Address, request: Digest, now: Time) {
        let span = self.owed.get(&(worker, short(request))).copied();
        span.into_iter().for_each(|span| self.end(span, now, SpanOutcome::Overtaken));
    }

    pub fn close_all(&mut self, worker: Address, now: Time) {
        let own = self.owed.extract_if((worker, 0)..=(worker, u64::MAX), |_, _| true);
        for (_, span) in own.collect::<Vec<_>>() {
            self.end(span, now, SpanOutcome::Lost);
        }
    }

    pub fn mark_lie(&mut self, run: Id, worker: Address, request: Digest) {
        let mut spans = self.spans(run).into_iter().flatten();
        let lie = spans.rfind(|(span, asked)| (span.worker, *asked) == (worker, short(request)));
        lie.into_iter().for_each(|(span, _)| span.outcome = SpanOutcome::Lie);
    }

    /// That of the batch's latest run.
    pub fn of(&self, tenant: &str, batch: u64) -> Timeline {
        let latest = self.runs.iter().rfind(|(job, _)| job.tenant == tenant && job.batch == batch);
        let spans = latest.into_iter().flat_map(|(_, spans)| spans);
        Timeline { spans: spans.map(|(span, _)| span.clone()).collect() }
    }

    fn end(&mut self, (run, number): (Id, usize), now: Time, outcome: SpanOutcome) {
        if let Some((span, _)) = self.spans(run).and_then(|spans| spans.get_mut(number))
            && (span.ended_at.is_none() || outcome == SpanOutcome::Answered)
        {
            (span.ended_at, span.outcome) = (Some(now / MILLISECOND), outcome);
        }
    }

    fn spans(&mut self, run: Id) -> Option<&mut Vec<(Span, u64)>> {
        self.runs.iter_mut().rev().find(|(job, _)| job.run == run).map(|(_, spans)| spans)
    }
}

#[cfg(test)]
mod tests {
    use SpanOutcome::{Answered, Lost, Overtaken, Pending};

    use super::*;

    const WORKER: Address = Address([1; 20]);

    fn open(timelines: &mut Timelines, batch: u8, request: u8) {
        let job = JobName { tenant: "north".into(), batch: batch.into(), run: Id([batch; 16]) };
        let span = Span {
            worker: WORKER,
            chunk: 0,
            attempt: 1,
            barrier: 0,
            step: String::new(),
            hedge: false,
            sent_at: 0,
            ended_at: None,
            outcome: Pending,
        };
        timelines.open(&job, Digest([request; 32]), span);
    }

    #[test]
    fn a_span_keeps_its_first_end_unless_its_answer_is_taken_after_all() {
        let mut timelines = Timelines::default();
        (0..3).for_each(|request| open(&mut timelines, 0, request));
        [0, 1]
            .into_iter()
            .for_each(|it| timelines.cancel(WORKER, Digest([it; 32]), 2 * MILLISECOND));
        timelines.close(WORKER, Digest([1; 32]), 3 * MILLISECOND, Answered);
        timelines.close_all(WORKER, 4 * MILLISECOND);
        let ends = timelines.of("north", 0).spans.into_iter().map(|it| (it.outcome, it.ended_at));
        assert!(ends.eq([(Overtaken, Some(2)), (Answered, Some(3)), (Lost, Some(4))]));
    }

    #[test]
    fn only_so_many_runs_and_spans_are_kept() {
        let mut timelines = Timelines::default();
        (0..=TIMELINES as u8).for_each(|batch| open(&mut timelines, batch, 0));
        (0..SPANS).for_each(|_| open(&mut timelines, 2, 0));
        let batches = [("north", 0), ("north", 1), ("north", 2), ("south", 1)];
        let kept = batches.map(|(tenant, batch)| timelines.of(tenant, batch).spans.len());
        assert_eq!(kept, [0, 1, SPANS, 0]);
    }
}
