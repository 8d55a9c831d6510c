//! One stretch of jobs, timed and metered.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use shardproof_client::SubmitOptions;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use super::accomplice::Accomplice;
use super::arrivals::{Arrivals, senders};
use super::barriers;
use super::local::Local;
use super::meter::{Meter, Reading};
use super::observer::Observer;
use super::options::Options;
use super::report::Job;
use super::sender::Sender;
use crate::tenant::Batch;

/// With more jobs than this, timelines are read only when they are needed.
const JOBS_WITH_BARRIERS: usize = 50;

/// What all phases of a run share.
pub struct Rig {
    pub options: Options,
    pub dir: PathBuf,
    pub operator: Observer,
    pub meter: Meter,
    pub local: Option<Local>,
    pub accomplice: Option<Accomplice>,
}

pub struct Phase<'a> {
    pub name: &'static str,
    pub tenants: &'a [Arc<Sender>],
    pub jobs: usize,
    pub arrivals: Arrivals,
    /// T, if the scenario's blows are to fall in this phase.
    pub strike_within: Option<Duration>,
}

pub struct Measured {
    /// In the order in which they were due.
    pub jobs: Vec<Job>,
    pub before: Reading,
    pub after: Reading,
    pub elapsed: Duration,
    /// Thread-seconds that the fleet had. Between jobs that follow each other it has none.
    pub fleet_s: f64,
    pub hedged_share: f64,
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
    pub async fn run(self: &Arc<Self>, phase: Phase<'_>) -> Result<Measured> {
        let options = &self.options;
        let times = phase.arrivals.times(phase.jobs, options.seed);
        let witnesses = options.workload.witnesses;
        let witness_bytes = 32 * u64::from(witnesses) * phase.tenants[0].submitter.circuit().gates;
        let fitting = options.load.witness_gib * f64::from(1 << 30) / witness_bytes as f64;
        let ahead = times.as_ref().map_or(1, |_| (fitting as usize).min(phase.jobs).max(1));

        let senders = senders(phase.jobs, phase.tenants.len(), options.skew());
        let senders: Vec<_> =
            senders.into_iter().map(|index| phase.tenants[index].clone()).collect();
        let (made, mut stock) = mpsc::unbounded_channel();
        let (room, dir, mut maker) =
            (Arc::new(Semaphore::new(ahead)), self.dir.clone(), JoinSet::new());
        maker.spawn(async move {
            for tenant in senders {
                let (place, dir) = (room.clone().acquire_owned().await?, dir.clone());
                let make = move || {
                    tenant
                        .submitter
                        .batches()
                        .next(witnesses, &dir)
                        .map(|batch| (tenant, batch, place))
                };
                let _ = made.send(spawn_blocking(make).await?);
            }
            anyhow::Ok(())
        });
        while stock.len() < ahead && !stock.is_closed() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }

        let ready = self.operator.workers().await?.into_iter().filter(|worker| worker.connected);
        let threads: u32 = ready.map(|worker| worker.threads).sum();
        let earlier = self.operator.counts().await?;
        let (before, start) = (self.meter.read().await?, Instant::now());
        let send_all = async {
            let mut running = JoinSet::new();
            for number in 0..phase.jobs {
                let (tenant, batch, place) =
                    stock.recv().await.context("generating a witness panicked")??;
                if let (Some(local), Some(_)) = (&self.local, phase.strike_within) {
                    local.before_job(number).await?;
                }
                let due = times.as_ref().map_or_else(Instant::now, |times| start + times[number]);
                let rig = self.clone();
                running.spawn(async move {
                    if due > Instant::now() {
                        tokio::time::sleep_until(due.into()).await;
                    }
                    let job = rig.prove(&tenant, batch, due, start).boxed().shared();
                    let strike = async {
                        match (&rig.local, phase.strike_within) {
                            (Some(local), Some(within)) => {
                                local.strike(number, within, job.clone()).await
                            }
                            _ => Ok(()),
                        }
                    };
                    let (job, struck) = tokio::join!(job.clone(), strike);
                    tracing::info!("{} {}/{}: {job}", phase.name, number + 1, phase.jobs);
                    let job = rig.with_timeline(&tenant, job).await;
                    drop(place);
                    struck.and(job).map(|job| (number, job))
                });
            }
            running.join_all().await.into_iter().collect::<Result<Vec<_>>>()
        };
        let mut jobs = match &self.accomplice {
            Some(accomplice) => accomplice.beside(send_all).await??,
            None => send_all.await?,
        };
        let elapsed = start.elapsed();
        jobs.sort_by_key(|&(number, _)| number);
        // Work that is still running was caused by these jobs, and is theirs to pay for.
        self.operator.await_quiet().await?;
        let later = self.operator.counts().await?;
        let since = if later.epoch == earlier.epoch { earlier } else { Default::default() };
        let latencies = jobs.iter().flat_map(|(_, job)| &job.outcome).map(|job| job.latency_s);
        let busy_s = if times.is_some() { elapsed.as_secs_f64() } else { latencies.sum() };
        Ok(Measured {
            fleet_s: f64::from(threads) * busy_s,
            hedged_share: (later.hedges - since.hedges) as f64
                / (later.requests - since.requests).max(1) as f64,
            jobs: jobs.into_iter().map(|(_, job)| job).collect(),
            before,
            after: self.meter.read().await?,
            elapsed,
            witnesses_made_late: times.map_or(0, |_| phase.jobs - ahead),
        })
    }

    async fn prove(&self, tenant: &Sender, batch: Batch, due: Instant, start: Instant) -> Job {
        let options = SubmitOptions {
            slicing: self.options.slicing.unwrap_or_default(),
            deadline: Some(Duration::from_secs(self.options.deadline_s)),
        };
        let proved = tenant.submitter.prove(&batch, options, due).await.and_then(|proved| {
            ensure!(proved.attempts > 0, "its statement had been proved before");
            Ok(proved)
        });
        if proved.is_err() {
            tenant.submitter.abandon(batch.number).await;
        }
        Job {
            tenant: tenant.name.clone(),
            batch: batch.number,
            due_s: (due - start).as_secs_f64(),
            error: proved.as_ref().err().map(|error| format!("{error:#}")),
            outcome: proved.ok(),
            time: Vec::new(),
            answers: Default::default(),
            unused: Vec::new(),
        }
    }

    async fn with_timeline(&self, tenant: &Sender, mut job: Job) -> Result<Job> {
        let Options { jobs, timelines, .. } = &self.options;
        if job.had_failed_attempt() || timelines.is_some() || *jobs <= JOBS_WITH_BARRIERS {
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
