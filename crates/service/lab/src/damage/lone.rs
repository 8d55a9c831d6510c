//! An etcd, a Garage or a SeaweedFS of one member, which starts in a moment and never syncs.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_store::{Secret, StoreConfig};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::process::{Launch, Process, free_port};

const START_WITHIN: Duration = Duration::from_secs(60);
const ACCESS_KEY: &str = "shardproof";
const SECRET: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

/// One server. Dropping it kills it.
pub struct Lone {
    /// Where clients connect, as `HOST:PORT`.
    pub address: String,
    process: Process,
}

impl Lone {
    /// Its data is in `dir/etcd`, which may hold a restored snapshot.
    pub async fn etcd(dir: &Path) -> Result<Self> {
        Self::etcd_with(dir, &[]).await
    }

    /// The same, with more of etcd's options.
    pub async fn etcd_with(dir: &Path, options: &[&str]) -> Result<Self> {
        let (address, peers) = (free_address()?, free_address()?);
        let launch = Launch::new("etcd", dir.join("logs/etcd.log"))
            .args(["--unsafe-no-fsync", "--heartbeat-interval", "10", "--election-timeout", "100"])
            .args(options)
            .flag("--data-dir", dir.join("etcd"))
            .flag("--listen-client-urls", format!("http://{address}"))
            .flag("--advertise-client-urls", format!("http://{address}"))
            .flag("--listen-peer-urls", format!("http://{peers}"));
        Self::start(launch, address).await
    }

    /// It has the default bucket, and the key of [`Self::config`].
    pub async fn garage(dir: &Path) -> Result<Self> {
        let (home, address, rpc) = (dir.display(), free_address()?, free_address()?);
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
            api_bind_addr = "{address}""#
        );
        fs::write(dir.join("garage.toml"), settings)?;
        let launch = Launch::new("shardproof-garage", dir.join("logs/garage.log"))
            .flag("--config", dir.join("garage.toml"))
            .args(["server", "--single-node", "--default-bucket"])
            .env("RUST_LOG", "warn")
            .env("GARAGE_DEFAULT_ACCESS_KEY", ACCESS_KEY)
            .env("GARAGE_DEFAULT_SECRET_KEY", SECRET)
            .env("GARAGE_DEFAULT_BUCKET", StoreConfig::DEFAULT_BUCKET);
        Self::start(launch, address).await
    }

    /// A second implementation of S3, with the same bucket and key, and no workaround.
    pub async fn seaweedfs(dir: &Path) -> Result<Self> {
        let (home, port) = (dir.join("seaweedfs"), free_port()?);
        fs::create_dir_all(&home)?;
        let mut launch = Launch::new("weed", dir.join("logs/seaweedfs.log"))
            .args(["server", "-s3", "-ip=127.0.0.1", "-master.telemetry=false"])
            .args(["-s3.port.iceberg=0", "-s3.port.lance=0", "-master.volumeSizeLimitMB=256"])
            .args(["-volume.max=64", &format!("-s3.port={port}")])
            .flag("-dir", &home)
            .flag("-filer.localSocket", home.join("filer.sock"))
            .flag("-s3.localSocket", home.join("s3.sock"))
            .env("AWS_ACCESS_KEY_ID", ACCESS_KEY)
            .env("AWS_SECRET_ACCESS_KEY", SECRET);
        for part in ["master", "volume", "filer"] {
            launch = launch.flag(&format!("-{part}.port"), free_port()?.to_string());
        }
        for part in ["master", "volume", "filer", "s3"] {
            launch = launch.flag(&format!("-{part}.port.grpc"), free_port()?.to_string());
        }
        let lone = Self::start(launch, format!("127.0.0.1:{port}")).await?;
        // The first write makes the bucket. It fails until the volume server has joined.
        let blobs = Self::config(dir, "unused", &lone.address).open().await?.1;
        let first_write = async {
            while blobs.put("_doctor/first", "write".into()).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(START_WITHIN, first_write).await.with_context(|| lone.last_words())?;
        blobs.delete_prefix("_doctor").await?;
        Ok(lone)
    }

    async fn start(launch: Launch, address: String) -> Result<Self> {
        let process = launch.start()?;
        let listening = async {
            while TcpStream::connect(&address).await.is_err() {
                sleep(Duration::from_millis(25)).await;
            }
        };
        timeout(START_WITHIN, listening).await.with_context(|| process.last_words())?;
        Ok(Self { address, process })
    }

    /// The last lines of its log, for an error message.
    pub fn last_words(&self) -> String {
        self.process.last_words()
    }

    /// The settings for an etcd and an S3 at these addresses.
    pub fn config(dir: &Path, etcd: &str, s3: &str) -> StoreConfig {
        StoreConfig {
            etcd: vec![format!("http://{etcd}")],
            s3: vec![format!("http://{s3}")],
            s3_access_key: Some(ACCESS_KEY.into()),
            s3_secret_key: Some(Secret(SECRET.into())),
            ..StoreConfig::embedded(dir)
        }
    }

    /// The same, as a command's flags.
    pub fn flags(config: &StoreConfig) -> Vec<String> {
        let ([etcd], [s3], Some(Secret(secret))) =
            (&config.etcd[..], &config.s3[..], &config.s3_secret_key)
        else {
            return Vec::new();
        };
        let keys = ["--s3-access-key", ACCESS_KEY, "--s3-secret-key", secret];
        ["--etcd", etcd, "--s3", s3].into_iter().chain(keys).map(String::from).collect()
    }
}

fn free_address() -> Result<String> {
    Ok(format!("127.0.0.1:{}", free_port()?))
}
