//! How many cores one cell's work calls for.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_scheduler::{Outlook, SECOND};

/// The work that arrives is averaged over about so many seconds: as the pace, the load and the habit.
const LATELY_S: f64 = 4.0;
const STEADILY_S: f64 = 30.0;
const USUALLY_S: f64 = 300.0;
/// The load is held within so many standard deviations of the pace. So it follows a real change at
/// once, and chance hardly at all. See journal/lending.md.
const DEVIATIONS: f64 = 2.0;
/// A queue of so many seconds is a backlog. Its cell cannot wait to be sure, so its load is its pace.
const BACKLOG_S: f64 = 7.0;
/// Beside its load, a cell asks for the cores that would clear its queue in so many seconds. The
/// queue includes running jobs, so with fewer, every cell of a full fleet wants more than there is.
/// Beside another cell's backlog it gets no more than it asks for, so its jobs wait about this long.
const CLEARING_S: f64 = 15.0;
/// But for at most so many times the cores that it keeps busy. Its queue may be waiting for the store.
const GROWTH: f64 = 2.5;
/// A job gains nothing from more cores than would do its work in so many seconds.
const QUICKEST_S: f64 = 0.2;
/// A difference in load that places no tenant.
const NEGLIGIBLE_CORES: f64 = 2.0;

/// All but `tenants` and `reserved` count usual cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// What it needs now.
    pub wanted: f64,
    /// Its load over the last minutes.
    pub habit: f64,
    /// What the largest of its tenants' latest jobs could use at once.
    pub width: f64,
    /// How many have jobs.
    pub tenants: u32,
    /// The share of the whole fleet that its tenants are promised.
    pub reserved: f64,
}

impl Demand {
    /// Half of it is of the last minutes, and half of the moment.
    pub fn load(&self) -> f64 {
        (self.habit + self.wanted) / 2.0
    }
}

/// The cells that get no new tenant: those with no load to show, which have no leader, and those that are
/// busier than the mean. Of the others the one with the fewest tenants is taken. So tenants that come
/// together, before any of them has sent a batch, do not all get the same cell.
pub fn closed_to_newcomers(loads: &[Option<f64>]) -> Vec<u32> {
    let led = Vec::from_iter(loads.iter().flatten());
    let most = led.iter().copied().sum::<f64>() / led.len() as f64 + NEGLIGIBLE_CORES;
    (0..)
        .zip(loads)
        .filter(|(_, load)| load.is_none_or(|it| it > most))
        .map(|(cell, _)| cell)
        .collect()
}

/// Follows one term's work.
pub(super) struct Gauge {
    /// All the work that had arrived at the last reading. What a new leader finds is no new load.
    arrived: Option<f64>,
    /// The same for the work done, and the cores that have lately been busy with that.
    done: f64,
    busy: f64,
    pace: f64,
    load: f64,
    habit: f64,
}

impl Gauge {
    /// Goes on from what the former leader posted, so that a failover sends no worker away.
    pub fn after(former: Demand) -> Self {
        Self {
            arrived: None,
            done: 0.0,
            busy: former.wanted,
            pace: former.wanted,
            load: former.wanted,
            habit: former.habit,
        }
    }

    pub fn read(&mut self, Outlook { tenants, .. }: &Outlook, since_last: Duration) -> Demand {
        let seconds = |work: u64| work as f64 / SECOND as f64;
        let queued = seconds(tenants.iter().map(|it| it.work).sum());
        let done = seconds(tenants.iter().map(|it| it.done).sum());
        let arrived = queued + done;
        // It is negative when a job is cancelled, or turns out to cost less than was guessed.
        let new = arrived - self.arrived.replace(arrived).unwrap_or(arrived);
        let follow = |mean: f64, over: f64, new: f64| {
            (mean * over + new).max(0.0) / (over + since_last.as_secs_f64())
        };
        (self.pace, self.habit) =
            (follow(self.pace, LATELY_S, new), follow(self.habit, USUALLY_S, new));
        let job = seconds(tenants.iter().map(|it| it.job).max().unwrap_or(0));
        let load = follow(self.load, STEADILY_S, new);
        // When jobs arrive at random, the pace has a variance of load × job / 2τ.
        let chance = DEVIATIONS * (load.min(self.pace) * job / (2.0 * LATELY_S)).sqrt();
        let leeway = if queued > BACKLOG_S * self.busy { 0.0 } else { chance };
        self.load = load.clamp(self.pace - leeway, self.pace + leeway);
        (self.busy, self.done) = (follow(self.busy, LATELY_S, done - self.done), done);
        Demand {
            wanted: (self.load + queued / CLEARING_S).min(GROWTH * self.busy).max(self.load),
            habit: self.habit,
            width: job / QUICKEST_S,
            tenants: tenants.iter().filter(|it| it.jobs > 0).count() as u32,
            reserved: tenants.iter().map(|it| it.service.share).sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use shardproof_scheduler::Queued;

    use super::*;

    #[test]
    fn a_new_tenant_goes_to_no_cell_that_is_busier_than_the_mean() {
        assert_eq!(closed_to_newcomers(&[Some(200.0), Some(60.0), None, Some(90.0)]), [0, 2]);
        assert_eq!(closed_to_newcomers(&[Some(1.5), Some(0.0), Some(0.0)]), [0; 0]);
    }

    #[test]
    fn a_queue_calls_for_more_cores_only_as_far_as_its_cell_keeps_them_busy() {
        let wanted = [0, 4, 100].map(|busy| {
            let mut gauge = Gauge::after(Demand::default());
            let readings = (0..=30).map(|second| {
                let done = second * busy * SECOND;
                let tenants =
                    vec![Queued { work: 5000 * SECOND - done, done, ..Queued::default() }];
                gauge
                    .read(&Outlook { tenants, ..Outlook::default() }, Duration::from_secs(1))
                    .wanted
            });
            Vec::from_iter(readings)[30].round()
        });
        assert_eq!(wanted, [0.0, 10.0, 133.0]);
    }
}
