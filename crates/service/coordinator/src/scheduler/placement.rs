//! Who would answer a request soonest, given speed, link, cache and queue.
//!
//! Whatever a worker claims can win it a request only by promising an earlier answer, and it is
//! then held to that promise.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use rand::{Rng, seq::IndexedRandom};
use shardproof_protocol::Address;

use super::{
    Scheduler,
    backlog::Booking,
    fleet::Worker,
    runs::{Role, Run, SeatId, Slot},
    tuning::{
        DECODING, LARGEST_CROWD, LEAST_BUSY_CONSIDERED, OVERLOAD, REBUILDING, SHARE, SLACK,
        SLOWEST_REPLICA, SPREADING_TOLL, USUAL_LINK,
    },
};
use crate::{
    time::{SECOND, Time},
    work::Read,
};

/// One worker's prospects for one barrier.
struct Lane {
    /// When it could begin on one more request.
    free: Time,
    /// What it is expected to be late by.
    penalty: Time,
    /// Grows with its requests of this barrier, if they are to be spread.
    toll: Time,
    /// How many more of this barrier it may have.
    share: usize,
    slowness: f64,
    proven: bool,
}

/// What a worker's deadlines allow for.
#[derive(Clone, Copy)]
struct Terms {
    slowness: f64,
    round_trip: Time,
    /// Bytes a second.
    link: u64,
}

impl Terms {
    fn of(worker: &Worker, now: Time) -> Self {
        let link = worker.link_bytes_per_s.unwrap_or(USUAL_LINK);
        Self {
            slowness: worker.reputation.slowness(now),
            round_trip: worker.reputation.round_trip(),
            link,
        }
    }

    fn median(workers: &[(&Address, &Worker)]) -> Self {
        let median = |of: fn(&Worker) -> u64| {
            let mut all: Vec<_> = workers.iter().map(|(_, worker)| of(worker)).collect();
            let middle = all.len() / 2;
            (!all.is_empty()).then(|| *all.select_nth_unstable(middle).1)
        };
        Self {
            slowness: 1.0,
            round_trip: median(|worker| worker.reputation.round_trip()).unwrap_or(0),
            link: median(|worker| worker.link_bytes_per_s.unwrap_or(USUAL_LINK))
                .unwrap_or(USUAL_LINK),
        }
    }

    fn within(self, usual: Self) -> Self {
        Self {
            slowness: self.slowness.min(SLOWEST_REPLICA),
            round_trip: self.round_trip.min(usual.round_trip * SLACK),
            link: self.link.max(usual.link / SLACK),
        }
    }
}

/// What it would mean to give one request to one worker.
#[derive(Clone, Copy)]
pub struct Offer {
    pub worker: Address,
    pub booking: Booking,
    /// With the worker's penalty.
    pub eta: Time,
    /// What a hedge would cost the other jobs, and a margin for error.
    pub price: Time,
    /// Lower is better.
    score: (Time, Time),
}

/// Which workers a seat may go to.
#[derive(Clone, Copy, PartialEq)]
pub enum Pool {
    /// Those of the next with verified work. New identities cost nothing, and these are few.
    Proven,
    /// Those who have not had the seat, and are within their share.
    Fresh,
    LastResort,
}

/// The workers that one barrier may use, kept up to date as its requests are placed.
pub struct Candidates {
    lanes: BTreeMap<Address, Lane>,
    by_score: BTreeSet<(Time, Address)>,
    /// Those of the median worker.
    usual: Terms,
    step_cost: Time,
    first_cost: Time,
    /// When the barrier would end if its unplaced requests were spread perfectly. Offers that are
    /// done by then are equally quick, so the one with the least to prepare wins.
    horizon: Time,
    /// Preparing delays every job that is running, and not only this one.
    crowd: u64,
    /// Added to a worker's toll for each request that it is given at this barrier.
    toll: Time,
}

impl Lane {
    fn step(&self, step_cost: Time) -> Time {
        (step_cost as f64 * self.slowness) as Time
    }

    fn score(&self, step_cost: Time) -> Time {
        self.free + self.penalty + self.toll + self.step(step_cost)
    }
}

impl Candidates {
    pub fn expect(&mut self, unplaced: usize) {
        let end = |lane: &Lane| Reverse((lane.score(self.step_cost), lane.step(self.step_cost)));
        let mut ends: BinaryHeap<_> = self.lanes.values().map(end).collect();
        for _ in 0..unplaced {
            let Some(Reverse((end, step))) = ends.pop() else { return };
            self.horizon = end + self.step_cost / 4;
            ends.push(Reverse((end + step, step)));
        }
    }

    pub fn book(&mut self, offer: &Offer) {
        let lane = self.lanes.get_mut(&offer.worker).expect("offers come from lanes");
        self.by_score.remove(&(lane.score(self.step_cost), offer.worker));
        lane.free = offer.eta - lane.penalty;
        (lane.toll, lane.share) = (lane.toll + self.toll, lane.share.saturating_sub(1));
        self.by_score.insert((lane.score(self.step_cost), offer.worker));
    }

    /// Draws uniformly from the workers with verified work, or if they are used up, from the rest.
    pub fn draw(&self, rng: &mut impl Rng, allowed: impl Fn(&Address) -> bool) -> Option<Address> {
        let lanes = self.lanes.iter().filter(|(worker, _)| allowed(worker));
        let (proven, strangers): (Vec<_>, Vec<_>) = lanes.partition(|(_, lane)| lane.proven);
        proven.choose(rng).or_else(|| strangers.choose(rng)).map(|(worker, _)| **worker)
    }
}

impl Scheduler {
    pub(super) fn candidates(&self, run: &Run) -> Candidates {
        let (now, kind, id) = (self.now, run.kind(run.opening.barrier), run.workload.job.run);
        let mut workers: Vec<_> = self.fleet.usable().filter(|(_, w)| now >= w.resting).collect();
        if workers.iter().any(|(_, worker)| worker.is_heard(now)) {
            workers.retain(|(_, worker)| worker.is_heard(now));
        }
        let is_good = |worker: &Worker| worker.penalty(now, id) == 0;
        let proven = workers.iter().filter(|(a, w)| self.fleet.is_proven(a) && is_good(w)).count();
        let can_carry = proven * OVERLOAD >= workers.len().min(run.workload.chunks());
        if run.is_spoiled && can_carry {
            workers.retain(|(address, _)| self.fleet.is_proven(address));
        }

        let good = workers.iter().filter(|(_, worker)| is_good(worker)).count().max(1);
        let fair = (run.workload.chunks() * (1 + run.opening.replicas)).div_ceil(good) as f64;
        let rank = (kind.heavy, run.priority.unwrap_or(u64::MAX));
        let lane = |(&address, worker): (&Address, &Worker)| {
            let Worker { reputation, backlog, .. } = worker;
            let (slowness, penalty) = (reputation.slowness(now), worker.penalty(now, id));
            let idle = now.max(worker.booked_until) + reputation.round_trip();
            let lane = Lane {
                free: backlog.free_for(rank).max(idle),
                penalty,
                toll: 0,
                share: (SHARE * fair / slowness.min(1.0)) as usize,
                slowness,
                proven: self.fleet.is_proven(&address),
            };
            (address, lane)
        };
        let usual = Terms::median(&workers);
        let mut lanes: BTreeMap<_, _> = workers.into_iter().map(lane).collect();
        let toll = if self.tuning.spread { SPREADING_TOLL } else { 0 };
        for worker in run.slots.iter().flatten().flat_map(Slot::workers) {
            let Some(lane) = lanes.get_mut(&worker) else { continue };
            (lane.toll, lane.share) = (lane.toll + toll, lane.share.saturating_sub(1));
        }
        let [step_cost, first_cost] = [kind, run.kind(0)].map(|kind| self.costs.of(kind).usual);
        let by_score =
            lanes.iter().map(|(&worker, lane)| (lane.score(step_cost), worker)).collect();
        let running = self.runs.values().filter(|run| run.priority.is_some());
        let crowd = running.take(LARGEST_CROWD).count() as u64;
        Candidates { lanes, by_score, usual, step_cost, first_cost, horizon: 0, crowd, toll }
    }

    /// A worker has at most one seat for a request, or it could vouch for itself.
    pub(super) fn may_ask(&self, worker: &Address, slot: &Slot) -> bool {
        let owes = |w: &Worker| w.backlog.all().any(|sent| sent.digest == slot.request.digest);
        slot.workers().all(|other| other != *worker)
            && !self.fleet.workers.get(worker).is_none_or(owes)
    }

    pub(super) fn offer(
        &self,
        candidates: &Candidates,
        at: SeatId,
        address: Address,
    ) -> Option<Offer> {
        let (lane, worker) = (candidates.lanes.get(&address)?, &self.fleet.workers[&address]);
        let ((run, slot, seat), chunk) = (self.seat(at), at.chunk);
        let (hot, first) = (run.holders[chunk].contains(&address), run.opening.barrier == 0);

        let has = |read: &Read| {
            hot && read.builds_state || read.is_key && worker.keys.contains(&read.source.digest)
        };
        let lacking = || slot.request.reads.iter().filter(|read| !has(read));
        let (bytes, lacks_key): (u64, _) =
            (lacking().map(|read| read.source.bytes).sum(), lacking().any(|read| read.is_key));
        let own = Terms::of(worker, self.now);
        let (capped, is_drawn) = (own.within(candidates.usual), seat.role != Role::Placed);
        // A replica has not won its seat by a promise, so it does not set its own terms.
        // A slow link counts against an offer in full, and lengthens its deadline only so far.
        let terms = if is_drawn { capped } else { Terms { link: capped.link, ..own } };
        let fetch = |terms: Terms| {
            if bytes == 0 { 0 } else { terms.round_trip + bytes * SECOND / terms.link }
        };
        let last_hands = self.cuts[&run.workload.keys.cut].last_hands[chunk];
        let decoded = hot || last_hands == Some(address);
        let share = DECODING * (f64::from(lacks_key) + f64::from(!decoded))
            + REBUILDING * f64::from(!hot && !first);
        let booking = Booking {
            slowness: terms.slowness,
            round_trip: terms.round_trip,
            fetch: fetch(terms),
            rebuild: (candidates.first_cost as f64 * share) as Time,
            typical: hot != first,
            // Only a new leader asks what another has asked. A claim counts for nothing later.
            cached: run.opening.resumed
                && hot
                && (first || worker.head_start.contains(&slot.request.digest)),
        };

        let work = lane.step(candidates.step_cost);
        let preparing = Booking { fetch: fetch(own), ..booking }.duration(0);
        let eta = lane.free + lane.penalty + preparing + work;
        let price = preparing * candidates.crowd;
        // The first step decides the queue at every later one, and preparing is done only once.
        let once = if first { price / 3 } else { price };
        let horizon = if seat.asked.is_empty() { candidates.horizon } else { 0 };
        let score = match booking.cached && lane.penalty == 0 {
            true => (0, 0),
            false => (lane.score(candidates.step_cost).max(horizon) + once, eta),
        };
        Some(Offer { worker: address, booking, eta, price: price - preparing + work / 2, score })
    }

    pub(super) fn best_offer(
        &self,
        candidates: &Candidates,
        at: SeatId,
        pool: Pool,
    ) -> Option<Offer> {
        let (run, slot, seat) = self.seat(at);
        let allowed = |worker: &Address| {
            let Some(lane) = candidates.lanes.get(worker) else { return false };
            let is_fresh = lane.share > 0 && !seat.failed.contains(worker);
            let is_in_pool = match pool {
                Pool::Proven => is_fresh && lane.proven,
                Pool::Fresh => is_fresh,
                Pool::LastResort => true,
            };
            is_in_pool && self.may_ask(worker, slot)
        };
        let offer = |worker| self.offer(candidates, at, worker);
        let hot = run.holders[at.chunk].iter().copied().filter(allowed);
        let stays = hot.clone().filter_map(offer).min_by_key(|offer| offer.score);
        if stays.is_some_and(|offer| offer.score.0 <= candidates.horizon) {
            return stays;
        }
        let key = run.workload.keys.chunks[at.chunk][0].digest;
        let warm = self.fleet.holders.get(&key).into_iter().flatten().copied().filter(allowed);
        let idle = candidates.by_score.iter().map(|&(_, worker)| worker).filter(allowed);
        let others = warm.chain(idle.take(LEAST_BUSY_CONSIDERED)).filter_map(offer);
        stays.into_iter().chain(others).min_by_key(|offer| offer.score)
    }
}
