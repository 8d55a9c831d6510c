//! Carries out what a [`Scaler`] decides, against a real service and a real provider.
//!
//! Its only state is a folder for each machine, with that worker's key. The folder is in `running`
//! from before the machine's start until its stop has succeeded, so a crash forgets no machine.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use shardproof_capacity::{Bounds, Order, Scaler};
use shardproof_client::{Client, Error};
use shardproof_protocol::api::{Capacity, Confidence, Drain, ErrorCode};
use shardproof_protocol::{Address, Identity};
use shardproof_system::KeyFile;
use shardproof_worker::IDENTITY_FILE;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

/// Whoever has machines to rent.
pub trait Provider {
    /// Starts a machine whose worker has the key in `folder`. It need not wait for that to join.
    async fn start(&self, worker: Address, folder: &Path) -> Result<()>;

    /// Succeeds once that machine costs nothing more, even if it never existed.
    async fn stop(&self, worker: Address, folder: &Path) -> Result<()>;
}

/// The record of machines, which one process holds at a time.
pub struct Machines {
    running: PathBuf,
    stopped: PathBuf,
    draft: PathBuf,
    _lock: File,
}

impl Machines {
    pub fn open(dir: &Path) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let [running, stopped, draft] = ["running", "stopped", "draft"].map(|name| dir.join(name));
        for folder in [&running, &stopped] {
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.with_context(|| format!("cannot use {}", dir.display()))?;
        }
        let lock = File::open(&dir)?;
        ensure!(lock.try_lock().is_ok(), "another autoscaler uses {}", dir.display());
        Ok(Self { running, stopped, draft, _lock: lock })
    }

    /// Each with its age.
    pub fn running(&self) -> Result<Vec<(Address, Duration)>> {
        let mut all = Vec::new();
        for entry in fs::read_dir(&self.running)? {
            let Some(worker) = entry?.file_name().to_str().and_then(|it| it.parse().ok()) else {
                continue;
            };
            // One that has lost its key is still paid for.
            let born =
                self.folder(worker).join(IDENTITY_FILE).metadata().and_then(|it| it.modified());
            all.push((worker, born.map_or(Duration::MAX, |it| it.elapsed().unwrap_or_default())));
        }
        Ok(all)
    }

    fn folder(&self, worker: Address) -> PathBuf {
        self.running.join(worker.to_string())
    }

    fn add(&self) -> Result<Address> {
        let worker = Identity::load_or_create(self.draft.join(IDENTITY_FILE))?.address();
        fs::rename(&self.draft, self.folder(worker))?;
        File::open(&self.running)?.sync_all()?;
        Ok(worker)
    }

    /// Keeps the key, since pay goes to its address. Subfolders are a local worker's cache.
    pub fn retire(&self, worker: Address) -> Result<()> {
        let kept = self.stopped.join(worker.to_string());
        fs::rename(self.folder(worker), &kept)?;
        for entry in fs::read_dir(kept)?.flatten() {
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }
}

/// Follows the service's demand for ever. It ends only if the service refuses its token.
pub async fn follow(
    client: &Client,
    machines: &Machines,
    provider: &impl Provider,
    bounds: Bounds,
) -> Result<Infallible> {
    let (began, recorded) = (Instant::now(), machines.running()?);
    // An earlier process may have drained any of them.
    let mut drained = BTreeSet::from_iter(recorded.iter().map(|(worker, _)| *worker));
    let (mut scaler, mut calls) = (Scaler::new(bounds, recorded), FuturesUnordered::new());
    let call = async |order: Order, worker: Address| {
        let folder = machines.folder(worker);
        let outcome = match order {
            Order::Start => provider.start(worker, &folder).await,
            Order::Stop(_) => provider.stop(worker, &folder).await,
        };
        (order, worker, outcome)
    };
    let (mut said, mut periods) = (None, interval(Scaler::PERIOD));
    periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let draining = scaler.draining();
        let mut reading =
            std::pin::pin!(periods.tick().then(|_| read(client, &mut drained, draining)));
        let reading = loop {
            tokio::select! {
                reading = &mut reading => break reading,
                Some((order, worker, outcome)) = calls.next() => {
                    settle(&mut scaler, machines, began.elapsed(), order, worker, outcome);
                }
            }
        };
        let (capacity, idle) = match reading {
            Ok(reading) => reading,
            Err(error) => {
                let refusals = [ErrorCode::Unauthenticated, ErrorCode::Forbidden];
                ensure!(error.code().is_none_or(|code| !refusals.contains(&code)), error);
                tracing::warn!("the fleet stays as it is: {error}");
                continue;
            }
        };
        for order in scaler.decide(began.elapsed(), &capacity, idle.as_ref()) {
            let worker = match order {
                Order::Stop(worker) => Ok(worker),
                Order::Start => machines.add().inspect(|&it| scaler.starting(began.elapsed(), it)),
            };
            match worker {
                Ok(worker) => calls.push(call(order, worker)),
                Err(error) => tracing::error!("cannot record a new machine: {error:#}"),
            }
        }
        let now @ (wanted_cores, present_cores, machines, all_cells_answer) =
            (capacity.wanted_cores, capacity.present_cores, scaler.machines(), idle.is_some());
        if said.replace(now) != Some(now) {
            tracing::info!(
                wanted_cores,
                present_cores,
                machines,
                all_cells_answer,
                "following demand"
            );
        }
    }
}

/// The idle workers are read last, so that they are stopped at once. They are `None` if a cell may be
/// away: drains then fail, which must not keep the other cells from getting machines.
async fn read(
    client: &Client,
    drained: &mut BTreeSet<Address>,
    workers: BTreeSet<Address>,
) -> Result<(Capacity, Option<BTreeSet<Address>>), Error> {
    let back = Drain { workers: &*drained - &workers, seconds: 0 };
    if !back.workers.is_empty()
        && let Ok(Ok(_)) = timeout(Scaler::PERIOD, client.drain(&back)).await
    {
        drained.clear();
    }
    let capacity = client.capacity().await?;
    drained.extend(&workers);
    let has_all_cells = capacity.confidence == Confidence::Settled;
    if has_all_cells && workers.is_empty() {
        return Ok((capacity, Some(workers)));
    }
    let patience = Scaler::PERIOD * if has_all_cells { 10 } else { 1 };
    let drain = Drain { workers, seconds: Scaler::DRAIN_SECONDS };
    let answer = timeout(patience, client.drain(&drain)).await.ok().and_then(Result::ok);
    Ok((capacity, answer.map(|it| it.idle)))
}

fn settle(
    scaler: &mut Scaler,
    machines: &Machines,
    now: Duration,
    order: Order,
    worker: Address,
    outcome: Result<()>,
) {
    match (order, &outcome) {
        (Order::Start, Ok(())) => tracing::info!(%worker, "started"),
        (Order::Start, Err(error)) => tracing::warn!(%worker, "cannot start: {error:#}"),
        (Order::Stop(_), Err(error)) => tracing::warn!(%worker, "cannot stop: {error:#}"),
        (Order::Stop(_), Ok(())) => match machines.retire(worker) {
            Ok(()) => tracing::info!(%worker, "stopped"),
            Err(error) => {
                tracing::warn!(%worker, "stopped, but cannot put its folder away: {error:#}")
            }
        },
    }
    match order {
        Order::Start => scaler.started(now, worker, outcome.is_ok()),
        Order::Stop(_) => scaler.stopped(now, worker, outcome.is_ok()),
    }
}
