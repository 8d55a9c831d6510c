//! The taped load: the benchmark with tenants and workers that play a [tape](crate::tape), so that one
//! machine can give real coordinators and stores the traffic of a thousand workers.
//!
//! The service proves a tenant's statement once, and knows nothing of other tenants'. So every
//! tenant sends statement N as its batch N, and the tape is as long as the busiest tenant's run.

mod costs;
mod figures;
mod phases;
mod reel;
mod tenant;

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use shardproof_digest::Digest;
use shardproof_local::binaries::LAB;

use super::options::{LoadOptions, positive};
use super::{Network, Options, Report, Scenario};
use crate::rogue::Behaviour;
use crate::tape::Tape;
pub(super) use costs::{Costs, Ledger};
pub use figures::Figures;
pub(super) use reel::Reel;
pub(super) use tenant::TapedTenant;

/// So many batches are recorded at once.
const RECORDING: usize = 4;

/// What the taped load has beside the benchmark's options.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The tape")]
pub struct TapeOptions {
    /// Where tapes are kept. What a run needs and does not find there is recorded first.
    #[arg(long, default_value = "target/tapes")]
    pub tapes: PathBuf,
    /// Record what this run would need, and stop.
    #[arg(long)]
    pub record_only: bool,
    /// What a batch costs workers of full speed, in core-seconds.
    #[arg(long, default_value_t = 26.0, value_parser = positive)]
    pub batch_core_s: f64,
    /// A tenant hands over a batch's slices evenly during so long, as slicing would.
    #[arg(long, default_value_t = 500)]
    pub slicing_ms: u64,
    /// The kinds of lie that take turns. After one that is not in the default list, honest workers
    /// must really compute the rest of the attempt.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "taped-lie,lie:open,taped-lie,malformed,taped-lie,false-refusal"
    )]
    pub lies: Vec<Behaviour>,
    /// The fleet is cold at first, so the rate and the waits leave out the batches of so many seconds.
    #[arg(long, default_value_t = 10)]
    pub settle_s: u32,
}

/// Records what the tape lacks, and then plays it, unless that was not asked for. `dir` is an empty
/// folder with an absolute path.
pub async fn run(
    mut options: Options,
    asked: TapeOptions,
    binary: &Path,
    dir: &Path,
) -> Result<Option<Report>> {
    check(&options)?;
    let load = &mut options.load;
    load.rate = load.rate.filter(|_| load.in_flight.is_none() && !load.backlog);
    load.zipf = load.zipf.filter(|_| load.skew.is_none());
    let other = options.binaries.take();

    let made_of = format!("{:?}", (&options.workload, options.scheme, options.chunk_size));
    let name = Digest::of(made_of.as_bytes()).to_string();
    let tape = Arc::new(Tape::open(&asked.tapes.join(&name[..16]))?);
    let reel = |is_recording| Reel { tape: tape.clone(), asked: asked.clone(), is_recording };
    let needed = statements(&options);
    if reel(false).recorded()? < needed {
        tracing::info!("recording {needed} batches in {}", tape.dir.display());
        record(&options, reel(true), needed, binary, &dir.join("logs/recording")).await?;
    }
    if asked.record_only {
        return Ok(None);
    }

    options.reel = Some(reel(false));
    // A short run then archives as a long one does.
    options.cluster.coordinator_flags.insert(0, "--recent-batches=1".into());
    let binary = other.map_or(Ok(binary.into()), |other| beside_this_lab(&other, dir))?;
    super::run(options, &binary, dir).await.map(Some)
}

fn check(options: &Options) -> Result<()> {
    use Scenario::*;
    ensure!(
        [Clean, Straggler, Cheater, Churn, Market].contains(&options.scenario),
        "the taped scenarios are clean, straggler, cheater, churn and market"
    );
    let refused = [
        ("--join", !options.join.is_empty()),
        ("--circuits", options.workload.circuits > 1),
        ("--check-local", options.check_local),
        ("--load", options.load.load.is_some()),
        ("--flood", options.cluster.flood > 0),
        ("--network internet", options.cluster.network != Network::Loopback),
    ];
    for (option, is_given) in refused {
        ensure!(!is_given, "{option} does not go with a tape; use `bench`");
    }
    options.check()
}

/// How many batches the busiest tenant will send.
fn statements(options: &Options) -> usize {
    let mut sent = vec![0; options.tenants()];
    options.senders().into_iter().for_each(|tenant| sent[tenant] += 1);
    options.warmups + options.clean_jobs + sent.into_iter().max().unwrap_or(0)
}

/// Proves so many batches in earnest, on a small cluster whose workers write down their answers.
async fn record(
    played: &Options,
    reel: Reel,
    count: usize,
    binary: &Path,
    dir: &Path,
) -> Result<()> {
    let mut options = played.clone();
    let workers = thread::available_parallelism()?.get().min(played.workers);
    (options.workers, options.jobs, options.seed) = (workers, count, 1);
    (options.scenario, options.warmups, options.clean_jobs) = (Scenario::Cheater, 0, 1);
    (options.timelines, options.record, options.start_at) = (None, None, None);
    (options.linger, options.reel) = (false, Some(reel.clone()));
    let (tenants, in_flight) = (Some(1), Some(RECORDING));
    let (rate, backlog, swing) = Default::default();
    options.load = LoadOptions { tenants, in_flight, rate, backlog, swing, ..options.load };
    options.cluster = super::options::ClusterOptions {
        network: Network::Loopback,
        cells: 1,
        hive: Some(workers),
        cache_gib: played.cluster.cache_gib,
        // A lie that is overtaken would leave its attempt unrecorded.
        coordinator_flags: vec!["--no-hedging".into()],
        ..Default::default()
    };
    fs::create_dir_all(dir)?;
    let report = super::run(options, binary, dir).await.context("cannot record the tape")?;
    ensure!(report.errors.is_empty(), "cannot record the tape: {}", report.errors.join("\n"));
    fs::remove_dir_all(dir)?;
    reel.close(&report)
}

/// Another build's `shardproof`, under a path that has this build's lab beside it for the hives.
fn beside_this_lab(folder: &Path, dir: &Path) -> Result<PathBuf> {
    let (other, links) = (folder.join("shardproof"), dir.join("bin"));
    let other = other.canonicalize().with_context(|| format!("there is no {}", other.display()))?;
    fs::create_dir(&links)?;
    symlink(other, links.join("shardproof"))?;
    symlink(env::current_exe()?, links.join(LAB))?;
    Ok(links.join("shardproof"))
}
