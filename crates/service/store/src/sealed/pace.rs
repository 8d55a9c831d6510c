//! When the next mark may begin.
//!
//! Marks are written side by side, so nobody waits for one that lacks their commit. But a store takes
//! only so many writes a second. So marks begin a fraction of their usual time apart: a store that is
//! slow, or overloaded, gets fewer of them, each with more commits.
//!
//! A mark repeats all that is in the others on their way. Once that is much, the repeats cost a busy
//! store more time than they save, so the next mark waits for them unless they are late.
//!
//! Calls that come often would have marks written without a pause, each with little in it. So after a
//! short burst, the marks that only calls wait for are spaced. See journal/barrier-waits-for-etcd.md.

use std::time::Duration;

use tokio::time::Instant;

/// About so many marks are on their way at once under load.
const OVERLAP: u32 = 3;
/// And never more than these, however long they take.
const MOST_AT_ONCE: u32 = 6;
/// Doubled for each mark on its way, so that a store which suddenly slows down gets no burst.
const SHORTEST_GAP: Duration = Duration::from_millis(2);
/// One very slow mark must not hold back those after it.
const LONGEST_GAP: Duration = Duration::from_millis(250);

/// Spaced marks begin so many times their usual time apart, up to the longest spacing.
const SPACING: u32 = 4;
const LONGEST_SPACING: Duration = Duration::from_millis(100);
/// After a quiet time, so many need not wait. That is enough for a lone job.
const BURST: u32 = 4;
/// A mark with no more commits than these served a lone caller, who would share none by waiting.
const FEW_COMMITS: u64 = 3;

/// Beyond this, a write's time depends on its size.
pub(super) const QUICK_BYTES: usize = 256 << 10;

pub(super) struct Pace {
    running: u32,
    /// Of the marks on their way, but for large checkpoints, which no other mark repeats.
    pub(super) bytes: usize,
    began: Instant,
    /// When the next spaced mark would begin, if there were no burst.
    spaced: Instant,
    /// A running mean of how long a mark takes.
    usual: Duration,
    /// Of all that were confirmed.
    pub(super) quickest: Option<Duration>,
}

impl Pace {
    pub(super) fn new() -> Self {
        let (now, usual) = (Instant::now(), Duration::ZERO);
        Self { running: 0, bytes: 0, began: now, spaced: now, usual, quickest: None }
    }

    /// How long the next mark must wait, unless all others end first. `None` if one must end.
    pub(super) fn delay(&self) -> Option<Duration> {
        let shortest = SHORTEST_GAP * (1 << self.running.min(MOST_AT_ONCE));
        let gap = match self.bytes > QUICK_BYTES {
            true => (2 * self.usual).max(shortest),
            false => (self.usual / OVERLAP).clamp(shortest, LONGEST_GAP),
        };
        match self.running {
            0 => Some(Duration::ZERO),
            MOST_AT_ONCE.. => None,
            _ => Some(gap.saturating_sub(self.began.elapsed())),
        }
    }

    /// The same, for a mark that only calls wait for.
    pub(super) fn spaced_delay(&self) -> Option<Duration> {
        let ahead = self.spaced.saturating_duration_since(Instant::now());
        Some(self.delay()?.max(ahead.saturating_sub(BURST * self.spacing())))
    }

    /// Such a mark begins, with so many commits that no other holds.
    pub(super) fn space(&mut self, commits: u64) {
        if commits > FEW_COMMITS {
            self.spaced = self.spaced.max(Instant::now()) + self.spacing();
        }
    }

    fn spacing(&self) -> Duration {
        (SPACING * self.usual).min(LONGEST_SPACING)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running == 0
    }

    pub(super) fn begin(&mut self) -> Instant {
        (self.running, self.began) = (self.running + 1, Instant::now());
        self.began
    }

    pub(super) fn end(&mut self, began: Instant, bytes: usize, is_confirmed: bool) {
        let took = is_confirmed.then(|| began.elapsed());
        self.quickest = self.quickest.into_iter().chain(took).min();
        (self.running, self.bytes) = (self.running - 1, self.bytes - bytes);
        self.usual = (7 * self.usual + began.elapsed()) / 8;
    }
}
