//! What the leader has seen of one worker. It may count against the worker without limit, and for
//! it only as far as verified proofs bear it out.

use std::collections::VecDeque;

use shardproof_protocol::Id;

use super::tuning::{FASTEST, HALF_LIFE, LONGEST_PENALTY, SILENCE, SLOWEST};
use crate::time::Time;

#[derive(Default)]
pub struct Reputation {
    /// Its latest heavy steps, as multiples of the usual time.
    slowness: VecDeque<f64>,
    timed_at: Time,
    /// The speed that it has shown in verified proofs, if that is above the usual.
    verified_speed: f64,
    round_trips: VecDeque<Time>,
    /// Spells of lateness since it last did a heavy step on time.
    misses: u32,
    missed_at: Time,
    /// How late it has been, until when that counts, and for which runs if it was the first time.
    penalty: Time,
    penalized_until: Time,
    let_down: Vec<Id>,
}

fn remember<T>(latest: &mut VecDeque<T>, most: usize, sample: T) {
    latest.drain(..(latest.len() + 1).saturating_sub(most));
    latest.push_back(sample);
}

impl Reputation {
    /// The lower median, so that one hiccup or download is not taken for a slow processor.
    fn measured_slowness(&self) -> f64 {
        let mut sorted = Vec::from(self.slowness.clone());
        sorted.sort_unstable_by(f64::total_cmp);
        sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or(1.0)
    }

    /// Instant garbage is fast, so only verified speed is believed.
    pub fn slowness(&self, now: Time) -> f64 {
        match self.measured_slowness() {
            slow if slow > 1.0 => {
                1.0 + (slow - 1.0) * 0.5f64.powf(((now - self.timed_at) / HALF_LIFE) as f64)
            }
            fast => fast.max(1.0 / self.verified_speed.max(1.0)),
        }
    }

    pub fn timed(&mut self, now: Time, slowness: f64) {
        self.timed_at = now;
        remember(&mut self.slowness, 5, slowness.min(SLOWEST));
    }

    /// Its answers went into a verified proof.
    pub fn verified(&mut self) {
        let most = (2.0 * self.verified_speed.max(1.0)).min(FASTEST);
        self.verified_speed = (1.0 / self.measured_slowness()).min(most);
    }

    /// It did a heavy step on time.
    pub fn kept_its_word(&mut self) {
        self.misses = 0;
    }

    /// The least of the recent ones: the rest is queueing.
    pub fn round_trip(&self) -> Time {
        self.round_trips.iter().copied().min().unwrap_or(0)
    }

    pub fn pinged(&mut self, took: Time) {
        remember(&mut self.round_trips, 8, took.min(SILENCE));
    }

    /// A request of `run` is late by `lateness`. One spell delays all that was sent before it, and
    /// counts once.
    pub fn missed(&mut self, now: Time, run: Id, sent: Time, lateness: Time) {
        if now >= self.penalized_until {
            (self.penalty, self.let_down) = (0, Vec::new());
        }
        if sent >= self.missed_at {
            (self.misses, self.missed_at) = ((self.misses + 1).min(16), now);
        }
        if self.misses <= 1 && !self.let_down.contains(&run) {
            self.let_down.push(run);
        }
        self.penalty = self.penalty.max(lateness.min(LONGEST_PENALTY));
        let doublings = self.misses.saturating_sub(1);
        self.penalized_until = now + (self.penalty << doublings).min(LONGEST_PENALTY);
    }

    pub fn is_penalized(&self, now: Time) -> bool {
        now < self.penalized_until
    }

    /// The delay that `run` should expect of it. It is a price and not a ban, so a
    /// fleet that is late as a whole is still used as a whole. It never lengthens a deadline.
    pub fn penalty(&self, now: Time, run: Id) -> Time {
        let counts = self.misses > 1 || self.let_down.contains(&run);
        if self.is_penalized(now) && counts { self.penalty } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    #[test]
    fn a_habit_of_stalling_is_forgiven_later_after_each_relapse_and_sooner_for_punctual_work() {
        let (mut worker, mut now) = (Reputation::default(), 0);
        let mut shunned_for = |worker: &mut Reputation| {
            worker.missed(now + SECOND, Id::default(), now, SECOND);
            now += SECOND;
            let seconds = (0..).take_while(|s| worker.is_penalized(now + s * SECOND)).count();
            now += seconds as Time * SECOND;
            seconds
        };
        assert_eq!([(); 8].map(|()| shunned_for(&mut worker)), [1, 2, 4, 8, 16, 32, 60, 60]);
        worker.kept_its_word();
        assert_eq!(shunned_for(&mut worker), 1);
    }

    #[test]
    fn speed_is_credited_only_as_proofs_verify_and_only_to_a_cap() {
        let mut worker = Reputation::default();
        worker.timed(0, 0.0);
        let speeds = [(); 7].map(|()| {
            let speed = 1.0 / worker.slowness(0);
            worker.verified();
            speed
        });
        assert_eq!(speeds, [1.0, 2.0, 4.0, 8.0, 16.0, 16.0, 16.0]);
    }
}
