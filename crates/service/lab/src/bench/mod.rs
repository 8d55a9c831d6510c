//! The benchmark: fresh batches through the public API, on a fleet that misbehaves as asked.
//!
//! A run warms up, times clean jobs, measures capacity if the load is a share of it, and then times
//! the scenario. Last it checks the evidence, the blame and, if asked, the bytes of the proofs.

mod accomplice;
mod arrivals;
mod barriers;
mod blame;
mod cast;
mod commands;
mod local;
mod meter;
mod network;
mod observer;
mod options;
mod outages;
mod phase;
mod record;
mod report;
mod roster;
mod sender;
mod start;
mod summary;
pub mod taped;
mod yardstick;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardproof_client::{Client, ClientConfig, RegisterOptions};
use shardproof_digest::Digest;
use shardproof_local::tenants::tenant_names;

use crate::cluster::credentials::Credentials;
use crate::one_machine::OneMachine;
use crate::operator::check_evidence;
use crate::rogue::ACCOMPLICE;
use crate::rogue::read_logs;
use crate::workload::{Format, Workload};
use accomplice::Accomplice;
use arrivals::{Arrivals, ideal_latencies};
use commands::Commands;
use local::{Local, once_unshared};
use meter::{Meter, Reading, Readings};
use observer::Observer;
use phase::{Measured, Phase, Planned, Rig};
use record::{Line, Record};
pub(crate) use report::Sample;
use roster::Roster;
use sender::{Sender, Way};
use taped::{Costs, Figures, Ledger};

pub use network::Network;
pub use options::{Options, Scenario};
pub use report::Report;
pub use summary::Summary;

/// So many circuits are warmed up at once.
const WARMING: usize = 4;

/// `dir` is an empty folder with an absolute path. Once there is a report, no process uses it.
#[shardproof_store::boxed(?Send)]
pub async fn run(options: Options, binary: &Path, dir: &Path) -> Result<Report> {
    options.check()?;
    let yardstick_us = yardstick::measure(options.yardstick_runs);
    let other = options.binaries.as_ref().map(|folder| folder.join("shardproof"));
    let missing = |path: &PathBuf| format!("--binaries has no {}", path.display());
    let other =
        other.map(|path| path.canonicalize().with_context(|| missing(&path))).transpose()?;
    let (other, binary) = (other.as_deref(), other.as_deref().unwrap_or(binary));
    let format = if other.is_some() { Format::Source } else { Format::Converted };
    let workloads = match &options.reel {
        Some(reel) => vec![reel.workload(&options, dir)?],
        None => Workload::prepare(&options.workload, format, options.seed, dir)?,
    };
    let way = other.map_or(Way::Library, Way::Commands);
    let workload = &workloads[0];
    let names = tenant_names(options.tenants());
    let (mut rig, credentials, urls) =
        connect(options, workload.gates, binary, dir, &names).await?;
    let started = Instant::now();
    rig.operator.await_workers(rig.options.workers).await?;
    let joined_s = started.elapsed().as_secs_f64();
    tracing::info!("the workers have joined, after {joined_s:.1} s");
    if rig.options.scenario == Scenario::Anchor {
        let config = credentials.tenant(&urls, ACCOMPLICE)?;
        let config = ClientConfig { cache: Some(dir.join("tiny-shards")), ..config };
        rig.accomplice = Some(Accomplice::register(config, way, dir).await?);
    }
    let (rig, circuit) = (Arc::new(rig), &workload.circuit);
    let options = &rig.options;

    tracing::info!("registering the circuits");
    let shards = format!("shards-{}", Digest::of(binary.as_os_str().as_encoded_bytes()));
    let cache = Some(options.workload.keep.as_deref().unwrap_or(dir).join(shards));
    // A job that an overloaded service refuses is sent again, for as long as it may take.
    let patience = Duration::from_secs(options.deadline_s);
    let config = |name: &str| {
        let config = credentials.tenant(&urls, name)?;
        Ok(ClientConfig { cache: cache.clone(), patience: patience.max(config.patience), ..config })
    };
    let way = options.reel.as_ref().map_or(way, |reel| Way::Tape(reel, options.workload.witnesses));
    let roster = Roster::register(options, &workloads, way, config).await?;
    for workload in &workloads {
        if !options.check_local && workload.circuit.starts_with(dir) {
            fs::remove_file(&workload.circuit)?;
        }
    }

    let mut timings = time(&rig, &roster).await?;
    let costs = timings.costs.take().map(|costs| (timings.timed.began, costs));
    let mut report = timings.report(options, workload, &roster.spared[0], yardstick_us)?;
    report.joined_s = joined_s;
    report.sum_up_jobs();
    report.outages = options.outages().into_iter().map(|it| it.cost(&report.each_job)).collect();
    if let Some(local) = &rig.local {
        local.await_lies().await?;
    }
    for verdict in rig.operator.new_verdicts(&mut rig.earlier_verdicts.clone()).await? {
        report.convicted.push(verdict.worker);
        rig.record.write(&Line::Convicted(verdict.clone()))?;
        let tenant = names.iter().position(|name| *name == verdict.tenant).unwrap_or(0);
        if !options.plays(tenant % options.tenants()) {
            continue;
        }
        let config = credentials.operator(&urls)?;
        let checked = match other {
            Some(binary) => {
                Commands { binary: binary.into(), config }.check_evidence(&verdict).await
            }
            None => check_evidence(&Client::new(config)?, &verdict).await,
        };
        let error = checked.err().map(|error| format!("{error:#}"));
        report.errors.extend(error.clone());
        rig.record.write(&Line::Replayed { evidence: verdict.evidence, error })?;
    }
    report.convicted.sort_unstable();
    report.convicted.dedup();
    let workers = rig.operator.workers().await?.into_iter();
    report.found_late =
        workers.filter(|worker| worker.late > 0).map(|worker| worker.address).collect();
    if let Some(local) = &rig.local {
        report.set_attackers(local.attackers());
        report.faults = local.faults();
        report.errors.extend(local.casualties(&report.convicted));
        report.settle_blame(&read_logs(&local.cluster.logs())?);
    }
    match (&options.reel, costs) {
        (Some(reel), Some(costs)) => {
            report.taped = Some(Figures::new(reel, options, &report, costs, dir)?);
        }
        (_, costs) => report.costs = costs.map(|(_, costs)| costs),
    }
    if options.check_local {
        let machine = OneMachine::new(binary, dir);
        let setup = machine.setup_under(options.scheme, options.setup_gates(workload.gates))?;
        let RegisterOptions { witnesses, width, .. } = options.registration();
        machine.keygen_for((witnesses, width), &setup, circuit)?;
        compare_with_one_machine(&mut report, &machine, &roster, dir)?;
    }
    if options.linger {
        eprintln!("lingering until standard input ends");
        tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    }
    let local = once_unshared(rig).await.local;
    if let Some(local) = local {
        local.stop().await;
    }
    Ok(report)
}

/// Starts a cluster, or joins one.
async fn connect(
    options: Options,
    gates: u64,
    binary: &Path,
    dir: &Path,
    tenants: &[String],
) -> Result<(Rig, Credentials, Vec<String>)> {
    let (local, config, urls) = match &options.credentials {
        Some(config) => {
            use Scenario::*;
            let needs_hands = [Rotating, Claims, Anchor, Ring, Crowd, Hog, Mute, Crash, Failover];
            ensure!(
                !needs_hands.contains(&options.scenario),
                "that scenario needs a local cluster; leave out --join"
            );
            (None, config.clone(), options.join.clone())
        }
        None => {
            tracing::info!("starting a cluster in {}", dir.display());
            let tenants = [tenants, &[ACCOMPLICE.into()]].concat();
            let local = Local::start(&options, gates, binary, dir, tenants).await?;
            let urls = local.cluster.urls();
            (Some(local), dir.join("config"), urls)
        }
    };
    let credentials = Credentials::open(&config)?;
    let operator = Observer::new(credentials.operator(&urls)?)?;
    let meter = Meter::start(match &local {
        Some(local) => Readings::Processes(local.cluster.clone()),
        None if !options.meters() => Readings::Elsewhere,
        None => Readings::Reports { operator: operator.clone(), latest: Default::default() },
    });
    let (record, mut earlier_verdicts) = (Record::create(options.record.as_deref())?, Vec::new());
    operator.new_verdicts(&mut earlier_verdicts).await?;
    let dir = dir.to_owned();
    Ok((
        Rig { options, dir, operator, meter, record, earlier_verdicts, local, accomplice: None },
        credentials,
        urls,
    ))
}

struct Timings {
    /// `None` if the timed jobs are clean and one at a time themselves.
    clean: Option<Measured>,
    capacity: Option<f64>,
    rate: Option<f64>,
    timed: Measured,
    /// Of the timed jobs, if a tape was played, or they came at a rate to etcd and Garage.
    costs: Option<Costs>,
}

async fn time(rig: &Arc<Rig>, roster: &Roster) -> Result<Timings> {
    let (options, load) = (&rig.options, &rig.options.load);
    let calm = async |name, tenants: &[Arc<Sender>], each: usize, arrivals| {
        let due = (arrivals == Arrivals::Backlog).then_some(Duration::ZERO);
        let senders = tenants.iter().cycle().take(each * tenants.len()).cloned();
        let jobs = senders.map(|tenant| Planned { tenant, due }).collect();
        let phase = Phase { name, jobs, is_timed: false, arrivals, strike_within: None };
        rig.run(phase).await?.all_verified()
    };
    // Each phase ends only when the workers have stopped fetching keys.
    let (all, first) = (&roster.spared[..], &roster.spared[..1]);
    calm("warm-up", all, options.warmups, Arrivals::InFlight(all.len().min(WARMING))).await?;

    let is_burst = options.scenario == Scenario::Burst;
    let overlapping =
        is_burst || load.backlog || load.rate.or(load.load).is_some() || load.in_flight.is_some();
    let (mut clean, mut capacity) = (None, None);
    if options.has_faults() || overlapping {
        clean = Some(calm("clean", first, options.clean_jobs, Arrivals::InFlight(1)).await?);
    }
    if load.load.is_some() {
        // One tenant would keep only its own cell busy.
        let cells = options.cluster.cells as usize;
        let senders = if cells == 1 { first } else { all };
        let each = (cells * load.capacity_jobs).div_ceil(senders.len());
        let backlog = calm("capacity", senders, each, Arrivals::Backlog).await?;
        capacity = Some(backlog.jobs.len() as f64 / backlog.elapsed.as_secs_f64());
    }
    let rate = load.rate.or(load.load.zip(capacity).map(|(share, capacity)| share * capacity));
    let arrivals = match rate {
        Some(rate) if load.even => Arrivals::Even(rate),
        Some(rate) => Arrivals::Poisson(rate),
        None if is_burst => Arrivals::Burst,
        None if load.backlog => Arrivals::Backlog,
        None => Arrivals::InFlight(load.in_flight.unwrap_or(1)),
    };
    if let Some(local) = &rig.local {
        local.unleash().await?;
    }
    let strike_within =
        clean.as_ref().map(median_latency).transpose()?.map(Duration::from_secs_f64);
    // Every part draws the whole market's jobs, and sends those of its own tenants.
    let times = arrivals.times(options.jobs, options.seed);
    let plan = |(number, sender): (usize, &usize)| {
        let due = times.as_ref().map(|times| times[number]);
        Some(Planned { tenant: roster.timed.get(sender)?.clone(), due })
    };
    let jobs: Vec<_> = options.senders().iter().enumerate().filter_map(plan).collect();
    ensure!(!jobs.is_empty(), "no job falls to this part; raise --jobs");
    let timed = rig.run(Phase { name: "job", jobs, is_timed: true, arrivals, strike_within });
    let loads_stores = |local: &Local| rate.is_some() && local.cluster.stores.is_some();
    let Some(local) = rig.local.as_ref().filter(|it| options.plays_tape() || loads_stores(it))
    else {
        return Ok(Timings { clean, capacity, rate, timed: timed.await?, costs: None });
    };
    let mut ledger = Ledger::open(local.cluster.clone(), rig.operator.clone()).await;
    let timed =
        tokio::select! { timed = timed => timed?, never = ledger.follow() => match never {} };
    let costs = Some(ledger.close(timed.jobs.len()).await);
    Ok(Timings { clean, capacity, rate, timed, costs })
}

fn median_latency(phase: &Measured) -> Result<f64> {
    let first_error = || phase.jobs.first().map(ToString::to_string).unwrap_or_default();
    Ok(Sample::of(&phase.jobs, |job| job.latency_s).with_context(first_error)?.median())
}

impl Timings {
    fn report(
        self,
        options: &Options,
        workload: &Workload,
        tenant: &Sender,
        yardstick_us: Option<f64>,
    ) -> Result<Report> {
        let (timed, clean) = (&self.timed, self.clean.as_ref().unwrap_or(&self.timed));
        let clean_latency_s = median_latency(clean)?;
        let sample =
            clean.jobs.iter().find_map(|job| job.outcome.as_ref()).context("no clean job")?;
        let witnesses = options.workload.witnesses;
        let gates = u64::from(witnesses) * tenant.submitter.circuit().gates;
        let per_gate = |phase: &Measured, usage: fn(&Reading) -> Option<u64>| {
            let spent = usage(&phase.after)? - usage(&phase.before)?;
            Some(spent as f64 / phase.jobs.iter().map(|job| job.gates).sum::<u64>() as f64)
        };
        let workers =
            |phase| per_gate(phase, |reading| Some(reading.workers.cpu_us)).unwrap_or_default();
        let (jobs, peaks) = (&timed.jobs, timed.after);
        let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
        let coordinators = |phase| per_gate(phase, |reading| Some(reading.coordinators?.cpu_us));
        let blamed =
            jobs.iter().flat_map(|job| &job.outcome).filter(|job| job.attempts > 1).count();
        let blame_cpu_share = || {
            let extra = (coordinators(timed)? - coordinators(clean)?) * jobs.len() as f64;
            (blamed > 0).then(|| extra / blamed as f64 / workers(clean))
        };
        let ideal = |capacity| {
            let due = jobs.iter().map(|job| job.due_s);
            Some(Sample::new(ideal_latencies(due, capacity, clean_latency_s))?.quantiles())
        };
        let worked_s = (timed.after.workers.cpu_us - timed.before.workers.cpu_us) as f64 / 1e6;
        let counts = &timed.counts;
        Ok(Report {
            scenario: options.scenario,
            network: options.network(),
            kind: workload.kind.clone(),
            constraints: workload.constraints.map(|each| u64::from(witnesses) * each),
            gates,
            witnesses,
            slice_bytes: sample.slice_bytes,
            chunks: tenant.submitter.circuit().chunks,
            workers: options.workers,
            clean_latency_s,
            capacity_jobs_per_s: self.capacity,
            offered_jobs_per_s: self.rate,
            elapsed_s: timed.elapsed.as_secs_f64(),
            witnesses_made_late: timed.witnesses_made_late,
            worker_cpu_us_per_gate: workers(timed),
            coordinator_cpu_us_per_gate: coordinators(timed),
            fleet_use: if timed.fleet_s > 0.0 { worked_s / timed.fleet_s } else { 0.0 },
            blame_cpu_share: blame_cpu_share(),
            hedged_share: counts.hedges as f64 / counts.requests.max(1) as f64,
            leader_core_ms_per_job: counts.core_busy_us as f64 / 1e3 / counts.proofs.max(1) as f64,
            ideal_latency_s: self.capacity.and_then(ideal),
            yardstick_us,
            worker_peak_mib: mib(peaks.workers.peak_bytes),
            coordinator_peak_mib: peaks.coordinators.map(|usage| mib(usage.peak_bytes)),
            worker_peak_mapped_mib: mib(peaks.workers.peak_mapped_bytes),
            coordinator_peak_mapped_mib: peaks
                .coordinators
                .map(|usage| mib(usage.peak_mapped_bytes)),
            barriers: sample.barriers,
            reply_bytes_per_chunk: sample.reply_bytes_per_chunk,
            proof_bytes: sample.proof_bytes,
            repeated_work_share: workers(timed) / workers(clean).max(f64::MIN_POSITIVE) - 1.0,
            errors: jobs
                .iter()
                .filter(|job| job.error.is_some())
                .map(ToString::to_string)
                .collect(),
            each_job: self.timed.jobs,
            ..Report::default()
        })
    }
}

fn compare_with_one_machine(
    report: &mut Report,
    machine: &OneMachine,
    roster: &Roster,
    dir: &Path,
) -> Result<()> {
    tracing::info!("proving each batch again on one machine");
    let mut equal = 0;
    for tenant in roster.timed.values() {
        for job in report.each_job.iter().filter(|job| job.tenant == tenant.name) {
            let Some(outcome) = &job.outcome else { continue };
            let batch = tenant.submitter.batches().numbered(job.batch, report.witnesses, dir)?;
            if Digest::of(&machine.prove(&batch.witnesses)?) == outcome.proof {
                equal += 1;
            } else {
                report.errors.push(format!("{job}, but its proof differs from one machine's"));
            }
        }
    }
    report.equal_to_local = Some(equal);
    Ok(())
}
