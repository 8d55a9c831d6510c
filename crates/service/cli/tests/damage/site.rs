//! Stores of its own for one case, and a service on them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use shardproof_client::{Client, ClientConfig};
use shardproof_lab::cluster::{Cluster, ClusterConfig};
use shardproof_lab::damage::RawStores;
use shardproof_lab::process::{Launch, Process, free_port};
use shardproof_store::{Secret, StoreConfig};
use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::{TENANTS, until};

pub const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");
const ACCESS_KEY: &str = "shardproof";
const SECRET: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backend {
    Embedded,
    /// One member of each. Damage reaches the service only if all copies have it.
    EtcdAndS3,
}

pub struct Site {
    pub raw: RawStores,
    config: StoreConfig,
    _stores: Vec<Process>,
    pub dir: TempDir,
}

impl Site {
    pub async fn empty(backend: Backend) -> Result<Self> {
        let dir = TempDir::with_prefix("damage-")?;
        let mut config = StoreConfig::embedded(dir.path().join("coordinator-0"));
        let mut stores = Vec::new();
        if backend == Backend::EtcdAndS3 {
            let [etcd, s3] = [address()?, address()?];
            stores = vec![start_etcd(dir.path(), &etcd)?, start_garage(dir.path(), &s3)?];
            until("Garage's start", async || TcpStream::connect(&s3).await.is_ok()).await?;
            (config.etcd, config.s3) =
                (vec![format!("http://{etcd}")], vec![format!("http://{s3}")]);
            config.s3_access_key = Some(ACCESS_KEY.into());
            config.s3_secret_key = Some(Secret(SECRET.into()));
        }
        let raw = RawStores::open(config.clone())?;
        until("etcd's start", async || raw.records().await.is_ok()).await?;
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
        plan.coordinator_command.extend(self.flags());
        plan.worker_flags = ["--threads", "1"].map(String::from).into();
        Cluster::launch(plan).await
    }

    pub fn restore(&self) -> Result<()> {
        let mut restore = Command::new(BINARY);
        let output =
            restore.args(["restore", "--dir"]).arg(&self.config.dir).args(self.flags()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn flags(&self) -> Vec<String> {
        let ([etcd], [s3]) = (&self.config.etcd[..], &self.config.s3[..]) else {
            return Vec::new();
        };
        let keys = ["--s3-access-key", ACCESS_KEY, "--s3-secret-key", SECRET];
        ["--etcd", etcd, "--s3", s3].into_iter().chain(keys).map(String::from).collect()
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

fn address() -> Result<String> {
    Ok(format!("127.0.0.1:{}", free_port()?))
}

fn start_etcd(dir: &Path, clients: &str) -> Result<Process> {
    let (clients, peers) = (format!("http://{clients}"), format!("http://{}", address()?));
    Launch::new("etcd", dir.join("logs/etcd.log"))
        .args(["--unsafe-no-fsync", "--heartbeat-interval", "10", "--election-timeout", "100"])
        .flag("--data-dir", dir.join("etcd"))
        .flag("--listen-client-urls", &clients)
        .flag("--advertise-client-urls", &clients)
        .flag("--listen-peer-urls", peers)
        .start()
}

fn start_garage(dir: &Path, s3: &str) -> Result<Process> {
    let (home, rpc) = (dir.display(), address()?);
    let settings = format!(
        r#"metadata_dir = "{home}/garage/meta"
        data_dir = "{home}/garage/data"
        db_engine = "lmdb"
        lmdb_map_size = "1GiB"
        replication_factor = 1
        rpc_bind_addr = "{rpc}"
        rpc_secret = "{SECRET}"
        [s3_api]
        s3_region = "us-east-1"
        api_bind_addr = "{s3}""#
    );
    fs::write(dir.join("garage.toml"), settings)?;
    // Without the library, which `deploy/garage-node` loads too, requests stall for 40 ms.
    Launch::new("bash", dir.join("logs/garage.log"))
        .args(["-c", r#"LD_PRELOAD=$(type -P garage-nodelay.so) exec garage "$@""#, "garage"])
        .flag("--config", dir.join("garage.toml"))
        .args(["server", "--single-node", "--default-bucket"])
        .env("RUST_LOG", "warn")
        .env("GARAGE_DEFAULT_ACCESS_KEY", ACCESS_KEY)
        .env("GARAGE_DEFAULT_SECRET_KEY", SECRET)
        .env("GARAGE_DEFAULT_BUCKET", "shardproof")
        .start()
}
