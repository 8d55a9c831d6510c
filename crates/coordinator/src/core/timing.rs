//! What the fleet's own timings say about how long a request should take.
//!
//! A request takes its step's usual time, times the worker's *slowness*, plus the worker's round
//! trip and its habitual *stall*. All are medians of a few recent samples, so that one hiccup
//! changes nothing and a habit shows after two.

use std::collections::{BTreeMap, VecDeque};

use shardproof_circuit::Digest;
use shardproof_prover::Query;

use super::{SECOND, Time};

/// The latest `N` samples.
#[derive(Clone, Default)]
pub struct Recent<const N: usize> {
    samples: VecDeque<u64>,
    median: Option<u64>,
    upper_quartile: u64,
}

impl<const N: usize> Recent<N> {
    /// As if every sample so far had been `usual`.
    pub fn of(usual: u64) -> Self {
        Self { samples: [usual; N].into(), median: Some(usual), upper_quartile: usual }
    }

    pub fn add(&mut self, sample: u64) {
        if self.samples.len() == N {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        let mut sorted: Vec<_> = self.samples.iter().copied().collect();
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
    pub circuit: Digest,
    step: shardproof_prover::Step,
    /// Variables already bound.
    depth: usize,
    log_chunk: u8,
}

impl Kind {
    pub fn of(circuit: Digest, log_chunk: u8, query: &Query) -> Self {
        let depth = match query {
            Query::Rounds { r, .. } => r.len(),

            _ => 0,
        };
        Self { circuit, step: query.step(), depth, log_chunk }
    }
}

/// The time that a worker of median speed needs, with everything at hand.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub usual: Time,
    /// By how much ordinary requests overrun what was expected of them. A quarter of the fleet
    /// cannot stretch it.
    pub noise: Time,
    /// False while `usual` is only a guess from the number of rows.
    pub measured: bool,
}

impl Cost {
    /// How long to wait for work that should take `expected`, before it counts as late.
    pub fn allow(&self, expected: Time) -> Time {
        if self.measured { expected + 3 * self.noise } else { 10 * expected + SECOND }
    }
}

#[derive(Default)]
pub struct Costs {
    work: BTreeMap<Kind, Recent<21>>,
    overrun: BTreeMap<Kind, Recent<32>>,
}

impl Costs {
    pub fn add(&mut self, kind: Kind, took: Time) {
        self.work.entry(kind).or_default().add(took);
    }

    pub fn add_overrun(&mut self, kind: Kind, overrun: Time) {
        self.overrun.entry(kind).or_default().add(overrun);
    }

    pub fn of(&self, kind: Kind) -> Cost {
        use shardproof_prover::Step::{Helper, Open, Rounds, Table, Wires};
        let nanoseconds_a_row: u64 = match kind.step {
            Wires => 3000,
            Helper | Open => 1200,
            Rounds => 400 >> kind.depth.min(8),
            Table => 2,
        };
        let measured = self.work.get(&kind).and_then(Recent::median);
        let guess = (nanoseconds_a_row << kind.log_chunk) / 1000;
        let noise = self.overrun.get(&kind).map_or(0, |overrun| overrun.upper_quartile);
        Cost { usual: measured.unwrap_or(guess).max(1), noise, measured: measured.is_some() }
    }
}

/// Slowness is in thousandths of the fleet's median.
const USUAL: u64 = 1000;
/// A worker that is given nothing is given the benefit of the doubt at this rate.
const HALF_LIFE: Time = 8 * SECOND;

fn forgiven(excess: u64, age: Time) -> u64 {
    excess >> (age / HALF_LIFE).min(63)
}

pub struct Pace {
    slowness: Recent<5>,
    stall: Recent<3>,
    round_trip: Recent<8>,
    pub link_bytes_per_s: Option<u64>,
    speed_sampled: Time,
    stall_sampled: Time,
}

impl Pace {
    pub fn new(now: Time) -> Self {
        let (slowness, stall) = (Recent::of(USUAL), Recent::of(0));
        Self {
            slowness,
            stall,
            round_trip: Recent::default(),
            link_bytes_per_s: None,
            speed_sampled: now,
            stall_sampled: now,
        }
    }

    /// Instant garbage is fast, so only a `proven` worker is believed to be above the median.
    pub fn slowness(&self, now: Time, proven: bool) -> f64 {
        let measured = self.slowness.median().unwrap_or(USUAL);
        let slowness = match measured.checked_sub(USUAL) {
            Some(excess) => USUAL + forgiven(excess, now - self.speed_sampled),
            None if proven => measured.max(1),
            None => USUAL,
        };
        slowness as f64 / USUAL as f64
    }

    pub fn stall(&self, now: Time) -> Time {
        forgiven(self.stall.median().unwrap_or(0), now - self.stall_sampled)
    }

    /// The least of the recent ones: the rest is queueing.
    pub fn round_trip(&self) -> Time {
        self.round_trip.least().unwrap_or(0)
    }

    pub fn add_round_trip(&mut self, took: Time) {
        self.round_trip.add(took);
    }

    /// Replies that were bunched on their way look impossibly fast, hence the limit.
    pub fn add_speed(&mut self, now: Time, took: Time, usual: Time, threads: u32) {
        self.speed_sampled = now;
        self.slowness.add((took * USUAL / usual).max(USUAL / 3 / u64::from(threads)));
    }

    /// One hiccup delays all that was sent before it ended, and counts once.
    pub fn add_stall(&mut self, now: Time, sent: Time, stall: Time) {
        if sent >= self.stall_sampled {
            self.stall_sampled = now;
            self.stall.add(stall);
        }
    }
}
