//! Where a span ends. All that this reads is the service's, so a restart decides the same.

use shardproof_protocol::api::{JobState, ReadyBatch, SpanRange, Spanning};

/// So many fit in a transaction of 128 KiB, beside a proof.
const MAX_INPUTS: u32 = 3500;

/// What the tenant asks of its spans.
#[derive(Clone, Copy)]
pub struct Rule {
    pub size: u16,
    pub max_wait_ms: u64,
    /// No span has this batch or a later one.
    pub until: u64,
}

/// The batches that could be the next span.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub batches: SpanRange,
    /// If not, it waits for the batch after them, unless that can never join.
    pub is_due: bool,
}

/// The most witnesses of a span that the service proves, and the relay can post.
pub fn most_witnesses(max_witnesses: u16, public_inputs: u32) -> u32 {
    u32::from(max_witnesses).min(MAX_INPUTS / public_inputs.max(1))
}

impl Rule {
    /// `None` if batch `first` is not ready. A batch that has more than `most_witnesses` goes alone.
    pub fn run_from(self, state: &Spanning, first: u64, most_witnesses: u32) -> Option<Run> {
        let ready = &state.ready[state.ready.iter().position(|it| it.batch == first)?..];
        let size = failed_size(state, first).map_or(self.size.into(), |size| size / 2);
        let size = size.min(self.size.into()).min(self.until.saturating_sub(first));
        let (mut last, mut witnesses) = (first, u32::from(ready[0].witnesses));
        let mut is_due = state.is_full;
        for &ReadyBatch { batch, circuit, witnesses: more, .. } in &ready[1..] {
            if batch != last + 1 || batch - first >= size {
                break;
            }
            witnesses += u32::from(more);
            if circuit != ready[0].circuit || witnesses > most_witnesses {
                is_due = true;
                break;
            }
            last = batch;
        }
        let count = last - first + 1;
        is_due |= count >= size || witnesses >= most_witnesses;
        is_due |= ready[..count as usize].iter().any(|it| it.waited_ms >= self.max_wait_ms);
        Some(Run { batches: SpanRange { first, last }, is_due })
    }
}

/// Halving a span that has failed ends with its bad batch alone, which then has its own reason.
fn failed_size(state: &Spanning, first: u64) -> Option<u64> {
    let latest = state.latest.as_ref().filter(|it| it.batches.first == first)?;
    latest.job.as_ref().filter(|job| job.state == JobState::Failed)?;
    Some(latest.batches.last - first + 1)
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::Digest;
    use shardproof_protocol::api::SpanMode;

    use super::*;

    const RULE: Rule = Rule { size: 4, max_wait_ms: 1000, until: u64::MAX };

    fn state(batches: impl IntoIterator<Item = u64>) -> Spanning {
        let ready =
            |batch| ReadyBatch { batch, circuit: Digest([0; 32]), witnesses: 2, waited_ms: 0 };
        let ready = batches.into_iter().map(ready).collect();
        Spanning {
            mode: SpanMode::Both,
            next_span: 0,
            next_batch: 5,
            latest: None,
            ready,
            is_full: false,
        }
    }

    fn end(rule: Rule, state: &Spanning, most_witnesses: u32) -> Option<(u64, bool)> {
        rule.run_from(state, 5, most_witnesses).map(|run| (run.batches.last, run.is_due))
    }

    #[test]
    fn a_span_waits_until_it_is_full_or_late() {
        assert_eq!(end(RULE, &state(6..20), 99), None);
        assert_eq!(end(RULE, &state([5, 6, 8, 9, 10]), 99), Some((6, false)));
        assert_eq!(end(RULE, &state(5..8), 99), Some((7, false)));
        assert_eq!(end(RULE, &state(5..9), 99), Some((8, true)));
        assert_eq!(end(RULE, &state(5..20), 99), Some((8, true)));
        assert_eq!(end(Rule { until: 7, ..RULE }, &state(5..20), 99), Some((6, true)));
        assert_eq!(end(RULE, &Spanning { is_full: true, ..state(5..7) }, 99), Some((6, true)));
        let mut late = state(5..8);
        late.ready[1].waited_ms = 1000;
        assert_eq!(end(RULE, &late, 99), Some((7, true)));
    }

    #[test]
    fn a_span_has_one_circuit_and_fits_its_key_and_a_transaction() {
        let mut changed = state(5..8);
        changed.ready[2].circuit = Digest([1; 32]);
        assert_eq!(end(RULE, &changed, 99), Some((6, true)));
        assert_eq!(end(RULE, &state(5..8), 5), Some((6, true)));
        assert_eq!(end(RULE, &state(5..7), 4), Some((6, true)));
        assert_eq!(end(RULE, &state(5..8), 1), Some((5, true)));
        assert_eq!([most_witnesses(512, 3), most_witnesses(512, 35)], [512, 100]);
    }
}
