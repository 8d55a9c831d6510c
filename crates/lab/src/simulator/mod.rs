//! The real coordinator core, its real tasks and the real worker logic, in virtual time.
//!
//! Everything else is drawn from one seed: the fleet, its liars, the tenants' plans, every delay,
//! and a spell of crashes, freezes, partitions and lost writes. Then the faults stop, and every job
//! must end. The [`checker`] sees only what tenants, workers and the stores see.

mod checker;
mod faults;
mod fleet;
mod leaders;
mod tenants;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Result, anyhow, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::core::{MILLISECOND, Rounds, SECOND, Time};
use shardproof_coordinator::{Policy, Workshop};
use shardproof_protocol::Identity;
use shardproof_prover::fixture::Fixture;
use shardproof_store::Blobs;

use checker::Checker;
use faults::Weather;
use fleet::Fleet;
use leaders::Leaders;
use tenants::Tenants;

/// How long the service may take to finish and clean up once the faults have stopped.
const PATIENCE: Time = 300 * SECOND;

/// Statements of one tiny circuit: real pairings, but cheap enough for many thousands of seeds.
pub struct Stage(Vec<Fixture>);

impl Default for Stage {
    fn default() -> Self {
        Self((0..5).map(|batch| Fixture::generated(Kind::Random, 22, batch, 3)).collect())
    }
}

/// What happened, to show that the faults bite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub events: u64,
    pub faults: u64,
    pub terms: u64,
    /// Commits of a deposed leader that the store refused.
    pub fenced: u64,
    pub proofs: u64,
    pub failures: u64,
    pub lies: u64,
    pub verdicts: u64,
    pub rewinds: u64,

    pub archived: u64,
    /// A hash of when every event happened. Equal seeds give equal traces.
    pub trace: u64,
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            events: self.events + other.events,
            faults: self.faults + other.faults,
            terms: self.terms + other.terms,
            fenced: self.fenced + other.fenced,
            proofs: self.proofs + other.proofs,
            failures: self.failures + other.failures,
            lies: self.lies + other.lies,
            verdicts: self.verdicts + other.verdicts,
            rewinds: self.rewinds + other.rewinds,

            archived: self.archived + other.archived,
            trace: self.trace ^ other.trace,
        }
    }
}

enum Event {
    Fault,
    Leader(leaders::Event),
    Worker(usize, fleet::Event),
    Tenant(usize),
}

struct World<'a> {
    stage: &'a Stage,
    now: Time,
    rng: ChaCha8Rng,
    agenda: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    runtime: tokio::runtime::Runtime,
    shop: Workshop,
    policy: Policy,
    weather: Weather,
    leaders: Leaders,
    fleet: Fleet,
    tenants: Tenants,
    checker: Checker,
    tally: Tally,
}

/// Runs one seed. An error is a broken promise, a panic, or a job that did not end.
pub fn simulate(stage: &Stage, seed: u64) -> Result<Tally> {
    let run = || World::new(stage, seed)?.run();
    let outcome =
        catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err(anyhow!("it panicked")));
    outcome.map_err(|error| error.context(format!("seed {seed}")))
}

/// Runs seeds on all cores, and stops at the first that fails.
pub fn simulate_all(seeds: std::ops::Range<u64>, progress: impl Fn() + Sync) -> Result<Tally> {
    let (stage, seeds) = (Stage::default(), std::sync::Mutex::new(seeds));
    let next = || seeds.lock().expect("taking a seed cannot panic").next();
    let work = || {
        std::iter::from_fn(next).try_fold(Tally::default(), |sum, seed| {
            let tally = simulate(&stage, seed).inspect_err(|_| while next().is_some() {})?;
            progress();
            Ok(sum + tally)
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..rayon::current_num_threads()).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_fold(Tally::default(), |sum, thread| {
            let tally: Result<Tally> = thread.join().expect("seeds catch their panics");
            Ok(sum + tally?)
        })
    })
}

impl<'a> World<'a> {
    fn new(stage: &'a Stage, seed: u64) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let blobs = Blobs::in_memory();
        let policy = Policy {
            upload_expiry: 10,
            queue_limit: rng.random_range(2..6),
            recent_batches: rng.random_range(0..3),
            max_attempts: rng.random_range(2..8),
            optimistic_attempts: rng.random_range(0..3),
            key_copies: rng.random_range(0..4),
            rounds: if rng.random() { Rounds::One } else { Rounds::Several },

            ..Policy::default()
        };
        Ok(Self {
            stage,
            now: 0,
            agenda: BTreeMap::new(),
            scheduled: 0,
            runtime: tokio::runtime::Builder::new_current_thread().build()?,
            shop: Workshop::new(blobs.clone(), blobs, Identity::from_seed([7; 32])),
            policy,
            weather: Weather::draw(&mut rng),
            leaders: Leaders::default(),
            fleet: Fleet::default(),
            tenants: Tenants::draw(&mut rng, stage),
            checker: Checker::default(),
            tally: Tally::default(),
            rng,
        })
    }

    fn run(mut self) -> Result<Tally> {
        self.start_tenants()?;
        self.start_fleet();
        self.after(0, Event::Leader(leaders::Event::Elect));
        self.after(300 * MILLISECOND, Event::Fault);
        while !(self.is_calm() && self.tenants.are_done() && self.is_tidy()?) {
            let ((at, number), event) = self.agenda.pop_first().expect("heartbeats never end");
            ensure!(at < self.weather.until + PATIENCE, "no end in sight: {}", self.unfinished());
            self.now = at;
            self.tally.events += 1;
            self.tally.trace = (self.tally.trace.rotate_left(7) ^ at).wrapping_mul(2 * number + 1);
            match event {
                Event::Fault => self.strike(),
                Event::Leader(event) => self.leader_event(event)?,
                Event::Worker(worker, event) => self.worker_event(worker, event)?,
                Event::Tenant(errand) => self.tenant_acts(errand)?,
            }
        }
        self.final_checks()?;
        Ok(self.tally)
    }

    fn at(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((time.max(self.now), self.scheduled), event);
    }

    fn after(&mut self, delay: Time, event: Event) {
        self.at(self.now + delay, event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_seeds_keep_every_promise() {
        let tally = simulate_all(0..1000, || ()).unwrap();
        let Tally { fenced, failures, verdicts, rewinds, archived, .. } = tally;
        assert!(
            [fenced, failures, verdicts, rewinds, archived].iter().all(|&n| n > 0),
            "{tally:?}"
        );
    }

    #[test]
    fn a_seed_replays_exactly() {
        assert_eq!(simulate_all(0..40, || ()).unwrap(), simulate_all(0..40, || ()).unwrap());
    }
}
