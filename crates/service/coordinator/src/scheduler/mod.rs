//! The fleet, and who is asked for what. It knows a step only by its cost, and never reads an answer.
//!
//! `docs/scheduling.md` has its rules, and the argument for its worst case.

mod backlog;
mod costs;
mod dispatch;
mod fleet;
mod placement;
mod prefetch;
mod queue;
mod replies;
mod reputation;
mod runs;
mod sessions;
mod timeline;
mod tuning;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Order, Reply, api::Overview};
use shardproof_store::Write;

use self::{
    costs::Costs,
    fleet::Fleet,
    prefetch::Cut,
    queue::Queue,
    runs::Run,
    timeline::Timelines,
    tuning::{PLANNING_PERIOD, REST_AFTER_PLANNING},
};
pub use self::{fleet::SessionId, tuning::Tuning};
use crate::{
    time::{MILLISECOND, Time},
    work::Gathered,
};

pub enum Event {
    Order(SessionId, Order),
    /// To be sent once all that has happened so far is durable.
    LaterOrder(SessionId, Order),
    Commit(Vec<Write>),
    /// The run has left the queue.
    Admitted(Id),
    Gathered(Gathered),
    /// A reply that no seat wants. It may still contradict the one that was taken.
    Spare(Reply),
}

pub struct Scheduler {
    tuning: Tuning,
    now: Time,
    rng: ChaCha12Rng,
    fleet: Fleet,
    costs: Costs,
    cuts: BTreeMap<Digest, Cut>,
    runs: BTreeMap<Id, Run>,
    queue: Queue,
    timelines: Timelines,
    requests: u64,
    hedges: u64,
    events: VecDeque<Event>,
    next_plan: Time,
    /// No plan is made before this, except for a barrier that has just opened.
    rested: Time,
    next_prefetch: Time,
}

impl Scheduler {
    /// `proven` are the workers whose answers have gone into a verified proof.
    pub fn new(now: Time, tuning: Tuning, seed: [u8; 32], proven: BTreeSet<Address>) -> Self {
        Self {
            tuning,
            now,
            rng: ChaCha12Rng::from_seed(seed),
            fleet: Fleet::new(proven),
            costs: Costs::default(),
            cuts: BTreeMap::new(),
            runs: BTreeMap::new(),
            queue: Queue::default(),
            timelines: Timelines::default(),
            requests: 0,
            hedges: 0,
            events: VecDeque::new(),
            next_plan: now,
            rested: now,
            next_prefetch: now,
        }
    }

    pub fn at(&mut self, now: Time) -> &mut Self {
        self.now = now;
        self
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// To be called several times a second.
    pub fn tick(&mut self) {
        self.fleet.forget_the_gone(self.now);
        self.prefetch();
        self.plan_soon();
    }

    pub fn next_plan(&self) -> Time {
        self.next_plan
    }

    /// Sends whatever requests are due.
    pub fn plan(&mut self) {
        if self.now < self.next_plan {
            return;
        }
        self.admit();
        self.costs.count(self.fleet.connected().count(), |worker| self.fleet.standing(worker));
        let workers = self.fleet.workers.values_mut();
        let requests: usize = workers.map(|worker| worker.forecast(self.now, &self.costs)).sum();
        self.dispatch();
        let size = (self.fleet.workers.len() + requests) as Time;
        self.rested = self.now + MILLISECOND + size * REST_AFTER_PLANNING;
        let busy = self.runs.values().any(Run::is_asking);
        self.next_plan = if busy { self.rested + PLANNING_PERIOD } else { Time::MAX };
    }

    /// The logarithm of the chunk size that suits the fleet.
    pub fn log_chunk_for(&self, gates: u64) -> u8 {
        let workers = self.fleet.connected().count().max(self.tuning.expected_workers).max(1);
        tuning::log_chunk(gates, workers as u64)
    }

    pub fn count(&self, overview: &mut Overview) {
        (overview.requests, overview.hedges) = (self.requests, self.hedges);
    }

    fn replan(&mut self) {
        self.next_plan = self.now;
    }

    /// For changes that come by the hundred, such as slices and workers arriving.
    fn plan_soon(&mut self) {
        self.next_plan = self.next_plan.min(self.rested);
    }

    fn order(&mut self, session: SessionId, order: Order) {
        self.events.push_back(Event::Order(session, order));
    }
}

#[cfg(test)]
mod tests;
