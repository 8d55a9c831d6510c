//! The whole campaign on one machine: three coordinators, etcd, Garage, workers and liars.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shardproof_prover::Scheme;
use tokio::time::sleep;

use super::blows::{Blow, Striker};
use super::record::{Load, Recorder};
use crate::checker::history::{Answer, Entry, History};
use crate::checker::{Promise, Record, Report};
use crate::cluster::{Cluster, ClusterConfig, Role};
use crate::one_machine::OneMachine;
use crate::operator::await_workers;
use crate::rogue::Behaviour;

pub(super) const TENANTS: [&str; 3] = ["tollgate", "turnpike", "ferry"];
/// What each honest worker does. A slow one must never be convicted either.
const HONEST: [&str; 6] = ["honest", "honest", "honest", "honest", "wait:100", "slow:3"];
const LIARS: usize = 2;
/// A new liar works honestly for this long, so that it is given work.
const PROBATION: Duration = Duration::from_secs(2);
/// A lie that does no harm, or is never asked for, makes way for the next kind.
const TURN: Duration = Duration::from_secs(6);
/// In a round so long, each liar has had a turn at nearly every kind of lie.
const LONG_ROUND_MICROS: u64 = 100_000_000;

/// One campaign on this machine.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    load: Load,
    /// How often each fault is dealt. Each round has an order of its own.
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Only these faults [default: all]. Workers fail and lie in any case.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Blow>,
    /// How many cells the service has. Each fault of a leader or of stored data strikes one, at random.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=TENANTS.len() as i64))]
    cells: u32,
    /// The commitment scheme: pst or powers.
    #[arg(long, default_value_t = Scheme::Pst)]
    scheme: Scheme,
}

/// Leaves the record among the cluster's logs, in `dir/logs`.
#[shardproof_store::boxed(?Send)]
pub async fn run(options: &Options, binary: &Path, dir: &Path) -> Result<Report> {
    let Options { load, rounds, faults, cells, scheme } = options;
    let setup = OneMachine::new(binary, dir).setup_under(*scheme, 1 << load.log_gates)?;
    let tenants = TENANTS.map(String::from);
    let mut plan = ClusterConfig::new(binary, dir, setup, tenants.to_vec());
    (plan.coordinators, plan.cuttable, plan.cells) = (3, true, *cells);
    plan.coordinator_command.extend(["--log-format", "json"].map(String::from));
    // The checker needs every worker's log, so the honest ones run as rogues that never lie.
    plan.worker_flags = ["--threads", "1", "--log-requests"].map(String::from).into();
    let cluster = &Cluster::start(plan).await?;
    let control = |liar| dir.join(format!("liar-{liar}"));
    let honest = HONEST.map(|conduct| Role::Rogue(vec!["--behaviour".into(), conduct.into()]));
    let liar = |liar| Role::Rogue(vec!["--control".into(), control(liar).display().to_string()]);
    cluster.fleet.add(honest.into_iter().chain((0..LIARS).map(liar)).collect())?;
    await_workers(&cluster.operator()?, HONEST.len() + LIARS).await?;

    let history = &History::create(&cluster.logs())?;
    let stores = cluster.stores.as_ref().context("three coordinators need stores")?;
    let rng = |stream| {
        let mut rng = ChaCha8Rng::seed_from_u64(load.seed);
        rng.set_stream(stream);
        rng
    };
    let striker =
        |rng| Striker { cluster, stores, history, honest: HONEST.len(), cells: *cells, rng };
    let (mut of_service, mut of_workers) = (striker(rng(1)), striker(rng(2)));
    let mut spans = Vec::new();
    let schedule = async {
        let mut deck = if faults.is_empty() { Blow::value_variants() } else { faults }.to_vec();
        sleep(PROBATION).await;
        for _ in 0..*rounds {
            let began = history.now();
            deck.shuffle(&mut of_service.rng);
            for &blow in &deck {
                if !of_service.strike(blow).await.with_context(|| format!("around {blow:?}"))? {
                    return Ok(());
                }
            }
            spans.push(began..history.now());
        }
        anyhow::Ok(())
    };
    let all_faults = async {
        let liars = (0..LIARS).map(async |liar| lie(cluster, *scheme, liar, &control(liar)).await);
        tokio::select! {
            done = schedule => done?,
            failed = of_workers.harass_workers() => failed?,
            failed = try_join_all(liars) => drop(failed?),
        }
        for worker in &cluster.fleet.workers()[..HONEST.len()] {
            worker.process.thaw();
            if !worker.process.is_running() {
                worker.process.restart()?;
            }
        }
        Ok(())
    };
    let recorder =
        Recorder::enrol(history, load, &cluster.urls(), &cluster.credentials, &tenants).await?;
    recorder.record(all_faults).await?;
    note_failures(cluster, history)?;
    let record = Record::read(&cluster.logs(), &[cluster.logs()])?;
    let mut report = record.check()?;
    for (round, span) in
        (1..).zip(spans).filter(|(_, span)| span.end - span.start >= LONG_ROUND_MICROS)
    {
        let why = format_args!("round {round} has no verdict, so it did not test blame");
        report.hold(Promise::Blame, has_verdict(&record, span), why);
    }
    Ok(report)
}

/// A leader logs a failure before it commits it, so none that took effect is missing.
fn note_failures(cluster: &Cluster, history: &History) -> Result<()> {
    for coordinator in &cluster.coordinators {
        let log = fs::read(coordinator.process.log())?;
        for line in String::from_utf8_lossy(&log).lines() {
            if line.contains(r#""message":"job failed""#)
                && let Ok(failed) = serde_json::from_str(line)
            {
                history.write(&Entry::Failed(failed));
            }
        }
    }
    Ok(())
}

fn has_verdict(record: &Record, span: Range<u64>) -> bool {
    record.entries.iter().any(|entry| {
        let Entry::Call(call) = entry else { return false };
        let Answer::Verdicts(verdicts) = &call.answer else { return false };
        verdicts.iter().any(|verdict| span.contains(&(1000 * verdict.at)))
    })
}

/// Goes through the kinds of lie for ever, with a new identity whenever the old one is spent.
async fn lie(cluster: &Cluster, scheme: Scheme, liar: usize, control: &Path) -> Result<()> {
    let tell = |behaviour: &Behaviour| {
        fs::write(control.with_extension("next"), behaviour.to_string())?;
        fs::rename(control.with_extension("next"), control)
    };
    let kinds = Behaviour::lies_under(scheme);
    for kind in kinds.iter().cycle().skip(liar * kinds.len() / LIARS) {
        sleep(PROBATION).await;
        tell(kind)?;
        sleep(TURN).await;
        tell(&Behaviour::Honest)?;
        let worker = &cluster.fleet.workers()[HONEST.len() + liar];
        // One that has fallen silent stays so, and is not banned if its lie came too late to count.
        if !worker.process.is_running() || *kind == Behaviour::LieThenSilent {
            cluster.fleet.replace(worker.address)?;
        }
    }
    Ok(())
}
