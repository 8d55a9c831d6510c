//! The worker processes of a local cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use rayon::prelude::*;
use shardproof_protocol::{Address, Identity};
use shardproof_system::KeyFile;

use super::link::Link;
use super::network::{Endpoint, Network, behind};
use crate::binaries::with_command;
use crate::process::{Launch, Process, Usage};

/// How the logs of rogues are named, here and on separate machines.
pub const ROGUE_LOG_SUFFIX: &str = ".rogue.jsonl";

/// What a worker is started as. It keeps this when it is replaced.
#[derive(Clone, Debug)]
pub enum Role {
    /// The real, honest worker.
    Worker,
    /// With these flags of `shardproof-lab rogue`.
    Rogue(Vec<String>),
    /// Many workers, with these flags of `shardproof-lab hive`. None has the seat's own identity.
    Hive(Vec<String>),
}

/// One member of a fleet.
pub struct Worker {
    /// Its identity.
    pub address: Address,
    /// What runs it.
    pub process: Process,
    role: Role,
    _links: Vec<Link>,
}

/// How workers reach the coordinators.
pub(super) enum Gateways {
    Urls(Vec<String>),
    Across(Arc<Network>, Vec<Endpoint>),
}

/// The workers of a cluster.
pub struct Fleet {
    binary: PathBuf,
    dir: PathBuf,
    flags: Vec<String>,
    gateways: Gateways,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    workers: Vec<Arc<Worker>>,
    /// Of those that were replaced.
    departed: Usage,
}

impl Gateways {
    /// Tells a worker where to dial. The links must live as long as it does.
    fn connect(&self, seat: usize, launch: Launch) -> Result<(Launch, Vec<Link>)> {
        let (network, gateways) = match self {
            Self::Urls(urls) => return Ok((launch.flag("--coordinators", urls.join(",")), vec![])),
            Self::Across(network, gateways) => (network, gateways),
        };
        let machine = network.new_worker(seat);
        let links = gateways.iter().map(|gateway| gateway.link_from(&machine));
        let mut links = links.collect::<Result<Vec<_>, _>>()?;
        let urls: Vec<_> = links.iter().map(|link| super::gateway_url(link.port())).collect();
        let proxy = network.proxy_for(&machine)?;
        let launch = behind(&proxy, launch).flag("--coordinators", urls.join(","));
        links.push(proxy);
        Ok((launch, links))
    }
}

impl Fleet {
    pub(super) fn new(
        binary: PathBuf,
        dir: PathBuf,
        flags: Vec<String>,
        gateways: Gateways,
    ) -> Self {
        Self { binary, dir, flags, gateways, members: Mutex::default() }
    }

    /// Starts one more worker for each role, without waiting for them to join.
    pub fn add(&self, roles: Vec<Role>) -> Result<()> {
        let mut members = self.members();
        let first = members.workers.len();
        let started =
            roles.into_par_iter().enumerate().map(|(i, role)| self.start(first + i, role));
        members.workers.extend(started.collect::<Result<Vec<_>>>()?);
        Ok(())
    }

    /// Kills the worker, if it is here, and starts one with a new identity and an empty disk.
    pub fn replace(&self, address: Address) -> Result<()> {
        self.recast(address, None)
    }

    /// Like `replace`, perhaps with another role for the seat.
    pub fn recast(&self, address: Address, role: Option<Role>) -> Result<()> {
        let mut members = self.members();
        let Some(seat) = members.workers.iter().position(|worker| worker.address == address) else {
            return Ok(());
        };
        let old = members.workers[seat].clone();
        old.process.kill();
        fs::remove_dir_all(self.home(seat))?;
        members.workers[seat] = self.start(seat, role.unwrap_or_else(|| old.role.clone()))?;
        members.departed = members.departed.merge(old.process.usage());
        Ok(())
    }

    /// As they are now.
    pub fn workers(&self) -> Vec<Arc<Worker>> {
        self.members().workers.clone()
    }

    /// Of all workers that ever ran.
    pub fn usage(&self) -> Usage {
        let (workers, departed) = {
            let members = self.members();
            (members.workers.clone(), members.departed)
        };
        workers.iter().map(|worker| worker.process.usage()).fold(departed, Usage::merge)
    }

    /// Starts a worker that is no member, and that lives until it is dropped. Its folder is `home`.
    pub fn guest(&self, home: &Path) -> Result<Arc<Worker>> {
        let seat = self.members().workers.len();
        self.start_in(home, seat, Role::Worker)
    }

    fn start(&self, seat: usize, role: Role) -> Result<Arc<Worker>> {
        self.start_in(&self.home(seat), seat, role)
    }

    fn start_in(&self, home: &Path, seat: usize, role: Role) -> Result<Arc<Worker>> {
        fs::create_dir_all(home)?;
        let address = Identity::load_or_create(home.join("identity"))?.address();
        let log = |suffix| self.dir.join(format!("logs/worker-{seat}{suffix}"));
        let launch =
            |command| Launch::new(with_command(&self.binary, command), log(".log")).args([command]);
        let launch = match &role {
            Role::Worker => launch("worker"),
            Role::Rogue(flags) => launch("rogue").args(flags).flag("--log", log(ROGUE_LOG_SUFFIX)),
            Role::Hive(flags) => launch("hive").args(flags).flag("--log", log(ROGUE_LOG_SUFFIX)),
        };
        let launch = launch.flag("--dir", home).args(&self.flags);
        let (launch, _links) = self.gateways.connect(seat, launch)?;
        Ok(Arc::new(Worker { address, process: launch.start()?, role, _links }))
    }

    fn home(&self, seat: usize) -> PathBuf {
        self.dir.join(format!("workers/{seat}"))
    }

    fn members(&self) -> MutexGuard<'_, Members> {
        self.members.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}
