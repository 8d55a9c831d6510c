//! When the relay looks at the chain. Hosted nodes charge by the call.
//!
//! What the service publishes is acted on at once. The chain is looked at less and less often while
//! nothing happens, and a look that finds the same block costs one call. See `journal/public-relay.md`.

use std::time::Duration;

use alloy_primitives::BlockHash;
use tokio::time::Instant;

/// The pause between looks is this part of the time for which nothing has happened.
const PART: u32 = 8;
/// The longest pause while a proof is not accepted, or something is wrong.
const BUSY: Duration = Duration::from_secs(2);
/// The longest pause otherwise. Only a reorganization beyond the confirmations can be missed.
const IDLE: Duration = Duration::from_secs(30);
/// A node may be wrong about a block that it is taking in, so that is read again after so long.
pub(crate) const REST: Duration = Duration::from_secs(30);

/// `V` is what the relay knows. Any change of it counts as something that has happened.
pub(crate) struct Pace<V> {
    view: Option<V>,
    changed: Instant,
    looked: Instant,
    /// At this block there is nothing to do, until then.
    rest: Option<(BlockHash, Instant)>,
}

impl<V: PartialEq> Pace<V> {
    pub(crate) fn new() -> Self {
        Self { view: None, changed: Instant::now(), looked: Instant::now(), rest: None }
    }

    /// Whether to look now.
    pub(crate) fn is_due(&mut self, view: V, is_busy: bool, now: Instant) -> bool {
        let has_changed = self.view.as_ref() != Some(&view);
        if has_changed {
            (self.view, self.changed, self.rest) = (Some(view), now, None);
        }
        let pause = ((now - self.changed) / PART).min(if is_busy { BUSY } else { IDLE });
        let is_due = now - self.looked >= pause;
        if is_due {
            self.looked = now;
        }
        is_due
    }

    pub(crate) fn rest(&mut self, block: BlockHash, most: Duration) {
        self.rest = Some((block, Instant::now() + most.min(REST)));
    }

    /// Whether the last look found nothing to do at this block.
    pub(crate) fn rests_at(&mut self, block: BlockHash) -> bool {
        self.rest = self.rest.filter(|it| it.0 == block && Instant::now() < it.1);
        self.rest.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often it looks in an hour of the same view, and whether it then looks at once at another.
    fn looks(is_busy: bool) -> (usize, bool) {
        let (mut pace, start) = (Pace::new(), Instant::now());
        let at = |tick: u32| start + Duration::from_millis(500) * tick;
        let count = (0..7200).filter(|&tick| pace.is_due(0, is_busy, at(tick))).count();
        (count, pace.is_due(1, is_busy, at(7200)))
    }

    #[test]
    fn looks_grow_rare_while_nothing_happens_and_news_is_not_kept_waiting() {
        assert!(matches!(looks(false), (120..160, true)), "{:?}", looks(false));
        assert!(matches!(looks(true), (1800..1830, true)), "{:?}", looks(true));
    }
}
