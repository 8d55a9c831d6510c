//! Whether a cell's jobs advance, and whether its last workers may go on to another cell.

use std::collections::BTreeSet;
use std::time::Duration;

use shardproof_protocol::Address;

use super::plan::Need;

/// Jobs that ask for nothing new for so long may have only workers that will never answer.
const STALL: Duration = Duration::from_secs(10);

/// One look at the cell.
#[derive(Clone, Default)]
pub(super) struct Reading {
    pub has_jobs: bool,
    /// The counts of first requests and of ended runs.
    pub asked: u64,
    pub ended: u64,
    /// The workers that are connected, and are not being sent away.
    pub here: BTreeSet<Address>,
    /// The responsive among them, and whether those are all idle.
    pub ready: BTreeSet<Address>,
    pub owe_nothing: bool,
}

/// A *turn* begins when a worker comes to a cell that has no responsive one.
#[derive(Default)]
pub(super) struct Advance {
    last: Reading,
    /// When something new was last asked, or there was nothing to ask.
    advanced: Duration,
    /// The count of ended runs as the turn began, and the time.
    turn: (u64, Duration),
}

impl Advance {
    /// With the need comes whether the workers have had their turn at the cell's jobs.
    pub fn read(&mut self, time: Duration, now: Reading) -> (Need, bool) {
        if !now.has_jobs || now.asked > self.last.asked {
            self.advanced = time;
        }
        if self.last.ready.is_empty() && !now.ready.is_subset(&self.last.here) {
            self.turn = (self.last.ended, time);
        }
        let is_stalled = time - self.advanced > STALL;
        let need = match now.has_jobs {
            true if now.ready.is_empty() || is_stalled => Need::Starved,
            true => Need::Busy,
            false => Need::Idle,
        };
        // The scheduler may wait for more workers before it asks a newcomer.
        let is_stuck = is_stalled && now.owe_nothing && time - self.turn.1 > STALL;
        let had_a_turn = now.ended > self.turn.0 || is_stuck;
        self.last = now;
        (need, had_a_turn)
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    fn with_a_worker() -> Reading {
        let here = BTreeSet::from([Address::default()]);
        Reading { has_jobs: true, ready: here.clone(), here, owe_nothing: true, ..<_>::default() }
    }

    #[test]
    fn a_cell_that_has_waited_long_tries_a_newcomer_before_it_sends_it_on() {
        let mut progress = Advance::default();
        progress.read(Duration::ZERO, Reading { has_jobs: true, ..Reading::default() });
        assert_eq!(progress.read(2 * STALL, with_a_worker()), (Need::Starved, false));
        assert_eq!(progress.read(4 * STALL, with_a_worker()), (Need::Starved, true));
    }

    #[test]
    fn a_worker_that_was_late_does_not_begin_its_turn_again() {
        let (mut progress, ended) = (Advance::default(), Reading { ended: 1, ..with_a_worker() });
        assert_eq!(progress.read(Duration::ZERO, with_a_worker()), (Need::Busy, false));
        progress.read(Duration::ZERO, Reading { ready: BTreeSet::new(), ..ended.clone() });
        assert_eq!(progress.read(Duration::ZERO, ended), (Need::Busy, true));
    }
}
