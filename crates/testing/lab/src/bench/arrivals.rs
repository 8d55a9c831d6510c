//! Who sends each job, and when.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FIRST_OF_A_BURST: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrivals {
    /// Each job is due when the one before has ended.
    OneAtATime,
    Backlog,
    /// A backlog whose first job comes a little after the others.
    Burst,
    /// Jobs a second.
    Even(f64),
    Poisson(f64),
}

impl Arrivals {
    /// When each job is due, counted from the start. `None` if that depends on the service.
    pub fn times(self, jobs: usize, seed: u64) -> Option<Vec<Duration>> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut gap = || match self {
            Self::OneAtATime => None,
            Self::Backlog | Self::Burst => Some(0.0),
            Self::Even(rate) => Some(1.0 / rate),
            Self::Poisson(rate) => Some(-(1.0 - rng.random::<f64>()).ln() / rate),
        };
        let mut next = Duration::ZERO;
        let due = |_| {
            let after = next + Duration::from_secs_f64(gap()?);
            Some(std::mem::replace(&mut next, after))
        };
        let mut times = (0..jobs).map(due).collect::<Option<Vec<_>>>()?;
        if let (Self::Burst, [first, ..]) = (self, &mut times[..]) {
            *first = FIRST_OF_A_BURST;
        }
        Some(times)
    }
}

/// What each job would take in a first-come queue that serves `capacity` jobs a second: its wait,
/// and then `alone_s`. `due_s` is in rising order.
pub fn ideal_latencies(due_s: impl Iterator<Item = f64>, capacity: f64, alone_s: f64) -> Vec<f64> {
    let serve = |free: &mut f64, due: f64| {
        let start = free.max(due);
        *free = start + 1.0 / capacity;
        Some(start - due + alone_s)
    };
    due_s.scan(0.0, serve).collect()
}

/// The tenant of each job. The first sends the share `skew`, and the others take turns.
pub fn senders(jobs: usize, tenants: usize, skew: Option<f64>) -> Vec<usize> {
    let share = skew.unwrap_or(1.0 / tenants as f64);
    let mut others = (1..tenants).cycle();
    let sent_by_first = |jobs: usize| (jobs as f64 * share - 1e-9).ceil();
    let sender = |job| match sent_by_first(job + 1) > sent_by_first(job) {
        true => 0,
        false => others.next().unwrap_or(0),
    };
    (0..jobs).map(sender).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_get_their_shares() {
        assert_eq!(senders(7, 3, None), [0, 1, 2, 0, 1, 2, 0]);
        assert_eq!(senders(8, 4, Some(0.5)), [0, 1, 0, 2, 0, 3, 0, 1]);
        assert_eq!(senders(3, 1, Some(0.5)), [0, 0, 0]);
    }

    #[test]
    fn the_ideal_queue_makes_only_a_burst_wait() {
        let latencies = ideal_latencies([0.0, 0.0, 0.25, 9.0].into_iter(), 2.0, 3.0);
        assert_eq!(latencies, [3.0, 3.5, 3.75, 3.0]);
    }

    #[test]
    fn arrivals_keep_their_rate() {
        let last = |arrivals: Arrivals| arrivals.times(10_001, 1).unwrap()[10_000].as_secs_f64();
        assert_eq!(last(Arrivals::Even(4.0)), 2500.0);
        assert!((last(Arrivals::Poisson(4.0)) - 2500.0).abs() < 100.0);
        assert_eq!(Arrivals::OneAtATime.times(3, 1), None);
    }
}
