//! The keys that are on their way to workers.
//!
//! They come from the store that every barrier waits for. Too many at once make all requests late,
//! and each late request would then be sent to one more worker who lacks its keys. So while jobs share
//! the fleet, downloads have a *budget*. Beyond it a request waits for a worker who has its keys.
//!
//! Workers say what has arrived, so they can mislead this. The backstop's bound does not rest on it.

use alloc::{
    collections::{BTreeMap, btree_map::Entry},
    vec::Vec,
};

use shardproof_accountable::Address;

use crate::{
    Acceptable, Key, SECOND, Scheduler, Time,
    runs::Reason,
    tuning::{
        AWAITING, BUDGET_A_WORKER, HALF_LIFE, LEAST_BUDGET, LINGERING, PREFETCH_PERIOD, STANDSTILL,
        THRIFT,
    },
    worker::{Owed, Worker, short},
};

/// What workers have been told to get in this term.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Requests whose workers lacked keys for them.
    pub cold_requests: u64,
    key_bytes: [u64; Cause::ALL.len()],
    /// Of keys of any cause that are said to have arrived.
    pub fetched_bytes: u64,
    /// Of slices, whether they travel in an order or not.
    pub slice_bytes: u64,
    /// Requests that the backstop sent.
    pub copies: u64,
}

/// Why a worker fetches keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A chunk has too few copies.
    Stock,
    /// A crowded home should lose the chunk later.
    Move,
    /// A run waits for them.
    Warming,
    /// The worker is the first to be asked for a request.
    Home,
    /// Placement asks it beside another.
    Hedge,
    /// So does the backstop.
    Backstop,
}

impl Cause {
    /// Those ahead of need come first.
    pub const ALL: [Self; 6] =
        [Self::Stock, Self::Move, Self::Warming, Self::Home, Self::Hedge, Self::Backstop];

    /// For people to read.
    pub fn name(self) -> &'static str {
        ["stock", "move", "warming", "home", "hedge", "backstop"][self as usize]
    }
}

impl Traffic {
    /// The bytes of keys that were ordered for this cause.
    pub fn keys(&self, cause: Cause) -> u64 {
        self.key_bytes[cause as usize]
    }

    /// Those that were ordered ahead of need.
    pub fn prefetched_bytes(&self) -> u64 {
        self.key_bytes[..Cause::Home as usize].iter().sum()
    }

    /// Those that a request waited for.
    pub fn awaited_bytes(&self) -> u64 {
        self.key_bytes[Cause::Home as usize..].iter().sum()
    }
}

#[derive(Default)]
pub struct Downloads {
    workers: BTreeMap<Address, Awaited>,
    bytes: u64,
    /// Those that the backstop's copies have lately needed. They fade in about [`HALF_LIFE`].
    copied: u64,
    thrifty_until: Time,
    /// Each key that arrives puts this off by its time on the worst acceptable link.
    moving_until: Time,
    /// Workers whose requests have waited longer for keys than the operator accepts, each with when
    /// that is forgotten. Strangers count only while nobody is proven.
    laggards: BTreeMap<Address, Time>,
    pub traffic: Traffic,
}

#[derive(Default)]
struct Awaited {
    /// With their sizes.
    keys: BTreeMap<u64, u64>,
    /// They are given up unless one arrives by then, or a request waits for one.
    until: Time,
    /// When the worst acceptable link would have brought those that requests wait for.
    due: Time,
}

impl Downloads {
    pub fn awaits(&self, worker: &Address, key: &Key) -> bool {
        self.workers.get(worker).is_some_and(|it| it.keys.contains_key(&short(key.digest)))
    }

    pub fn give_up(&mut self, worker: Address) {
        self.bytes -= self.workers.remove(&worker).map_or(0, |it| it.keys.values().sum());
    }
}

impl Worker {
    pub fn is_awaited(&self) -> bool {
        self.owed.iter().any(|it| it.downloads && it.is_wanted)
    }
}

impl Scheduler {
    /// Its counts only grow.
    pub fn traffic(&self) -> Traffic {
        self.downloads.traffic
    }

    /// The worker will fetch those of the keys that it lacks. Returns the bytes that this adds.
    pub(crate) fn await_keys(&mut self, address: Address, keys: &[Key], cause: Cause) -> u64 {
        let (worker, before) = (&self.fleet.workers[&address], self.downloads.bytes);
        if before == 0 {
            self.downloads.moving_until = self.now + STANDSTILL;
        }
        for key in keys.iter().filter(|key| !worker.holds(key)) {
            let awaited = self.downloads.workers.entry(address).or_default();
            if awaited.keys.is_empty() {
                awaited.until = self.now + AWAITING;
            }
            if let Entry::Vacant(new) = awaited.keys.entry(short(key.digest)) {
                self.downloads.bytes += *new.insert(key.bytes);
            }
        }
        self.downloads.traffic.key_bytes[cause as usize] += self.downloads.bytes - before;
        self.downloads.bytes - before
    }

    /// The worker is being sent this request.
    pub(crate) fn count_traffic(&mut self, address: Address, owed: &Owed, reason: Reason) {
        let (run, traffic) = (&self.runs[&owed.run], &mut self.downloads.traffic);
        traffic.copies += u64::from(reason != Reason::Placed);
        traffic.slice_bytes += if owed.is_warm { 0 } else { run.slice_bytes[owed.chunk as usize] };
        let (cut, keys) = (run.workload.keys.cut, run.workload.reads(owed.barrier, owed.chunk));
        if owed.downloads && !self.fleet.workers[&address].holds_all(keys) {
            traffic.cold_requests += 1;
            let lacking = keys.iter().filter(|key| !self.fleet.workers[&address].holds(key));
            let needed = lacking.map(|key| key.bytes).sum();
            let cause = match reason {
                Reason::Placed if owed.is_hedge => Cause::Hedge,
                Reason::Placed => Cause::Home,
                _ => Cause::Backstop,
            };
            let added = self.await_keys(address, &Vec::from(keys), cause);
            self.downloads.copied += if cause == Cause::Backstop { added } else { 0 };
            self.note_fetcher(address, cut, owed.chunk);
            self.set_due(address, added, needed);
        }
    }

    /// One more request for the same keys gains it no time. The request's own sizes hold, even if
    /// its keys were ordered ahead with others.
    fn set_due(&mut self, address: Address, added: u64, needed: u64) {
        let Acceptable { round_trip, link_bytes_per_s, .. } = self.tuning.acceptable;
        if added > 0 || !self.lacks_keys(&self.fleet.workers[&address]) {
            let awaited = self.downloads.workers.get_mut(&address).expect("it lacks some");
            let time = awaited.keys.values().sum::<u64>().max(needed) * SECOND / link_bytes_per_s;
            awaited.due = self.now + round_trip + time;
        }
    }

    fn lacks_keys(&self, worker: &Worker) -> bool {
        worker.owed.iter().filter(|owed| owed.downloads && owed.is_wanted).any(|owed| {
            let run = self.runs.get(&owed.run);
            run.is_some_and(|run| !worker.holds_all(run.workload.reads(owed.barrier, owed.chunk)))
        })
    }

    pub(crate) fn key_arrived(&mut self, address: Address, key: u64) {
        let is_believed = self.is_believed(&address);
        let Downloads { workers, bytes, moving_until, .. } = &mut self.downloads;
        let Some(awaited) = workers.get_mut(&address) else { return };
        let Some(size) = awaited.keys.remove(&key) else { return };
        *bytes -= size;
        if is_believed {
            let time = size * SECOND / self.tuning.acceptable.link_bytes_per_s;
            *moving_until = (self.now.max(*moving_until) + time).min(self.now + STANDSTILL);
        }
        let worker = &self.fleet.workers[&address];
        let goes_on = worker.prefetch.has_order() || worker.is_awaited();
        awaited.until = self.now + if goes_on { AWAITING } else { LINGERING };
    }

    /// It has answered, so it has the keys, though it may have more than are listed.
    pub(crate) fn note_keys_read(&mut self, address: Address, owed: &Owed) {
        let run = self.runs.get(&owed.run).filter(|_| owed.downloads);
        let keys = run.into_iter().flat_map(|run| run.workload.reads(owed.barrier, owed.chunk));
        for key in Vec::from_iter(keys.map(|key| short(key.digest))) {
            self.key_arrived(address, key);
        }
    }

    pub(crate) fn review_downloads(&mut self) {
        let Downloads { workers, bytes, copied, thrifty_until, .. } = &mut self.downloads;
        *copied -= *copied / (HALF_LIFE / PREFETCH_PERIOD);
        workers.retain(|address, Awaited { keys, until, .. }| {
            let worker = &mut self.fleet.workers[address];
            let goes_on = !keys.is_empty() && (self.now <= *until || worker.is_awaited());
            if !goes_on {
                *bytes -= keys.values().sum::<u64>();
                worker.measured.unfetched += keys.len();
            }
            goes_on
        });
        if self.runs.len() > 1 {
            *thrifty_until = self.now + THRIFT;
        }
        let overdue = self.downloads.workers.iter().filter(|(_, it)| self.now > it.due);
        let lags = |it: &Address| self.is_believed(it) && self.lacks_keys(&self.fleet.workers[it]);
        let overdue = overdue.filter(|(address, _)| lags(address));
        let overdue = Vec::from_iter(overdue.map(|(address, _)| (*address, self.now + HALF_LIFE)));
        let mut laggards = core::mem::take(&mut self.downloads.laggards);
        laggards.extend(overdue);
        laggards.retain(|address, until| self.now < *until && self.is_believed(address));
        self.downloads.laggards = laggards;
    }

    fn is_believed(&self, worker: &Address) -> bool {
        !self.fleet.has_proven() || self.fleet.standing.proven.contains_key(worker)
    }

    /// Whether all downloads together keep up with one link.
    pub(crate) fn are_keys_arriving(&self) -> bool {
        self.now <= self.downloads.moving_until || self.downloads.bytes == 0
    }

    /// Whether the budget applies. A lone job's downloads delay nobody else.
    pub(crate) fn is_thrifty(&self) -> bool {
        self.runs.len() > 1 || self.now < self.downloads.thrifty_until
    }

    /// The share of the budget that would be spent with so many more bytes.
    pub(crate) fn spent(&self, more: u64) -> f64 {
        let budget =
            LEAST_BUDGET.max(BUDGET_A_WORKER * self.fleet.fleet_stats.pool_size(usize::MAX) as u64);
        if self.is_thrifty() { (self.downloads.bytes + more) as f64 / budget as f64 } else { 0.0 }
    }

    /// Whether the budget is spent.
    pub(crate) fn is_store_busy(&self) -> bool {
        self.spent(0) >= 1.0
    }

    /// Those who have just overrun a download, while the budget is spent. Copies count here for
    /// longer than they are on their way, or they could keep the keys' sources full for ever.
    pub(crate) fn laggards(&self) -> Option<&BTreeMap<Address, Time>> {
        (self.spent(self.downloads.copied) >= 1.0).then_some(&self.downloads.laggards)
    }

    /// Whether the worker has or awaits all of them.
    pub(crate) fn will_hold(&self, address: &Address, keys: &[Key]) -> bool {
        let worker = &self.fleet.workers[address];
        keys.iter().all(|key| worker.holds(key) || self.downloads.awaits(address, key))
    }
}
