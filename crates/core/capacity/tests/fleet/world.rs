//! A service whose work is a fluid, and a provider whose machines take 45 s to start.
//!
//! Each second checks the two promises: the ceiling holds, and no busy machine is stopped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_capacity::{Bounds, Forecast, Load, Order, Scaler, Sizing};
use shardproof_protocol::Address;
use shardproof_protocol::api::{Capacity, ReadyWorker};

pub const CORES: u32 = 2;
const START: u64 = 45;
/// The share of a busy core that goes into proofs.
const YIELD: f64 = 0.9;
/// A drained machine that had work needs so many seconds to finish it.
const FINISHING: u64 = 3;

#[derive(Default)]
pub struct Tenant {
    pub target: Option<u64>,
    /// What it claims to have left.
    pub deadline: Option<u64>,
    /// When each arrived, and the core-seconds that it still needs.
    pub jobs: VecDeque<(u64, f64)>,
    pub done: f64,
    done_in_term: f64,
    latest: f64,
}

pub struct Machine {
    ordered: u64,
    pub is_dead: bool,
    pub busy_until: u64,
}

/// The chance of each failure.
#[derive(Clone, Copy, Default)]
pub struct Faults {
    /// Half of these leave a machine all the same.
    pub start: f64,
    pub stop: f64,
    pub no_show: f64,
}

pub struct World {
    pub now: u64,
    pub rng: ChaCha8Rng,
    pub bounds: Bounds,
    pub faults: Faults,
    pub tenants: BTreeMap<&'static str, Tenant>,
    pub machines: BTreeMap<Address, Machine>,
    /// Other people's workers, which do nothing.
    pub others: Vec<ReadyWorker>,
    /// The scaler cannot reach the service.
    pub is_cut_off: bool,
    /// The cell in which all workers are does not answer the scaler, and another does.
    pub is_cell_away: bool,
    pub billed: f64,
    pub slowest: u64,
    pub starts: u64,
    /// The scaler's folder, with the time of each entry.
    record: BTreeMap<Address, u64>,
    scaler: Scaler,
    scaler_began: u64,
    forecast: Forecast,
}

impl World {
    pub fn new(most: usize, seed: u64) -> Self {
        let (cores, start_timeout) = (NonZeroU32::new(CORES).unwrap(), Duration::from_secs(300));
        let bounds = Bounds { cores, least: 0, most, start_timeout };
        Self {
            now: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
            bounds,
            faults: Faults::default(),
            tenants: BTreeMap::new(),
            machines: BTreeMap::new(),
            others: Vec::new(),
            is_cut_off: false,
            is_cell_away: false,
            billed: 0.0,
            slowest: 0,
            starts: 0,
            record: BTreeMap::new(),
            scaler: Scaler::new(bounds, []),
            scaler_began: 0,
            forecast: Forecast::new(Duration::ZERO, Sizing::default()),
        }
    }

    pub fn tenant(&mut self, name: &'static str) -> &mut Tenant {
        self.tenants.entry(name).or_default()
    }

    pub fn submit(&mut self, name: &'static str, core_seconds: f64) {
        let now = self.now;
        self.tenant(name).jobs.push_back((now, core_seconds));
        self.tenant(name).latest = core_seconds;
    }

    /// So many seconds of jobs of 50 core-seconds, which keep so many cores busy. Half are one tenant's.
    pub fn run_loaded(&mut self, seconds: u64, cores: impl Fn(u64) -> f64) {
        for second in 0..seconds {
            for _ in 0..20 {
                if self.rng.random_bool(cores(second) / 50.0 / 20.0) {
                    let name = ["a", "a", "a", "b", "c", "d"][self.rng.random_range(0..6)];
                    self.submit(name, 50.0);
                }
            }
            self.run(1);
        }
    }

    pub fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += 1;
            self.billed += (self.machines.len() as u32 * CORES) as f64;
            self.prove();
            self.observe();
            if !self.is_cut_off {
                self.scale();
            }
        }
    }

    pub fn wanted(&self) -> u64 {
        self.forecast.wanted_cores()
    }

    pub fn done(&self) -> f64 {
        self.tenants.values().map(|tenant| tenant.done).sum()
    }

    pub fn restart_scaler(&mut self) {
        let ages = self.record.iter().map(|(&it, at)| (it, Duration::from_secs(self.now - at)));
        (self.scaler, self.scaler_began) = (Scaler::new(self.bounds, ages), self.now);
    }

    pub fn change_leader(&mut self) {
        self.forecast = Forecast::new(Duration::from_secs(self.now), Sizing::default());
        self.tenants.values_mut().for_each(|tenant| tenant.done_in_term = 0.0);
    }

    pub fn ready(&self) -> Vec<Address> {
        let drained = self.scaler.draining();
        let up =
            self.machines.iter().filter(|(_, it)| !it.is_dead && self.now >= it.ordered + START);
        up.map(|(address, _)| *address).filter(|it| !drained.contains(it)).collect()
    }

    /// The oldest job goes first.
    fn prove(&mut self) {
        for address in self.ready() {
            let mut left = f64::from(CORES) * YIELD;
            while left > 0.0
                && let busy = self.tenants.values_mut().filter(|it| !it.jobs.is_empty())
                && let Some(tenant) = busy.min_by_key(|it| it.jobs[0].0)
            {
                let (arrived, work) = tenant.jobs[0];
                let done = work.min(left);
                (left, tenant.jobs[0].1) = (left - done, work - done);
                tenant.done += done;
                tenant.done_in_term += done;
                if done == work {
                    tenant.jobs.pop_front();
                    self.slowest = self.slowest.max(self.now - arrived);
                }
                let machine = self.machines.get_mut(&address).unwrap();
                machine.busy_until = machine.busy_until.max(self.now + FINISHING);
            }
        }
    }

    fn observe(&mut self) {
        let loads = self.tenants.iter().map(|(name, it)| Load {
            tenant: name.to_string(),
            done: Duration::from_secs_f64(it.done_in_term),
            queued: Duration::from_secs_f64(it.jobs.iter().fold(0.0, |sum, job| sum + job.1)),
            job: Duration::from_secs_f64(it.latest),
            target: it.target.map(Duration::from_secs),
            deadline: it.deadline.map(Duration::from_secs),
        });
        self.forecast.observe(Duration::from_secs(self.now), loads);
    }

    fn is_busy(&self, address: &Address) -> bool {
        self.machines.get(address).is_some_and(|it| !it.is_dead && it.busy_until > self.now)
    }

    fn scale(&mut self) {
        let own = self.ready().into_iter().map(|address| ReadyWorker {
            address,
            cores: CORES,
            proven: true,
        });
        let mut capacity = Capacity {
            wanted_cores: self.wanted(),
            present_cores: 0,
            confidence: self.forecast.confidence(Duration::from_secs(self.now)),
            workers: own.chain(self.others.clone()).collect(),
            tenants: Vec::new(),
        };
        if self.is_cell_away {
            capacity = Capacity { workers: Vec::new(), ..capacity }.with([None]);
        }
        let idle =
            BTreeSet::from_iter(self.scaler.draining().into_iter().filter(|it| !self.is_busy(it)));
        let clock = Duration::from_secs(self.now - self.scaler_began);
        for order in self.scaler.decide(clock, &capacity, (!self.is_cell_away).then_some(&idle)) {
            match order {
                Order::Start => self.start(clock),
                Order::Stop(address) => {
                    assert!(!self.is_busy(&address), "a busy machine is stopped at {}", self.now);
                    let succeeds = !self.rng.random_bool(self.faults.stop);
                    if succeeds {
                        self.machines.remove(&address);
                        self.record.remove(&address);
                    }
                    self.scaler.stopped(clock, address, succeeds);
                }
            }
        }
    }

    fn start(&mut self, clock: Duration) {
        let (address, fails) =
            (Address(self.rng.random()), self.rng.random_bool(self.faults.start));
        self.starts += 1;
        self.record.insert(address, self.now);
        self.scaler.starting(clock, address);
        if !fails || self.rng.random() {
            let is_dead = self.rng.random_bool(self.faults.no_show);
            self.machines.insert(address, Machine { ordered: self.now, is_dead, busy_until: 0 });
        }
        self.scaler.started(clock, address, !fails);
        assert!(self.machines.len() <= self.bounds.most, "the ceiling is broken at {}", self.now);
    }
}
