use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::future::pending;
use std::num::NonZeroU32;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde_json::json;
use shardproof_capacity::Bounds;
use shardproof_local::cluster::credentials::CA;
use shardproof_local::cluster::{Cluster, ClusterConfig, Fleet, Role, Worker};
use shardproof_local::one_machine::OneMachine;
use shardproof_local::ready::{PATIENCE, await_workers};
use shardproof_protocol::Address;
use shardproof_prover::Scheme;
use shardproof_system::files::{SECRET, write};

use crate::autoscaler::{Machines, Provider, follow};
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
    /// [default: 8, or 1 with --autoscale]
    #[arg(
        long,
        default_value_t = 8,
        default_value_if("autoscale", clap::builder::ArgPredicate::IsPresent, "1"),
        hide_default_value = true
    )]
    workers: usize,
    /// Start and stop more workers as demand changes, up to so many in all.
    #[arg(long, value_name = "WORKERS")]
    autoscale: Option<usize>,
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

/// Rents out this machine.
struct Guests<'a> {
    fleet: &'a Fleet,
    workers: RefCell<BTreeMap<Address, Arc<Worker>>>,
}

impl Provider for Guests<'_> {
    async fn start(&self, worker: Address, folder: &Path) -> Result<()> {
        self.workers.borrow_mut().insert(worker, self.fleet.guest(folder)?);
        Ok(())
    }

    async fn stop(&self, worker: Address, _: &Path) -> Result<()> {
        self.workers.borrow_mut().remove(&worker);
        Ok(())
    }
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    until_stopped(serve(args, output))?.unwrap_or(Ok(Outcome::Yes))
}

async fn serve(args: Args, output: Output) -> Result<Outcome> {
    let most = args.autoscale.unwrap_or(args.workers);
    ensure!(most >= args.workers, "--autoscale must not be below --workers");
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
    // A process starts at once, but a shorter span would follow every single job.
    let start =
        args.autoscale.map(|_| ["--worker-start", "5", "--queue-time", "5"].map(String::from));
    plan.coordinator_command.extend(start.into_iter().flatten());
    plan.coordinator_command.extend(args.coordinator_flags);
    let threads = std::thread::available_parallelism()?.get() / most.max(1);
    let cores = NonZeroU32::new(threads as u32).unwrap_or(NonZeroU32::MIN);
    plan.worker_flags = vec!["--threads".into(), cores.to_string()];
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
    if args.autoscale.is_none() {
        return pending().await;
    }
    let machines = Machines::open(&dir.join("autoscale"))?;
    // They died with the last start.
    machines.running()?.into_iter().try_for_each(|(worker, _)| machines.retire(worker))?;
    let guests = Guests { fleet: &cluster.fleet, workers: RefCell::default() };
    let bounds = Bounds { cores, least: 0, most: most - args.workers, start_timeout: PATIENCE };
    match follow(&cluster.operator()?, &machines, &guests, bounds).await? {}
}
