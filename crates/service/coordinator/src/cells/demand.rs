//! How many cores one cell's work calls for.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardproof_scheduler::{Outlook, SECOND};

/// The load is the work that has arrived over about so many seconds, and the habit likewise.
const LATELY_S: f64 = 4.0;
const USUALLY_S: f64 = 300.0;
/// Beside its load, a cell asks for the cores that would clear its queue in so many seconds. The
/// queue includes running jobs, so with fewer, every cell of a full fleet wants more than there is.
const CLEARING_S: f64 = 30.0;
/// A job gains nothing from more cores than would do its work in so many seconds.
const QUICKEST_S: f64 = 0.2;

/// All but `tenants` and `reserved` count usual cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Demand {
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

/// Follows one term's work.
pub(super) struct Gauge {
    /// All the work that had arrived at the last reading. What a new leader finds is no new load.
    arrived: Option<f64>,
    load: f64,
    habit: f64,
}

impl Gauge {
    /// Goes on from what the former leader posted, so that a failover sends no worker away.
    pub fn after(former: Demand) -> Self {
        Self { arrived: None, load: former.wanted, habit: former.habit }
    }

    pub fn read(&mut self, Outlook { tenants, .. }: &Outlook, since_last: Duration) -> Demand {
        let seconds = |work: u64| work as f64 / SECOND as f64;
        let queued = seconds(tenants.iter().map(|it| it.work).sum());
        let arrived = queued + seconds(tenants.iter().map(|it| it.done).sum());
        // It is negative when a job is cancelled, or turns out to cost less than was guessed.
        let new = arrived - self.arrived.replace(arrived).unwrap_or(arrived);
        let follow =
            |mean: f64, over: f64| (mean * over + new).max(0.0) / (over + since_last.as_secs_f64());
        (self.load, self.habit) = (follow(self.load, LATELY_S), follow(self.habit, USUALLY_S));
        Demand {
            wanted: self.load + queued / CLEARING_S,
            habit: self.habit,
            width: seconds(tenants.iter().map(|it| it.job).max().unwrap_or(0)) / QUICKEST_S,
            tenants: tenants.iter().filter(|it| it.jobs > 0).count() as u32,
            reserved: tenants.iter().map(|it| it.service.share).sum(),
        }
    }
}
