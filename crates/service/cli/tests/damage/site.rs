//! Stores of its own for one case, and a service on them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardproof_client::{Client, ClientConfig};
use shardproof_lab::cluster::{Cluster, ClusterConfig};
use shardproof_lab::damage::{Lone, RawStores};
use shardproof_lab::process::Process;
use shardproof_store::StoreConfig;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::{FOR_EVER, TENANTS, until};

pub const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backend {
    Embedded,
    /// One member of each. Damage reaches the service only if all copies have it.
    EtcdAndS3,
}

pub struct Site {
    pub raw: RawStores,
    config: StoreConfig,
    _stores: Vec<Lone>,
    pub dir: TempDir,
}

impl Site {
    pub async fn empty(backend: Backend) -> Result<Self> {
        let dir = TempDir::with_prefix("damage-")?;
        let mut config = StoreConfig::embedded(dir.path().join("coordinator-0"));
        let mut stores = Vec::new();
        if backend == Backend::EtcdAndS3 {
            let (etcd, s3) = tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path()))?;
            config = Lone::config(&config.dir, &etcd.address, &s3.address);
            stores = vec![etcd, s3];
        }
        let raw = RawStores::open(config.clone())?;
        // etcd listens before it serves. One early request that it never answers is not its last.
        let one_try = if stores.is_empty() { FOR_EVER } else { FOR_EVER / 4 };
        let serves = async || matches!(timeout(one_try, raw.records()).await, Ok(Ok(_)));
        let last_words = || stores.first().map(Lone::last_words).unwrap_or_default();
        until("etcd's start", serves).await.with_context(last_words)?;
        Ok(Self { raw, config, _stores: stores, dir })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Starts a coordinator that archives early, and does not wait for it to lead.
    pub async fn serve(&self, setup: &Path) -> Result<Cluster> {
        let tenants = TENANTS.map(String::from).into();
        let mut plan =
            ClusterConfig::new(Path::new(BINARY), self.dir.path(), setup.into(), tenants);
        plan.coordinator_command.extend(["--recent-batches", "2"].map(String::from));
        plan.coordinator_command.extend(Lone::flags(&self.config));
        plan.worker_flags = ["--threads", "1"].map(String::from).into();
        Cluster::launch(plan).await
    }

    pub fn restore(&self) -> Result<()> {
        let mut restore = Command::new(BINARY);
        restore.arg("restore").arg("--dir").arg(&self.config.dir);
        let output = restore.args(Lone::flags(&self.config)).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

/// A client that tries each call once, and has no keys at hand.
pub fn impatient(config: ClientConfig) -> Result<Client> {
    Ok(Client::new(ClientConfig { patience: Duration::ZERO, ca: None, ..config })?)
}

/// With SIGTERM, so that the next leader need not wait.
pub async fn stop(coordinator: &Process) -> Result<()> {
    coordinator.terminate();
    until("the coordinator's end", async || !coordinator.is_running()).await
}
