//! The worker processes of a local cluster.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use rayon::prelude::*;
use shardproof_protocol::{Address, Identity, KeyFile};

use crate::binaries::with_command;
use crate::process::{Launch, Process, Usage};

/// How the logs of rogues are named, here and on separate machines.
pub const ROGUE_LOG_SUFFIX: &str = ".rogue.jsonl";

/// What a worker is started as. It keeps this when it is replaced.
#[derive(Clone, Debug)]
pub enum Role {
    Worker,
    /// With these flags of `shardproof-lab rogue`.
    Rogue(Vec<String>),
}

pub struct Worker {
    pub address: Address,
    pub process: Process,
    role: Role,
}

pub struct Fleet {
    binary: PathBuf,
    dir: PathBuf,
    flags: Vec<String>,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    workers: Vec<Arc<Worker>>,
    /// Of those that were replaced.
    departed: Usage,
}

impl Fleet {
    pub(super) fn new(binary: PathBuf, dir: PathBuf, flags: Vec<String>) -> Self {
        Self { binary, dir, flags, members: Mutex::default() }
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
        let mut members = self.members();
        let Some(seat) = members.workers.iter().position(|worker| worker.address == address) else {
            return Ok(());
        };
        let old = members.workers[seat].clone();
        old.process.kill();
        fs::remove_dir_all(self.home(seat))?;
        members.workers[seat] = self.start(seat, old.role.clone())?;
        members.departed = members.departed.merge(old.process.usage());
        Ok(())
    }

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

    fn start(&self, seat: usize, role: Role) -> Result<Arc<Worker>> {
        let home = self.home(seat);
        fs::create_dir_all(&home)?;
        let address = Identity::load_or_create(home.join("identity"))?.address();
        let log = |suffix| self.dir.join(format!("logs/worker-{seat}{suffix}"));
        let launch =
            |command| Launch::new(with_command(&self.binary, command), log(".log")).args([command]);
        let launch = match &role {
            Role::Worker => launch("worker"),
            Role::Rogue(flags) => launch("rogue").args(flags).flag("--log", log(ROGUE_LOG_SUFFIX)),
        };
        let launch = launch.flag("--dir", home).args(&self.flags);
        Ok(Arc::new(Worker { address, process: launch.start()?, role }))
    }

    fn home(&self, seat: usize) -> PathBuf {
        self.dir.join(format!("workers/{seat}"))
    }

    fn members(&self) -> MutexGuard<'_, Members> {
        self.members.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}
