//! What the leader's core thread costs in a model. It follows from counts, so a seed still replays.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// For each report, call of the API or result of a task. journal/market-rig.md has the fit.
const A_CALL: Duration = Duration::from_micros(6);
/// For each worker, run or request that the scheduler looks at.
const NANOSECONDS_A_UNIT: u64 = 150;

/// The account of one life of a coordinator.
#[derive(Debug)]
pub struct Charge {
    /// The scheduler's count, when it was last read.
    work: u64,
    owed: Duration,
    /// The milliseconds that all leaders have spent.
    total: Arc<AtomicU64>,
}

impl Charge {
    pub fn new(total: Arc<AtomicU64>) -> Self {
        Self { work: 0, owed: Duration::ZERO, total }
    }

    /// Each term's scheduler counts from zero.
    pub fn planned(&mut self, work: u64) {
        let units = work.checked_sub(std::mem::replace(&mut self.work, work)).unwrap_or(work);
        self.owed += Duration::from_nanos(units * NANOSECONDS_A_UNIT);
    }

    /// Timers count whole milliseconds, so the rest is carried over to later steps.
    pub fn settle(&mut self, calls: usize) -> Option<Duration> {
        self.owed += A_CALL * calls as u32;
        let due = self.owed.as_millis() as u64;
        self.owed -= Duration::from_millis(due);
        self.total.fetch_add(due, Relaxed);
        (due > 0).then(|| Duration::from_millis(due))
    }
}
