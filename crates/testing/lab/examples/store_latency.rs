//! Measures the stores as the coordinator uses them; journal/stores.md quotes its output.
//!
//!     cargo run --release -p shardproof-lab --example store_latency

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_lab::stores::Stores;
use shardproof_store::{Blobs, Error, StoreConfig, Write};

#[tokio::main]
async fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    println!("embedded");
    healthy(&StoreConfig::embedded(dir.path().join("embedded"))).await?;
    println!("etcd and Garage");
    let stores = Stores::start(dir.path()).await?;
    healthy(&stores.config()).await?;

    let (metadata, blobs) = stores.config().open().await?;
    let term = metadata.lead("measuring").await?;
    for (index, (etcd, garage)) in stores.etcd.iter().zip(&stores.garage).enumerate() {
        println!("member {index} frozen");
        etcd.freeze();
        time("commit 1 KB", 20, |_| term.commit(record())).await?;
        etcd.thaw();
        garage.freeze();
        put_and_get(&blobs, &format!("frozen{index}"), 50_000, 10).await?;
        garage.thaw();
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    term.resign().await;
    time_failover(&stores).await
}

/// The leader stops without a word: alone, and then together with each etcd member in turn.
async fn time_failover(stores: &Stores) -> Result<()> {
    for frozen in [None, Some(0), Some(1), Some(2)] {
        let (config, runtime) = (stores.config(), tokio::runtime::Runtime::new()?);
        let lead = async move { config.open().await?.0.lead("old").await };
        let _silent = runtime.spawn(lead).await??;
        let (metadata, _) = stores.config().open().await?;
        let successor = tokio::spawn(async move { metadata.lead("new").await });
        tokio::time::sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        runtime.shutdown_background();
        frozen.inspect(|&index| stores.etcd[index].freeze());
        let term = successor.await??;
        term.commit(record()).await?;
        println!("failover with etcd member {frozen:?} frozen: {:.2?}", began.elapsed());
        frozen.inspect(|&index| stores.etcd[index].thaw());
        term.resign().await;
    }
    Ok(())
}

async fn healthy(config: &StoreConfig) -> Result<()> {
    let (metadata, blobs) = config.open().await?;
    let term = metadata.lead("measuring").await?;
    time("commit 1 KB", 200, |_| term.commit(record())).await?;
    time("check leadership", 200, |_| term.commit(Vec::new())).await?;
    for (bytes, count) in [(1_000, 100), (50_000, 100), (1_000_000, 40), (8_000_000, 20)] {
        put_and_get(&blobs, "healthy", bytes, count).await?;
    }
    for (bytes, count) in [(16_000, 1024), (2_000_000, 256)] {
        let slices: &Vec<_> = &(0..count).map(|_| noise(bytes)).collect();
        let (blobs, key) = (&blobs, |i| format!("slices/{bytes}/{i}"));
        let put = |i: usize| async move { blobs.put(&key(i), slices[i].clone()).await };
        let get = |i| async move { blobs.get_if(&key(i), |_| true).await.map(drop) };
        time(&format!("put {count} x {bytes} B"), 1, |_| at_once(count, put)).await?;
        time(&format!("get {count} x {bytes} B"), 1, |_| at_once(count, get)).await?;
    }
    term.resign().await;
    Ok(())
}

async fn put_and_get(blobs: &Blobs, folder: &str, bytes: usize, count: usize) -> Result<()> {
    let keys: Vec<_> = (0..count).map(|i| format!("{folder}/{bytes}/{i}")).collect();
    let values: Vec<_> = (0..count).map(|_| noise(bytes)).collect();
    time(&format!("put {bytes} B"), count, |i| blobs.put(&keys[i], values[i].clone())).await?;
    time(&format!("get {bytes} B"), count, |i| blobs.get_if(&keys[i], |_| true)).await
}

async fn at_once<F>(count: usize, request: impl Fn(usize) -> F) -> Result<(), Error>
where
    F: Future<Output = Result<(), Error>>,
{
    stream::iter(0..count).map(request).buffer_unordered(32).try_collect().await
}

async fn time<T, F>(name: &str, count: usize, request: impl Fn(usize) -> F) -> Result<()>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut times = Vec::new();
    for i in 0..count {
        let began = Instant::now();
        request(i).await?;
        times.push(began.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    println!(
        "  {name:<22} median {:>8.2} ms  worst {:>8.2} ms",
        times[count / 2],
        times[count - 1]
    );
    Ok(())
}

fn record() -> Vec<Write> {
    vec![Write::Put("record".into(), vec![7; 1000])]
}

/// Garage stores equal blocks once, which would flatter it.
fn noise(bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise.into()
}
