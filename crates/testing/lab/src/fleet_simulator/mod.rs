//! The production scheduler in virtual time, against hundreds of modelled workers.
//!
//! [`crate::simulator`] runs everything for real on a tiny circuit, and checks promises. Here only
//! the scheduler is real, but steps take as long as they do on a large circuit, so the outcome is
//! a latency. A run depends on its seed alone.

mod agenda;
mod attacks;
mod circuit;
mod proving;
mod report;
mod scenario;
mod search;
mod tactic;
mod worker;
mod world;

use shardproof_circuit::size;
use shardproof_coordinator::time::{SECOND, Time};

pub use self::{
    report::{Figures, Table},
    scenario::Scenario,
    search::{Worst, search},
    tactic::Tactic,
};
use self::{scenario::Cast, world::World};
use crate::bench::arrivals::Arrivals;

const WARM_UPS: usize = 3;
const CLEAN_JOBS: usize = 3;
const CAPACITY_JOBS: usize = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    #[arg(long, default_value = "2^25", value_parser = size::parse::<u64>)]
    pub gates: u64,
    #[arg(long, default_value = "256", value_parser = size::parse::<usize>)]
    pub workers: usize,
    /// Timed jobs, one after another.
    #[arg(long, default_value = "10", value_parser = size::parse::<usize>)]
    pub jobs: usize,
    /// Timed jobs in market, which arrive at random.
    #[arg(long, default_value = "60", value_parser = size::parse::<usize>)]
    pub market_jobs: usize,
    /// Their rate, as a share of the capacity without faults.
    #[arg(long, default_value_t = 0.6)]
    pub load: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The share of the fleet that attacks [default: a third, and a fifth for spoilers and sleepers].
    #[arg(long)]
    pub attackers: Option<f64>,
    /// Each worker's is drawn from a half to one and a half times this.
    #[arg(long, default_value_t = 2.0)]
    pub round_trip_ms: f64,
    /// Likewise.
    #[arg(long, default_value_t = 1000.0)]
    pub link_mbit_s: f64,
    /// Keys that a worker can keep on disk.
    #[arg(long, default_value_t = 16_384)]
    pub cache_mib: u64,
    /// The mean of the random part of a step's time, as a share of that time.
    #[arg(long, default_value_t = 0.1)]
    pub noise: f64,
    /// Kill the leader at a random moment of each timed job.
    #[arg(long)]
    pub failover: bool,
    /// A timed job is given up after this many seconds, and no later one is sent.
    #[arg(long, default_value_t = 150)]
    pub deadline_s: u64,
}

/// Times clean jobs, and then the cast's, as the benchmark does.
fn simulate(cast: Cast, settings: &Settings) -> Figures {
    let is_market = cast.is_market;
    let mut world = World::new(cast, settings.clone());
    world.run(WARM_UPS, Arrivals::OneAtATime, None);
    let clean = world.run(CLEAN_JOBS, Arrivals::OneAtATime, None);
    let capacity = is_market.then(|| {
        CAPACITY_JOBS as f64 / seconds(world.run(CAPACITY_JOBS, Arrivals::Backlog, None).elapsed)
    });
    let (jobs, arrivals) = match capacity {
        Some(capacity) => (settings.market_jobs, Arrivals::Poisson(settings.load * capacity)),
        None => (settings.jobs, Arrivals::OneAtATime),
    };
    let timed = world.run(jobs, arrivals, Some((clean.median_s() * SECOND as f64) as Time));
    Figures::new(&clean, &timed, capacity)
}

fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

fn scaled(time: Time, factor: f64) -> Time {
    (time as f64 * factor) as Time
}
