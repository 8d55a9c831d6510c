//! Which spans a rewind reaches.

use shardproof_protocol::api::{ApiError, Deleted, SpanRange, spans_of};

use super::{Archived, Ledger, conflict};
use crate::records::{JobRecord, Stage};

/// So many archived spans are asked for together. Most rewinds need the first alone.
const SPANS_AT_ONCE: u64 = 64;

/// What a rewind leaves of the spans.
pub struct Reached {
    /// The first that is withdrawn.
    pub span: u64,
    /// Those before it cover no batch from this one on.
    pub covered: u64,
    /// The first batch that is left with no span.
    pub resumed: u64,
}

/// The keys of archived jobs that are needed first.
type Needs = Vec<String>;

/// The span has no batch below `start`, and none from `bound` on.
fn unplaced(span: u64, from: u64, bound: u64, start: u64) -> ApiError {
    let later =
        if bound < u64::MAX { format!("batch {bound} or later, or to ") } else { "".into() };
    let why = format!(
        "may be in span {span}, whose batches are not on record, since an earlier version proved \
         it or a restore gave it up. Rewind to {later}batch {start}"
    );
    conflict(from, &why)
}

impl Ledger {
    /// Goes back from the latest span, to one that ends before batch `from`.
    pub(super) fn reached(
        &self,
        name: &str,
        from: u64,
        archived: &Archived,
    ) -> Result<Result<Reached, Needs>, ApiError> {
        let (series, reach) = (spans_of(name), self.tenants[name].spanning.reach());
        let latest = self.tenants.get(&series).and_then(|it| it.jobs.keys().next_back());
        let end = latest.map_or(self.next_batch(&series), |span| span + 1);
        let Deleted { before_batch, before_span } = self.deleted(name);
        let covered = if before_span > 0 { before_batch } else { 0 };
        let mut reached = Reached { span: end, covered, resumed: from };
        // No span that is yet to be looked at has a batch from this one on.
        let mut bound = u64::MAX;
        // The earliest of the spans just passed that a restore has given up. An earlier one may place it.
        let mut lost = None;
        for span in (before_span..end).rev() {
            if span + 1 == reach.spans {
                bound = bound.min(reach.batches);
            }
            let Some(job) = self.job_in(&series, span, archived) else {
                let first = span.saturating_sub((end - span - 1).min(SPANS_AT_ONCE));
                let spans = first.max(before_span)..span + 1;
                return Ok(Err(self.unread_among(&series, spans, archived)));
            };
            let is_proved = job.map_or(span < self.floor(&series), |it| it.proof().is_some());
            match job.and_then(|job| self.range_of(name, span, job)) {
                _ if job.is_some_and(|it| matches!(it.stage, Stage::Skipped)) => {}
                Some(SpanRange { first, last }) if last >= from => {
                    (reached.span, reached.resumed) = (span, reached.resumed.min(first));
                    (bound, lost) = (bound.min(first), None);
                }
                Some(SpanRange { last, .. }) if is_proved => {
                    reached.covered = last + 1;
                    break;
                }
                Some(_) => {}
                None if !is_proved => reached.span = span,
                None if bound <= from => {
                    reached.covered = bound;
                    break;
                }
                None if job.is_none() => lost = Some(span),
                None => return Err(unplaced(span, from, bound, self.lowest(name))),
            }
        }
        if let Some(span) = lost {
            let start = reached.covered.max(self.lowest(name));
            if start < from {
                return Err(unplaced(span, from, bound, start));
            }
            reached.span = span;
        }
        self.check_kept(name, reached.resumed)?;
        let unread = self.unread_among(name, reached.resumed..from, archived);
        if !unread.is_empty() {
            return Ok(Err(unread));
        }
        for batch in reached.resumed..from {
            let job = self.job_in(name, batch, archived).flatten();
            if let Some(Stage::Spanned(span)) = job.map(|it| &it.stage) {
                let first = reached.resumed;
                let why = format!(
                    "is in span {span}, which is the only proof of batch {batch}. Rewind to batch \
                     {first}, where that span begins, and send its earlier batches again"
                );
                return Err(conflict(from, &why));
            }
        }
        Ok(Ok(reached))
    }

    /// A span's record has its batches from format 10 on, and the plan has those of the latest.
    fn range_of(&self, name: &str, span: u64, job: &JobRecord) -> Option<SpanRange> {
        job.batches().or_else(|| self.planned_range(&spans_of(name), span, job))
    }

    /// `None` if it is archived, and has not been read.
    fn job_in<'a>(
        &'a self,
        name: &str,
        number: u64,
        archived: &'a Archived,
    ) -> Option<Option<&'a JobRecord>> {
        match number < self.floor(name) {
            true => archived.get(&self.lineage(name).key(name, number)).map(Option::as_ref),
            false => Some(self.unarchived(name, number).ok()),
        }
    }

    fn unread_among(
        &self,
        name: &str,
        numbers: std::ops::Range<u64>,
        archived: &Archived,
    ) -> Needs {
        let unread = numbers.filter(|&it| self.job_in(name, it, archived).is_none());
        unread.map(|number| self.lineage(name).key(name, number)).collect()
    }
}
