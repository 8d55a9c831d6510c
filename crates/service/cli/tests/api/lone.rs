//! A service on an etcd and a Garage of its own, with a proxy before the bucket.

use std::fs;
use std::process::{Command, Output};

use shardproof_lab::cluster::Coordinator;
use shardproof_lab::damage::{Lone, Meddler};
use shardproof_lab::scratch::Scratch;
use shardproof_store::StoreConfig;

use crate::service::{Service, Shape, eventually};

pub struct OnS3 {
    pub service: Service,
    pub bucket: Meddler,
    pub etcd: Lone,
    pub garage: Lone,
    pub config: StoreConfig,
    _dir: Scratch,
}

impl OnS3 {
    pub async fn start(shape: Shape) -> Self {
        let dir = Scratch::new();
        let (etcd, garage) =
            tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path())).unwrap();
        Self::on(shape, dir, etcd, garage).await
    }

    /// With an S3 that rations no URL in place of the Garage, so that workers get vouchers.
    pub async fn ordinary(shape: Shape) -> Self {
        let dir = Scratch::new();
        let (etcd, s3) =
            tokio::try_join!(Lone::etcd(dir.path()), Lone::seaweedfs(dir.path())).unwrap();
        Self::on(shape, dir, etcd, s3).await
    }

    async fn on(shape: Shape, dir: Scratch, etcd: Lone, garage: Lone) -> Self {
        let bucket = Meddler::before(&garage.address).await.unwrap();
        let config = Lone::config(dir.path(), &etcd.address, &bucket.address);
        let flags = format!("{} {}", shape.flags, Lone::flags(&config).join(" ")).leak();
        let service = Service::start(Shape { flags, ..shape }).await;
        Self { service, bucket, etcd, garage, config, _dir: dir }
    }

    pub fn coordinator(&self) -> &Coordinator {
        &self.service.cluster.coordinators[0]
    }
}

/// Runs a command of `shardproof` on these stores.
pub async fn run_on(config: &StoreConfig, args: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    command.args(args).arg("--dir").arg(&config.dir).args(Lone::flags(config));
    tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap()
}

/// Whether it leads, and otherwise what it says.
pub async fn readiness(coordinator: &Coordinator) -> Result<(), String> {
    let reply = reqwest::get(format!("{}/readyz", coordinator.api)).await;
    let reply = reply.map_err(|error| error.to_string())?;
    if reply.status().is_success() { Ok(()) } else { Err(reply.text().await.unwrap_or_default()) }
}

/// Waits until both `/readyz` and the log give this reason for not leading.
pub async fn says(coordinator: &Coordinator, why: &str) {
    let is_said = async || readiness(coordinator).await.is_err_and(|words| words.contains(why));
    eventually(why, is_said).await;
    eventually("its log's saying so", async || log(coordinator).contains(why)).await;
}

pub fn log(coordinator: &Coordinator) -> String {
    fs::read_to_string(coordinator.process.log()).unwrap()
}
