//! The real coordinators and the real worker logic, in virtual time.
//!
//! Everything else is drawn from one seed: the fleet, its liars, the tenants' plans, every delay,
//! and a spell of crashes, freezes, partitions, lost writes and damage. Then the faults stop, and
//! every job must end. What tenants, workers and a market saw goes to the [checker](crate::checker).
//! `stored` and `watch` check what no call can show: what is durable when, and the scheduler's books.
//! [`time`] runs the same world as a model of a large fleet.

mod blobs;
mod calls;
mod cells;
mod charge;
mod coordinators;
mod damage;
mod disaster;
mod elastic;
mod faults;
mod fleet;
mod history;
mod lending;
mod metadata;
mod model;
mod process;
mod rigging;
mod senders;
mod sequencer;
mod stage;
mod stored;
mod tenants;
mod timed;
mod watch;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

use anyhow::{Context, Result, anyhow, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardproof_coordinator::{Policy, ledger::Limits, proving::Rules};
use shardproof_prover::Grouping;
use shardproof_prover::Scheme;
use shardproof_prover::{MAX_WIDTH, fixture::Fixture};
use shardproof_scheduler::Tuning;
use tempfile::TempDir;

use coordinators::Coordinator;
pub use elastic::{Bill, Shape, Tide, follow};
use faults::Weather;
use fleet::Fleet;
use history::History;
pub use lending::{Phase, Swing, Trouble, swing};
pub use stage::Stage;
use tenants::Client;
pub use timed::{Figures, Settings, time};

/// Microseconds since the seed began.
type Time = u64;
const MILLISECOND: Time = 1000;
const SECOND: Time = 1000 * MILLISECOND;

/// From this seed on, the metadata store is lost or put back, in place of any damage.
pub const DISASTERS: u64 = 1_000_000_000_000;

/// What happened, to show that the faults bite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// Of the world's agenda.
    pub events: u64,
    /// Crashes, freezes and partitions.
    pub faults: u64,
    /// Elections.
    pub terms: u64,
    /// Commits of a deposed leader that the store refused.
    pub fenced: u64,
    /// Batches that were published.
    pub proofs: u64,
    /// Jobs that failed, once for each cause.
    pub failures: u64,
    /// False answers that were signed.
    pub lies: u64,
    /// Those that were recorded.
    pub verdicts: u64,
    /// Attempts that were taken back.
    pub rewinds: u64,
    /// Generations that a sequencer began.
    pub generations: u64,
    /// Batches that it deleted.
    pub deleted: u64,
    /// Times that batches went to the archive.
    pub archived: u64,
    /// Records and blobs that were damaged.
    pub damaged: u64,
    /// Times that the metadata store was lost or put back, and restored.
    pub restores: u64,
    /// The jobs that failed for damage.
    pub lost: u64,
    /// Jobs that liars spoiled again after the roll was closed.
    pub besieged: u64,
    /// Crashes of workers.
    pub churn: u64,
    /// Times that a worker came back under a new key.
    pub new_keys: u64,
    /// Times that a worker went from one cell to another.
    pub moves: u64,
    /// Steps of a leader at which some request was overdue.
    pub overdue: u64,
    /// Seeds with two tenants, churn, new keys, a change of leader and an overdue request.
    pub stormy_seeds: u64,
    /// Grids of one round, of two, and so on, in runs that reached their last barrier.
    pub grids: [u64; MAX_WIDTH as usize],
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
            generations: self.generations + other.generations,
            deleted: self.deleted + other.deleted,
            archived: self.archived + other.archived,
            damaged: self.damaged + other.damaged,
            restores: self.restores + other.restores,
            lost: self.lost + other.lost,
            besieged: self.besieged + other.besieged,
            churn: self.churn + other.churn,
            new_keys: self.new_keys + other.new_keys,
            moves: self.moves + other.moves,
            overdue: self.overdue + other.overdue,
            stormy_seeds: self.stormy_seeds + other.stormy_seeds,
            grids: std::array::from_fn(|width| self.grids[width] + other.grids[width]),
            trace: self.trace ^ other.trace,
        }
    }
}

type Event = Box<dyn FnOnce(&mut World) -> Result<()> + Send>;

struct World {
    now: Time,
    rng: ChaCha8Rng,
    timer_queue: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    statements: Arc<[Fixture]>,
    setup: PathBuf,
    disk: TempDir,
    policy: Policy,
    weather: Weather,
    /// Without one, delays are drawn at random.
    model: Option<model::Model>,
    /// When the leader's cores are next free, in a model.
    leader_free: Time,
    coordinators: Vec<Coordinator>,
    cells: Vec<cells::Cell>,
    between: cells::Between,
    fleet: Fleet,
    /// Only if an autoscaler runs.
    rentals: Option<elastic::Rentals>,
    /// It places requests only if the policy names it.
    rigging: Arc<rigging::Rigging>,
    clients: Vec<Client>,
    /// Only in a long run of the model.
    senders: Vec<senders::Sender>,
    sequencer: Option<sequencer::Sequencer>,
    history: History,
    tally: Tally,
    /// Counted by every coordinator's watch.
    overdue: Arc<AtomicU64>,
    /// In a model: what the leaders' core threads have been charged.
    core_ms: Arc<AtomicU64>,
}

thread_local! {
    /// A coordinator survives a panic in one of its tasks, and a seed must not.
    static PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Runs one seed. An error is a broken promise, a panic, or a job that did not end.
pub fn simulate(stage: &Stage, seed: u64) -> Result<Tally> {
    guarded(|| World::new(stage, seed)?.run(seed >= DISASTERS))
        .with_context(|| format!("seed {seed}"))
}

/// A panic anywhere in the world becomes an error.
fn guarded<T: Send>(run: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            report(panic);
        }));
    });
    // A thread of its own, since a coordinator sizes its work by the threads that it finds.
    let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| thread.install(run)));
    outcome.unwrap_or_else(|_| Err(anyhow!("it panicked")))
}

/// Runs seeds on all cores, and stops at the first that fails.
pub fn simulate_all(
    scheme: Scheme,
    seeds: std::ops::Range<u64>,
    progress: impl Fn() + Sync,
) -> Result<Tally> {
    simulate_on(&Stage::new(scheme)?, seeds, progress)
}

/// The same on any stage, such as one with several cells.
pub fn simulate_on(
    stage: &Stage,
    seeds: std::ops::Range<u64>,
    progress: impl Fn() + Sync,
) -> Result<Tally> {
    sweep(stage, seeds, |outcome| outcome.inspect(|_| progress()))
}

/// Passes each seed's outcome through `judge`, and stops at the first error that it returns.
pub fn sweep(
    stage: &Stage,
    seeds: std::ops::Range<u64>,
    judge: impl Fn(Result<Tally>) -> Result<Tally> + Sync,
) -> Result<Tally> {
    let seeds = std::sync::Mutex::new(seeds);
    let next = || seeds.lock().expect("taking a seed cannot panic").next();
    let work = || {
        std::iter::from_fn(next).try_fold(Tally::default(), |sum, seed| {
            let tally = judge(simulate(stage, seed)).inspect_err(|_| while next().is_some() {})?;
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

impl World {
    fn new(stage: &Stage, seed: u64) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let statements = stage.draw(&mut rng);
        let limits = Limits {
            upload_expiry: 10,
            queue_limit: rng.random_range(2..6),
            recent_batches: rng.random_range(0..3),
            ..Limits::default()
        };
        let (max_attempts, patience) = (rng.random_range(2..11), rng.random_range(0..3));
        let max_attempts =
            if max_attempts < 8 { max_attempts } else { Rules::default().max_attempts };
        let mut tuning = Tuning { key_copies: rng.random_range(0..4), ..Tuning::default() };
        tuning.acceptable.round_trip = [20, 100, 300][patience] * MILLISECOND;
        let grouping = if rng.random() { Grouping::One } else { Grouping::Several };
        // Its runs are so small that none would be replayed in turns.
        let quick_replay = Rules::default().quick_replay * (seed % 2);
        let mark_lag = if seed % 5 == 4 { 0 } else { Rules::default().mark_lag };
        let rules = Rules { max_attempts, grouping, mark_lag, quick_replay, ..Rules::default() };
        let policy = Policy { limits, tuning, rules, ..Policy::default() };
        Ok(Self {
            now: 0,
            timer_queue: BTreeMap::new(),
            scheduled: 0,
            setup: stage.setup(),
            disk: TempDir::new_in(&stage.folder)?,
            policy,
            weather: Weather::draw(&mut rng),
            model: None,
            leader_free: 0,
            coordinators: Vec::new(),
            cells: (0..stage.cells).map(|_| <_>::default()).collect(),
            between: <_>::default(),
            fleet: Fleet::default(),
            rentals: None,
            rigging: Arc::default(),
            clients: tenants::draw(&mut rng, statements.len(), stage.cells),
            senders: Vec::new(),
            sequencer: stage.has_sequencer.then(<_>::default),
            history: History::default(),
            tally: Tally::default(),
            overdue: Arc::default(),
            core_ms: Arc::default(),
            statements,
            rng,
        })
    }

    fn run(mut self, has_disasters: bool) -> Result<Tally> {
        self.plan_growth();
        self.start_fleet();
        self.confine_some();
        self.start_coordinators()?;
        self.start_tenants();
        if self.sequencer.is_some() {
            // Its chain must grow between the faults, to have anything to rewind or delete.
            self.weather.stretch(12 * SECOND, 4);
            self.after(0, Self::sequencer_acts);
        }
        if has_disasters {
            self.plan_disasters()
        } else if self.sequencer.is_none() {
            self.plan_damage()
        }
        self.after(0, Self::market_reads);
        self.after(300 * MILLISECOND, Self::strike);
        self.finish()?;
        self.tally.overdue = self.overdue.load(Relaxed);
        let Tally { overdue, terms, churn, new_keys, .. } = self.tally;
        let has_two_tenants = self.clients.iter().any(|client| client.batch.tenant == "south");
        let met_it_all = has_two_tenants && terms > 1 && overdue.min(churn).min(new_keys) > 0;
        Ok(Tally { stormy_seeds: met_it_all.into(), ..self.tally })
    }

    /// The limit on attempts, if liars can reach it.
    fn low_limit(&self) -> Option<u32> {
        Some(self.policy.rules.max_attempts).filter(|&most| most < Rules::default().max_attempts)
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        while !is_done(self) {
            self.run_coordinators();
            ensure!(!PANICKED.get(), "a coordinator panicked");
            let ((at, number), event) = self.timer_queue.pop_first().expect("heartbeats never end");
            self.now = at;
            self.tally.events += 1;
            self.tally.trace = (self.tally.trace.rotate_left(7) ^ at).wrapping_mul(2 * number + 1);
            event(self).with_context(|| format!("at {at} µs"))?;
        }
        Ok(())
    }

    fn next_event(&self) -> Time {
        self.timer_queue.first_key_value().expect("heartbeats never end").0.0
    }

    fn at(&mut self, time: Time, event: impl FnOnce(&mut Self) -> Result<()> + Send + 'static) {
        self.scheduled += 1;
        self.timer_queue.insert((time.max(self.now), self.scheduled), Box::new(event));
    }

    fn after(&mut self, delay: Time, event: impl FnOnce(&mut Self) -> Result<()> + Send + 'static) {
        self.at(self.now + delay, event);
    }

    /// After one trip over the network.
    fn soon(&mut self, event: impl FnOnce(&mut Self) -> Result<()> + Send + 'static) {
        let delay = self.delay();
        self.after(delay, event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_seeds_keep_every_promise() {
        keep_every_promise(Scheme::Pst, 1000);
    }

    #[test]
    fn so_do_three_hundred_under_powers_of_tau() {
        keep_every_promise(Scheme::Powers, 300);
    }

    #[test]
    fn so_do_three_hundred_that_lose_the_metadata_store() {
        let tally = simulate_all(Scheme::Pst, DISASTERS..DISASTERS + 300, || ()).unwrap();
        assert!(tally.restores > 40 && tally.verdicts.min(tally.archived) > 0, "{tally:?}");
    }

    #[test]
    fn so_do_seeds_with_three_cells_and_they_replay() {
        let stage = Stage::new(Scheme::Pst).unwrap().with_cells(3);
        let run = |seeds| simulate_on(&stage, seeds, || ()).unwrap();
        let tally = run(0..60) + run(DISASTERS..DISASTERS + 40);
        assert!(tally.restores.min(tally.verdicts).min(tally.moves) > 0, "{tally:?}");
        assert_eq!(run(60..64), run(60..64));
    }

    #[test]
    fn so_do_a_hundred_with_stacked_witnesses() {
        let tally = simulate_on(&Stage::stacked().unwrap(), 0..100, || ()).unwrap();
        assert!(tally.verdicts.min(tally.rewinds).min(tally.damaged) > 0, "{tally:?}");
    }

    #[test]
    fn so_do_seeds_in_which_a_tenant_rewinds_and_deletes() {
        let stage = Stage::new(Scheme::Pst).unwrap().with_sequencer();
        let run = |seeds| simulate_on(&stage, seeds, || ()).unwrap();
        let tally = run(0..100) + run(DISASTERS..DISASTERS + 50);
        println!("{tally:?}");
        assert!(tally.generations.min(tally.deleted) > 100 && tally.restores > 5, "{tally:?}");
    }

    fn keep_every_promise(scheme: Scheme, seeds: u64) {
        let tally = simulate_all(scheme, 0..seeds, || ()).unwrap();
        // No schedule has a grid of more than three rounds.
        let Tally { fenced, failures, verdicts, rewinds, archived, damaged, lost, grids, .. } =
            tally;
        assert!(
            [fenced, failures, verdicts, rewinds, archived, damaged, lost]
                .iter()
                .chain(&grids[..3])
                .all(|&n| n > 0),
            "{tally:?}"
        );
        assert!(tally.besieged > 0 && tally.stormy_seeds > seeds / 20, "{tally:?}");
    }

    #[test]
    fn a_seed_in_which_several_uploads_expire_at_once_replays() {
        let run = || simulate_all(Scheme::Powers, 114_351_592_821..114_351_592_822, || ()).unwrap();
        let first = run();
        (0..8).for_each(|_| assert_eq!(run(), first));
    }

    #[test]
    fn a_seed_in_which_strangers_sit_and_the_one_honest_worker_is_never_idle_ends() {
        simulate_all(Scheme::Powers, 1_597_003_433..1_597_003_434, || ()).unwrap();
    }

    #[test]
    fn a_seed_in_which_liars_are_convicted_after_their_receipt_keeps_every_promise() {
        simulate_all(Scheme::Pst, 730_110_378..730_110_379, || ()).unwrap();
    }

    #[test]
    fn a_seed_with_a_slow_job_and_a_late_trial_ends_in_time() {
        simulate_all(Scheme::Pst, 730_170_056..730_170_057, || ()).unwrap();
    }

    #[test]
    fn a_seed_with_a_damaged_pack_ends_every_job() {
        simulate_all(Scheme::Pst, 730_160_537..730_160_538, || ()).unwrap();
    }

    #[test]
    fn so_does_one_whose_destroyed_pack_is_still_in_the_leaders_memory() {
        simulate_on(&Stage::stacked().unwrap(), 842_011_940..842_011_941, || ()).unwrap();
    }

    #[test]
    fn a_stacked_job_ends_in_time_though_only_slow_workers_are_left() {
        let stage = Stage::stacked().unwrap();
        for seed in [914_001_257, 1_000_842_050_602] {
            simulate_on(&stage, seed..seed + 1, || ()).unwrap();
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        assert_eq!(
            simulate_all(Scheme::Pst, 0..40, || ()).unwrap(),
            simulate_all(Scheme::Pst, 0..40, || ()).unwrap()
        );
    }
}
