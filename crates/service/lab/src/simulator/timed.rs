//! How long large jobs take, on the [scale model](super::model) of a fleet on the internet.
//!
//! It is the same world as that of the seeded faults, with the same rogues and the same checks.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, Span, Timeline};
use shardproof_prover::{Grouping, Scheme};

use super::calls::{Batch, Call, Heard};
use super::fleet::Role;
use super::model::{Hardware, LOG_CHUNK, Model};
use super::tenants::Client;
use super::{MILLISECOND, SECOND, Stage, Time, Weather, World, guarded};
use crate::bench::Scenario;
use crate::checker::history::Witness;
use crate::faults::{JOBS_FOR_EACH_LIE, PAUSE, Seat};
use crate::rogue::Behaviour;

/// Jobs that fetch the keys, and give the fleet verified work, before any is timed.
const WARMUPS: usize = 4;
/// A witness arrives in so many parts.
const PARTS: u32 = 8;
const NEVER: Duration = Duration::from_secs(100_000);

const POLL: Time = 10 * MILLISECOND;
const TENANTS: [&str; 8] = ["north", "south", "east", "west", "up", "down", "near", "far"];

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
    /// In `market`, the mean time between two jobs.
    #[arg(long, default_value_t = 3000)]
    pub gap_ms: u64,
    /// What the cheater does.
    #[arg(long, default_value = "lie:wires")]
    pub lie: Behaviour,
    // It shows what a change of leader adds to a scenario, and gains no time. Off, so that each
    // scenario has only its own faults. Turn it on after a change to recovery.
    // journal/fleet-simulator.md is about the model, and docs/benchmark.md about this flag.
    /// Kill the leader in each job, whatever the scenario.
    #[arg(long)]
    pub failover: bool,
    // It shows the backstop's bound by itself: a full-size job then took 31 to 36 s. Off, since the
    // real placement is not the attackers'. Turn it on after a change to the backstop. See
    // journal/backstop.md.
    /// A third with verified work fall silent too, and placement is theirs.
    #[arg(long)]
    pub rigged: bool,
    // It tells the scheduler's delays from the store's: a rigged job took 31 s with it, and 107 s
    // without, before the fix in journal/bugs/strangers-exhaust-the-store.md. Off, since no real
    // store is unlimited. Turn it on only to see whether the store is the bottleneck.
    /// The store serves every worker at the speed of its link, however many download at once.
    #[arg(long)]
    pub unlimited_store: bool,
    // It shows what the early start gains, and gains nothing itself. Off, since the service starts
    // early. Turn it on after a change to uploads. See journal/bugs/early-steps-are-unpaid.md.
    /// Ask no worker before the job is acknowledged.
    #[arg(long)]
    pub late_start: bool,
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
    /// How many identities were convicted.
    pub verdicts: u64,
    /// How often the leader changed.
    pub failovers: u64,
    /// The workers' time for each job, as a multiple of that of the clean one.
    pub work: f64,
    /// The share of that time that went into second copies of requests, and into rebuilding chunks.
    pub waste: f64,
    /// How many keys the workers fetched for each job.
    pub downloads: u64,
    /// What the leader's core thread was charged for each job.
    pub leader_core_ms: u64,
    /// For each barrier of the last job: its milliseconds, its requests, and how many workers had them.
    pub barriers: Vec<(u64, usize, usize)>,
}

/// Which workers take another role, once the clean jobs are over.
enum Cast {
    Nobody,
    One(Behaviour),
    /// One in so many, from each site and of each speed.
    Every(usize, Behaviour),
}

/// The model has no gateway, so it lacks some of the benchmark's scenarios.
fn cast(scenario: Scenario, settings: &Settings) -> Option<Cast> {
    use Scenario::*;
    Some(match scenario {
        Clean | Burst | Crowd | Failover | Market => Cast::Nobody,
        Straggler => Cast::One(Behaviour::Wait(PAUSE)),
        Cheater => Cast::One(settings.lie),
        Grab => Cast::One(Behaviour::Grab),
        Mute => Cast::One(Behaviour::Mute),
        Spoilers => Cast::Every(5, Behaviour::Spoiler),
        Sleepers => Cast::Every(3, Behaviour::Spoiler),
        Staircase => Cast::Every(3, Behaviour::Staircase(Seat { index: 0, fleet: 1 })),
        Understated => Cast::Every(3, Behaviour::Understate),
        Rejoin => Cast::Every(3, Behaviour::Rejoin),
        _ => return None,
    })
}

impl Settings {
    /// Those that the model can play.
    pub fn scenarios(&self) -> Vec<Scenario> {
        let all = Scenario::value_variants().iter().copied();
        all.filter(|&scenario| cast(scenario, self).is_some()).collect()
    }
}

/// Runs one scenario. An error is a broken promise, or a job that took ten minutes.
pub fn time(scenario: Scenario, settings: &Settings) -> Result<Figures> {
    let &Settings { chunks, log_chunk, jobs, seed, .. } = settings;
    let Some(cast) = cast(scenario, settings) else {
        bail!("the model cannot play {scenario:?}; use the benchmark")
    };
    let stage =
        Stage::of_one_circuit(Scheme::Powers, chunks << LOG_CHUNK, LOG_CHUNK, WARMUPS + jobs)?;
    guarded(|| {
        let (mut world, has_unlimited_store) =
            (World::new(&stage, seed)?, settings.unlimited_store);
        (world.model, world.weather) =
            (Some(Model { log_chunk, chunks, has_unlimited_store }), Weather::calm());
        (world.policy, world.clients) = Default::default();
        world.policy.rules.grouping = Grouping::One;
        world.policy.rules.starts_early = !settings.late_start;
        world.policy.rules.is_last_resort = false;
        world.policy.tuning.placement = settings.rigged.then(|| world.rigging.clone() as _);
        world.start_coordinators()?;
        (0..settings.workers).for_each(|number| world.rent(Hardware::of(number), Role::default()));
        world.after(0, World::market_reads);
        world.run_until(|world| world.now > 2 * SECOND)?;
        world.put_keys(0)?;

        let (mut figures, mut clean_work) = (Figures::default(), 0);
        for _ in 0..WARMUPS {
            let before = world.fleet.busy;
            figures.clean_latency_s = world.prove(1, None, settings)?[0].0;
            clean_work = world.fleet.busy - before;
            let pause = world.now + 3 * SECOND;
            world.run_until(|world| world.now > pause)?;
        }
        world.corrupt(scenario, cast, settings);
        let (pause, before) = (world.now + SECOND, world.fleet.busy);
        let useful = world.fleet.useful;
        world.run_until(|world| world.now > pause)?;
        let (downloads, core_ms) = (world.fleet.downloads, world.core_ms.load(Relaxed));
        if scenario == Scenario::Market {
            (figures.each_job_s, figures.attempts) = world.trade(settings)?.into_iter().unzip();
        }
        let has_failover =
            settings.failover || matches!(scenario, Scenario::Failover | Scenario::Mute);
        // From its acknowledgement, the moments of the kill are spread over most of a clean job.
        let rest = 0.9 * (figures.clean_latency_s - settings.upload_ms as f64 / 1e3);
        while figures.each_job_s.len() < jobs {
            let at_once = if scenario == Scenario::Burst { jobs } else { 1 };
            let kill = rest * (figures.each_job_s.len() as f64 + 0.5) / jobs as f64;
            let kill = has_failover.then_some((kill * SECOND as f64) as Time);
            for (seconds, attempts) in world.prove(at_once, kill, settings)? {
                figures.each_job_s.push(seconds);
                figures.attempts.push(attempts);
            }
        }
        figures.work = (world.fleet.busy - before) as f64 / jobs as f64 / clean_work as f64;
        figures.waste =
            1.0 - (world.fleet.useful - useful) as f64 / (world.fleet.busy - before) as f64;
        figures.downloads = (world.fleet.downloads - downloads) / jobs as u64;
        figures.leader_core_ms = (world.core_ms.load(Relaxed) - core_ms) / jobs as u64;
        world.finish()?;
        (figures.verdicts, figures.failovers) = (world.tally.verdicts, world.tally.terms - 1);
        figures.barriers = barriers(&world.last_timeline()?);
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

/// A client calls again after these, as when an earlier batch is archived during the call.
fn is_transient(heard: &Result<Heard, ApiError>) -> bool {
    heard.as_ref().is_err_and(|error| error.code.is_transient())
}

/// One batch on its way.
#[derive(Clone)]
struct Job {
    batch: Batch,
    due: Time,
    chunks: u32,
    upload: Time,
    /// How long after the acknowledgement the leader is killed, unless it has a proof to show sooner.
    kill: Option<Time>,
    owes_kill: Arc<AtomicBool>,
    /// Gets the time that it took, and its attempts.
    proved: mpsc::Sender<(Time, u32)>,
}

impl World {
    fn corrupt(&mut self, scenario: Scenario, cast: Cast, settings: &Settings) {
        let (workers, sits) = (settings.workers, Behaviour::Wait(NEVER));
        let (every, count, behaviour) = match cast {
            _ if settings.rigged => (3, workers.div_ceil(3), sits),
            Cast::Nobody => (1, 0, Behaviour::Honest),
            Cast::One(behaviour) => (1, 1, behaviour),
            Cast::Every(every, behaviour) => (every, workers.div_ceil(every), behaviour),
        };
        let numbers = (0..workers).filter(|number| (number + number / 10) % every == 0);
        let numbers: Vec<_> = numbers.take(count).collect();
        // Convicts come back under new keys, but for sleepers, whose point is their verified work.
        let (returns, starts_afresh) =
            (scenario != Scenario::Sleepers, scenario == Scenario::Spoilers);
        for (index, &number) in (0..).zip(&numbers) {
            let behaviours = vec![match behaviour {
                Behaviour::Staircase(_) => {
                    Behaviour::Staircase(Seat { index, fleet: numbers.len() as _ })
                }
                other => other,
            }];
            self.recast(number, Role { behaviours, returns }, starts_afresh);
        }
        if scenario == Scenario::Crowd {
            for _ in 0..8 * workers {
                self.rent(Hardware::of(0), Role { behaviours: vec![sits], returns: false });
            }
        }
    }

    /// Sends so many batches at once, and waits for them. Returns each one's seconds and attempts.
    /// The leader is killed only once the last is acknowledged.
    fn prove(
        &mut self,
        batches: usize,
        kill: Option<Time>,
        settings: &Settings,
    ) -> Result<Vec<(f64, u32)>> {
        let (proved, proofs) = mpsc::channel();
        for turn in 0..batches as u64 {
            let kill = kill.filter(|_| turn + 1 == batches as u64);
            let job = self.job(TENANTS[0], self.now, kill, settings, &proved);
            // A tenant's uploads share its link, and finish in order.
            self.after(turn * job.upload, |world| world.open(job));
        }
        self.await_proofs(self.now, proofs)
    }

    /// Jobs arrive at random, half of them from one tenant. During each a tenth of the fleet is
    /// replaced and one worker stands still, and in one of five a worker lies.
    fn trade(&mut self, settings: &Settings) -> Result<Vec<(f64, u32)>> {
        let (mut due, (proved, proofs)) = (self.now, mpsc::channel());
        // The same traffic, whatever the scheduler does.
        let mut lots = ChaCha8Rng::seed_from_u64(settings.seed);
        for number in 0..settings.jobs {
            due += (-lots.random::<f64>().ln() * (settings.gap_ms * MILLISECOND) as f64) as Time;
            let tenant = TENANTS[if number % 2 == 0 { 0 } else { 1 + number / 2 % 7 }];
            let job = self.job(tenant, due, None, settings, &proved);
            if number % JOBS_FOR_EACH_LIE as usize == 0 {
                self.cue(lots.random_range(0..settings.workers), job.batch, settings.lie);
            }
            self.at(due, |world| world.open(job));
            for blow in 0..=settings.workers / 10 {
                let worker = lots.random_range(0..settings.workers);
                self.at(due + lots.random_range(0..4 * SECOND), move |world| {
                    match blow {
                        0 => world.freeze_worker(worker, PAUSE.as_micros() as Time),
                        _ => world.replace_machine(worker),
                    }
                    Ok(())
                });
            }
        }
        self.await_proofs(due, proofs)
    }

    /// The tenant's next batch.
    fn job(
        &mut self,
        tenant: &'static str,
        due: Time,
        kill: Option<Time>,
        settings: &Settings,
        proved: &mpsc::Sender<(Time, u32)>,
    ) -> Job {
        let number = self.clients.iter().filter(|it| it.batch.tenant == tenant).count() as u64;
        let batch = Batch { tenant, number, statement: self.clients.len(), witness: Witness::Good };
        self.clients.push(Client::new(batch, Call::Register));
        let (chunks, upload) = (settings.chunks as u32, settings.upload_ms * MILLISECOND);
        let owes_kill = Arc::new(AtomicBool::new(kill.is_some()));
        Job { batch, due, chunks, upload, kill, owes_kill, proved: proved.clone() }
    }

    fn await_proofs(
        &mut self,
        last_due: Time,
        proofs: mpsc::Receiver<(Time, u32)>,
    ) -> Result<Vec<(f64, u32)>> {
        let limit = last_due + 600 * SECOND;
        self.run_until(|world| world.clients.iter().all(|it| it.done) || world.now > limit)?;
        ensure!(self.now <= limit, "a job took ten minutes");
        let seconds = |took: Time| (took / MILLISECOND) as f64 / 1e3;
        Ok(proofs.try_iter().map(|(took, attempts)| (seconds(took), attempts)).collect())
    }

    fn open(&mut self, job: Job) -> Result<()> {
        self.call(0, job.batch, Call::Register, |world, registered| {
            registered?;
            world.call(0, job.batch, Call::Open, |world, opened| {
                if is_transient(&opened) {
                    return world.open(job);
                }
                let Heard::Upload(id, _) = opened? else { bail!("it needs no witness") };
                world.send(job, id);
                Ok(())
            });
            Ok(())
        });
        Ok(())
    }

    fn send(&mut self, job: Job, upload: Id) {
        let unstored = Arc::new(AtomicU32::new(PARTS));
        for part in 0..PARTS {
            let (job, unstored) = (job.clone(), unstored.clone());
            let chunks = job.chunks * part / PARTS..job.chunks * (part + 1) / PARTS;
            self.after(job.upload * u64::from(part + 1) / u64::from(PARTS), move |world| {
                world.call(0, job.batch, Call::Send(upload, chunks), move |world, stored| {
                    stored?;
                    if unstored.fetch_sub(1, Relaxed) == 1 {
                        world.submit(job, upload);
                    }
                    Ok(())
                });
                Ok(())
            });
        }
    }

    fn submit(&mut self, job: Job, upload: Id) {
        self.call(0, job.batch, Call::Submit(upload), move |world, acknowledged| {
            if is_transient(&acknowledged) {
                world.submit(job, upload);
                return Ok(());
            }
            acknowledged?;
            if let Some(kill) = job.kill {
                let owes_kill = job.owes_kill.clone();
                world.after(kill, move |world| {
                    if owes_kill.swap(false, Relaxed) {
                        world.crash_coordinator(world.cells[0].metadata.leader);
                    }
                    Ok(())
                });
            }
            world.poll(job)
        });
    }

    /// It waits for no answer, since a leader that is killed gives none.
    fn poll(&mut self, job: Job) -> Result<()> {
        let (batch, due, proved) = (job.batch, job.due, job.proved.clone());
        if self.clients[batch.statement].done {
            return Ok(());
        }
        let (owes_kill, is_after_kill) = (job.owes_kill.clone(), !job.owes_kill.load(Relaxed));
        self.after(POLL, |world| world.poll(job));
        self.call(0, batch, Call::Poll, move |world, heard| {
            let Ok(Heard::Status(status, proof)) = heard else { return Ok(()) };
            ensure!(status.failure.is_none(), "a job failed: {status:?}");
            if !matches!(proof, Some(Ok(_))) {
                return Ok(());
            }
            if owes_kill.swap(false, Relaxed) {
                world.crash_coordinator(world.cells[0].metadata.leader);
            }
            let done = &mut world.clients[batch.statement].done;
            if is_after_kill && !std::mem::replace(done, true) {
                proved.send((world.now - due, status.attempts))?;
            }
            Ok(())
        });
        Ok(())
    }

    fn last_timeline(&mut self) -> Result<Timeline> {
        let (batch, (heard, timeline)) =
            (self.clients.last().expect("one was sent").batch, mpsc::channel());
        self.call_any_leader(
            0,
            |_, leader| async move { leader.timeline(batch.tenant, batch.number).await },
            move |_, timeline| Ok(heard.send(timeline?)?),
        );
        let limit = self.now + SECOND;
        self.run_until(|world| world.now > limit)?;
        Ok(timeline.try_recv()?)
    }
}
