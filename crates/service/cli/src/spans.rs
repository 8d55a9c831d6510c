//! When a span is due. The service says which batches it can have, so a restart decides the same.

use shardproof_protocol::api::{NextSpan, ReadyBatch, SpanRange};

/// What the tenant asks of its spans.
#[derive(Clone, Copy)]
pub struct Rule {
    pub size: u16,
    pub max_wait_ms: u64,
    /// No span has this batch or a later one.
    pub until: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Due {
    Wait,
    Submit(SpanRange),
    /// Spans have reached `until`.
    Stop,
}

impl Rule {
    pub fn step(self, next: NextSpan, ready: &[ReadyBatch]) -> Due {
        match next {
            NextSpan::Waiting { first }
            | NextSpan::Ready { batches: SpanRange { first, .. }, .. }
                if first >= self.until =>
            {
                Due::Stop
            }
            NextSpan::Ready { batches: SpanRange { first, last }, can_grow } => {
                let wanted = (first + u64::from(self.size)).min(self.until) - 1;
                let last = last.min(wanted);
                let is_late = |it: &ReadyBatch| {
                    (first..=last).contains(&it.batch) && it.waited_ms >= self.max_wait_ms
                };
                match !can_grow || last == wanted || ready.iter().any(is_late) {
                    true => Due::Submit(SpanRange { first, last }),
                    false => Due::Wait,
                }
            }
            NextSpan::Off | NextSpan::UnderWay | NextSpan::Waiting { .. } => Due::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use shardproof_digest::Digest;

    use super::*;

    const RULE: Rule = Rule { size: 4, max_wait_ms: 1000, until: u64::MAX };

    #[test]
    fn a_span_waits_until_it_is_full_or_late() {
        let up_to = |last| SpanRange { first: 5, last };
        let step = |rule: Rule, last, can_grow, (batch, waited_ms)| {
            let ready = ReadyBatch { batch, circuit: Digest([0; 32]), witnesses: 2, waited_ms };
            rule.step(NextSpan::Ready { batches: up_to(last), can_grow }, &[ready])
        };
        assert_eq!(step(RULE, 7, true, (6, 999)), Due::Wait);
        assert_eq!(step(RULE, 7, true, (9, 1000)), Due::Wait);
        assert_eq!(step(RULE, 7, true, (6, 1000)), Due::Submit(up_to(7)));
        assert_eq!(step(RULE, 6, false, (6, 0)), Due::Submit(up_to(6)));
        assert_eq!(step(RULE, 8, true, (6, 0)), Due::Submit(up_to(8)));
        assert_eq!(step(RULE, 19, true, (6, 0)), Due::Submit(up_to(8)));
        assert_eq!(step(Rule { until: 7, ..RULE }, 19, true, (6, 0)), Due::Submit(up_to(6)));
        assert_eq!(step(Rule { until: 5, ..RULE }, 19, true, (6, 0)), Due::Stop);
        let waiting = |until| Rule { until, ..RULE }.step(NextSpan::Waiting { first: 5 }, &[]);
        assert_eq!([5, 6].map(waiting), [Due::Stop, Due::Wait]);
    }
}
