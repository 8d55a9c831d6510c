//! Pauses that double. They follow from a count of failures alone, so a state machine can keep that.
#![no_std]

use core::time::Duration;

/// The pauses between tries.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// After one failure.
    pub first: Duration,
    /// No pause is longer.
    pub longest: Duration,
}

impl Backoff {
    /// The pause after a failure that follows so many others.
    pub fn pause(self, earlier_failures: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier_failures)).min(self.longest)
    }
}

#[test]
fn pauses_double_up_to_the_longest_however_many_failures_there_are() {
    let backoff = Backoff { first: Duration::from_secs(3), longest: Duration::from_secs(20) };
    let seconds = [0, 1, 2, 3, 64, u32::MAX].map(|failures| backoff.pause(failures).as_secs());
    assert_eq!(seconds, [3, 6, 12, 20, 20, 20]);
}
