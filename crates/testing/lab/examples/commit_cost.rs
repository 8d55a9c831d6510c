//! What checking and copying records adds to a commit; journal/sealed-records.md quotes its output.
//!
//!     cargo run --release -p shardproof-lab --example commit_cost

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use shardproof_lab::stores::Stores;
use shardproof_store::{Sealed, StoreConfig, Term, Worth, Write};

const ROUNDS: usize = 300;

#[tokio::main]
async fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    println!("embedded");
    compare(&StoreConfig::embedded(dir.path().join("embedded"))).await?;
    println!("etcd");
    compare(&Stores::start(dir.path()).await?.config()).await
}

/// The ways take turns, so that a busy machine slows them alike.
async fn compare(config: &StoreConfig) -> Result<()> {
    let (metadata, blobs) = config.open().await?;
    let plain = metadata.lead("measuring").await?;
    let worth = |key: &str| match key.starts_with("copied") {
        true => Worth::Irreplaceable,
        false => Worth::Replaceable,
    };
    let marked = Sealed::open(plain.clone(), blobs, worth, 0, <_>::default()).await?.0;
    let sealed: Arc<dyn Term> = marked.clone();
    let marking = tokio::spawn(async move { marked.keep_marking().await });
    let ways =
        [("plain", &plain), ("inventory", &plain), ("empty copy", &sealed), ("copied", &sealed)];
    for bytes in [300, 16 << 10, 96 << 10] {
        let mut times = ways.map(|_| Vec::new());
        for round in 0..ROUNDS {
            for ((way, term), times) in ways.iter().zip(&mut times) {
                let mut writes = vec![Write::Put(format!("{way}/{bytes}/{round}"), vec![7; bytes])];
                if *way == "inventory" {
                    writes.push(Write::Put("inventory".into(), vec![round as u8; 100]));
                }
                let began = Instant::now();
                term.commit(writes).await?;
                times.push(began.elapsed());
            }
        }
        for ((way, _), mut times) in ways.into_iter().zip(times) {
            times.sort();
            let (median, tail) = (times[ROUNDS / 2], times[ROUNDS * 9 / 10]);
            println!("  {bytes} bytes, {way}: median {median:.2?}, ninth decile {tail:.2?}");
        }
    }
    marking.abort();
    Ok(())
}
