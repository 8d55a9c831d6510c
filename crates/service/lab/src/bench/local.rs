//! A scenario on a local cluster: the processes it needs, and the blows that come from outside.
//! What workers do wrong by themselves is in [`crate::faults`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::{FusedFuture, try_join_all};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_protocol::Address;
use tempfile::TempDir;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::cast::Cast;
use super::network::{Network, topology};
use super::observer::Observer;
use super::options::{Options, Scenario};
use super::outages::Outage;
use crate::cluster::{Cluster, ClusterConfig, Worker};
use crate::damage::Lone;
use crate::faults::{BLOW_IS_DUE, Faults};
use crate::one_machine::OneMachine;
use crate::process::move_self_to;
use crate::rogue::{Event, read_logs};

const TIME_TO_JOIN: Duration = Duration::from_millis(1500);
/// It is all spent only if a liar can no longer get its inputs.
const TIME_TO_LIE: Duration = Duration::from_secs(20);

pub struct Local {
    pub cluster: Arc<Cluster>,
    operator: Observer,
    options: Options,
    cast: Cast,
    blows: Mutex<BTreeMap<String, u64>>,
    /// Held while a leader is down, so that overlapping jobs do not bring down its successor too.
    leader_down: tokio::sync::RwLock<()>,
    /// How long the last job took, if it ended before its blow.
    escaped_in: Mutex<Option<Duration>>,
    _keeper: JoinSet<()>,
    _seaweedfs: Option<Lone>,
    _workers_folders: Option<TempDir>,
}

impl Local {
    pub async fn start(
        options: &Options,
        gates: u64,
        binary: &Path,
        dir: &Path,
        tenants: Vec<String>,
    ) -> Result<Self> {
        // Another commit may need more gates for the same constraints.
        let gates = if options.binaries.is_some() { 2 * gates } else { gates };
        let kept = options.reel.as_ref().map_or(dir, |reel| &reel.tape.dir);
        let setup = OneMachine::new(binary, kept)
            .setup_under(options.scheme, options.setup_gates(gates))?;
        let mut plan = ClusterConfig::new(binary, dir, setup, tenants);
        let asked = &options.cluster;
        (plan.coordinators, plan.cells) = (options.coordinators(), asked.cells);
        plan.coordinator_command.extend(asked.coordinator_flags.clone());
        let cache = ((u64::from(asked.cache_gib) << 30) / options.workers as u64).max(256 << 20);
        plan.worker_flags =
            ["--threads", "1", "--cache-size", &cache.to_string()].map(String::from).into();
        plan.worker_flags.extend(asked.worker_flags.clone());
        plan.link_delay = Duration::from_secs_f64(asked.link_delay_ms.unwrap_or(0.0) / 1e3);
        plan.bucket_delay = Duration::from_secs_f64(asked.bucket_delay_ms.unwrap_or(0.0) / 1e3);
        plan.regions = asked.regions_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
        plan.topology = (asked.network == Network::Internet)
            .then(|| topology(options.seats(), asked.hive.unwrap_or(1)));

        let mut seaweedfs = None;
        if asked.seaweedfs {
            std::fs::create_dir_all(dir.join("logs"))?;
            let mut config =
                Lone::config(dir, "unused", &seaweedfs.insert(Lone::seaweedfs(dir).await?).address);
            config.s3 = vec![config.s3[0].clone(); 3];
            plan.store_variables = crate::stores::environment(&config);
            plan.store_variables.retain(|(name, _)| name.starts_with("SHARDPROOF_S3"));
        }
        // The stores, and later the workers, inherit this process's CPUs.
        if let Some([coordinators, stores, _]) = &asked.cpus {
            plan.coordinator_cpus = Some(coordinators.clone());
            move_self_to(stores)?;
        }
        let cluster = Arc::new(Cluster::launch(plan).await?);
        asked.cpus.iter().try_for_each(|[.., rest]| move_self_to(rest))?;
        let operator = Observer::new(cluster.credentials.operator(&cluster.urls())?)?;
        tokio::select! {
            leader = operator.leader() => leader?,
            stopped = cluster.first_to_stop() => bail!("a coordinator stopped:\n{}", stopped.process.last_words()),
        };
        let folders = options.plays_tape().then(|| keep_workers_in_memory(dir)).transpose()?;
        let cast = Cast::new(options, dir);
        cluster.fleet.add((0..options.seats()).map(|seat| cast.role(seat)).collect())?;
        let mut keeper = JoinSet::new();
        keeper.spawn(replace_convicts(cluster.clone(), operator.clone()));
        let (blows, leader_down, escaped_in) = Default::default();
        let options = options.clone();
        Ok(Self {
            cluster,
            operator,
            options,
            cast,
            blows,
            leader_down,
            escaped_in,
            _keeper: keeper,
            _seaweedfs: seaweedfs,
            _workers_folders: folders,
        })
    }

    /// Returns once every process is gone.
    pub async fn stop(self) {
        drop(self._keeper);
        drop(once_unshared(self.cluster).await);
    }

    /// Starts the attacks that would not spare the clean jobs, and lets them take hold.
    pub async fn unleash(&self) -> Result<()> {
        let Options { workers, cluster, .. } = &self.options;
        let settling = self.cast.unleash(&self.cluster.fleet)?;
        if settling.is_zero() {
            self.operator.await_workers(workers + cluster.flood).await?;
        }
        sleep(settling).await;
        Ok(())
    }

    /// In `ring`, honest machines come and go: a sixth of them are new to each job.
    pub async fn before_job(&self, number: usize) -> Result<()> {
        if self.options.cluster.sure_blows && self.strikes_leaders() {
            fs::create_dir_all(&self.cast.parts)?;
            fs::write(self.cast.parts.join(BLOW_IS_DUE), "")?;
        }
        if self.options.scenario == Scenario::Ring {
            let workers = self.cluster.fleet.workers();
            let honest = &workers[self.options.attackers()..self.options.workers];
            let count = honest.len().div_ceil(6);
            let leaving = honest.iter().cycle().skip(number * count).take(count);
            self.replace(leaving.cloned().collect()).await?;
            sleep(TIME_TO_JOIN).await;
        }
        Ok(())
    }

    /// Strikes at a random moment of a job that should take `clean_latency`, unless it ends first.
    /// Then that estimate is too long, and the next blow aims at the first half of what a job took.
    pub async fn strike(
        &self,
        number: usize,
        clean_latency: Duration,
        mut job: impl FusedFuture + Unpin,
    ) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.options.seed);
        rng.set_stream(number as u64 + 1);
        let escaped_in = || self.escaped_in.lock().expect("no holder panics");
        let within = escaped_in().take().map_or(clean_latency, |took| clean_latency.min(took / 2));
        let start = Instant::now();
        let moment = sleep(within.mul_f64(rng.random_range(0.0..0.9)));
        match self.options.scenario {
            Scenario::Churn | Scenario::Market if self.options.cluster.hive.is_none() => {
                moment.await;
                self.kill_a_tenth(number, &mut rng).await
            }
            _ if self.strikes_leaders() => {
                let turn = async {
                    moment.await;
                    (self.leader_down.write().await, self.operator.leader_in_turn(number).await)
                };
                let (_down, leader) = tokio::select! {
                    biased;
                    _ = &mut job => {
                        *escaped_in() = Some(start.elapsed());
                        return Ok(());
                    }
                    turn = turn => turn,
                };
                let leader = &self.cluster.coordinators[leader?].process;
                if self.options.scenario == Scenario::Failover && number % 2 == 1 {
                    self.count("leader_frozen", 1);
                    leader.freeze();
                    self.release_job();
                    job.await;
                    leader.thaw();
                    return Ok(());
                }
                self.count("leader_killed", 1);
                leader.kill();
                self.release_job();
                if self.options.scenario == Scenario::Failover {
                    job.await;
                }
                leader.restart()
            }
            _ => Ok(()),
        }
    }

    fn strikes_leaders(&self) -> bool {
        matches!(self.options.scenario, Scenario::Crash | Scenario::Failover | Scenario::Mute)
    }

    fn release_job(&self) {
        drop(fs::remove_file(self.cast.parts.join(BLOW_IS_DUE)));
    }

    /// Plays the outages that were asked for. Their times count from `start`.
    pub async fn play_outages(&self, start: Instant) -> Result<()> {
        let play = async |outage: Outage| {
            sleep(Duration::try_from_secs_f64(outage.at_s)?.saturating_sub(start.elapsed())).await;
            let _down = self.leader_down.read().await;
            self.count(outage.name(), 1);
            let share = self.options.cluster.freeze_share.unwrap_or(0.5);
            outage.strike(&self.cluster, &self.operator, share).await
        };
        try_join_all(self.options.outages().into_iter().map(play)).await.map(drop)
    }

    /// How often each fault really happened.
    pub fn faults(&self) -> BTreeMap<String, u64> {
        let mut faults = self.blows.lock().expect("counting cannot panic").clone();
        for part in fs::read_dir(&self.cast.parts).into_iter().flatten().flatten() {
            if let Some(name) = part.path().extension().filter(|&name| name != "step") {
                *faults.entry(name.to_string_lossy().into()).or_default() += 1;
            }
        }
        faults
    }

    /// A liar that a hedge has overtaken may lie only after its job has ended.
    pub async fn await_lies(&self) -> Result<()> {
        let start = Instant::now();
        while start.elapsed() < TIME_TO_LIE {
            let records = read_logs(&self.cluster.logs())?;
            let lies = records.iter().filter(|record| record.event == Event::Lie);
            let told: BTreeSet<_> = lies.map(|lie| (&*lie.tenant, lie.batch)).collect();
            let workers = self.cluster.fleet.workers();
            let living = workers.iter().filter(|worker| worker.process.is_running());
            let living: BTreeSet<_> = living.filter_map(|worker| worker.process.id()).collect();
            let mut cast = Faults::liars(&self.cast.parts).filter(|it| living.contains(&it.2));
            if cast.all(|(tenant, batch, _)| told.contains(&(&tenant, batch))) {
                break;
            }
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Those who hold the attackers' seats now.
    pub fn attackers(&self) -> Vec<Address> {
        let seats = self.options.attackers();
        self.cluster.fleet.workers().iter().take(seats).map(|worker| worker.address).collect()
    }

    /// Processes that ended although nobody killed or convicted them.
    pub fn casualties(&self, convicted: &[Address]) -> Vec<String> {
        let workers = self.cluster.fleet.workers();
        let workers = workers.iter().filter(|worker| !convicted.contains(&worker.address));
        let coordinators = self.cluster.coordinators.iter().map(|each| &each.process);
        let dead = workers
            .map(|worker| &worker.process)
            .chain(coordinators)
            .filter(|process| !process.is_running());
        dead.map(|process| {
            format!("the process of {} died:\n{}", process.log().display(), process.last_words())
        })
        .collect()
    }

    async fn kill_a_tenth(&self, number: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let killed_in = |jobs: usize| (jobs * self.options.workers).div_ceil(10);
        let count = (killed_in(number + 1) - killed_in(number)).max(1);
        self.replace(self.cluster.fleet.workers().sample(rng, count).cloned().collect()).await
    }

    async fn replace(&self, victims: Vec<Arc<Worker>>) -> Result<()> {
        self.count("worker_killed", victims.len() as u64);
        let cluster = self.cluster.clone();
        spawn_blocking(move || {
            victims.iter().for_each(|victim| victim.process.kill());
            victims.iter().try_for_each(|victim| cluster.fleet.replace(victim.address))
        })
        .await?
    }

    fn count(&self, fault: &str, times: u64) {
        *self.blows.lock().expect("counting cannot panic").entry(fault.into()).or_default() +=
            times;
    }
}

/// Each worker syncs its notes of pay. A thousand would take the one disk from the stores.
fn keep_workers_in_memory(dir: &Path) -> Result<TempDir> {
    let folder = TempDir::with_prefix_in("shardproof-", "/dev/shm");
    let folder = folder.context("taped workers keep their folders in /dev/shm")?;
    std::os::unix::fs::symlink(folder.path(), dir.join("workers"))?;
    Ok(folder)
}

/// A task that was aborted keeps its share for a while, and one that blocks until it is done.
pub async fn once_unshared<T>(mut shared: Arc<T>) -> T {
    loop {
        match Arc::try_unwrap(shared) {
            Ok(own) => return own,
            Err(still) => shared = still,
        }
        sleep(Duration::from_millis(5)).await;
    }
}

/// Keeps the fleet at its size. A convict's successor has its role, so liars do not run out.
async fn replace_convicts(cluster: Arc<Cluster>, operator: Observer) {
    let mut seen = Vec::new();
    loop {
        sleep(Duration::from_millis(200)).await;
        for verdict in operator.new_verdicts(&mut seen).await.unwrap_or_default() {
            let cluster = cluster.clone();
            if let Ok(Err(error)) =
                spawn_blocking(move || cluster.fleet.replace(verdict.worker)).await
            {
                tracing::error!("cannot replace a convict: {error:#}");
            }
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn what_an_aborted_task_still_holds_is_waited_for() {
    use futures::poll;

    let (shared, mut tasks) = (Arc::new(()), JoinSet::new());
    let held = shared.clone();
    tasks.spawn(async move { (std::future::pending::<()>().await, held) });
    drop(tasks);
    let mut own = std::pin::pin!(once_unshared(shared));
    assert!(poll!(&mut own).is_pending());
    own.await;
}
