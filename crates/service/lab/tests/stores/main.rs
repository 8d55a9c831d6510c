//! The stores against real disks, a real etcd and a real Garage.

mod blobs;
mod damage;
mod etcd;
mod faults;
mod fencing;
mod load;
mod metadata;
mod operations;
mod power;
mod security;
mod transfers;
mod two_faults;
mod upgraded;

use std::time::Duration;

use bytes::Bytes;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::stores::Stores;
use shardproof_store::{Blobs, Error, StoreConfig, Write};

/// Runs each law of the conformance suite against the embedded and the clustered stores.
macro_rules! conformance {
    ($($law:ident),* $(,)?) => {
        mod embedded {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $law() {
                let dir = tempfile::tempdir().unwrap();
                super::$law(shardproof_store::StoreConfig::embedded(dir.path())).await;
            })*
        }
        mod clustered {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $law() {
                let (_dir, stores) = crate::cluster().await;
                super::$law(stores.config()).await;
            })*
        }
    };
}
pub(crate) use conformance;

/// Runs each law against a second implementation of S3.
macro_rules! on_seaweedfs {
    ($($law:ident),* $(,)?) => {
        mod seaweedfs {
            use shardproof_lab::damage::Lone;

            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $law() {
                let dir = shardproof_lab::scratch::Scratch::new();
                let s3 = Lone::seaweedfs(dir.path()).await.unwrap();
                super::$law(Lone::config(dir.path(), "unused", &s3.address)).await;
            })*
        }
    };
}
pub(crate) use on_seaweedfs;

/// In this order, the members are killed before their folder is removed.
async fn cluster() -> (Scratch, Stores) {
    let mut dir = Scratch::new();
    dir.await_room_for_stores().await;
    let stores = Stores::start(dir.path()).await.unwrap();
    (dir, stores)
}

fn put(key: &str, value: &str) -> Write {
    Write::Put(key.into(), value.into())
}

fn record(key: &str, value: &str) -> (String, Vec<u8>) {
    (key.into(), value.into())
}

/// Bytes that follow from their name.
fn contents(name: &str, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

/// Whatever is stored, so that a test can compare it by itself.
async fn raw(blobs: &Blobs, key: &str) -> Result<Bytes, Error> {
    blobs.get_if(key, |_| true).await
}

/// Every record, as a new leader finds it.
async fn records(config: &StoreConfig) -> Vec<(String, Vec<u8>)> {
    let term = config.open().await.unwrap().0.lead("reader").await.unwrap();
    let records = term.scan("").await.unwrap();
    term.resign().await;
    records
}

/// The limit only turns a hang into a failure.
async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect(what);
}

async fn etcdctl(stores: &Stores, args: &[&str]) -> std::process::Output {
    let mut etcdctl = tokio::process::Command::new("etcdctl");
    etcdctl.args(["--endpoints", stores.etcd[0].address()]).args(args).output().await.unwrap()
}
