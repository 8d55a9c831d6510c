//! Who would answer a request soonest, given speed, link, cache and queue.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use rand::{Rng, seq::IndexedRandom};
use shardproof_protocol::Address;

use super::{
    Scheduler,
    fleet::Worker,
    runs::{Run, SeatId, Slot},
    timing::Preparation,
};
use crate::{
    time::{SECOND, Time},
    work::Read,
};

/// Assumed until a worker reports its own.
const LINK_BYTES_PER_S: u64 = 50_000_000;
/// Of the workers that hold nothing of a chunk, this many of the least busy are considered.
const STRANGERS: usize = 3;
/// Setting up is charged for each job that is running, up to this many.
const LARGEST_CROWD: usize = 4;
/// More than any difference of speed or cache could make up for.
const SPREADING_TOLL: Time = 60 * SECOND;

/// One worker's prospects for one barrier.
struct Lane {
    /// When it could begin on one more request.
    free: Time,
    /// What later barriers would lose by depending on it.
    burden: Time,
    /// Requests that it has, of any run.
    queued: usize,
    slowness: f64,
    proven: bool,
}

/// What it would mean to give one request to one worker.
#[derive(Clone, Copy)]
pub struct Offer {
    pub worker: Address,
    pub eta: Time,
    pub work: Time,
    pub preparation: Preparation,
    /// What setting up is reckoned to cost, all jobs considered.
    pub price: Time,
    pub typical: bool,
    /// Whether the worker would otherwise soon have nothing to do.
    pub idle: bool,
    /// Lower is better.
    score: (Time, Time),
}

/// The workers that one barrier may use, kept up to date as its requests are placed.
pub struct Candidates {
    lanes: BTreeMap<Address, Lane>,
    by_score: BTreeSet<(Time, Address)>,
    step_cost: Time,
    first_cost: Time,
    /// When the barrier would end if its unplaced requests were spread perfectly. Offers that are
    /// done by then are equally quick, so the one with the least to set up wins.
    horizon: Time,
    /// Setting up delays every job that is running, and not only this one.
    crowd: u64,
    /// Added to a worker's burden for each request that it is given at this barrier.
    toll: Time,
    /// False if no worker is in good standing, so that these are a last resort.
    pub healthy: bool,
}

impl Lane {
    fn score(&self, step_cost: Time) -> Time {
        self.free + self.burden + (step_cost as f64 * self.slowness) as Time
    }
}

impl Candidates {
    pub fn expect(&mut self, unplaced: usize) {
        let step = |lane: &Lane| (self.step_cost as f64 * lane.slowness) as Time;
        let ends =
            self.lanes.values().map(|lane| Reverse((lane.score(self.step_cost), step(lane))));
        let mut ends: BinaryHeap<_> = ends.collect();
        for _ in 0..unplaced {
            let Some(Reverse((end, step))) = ends.pop() else { return };
            self.horizon = end + self.step_cost / 4;
            ends.push(Reverse((end + step, step)));
        }
    }

    pub fn book(&mut self, offer: &Offer) {
        let lane = self.lanes.get_mut(&offer.worker).expect("offers come from lanes");
        self.by_score.remove(&(lane.score(self.step_cost), offer.worker));
        lane.free = offer.eta;
        lane.queued += 1;
        lane.burden += self.toll;
        self.by_score.insert((lane.score(self.step_cost), offer.worker));
    }

    /// Draws uniformly from the workers with verified work, or if they are used up, from the rest.
    pub fn draw(&self, rng: &mut impl Rng, allowed: impl Fn(Address) -> bool) -> Option<Address> {
        let lanes = self.lanes.iter().filter(|(worker, _)| allowed(**worker));
        let (proven, fresh): (Vec<_>, Vec<_>) = lanes.partition(|(_, lane)| lane.proven);
        proven.choose(rng).or_else(|| fresh.choose(rng)).map(|(worker, _)| **worker)
    }
}

impl Scheduler {
    pub(super) fn candidates(&self, run: &Run) -> Candidates {
        let (now, kind) = (self.now, run.kind(run.opening.barrier));
        let present = self.fleet.usable().filter(|(_, worker)| now >= worker.resting);
        let healthy = present.clone().any(|(_, worker)| worker.is_responsive(now));
        let rank = (kind.heavy, run.priority.unwrap_or(u64::MAX));
        let later_barriers = (run.workload.barriers.len() - kind.barrier - 1) as u64;
        let held = if kind.barrier == 0 { self.work_held(run) } else { BTreeMap::new() };

        let lane = |(&address, worker): (&Address, &Worker)| {
            let (proven, stall) =
                (self.fleet.proven.contains(&address), worker.performance.stall(now));
            let slowness = worker.performance.slowness(now, proven);
            // The request that it is working on is not interrupted.
            let ahead =
                worker.in_flight.iter().enumerate().filter(|(i, e)| *i == 0 || e.rank() <= rank);
            let idle = now.max(worker.performance.earned) + worker.performance.round_trip() + stall;
            let free = ahead.map(|(_, sent)| sent.eta).fold(idle, Time::max);
            let held = (held.get(&address).copied().unwrap_or(0) as f64 * slowness) as Time;
            (
                address,
                Lane {
                    free,
                    burden: held + stall * later_barriers,
                    queued: worker.in_flight.len(),
                    slowness,
                    proven,
                },
            )
        };
        let crowd =
            self.runs.values().filter(|run| run.priority.is_some()).count().min(LARGEST_CROWD)
                as u64;
        // With jobs waiting, a worker's time is worth more than the hedge that it may cost.
        let usable = present.filter(|(_, worker)| {
            !healthy
                || worker.is_responsive(now)
                || crowd > 1 && worker.deserves_a_chance(now, run.workload.job.run)
        });
        let mut lanes: BTreeMap<_, _> = usable.map(lane).collect();
        let toll = if self.tuning.spread { SPREADING_TOLL } else { 0 };
        for worker in run.slots.iter().flatten().filter(|_| toll > 0).flat_map(Slot::workers) {
            lanes.entry(worker).and_modify(|lane| lane.burden += toll);
        }
        let step_cost = self.costs.of(kind).usual;
        let by_score =
            lanes.iter().map(|(&address, lane)| (lane.score(step_cost), address)).collect();
        let first_cost = self.costs.of(run.kind(0)).usual;
        Candidates { lanes, by_score, step_cost, first_cost, horizon: 0, crowd, toll, healthy }
    }

    /// Work that other runs will soon want from each worker, though its queue does not show it.
    fn work_held(&self, but: &Run) -> BTreeMap<Address, Time> {
        let mut held = BTreeMap::new();
        for run in self.runs.values().filter(|run| !std::ptr::eq(*run, but)) {
            let rest = self.costs.of(run.kind(0)).usual / 2;
            for &worker in run.holders.iter().filter_map(|holders| holders.last()) {
                *held.entry(worker).or_default() += rest;
            }
        }
        held
    }

    /// A worker has at most one seat for a request, or it could vouch for itself.
    pub(super) fn may_ask(&self, worker: Address, slot: &Slot) -> bool {
        let owes = |worker: &Worker| worker.owed().any(|sent| sent.digest == slot.request.digest);
        slot.workers().all(|other| other != worker)
            && !self.fleet.workers.get(&worker).is_none_or(owes)
    }

    pub(super) fn offer(
        &self,
        candidates: &Candidates,
        at: SeatId,
        address: Address,
    ) -> Option<Offer> {
        let (lane, worker) = (candidates.lanes.get(&address)?, &self.fleet.workers[&address]);
        let ((run, slot, seat), chunk) = (self.seat(at), at.chunk);
        let hot = run.holders[chunk].contains(&address);
        let first = run.opening.barrier == 0;

        let has = |read: &Read| {
            hot && read.builds_state || read.is_key && worker.keys.contains(&read.source.digest)
        };
        let lacking = slot.request.reads.iter().filter(|read| !has(read));
        let (bytes, lacks_key) = lacking
            .fold((0, false), |(bytes, key), read| (bytes + read.source.bytes, key || read.is_key));
        let link = worker.performance.link_bytes_per_s.unwrap_or(LINK_BYTES_PER_S).max(1);
        let fetch =
            if bytes == 0 { 0 } else { worker.performance.round_trip() + bytes * SECOND / link };

        // In tenths of the first step: decoding keys, and rebuilding the chunk's state.
        let decoded = hot || self.cuts[&run.workload.keys.cut].last_hands[chunk] == Some(address);
        let tenths = u64::from(lacks_key) + u64::from(!decoded) + 3 * u64::from(!hot && !first);
        let scaled = |time: Time| (time as f64 * lane.slowness) as Time;
        let preparation = Preparation { fetch, rebuild: candidates.first_cost * tenths / 10 };
        let preparing = fetch + scaled(preparation.rebuild);
        // A new leader's first barrier may be waiting in the cache of one of the holders.
        let cached = hot && (first || worker.head_start.contains(&slot.request.digest));
        let work = scaled(candidates.step_cost);
        let eta = lane.free + preparing + work;
        let price = preparing * candidates.crowd;
        // The first step decides the queue at every later one, and setting up is done only once.
        let once = if first { price / 3 } else { price };
        let horizon = if seat.asked.is_empty() { candidates.horizon } else { 0 };
        let score = if cached {
            (0, 0)
        } else {
            ((lane.free + work + lane.burden).max(horizon) + once, eta)
        };
        let typical = hot != first && !run.opening.resumed;
        Some(Offer {
            worker: address,
            eta,
            work,
            preparation,
            price,
            typical,
            idle: lane.queued <= 1,
            score,
        })
    }

    pub(super) fn best_offer(&self, candidates: &Candidates, at: SeatId) -> Option<Offer> {
        let (run, slot, _) = self.seat(at);
        let allowed = |worker: &Address| self.may_ask(*worker, slot);
        let offer = |worker| self.offer(candidates, at, worker);
        let hot = run.holders[at.chunk].iter().copied();
        let stays = hot.clone().filter(allowed).filter_map(offer).next_back();
        if let Some(offer) = stays.filter(|offer| offer.score.0 <= candidates.horizon) {
            return Some(offer);
        }
        let key = run.workload.keys.chunks[at.chunk][0].digest;
        let warm = self.fleet.holders.get(&key).into_iter().flatten().copied();
        let idle = candidates.by_score.iter().map(|&(_, worker)| worker);
        let workers = hot.chain(warm).filter(allowed).chain(idle.filter(allowed).take(STRANGERS));
        workers.filter_map(offer).min_by_key(|offer| offer.score)
    }
}
