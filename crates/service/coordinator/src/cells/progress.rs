//! Whether a cell's jobs advance, and whether its last workers may go on to another cell.

use std::collections::BTreeSet;
use std::time::Duration;

use shardproof_protocol::Address;
use tokio::time::Instant;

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
pub(super) struct Advance {
    last: Reading,
    /// When something new was last asked, or there was nothing to ask.
    advanced: Instant,
    /// The count of ended runs as the turn began, and the time.
    turn: (u64, Instant),
}

impl Advance {
    pub fn new() -> Self {
        Self { last: Reading::default(), advanced: Instant::now(), turn: (0, Instant::now()) }
    }

    /// With the need comes whether the workers have had their turn at the cell's jobs.
    pub fn read(&mut self, now: Reading) -> (Need, bool) {
        if !now.has_jobs || now.asked > self.last.asked {
            self.advanced = Instant::now();
        }
        if self.last.ready.is_empty() && !now.ready.is_subset(&self.last.here) {
            self.turn = (self.last.ended, Instant::now());
        }
        let is_stalled = self.advanced.elapsed() > STALL;
        let need = match now.has_jobs {
            true if now.ready.is_empty() || is_stalled => Need::Starved,
            true => Need::Busy,
            false => Need::Idle,
        };
        // The scheduler may wait for more workers before it asks a newcomer.
        let is_stuck = is_stalled && now.owe_nothing && self.turn.1.elapsed() > STALL;
        let had_a_turn = now.ended > self.turn.0 || is_stuck;
        self.last = now;
        (need, had_a_turn)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn with_a_worker() -> Reading {
        let here = BTreeSet::from([Address::default()]);
        Reading { has_jobs: true, ready: here.clone(), here, owe_nothing: true, ..<_>::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cell_that_has_waited_long_tries_a_newcomer_before_it_sends_it_on() {
        let mut progress = Advance::new();
        progress.read(Reading { has_jobs: true, ..Reading::default() });
        sleep(2 * STALL).await;
        assert_eq!(progress.read(with_a_worker()), (Need::Starved, false));
        sleep(2 * STALL).await;
        assert_eq!(progress.read(with_a_worker()), (Need::Starved, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_was_late_does_not_begin_its_turn_again() {
        let (mut progress, ended) = (Advance::new(), Reading { ended: 1, ..with_a_worker() });
        assert_eq!(progress.read(with_a_worker()), (Need::Busy, false));
        progress.read(Reading { ready: BTreeSet::new(), ..ended.clone() });
        assert_eq!(progress.read(ended), (Need::Busy, true));
    }
}
