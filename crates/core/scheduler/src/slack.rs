//! Lateness that is no single worker's: the leader was slow to send or to read, or all are slow
//! alike. Hedging it would add to its cause, so every deadline is put off by it.

use alloc::vec::Vec;

use crate::{
    Time,
    tuning::{JITTER, MOST_SLACK},
};

/// So many of the latest answers are kept, and their median is taken after each eighth of them.
const ANSWERS: usize = 256;
/// Where the median answer waits in a queue, the last ones wait about so many times as long.
const TAIL: Time = 4;

#[derive(Default)]
pub struct Slack {
    overruns: Vec<Time>,
    answers: usize,
    median: Time,
    /// How late the leader has lately been for a plan, and when.
    lag: (Time, Time),
}

impl Slack {
    /// A proven worker's answer came so long after it was expected.
    pub fn answered(&mut self, overrun: Time) {
        self.overruns.resize(ANSWERS, 0);
        self.overruns[self.answers % ANSWERS] = overrun;
        self.answers += 1;
        if self.answers.is_multiple_of(ANSWERS / 8) {
            self.median = *self.overruns.clone().select_nth_unstable(ANSWERS / 2).1;
        }
    }

    pub fn lagged(&mut self, now: Time, lag: Time) {
        if lag > self.lag(now) {
            self.lag = (lag.min(MOST_SLACK), now);
        }
    }

    pub fn at(&self, now: Time) -> Time {
        ((TAIL * self.median).saturating_sub(JITTER) + self.lag(now)).min(MOST_SLACK)
    }

    fn lag(&self, now: Time) -> Time {
        self.lag.0.saturating_sub((now - self.lag.1) / 4)
    }
}
