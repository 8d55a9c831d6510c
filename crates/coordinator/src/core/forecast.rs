//! When each outstanding request will be answered.
//!
//! A request that is late is expected to take as long again as it has been late. Moving it pays
//! once that exceeds the cost of doing it elsewhere, so waiting never costs more than twice the
//! best choice in hindsight, and no deadline is a constant.

use std::time::Duration;

use shardproof_protocol::Address;

use super::{
    Core, MILLISECOND, Time,
    fleet::{Errand, Worker},
    timing::Costs,
};

/// Scheduling noise on a busy machine. A worker is not called unresponsive for less.
const JITTER: Time = 100 * MILLISECOND;
/// A shorter delay is not a stall.
const PROMPT: Time = 5 * MILLISECOND;

impl Errand {
    pub fn duration(&self, costs: &Costs, slowness: f64) -> Time {
        ((costs.of(self.kind).usual + self.setup.rebuild) as f64 * slowness) as Time
            + self.setup.fetch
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
        // A worker may also hold one run's replies back while it keeps sending others.
        let most = self.errands.iter().max_by_key(|errand| errand.neglected).expect("it is busy");
        let (slighted, slight) =
            (most.request.job.run, (now + most.neglected).saturating_sub(since + allowed));
        let mut clock = since + self.pace.stall(now);
        for (position, errand) in self.errands.iter_mut().enumerate() {
            if errand.wanted || position == 0 {
                clock = (clock + errand.duration(costs, slowness)).max(now + silence);
            }
            let silence = if errand.request.job.run == slighted { slight } else { silence };
            errand.lateness = silence.max(now.saturating_sub(errand.due));
            errand.eta = clock.max(now + errand.lateness);
        }
        let is_overdue = |errand: &Errand| errand.lateness > allowed.max(JITTER);
        let was_responsive = !self.overdue && self.withheld.is_empty();
        self.late += u64::from(was_responsive && self.errands.iter().any(is_overdue));
        self.withheld
            .extend(self.errands.extract_if(.., |errand| !errand.wanted && is_overdue(errand)));
        self.overdue = self.errands.iter().any(is_overdue);
    }
}

impl Core {
    /// Returns how many requests are outstanding.
    pub(super) fn forecast(&mut self) -> usize {
        let mut requests = 0;
        for (address, worker) in &mut self.fleet.workers {
            let proven = !worker.errands.is_empty() && self.proven.contains(address);
            worker.forecast(self.now, &self.costs, proven);
            requests += worker.errands.len();
        }
        requests
    }

    /// Learns from the time that a request took. `since` is when the worker could have begun it.
    /// Returns how much of that time its work accounts for.
    pub(super) fn learn(
        &mut self,
        address: Address,
        errand: &Errand,
        since: Time,
        worked: Duration,
    ) -> Time {
        let (now, proven) = (self.now, self.proven.contains(&address));
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        let (took, cost) = (now.saturating_sub(since), self.costs.of(errand.kind));
        if worker.head_start.contains(&errand.digest) {
            return took;
        }
        // Only an MSM is long enough to tell speed by. Any other step's excess is a stall.
        let is_msm = errand.kind.planned.has_msm;
        // A claim to be quicker than usual is believed only as far as our own clock bears it out.
        let seen = took.saturating_sub(errand.setup.fetch);
        let credible = if is_msm { cost.usual.min(seen / 2) } else { 0 };
        let claimed = (!worked.is_zero())
            .then(|| (worked.as_micros().min((now - errand.sent).into()) as Time).max(credible));
        let worked = claimed.unwrap_or(took);
        // Strangers who answer at once must not make the honest look late.
        if errand.typical && (proven || self.proven.is_empty() || !cost.measured) {
            self.costs
                .add(errand.kind, worked.saturating_sub(errand.setup.rebuild).max(worked / 2));
        }
        if !cost.measured {
            return took;
        }
        let slowness = worker.pace.slowness(now, proven);
        let expected = errand.duration(&self.costs, slowness);
        self.costs.add_overrun(errand.kind, took.saturating_sub(expected));
        let excused = if is_msm {
            // A reply from its cache claims no time, and is quick. A slow one must not pass for that.
            if claimed.is_some() || seen > cost.usual {
                worker.pace.add_speed(
                    now,
                    worked,
                    cost.usual + errand.setup.rebuild,
                    worker.threads,
                );
            }
            // One that is wrongly thought slow must not be booked for time that it never needed.
            let least = (cost.usual as f64 * slowness.min(1.0)) as Time * 3 / 4;
            worker.pace.earned = worker.pace.earned.max(errand.sent) + least;
            worked
        } else {
            worked.min(2 * expected)
        };
        // A stall shows in the first answer after a rest, and not between answers in a row.
        let rested = since == errand.sent + worker.pace.round_trip();
        let delay = if rested { took.saturating_sub(excused) } else { 0 };
        let delay = (delay + errand.neglected).max(now.saturating_sub(errand.due));
        if delay > PROMPT + 3 * cost.noise + 2 * errand.setup.fetch + errand.neglected.min(expected)
        {
            worker.pace.add_stall(now, errand.sent, delay - errand.setup.fetch);
        } else if rested {
            worker.pace.add_prompt_answer();
        }
        excused
    }
}
