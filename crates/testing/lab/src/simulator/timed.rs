//! How long large jobs take, on the [scale model](super::model) of a fleet on the internet.
//!
//! It is the same world as that of the seeded faults, with the same rogues and the same checks.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardproof_protocol::Address;
use shardproof_protocol::api::{JobState, JobStatus, Span, Timeline};
use shardproof_prover::{Grouping, Scheme};
use shardproof_scheduler::Placement;

use super::calls::{Batch, Call, Heard, Witness};
use super::fleet::Role;
use super::model::{Hardware, LOG_CHUNK, Model};
use super::tenants::Client;
use super::{MILLISECOND, SECOND, Stage, Time, Weather, World, guarded};
use crate::faults::Seat;
use crate::rogue::Behaviour;

/// Jobs that fetch the keys, and give the fleet verified work, before any is timed.
const WARMUPS: usize = 4;
/// A witness arrives in so many parts.
const PARTS: u32 = 8;
const NEVER: Duration = Duration::from_secs(100_000);

/// What is wrong with the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// Nothing.
    Clean,
    /// All the jobs are sent at once.
    Backlog,
    /// One worker holds each reply back for two seconds.
    Straggler,
    /// One worker lies at the first barrier, and comes back under a new key.
    Cheater,
    /// One worker lies at the last barrier, and comes back under a new key.
    FalseOpening,
    /// A fifth collude, one lie an attempt, and come back under new keys.
    Spoilers,
    /// A third collude once they have verified work.
    Sleepers,
    /// A third answer later and later.
    Staircase,
    /// A third take twice as long as they need, and say that they took no time.
    Understated,
    /// One worker claims every chunk, answers garbage at once, and comes back under a new key.
    Grab,
    /// A third never answer, and keep reconnecting.
    Rejoin,
    /// Fresh identities, eight times the fleet, sit on whatever they are given.
    Crowd,
    /// The same crowd, and a third with verified work fall silent. Placement is theirs.
    Rigged,
}

/// The fleet and its jobs.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Two-core machines of mixed speed, near and far.
    #[arg(long, default_value_t = 128)]
    pub workers: usize,
    /// Of each job.
    #[arg(long, default_value_t = 252)]
    pub chunks: u64,
    /// The logarithm of a chunk's rows.
    #[arg(long, default_value_t = 17)]
    pub log_chunk: u8,
    /// How many are timed.
    #[arg(long, default_value_t = 5)]
    pub jobs: usize,
    /// How long a witness takes to arrive.
    #[arg(long, default_value_t = 500)]
    pub upload_ms: u64,
    /// Fixes every delay.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// What one scenario came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    /// The last job before the faults began.
    pub clean_latency_s: f64,
    /// From the first byte to the proof.
    pub each_job_s: Vec<f64>,
    /// Of each job.
    pub attempts: Vec<u32>,
    /// The workers' time for each job, as a multiple of that of the clean one.
    pub work: f64,
    /// For each barrier of the last job: its milliseconds, its requests, and how many workers had them.
    pub barriers: Vec<(u64, usize, usize)>,
}

/// Gives every request to an attacker, for as long as there is one.
#[derive(Debug, Default)]
struct Rigging(Mutex<BTreeSet<Address>>);

impl Placement for Rigging {
    fn choose(&self, barrier: usize, chunk: u32, workers: &[Address]) -> Option<Address> {
        let attackers = self.0.lock().expect("no holder panics");
        let own: Vec<_> =
            workers.iter().filter(|it| attackers.is_empty() || attackers.contains(it)).collect();
        let turn = chunk as usize + if attackers.is_empty() { 0 } else { barrier };
        own.get(turn % own.len().max(1)).copied().copied()
    }
}

/// Runs one scenario. An error is a broken promise, or a job that took ten minutes.
pub fn time(scenario: Scenario, settings: &Settings) -> Result<Figures> {
    let &Settings { chunks, log_chunk, jobs, seed, .. } = settings;
    let stage =
        Stage::of_one_circuit(Scheme::Powers, chunks << LOG_CHUNK, LOG_CHUNK, WARMUPS + jobs)?;
    guarded(|| {
        let (mut world, rigging) = (World::new(&stage, seed)?, Arc::new(Rigging::default()));
        (world.model, world.weather) = (Some(Model { log_chunk, chunks }), Weather::calm());
        (world.policy, world.clients) = Default::default();
        world.policy.rules.grouping = Grouping::One;
        world.policy.tuning.placement =
            (scenario == Scenario::Rigged).then(|| rigging.clone() as _);
        world.start_coordinators()?;
        (0..settings.workers).for_each(|number| world.rent(Hardware::of(number), Role::default()));
        world.after(0, World::market_reads);
        world.run_until(|world| world.now > 2 * SECOND)?;
        world.put_keys()?;

        let (mut figures, mut clean_work) = (Figures::default(), 0);
        for _ in 0..WARMUPS {
            let before = world.fleet.busy;
            figures.clean_latency_s = world.prove(1, settings)?[0].0;
            clean_work = world.fleet.busy - before;
            let pause = world.now + 3 * SECOND;
            world.run_until(|world| world.now > pause)?;
        }
        *rigging.0.lock().expect("no holder panics") = world.corrupt(scenario, settings.workers);
        let (pause, before) = (world.now + SECOND, world.fleet.busy);
        world.run_until(|world| world.now > pause)?;
        while figures.each_job_s.len() < jobs {
            let at_once = if scenario == Scenario::Backlog { jobs } else { 1 };
            for (seconds, status, timeline) in world.prove(at_once, settings)? {
                figures.barriers = barriers(&timeline);
                figures.each_job_s.push(seconds);
                figures.attempts.push(status.attempts);
            }
        }
        figures.work = (world.fleet.busy - before) as f64 / jobs as f64 / clean_work as f64;
        Ok(figures)
    })
}

fn barriers(timeline: &Timeline) -> Vec<(u64, usize, usize)> {
    let barrier = |spans: &[Span]| {
        let end = spans.iter().filter_map(|span| span.ended_at).max().unwrap_or(0);
        let workers: BTreeSet<_> = spans.iter().map(|span| span.worker).collect();
        (end.saturating_sub(spans[0].sent_at), spans.len(), workers.len())
    };
    timeline
        .spans
        .chunk_by(|a, b| (a.attempt, a.barrier) == (b.attempt, b.barrier))
        .map(barrier)
        .collect()
}

impl World {
    /// Returns the attackers.
    fn corrupt(&mut self, scenario: Scenario, workers: usize) -> BTreeSet<Address> {
        use shardproof_prover::Step::{Open, Wires};
        let sits = Behaviour::Wait(NEVER);
        let (every, behaviour, returns) = match scenario {
            Scenario::Clean | Scenario::Backlog | Scenario::Crowd => {
                (usize::MAX, Behaviour::Honest, false)
            }
            Scenario::Straggler => (workers, Behaviour::Wait(Duration::from_secs(2)), false),
            Scenario::Cheater => (workers, Behaviour::Lie(Wires), true),
            Scenario::FalseOpening => (workers, Behaviour::Lie(Open), true),
            Scenario::Spoilers => (5, Behaviour::Spoiler, true),
            Scenario::Sleepers => (3, Behaviour::Spoiler, false),
            Scenario::Staircase => (3, Behaviour::Honest, false),
            Scenario::Understated => (3, Behaviour::Understate, false),
            Scenario::Grab => (workers, Behaviour::Grab, true),
            Scenario::Rejoin => (3, Behaviour::Rejoin, false),
            Scenario::Rigged => (3, sits, false),
        };
        // Every third, or fifth, from each site and of each speed.
        let numbers =
            (0..workers).filter(|number| (number + number / 10) % every == 0 && every <= workers);
        let numbers: Vec<_> = numbers.take(workers.div_ceil(every)).collect();
        let mut attackers = BTreeSet::new();
        for (index, &number) in (0..).zip(&numbers) {
            let stairs = Behaviour::Staircase(Seat { index, fleet: numbers.len() as _ });
            let behaviours = vec![if scenario == Scenario::Staircase { stairs } else { behaviour }];
            attackers.insert(self.recast(
                number,
                Role { behaviours, returns },
                scenario == Scenario::Spoilers,
            ));
        }
        if matches!(scenario, Scenario::Crowd | Scenario::Rigged) {
            for _ in 0..8 * workers {
                self.rent(Hardware::of(0), Role { behaviours: vec![sits], returns: false });
            }
        }
        attackers
    }

    /// Sends so many batches at once, and waits for them. Returns each one's seconds.
    fn prove(
        &mut self,
        batches: usize,
        settings: &Settings,
    ) -> Result<Vec<(f64, JobStatus, Timeline)>> {
        let (first, start, done) = (self.clients.len(), self.now, Arc::new(Mutex::new(Vec::new())));
        for number in first..first + batches {
            let batch = Batch {
                tenant: "north",
                number: number as u64,
                statement: number,
                witness: Witness::Good,
            };
            self.clients.push(Client::new(batch, Call::Register));
            let (statements, done, upload) =
                (self.statements.clone(), done.clone(), settings.upload_ms);
            let (chunks, wait) = (settings.chunks as u32, (number - first) as u64 * upload);
            self.call_any_leader(
                |process, leader| {
                    let (intake, keeper) = (process.intake.clone(), leader.clone());
                    let call = move |call| {
                        batch.call(call, statements.clone(), intake.clone(), leader.clone())
                    };
                    async move {
                        let pause = |ms| tokio::time::sleep(Duration::from_millis(ms));
                        // A tenant's uploads share its link, and finish in order.
                        pause(wait).await;
                        call(Call::Register).await?;
                        let Heard::Upload(id, _) = call(Call::Open).await? else {
                            bail!("it needs no witness")
                        };
                        let parts = (0..PARTS).map(|part| {
                            let send = call(Call::Send(
                                id,
                                chunks * part / PARTS..chunks * (part + 1) / PARTS,
                            ));
                            async move {
                                pause(upload * u64::from(part + 1) / u64::from(PARTS)).await;
                                send.await
                            }
                        });
                        futures::future::try_join_all(parts.collect::<Vec<_>>()).await?;
                        call(Call::Submit(id)).await?;
                        loop {
                            match call(Call::Poll).await? {
                                Heard::Status(job, Some(proof)) => {
                                    return Ok((
                                        job,
                                        proof,
                                        keeper.timeline(batch.tenant, batch.number).await?,
                                    ));
                                }
                                Heard::Status(job, _) if job.state == JobState::Failed => {
                                    bail!("{job:?}")
                                }
                                _ => pause(10).await,
                            }
                        }
                    }
                },
                move |world, proved: Result<_>| {
                    let (job, proof, timeline) = proved.context("a job failed")?;
                    world.check_status(number, Default::default(), &job, Some(&proof))?;
                    let seconds = ((world.now - start) / MILLISECOND) as f64 / 1e3;
                    done.lock().expect("no holder panics").push((seconds, *job, timeline));
                    Ok(())
                },
            );
        }
        let (limit, count): (Time, _) =
            (start + 600 * SECOND, || done.lock().expect("no holder panics").len());
        self.run_until(|world| count() == batches || world.now > limit)?;
        ensure!(count() == batches, "a job took ten minutes");
        Ok(std::mem::take(&mut done.lock().expect("no holder panics")))
    }
}
