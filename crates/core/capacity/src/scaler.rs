//! Which machines to start and stop. Each runs one worker, and is known by that worker's address.
//!
//! ```text
//! starting ──▶ working ──▶ draining ──▶ stopping ──▶ forgotten
//! ```
//!
//! A machine counts against the ceiling from before its start until its stop has succeeded. It is
//! stopped only after the leaders, who then give it no work, have said that it has none.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use shardproof_backoff::Backoff;
use shardproof_protocol::Address;
use shardproof_protocol::api::{Capacity, Confidence};

/// A machine whose worker is not ready for so long is replaced,
const MISSED: Duration = Duration::from_secs(5);
/// and after so long it is given up.
const LOST: Duration = Duration::from_secs(30);
/// Somebody else's worker takes the place of one of ours once it has been ready for so long.
const STEADY: Duration = Duration::from_secs(60);
/// A surplus of up to one machine in so many is kept, or a steady load would start and stop it in turn.
const SLACK: usize = 16;
const PAUSES: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(60) };

/// What an operator allows.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Of each machine.
    pub cores: NonZeroU32,
    /// So many machines are kept, whatever is wanted.
    pub least: usize,
    /// The ceiling. It wins over `least`.
    pub most: usize,
    /// A machine whose worker has not joined by then is given up.
    pub start_timeout: Duration,
}

/// What is to be done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Record a new machine, tell [`Scaler::starting`] at once, start it, and tell [`Scaler::started`].
    Start,
    /// Stop this machine, whether or not it exists, and tell [`Scaler::stopped`].
    Stop(Address),
}

/// The machines that one operator pays for.
pub struct Scaler {
    bounds: Bounds,
    machines: BTreeMap<Address, Machine>,
    /// Other people's workers, once they are proven, since identities are free.
    others: BTreeMap<Address, Other>,
    /// What the service last wanted when it was sure of that.
    settled_cores: u64,
    /// Of starts that failed, and of machines that never joined.
    refusals: Failures,
    no_shows: Failures,
}

#[derive(Default)]
struct Other {
    cores: u32,
    present: Duration,
    absent: Duration,
}

struct Machine {
    phase: Phase,
    /// Whether its start or its stop is under way.
    is_called: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    Starting {
        until: Duration,
    },
    /// Absence is counted in readings, so an outage of the service adds none.
    Working {
        absent: Duration,
    },
    /// One that has failed is not taken back, and at `until` it is no longer waited for.
    Draining {
        until: Option<Duration>,
    },
    Stopping(Failures),
}

#[derive(Clone, Copy, Default)]
struct Failures {
    count: u32,
    until: Duration,
}

impl Failures {
    /// Failures that come together count as one.
    fn failed(&mut self, now: Duration) {
        if now >= self.until {
            (self.until, self.count) = (now + PAUSES.pause(self.count), self.count + 1);
        }
    }

    /// How many more may be tried. After repeated failures that is one at a time.
    fn allows(&self, now: Duration, under_way: usize) -> usize {
        match self.count {
            _ if now < self.until => 0,
            2.. => usize::from(under_way == 0),
            _ => usize::MAX,
        }
    }
}

impl Machine {
    fn is_counted(&self) -> bool {
        match self.phase {
            Phase::Starting { .. } => true,
            Phase::Working { absent } => absent < MISSED,
            Phase::Draining { .. } | Phase::Stopping(_) => false,
        }
    }

    fn is_starting(&self) -> bool {
        matches!(self.phase, Phase::Starting { .. })
    }
}

impl Scaler {
    /// How often it should [decide](Self::decide).
    pub const PERIOD: Duration = Duration::from_secs(1);
    /// For how long to drain workers at a time. If the scaler dies, they then go back to work.
    pub const DRAIN_SECONDS: u32 = 60;

    /// `recorded` are the machines of an earlier process, each with its age. Times count from now.
    pub fn new(bounds: Bounds, recorded: impl IntoIterator<Item = (Address, Duration)>) -> Self {
        let machine = |(address, age)| {
            let phase = match bounds.start_timeout.checked_sub(age) {
                Some(until) => Phase::Starting { until },
                None => Phase::Working { absent: Duration::ZERO },
            };
            (address, Machine { phase, is_called: false })
        };
        let machines = recorded.into_iter().map(machine).collect();
        let (others, refusals, no_shows) = Default::default();
        Self { bounds, machines, others, settled_cores: 0, refusals, no_shows }
    }

    /// How many may be running.
    pub fn machines(&self) -> usize {
        self.machines.len()
    }

    /// The workers that the service should give no work.
    pub fn draining(&self) -> BTreeSet<Address> {
        self.those(|it| matches!(it.phase, Phase::Draining { .. } | Phase::Stopping(_))).collect()
    }

    /// Takes one reading of the service. `idle` are those of [`Self::draining`] that it has just
    /// drained, and found to have no work. Without that answer a cell may be away, and any
    /// machine that is missed may be at work there.
    pub fn decide(
        &mut self,
        now: Duration,
        capacity: &Capacity,
        idle: Option<&BTreeSet<Address>>,
    ) -> Vec<Order> {
        if capacity.confidence == Confidence::Gathering && !self.machines.is_empty() {
            return Vec::new();
        }
        self.call_roll(now, capacity, idle.is_some());
        self.count_others(capacity);
        let is_settled = capacity.confidence == Confidence::Settled;
        if is_settled {
            self.settled_cores = capacity.wanted_cores;
        }
        let cores = capacity.wanted_cores.max(self.settled_cores);
        let [wanted, kept] =
            [Duration::ZERO, STEADY].map(|present| self.machines_for(cores, present));
        self.take_back(wanted);
        let mut orders = self.stop(now, idle.unwrap_or(&BTreeSet::new()));
        // A leader that is still learning may only have missed some of the load.
        self.release(if is_settled { kept } else { self.bounds.most }, capacity);

        let calls = self.those(|it| it.is_starting() && it.is_called).count();
        let starts = (wanted.saturating_sub(self.those(Machine::is_counted).count()))
            .min(self.bounds.most.saturating_sub(self.machines.len()))
            .min(self.refusals.allows(now, calls))
            .min(self.no_shows.allows(now, self.those(Machine::is_starting).count()));
        orders.extend(vec![Order::Start; starts]);
        orders
    }

    /// This machine is on record, and is being started.
    pub fn starting(&mut self, now: Duration, machine: Address) {
        let phase = Phase::Starting { until: now + self.bounds.start_timeout };
        self.machines.insert(machine, Machine { phase, is_called: true });
    }

    /// A start that failed may have left a machine, so that is stopped too.
    pub fn started(&mut self, now: Duration, machine: Address, succeeded: bool) {
        let Some(machine) = self.machines.get_mut(&machine) else { return };
        machine.is_called = false;
        if succeeded {
            self.refusals = Failures::default();
        } else if machine.is_starting() {
            machine.phase = Phase::Draining { until: Some(now + LOST) };
            self.refusals.failed(now);
        }
    }

    /// A stop that failed is ordered again.
    pub fn stopped(&mut self, now: Duration, machine: Address, succeeded: bool) {
        if succeeded {
            self.machines.remove(&machine);
        } else if let Some(Machine { phase: Phase::Stopping(tries), is_called }) =
            self.machines.get_mut(&machine)
        {
            *is_called = false;
            tries.failed(now);
        }
    }

    fn those(&self, is: impl Fn(&Machine) -> bool) -> impl Iterator<Item = Address> {
        self.machines.iter().filter(move |(_, it)| is(it)).map(|(address, _)| *address)
    }

    fn call_roll(&mut self, now: Duration, capacity: &Capacity, has_all_cells: bool) {
        let ready = BTreeSet::from_iter(capacity.workers.iter().map(|worker| worker.address));
        for (address, Machine { phase, .. }) in &mut self.machines {
            let until = Some(now + LOST);
            *phase = match (*phase, ready.contains(address)) {
                (Phase::Starting { .. }, true) => {
                    self.no_shows = Failures::default();
                    Phase::Working { absent: Duration::ZERO }
                }
                (Phase::Starting { until: due }, false) if now >= due => {
                    self.no_shows.failed(now);
                    if has_all_cells {
                        Phase::Draining { until }
                    } else {
                        Phase::Working { absent: MISSED }
                    }
                }
                (Phase::Working { .. }, true) => Phase::Working { absent: Duration::ZERO },
                (Phase::Working { absent }, false) if !has_all_cells && absent >= MISSED => *phase,
                (Phase::Working { absent }, false) if absent >= LOST => Phase::Draining { until },
                (Phase::Working { absent }, false) => {
                    Phase::Working { absent: absent + Self::PERIOD }
                }
                (other, _) => other,
            };
        }
    }

    /// One that comes and goes must not have machines started and stopped each time.
    fn count_others(&mut self, capacity: &Capacity) {
        self.others.values_mut().for_each(|other| other.absent += Self::PERIOD);
        let proven = capacity.workers.iter().filter(|worker| worker.proven);
        for worker in proven.filter(|worker| !self.machines.contains_key(&worker.address)) {
            let other = self.others.entry(worker.address).or_default();
            // It counts as the least that it has had. With over twice that, it arrives anew.
            if worker.cores > 2 * other.cores {
                *other = Other { cores: worker.cores, ..Other::default() };
            }
            let (cores, present) = (other.cores.min(worker.cores), other.present + Self::PERIOD);
            *other = Other { cores, present, absent: Duration::ZERO };
        }
        self.others.retain(|_, other| other.absent < MISSED);
    }

    /// Beside the other workers that have been `present` for so long.
    fn machines_for(&self, cores: u64, present: Duration) -> usize {
        let others = self.others.values().filter(|other| other.present >= present);
        let claimed: u64 = others.map(|other| u64::from(other.cores)).sum();
        // Their cores are their own word. With a quarter of ours, what is wanted can still grow.
        let lacking = cores.saturating_sub(claimed).max(cores / 4);
        let machines = lacking.div_ceil(self.bounds.cores.get().into());
        (machines as usize).max(self.bounds.least).min(self.bounds.most)
    }

    /// A machine that is still draining is back at work sooner than a new one.
    fn take_back(&mut self, wanted: usize) {
        let lacking = wanted.saturating_sub(self.those(Machine::is_counted).count());
        let is_sound = |it: &&mut Machine| matches!(it.phase, Phase::Draining { until: None });
        for machine in self.machines.values_mut().filter(is_sound).take(lacking) {
            machine.phase = Phase::Working { absent: Duration::ZERO };
        }
    }

    fn stop(&mut self, now: Duration, idle: &BTreeSet<Address>) -> Vec<Order> {
        let mut orders = Vec::new();
        for (address, machine) in self.machines.iter_mut().filter(|(_, it)| !it.is_called) {
            if let Phase::Draining { until } = machine.phase
                && (idle.contains(address) || until.is_some_and(|until| now >= until))
            {
                machine.phase = Phase::Stopping(Failures::default());
            }
            if matches!(machine.phase, Phase::Stopping(tries) if now >= tries.until) {
                machine.is_called = true;
                orders.push(Order::Stop(*address));
            }
        }
        orders
    }

    /// Drains the best spared of the working machines, down to `kept`.
    fn release(&mut self, kept: usize, capacity: &Capacity) {
        let working = BTreeSet::from_iter(self.those(|it| it.is_counted() && !it.is_starting()));
        if working.len() <= (kept + kept / SLACK).min(self.bounds.most) {
            return;
        }
        let spared = capacity.workers.iter().filter(|worker| working.contains(&worker.address));
        for worker in spared.take(working.len().saturating_sub(kept)) {
            let machine = self.machines.get_mut(&worker.address).expect("it is working");
            machine.phase = Phase::Draining { until: None };
        }
    }
}
