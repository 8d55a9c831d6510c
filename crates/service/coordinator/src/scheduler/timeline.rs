//! Who worked on each recent run, and when.

use std::collections::VecDeque;

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, JobName,
    api::{Span, SpanOutcome, Timeline},
};

use super::{Scheduler, backlog::InFlight};
use crate::time::{MILLISECOND, Time};

/// Timelines are kept for this many runs, and up to this many requests each.
const TIMELINES: usize = 64;
const SPANS: usize = 50_000;

/// Each span has the start of its request's digest.
#[derive(Default)]
pub struct Timelines(VecDeque<(JobName, Vec<(Span, u64)>)>);

fn short(request: Digest) -> u64 {
    u64::from_le_bytes(request.0.as_chunks().0[0])
}

impl Timelines {
    fn spans(&mut self, run: Id) -> Option<&mut Vec<(Span, u64)>> {
        self.0.iter_mut().rev().find(|(job, _)| job.run == run).map(|(_, spans)| spans)
    }

    /// Returns the span's number.
    pub fn open(&mut self, job: &JobName, request: Digest, span: Span) -> usize {
        if self.spans(job.run).is_none() {
            self.0.drain(..(self.0.len() + 1).saturating_sub(TIMELINES));
            self.0.push_back((job.clone(), Vec::new()));
        }
        let spans = self.spans(job.run).expect("it was just added");
        let number = spans.len();
        spans.extend((number < SPANS).then_some((span, short(request))));
        number
    }

    pub fn mark_lie(&mut self, run: Id, worker: Address, request: Digest) {
        let mut spans = self.spans(run).into_iter().flatten();
        let lie = spans.rfind(|(span, asked)| (span.worker, *asked) == (worker, short(request)));
        lie.into_iter().for_each(|(span, _)| span.outcome = SpanOutcome::Lie);
    }

    pub fn close(&mut self, sent: &InFlight, now: Time, outcome: SpanOutcome) {
        if let Some((span, _)) = self.spans(sent.run).and_then(|spans| spans.get_mut(sent.span))
            && (span.ended_at.is_none() || outcome == SpanOutcome::Answered)
        {
            (span.ended_at, span.outcome) = (Some(now / MILLISECOND), outcome);
        }
    }
}

impl Scheduler {
    pub fn timeline(&self, tenant: &str, batch: u64) -> Timeline {
        let mut runs = self.timelines.0.iter();
        let latest = runs.rfind(|(job, _)| job.tenant == tenant && job.batch == batch);
        let spans = latest.into_iter().flat_map(|(_, spans)| spans);
        Timeline { spans: spans.map(|(span, _)| span.clone()).collect() }
    }
}
