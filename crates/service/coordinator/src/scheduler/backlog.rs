//! What one worker owes, and when each request is due.
//!
//! A request's clock starts when it is sent. Only answers to the requests ahead of it move that
//! on, each by no more than it was allowed. So nothing that a worker says or does gains it time.

use shardproof_circuit::Digest;
use shardproof_protocol::Id;

use super::{
    costs::{Costs, Kind},
    runs::Role,
    tuning::JITTER,
};
use crate::time::Time;

/// The terms on which a worker was chosen. They are not renegotiated.
#[derive(Clone, Copy)]
pub struct Booking {
    pub slowness: f64,
    pub round_trip: Time,
    pub fetch: Time,
    /// Decoding and rebuilding, at the usual speed.
    pub rebuild: Time,
    /// Whether its time says something of the step's cost.
    pub typical: bool,
    /// Whether the worker says that it has the answer already.
    pub cached: bool,
}

impl Booking {
    pub fn duration(&self, usual: Time) -> Time {
        ((usual + self.rebuild) as f64 * self.slowness) as Time + self.fetch
    }
}

/// A request that a worker has been sent and has not answered.
pub struct InFlight {
    pub run: Id,
    pub chunk: usize,
    pub role: Role,
    pub digest: Digest,
    pub kind: Kind,
    pub priority: u64,
    pub booking: Booking,
    /// When it was sent, and when the worker could have begun it.
    pub at: Time,
    pub start: Time,
    /// False once it has been called off.
    pub wanted: bool,
    /// As of the latest forecast.
    pub eta: Time,
    pub lateness: Time,
    pub span: usize,
}

impl InFlight {
    /// Workers take requests in this order.
    pub fn rank(&self) -> (bool, u64) {
        (self.kind.heavy, self.priority)
    }

    pub fn duration(&self, costs: &Costs) -> Time {
        self.booking.duration(costs.of(self.kind).usual)
    }

    fn allowance(&self, costs: &Costs) -> Time {
        costs.of(self.kind).allow(self.duration(costs))
    }
}

#[derive(Default)]
pub struct Backlog {
    /// In the order in which it is expected to answer. The first is not interrupted.
    pub queue: Vec<InFlight>,
    /// Requests that it is late with, and that nobody waits for any more. Their `lateness` is what they cost.
    pub withheld: Vec<InFlight>,
}

impl Backlog {
    pub fn all(&self) -> impl Iterator<Item = &InFlight> {
        self.queue.iter().chain(&self.withheld)
    }

    pub fn push(&mut self, new: InFlight) {
        let behind = self.queue.iter().rposition(|other| other.rank() <= new.rank());
        let position = (behind.unwrap_or(0) + 1).min(self.queue.len());
        self.queue.insert(position, new);
    }

    pub fn take(&mut self, request: Digest, now: Time, costs: &Costs) -> Option<InFlight> {
        let is_it = |sent: &InFlight| sent.digest == request;
        match self.withheld.iter().position(is_it) {
            Some(position) => Some(self.withheld.swap_remove(position)),
            None => Some(self.remove(self.queue.iter().position(is_it)?, now, costs)),
        }
    }

    fn remove(&mut self, position: usize, now: Time, costs: &Costs) -> InFlight {
        let gone = self.queue.remove(position);
        let allowance = gone.allowance(costs);
        for later in &mut self.queue[position..] {
            later.start = (later.start.max(gone.start) + allowance).min(now).max(later.start);
        }
        gone
    }

    /// A request that is late is expected to take as long again as it has been late. Hedging pays
    /// once that exceeds the cost of doing it elsewhere, so waiting at most doubles that cost.
    pub fn forecast(&mut self, now: Time, costs: &Costs) {
        while self.queue.first().is_some_and(|first| !first.wanted && first.lateness > 0) {
            let first = self.remove(0, now, costs);
            self.withheld.push(first);
        }
        let (mut due, mut eta) = (0, 0);
        for (position, sent) in self.queue.iter_mut().enumerate() {
            if sent.wanted || position == 0 {
                due = sent.start.max(due) + sent.allowance(costs);
                eta = sent.start.max(eta) + sent.duration(costs);
            }
            sent.lateness = now.saturating_sub(due + JITTER);
            eta = eta.max(now + sent.lateness);
            sent.eta = eta;
        }
    }

    /// When it could begin a request of this rank.
    pub fn free_for(&self, rank: (bool, u64)) -> Time {
        let ahead =
            self.queue.iter().enumerate().filter(|(at, sent)| *at == 0 || sent.rank() <= rank);
        ahead.map(|(_, sent)| sent.eta).max().unwrap_or(0)
    }
}
