//! A home for each chunk, for the whole run.
//!
//! Each worker gets a [share](super::shares), and only then are chunks [matched](super::matching) to
//! the workers who have their keys.
//!
//! A fleet much larger than the run is not read whole. Those who have the keys are considered, and some others are drawn.

use alloc::{
    collections::{BTreeMap, BinaryHeap},
    vec::Vec,
};
use core::{cmp::Reverse, ops::RangeInclusive};

use rand::RngExt;
use shardproof_accountable::{Address, Id};

use super::{
    matching::Matching,
    shares::{Job, Lane},
};
use crate::{
    SECOND, Scheduler, Time,
    layout::Layout,
    runs::Run,
    tuning::{CROWDING, DRAWN, FORGIVEN_ARREARS, HOLDERS, SMALL_POOL},
    worker::Worker,
};

/// One chunk in this many may be a stranger's trial.
const CHUNKS_PER_TRIAL: usize = 16;
/// A stranger who has none of the run's keys waits so long for them before it is tried without.
const TRIAL_PATIENCE: Time = 10 * SECOND;
/// A run whose upload has stalled for so long no longer counts as load.
const DORMANT: Time = 2 * SECOND;

impl Scheduler {
    pub(super) fn lay_out(&mut self, id: Id) {
        let chunks = self.runs[&id].homes.len();
        // A census of a small fleet costs no more than the layout. A new leader's may be older than
        // most of its workers.
        if self.fleet.workers.len() <= chunks + SMALL_POOL
            || self.fleet.fleet_stats.pool_size(usize::MAX) == 0
            || self.runs[&id].is_resumed && self.fleet.fleet_stats.has_missed_some
        {
            self.take_fleet_stats();
        }
        let (lot, run) = (self.rng.random(), &self.runs[&id]);
        let mut lanes = self.lanes(run, lot);
        let job = self.rest_of(run);
        let shares = job.share_out(&mut lanes, chunks, self.reaches_to_try()).unwrap_or_default();
        if self.admission.is_shared() {
            job.add_slack(&mut lanes, shares);
        }
        let (duration, reviewed) = (shares.duration, (run.attempt, run.barrier));
        let mut layout = Layout { shares, duration, reviewed, trials: BTreeMap::new() };
        let matching =
            self.match_chunks(run, &lanes, |lane, given| job.cost(shares, lane, given + 1));
        let homes = matching.homes();
        if !run.is_resumed && self.tuning.placement.is_none() {
            layout.trials = self.trials(run, &lanes, &homes);
        }

        self.work += (lanes.len() + chunks) as u64;
        let run = &mut self.runs[&id];
        for (chunk, home) in homes {
            run.set_home(chunk, Some(home));
            let part = self.fleet.part(home, id);
            if run.is_resumed && part.claims.contains(&chunk) {
                part.chunks.insert(chunk);
            }
        }
        run.layout = Some(layout);
    }

    /// While jobs queue, the fleet's output counts for more than the time of one. On a large fleet
    /// [`CROWDING`] sees to that, and leaves some jobs to the near workers alone.
    pub(super) fn reaches_to_try(&self) -> RangeInclusive<usize> {
        let needs_all = self.admission.waiting_jobs > 0 && !self.has_choice();
        if self.tuning.spread || needs_all { 10..=10 } else { 2..=10 }
    }

    pub(super) fn rest_of(&self, run: &Run) -> Job {
        Job::rest_of(run, self.tuning.spread, if self.has_choice() { CROWDING } else { 1.0 })
    }

    pub(super) fn lanes(&self, run: &Run, lot: u64) -> Vec<Lane<'_>> {
        let (fleet, chunks) = (&self.fleet, run.homes.len());
        // A new leader does not know which strangers an earlier one had chosen.
        let size = if self.tuning.spread || run.is_resumed { usize::MAX } else { chunks };
        // A lone job leaves the leader time to look further for the best workers.
        let drawn = chunks * if self.admission.is_shared() { 1 } else { 4 } + SMALL_POOL;
        let mut considered = if fleet.fleet_stats.pool_size(size) <= drawn || self.tuning.spread {
            fleet.in_pool(size, fleet.pool(size))
        } else {
            // Those who have used the keys last are the busiest, so a shared fleet needs the others too.
            let each = if self.admission.is_shared() { HOLDERS } else { 2 * DRAWN };
            let each = each.max(drawn / chunks);
            let holders =
                run.workload.keys.chunks.iter().flat_map(|it| fleet.holders(it).take(each));
            let members = fleet.members.get(&run.workload.job.run).into_iter().flatten();
            let earlier = members.chain(run.homes.iter().flatten()).copied();
            let newcomers = fleet.line().take(chunks.div_ceil(CHUNKS_PER_TRIAL));
            let others = fleet.draw_from_pool(size, lot).take(drawn);
            fleet.in_pool(size, holders.chain(earlier).chain(newcomers).chain(others))
        };
        // A stranger goes to the back of the line once it is asked, and may still be a chunk's only holder.
        let fetchers = (0..chunks as u32).filter_map(|chunk| self.fetcher(run, chunk));
        considered
            .extend(fleet.in_pool(usize::MAX, fetchers.filter(|it| !fleet.is_in_pool(size, it))));
        let lanes = considered.into_iter().filter(|(address, _)| !run.set_aside.contains(address));
        let lanes = lanes.map(|(address, worker)| {
            let (slowness, round_trip) = (worker.slowness(self.busy), self.round_trip(worker));
            let record =
                self.lateness(worker) + self.penalty(run, worker) + self.risk(run, &address);
            let load = (self.load(run, &address, worker) as f64 * slowness) as Time + record;
            Lane {
                address,
                worker,
                round_trip,
                slowness,
                load,
                held: run.held_by(&address),
                most: chunks,
                quota: 0,
            }
        });
        lanes.collect()
    }

    /// While jobs queue, a reliable worker gets its share of the line, however late it has been. Left out, it would stand idle
    /// while requests grew overdue at the others.
    pub(super) fn penalty(&self, run: &Run, worker: &Worker) -> Time {
        let is_needed = self.admission.waiting_jobs > 0
            && !run.turn.is_reserved()
            && worker.measured.arrears < FORGIVEN_ARREARS;
        if is_needed { 0 } else { worker.measured.penalty(self.now) }
    }

    /// What the worker has left of other runs, at the usual speed. Later turns would not delay this one.
    /// But they would be delayed, so they count while there is a choice, unless this turn is reserved.
    pub(super) fn load(&self, run: &Run, address: &Address, worker: &Worker) -> Time {
        let minds_all = self.has_choice() && !run.turn.is_reserved();
        let last_turn = if minds_all { u64::MAX } else { run.turn.end };
        let others = worker.parts.keys().filter(|id| **id != run.workload.job.run);
        let others = others.filter_map(|id| self.runs.get(id));
        let ahead = others.filter(|it| it.turn.end <= last_turn && it.layout.is_some());
        let loads = ahead.filter(|it| self.now < it.active_at + DORMANT).map(|other| {
            let held = other.held_by(address);
            let owed = worker.owed.iter().filter(|owed| owed.run == other.workload.job.run);
            let open = if other.is_acknowledged { owed.count() } else { held };
            held as Time * other.cost_from(other.barrier + 1)
                + open as Time * other.costs[other.barrier].usual
        });
        loads.sum()
    }

    /// `cost` is that of one more chunk on a lane that has so many.
    fn match_chunks<'a>(
        &self,
        run: &Run,
        lanes: &'a [Lane<'a>],
        cost: impl Fn(&Lane, usize) -> Time,
    ) -> Matching<'a> {
        let (id, keys) = (run.workload.job.run, &run.workload.keys.chunks);
        let (mut all, chunks) = (Matching::new(&self.fleet, run, lanes), keys.len());
        let mut left: Vec<_> = (0..chunks).collect();
        let mut claimants = vec![Vec::new(); chunks];
        for (at, lane) in lanes.iter().enumerate().take_while(|_| run.is_resumed) {
            for &chunk in lane.worker.part(id).iter().flat_map(|part| &part.claims) {
                claimants.get_mut(chunk as usize).into_iter().for_each(|all| all.push(at));
            }
        }
        // A stranger who signed the first step may only have been on trial, and another have done the second.
        let may_be_trial = |at: usize| run.barrier == 1 && !lanes[at].worker.is_proven();
        let signers = Vec::from_iter(run.homes.iter().map(|&home| all.lane_of(home)));
        left.retain(|&chunk| {
            let is_contested = |at| claimants[chunk].iter().any(|&other| other != at);
            !all.give(chunk, signers[chunk].filter(|&at| !(may_be_trial(at) && is_contested(at))))
        });
        // A claim is only a worker's word, so it wins at most twice an even share.
        let most = |at: usize| 2 * lanes[at].quota.max(chunks.div_ceil(lanes.len()));
        left.retain(|&chunk| {
            let mut others =
                claimants[chunk].iter().copied().filter(|&at| Some(at) != signers[chunk]);
            !all.give(chunk, others.find(|&at| all.given[at].len() < most(at)).or(signers[chunk]))
        });
        let last_hands = &self.cuts[&run.workload.keys.cut].last_hands;
        left.retain(|&chunk| {
            let last = all.lane_of(last_hands[chunk]).filter(|at| all.holders[chunk].contains(at));
            !all.give(chunk, last.filter(|&at| all.room(at) > 0))
        });
        left.sort_by_cached_key(|&chunk| {
            all.holders[chunk].iter().filter(|&&at| all.room(at) > 0).count()
        });
        left.retain(|&chunk| {
            let holders = all.holders[chunk].iter().copied().filter(|&at| all.room(at) > 0);
            !all.give(chunk, holders.max_by_key(|&at| all.room(at)))
        });
        left.retain(|&chunk| {
            let is_full = |&at: &usize| all.given[at].len() == lanes[at].quota;
            let full = Vec::from_iter(all.holders[chunk].iter().copied().filter(is_full));
            let freed = full.into_iter().find(|&at| all.pass_on(at));
            !all.give(chunk, freed)
        });

        // The rest wait for a download, or crowd a worker that has their keys.
        let (mut fetching, mut ordered) = (vec![0; lanes.len()], 0);
        let bytes = |chunk: usize| keys[chunk].iter().map(|key| key.bytes).sum::<u64>();
        let cold = |lane: &Lane, given, fetching| {
            cost(lane, given) + self.download(lane.worker, fetching + bytes(0))
        };
        let takers = lanes.iter().enumerate().take_while(|_| !left.is_empty());
        let mut quickest: BinaryHeap<_> =
            takers.map(|(at, lane)| Reverse((cold(lane, all.given[at].len(), 0), at))).collect();
        for chunk in left {
            // Costs only rise, so an entry need be right only once it is at the top.
            while let Some(mut top) = quickest.peek_mut()
                && let cost = cold(&lanes[top.0.1], all.given[top.0.1].len(), fetching[top.0.1])
                && cost != top.0.0
            {
                top.0.0 = cost;
            }
            let offer = |at: usize| {
                let (lane, given) = (&lanes[at], all.given[at].len());
                let toll = self.toll(run, chunk as u32, &lane.address, lane.worker);
                let fetched = if lane.worker.holds_all(&keys[chunk]) {
                    0
                } else {
                    fetching[at] + bytes(chunk)
                };
                (cost(lane, given) + toll + self.download(lane.worker, fetched), at, fetched, toll)
            };
            let fetcher = all.lane_of(self.fetcher(run, chunk as u32));
            let warm = all.holders[chunk].iter().copied().chain(fetcher);
            let may_fetch = self.spent(ordered) < 1.0 || warm.clone().next().is_none();
            let cold = quickest.peek().map(|top| top.0.1).filter(|_| may_fetch);
            if let Some((_, at, fetched, toll)) = warm.chain(cold).map(offer).min() {
                ordered += if toll > 0 { bytes(chunk) } else { 0 };
                fetching[at] = fetching[at].max(fetched);
                all.give(chunk, Some(at));
            }
        }
        all
    }

    fn trials(
        &self,
        run: &Run,
        lanes: &[Lane],
        homes: &[(u32, Address)],
    ) -> BTreeMap<u32, Address> {
        let (keys, mut trials) = (&run.workload.keys.chunks, BTreeMap::new());
        let is_home = |lane: &Lane| homes.iter().any(|(_, home)| *home == lane.address);
        let strangers = lanes.iter().filter(|it| !it.worker.is_proven() && !is_home(it));
        for lane in strangers.filter(|lane| lane.worker.owed.is_empty()) {
            let has_waited =
                self.now > lane.worker.waiting_since + TRIAL_PATIENCE && !self.is_store_busy();
            let mut free = (0..keys.len() as u32).filter(|chunk| !trials.contains_key(chunk));
            let held = free.clone().find(|&chunk| lane.worker.holds_all(&keys[chunk as usize]));
            let chunk = held.or_else(|| free.next().filter(|_| has_waited));
            trials.extend(chunk.map(|chunk| (chunk, lane.address)));
            if trials.len() >= keys.len().div_ceil(CHUNKS_PER_TRIAL) {
                break;
            }
        }
        trials
    }
}
