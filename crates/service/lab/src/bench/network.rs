//! The machines and links that a local run imitates.

use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::cluster::{Access, Topology};

/// Each class of workers, after its share of the fleet.
const SPEEDS: [(f64, f64); 3] = [(0.5, 1.0), (0.35, 0.6), (0.15, 0.3)];
const LINKS: [(f64, Access); 3] =
    [(0.5, access(20_000, 500.0)), (0.3, access(80_000, 100.0)), (0.2, access(180_000, 500.0))];
/// The shortest round trip to a worker.
pub(super) const NEAREST: Duration = LINKS[0].1.round_trip;
const SERVERS: Access = access(250, 1000.0);
const TENANTS: Access = access(20_000, 1000.0);

const fn access(round_trip_us: u64, mbit_s: f64) -> Access {
    Access { round_trip: Duration::from_micros(round_trip_us), mbit_s }
}

/// What lies between the processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Network {
    /// Workers of three speeds, 20 to 180 ms away, with a limit on every link.
    #[default]
    Internet,
    /// Nothing: equal workers, no delays and no limits.
    Loopback,
    /// Whatever connects the machines of --join.
    #[value(skip)]
    Real,
}

/// The links of a fleet on the internet. A seat has the bandwidth of all its workers.
pub(super) fn topology(seats: usize, workers_each: usize) -> Topology {
    let links =
        LINKS.map(|(share, it)| (share, Access { mbit_s: it.mbit_s * workers_each as f64, ..it }));
    Topology { servers: SERVERS, tenants: TENANTS, workers: deal(&links, seats) }
}

/// The speed of each seat on the internet. Every distance gets its share of each speed.
pub(super) fn speeds(workers: usize) -> Vec<f64> {
    let links = deal(&LINKS, workers);
    let mut seats: Vec<_> = (0..workers).collect();
    seats.sort_by_key(|&seat| links[seat].round_trip);
    let mut speeds = vec![0.0; workers];
    seats.into_iter().zip(deal(&SPEEDS, workers)).for_each(|(seat, speed)| speeds[seat] = speed);
    speeds
}

/// Each seat goes to the class that is furthest below its share, so any first few seats are a fair
/// sample. Attackers take the first seats.
fn deal<T: Copy>(classes: &[(f64, T); 3], seats: usize) -> Vec<T> {
    let mut owed = [0.0f64; 3];
    let next = |_| {
        owed.iter_mut().zip(classes).for_each(|(owed, (share, _))| *owed += share);
        let class = (0..3).max_by(|&a, &b| owed[a].total_cmp(&owed[b])).expect("three classes");
        owed[class] -= 1.0;
        classes[class].1
    };
    (0..seats).map(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_get_their_shares_whatever_the_distance() {
        let fleet: Vec<_> = topology(200, 1).workers.into_iter().zip(speeds(200)).collect();
        for (link_share, link) in LINKS {
            for (speed_share, speed) in SPEEDS {
                let count = fleet.iter().filter(|&&worker| worker == (link, speed)).count();
                assert!((count as f64 - 200.0 * link_share * speed_share).abs() < 1.0);
            }
        }
    }
}
