//! The backstop's promise, checked after every step of every leader: no request is overdue while a
//! worker that could be asked for it is idle, beyond the cap on copies. Failures of jobs are noted too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_circuit::Digest;
use shardproof_coordinator::host::Instruments;
use shardproof_coordinator::records::{JobRecord, Stage, decode};
use shardproof_protocol::Address;
use shardproof_scheduler::{Books, Overdue, Scheduler, Workload};
use shardproof_store::Write;

use super::charge::Charge;
use super::model::Model;
use super::{MILLISECOND, Time, World};
use crate::checker::history::Failed;

/// The scheduler looks at its books every few milliseconds, and not at every step.
const GRACE: Time = 60 * MILLISECOND;

/// Each with the number of its run, since a record can be written again.
pub type Failures = Arc<Mutex<BTreeSet<(Failed, u32)>>>;

/// One for each life of a coordinator.
#[derive(Debug)]
pub struct Watch {
    model: Option<Model>,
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
            neglected: Mutex::default(),
            overdue: world.overdue.clone(),
            failures: world.history.failures.clone(),
            charge: Charge::new(world.core_ms.clone()).into(),
        }
    }
}

/// Half of the cap is open to all. The other half is for proven workers, if there are any.
///
/// A worker without the keys is excused if it is one of the `laggards`, or those could fill that half.
fn is_neglected(books: &Books, request: &Overdue, laggards: &[Address]) -> bool {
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
                let batch = batch.parse().expect("a job's key ends in its number");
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
        let (books, mut neglected) =
            (scheduler.books(), self.neglected.lock().expect("it has not failed yet"));
        self.overdue.fetch_add((!books.overdue.is_empty()).into(), Relaxed);
        let before = std::mem::take(&mut *neglected);
        // Only a model has keys that are large enough to jam a store.
        let laggards = if self.model.is_some() { &books.laggards[..] } else { &[] };
        for request in books.overdue.iter().filter(|it| is_neglected(&books, it, laggards)) {
            let since = before.get(&request.request).copied().unwrap_or(now);
            assert!(now.abs_diff(since) <= GRACE, "{request:?} waits beside {:?}", books.idle);
            neglected.insert(request.request, since);
        }
    }
}
