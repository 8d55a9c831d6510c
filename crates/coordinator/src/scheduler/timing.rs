//! What the fleet's own timings say about how long a request should take.
//!
//! A request takes its step's usual time, times the worker's *slowness*, plus the worker's round
//! trip and its habitual *stall*. A worker says how long it computed, which tells a slow processor
//! from a download or a delay. A false figure gains it a factor of two at most: the rest is stall.

use std::collections::{BTreeMap, VecDeque};

use shardproof_circuit::Digest;

use crate::time::{SECOND, Time};

/// The latest `N` samples.
#[derive(Clone, Default)]
pub struct Recent<const N: usize> {
    samples: VecDeque<u64>,
    median: Option<u64>,
    upper_quartile: u64,
}

impl<const N: usize> Recent<N> {
    pub fn add(&mut self, sample: u64) {
        if self.samples.len() == N {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        let sorted = &mut [0; N][..self.samples.len()];
        sorted.iter_mut().zip(&self.samples).for_each(|(to, from)| *to = *from);
        sorted.sort_unstable();
        self.median = Some(sorted[sorted.len() / 2]);
        self.upper_quartile = sorted[sorted.len() * 3 / 4];
    }

    pub fn median(&self) -> Option<u64> {
        self.median
    }

    pub fn least(&self) -> Option<u64> {
        self.samples.iter().copied().min()
    }
}

/// Requests of one kind cost an honest worker about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub cut: Digest,
    pub barrier: usize,
    pub estimate: Time,
    pub heavy: bool,
}

/// The time that a worker of median speed needs, with everything at hand.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub usual: Time,
    /// By how much ordinary requests overrun what was expected of them. A quarter of the fleet
    /// cannot stretch it.
    pub noise: Time,
    /// False while `usual` is only the plan's estimate.
    pub measured: bool,
}

impl Cost {
    /// How long to wait for work that should take `expected`, before it counts as late.
    pub fn allow(&self, expected: Time) -> Time {
        if self.measured { expected + 3 * self.noise } else { 10 * expected + SECOND }
    }
}

/// What a request needs before its own work, if the worker does not have the chunk in hand.
#[derive(Clone, Copy)]
pub struct Preparation {
    pub fetch: Time,
    /// Decoding and rebuilding, at the median speed.
    pub rebuild: Time,
}

#[derive(Default)]
struct Samples {
    work: Recent<21>,
    overrun: Recent<32>,
}

#[derive(Default)]
pub struct Costs(BTreeMap<Kind, Samples>);

impl Costs {
    pub fn add(&mut self, kind: Kind, worked: Time) {
        self.0.entry(kind).or_default().work.add(worked);
    }

    pub fn add_overrun(&mut self, kind: Kind, overrun: Time) {
        self.0.entry(kind).or_default().overrun.add(overrun);
    }

    pub fn of(&self, kind: Kind) -> Cost {
        let samples = self.0.get(&kind);
        let measured = samples.and_then(|samples| samples.work.median());
        let noise = samples.map_or(0, |samples| samples.overrun.upper_quartile);
        Cost {
            usual: measured.unwrap_or(kind.estimate).max(1),
            noise,
            measured: measured.is_some(),
        }
    }
}

/// Slowness is in thousandths of the fleet's median.
const USUAL: u64 = 1000;
/// A step's first answer may be instant garbage, beside which anybody is endlessly slow.
const SLOWEST: u64 = 32 * USUAL;
/// A slow worker that is given nothing is given the benefit of the doubt at this rate.
const HALF_LIFE: Time = 8 * SECOND;
/// A stall counts two strikes, and a prompt answer takes one off. This many are a habit.
const HABIT: u32 = 3;
const MOST_STRIKES: u32 = 24;
const LONGEST_GRUDGE: Time = 60 * SECOND;

#[derive(Default)]
pub struct Performance {
    slowness: Recent<5>,
    speed_sampled: Time,
    /// The latest, and how often there have been such.
    stall: Time,
    strikes: u32,
    stall_sampled: Time,
    round_trip: Recent<8>,
    pub link_bytes_per_s: Option<u64>,
    /// When it would have finished what it has answered, at the speed that it is believed to have.
    /// It is not taken for free before, or instant garbage would win all the work.
    pub earned: Time,
}

impl Performance {
    /// Instant garbage is fast, so only a `proven` worker is believed to be above the median.
    pub fn slowness(&self, now: Time, proven: bool) -> f64 {
        let measured = self.slowness.median().unwrap_or(USUAL);
        let slowness = match measured.checked_sub(USUAL) {
            Some(excess) => USUAL + (excess >> ((now - self.speed_sampled) / HALF_LIFE).min(63)),
            None if proven => measured.max(1),
            None => USUAL,
        };
        slowness as f64 / USUAL as f64
    }

    /// A worker that is shunned cannot show that it has mended, so it is tried again: soon at
    /// first, and half as often after each relapse.
    pub fn stall(&self, now: Time) -> Time {
        let Some(relapses) = self.strikes.checked_sub(HABIT).map(|over| over / 2) else { return 0 };
        let grudge = (self.stall << relapses).min(LONGEST_GRUDGE);
        if now < self.stall_sampled + grudge { self.stall } else { 0 }
    }

    /// The least of the recent ones: the rest is queueing.
    pub fn round_trip(&self) -> Time {
        self.round_trip.least().unwrap_or(0)
    }

    pub fn add_round_trip(&mut self, took: Time) {
        self.round_trip.add(took);
    }

    /// No processor is believed to be over three times the median.
    pub fn add_speed(&mut self, now: Time, worked: Time, usual: Time, threads: u32) {
        self.speed_sampled = now;
        self.slowness.add((worked * USUAL / usual).clamp(USUAL / 3 / u64::from(threads), SLOWEST));
    }

    /// One hiccup delays all that was sent before it ended, and counts once.
    pub fn add_stall(&mut self, now: Time, sent: Time, stall: Time) {
        if sent >= self.stall_sampled {
            (self.stall, self.stall_sampled) = (stall, now);
            self.strikes = (self.strikes + 2).min(MOST_STRIKES);
        }
    }

    pub fn add_prompt_answer(&mut self) {
        self.strikes = self.strikes.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_habit_of_stalling_is_forgiven_later_after_each_relapse_and_at_once_when_it_ends() {
        let (mut worker, mut now) = (Performance::default(), 0);
        let mut shunned_for = Vec::new();
        for _ in 0..9 {
            worker.add_stall(now + SECOND, now, SECOND);
            now += SECOND;
            let seconds = (0..).take_while(|later| worker.stall(now + later * SECOND) > 0).count();
            shunned_for.push(seconds);
            now += seconds as Time * SECOND;
        }
        assert_eq!(shunned_for, [0, 1, 2, 4, 8, 16, 32, 60, 60]);
        worker.add_prompt_answer();
        assert_eq!(worker.stall(now), 0);
    }
}
