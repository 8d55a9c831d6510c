//! A request is *hedged*, that is sent to a second worker, when that one would answer sooner.
//!
//! On a shared fleet a hedge delays other requests, which could make those late in turn. So each
//! tenant has a budget. Once it is spent, a request must be later and later to be hedged, which
//! leaves the hedges to the worst cases. The backstop's copies are not counted.

use alloc::vec::Vec;
use core::cmp::Reverse;

use shardproof_accountable::{Address, Id};

use super::offers::Offer;
use crate::{
    Scheduler, Time,
    runs::{Reason, Run},
    tuning::{FREE_HEDGES, FRUITLESS_OFFERS, JITTER, MOST_PLACED, PATIENCE_A_HEDGE},
    worker::{Owed, Worker},
};

impl Scheduler {
    /// How long after its deadline a request of this run may be hedged.
    pub(crate) fn patience(&self, run: &Run) -> Time {
        self.slack.at(self.now) + self.unpaid(run).saturating_sub(FREE_HEDGES) * PATIENCE_A_HEDGE
    }

    /// A lone job's hedges delay nobody else.
    fn unpaid(&self, run: &Run) -> u64 {
        if self.admission.is_shared() { self.queue.tenants[run.tenant].budget.unpaid() } else { 0 }
    }

    /// Asks a second worker for each request that it would answer sooner. A late worker is expected
    /// to take as long again, so waiting for it at most doubles the cost of going elsewhere.
    pub(crate) fn hedge(&mut self, id: Id) {
        if self.now < self.runs[&id].next_hedging && self.admission.is_shared() {
            return;
        }
        self.runs[&id].next_hedging = self.now + self.period(&self.runs[&id]);
        let (mut fruitless, mut has_idle) = (0, true);
        // A chunk that has no state yet moves for nothing, and need only find no MSM in its way.
        let moves_freely = self.has_choice() && self.runs[&id].barrier == 0;
        for (Reverse(eta), chunk, is_late) in self.slow_requests(&self.runs[&id]) {
            if fruitless == FRUITLESS_OFFERS {
                return;
            }
            if !(is_late || has_idle && self.may_move(&self.runs[&id])) {
                continue;
            }
            // A request that is only queued moves to an idle worker, and only for a lasting gain.
            // A worker has one hedge at a time, and none while it is late itself.
            let excused_until = self.now.saturating_sub(self.slack.at(self.now));
            let has_room = |it: &Worker| {
                let has_none = |such: fn(&Owed) -> bool| !it.owed.iter().any(such);
                it.deadline() >= excused_until
                    && (is_late && has_none(|it| it.is_hedge)
                        || moves_freely && has_none(|it| it.rank.0))
            };
            let saves_time = self.saves_time();
            let to_beat = if saves_time { eta } else { Time::MAX };
            let offer =
                self.best_offer(id, chunk, to_beat, |it| it.owed.is_empty() || has_room(it));
            has_idle &= is_late || moves_freely || offer.is_some();
            let gains =
                |it: &Offer| it.answer + JITTER + if is_late { 0 } else { it.afterwards } < eta;
            if let Some(Offer { worker, .. }) = offer.filter(gains) {
                let (run, slot) = (&self.runs[&id], &self.runs[&id].slots[&chunk]);
                let is_queued = |at: &&Address| {
                    let owed = self.fleet.workers[*at].owes(slot.request);
                    !is_late && owed.is_some_and(|owed| owed.start > self.now)
                };
                let queued: Vec<_> = self.placed(run, slot).filter(is_queued).copied().collect();
                let (request, tenant) = (slot.request, run.tenant);
                self.move_to(id, chunk, worker);
                let asked = &mut self.runs[&id].slots.get_mut(&chunk).expect("it is wanted").asked;
                asked
                    .iter_mut()
                    .filter(|it| queued.contains(&it.0))
                    .for_each(|it| it.1 = Reason::Withdrawn);
                queued.into_iter().for_each(|earlier| self.cancel(earlier, request));
                if self.admission.is_shared() && (is_late || !moves_freely) {
                    self.queue.tenants[tenant].budget.spend();
                }
            } else {
                fruitless += 1;
                let slot = self.runs[&id].slots.get_mut(&chunk).expect("it is wanted");
                let pause = match (is_late, saves_time) {
                    (true, false) => (eta - self.now) / 16,
                    // The best offer wins once the request is so much later.
                    (true, true) => {
                        let behind = offer.map_or(Time::MAX, |it| it.answer + JITTER - eta);
                        behind.clamp((eta - self.now) / 16, (eta - self.now) / 2)
                    }
                    (false, _) => (eta - self.now) / 4,
                };
                slot.next_offer[usize::from(is_late)] = self.now + pause;
            }
        }
    }

    /// Whether a request that is only queued may go elsewhere. While the leader is the limit, that
    /// would take more of its time than the job gains.
    fn may_move(&self, run: &Run) -> bool {
        let is_known = run.costs[run.barrier].is_timed && !run.is_resumed;
        is_known && !self.tuning.spread && self.unpaid(run) < FREE_HEDGES / 2 && !self.has_window()
    }

    /// Each with when it is expected, and whether it is late. The barrier waits for its last answer,
    /// so that one comes first.
    fn slow_requests(&self, run: &Run) -> Vec<(Reverse<Time>, u32, bool)> {
        // With its charge, no offer is quicker unless its worker is much faster than the usual one.
        let quickest = if self.saves_time() { 1.25 } else { 0.5 };
        let soon = self.now + JITTER + run.work(run.barrier, run.barrier > 0, quickest);
        let (patience, slack) = (self.patience(run), self.slack.at(self.now));
        let (may_move, mut slow) = (self.may_move(run) && self.fleet.has_idle(), Vec::new());
        // Idle workers and an unspent budget make a hedge cheap, so lateness then counts twice.
        let haste = Time::from(may_move && self.saves_time());
        for (&chunk, slot) in &run.slots {
            let workers = || self.placed(run, slot).map(|at| &self.fleet.workers[at]);
            if !(1..MOST_PLACED).contains(&self.placed(run, slot).count()) {
                continue;
            }
            let lateness = workers().map(|worker| worker.lateness(self.now)).min().unwrap_or(0);
            let is_late = lateness > patience;
            if (is_late || may_move) && self.now >= slot.next_offer[usize::from(is_late)] {
                let eta = |it: &Worker| Some(it.eta(it.owes(slot.request)?, self.now, slack));
                let more = haste * lateness.saturating_sub(patience);
                let eta = workers().filter_map(eta).min().map(|eta| eta + more);
                let eta = eta.filter(|&eta| eta > soon);
                slow.extend(eta.map(|eta| (Reverse(eta), chunk, is_late)));
            }
        }
        slow.sort_unstable();
        slow
    }
}
