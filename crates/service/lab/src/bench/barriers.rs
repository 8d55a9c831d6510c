//! Where a job's time went: its timeline, summed up barrier by barrier.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use shardproof_protocol::api::{Span, SpanOutcome, Timeline};

use super::report::Outcome;

/// One barrier of one attempt. Times are seconds since the batch was due.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Barrier {
    pub attempt: u32,
    pub step: String,
    /// The first request left.
    pub start_s: f64,
    /// Half of the answers that were used had come.
    pub half_s: f64,
    /// The last of them came.
    pub end_s: f64,
    pub requests: usize,
    pub hedges: usize,
    /// Those whose answers were used.
    pub workers: usize,
    pub most_on_one_worker: usize,
}

/// In the order in which they started. The acknowledgement ties the leader's clock to the tenant's.
pub(super) fn of(timeline: &Timeline, job: &Outcome) -> Vec<Barrier> {
    let mut asked = BTreeMap::<_, Vec<_>>::new();
    for span in &timeline.spans {
        asked.entry((span.attempt, span.barrier)).or_default().push(span);
    }
    let seconds = |at: u64| job.upload_s + (at as f64 - job.acknowledged_at as f64) / 1e3;
    let mut all: Vec<_> = asked.values().filter_map(|spans| sum_up(spans, seconds)).collect();
    all.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
    all
}

pub(super) fn was_used(span: &Span) -> bool {
    matches!(span.outcome, SpanOutcome::Answered | SpanOutcome::Lie)
}

fn sum_up(spans: &[&Span], seconds: impl Fn(u64) -> f64) -> Option<Barrier> {
    let (mut ends, mut loads) = (Vec::new(), BTreeMap::<_, usize>::new());
    for span in spans.iter().filter(|span| was_used(span)) {
        ends.extend(span.ended_at);
        *loads.entry(span.worker).or_default() += 1;
    }
    ends.sort_unstable();
    Some(Barrier {
        attempt: spans[0].attempt,
        step: spans[0].step.clone(),
        start_s: seconds(spans.iter().map(|span| span.sent_at).min()?),
        half_s: seconds(*ends.get(ends.len() / 2)?),
        end_s: seconds(*ends.last()?),
        requests: spans.len(),
        hedges: spans.iter().filter(|span| span.hedge).count(),
        workers: loads.len(),
        most_on_one_worker: loads.into_values().max()?,
    })
}

impl fmt::Display for Barrier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attempt, step, start_s, requests, hedges, workers, .. } = self;
        let (half, all, most) =
            (self.half_s - start_s, self.end_s - start_s, self.most_on_one_worker);
        write!(
            f,
            "{attempt} {step:<7}at {start_s:6.3} s: half in {half:.3} s, all in {all:.3} s; \
             {requests} requests, {hedges} hedges, {workers} workers, at most {most} each"
        )
    }
}
