//! Who sends each job, and when.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FIRST_OF_A_BURST: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrivals {
    /// So many jobs are under way, and the next is due when one has ended.
    InFlight(usize),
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
            Self::InFlight(_) => None,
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

/// How the jobs are divided among the tenants.
#[derive(Clone, Copy)]
pub enum Shares {
    /// The first sends this share, and the others take turns.
    First(f64),
    /// Each job's tenant is drawn, the Kth with a weight of 1/K to this power.
    Zipf(f64),
}

impl Shares {
    /// The tenant of each job.
    pub fn senders(self, jobs: usize, tenants: usize, seed: u64) -> Vec<usize> {
        match self {
            Self::First(share) => in_turn(jobs, tenants, share),
            Self::Zipf(power) => {
                let weights = WeightedIndex::new((1..=tenants).map(|k| (k as f64).powf(-power)));
                let weights = weights.expect("the first tenant's is 1");
                ChaCha8Rng::seed_from_u64(!seed).sample_iter(weights).take(jobs).collect()
            }
        }
    }
}

fn in_turn(jobs: usize, tenants: usize, share: f64) -> Vec<usize> {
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
        assert_eq!(in_turn(7, 3, 1.0 / 3.0), [0, 1, 2, 0, 1, 2, 0]);
        assert_eq!(in_turn(8, 4, 0.5), [0, 1, 0, 2, 0, 3, 0, 1]);
        assert_eq!(in_turn(3, 1, 0.5), [0, 0, 0]);

        let drawn = Shares::Zipf(1.0).senders(100_000, 64, 1);
        let sent_by = |tenant| drawn.iter().filter(|&&it| it == tenant).count();
        assert!((20_500..21_700).contains(&sent_by(0)) && (260..400).contains(&sent_by(63)));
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
        assert_eq!(Arrivals::InFlight(1).times(3, 1), None);
    }
}
