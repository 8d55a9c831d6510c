//! The real autoscaler's decisions in the [model](super::model), with a provider whose machines take
//! a while to start and are billed from the order to the stop.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardproof_capacity::{Bounds, Order, Scaler};
use shardproof_protocol::Address;
use shardproof_protocol::api::{ApiError, Capacity, Drain};
use shardproof_prover::{Grouping, Scheme};

use super::fleet::Role;
use super::model::{Hardware, LOG_CHUNK, Model};
use super::senders::UPLOAD;
use super::{MILLISECOND, SECOND, Stage, Time, Weather, World, guarded};

const CORES: NonZeroU32 = NonZeroU32::new(2).expect("it is not zero");
/// The load stays at its lowest for so long first, and nothing of that is counted.
const WARMUP: Time = 240 * SECOND;
const TENANTS: [&str; 8] = ["ash", "beech", "cedar", "elm", "fir", "larch", "oak", "yew"];
/// The number of the tenant that sends a backlog.
const PATIENT: usize = TENANTS.len() - 1;

/// The load, and the provider.
#[derive(Clone, Debug, clap::Args)]
pub struct Tide {
    /// How the load goes from its lowest to its highest and back.
    #[arg(long, default_value = "wave")]
    pub shape: Shape,
    /// Seconds in which it does so once.
    #[arg(long, default_value_t = 900)]
    pub period: u64,
    /// Seconds that are measured.
    #[arg(long, default_value_t = 900)]
    pub seconds: u64,
    /// The mean time between two jobs at the lowest load. Half are from one of seven tenants.
    #[arg(long, default_value_t = 5000)]
    pub gap_ms: u64,
    /// The highest load, in multiples of the lowest.
    #[arg(long, default_value_t = 5.0)]
    pub rise: f64,
    /// Of each job.
    #[arg(long, default_value_t = 32)]
    pub chunks: u64,
    /// The logarithm of a chunk's rows.
    #[arg(long, default_value_t = 18)]
    pub log_chunk: u8,
    /// Seconds that a machine takes to start.
    #[arg(long, default_value_t = 45)]
    pub start: u64,
    /// The ceiling, in machines of two cores.
    #[arg(long, default_value_t = 256)]
    pub max_machines: usize,
    /// Gives each of them this target in seconds, and a share that follows its load.
    #[arg(long)]
    pub target: Option<u64>,
    /// As the measured seconds begin, an eighth tenant sends so many jobs. They are timed apart.
    #[arg(long, default_value_t = 0)]
    pub backlog: u64,
    /// At this second half of the machines die, and ten seconds later the leader.
    #[arg(long)]
    pub outage_at: Option<u64>,
    /// Fixes the jobs and every delay.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Of the load.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Shape {
    /// A sine.
    Wave,
    /// At once, with the middle half of each period at the top.
    Steps,
}

/// What the measured seconds came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Bill {
    /// From each machine's order to its stop.
    pub billed_core_s: u64,
    /// The share of those that computed a request for the first time. Hedges and rebuilding are waste.
    pub used: f64,
    /// How many were sent.
    pub jobs: usize,
    /// From the first byte to publication: the median, the 99th percentile and the slowest.
    pub job_s: [f64; 3],
    /// Likewise.
    pub backlog_s: [f64; 3],
    /// How many were ordered.
    pub machines: usize,
    /// From a worker's start to its first request, likewise. It leaves out those that never had one.
    pub first_request_s: [f64; 3],
    /// Machines that were stopped without ever having had a request.
    pub unused_machines: usize,
    /// How many identities were convicted.
    pub verdicts: u64,
    /// Every 15 s: wanted, present and billed cores.
    pub cores: Vec<[u64; 3]>,
}

/// The provider's books, and the autoscaler that calls it.
pub(super) struct Rentals {
    scaler: Scaler,
    start: Time,
    target: Option<Duration>,
    machines: BTreeMap<Address, Rental>,
    drained: BTreeSet<Address>,
    /// The number of the latest reading. An answer to an earlier one is too late.
    reading: u64,
    cores: Vec<(Time, [u64; 3])>,
}

struct Rental {
    number: usize,
    ordered: Time,
    stopped: Option<Time>,
}

impl Tide {
    /// When each job is due, and whose it is.
    fn arrivals(&self) -> Vec<(Time, usize)> {
        let (mut lots, mut at, mut all) = (ChaCha8Rng::seed_from_u64(self.seed), 0.0, Vec::new());
        loop {
            at -= lots.random::<f64>().ln() * self.gap_ms as f64 / 1e3 / self.rise;
            let since = at - (WARMUP / SECOND) as f64;
            if since >= self.seconds as f64 {
                all.extend((0..self.backlog).map(|turn| (WARMUP + turn * UPLOAD, PATIENT)));
                return all;
            }
            let wave = (1.0 - (TAU * since.max(0.0) / self.period as f64).cos()) / 2.0;
            let height = if matches!(self.shape, Shape::Steps) { wave.round() } else { wave };
            let tenant = if lots.random() { 0 } else { lots.random_range(1..PATIENT) };
            if lots.random::<f64>() * self.rise < 1.0 + (self.rise - 1.0) * height {
                all.push(((at * SECOND as f64) as Time, tenant));
            }
        }
    }
}

/// Runs one load. An error is a broken promise, a failed job, or one that took ten minutes.
pub fn follow(tide: &Tide) -> Result<Bill> {
    let (&Tide { chunks, log_chunk, .. }, arrivals) = (tide, tide.arrivals());
    ensure!(arrivals.iter().any(|it| it.0 >= WARMUP), "no job falls into those seconds");
    let stage =
        Stage::of_one_circuit(Scheme::Powers, chunks << LOG_CHUNK, LOG_CHUNK, arrivals.len())?;
    guarded(|| {
        let mut world = World::new(&stage, tide.seed)?;
        world.model = Some(Model { log_chunk, chunks, has_unlimited_store: false });
        (world.weather, world.policy, world.clients) = (Weather::calm(), <_>::default(), vec![]);
        world.policy.rules.grouping = Grouping::One;
        world.policy.sizing.worker_start = Duration::from_secs(tide.start);
        world.start_coordinators()?;
        world.after(0, World::market_reads);
        world.run_until(|world| world.now > 2 * SECOND)?;
        world.put_keys(0)?;
        world.start_autoscaler(tide);

        let began = world.now;
        let (from, to) = (began + WARMUP, began + WARMUP + tide.seconds * SECOND);
        arrivals.iter().for_each(|&(due, tenant)| world.send_at(began + due, TENANTS[tenant]));
        tide.outage_at.into_iter().for_each(|second| world.plan_outage(from + second * SECOND));
        world.run_until(|world| world.now >= from)?;
        let before = world.fleet.useful;
        world.run_until(|world| world.now >= to)?;
        let useful = (world.fleet.useful - before) * u64::from(CORES.get());
        let have_ended = |world: &World| world.senders.iter().all(|it| it.took.is_some());
        world.run_until(|world| have_ended(world) || world.now > to + 600 * SECOND)?;
        ensure!(have_ended(&world), "a job took ten minutes");
        let [took, backlog] = [false, true].map(|is_backlog| {
            let timed = world.senders.iter().filter(|it| it.due >= from);
            let timed = timed.filter(|it| (it.batch.tenant == TENANTS[PATIENT]) == is_backlog);
            Vec::from_iter(timed.flat_map(|it| it.took))
        });
        let bill = world.bill(from, to, useful, took);
        world.finish()?;
        Ok(Bill { backlog_s: spread(backlog), verdicts: world.tally.verdicts, ..bill })
    })
}

/// The median, the 99th percentile and the largest, in seconds.
fn spread(mut times: Vec<Time>) -> [f64; 3] {
    times.sort_unstable();
    let at = |percent: usize| times.get((times.len() * percent).div_ceil(100).saturating_sub(1));
    [50, 99, 100].map(|percent| at(percent).map_or(0.0, |time| (time / MILLISECOND) as f64 / 1e3))
}

impl World {
    fn rentals(&mut self) -> &mut Rentals {
        self.rentals.as_mut().expect("an autoscaler runs")
    }

    fn start_autoscaler(&mut self, tide: &Tide) {
        let start_timeout = Duration::from_secs(300);
        let bounds = Bounds { cores: CORES, least: 0, most: tide.max_machines, start_timeout };
        let (machines, drained, reading, cores) = Default::default();
        let (scaler, start) = (Scaler::new(bounds, []), tide.start * SECOND);
        let target = tide.target.map(Duration::from_secs);
        self.rentals = Some(Rentals { scaler, start, target, machines, drained, reading, cores });
        self.after(0, Self::read_demand);
    }

    /// As the command does, but a call that gets no answer is not repeated.
    fn read_demand(&mut self) -> Result<()> {
        self.after(Scaler::PERIOD.as_micros() as Time, Self::read_demand);
        let rentals = self.rentals();
        rentals.reading += 1;
        let (workers, reading) = (rentals.scaler.draining(), rentals.reading);
        let back = &rentals.drained - &workers;
        rentals.drained.extend(&workers);
        // A real coordinator reads these from the tenants file as its term begins.
        let share = |tenant| if tenant == 0 { 0.4 } else { 0.4 / (PATIENT - 1) as f64 };
        let reserved = (0..PATIENT).filter(|_| rentals.target.is_some());
        let shares =
            Vec::from_iter(reserved.map(|it| (TENANTS[it].into(), (share(it), rentals.target))));
        self.call_any_leader(
            0,
            |_, leader| async move {
                leader.reserve(shares).await;
                leader.drain(Drain { workers: back, seconds: 0 }).await?;
                let capacity = leader.capacity().await?;
                let drained = leader.drain(Drain { workers, seconds: Scaler::DRAIN_SECONDS });
                Ok::<_, ApiError>((capacity, drained.await?.idle))
            },
            move |world, answer| match answer {
                Ok((capacity, idle)) if world.rentals().reading == reading => {
                    world.scale(&capacity, &idle)
                }
                _ => Ok(()),
            },
        );
        Ok(())
    }

    fn scale(&mut self, capacity: &Capacity, idle: &BTreeSet<Address>) -> Result<()> {
        let (now, clock) = (self.now, Duration::from_micros(self.now));
        let rentals = self.rentals();
        rentals.drained = rentals.scaler.draining();
        for order in rentals.scaler.decide(clock, capacity, Some(idle)) {
            if let Order::Stop(address) = order {
                let rentals = self.rentals();
                rentals.scaler.stopped(clock, address, true);
                let rental = rentals.machines.get_mut(&address).expect("it was ordered");
                rental.stopped = Some(now);
                let number = rental.number;
                self.switch_off(number);
            } else {
                let (number, start) = (self.fleet.len(), self.rentals().start);
                self.rent(Hardware::of(number), Role::default());
                self.cut_worker(number, start);
                let (address, rentals) = (self.fleet.address(number), self.rentals());
                rentals.machines.insert(address, Rental { number, ordered: now, stopped: None });
                rentals.scaler.starting(clock, address);
                rentals.scaler.started(clock, address, true);
            }
        }
        let Rentals { scaler, cores, .. } = self.rentals();
        if cores.last().is_none_or(|(at, _)| at / (15 * SECOND) < now / (15 * SECOND)) {
            let billed = scaler.machines() as u64 * u64::from(CORES.get());
            cores.push((now, [capacity.wanted_cores, capacity.present_cores, billed]));
        }
        Ok(())
    }

    fn plan_outage(&mut self, at: Time) {
        self.at(at, |world| {
            let running = world.rentals().machines.values().filter(|it| it.stopped.is_none());
            let victims = Vec::from_iter(running.map(|it| it.number).step_by(2));
            victims.into_iter().for_each(|number| world.switch_off(number));
            Ok(())
        });
        self.at(at + 10 * SECOND, |world| {
            world.crash_coordinator(world.cells[0].metadata.leader);
            Ok(())
        });
    }

    fn bill(&self, from: Time, to: Time, useful: Time, took: Vec<Time>) -> Bill {
        let rentals = self.rentals.as_ref().expect("an autoscaler runs");
        let billed =
            |it: &Rental| it.stopped.unwrap_or(to).min(to).saturating_sub(it.ordered.max(from));
        let billed = rentals.machines.values().map(billed).sum::<Time>() * u64::from(CORES.get());
        let ordered = || rentals.machines.values().filter(|it| (from..to).contains(&it.ordered));
        let first =
            |it: &Rental| Some(self.fleet.first_request(it.number)? - it.ordered - rentals.start);
        let measured = rentals.cores.iter().filter(|(at, _)| (from..to).contains(at));
        Bill {
            billed_core_s: billed / SECOND,
            used: useful as f64 / billed as f64,
            jobs: took.len(),
            job_s: spread(took),
            machines: ordered().count(),
            first_request_s: spread(ordered().filter_map(first).collect()),
            unused_machines: ordered()
                .filter(|it| it.stopped.is_some() && first(it).is_none())
                .count(),
            cores: measured.map(|(_, cores)| *cores).collect(),
            ..Bill::default()
        }
    }
}
