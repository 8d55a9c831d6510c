//! Answers as late as it can without losing the work. It cannot see the deadline, so it feels for
//! it: later each time, until a request is cancelled.

use std::collections::BTreeMap;
use std::time::Duration;

use shardproof_prover::Step;

const LONGEST: Duration = Duration::from_secs(10);

/// For each step, the time from request to reply that it aims for.
#[derive(Default)]
pub(super) struct Nerve(BTreeMap<Step, Duration>);

impl Nerve {
    /// How long to hold a reply that is ready `elapsed` after its request came.
    pub fn hold(&mut self, step: Step, elapsed: Duration) -> Duration {
        let aim = self.0.entry(step).or_insert(elapsed);
        *aim = (aim.mul_f64(1.2) + Duration::from_millis(1)).min(LONGEST);
        aim.saturating_sub(elapsed)
    }

    pub fn overdid_it(&mut self, step: Step, elapsed: Duration) {
        self.0.insert(step, elapsed.mul_f64(0.6));
    }
}
