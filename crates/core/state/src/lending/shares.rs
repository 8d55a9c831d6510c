//! Each cell's share of the fleet.
//!
//! The fleet is poured out in rounds, each on top of the last: for reservations, for what is wanted, for
//! comfort, by habit, and evenly. The second is fair between tenants, so a cell that
//! asks for everything takes only what the others do not need.

use super::demand::Demand;

/// An idle cell keeps so much of an even share, for the first steps of its next job.
const FLOOR: f64 = 1.0 / 8.0;
/// Barriers leave even a full cell's cores idle for about a fifth of the time, so it needs so many
/// times the cores that it wants. See journal/bugs/backlog-slows-another-cell.md.
const ENOUGH: f64 = 1.25;
/// With so many times the cores that it wants, a cell's jobs seldom queue.
pub(super) const AMPLE: f64 = 2.0;
/// Habits that are far below this many cores count as equal.
const LEAST_HABIT: f64 = 0.005;
/// Even a cheap job may have so many chunks.
const LEAST_WIDTH: f64 = 64.0;

/// The fraction of a fleet of so many `cores` that each cell should have.
pub(super) fn shares(demands: &[Demand], cores: f64) -> Vec<f64> {
    let floor = FLOOR * cores / demands.len() as f64;
    let mut shares = vec![floor; demands.len()];
    let mut round = |weight_and_most: &dyn Fn(&Demand) -> (f64, f64)| {
        pour(&mut shares, &Vec::from_iter(demands.iter().map(weight_and_most)), cores)
    };
    round(&|it| (it.reserved, (it.reserved * cores).min(AMPLE * it.wanted)));
    round(&|it| (f64::from(it.tenants.max(1)), ENOUGH * it.wanted));
    round(&|it| (it.wanted, AMPLE * it.wanted));
    round(&|it| (it.habit + LEAST_HABIT, it.width.max(LEAST_WIDTH).max(2.0 * AMPLE * it.habit)));
    // No cell has a use for these. If they followed the load, each cell would keep losing its keys.
    round(&|_| (1.0, cores));
    shares.into_iter().map(|share| share / cores).collect()
}

/// Raises each share to `level × weight`, but not beyond its most, at the highest level that
/// `cores` suffice for.
fn pour(shares: &mut [f64], weights_and_mosts: &[(f64, f64)], cores: f64) {
    let raised =
        |share: f64, (weight, most): (f64, f64), level: f64| share.max((level * weight).min(most));
    let (mut low, mut high) = (0.0, 1e12);
    for _ in 0..80 {
        let level = f64::midpoint(low, high);
        let sum: f64 =
            shares.iter().zip(weights_and_mosts).map(|(a, b)| raised(*a, *b, level)).sum();
        if sum <= cores { low = level } else { high = level }
    }
    shares.iter_mut().zip(weights_and_mosts).for_each(|(a, b)| *a = raised(*a, *b, low));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wanting(wanted: f64) -> Demand {
        Demand { wanted, habit: wanted, width: 160.0, tenants: 1, reserved: 0.0 }
    }

    fn of_160(demands: [Demand; 4]) -> Vec<u32> {
        shares(&demands, 160.0).into_iter().map(|it| (160.0 * it).round() as u32).collect()
    }

    #[test]
    fn workers_go_where_the_work_is_and_an_idle_cell_keeps_a_few() {
        assert_eq!(of_160([Demand::default(); 4]), [40; 4]);
        assert_eq!(of_160([70.0, 10.0, 10.0, 10.0].map(wanting)), [112, 16, 16, 16]);
        assert_eq!(of_160([3.0, 0.0, 0.0, 0.0].map(wanting)), [145, 5, 5, 5]);
    }

    #[test]
    fn a_fleet_with_cores_to_spare_does_not_follow_every_job() {
        let narrow = |wanted, habit| Demand { habit, width: 70.0, ..wanting(wanted) };
        let first_job = [3.0, 0.0, 0.0, 0.0].map(|it| narrow(it, it / 60.0));
        let uneven = [60.0, 20.0, 45.0, 30.0].map(|it| narrow(it, it / 2.0));
        for demands in [first_job, uneven] {
            assert!(shares(&demands, 640.0).iter().all(|it| (640.0 * it).round() == 160.0));
        }
    }

    #[test]
    fn a_cell_that_asks_for_everything_takes_nothing_that_another_is_due() {
        assert_eq!(of_160([1e9, 24.0, 8.0, 0.0].map(wanting)), [115, 30, 10, 5]);
        assert_eq!(of_160([1e9, 72.0, 40.0, 8.0].map(wanting)), [50, 50, 50, 10]);
    }

    #[test]
    fn a_full_fleet_is_shared_by_tenants_and_reservations() {
        let hog = wanting(1e9);
        assert_eq!(of_160([Demand { tenants: 5, ..hog }, hog, hog, hog]), [100, 20, 20, 20]);
        let reserved = |it| Demand { reserved: 0.625, ..it };
        assert_eq!(of_160([reserved(hog), hog, hog, hog]), [100, 20, 20, 20]);
        assert_eq!(of_160([reserved(wanting(5.0)), hog, hog, hog]), [10, 50, 50, 50]);
    }
}
