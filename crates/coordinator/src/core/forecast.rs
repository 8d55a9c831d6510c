//! When each outstanding request will be answered.
//!
//! A request that is late is expected to take as long again as it has been late. Moving it pays
//! once that exceeds the cost of doing it elsewhere, so waiting never costs more than twice the
//! best choice in hindsight, and no deadline is a constant.

use super::{
    Core, MILLISECOND, Time,
    fleet::{Errand, Worker},
    timing::Costs,
};

/// Scheduling noise on a busy machine. A worker is not called unresponsive for less.
const JITTER: Time = 100 * MILLISECOND;

impl Errand {
    pub fn duration(&self, costs: &Costs, slowness: f64) -> Time {
        (costs.of(self.kind).usual as f64 * slowness) as Time + self.setup
    }
}

impl Worker {
    /// How long it may be silent: it could be working on any of its requests.
    pub fn longest_errand(&self, costs: &Costs, slowness: f64) -> Time {
        let allowed =
            |errand: &Errand| costs.of(errand.kind).allow(errand.duration(costs, slowness));
        self.errands.iter().map(allowed).max().unwrap_or(0)
    }

    fn forecast(&mut self, now: Time, costs: &Costs, proven: bool) {
        let Some(since) = self.busy_since() else { return self.overdue = false };
        let slowness = self.pace.slowness(now, proven);
        let allowed = self.longest_errand(costs, slowness);
        let silence = now.saturating_sub(since + allowed);
        let (mut clock, mut worst) = (since + self.pace.stall(now), silence);
        for (position, errand) in self.errands.iter_mut().enumerate() {
            if errand.wanted || position == 0 {
                clock = (clock + errand.duration(costs, slowness)).max(now + silence);
            }
            let lateness = silence.max(now.saturating_sub(errand.due));
            errand.eta = clock.max(now + lateness);
            errand.is_late = lateness > 0;
            worst = worst.max(lateness);
        }
        let overdue = worst > allowed.max(JITTER);
        self.late += u64::from(overdue && !self.overdue);
        self.overdue = overdue;
    }
}

impl Core {
    pub(super) fn forecast(&mut self) {
        for (address, worker) in &mut self.fleet.workers {
            let proven = !worker.errands.is_empty() && self.proven.contains(address);
            worker.forecast(self.now, &self.costs, proven);
        }
    }

    /// Learns from the time that a request took. `since` is when the worker could have begun it.
    pub(super) fn learn(
        &mut self,
        address: shardproof_protocol::Address,
        errand: &Errand,
        since: Time,
    ) {
        let (now, proven) = (self.now, self.proven.contains(&address));
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        let (took, cost) = (now.saturating_sub(since), self.costs.of(errand.kind));
        if cost.measured {
            let expected = errand.duration(&self.costs, worker.pace.slowness(now, proven));
            // A stall shows in the first answer after a rest, and not between answers in a row.
            let rested = since == errand.sent + worker.pace.round_trip();
            if rested || now > errand.due {
                let stall = if rested {
                    took.saturating_sub(expected + cost.noise)
                } else {
                    now - errand.due
                };
                worker.pace.add_stall(now, errand.sent, stall);
            }
            self.costs.add_overrun(errand.kind, took.saturating_sub(expected));
        }
        if errand.typical {
            let work = took.saturating_sub(errand.setup).max(took / 2);
            if cost.measured && errand.request.query.needs_basis() {
                worker.pace.add_speed(now, work, cost.usual, worker.threads);
            }
            // Strangers who answer at once must not make the honest look late.
            if proven || self.proven.is_empty() || !cost.measured {
                self.costs.add(errand.kind, work);
            }
        }
    }
}
