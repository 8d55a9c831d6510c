//! When each outstanding request will be answered.
//!
//! A request that is late is expected to take as long again as it has been late. Moving it pays
//! once that exceeds the cost of doing it elsewhere, so waiting never costs more than twice the
//! best choice in hindsight, and no deadline is a constant.

use std::time::Duration;

use shardproof_protocol::Address;

use super::{
    Scheduler,
    fleet::{InFlight, Worker},
    timing::Costs,
};
use crate::time::{MILLISECOND, Time};

/// Scheduling noise on a busy machine. A worker is not called unresponsive for less.
const JITTER: Time = 100 * MILLISECOND;
/// A shorter delay is not a stall.
const PROMPT: Time = 5 * MILLISECOND;

impl InFlight {
    pub fn duration(&self, costs: &Costs, slowness: f64) -> Time {
        ((costs.of(self.kind).usual + self.preparation.rebuild) as f64 * slowness) as Time
            + self.preparation.fetch
    }
}

impl Worker {
    /// How long it may be silent: it could be working on any of its requests.
    pub fn longest_request(&self, costs: &Costs, slowness: f64) -> Time {
        let allowed = |sent: &InFlight| costs.of(sent.kind).allow(sent.duration(costs, slowness));
        self.in_flight.iter().map(allowed).max().unwrap_or(0)
    }

    fn forecast(&mut self, now: Time, costs: &Costs, proven: bool) {
        let Some(since) = self.busy_since() else { return self.overdue = false };
        let slowness = self.performance.slowness(now, proven);
        let allowed = self.longest_request(costs, slowness);
        let silence = now.saturating_sub(since + allowed);
        // A worker may also hold one run's replies back while it keeps sending others.
        let most = self.in_flight.iter().max_by_key(|sent| sent.neglected).expect("it is busy");
        let (slighted, slight) = (most.run, (now + most.neglected).saturating_sub(since + allowed));
        let mut clock = since + self.performance.stall(now);
        for (position, sent) in self.in_flight.iter_mut().enumerate() {
            if sent.wanted || position == 0 {
                clock = (clock + sent.duration(costs, slowness)).max(now + silence);
            }
            let silence = if sent.run == slighted { slight } else { silence };
            sent.lateness = silence.max(now.saturating_sub(sent.due));
            sent.eta = clock.max(now + sent.lateness);
        }
        let is_overdue = |sent: &InFlight| sent.lateness > allowed.max(JITTER);
        let was_responsive = !self.overdue && self.withheld.is_empty();
        self.late += u64::from(was_responsive && self.in_flight.iter().any(is_overdue));
        self.withheld
            .extend(self.in_flight.extract_if(.., |sent| !sent.wanted && is_overdue(sent)));
        self.overdue = self.in_flight.iter().any(is_overdue);
    }
}

impl Scheduler {
    /// Returns how many requests are outstanding.
    pub(super) fn forecast(&mut self) -> usize {
        let mut requests = 0;
        for (address, worker) in &mut self.fleet.workers {
            let proven = !worker.in_flight.is_empty() && self.fleet.proven.contains(address);
            worker.forecast(self.now, &self.costs, proven);
            requests += worker.in_flight.len();
        }
        requests
    }

    /// Learns from the time that a request took. `since` is when the worker could have begun it.
    /// Returns how much of that time its work accounts for.
    pub(super) fn learn(
        &mut self,
        address: Address,
        sent: &InFlight,
        since: Time,
        worked: Duration,
    ) -> Time {
        let (now, proven) = (self.now, self.fleet.proven.contains(&address));
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        let (took, cost) = (now.saturating_sub(since), self.costs.of(sent.kind));
        if worker.head_start.contains(&sent.digest) {
            return took;
        }
        // Only a heavy step is long enough to tell speed by. Any other step's excess is a stall.
        let heavy = sent.kind.heavy;
        // A claim to be quicker than usual is believed only as far as our own clock bears it out.
        let seen = took.saturating_sub(sent.preparation.fetch);
        let credible = if heavy { cost.usual.min(seen / 2) } else { 0 };
        let claimed = (!worked.is_zero())
            .then(|| (worked.as_micros().min((now - sent.at).into()) as Time).max(credible));
        let worked = claimed.unwrap_or(took);
        // Strangers who answer at once must not make the honest look late.
        if sent.typical && (proven || self.fleet.proven.is_empty() || !cost.measured) {
            self.costs
                .add(sent.kind, worked.saturating_sub(sent.preparation.rebuild).max(worked / 2));
        }
        if !cost.measured {
            return took;
        }
        let slowness = worker.performance.slowness(now, proven);
        let expected = sent.duration(&self.costs, slowness);
        self.costs.add_overrun(sent.kind, took.saturating_sub(expected));
        let excused = if heavy {
            // A reply from its cache claims no time, and is quick. A slow one must not pass for that.
            if claimed.is_some() || seen > cost.usual {
                worker.performance.add_speed(
                    now,
                    worked,
                    cost.usual + sent.preparation.rebuild,
                    worker.threads,
                );
            }
            // One that is wrongly thought slow must not be booked for time that it never needed.
            let least = (cost.usual as f64 * slowness.min(1.0)) as Time * 3 / 4;
            worker.performance.earned = worker.performance.earned.max(sent.at) + least;
            worked
        } else {
            worked.min(2 * expected)
        };
        // A stall shows in the first answer after a rest, and not between answers in a row.
        let rested = since == sent.at + worker.performance.round_trip();
        let delay = if rested { took.saturating_sub(excused) } else { 0 };
        let delay = (delay + sent.neglected).max(now.saturating_sub(sent.due));
        if delay
            > PROMPT + 3 * cost.noise + 2 * sent.preparation.fetch + sent.neglected.min(expected)
        {
            worker.performance.add_stall(now, sent.at, delay - sent.preparation.fetch);
        } else if rested {
            worker.performance.add_prompt_answer();
        }
        excused
    }
}
