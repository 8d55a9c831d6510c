//! Times each way of sending one witness, from its first byte to the acknowledgement.
//!
//! The cluster has no workers, so nothing else competes, and each job is cancelled and skipped.
//! The ways take turns. A second run in the same folder finds the circuit registered.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use shardproof_client::{Client, ClientConfig, Slicing, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "target/release/shardproof")]
    binary: PathBuf,
    /// For the cluster's files.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    srs: PathBuf,
    /// A folder that `shardproof generate` wrote.
    #[arg(long)]
    batches: PathBuf,
    #[arg(long, default_value_t = 15)]
    log_chunk: u8,
    /// More than one: on etcd and S3.
    #[arg(long, default_value_t = 1)]
    coordinators: usize,
    #[arg(long, default_value_t = 5)]
    repeats: usize,
}

fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let plan = ClusterConfig::new(&args.binary, &args.dir, args.srs, vec!["tenant".into()]);
    let cluster = Cluster::start(ClusterConfig { coordinators: args.coordinators, ..plan }).await?;
    let cache = Some(args.dir.join("shards"));
    let client = Client::new(ClientConfig { cache, ..cluster.tenant("tenant")? })?;
    let peak_mib = || cluster.coordinator_usage().peak_bytes >> 20;

    let (start, file) = (Instant::now(), args.batches.join("circuit"));
    let circuit = client.register(&file, Some(1 << args.log_chunk), |_| _ = peak_mib()).await?;
    println!(
        "{} chunks registered in {:.1?}, peak {} MiB",
        circuit.chunks,
        start.elapsed(),
        peak_mib()
    );
    let start = Instant::now();
    client.prepare(circuit.id).await?;
    println!("shards cached in {:.1?}", start.elapsed());

    let (witness, mut runs) = (args.batches.join("0.wtns"), Slicing::ALL.map(|_| Vec::new()));
    for round in 0..=args.repeats {
        for (slicing, runs) in Slicing::ALL.into_iter().zip(&mut runs) {
            let batch = client.jobs(None, 1).await?.next_batch;
            let clocks = || (Instant::now(), own_cpu(), cluster.coordinator_usage().cpu_us);
            let before = clocks();
            let job = client
                .submit(circuit.id, batch, &witness, SubmitOptions { slicing, deadline: None })
                .await?;
            let after = clocks();
            ensure!(job.failure.is_none(), "{job:?}");
            client.cancel(batch).await?;
            client.skip(batch).await?;
            if round > 0 {
                runs.push([
                    after.0 - before.0,
                    after.1 - before.1,
                    Duration::from_micros(after.2 - before.2),
                ]);
            }
        }
    }
    println!("way          median  fastest  slowest  client CPU  coordinator CPU (seconds)");
    for (slicing, mut runs) in Slicing::ALL.into_iter().zip(runs) {
        runs.sort();
        let [wall, client, coordinator] = runs[runs.len() / 2].map(|time| time.as_secs_f64());
        let [fastest, slowest] = [0, runs.len() - 1].map(|run| runs[run][0].as_secs_f64());
        println!(
            "{slicing:<11} {wall:7.2} {fastest:8.2} {slowest:8.2} {client:11.1} {coordinator:16.1}"
        );
    }
    println!("coordinator's peak: {} MiB", peak_mib());
    Ok(())
}
