//! When each job is expected to end: after the work of earlier turns, at the pace that the line has
//! lately had, and after its own barriers. It allows for no fault, and for no job that is yet to come.

use alloc::vec::Vec;

use shardproof_accountable::Id;

use crate::{Scheduler, Time, runs::Run, tuning::PACE_PERIOD};

/// Work is in the time of the usual worker.
#[derive(Default)]
pub struct Pace {
    /// What has been answered of runs in the line since the last census.
    pub answered: Time,
    /// Fading sums over the time in which jobs waited: that, and what the fleet's speed promised.
    got: f64,
    promised: f64,
    /// The usual time from a barrier's last answer until the next is asked.
    gap: Time,
}

impl Pace {
    pub fn note_gap(&mut self, gap: Time) {
        // One long blame must not pass for the rule.
        self.gap = (7 * self.gap + gap.min(2 * self.gap + PACE_PERIOD / 100)) / 8;
    }

    /// So much time has passed since the last census.
    pub fn note_fleet_stats(&mut self, time: Time, speed: f64, has_queue: bool) {
        let (kept, answered) = (PACE_PERIOD as f64 / (PACE_PERIOD + time) as f64, self.answered);
        (self.got, self.promised, self.answered) = (self.got * kept, self.promised * kept, 0);
        if has_queue {
            self.got += answered as f64;
            self.promised += speed * time as f64;
        }
    }

    /// The part of the fleet's speed that goes to the line.
    fn share(&self, speed: f64) -> f64 {
        // A backlog has no answers in its first moments, which says nothing of its pace.
        let period = speed * PACE_PERIOD as f64;
        let prior = (period / 3.0 - self.promised).max(period / 100.0);
        (self.got + prior) / (self.promised + prior)
    }
}

impl Scheduler {
    /// For each acknowledged run, unless there is no worker. It reads every live run.
    pub fn expected_ends(&self) -> Vec<(Id, Time)> {
        let speed = self.fleet.fleet_stats.whole().speed;
        let mut runs = Vec::from_iter(self.runs.values().filter(|it| it.is_acknowledged));
        runs.retain(|_| speed > 0.0);
        runs.sort_unstable_by_key(|run| run.turn.end);
        let (mut wait, mut ends) = (0.0, Vec::with_capacity(runs.len()));
        let (line_speed, mut costs) = (speed * self.pace.share(speed), Vec::new());
        for run in runs {
            costs.splice(.., self.usual_times(run));
            let speed = if run.turn.is_reserved() { speed } else { line_speed };
            let work = run.left(costs.iter().copied()) as f64 / speed;
            let alone = self.time_alone(run, &costs) as f64;
            // Earlier jobs also work while this one waits between its barriers.
            let time = (wait + work).max(alone) + (wait + work).min(alone).min(wait) / 2.0;
            ends.push((run.workload.job.run, self.now.saturating_add(time as Time)));
            wait += work;
        }
        ends
    }

    /// What is left of it, if it had the fleet to itself.
    fn time_alone(&self, run: &Run, costs: &[Time]) -> Time {
        let fleet_stats = &self.fleet.fleet_stats;
        let height = (run.homes.len() as f64 / fleet_stats.whole().speed).max(1.0);
        let (height, reach) =
            run.layout.as_ref().map_or((height, 0), |it| (it.shares.height, it.shares.reach));
        let chunk = run.left(costs.iter().copied()) / run.homes.len() as Time;
        let barriers = (costs.len() - run.barrier) as Time;
        (height * chunk as f64) as Time + barriers * (reach + self.pace.gap)
    }
}
