//! Who would answer a request soonest, given speed, link, cache and queue.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use rand::{Rng, seq::IndexedRandom};
use shardproof_protocol::{Address, Reply};
use shardproof_prover::InputKind;

use super::{
    Core, SECOND, Time,
    barrier::{Seat, Slot},
    fleet::Worker,
    run::Run,
    timing::{Kind, Setup},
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
    pub setup: Setup,
    /// What setting up is reckoned to cost, all jobs considered.
    pub price: Time,
    pub typical: bool,
    /// Whether the worker would otherwise soon have nothing to do.
    pub idle: bool,
    /// Lower is better.
    score: (Time, Time),
}

/// The workers that one barrier may use, kept up to date as its requests are placed.
pub struct Market {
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

impl Market {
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

impl Run {
    /// The kind of the requests of the open barrier.
    pub fn kind(&self) -> Kind {
        self.kind_at(self.passed.len())
    }

    fn kind_at(&self, barrier: usize) -> Kind {
        let planned = self.assignment.plan.barriers()[barrier];
        Kind { circuit: self.assignment.circuit, barrier, planned }
    }
}

impl Core {
    pub(super) fn can_work(&self, address: &Address, worker: &Worker) -> bool {
        worker.session.is_some() && !worker.draining && !self.fleet.banned.contains(address)
    }

    pub(super) fn market(&self, run: &Run) -> Market {
        let now = self.now;
        let present =
            self.fleet.workers.iter().filter(|(a, w)| self.can_work(a, w) && now >= w.resting);
        let healthy = present.clone().any(|(_, worker)| worker.is_responsive(now));
        let rank = (run.kind().planned.has_msm, run.priority.unwrap_or(u64::MAX));
        let later_barriers = (run.assignment.plan.barriers().len() - run.passed.len() - 1) as u64;
        let held = if run.passed.is_empty() { self.work_held(run) } else { BTreeMap::new() };

        let lane = |(&address, worker): (&Address, &Worker)| {
            let (proven, stall) = (self.proven.contains(&address), worker.pace.stall(now));
            let slowness = worker.pace.slowness(now, proven);
            // The request that it is working on is not interrupted.
            let ahead =
                worker.errands.iter().enumerate().filter(|(i, e)| *i == 0 || e.rank() <= rank);
            let idle = now.max(worker.pace.earned) + worker.pace.round_trip() + stall;
            let free = ahead.map(|(_, errand)| errand.eta).fold(idle, Time::max);
            let held = (held.get(&address).copied().unwrap_or(0) as f64 * slowness) as Time;
            (
                address,
                Lane {
                    free,
                    burden: held + stall * later_barriers,
                    queued: worker.errands.len(),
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
                || crowd > 1 && worker.deserves_a_chance(now, run.assignment.job.run)
        });
        let mut lanes: BTreeMap<_, _> = usable.map(lane).collect();
        let toll = if self.policy.spread { SPREADING_TOLL } else { 0 };
        let slots = run.barrier.iter().filter(|_| toll > 0).flat_map(|barrier| &barrier.slots);
        for seat in slots.flat_map(|slot| &slot.seats) {
            for worker in seat.asked.iter().copied().chain(seat.reply.as_ref().map(Reply::worker)) {
                lanes.entry(worker).and_modify(|lane| lane.burden += toll);
            }
        }
        let step_cost = self.costs.of(run.kind()).usual;
        let by_score =
            lanes.iter().map(|(&address, lane)| (lane.score(step_cost), address)).collect();
        let first_cost = self.costs.of(run.kind_at(0)).usual;
        Market { lanes, by_score, step_cost, first_cost, horizon: 0, crowd, toll, healthy }
    }

    /// Work that other runs will soon want from each worker, though its queue does not show it.
    fn work_held(&self, but: &Run) -> BTreeMap<Address, Time> {
        let mut held = BTreeMap::new();
        for run in self.runs.values().filter(|run| !std::ptr::eq(*run, but)) {
            let rest = self.costs.of(run.kind_at(0)).usual / 2;
            for &worker in run.holders.iter().filter_map(|holders| holders.last()) {
                *held.entry(worker).or_default() += rest;
            }
        }
        held
    }

    /// A worker has at most one seat for a request, or it could vouch for itself.
    pub(super) fn may_ask(&self, worker: Address, slot: &Slot, seat: &Seat) -> bool {
        let owes = |worker: &Worker| worker.owed().any(|errand| errand.digest == seat.digest);
        !slot.involves(worker) && !self.fleet.workers.get(&worker).is_none_or(owes)
    }

    pub(super) fn offer(
        &self,
        market: &Market,
        run: &Run,
        seat: &Seat,
        address: Address,
    ) -> Option<Offer> {
        let (lane, worker) = (market.lanes.get(&address)?, &self.fleet.workers[&address]);
        let chunk = seat.request.place.chunk as usize;
        let hot = run.holders[chunk].contains(&address);
        let first = run.passed.is_empty();

        let reads = run.kind().planned.reads;
        let lacking = run.assignment.key.chunks[chunk].keys().filter(|(key, _)| {
            let in_hand = hot && InputKind::OF_CHUNK.contains(&key.kind);
            reads.contains(&key.kind) && !in_hand && !worker.keys.contains(&key.digest)
        });
        let key_bytes: u64 = lacking.map(|(_, bytes)| bytes).sum();
        let slice = run.assignment.slices[chunk].filter(|_| !hot);
        let bytes = key_bytes + slice.map_or(0, |slice| slice.bytes);
        let link = worker.pace.link_bytes_per_s.unwrap_or(LINK_BYTES_PER_S).max(1);
        let fetch = if bytes == 0 { 0 } else { worker.pace.round_trip() + bytes * SECOND / link };

        // In tenths of the first step: decoding keys, and rebuilding the table without any MSM.
        let decoded =
            hot || self.circuits[&run.assignment.circuit].last_hands[chunk] == Some(address);
        let tenths = u64::from(key_bytes > 0) + u64::from(!decoded) + 3 * u64::from(!hot && !first);
        let scaled = |time: Time| (time as f64 * lane.slowness) as Time;
        let setup = Setup { fetch, rebuild: market.first_cost * tenths / 10 };
        let preparing = fetch + scaled(setup.rebuild);
        // A new leader's first barrier may be waiting in the cache of one of the holders.
        let cached = hot && (first || worker.head_start.contains(&seat.digest));
        let work = scaled(self.costs.of(run.kind()).usual);
        let eta = lane.free + preparing + work;
        let price = preparing * market.crowd;
        // The first step decides the queue at every later one, and setting up is done only once.
        let once = if first { price / 3 } else { price };
        let horizon = if seat.asked.is_empty() { market.horizon } else { 0 };
        let score = if cached {
            (0, 0)
        } else {
            ((lane.free + work + lane.burden).max(horizon) + once, eta)
        };
        let typical = hot != first && !run.resumed;
        Some(Offer {
            worker: address,
            eta,
            work,
            setup,
            price,
            typical,
            idle: lane.queued <= 1,
            score,
        })
    }

    pub(super) fn best_offer(
        &self,
        market: &Market,
        run: &Run,
        slot: &Slot,
        seat: &Seat,
    ) -> Option<Offer> {
        let allowed = |worker: &Address| self.may_ask(*worker, slot, seat);
        let hot = run.holders[seat.request.place.chunk as usize].iter().copied();
        let mut stays =
            hot.clone().filter(allowed).filter_map(|w| self.offer(market, run, seat, w));
        if let Some(offer) = stays.next_back().filter(|offer| offer.score.0 <= market.horizon) {
            return Some(offer);
        }
        let shard = seat.request.inputs.digest(InputKind::Shard);
        let warm = self.fleet.holders.get(&shard).into_iter().flatten().copied();
        let idle =
            market.by_score.iter().map(|&(_, worker)| worker).filter(allowed).take(STRANGERS);
        let candidates = hot.chain(warm).filter(allowed).chain(idle);
        candidates
            .filter_map(|worker| self.offer(market, run, seat, worker))
            .min_by_key(|offer| offer.score)
    }
}
