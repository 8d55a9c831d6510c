//! The faults of a local campaign. Each is dealt, held for a while, and undone.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::vandal;
use crate::checker::history::{Damage, Entry, Fault, History};
use crate::cluster::{Cluster, Coordinator, Cut, Link};
use crate::damage::RawStores;
use crate::process::Process;
use crate::stores::{Member, Stores};

/// SIGSTOP takes a moment to reach every thread.
const TAKES_HOLD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Blow {
    KillLeader,
    WipeLeader,
    FreezeLeader,
    /// What it sends to etcd arrives once it is deposed.
    CutLeaderFromEtcd,
    /// Its writes take effect, and it never hears so.
    DeafenLeaderToEtcd,
    CutLeaderFromStorage,
    CutLeaderFromWorkers,
    KillAllCoordinators,
    KillEtcdMember,
    FreezeEtcdMember,
    CutEtcdMember,
    WipeEtcdMember,
    KillEtcdQuorum,
    /// Workers are held back until then, so that barriers complete with nowhere to write them.
    FreezeEtcdQuorum,
    KillStorageNode,
    FreezeStorageNode,
    CutStorageNode,
    WipeStorageNode,
    KillStorageQuorum,
    KillEverything,
    /// Blobs of every kind are flipped, cut short, deleted or swapped, and later put back.
    DamageBlobs,
    /// So are records, which only a new leader reads. It has to mend them by itself.
    DamageRecords,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum WorkerBlow {
    KillWorker,
    FreezeWorker,
    WipeWorker,
    KillHonestWorkers,
}

pub struct Striker<'a> {
    pub cluster: &'a Cluster,
    pub stores: &'a Stores,
    pub history: &'a History,
    /// The first seats of the fleet. The others belong to liars, who come and go by themselves.
    pub honest: usize,
    pub cells: u32,
    pub rng: ChaCha8Rng,
}

impl<'a> Striker<'a> {
    /// Waits until every store serves again, as two disks must never be empty at once. Returns
    /// whether the service has come back.
    pub async fn strike(&mut self, blow: Blow) -> Result<bool> {
        use Blow::*;
        let (cluster, stores) = (self.cluster, self.stores);
        // One cell takes no draw, so that its seeds do not depend on this.
        let cell = if self.cells > 1 { self.rng.random_range(0..self.cells) } else { 0 };
        let Some(leader) = self.leader(cell).await else { return Ok(false) };
        let member = self.rng.random_range(0..stores.etcd.len());
        let (etcd, node) = (&stores.etcd[member], &stores.garage[member]);
        let others = |all| Self::all_but(all, member);
        let coordinators = || cluster.coordinators.iter();
        let workers = cluster.fleet.workers();
        let workers = || workers.iter().map(|worker| &worker.process);
        let fault = (name(&blow), matches!(blow, KillEtcdQuorum | FreezeEtcdQuorum));
        match blow {
            KillLeader | WipeLeader => {
                leader.process.kill();
                if blow == WipeLeader && leader.disk.exists() {
                    fs::remove_dir_all(&leader.disk)?;
                }
                self.hold(fault).await;
                leader.process.restart()?;
            }
            FreezeLeader => {
                leader.process.freeze();
                self.hold(fault).await;
                leader.process.thaw();
            }
            CutLeaderFromEtcd => self.cut(fault, Cut::Both, &leader.to_etcd).await,
            DeafenLeaderToEtcd => self.cut(fault, Cut::Replies, &leader.to_etcd).await,
            CutLeaderFromStorage => self.cut(fault, Cut::Both, &leader.to_storage).await,
            CutLeaderFromWorkers => self.cut(fault, Cut::Both, &leader.from_workers).await,
            CutEtcdMember => {
                self.cut(fault, Cut::Both, coordinators().map(|each| &each.to_etcd[member])).await;
            }
            CutStorageNode => {
                let links = coordinators().map(|each| &each.to_storage[member]);
                self.cut(fault, Cut::Both, links).await;
            }
            KillAllCoordinators => {
                coordinators().for_each(|each| each.process.kill());
                self.hold(fault).await;
                coordinators().try_for_each(|each| each.process.restart())?;
            }
            KillEtcdMember => self.kill(fault, vec![etcd]).await?,
            KillStorageNode => self.kill(fault, vec![node]).await?,
            KillEtcdQuorum => self.kill(fault, others(&stores.etcd)).await?,
            KillStorageQuorum => self.kill(fault, others(&stores.garage)).await?,
            WipeEtcdMember | WipeStorageNode => {
                let victim = if blow == WipeEtcdMember { etcd } else { node };
                victim.wipe()?;
                self.kill(fault, vec![victim]).await?;
            }
            FreezeEtcdMember | FreezeStorageNode => {
                let victim = if blow == FreezeEtcdMember { etcd } else { node };
                victim.freeze();
                self.hold(fault).await;
                victim.thaw();
            }
            FreezeEtcdQuorum => {
                let links = || coordinators().flat_map(|each| &each.from_workers);
                links().for_each(|link| link.cut(Cut::Replies));
                sleep(4 * TAKES_HOLD).await;
                others(&stores.etcd).into_iter().for_each(Member::freeze);
                let release = async {
                    sleep(TAKES_HOLD + TAKES_HOLD / 4).await;
                    links().for_each(|link| link.cut(Cut::Nothing));
                };
                tokio::join!(self.hold(fault), release);
                others(&stores.etcd).into_iter().for_each(Member::thaw);
            }
            KillEverything => {
                let processes =
                    || coordinators().map(|each| &each.process).chain(workers().take(self.honest));
                let processes: Vec<_> = processes().collect();
                processes.iter().for_each(|process| process.kill());
                self.kill(fault, stores.etcd.iter().chain(&stores.garage).collect()).await?;
                processes.into_iter().try_for_each(Process::restart)?;
            }
            DamageBlobs | DamageRecords => {
                let (raw, start) =
                    (RawStores::open(stores.config().of_cell(cell)?)?, self.history.now());
                let backup = if blow == DamageBlobs {
                    vandal::harm(&raw, raw.blobs().await?, &mut self.rng).await?
                } else {
                    coordinators().for_each(|each| each.process.kill());
                    let records = raw.records().await?.into_keys().collect();
                    vandal::harm(&raw, records, &mut self.rng).await?
                };
                let places = backup.keys().cloned().collect();
                // Jobs go on from what is stored only under a new leader.
                let stopped = |each: &&Coordinator| !each.process.is_running();
                leader.process.kill();
                coordinators().filter(stopped).try_for_each(|each| each.process.restart())?;
                self.leader(cell).await;
                self.hold(fault).await;
                if blow == DamageBlobs {
                    raw.apply(backup).await?;
                    self.leader(cell).await.map_or(Ok(()), |leader| leader.process.restart())?;
                }
                let end = self.history.now();
                self.history.write(&Entry::Damage(Damage { places, start, end }).in_cell(cell));
            }
        }
        stores.ready().await?;
        let recovered = self.leader(cell).await.is_some();
        sleep(Duration::from_millis(self.rng.random_range(500..2500))).await;
        Ok(recovered)
    }

    /// Waits until every cell has one, and returns that of this cell.
    async fn leader(&self, cell: u32) -> Option<&'a Coordinator> {
        let all = try_join_all((0..self.cells).map(|cell| self.cluster.leader_of(cell)));
        let leader = all.await.map(|all| all[cell as usize]);
        let recovery = leader.as_ref().map(drop).map_err(|error| format!("{error:#}"));
        self.history.write(&Entry::Recovery(recovery));
        leader.ok()
    }

    /// Never ends. Dropping it may leave a worker down.
    pub async fn harass_workers(&mut self) -> Result<()> {
        loop {
            sleep(Duration::from_millis(self.rng.random_range(500..3000))).await;
            let blow = *WorkerBlow::value_variants().choose(&mut self.rng).expect("there are four");
            let mut victims = self.cluster.fleet.workers()[..self.honest].to_vec();
            victims.shuffle(&mut self.rng);
            if !matches!(blow, WorkerBlow::KillHonestWorkers) {
                victims.truncate(1);
            }
            let (fault, victim) = ((name(&blow), false), &victims[0]);
            if let WorkerBlow::FreezeWorker = blow {
                victim.process.freeze();
                self.hold(fault).await;
                victim.process.thaw();
                continue;
            }
            victims.iter().for_each(|each| each.process.kill());
            match blow {
                WorkerBlow::KillHonestWorkers => self.hold_for(fault, Duration::from_secs(1)).await,
                _ => self.hold(fault).await,
            }
            match blow {
                WorkerBlow::WipeWorker => self.cluster.fleet.replace(victim.address)?,
                _ => victims.iter().try_for_each(|each| each.process.restart())?,
            }
        }
    }

    fn all_but(members: &[Member], spared: usize) -> Vec<&Member> {
        let others = members.iter().enumerate().filter(|(index, _)| *index != spared);
        others.map(|(_, member)| member).collect()
    }

    async fn kill(&mut self, fault: (String, bool), victims: Vec<&Member>) -> Result<()> {
        victims.iter().for_each(|victim| victim.kill());
        self.hold(fault).await;
        victims.into_iter().try_for_each(Member::restart)
    }

    async fn cut<'l>(
        &mut self,
        fault: (String, bool),
        how: Cut,
        links: impl IntoIterator<Item = &'l Link>,
    ) {
        let links: Vec<_> = links.into_iter().collect();
        links.iter().for_each(|link| link.cut(how));
        self.hold(fault).await;
        links.iter().for_each(|link| link.cut(Cut::Nothing));
    }

    /// From too short for a failover to long enough for the next leader to do much.
    async fn hold(&mut self, fault: (String, bool)) {
        let time = Duration::from_millis(self.rng.random_range(1500..7000));
        self.hold_for(fault, time).await;
    }

    async fn hold_for(&self, (name, no_metadata_quorum): (String, bool), time: Duration) {
        tracing::info!("{name} for {time:?}");
        sleep(TAKES_HOLD).await;
        let start = self.history.now();
        sleep(time).await;
        let fault = Fault { name, start, end: self.history.now(), no_metadata_quorum };
        self.history.write(&Entry::Fault(fault));
    }
}

fn name(blow: &impl ValueEnum) -> String {
    blow.to_possible_value().expect("none is hidden").get_name().to_owned()
}
