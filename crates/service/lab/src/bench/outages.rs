//! Blows at coordinators and stores that fall at set times, and what each cost the tenants.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::observer::Observer;
use super::options::positive;
use super::report::{Job, Sample};
use super::summary::TARGET_S;
use crate::cluster::Cluster;
use crate::process::Process;
use crate::stores::Stores;

/// A starved leader is frozen once in each such period.
const THROTTLING: Duration = Duration::from_millis(40);
/// A blow's cost is that of the batches under way at it, or due within so many seconds of it.
const AFTERMATH_S: f64 = 15.0;

/// The leader is that of cell 0.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    KillLeader,
    /// With SIGTERM.
    StopLeader,
    FreezeLeader,
    /// It is frozen for half of the time.
    StarveLeader,
    /// The member that leads etcd, and the Garage node beside it.
    KillStore,
    /// The leader and the members of its region fall silent.
    LoseRegion,
}

/// Times are in seconds, from the start of the timed jobs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub kind: Kind,
    pub at_s: f64,
    /// Until the process is started again, or let go. A store's member stays down.
    pub for_s: f64,
}

/// What `--outages` asks for.
#[derive(Clone, Debug)]
pub enum Outages {
    Target,
    Listed(Vec<Outage>),
}

impl FromStr for Outages {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let outage = |text: &str| {
            let (kind, times) = text.split_once('@').ok_or("write KIND@SECONDS, or `target`")?;
            let (at, length) = times.split_once('+').map_or((times, None), |it| (it.0, Some(it.1)));
            let for_s = length.map(positive).transpose()?.unwrap_or_default();
            Ok(Outage { kind: Kind::from_str(kind, false)?, at_s: positive(at)?, for_s })
        };
        match text {
            "target" => Ok(Self::Target),
            list => list.split(',').map(outage).collect::<Result<_, _>>().map(Self::Listed),
        }
    }
}

/// The target's three faults, in a run of so many seconds. `deploy/bench-outages` has the same times.
pub fn of_the_target(run_s: f64) -> Vec<Outage> {
    let fifth = run_s / 5.0;
    vec![
        Outage { kind: Kind::KillLeader, at_s: fifth, for_s: fifth / 3.0 },
        Outage { kind: Kind::KillStore, at_s: 2.0 * fifth, for_s: 0.0 },
        Outage { kind: Kind::StarveLeader, at_s: 3.0 * fifth, for_s: fifth },
    ]
}

/// It thaws when dropped, since the jobs may end first.
struct Frozen<'a>(&'a Process);

impl Frozen<'_> {
    async fn keep(process: &Process, time: Duration) {
        process.freeze();
        let _frozen = Frozen(process);
        sleep(time).await;
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        self.0.thaw();
    }
}

impl Outage {
    /// Its name among a report's `faults`.
    pub fn name(&self) -> &'static str {
        match self.kind {
            Kind::KillLeader => "leader_killed",
            Kind::StopLeader => "leader_stopped",
            Kind::FreezeLeader => "leader_frozen",
            Kind::StarveLeader => "leader_throttled",
            Kind::KillStore => "store_killed",
            Kind::LoseRegion => "region_lost",
        }
    }

    /// Strikes now, and returns once it is over. A starved leader is frozen for this `share` of the time.
    pub async fn strike(&self, cluster: &Cluster, operator: &Observer, share: f64) -> Result<()> {
        let length = Duration::try_from_secs_f64(self.for_s)?;
        let place = operator.leader_in_turn(0).await?;
        let leader = &cluster.coordinators[place].process;
        let stores = || cluster.stores.as_ref().context("one coordinator has no etcd");
        tracing::info!("{self}");
        match self.kind {
            Kind::KillLeader => {
                leader.kill();
                sleep(length).await;
                leader.restart()?;
            }
            Kind::StopLeader => {
                leader.terminate();
                sleep(length).await;
                while leader.is_running() {
                    sleep(THROTTLING).await;
                }
                leader.restart()?;
            }
            Kind::FreezeLeader => Frozen::keep(leader, length).await,
            Kind::StarveLeader => {
                let (frozen, began) = (THROTTLING.mul_f64(share), Instant::now());
                while began.elapsed() < length {
                    Frozen::keep(leader, frozen).await;
                    sleep(THROTTLING - frozen).await;
                }
            }
            Kind::KillStore => {
                let stores = stores()?;
                let member = leading_member(stores).await;
                stores.etcd[member].kill();
                stores.garage[member].kill();
            }
            Kind::LoseRegion => {
                let Stores { etcd, garage, .. } = stores()?;
                let [etcd, garage] = [etcd, garage].map(|all| all[place % all.len()].process());
                join_all([leader, &etcd, &garage].map(|it| Frozen::keep(it, length))).await;
            }
        }
        Ok(())
    }

    /// What it cost these jobs.
    pub fn cost(self, jobs: &[Job]) -> Cost {
        let until_s = self.at_s + self.for_s.max(AFTERMATH_S);
        let is_hit =
            |job: &&Job| job.due_s <= until_s && job.end_s().is_none_or(|it| it >= self.at_s);
        let hit = Vec::from_iter(jobs.iter().filter(is_hit));
        let pause = Pause::longest(jobs, self.at_s..until_s);
        let slowest_s = Sample::of(hit.iter().copied(), |it| it.latency_s).map(|it| it.max());
        Cost { outage: self, pause, slowest_s, late: late(hit) }
    }
}

async fn leading_member(stores: &Stores) -> usize {
    loop {
        for (index, member) in stores.etcd.iter().enumerate() {
            let page = async {
                reqwest::get(format!("http://{}/metrics", member.address())).await?.text().await
            };
            if page.await.is_ok_and(|page| page.contains("\netcd_server_is_leader 1")) {
                return index;
            }
        }
        sleep(THROTTLING).await;
    }
}

/// How many had no proof within the target's time.
pub fn late<'a>(jobs: impl IntoIterator<Item = &'a Job>) -> usize {
    let is_late = |job: &&Job| job.outcome.as_ref().is_none_or(|it| it.latency_s > TARGET_S);
    jobs.into_iter().filter(is_late).count()
}

/// A time in which no tenant got a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pause {
    pub at_s: f64,
    pub for_s: f64,
}

impl Pause {
    /// Of those between two proofs that reach into these seconds, and began while batches were still due.
    pub fn longest(jobs: &[Job], seconds: std::ops::Range<f64>) -> Self {
        let last_due = jobs.iter().map(|job| job.due_s).fold(0.0, f64::max);
        let mut ends = Vec::from_iter(jobs.iter().filter_map(Job::end_s));
        ends.sort_by(f64::total_cmp);
        let gaps = ends.windows(2);
        gaps.filter(|it| it[1] >= seconds.start && it[0] <= seconds.end.min(last_due))
            .map(|it| Self { at_s: it[0], for_s: it[1] - it[0] })
            .max_by(|a, b| a.for_s.total_cmp(&b.for_s))
            .unwrap_or_default()
    }
}

/// What an outage cost.
#[derive(Serialize, Deserialize)]
pub struct Cost {
    outage: Outage,
    pause: Pause,
    slowest_s: Option<f64>,
    late: usize,
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {:.0} s", self.name().replace('_', " "), self.at_s)
    }
}

impl fmt::Display for Pause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "no proof for {:.2} s from {:.1}", self.for_s, self.at_s)
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outage, pause, slowest_s, late } = self;
        let slowest = slowest_s.unwrap_or_default();
        write!(f, "{outage}: {pause}; slowest {slowest:.1} s, {late} late")
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_outage_is_charged_with_the_batches_around_it_and_the_tail_is_no_pause() {
        let job = |(due_s, latency_s): (f64, f64)| {
            let job = json!({ "tenant": "t", "batch": 0, "due_s": due_s, "latency_s": latency_s,
                "upload_s": 1, "attempts": 1, "blame_s": 0, "barriers": 8, "reply_bytes_per_chunk": 1,
                "proof_bytes": 1, "proof": "00".repeat(32) });
            serde_json::from_value::<Job>(job).unwrap()
        };
        let times = [(0., 12.), (12., 2.), (13., 11.), (23., 2.), (28., 2.), (31., 2.), (31., 40.)];
        let jobs = times.map(job);
        let Ok(Outages::Listed(outages)) = "kill-leader@14.5+1".parse() else { panic!() };
        let cost = outages[0].cost(&jobs);
        assert_eq!((cost.late, cost.slowest_s), (1, Some(11.0)));
        assert_eq!(cost.pause, Pause { at_s: 14.0, for_s: 10.0 });
        assert_eq!((Pause::longest(&jobs, 0.0..f64::MAX), late(&jobs)), (cost.pause, 3));
    }
}
