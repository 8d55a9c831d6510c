use std::fs;
use std::future::pending;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_local::cluster::credentials::CA;
use shardproof_local::cluster::{Cluster, ClusterConfig, Role};
use shardproof_local::files::{SECRET, write};
use shardproof_local::one_machine::OneMachine;
use shardproof_local::ready::await_workers;
use shardproof_prover::Scheme;

use crate::output::{Outcome, Output};
use crate::signals::until_stopped;
use crate::size;

const TENANT: &str = "tollgate";

/// Run a cluster of real processes on this machine, until Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    /// Its state, secrets and logs. A later start carries on from there.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 8)]
    workers: usize,
    /// More than one run on etcd and S3, which scripts/install provides.
    #[arg(long, default_value = "1", value_parser = size::parse::<usize>)]
    coordinators: usize,
    /// Cells, each with its own tenants and leader. A later start may raise it.
    #[arg(long, default_value_t = 1, value_parser = super::coordinator::cell_count())]
    cells: u32,
    /// The setup to use [default: insecure powers of tau, for circuits of up to --gates].
    #[arg(long)]
    srs: Option<PathBuf>,
    #[arg(long, default_value = "2^20", value_parser = size::parse::<u64>, conflicts_with = "srs")]
    gates: u64,
    /// More flags for each coordinator, as one string.
    #[arg(long, value_delimiter = ' ', allow_hyphen_values = true)]
    coordinator_flags: Vec<String>,
    /// More flags for each worker, as one string [default: --threads, with an even share of the cores].
    #[arg(long, value_delimiter = ' ', allow_hyphen_values = true)]
    worker_flags: Vec<String>,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    until_stopped(serve(args, output))?.unwrap_or(Ok(Outcome::Yes))
}

async fn serve(args: Args, output: Output) -> Result<Outcome> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&args.dir)?;
    let (binary, dir) = (std::env::current_exe()?, args.dir.canonicalize()?);
    let lock = fs::File::open(&dir)?;
    let in_use = matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock));
    ensure!(!in_use, "a cluster is up in {} already: stop it, or use another --dir", dir.display());
    // One coordinator has stores of its own, and several share others.
    let (other_stores, needed) = match args.coordinators {
        1 => ("stores", "two or more"),
        _ => ("coordinator-0/metadata.redb", "1"),
    };
    ensure!(
        !dir.join(other_stores).exists(),
        "{} has the stores of a cluster with --coordinators {needed}, which this one would not \
         see: start it so, or use another --dir",
        dir.display()
    );
    let setup = args.srs.map_or_else(
        || OneMachine::new(&binary, &dir).setup_under(Scheme::Powers, args.gates),
        Ok,
    )?;
    let mut plan = ClusterConfig::new(&binary, &dir, setup, vec![TENANT.into()]);
    (plan.coordinators, plan.cells) = (args.coordinators, args.cells);
    plan.coordinator_command.extend(args.coordinator_flags);
    let threads = std::thread::available_parallelism()?.get() / args.workers.max(1);
    plan.worker_flags = vec!["--threads".into(), threads.max(1).to_string()];
    plan.worker_flags.extend(args.worker_flags);
    let cluster = Cluster::start(plan).await?;
    cluster.fleet.add(vec![Role::Worker; args.workers])?;
    await_workers(&cluster.operator()?, args.workers).await?;

    let (urls, gateways, ca) = (cluster.urls(), cluster.gateways(), cluster.credentials.file(CA));
    let (token, operator) =
        (cluster.tenant(TENANT)?.token, cluster.credentials.operator(&urls)?.token);
    let (dashboard, logs) = (cluster.dashboard()?, cluster.logs());
    let settings = dir.join("tenant.env");
    let exports = format!("export SHARDPROOF_URL={} SHARDPROOF_TOKEN={token}\n", urls.join(","));
    write(&settings, exports, SECRET)?;
    let text = format!(
        "{workers} workers are up. Ctrl-C stops the cluster.

Dashboard  {dashboard}
Logs       {logs}

Prove a batch as the tenant {TENANT}, in another terminal:

  source {settings}
  {shardproof} generate --kind rollup --gates {gates} --seed 1 --batches 3 --out batches
  CIRCUIT=$({shardproof} register --circuit batches/circuit)
  {shardproof} submit --circuit $CIRCUIT --batch 0 --witness batches/0.wtns --wait
  {shardproof} proof --batch 0 --proof proof.bin --public public.json

See the fleet, and add a worker:

  {shardproof} workers --token {operator}
  {shardproof} worker --dir my-worker --coordinators {gateways} --ca {ca}",
        workers = args.workers,
        gates = args.gates.min(1 << 16),
        shardproof = binary.display(),
        logs = logs.display(),
        settings = settings.display(),
        gateways = gateways.join(","),
        ca = ca.display(),
    );
    let json = json!({
        "urls": urls, "gateways": gateways, "ca": ca, "dashboard": dashboard, "logs": logs,
        "tenant": TENANT, "token": token, "operator_token": operator,
    });
    output.yes(json, text)?;
    pending().await
}
