//! What goes wrong, and how long things take.

use anyhow::Result;
use rand::{Rng, RngExt};

use super::{MILLISECOND, SECOND, Time, World};

/// Each seed has its own mix, so that rare faults are sometimes the only ones.
pub struct Weather {
    pub until: Time,
    mean_gap: Time,
    weights: [u32; 7],
    /// The chance that a message is held up, or that a call to a store fails.
    mishaps: f64,
    pub latency: Time,
}

impl Weather {
    /// No faults, and stores that answer in about ten milliseconds.
    pub fn calm() -> Self {
        Self { until: 0, mean_gap: 0, weights: [0; 7], mishaps: 0.0, latency: 4 * MILLISECOND }
    }

    /// The same with a fault of one process every other second.
    pub fn stormy(until: Time) -> Self {
        Self { until, mean_gap: 2 * SECOND, weights: [1, 1, 1, 2, 2, 2, 0], ..Self::calm() }
    }

    /// It lasts so much longer, and its faults are so many times as far apart.
    pub fn stretch(&mut self, longer: Time, times: u64) {
        (self.until, self.mean_gap) = (self.until + longer, self.mean_gap * times);
    }

    pub fn draw(rng: &mut impl Rng) -> Self {
        let mut weights = [0; 7].map(|_| rng.random_range(0..4u32).pow(2));
        weights[0] += 1;
        Self {
            until: rng.random_range(SECOND..12 * SECOND),
            mean_gap: rng.random_range(80 * MILLISECOND..SECOND),
            weights,
            mishaps: [0.0, 0.01, 0.05][rng.random_range(0..3)],
            latency: [200, 5 * MILLISECOND, 40 * MILLISECOND][rng.random_range(0..3)],
        }
    }
}

impl World {
    pub(super) fn is_calm(&self) -> bool {
        self.now >= self.weather.until
    }

    pub(super) fn mishap(&mut self) -> bool {
        !self.is_calm() && self.rng.random_bool(self.weather.mishaps)
    }

    /// One way over a network. A lost packet shows as a long delay.
    pub(super) fn delay(&mut self) -> Time {
        let usual = self.rng.random_range(self.weather.latency / 2..self.weather.latency * 2);
        if self.mishap() { usual + self.rng.random_range(0..SECOND) } else { usual }
    }

    pub(super) fn strike(&mut self) -> Result<()> {
        if self.is_calm() {
            return Ok(());
        }
        self.tally.faults += 1;
        let mut ticket = self.rng.random_range(0..self.weather.weights.iter().sum());
        let kind = self.weather.weights.iter().position(|&weight| {
            let found = ticket < weight;
            ticket = ticket.saturating_sub(weight);
            found
        });
        let cell = self.any_cell();
        let (leader, worker) =
            (self.cells[cell].metadata.leader, self.rng.random_range(0..self.fleet.len()));
        let spell = self.rng.random_range(10 * MILLISECOND..3 * SECOND);
        match kind.expect("the ticket is below the sum") {
            0 => self.crash_coordinator(leader),
            1 => self.freeze_coordinator(leader, spell),
            2 => self.cut_coordinator(leader, spell),
            3 => self.crash_worker(worker, spell),
            4 => self.freeze_worker(worker, spell),
            5 => self.cut_worker(worker, spell),
            _ => {
                (0..self.coordinators.len()).for_each(|seat| self.crash_coordinator(seat));
                (0..self.fleet.len()).for_each(|worker| self.crash_worker(worker, spell));
            }
        }
        let gap = self.rng.random_range(0..2 * self.weather.mean_gap);
        self.after(gap, Self::strike);
        Ok(())
    }
}
