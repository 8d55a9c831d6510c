//! Lateness that is no single worker's: the leader was slow to send or to read, or all are slow
//! alike, or now and then. Hedging it would add to its cause, and penalties for it would drive chunks
//! from their keys. So every deadline is put off by it. It takes half of the answers to show that.

use alloc::vec::Vec;

use crate::{
    Scheduler, Time,
    tuning::{JITTER, MOST_SLACK, STALL},
};

/// So many of the latest answers are kept, and their median is taken after each eighth of them.
const ANSWERS: usize = 256;
/// Where the median answer waits in a queue, the last ones wait about so many times as long.
const TAIL: Time = 4;
/// Where it is of a worker who has lately been late, the worst is about so many times as late.
const WORST: Time = 3;

#[derive(Default)]
pub struct Slack {
    /// What each of them calls for.
    needs: Vec<Time>,
    answers: usize,
    median: Time,
    /// How late the leader has lately been for a plan, and when.
    lag: (Time, Time),
}

impl Slack {
    /// A proven worker's answer came so long after it was expected, and it has `lately` been so late.
    pub fn answered(&mut self, overrun: Time, lately: Time) {
        self.needs.resize(ANSWERS, 0);
        self.needs[self.answers % ANSWERS] =
            (TAIL * overrun).saturating_sub(JITTER).max(WORST * lately);
        self.answers += 1;
        if self.answers.is_multiple_of(ANSWERS / 8) {
            self.median = *self.needs.clone().select_nth_unstable(ANSWERS / 2).1;
        }
    }

    pub fn lagged(&mut self, now: Time, lag: Time) {
        if lag > self.lag(now) {
            self.lag = (lag.min(MOST_SLACK), now);
        }
    }

    pub fn at(&self, now: Time) -> Time {
        (self.median + self.lag(now)).min(MOST_SLACK)
    }

    pub fn lag(&self, now: Time) -> Time {
        self.lag.0.saturating_sub((now - self.lag.1) / 4)
    }
}

impl Scheduler {
    /// The leader has stood still for so long, with orders unsent and answers unread. That time makes
    /// no request older, for placement or for the backstop.
    pub(crate) fn excuse(&mut self, lag: Time) {
        let beyond_slack = lag.saturating_sub(MOST_SLACK);
        self.fleet.workers.values_mut().for_each(|worker| worker.excuse(beyond_slack));
        // Some time must count, or a leader that kept standing still would find nothing overdue.
        let slots = self.runs.values_mut().flat_map(|run| run.slots.values_mut());
        slots.for_each(|slot| slot.since += lag - STALL);
    }
}
