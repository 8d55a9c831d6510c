//! The backstop's promise, checked after every step of every leader: no request is overdue while a
//! worker that could be asked for it is idle, beyond the cap on copies. Failures of jobs are noted too.
//!
//! The check keeps its own clock and allowances, and takes an excuse only if the [`Wire`] bears it out.

mod wire;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_coordinator::host::Instruments;
use shardproof_coordinator::records::{JobRecord, Place, Stage, decode};
use shardproof_digest::Digest;
use shardproof_scheduler::{Acceptable, Books, Open, Overdue, Scheduler, Workload};
use shardproof_store::Write;

pub use self::wire::Wire;
use super::charge::Charge;
use super::model::Model;
use super::{MILLISECOND, SECOND, Time, World};
use crate::checker::history::Failed;

/// The scheduler looks at its books every few milliseconds, and not at every step.
const GRACE: Time = 60 * MILLISECOND;
/// When a leader stands still, only so much of that makes a request older.
const STALL: Time = 200 * MILLISECOND;
/// Allowances may be so many times as long while all proven workers are slow.
const STRETCH: u64 = 8;

/// Each with the number of its run, since a record can be written again.
pub type Failures = Arc<Mutex<BTreeSet<(Failed, u32)>>>;

/// One for each life of a coordinator.
#[derive(Debug)]
pub struct Watch {
    model: Option<Model>,
    limits: Acceptable,
    wire: Arc<Mutex<Wire>>,
    ages: Mutex<Ages>,
    /// Since when each request has been neglected at every step.
    neglected: Mutex<BTreeMap<Digest, Time>>,
    /// The steps at which there was anything to check.
    overdue: Arc<AtomicU64>,
    failures: Failures,
    charge: Mutex<Charge>,
}

impl Watch {
    pub fn new(world: &World) -> Self {
        Self {
            model: world.model,
            limits: world.policy.tuning.acceptable,
            wire: world.fleet.wire.clone(),
            ages: Mutex::default(),
            neglected: Mutex::default(),
            overdue: world.overdue.clone(),
            failures: world.history.failures.clone(),
            charge: Charge::new(world.core_ms.clone()).into(),
        }
    }
}

/// How long each open request has waited.
#[derive(Debug, Default)]
struct Ages {
    looked_at: Time,
    /// For how long the leader has been running.
    awake: Time,
    /// What that was as each was first seen, and its allowance.
    requests: HashMap<Digest, (Time, Time)>,
}

impl Ages {
    fn read(&mut self, now: Time, scheduler: &Scheduler, limits: Acceptable) -> Books {
        self.awake += now.saturating_sub(std::mem::replace(&mut self.looked_at, now)).min(STALL);
        let mut requests = HashMap::with_capacity(self.requests.len());
        if !scheduler.has_enough_workers() {
            self.requests.clear();
        }
        let books = scheduler.books_with(|open| {
            let known = self.requests.get(&open.request).copied();
            let (since, allowance) =
                known.unwrap_or_else(|| (self.awake, allowance(&open, limits)));
            requests.insert(open.request, (since, allowance));
            self.awake >= since + allowance
        });
        self.requests = requests;
        books
    }

    fn allowances(&self, request: Digest) -> u64 {
        let (since, allowance) = self.requests[&request];
        (self.awake - since) / allowance
    }
}

/// As docs/scheduling.md has it.
fn allowance(
    &Open { workload, barrier, chunk, slice_bytes, .. }: &Open,
    limits: Acceptable,
) -> Time {
    let (steps, keys) = (&workload.steps, &workload.keys.chunks[chunk as usize]);
    let read = keys.iter().take(if steps[barrier].reads_all_keys { keys.len() } else { 1 });
    let bytes = slice_bytes + read.map(|key| key.bytes).sum::<u64>();
    let rebuilding = if barrier > 0 { 0.4 * steps[0].estimate as f64 } else { 0.0 };
    let work = limits.slowness * (steps[barrier].estimate as f64 + rebuilding);
    limits.round_trip + bytes * SECOND / limits.link_bytes_per_s + work as Time
}

/// Half of the cap is open to all. The other half is for proven workers, if there are any.
///
/// A worker without the keys is excused if it is one of the laggards, or those could fill that half.
fn is_neglected(books: &Books, request: &Overdue) -> bool {
    let laggards = &books.laggards;
    let cap = (2usize << request.allowances.min(20)) - 2;
    let is_excused = |worker| {
        request.barred.contains(worker)
            || (laggards.len() >= cap / 2 || laggards.contains(worker))
                && !request.holders.contains(worker)
    };
    let mut idle = books.idle.iter().filter(|(worker, _)| !is_excused(worker));
    idle.any(|&(_, is_proven)| {
        request.copies < if is_proven || !books.has_proven { cap } else { cap / 2 }
    })
}

impl Instruments for Watch {
    fn rescale(&self, workload: &mut Workload) {
        self.model.iter().for_each(|model| model.rescale(workload));
    }

    fn committing(&self, writes: &[Write]) {
        for write in writes {
            if let Write::Put(key, value) = write
                && let Some((tenant, batch)) =
                    key.strip_prefix("job/").and_then(|it| it.split_once('/'))
                && let Ok(JobRecord { stage: Stage::Failed(failure), runs, .. }) = decode(value)
            {
                let batch = Place::parse(batch).expect("a job's key ends in its place").batch;
                let failed = Failed { tenant: tenant.into(), batch, reason: failure.reason };
                self.failures.lock().expect("no holder panics").insert((failed, runs));
            }
        }
    }

    fn cost_of_step(&self, calls: usize) -> Option<Duration> {
        self.model.and_then(|_| self.charge.lock().expect("no holder panics").settle(calls))
    }

    fn observe(&self, now: Time, scheduler: &Scheduler) {
        self.charge.lock().expect("no holder panics").planned(scheduler.work());
        let mut ages = self.ages.lock().expect("it has not failed yet");
        let mut neglected = self.neglected.lock().expect("it has not failed yet");
        let wire = self.wire.lock().expect("it has not failed yet");
        let mut books = ages.read(now, scheduler, self.limits);
        self.overdue.fetch_add((!books.overdue.is_empty()).into(), Relaxed);
        let before = std::mem::take(&mut *neglected);
        let mut proven = books.idle.iter().filter(|(_, is_proven)| *is_proven);
        let are_slow = books.has_proven && proven.all(|(worker, _)| wire.is_slow(worker));
        for it in &mut books.overdue {
            let own = ages.allowances(it.request) / if are_slow { STRETCH } else { 1 };
            it.allowances = it.allowances.max(own);
        }
        // Only a model has keys that are large enough to jam a store.
        books.laggards.retain(|it| self.model.is_some() && wire.lags(it));
        for request in books.overdue.iter().filter(|it| is_neglected(&books, it)) {
            let since = before.get(&request.request).copied().unwrap_or(now);
            assert!(now.abs_diff(since) <= GRACE, "{request:?} waits beside {:?}", books.idle);
            neglected.insert(request.request, since);
        }
    }
}
