//! One stretch of jobs, timed and metered.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt, stream};
use shardproof_client::SubmitOptions;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use super::accomplice::Accomplice;
use super::arrivals::Arrivals;
use super::barriers;
use super::local::Local;
use super::meter::{Meter, Reading};
use super::observer::{Counts, Observer};
use super::options::Options;
use super::record::{Line, Record};
use super::report::Job;
use super::sender::{Sender, Stocked};
use super::summary::TARGET_S;

/// With more jobs than this, timelines are read only when they are needed.
const JOBS_WITH_BARRIERS: usize = 50;
/// So many witnesses are made at once.
const MAKERS: usize = 4;
/// How often a record gets the workers' CPU and the new verdicts.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// What all phases of a run share.
pub struct Rig {
    pub options: Options,
    pub dir: PathBuf,
    pub operator: Observer,
    pub meter: Meter,
    pub record: Record,
    /// How many each cell had before the run.
    pub earlier_verdicts: Vec<usize>,
    pub local: Option<Local>,
    pub accomplice: Option<Accomplice>,
}

#[derive(Clone)]
pub struct Planned {
    pub tenant: Arc<Sender>,
    /// From the phase's start. `None` if it depends on the service.
    pub due: Option<Duration>,
}

pub struct Phase {
    pub name: &'static str,
    pub jobs: Vec<Planned>,
    pub is_timed: bool,
    pub arrivals: Arrivals,
    /// T, if the scenario's blows are to fall in this phase.
    pub strike_within: Option<Duration>,
}

pub struct Measured {
    /// In the order in which they were due.
    pub jobs: Vec<Job>,
    pub before: Reading,
    pub after: Reading,
    pub began: SystemTime,
    pub elapsed: Duration,
    /// Thread-seconds that the fleet had. Between jobs that follow each other it has none.
    pub fleet_s: f64,
    pub counts: Counts,
    /// Witnesses that did not fit on the disk beforehand, and were made while other jobs ran.
    pub witnesses_made_late: usize,
}

impl Measured {
    pub fn all_verified(self) -> Result<Self> {
        for job in &self.jobs {
            ensure!(job.error.is_none(), "without any fault, {job}");
        }
        Ok(self)
    }
}

impl Rig {
    pub async fn run(self: &Arc<Self>, phase: Phase) -> Result<Measured> {
        let options = &self.options;
        let witnesses = options.workload.witnesses;
        let bytes = phase.jobs.iter().scan(0, |sum, job| {
            *sum += u64::from(witnesses) * job.tenant.witness_bytes;
            Some(*sum as f64)
        });
        let fitting = bytes.take_while(|&sum| sum <= options.load.witness_gib * f64::from(1 << 30));
        let count = phase.jobs.len();
        let ahead = match phase.arrivals {
            Arrivals::InFlight(jobs) => jobs,
            _ => fitting.count().max(1),
        };
        let (made, mut stock) = mpsc::unbounded_channel();
        let (room, dir, mut maker) =
            (Arc::new(Semaphore::new(ahead)), self.dir.clone(), JoinSet::new());
        let (places, planned) = (room.clone(), phase.jobs.clone());
        let make = move |job: Planned| {
            let (places, dir) = (places.clone(), dir.clone());
            let number = job.tenant.submitter.batches().take_number();
            async move {
                let place = places.acquire_owned().await?;
                let tenant = job.tenant.clone();
                let make = move || tenant.submitter.make(number, witnesses, &dir);
                anyhow::Ok((job, spawn_blocking(make).await??, place))
            }
        };
        let making = stream::iter(planned).map(make).buffered(MAKERS);
        maker.spawn(making.map(move |batch| drop(made.send(batch))).collect::<()>());
        while stock.len() < ahead && !stock.is_closed() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }

        let is_recorded = phase.is_timed && options.record.is_some();
        if is_recorded {
            for Planned { tenant, due } in &phase.jobs {
                let (kind, due_s) = (tenant.kind.clone(), due.map(|due| due.as_secs_f64()));
                self.record.write(&Line::Planned { kind, due_s })?;
            }
        }
        let agreed = match &options.start_at {
            Some(at) if phase.is_timed => Some(at.wait().await?),
            _ => None,
        };

        let fleet = if options.meters() { self.operator.workers().await? } else { Vec::new() };
        let threads: u32 = fleet.iter().filter(|it| it.connected).map(|it| it.threads).sum();
        let earlier = self.counts().await?;
        let (before, start) = (self.meter.read().await?, agreed.unwrap_or_else(Instant::now));
        let send_all = async {
            let mut running = JoinSet::new();
            for number in 0..count {
                let (Planned { tenant, due }, batch, place) =
                    stock.recv().await.context("generating a witness panicked")??;
                if let (Some(local), Some(_)) = (&self.local, phase.strike_within) {
                    local.before_job(number).await?;
                }
                let due = due.map_or_else(Instant::now, |due| start + due);
                let rig = self.clone();
                let (room, place) = match phase.arrivals {
                    Arrivals::InFlight(_) => (None, Some(place)),
                    _ => (Some(place), None),
                };
                let record = if phase.is_timed { rig.record.clone() } else { Record::default() };
                running.spawn(async move {
                    if due > Instant::now() {
                        tokio::time::sleep_until(due.into()).await;
                    }
                    let job = Job {
                        tenant: tenant.name.clone(),
                        batch: batch.number,
                        due_s: (due - start).as_secs_f64(),
                        sent_late_s: due.elapsed().as_secs_f64(),
                        gates: rig.gates(&tenant),
                        ..Job::default()
                    };
                    let job =
                        rig.prove(&tenant, Stocked { batch, room }, due, job).boxed().shared();
                    let strike = async {
                        match (&rig.local, phase.strike_within) {
                            (Some(local), Some(within)) => {
                                local.strike(number, within, job.clone()).await
                            }
                            _ => Ok(()),
                        }
                    };
                    let (job, struck) = tokio::join!(job.clone(), strike);
                    tracing::info!("{} {}/{count}: {job}", phase.name, number + 1);
                    let job = rig.with_timeline(&tenant, job).await;
                    drop(place);
                    let job = struck.and(job)?;
                    record.write(&Line::Ended { number, job: job.clone().into() })?;
                    Ok((number, job))
                });
            }
            running.join_all().await.into_iter().collect::<Result<Vec<_>>>()
        };
        let kill = async {
            match &self.local {
                Some(local) if phase.is_timed => local.play_outages(start).await,
                _ => Ok(()),
            }
        };
        let send_all = async {
            tokio::select! {
                jobs = send_all => jobs,
                Err(error) = kill => Err(error),
                Err(error) = self.watch(start, before), if is_recorded => Err(error),
            }
        };
        let mut jobs = match &self.accomplice {
            Some(accomplice) => accomplice.beside(send_all).await??,
            None => send_all.await?,
        };
        let elapsed = start.elapsed();
        let began = SystemTime::now() - elapsed;
        let counts = self.counts().await?.since(&earlier);
        jobs.sort_by_key(|&(number, _)| number);
        // Work that is still running was caused by these jobs, and is theirs to pay for.
        // Where others send jobs too, the fleet is never quiet.
        if options.part.is_none() {
            self.operator.await_quiet().await?;
        }
        let after = self.meter.read().await?;
        if is_recorded {
            self.record_cpu(start, before, after)?;
        }
        let latencies = jobs.iter().flat_map(|(_, job)| &job.outcome).map(|job| job.latency_s);
        let is_alone = phase.arrivals == Arrivals::InFlight(1);
        let busy_s = if is_alone { latencies.sum() } else { elapsed.as_secs_f64() };
        Ok(Measured {
            fleet_s: f64::from(threads) * busy_s,
            counts,
            jobs: jobs.into_iter().map(|(_, job)| job).collect(),
            before,
            after,
            began,
            elapsed,
            witnesses_made_late: phase.jobs.iter().skip(ahead).flat_map(|job| job.due).count(),
        })
    }

    async fn counts(&self) -> Result<Counts> {
        if self.options.meters() { self.operator.counts().await } else { Ok(Counts::default()) }
    }

    /// Keeps the record up to date, in case the run is stopped. It ends only if that cannot be written.
    async fn watch(&self, start: Instant, before: Reading) -> Result<()> {
        let tick = async {
            loop {
                self.record.write(&Line::Clock { at_s: start.elapsed().as_secs_f64() })?;
                tokio::time::sleep(BETWEEN_LOOKS).await;
            }
        };
        let look = async {
            let mut seen = self.earlier_verdicts.clone();
            loop {
                tokio::time::sleep(BETWEEN_LOOKS).await;
                // A service that is down now is asked again.
                if let Ok(now) = self.meter.read().await {
                    self.record_cpu(start, before, now)?;
                }
                for verdict in self.operator.new_verdicts(&mut seen).await.unwrap_or_default() {
                    self.record.write(&Line::Convicted(verdict))?;
                }
            }
        };
        tokio::select! { failed = tick => failed, failed = look, if self.options.meters() => failed }
    }

    fn record_cpu(&self, start: Instant, before: Reading, now: Reading) -> Result<()> {
        let at_s = start.elapsed().as_secs_f64();
        let cpu_s = (now.workers.cpu_us - before.workers.cpu_us) as f64 / 1e6;
        if self.options.meters() {
            self.record.write(&Line::Workers { at_s, cpu_s })
        } else {
            Ok(())
        }
    }

    fn gates(&self, tenant: &Sender) -> u64 {
        u64::from(self.options.workload.witnesses) * tenant.submitter.circuit().gates
    }

    async fn prove(&self, tenant: &Sender, stocked: Stocked, due: Instant, job: Job) -> Job {
        let options = SubmitOptions {
            slicing: self.options.slicing.unwrap_or_default(),
            deadline: Some(Duration::from_secs(self.options.deadline_s)),
        };
        let proved = tenant.submitter.prove(stocked, options, due).await.and_then(|proved| {
            ensure!(proved.attempts > 0, "its statement had been proved before");
            Ok(proved)
        });
        if proved.is_err() {
            tenant.submitter.abandon(job.batch).await;
        }
        let error = proved.as_ref().err().map(|error| format!("{error:#}"));
        Job { error, outcome: proved.ok(), ..job }
    }

    async fn with_timeline(&self, tenant: &Sender, mut job: Job) -> Result<Job> {
        let Options { jobs, timelines, record, .. } = &self.options;
        let is_slow = job.outcome.as_ref().is_some_and(|it| it.latency_s > TARGET_S);
        let is_wanted = record.is_some() && (is_slow || job.is_sampled());
        if job.had_failed_attempt()
            || is_wanted
            || timelines.is_some()
            || *jobs <= JOBS_WITH_BARRIERS
        {
            // A new leader has forgotten it. Every lie in the job then counts as used.
            let timeline = tenant.timeline(job.batch).await.unwrap_or_default();
            if let Some(dir) = timelines {
                fs::create_dir_all(dir)?;
                fs::write(
                    dir.join(format!("{}.{}.json", job.tenant, job.batch)),
                    serde_json::to_vec(&timeline)?,
                )?;
            }
            job.time =
                job.outcome.iter().flat_map(|proved| barriers::of(&timeline, proved)).collect();
            for span in timeline.spans.iter().filter(|span| barriers::was_used(span)) {
                *job.answers.entry(span.worker).or_default() += 1;
            }
            if job.had_failed_attempt() {
                job.unused = super::blame::unused(timeline);
            }
        }
        Ok(job)
    }
}
