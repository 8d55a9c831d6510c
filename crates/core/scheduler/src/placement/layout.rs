//! A home for each chunk, for the whole run.
//!
//! A barrier ends with its last answer, so a run takes `Σ_barriers max_workers (round trip + work)`.
//! A far worker therefore costs its round trip at every barrier, however little it is given. We try
//! a few limits on the round trip, share the chunks out by speed within each, and keep the quickest.
//! Only then are chunks matched to the workers who have their keys.
//!
//! A fleet much larger than the run is not read whole. Those who have the keys are considered, and some others are drawn.

use alloc::{
    collections::{BTreeMap, BinaryHeap},
    vec::Vec,
};
use core::cmp::Reverse;

use rand::RngExt;
use shardproof_accountable::{Address, Id};

use crate::{
    SECOND, Scheduler, Time,
    runs::Run,
    table::Table,
    tuning::{DRAWN, JITTER, SMALL_POOL},
    worker::Worker,
};

/// One chunk in this many may be a stranger's trial.
const CHUNKS_PER_TRIAL: usize = 16;
/// A stranger who has none of the run's keys waits so long for them before it is tried without.
const TRIAL_PATIENCE: Time = 10 * SECOND;
/// A run whose upload has stalled for so long no longer counts as load.
const DORMANT: Time = 2 * SECOND;
/// For [`Tuning::spread`](crate::Tuning::spread): more than any difference between workers.
const SPREADING_TOLL: Time = 3600 * SECOND;

/// What the choice of homes expects of the run.
#[derive(Default)]
pub struct Layout {
    /// The longest round trip of a home.
    pub reach: Time,
    /// The most work of a home, in chunks on the usual worker.
    pub height: f64,
    /// Of one attempt.
    pub duration: Time,
    /// Strangers who were given no chunk do the first step of one, which earns them pay and proves them.
    trials: BTreeMap<u32, Address>,
}

impl Layout {
    pub fn trial(&self, chunk: u32, run: &Run) -> Option<Address> {
        self.trials.get(&chunk).copied().filter(|_| run.barrier == 0 && run.attempt == 1)
    }

    pub fn tries(&self, chunk: u32, worker: Option<Address>) -> bool {
        worker.is_some() && self.trials.get(&chunk) == worker.as_ref()
    }
}

/// One worker's prospects for one run.
struct Lane<'a> {
    address: Address,
    worker: &'a Worker,
    round_trip: Time,
    slowness: f64,
    /// Other runs' work, and the delay that its record promises.
    load: Time,
    quota: usize,
    given: usize,
}

/// What is left of a run, for the usual worker.
struct Job {
    steps: Vec<Time>,
    chunk: Time,
    heavy_steps: Time,
    spreading: Time,
}

impl Job {
    /// When a worker would be done with so many chunks, if only the heavy barriers waited for it.
    fn finish(&self, lane: &Lane, chunks: usize) -> Time {
        let work = (chunks as f64 * lane.slowness * self.chunk as f64) as Time;
        lane.load + work + self.heavy_steps * lane.round_trip + self.spreading * chunks as Time
    }

    /// Hands out chunks one at a time, each to whoever within `reach` would finish first.
    fn quotas(&self, lanes: &[Lane], chunks: usize, reach: Time) -> Vec<usize> {
        let mut quotas = vec![0; lanes.len()];
        let near = lanes.iter().enumerate().filter(|(_, lane)| lane.round_trip <= reach);
        let mut next: BinaryHeap<_> =
            near.map(|(at, it)| Reverse((self.finish(it, 1), at))).collect();
        for _ in 0..chunks {
            let Reverse((_, at)) = next.pop().expect("some worker is within reach");
            quotas[at] += 1;
            next.push(Reverse((self.finish(&lanes[at], quotas[at] + 1), at)));
        }
        quotas
    }

    /// Other load is taken to be spread over the barriers as the run's own is.
    fn duration(&self, lanes: &[Lane], quotas: &[usize]) -> Time {
        let barrier = |&step: &Time| {
            let used = lanes.iter().zip(quotas).filter(|(_, quota)| **quota > 0);
            let ends = used.map(|(lane, &quota)| {
                let height = quota as f64 * lane.slowness + lane.load as f64 / self.chunk as f64;
                lane.round_trip + (height * step as f64) as Time
            });
            ends.max().unwrap_or(0)
        };
        self.steps.iter().map(barrier).sum()
    }
}

impl Scheduler {
    pub(super) fn lay_out(&mut self, id: Id) {
        let chunks = self.runs[&id].homes.len();
        // A new leader's census may be older than most of its workers.
        let counted = self.fleet.census.pool_size(usize::MAX);
        if counted <= chunks + SMALL_POOL
            || self.runs[&id].is_resumed && self.fleet.census.has_missed_some
        {
            self.take_census();
        }
        let (lot, run) = (self.rng.random(), &self.runs[&id]);
        let mut lanes = self.lanes(run, lot);
        let steps = &run.workload.steps[run.barrier..];
        let job = Job {
            steps: run.costs[run.barrier..].iter().map(|cost| cost.usual).collect(),
            chunk: run.cost_from(run.barrier),
            heavy_steps: steps.iter().filter(|step| step.is_heavy).count() as Time,
            spreading: if self.tuning.spread { SPREADING_TOLL } else { 0 },
        };
        let mut reaches: Vec<_> = lanes.iter().map(|lane| lane.round_trip).collect();
        reaches.sort_unstable();
        // While jobs queue, the fleet's output counts for more than the time of this one.
        let is_queue = self.admission.waiting_jobs > 0;
        let tenths = if self.tuning.spread || is_queue { 10..=10 } else { 2..=10 };
        let reaches =
            tenths.filter_map(|tenth| reaches.get((reaches.len() * tenth).div_ceil(10).max(1) - 1));
        let plans = reaches.map(|&reach| job.quotas(&lanes, chunks, reach));
        let plans = plans.map(|quotas| (job.duration(&lanes, &quotas), quotas));
        // A worker that is late or lies costs more the more chunks it has, so a close call goes to the wider plan.
        let exposure =
            |quotas: &[usize]| quotas.iter().max().map_or(0, |&it| it as Time) * job.chunk / 4;
        let best = plans.min_by_key(|(duration, quotas)| duration + exposure(quotas));
        let (duration, quotas) = best.unwrap_or_default();

        let mut layout = Layout { duration, ..Layout::default() };
        let mut level = 0;
        for (lane, &quota) in lanes.iter_mut().zip(&quotas).filter(|(_, quota)| **quota > 0) {
            (lane.quota, level) = (quota, job.finish(lane, quota).max(level));
            layout.reach = layout.reach.max(lane.round_trip);
            layout.height = layout.height.max(quota as f64 * lane.slowness);
        }
        let far = |lane: &Lane| lane.round_trip.saturating_sub(layout.reach) * steps.len() as Time;
        // Some slack lets chunks stay where their keys are, although measured speeds waver.
        for lane in lanes
            .iter_mut()
            .filter(|it| !self.tuning.spread && it.round_trip <= layout.reach + JITTER)
        {
            lane.quota +=
                usize::from(job.finish(lane, lane.quota + 1) + far(lane) <= level + level / 16);
        }
        let homes = self
            .match_chunks(run, &mut lanes, |it| job.finish(it, it.given + 1).max(level) + far(it));
        if !run.is_resumed && self.tuning.placement.is_none() {
            layout.trials = self.trials(run, &lanes);
        }

        self.work += (lanes.len() + chunks) as u64;
        let run = &mut self.runs[&id];
        for (chunk, home) in (0..).zip(homes) {
            run.set_home(chunk, home);
            let part = home.map(|home| self.fleet.part(home, id));
            if let Some(part) = part.filter(|it| run.is_resumed && it.claims.contains(&chunk)) {
                part.chunks.insert(chunk);
            }
        }
        run.layout = Some(layout);
    }

    fn lanes(&self, run: &Run, lot: u64) -> Vec<Lane<'_>> {
        let (fleet, chunks) = (&self.fleet, run.homes.len());
        // A new leader does not know which strangers an earlier one had chosen.
        let size = if self.tuning.spread || run.is_resumed { usize::MAX } else { chunks };
        // A lone job leaves the leader time to look further for the best workers.
        let drawn = chunks * if self.admission.is_shared() { 1 } else { 4 } + SMALL_POOL;
        let considered = if fleet.census.pool_size(size) <= drawn || self.tuning.spread {
            fleet.in_pool(size, fleet.pool(size))
        } else {
            let each = (2 * DRAWN).max(drawn / chunks);
            let holders =
                run.workload.keys.chunks.iter().flat_map(|it| fleet.listed(it).take(each));
            let members = fleet.members.get(&run.workload.job.run).into_iter().flatten();
            let earlier = members.chain(run.homes.iter().flatten()).copied();
            let newcomers = fleet.line().take(chunks.div_ceil(CHUNKS_PER_TRIAL));
            let others = fleet.draw_from_pool(size, lot).take(drawn);
            fleet.in_pool(size, holders.chain(earlier).chain(newcomers).chain(others))
        };
        let lanes = considered.into_iter().filter(|(address, _)| !run.set_aside.contains(address));
        let lanes = lanes.map(|(address, worker)| {
            let (slowness, round_trip) = (worker.slowness(self.busy), self.round_trip(worker));
            let record = self.lateness(worker) + worker.measured.penalty(self.now);
            let load = (self.load_before(run, &address, worker) as f64 * slowness) as Time + record;
            Lane { address, worker, round_trip, slowness, load, quota: 0, given: 0 }
        });
        lanes.collect()
    }

    /// What the worker has left of the runs that it serves before this one, at the usual speed.
    fn load_before(&self, run: &Run, address: &Address, worker: &Worker) -> Time {
        let others = worker.parts.keys().filter_map(|id| self.runs.get(id));
        let ahead = others.filter(|it| it.turn.end <= run.turn.end && it.layout.is_some());
        let loads = ahead.filter(|it| self.now < it.active_at + DORMANT).map(|other| {
            let held = other.held_by(address);
            let owed = worker.owed.iter().filter(|owed| owed.run == other.workload.job.run);
            let open = if other.is_acknowledged { owed.count() } else { held };
            held as Time * other.cost_from(other.barrier + 1)
                + open as Time * other.costs[other.barrier].usual
        });
        loads.sum()
    }

    /// Returns each chunk's home. `cost` is that of one more chunk on a lane.
    fn match_chunks(
        &self,
        run: &Run,
        lanes: &mut [Lane],
        cost: impl Fn(&Lane) -> Time,
    ) -> Vec<Option<Address>> {
        let (id, chunks) = (run.workload.job.run, run.homes.len());
        let lane_of: Table<_, usize> = lanes.iter().map(|lane| lane.address).zip(0..).collect();
        let keys = &run.workload.keys.chunks;
        let holders = keys.iter().map(|keys| {
            let listed = self.fleet.listed(keys).filter_map(|it| lane_of.get(&it).copied());
            Vec::from_iter(listed.filter(|&at| lanes[at].worker.holds_all(&keys[1..])))
        });
        let (holders, mut claimants) = (Vec::from_iter(holders), vec![Vec::new(); chunks]);
        for (at, lane) in lanes.iter().enumerate() {
            for &chunk in lane.worker.part(id).iter().flat_map(|part| &part.claims) {
                claimants.get_mut(chunk as usize).into_iter().for_each(|all| all.push(at));
            }
        }
        let mut homes = vec![None; chunks];
        let mut give = |lanes: &mut [Lane], chunk: usize, lane: Option<usize>| {
            lane.inspect(|&at| {
                (homes[chunk], lanes[at].given) = (Some(lanes[at].address), lanes[at].given + 1)
            })
            .is_none()
        };
        let mut left: Vec<_> = (0..chunks).collect();
        left.retain(|&chunk| {
            give(lanes, chunk, run.homes[chunk].and_then(|it| lane_of.get(&it)).copied())
        });
        // A claim is only a worker's word, so it wins at most twice an even share.
        let most = |lane: &Lane| 2 * lane.quota.max(chunks.div_ceil(lane_of.len()));
        left.retain(|&chunk| {
            let claimant =
                claimants[chunk].iter().copied().find(|&at| lanes[at].given < most(&lanes[at]));
            give(lanes, chunk, claimant.filter(|_| run.is_resumed))
        });
        let last_hands = &self.cuts[&run.workload.keys.cut].last_hands;
        left.retain(|&chunk| {
            let last = last_hands[chunk].and_then(|it| lane_of.get(&it)).copied();
            let last = last.filter(|at| holders[chunk].contains(at));
            give(lanes, chunk, last.filter(|&at| lanes[at].given < lanes[at].quota))
        });
        let has_room = |lanes: &[Lane], at: usize| lanes[at].given < lanes[at].quota;
        left.sort_by_cached_key(|&chunk| {
            holders[chunk].iter().filter(|&&at| has_room(lanes, at)).count()
        });
        left.retain(|&chunk| {
            let holders = holders[chunk].iter().copied().filter(|&at| has_room(lanes, at));
            give(lanes, chunk, holders.max_by_key(|&at| lanes[at].quota - lanes[at].given))
        });

        // The rest wait for a download, or crowd a worker that has their keys.
        let mut fetching = vec![0; lanes.len()];
        let bytes = |chunk: usize| keys[chunk].iter().map(|key| key.bytes).sum::<u64>();
        let cold =
            |lane: &Lane, fetching| cost(lane) + self.download(lane.worker, fetching + bytes(0));
        let mut quickest: BinaryHeap<_> =
            lanes.iter().enumerate().map(|(at, lane)| Reverse((cold(lane, 0), at))).collect();
        for chunk in left {
            // Costs only rise, so an entry need be right only once it is at the top.
            while let Some(mut top) = quickest.peek_mut()
                && let cost = cold(&lanes[top.0.1], fetching[top.0.1])
                && cost != top.0.0
            {
                top.0.0 = cost;
            }
            let offer = |at: usize| {
                let toll = self.toll(run, chunk as u32, lanes[at].worker);
                let fetched = if toll == 0 { 0 } else { fetching[at] + bytes(chunk) };
                (cost(&lanes[at]) + toll + self.download(lanes[at].worker, fetched), at, fetched)
            };
            let choices = holders[chunk].iter().copied().chain(quickest.peek().map(|top| top.0.1));
            if let Some((_, at, fetched)) = choices.map(offer).min() {
                fetching[at] = fetching[at].max(fetched);
                give(lanes, chunk, Some(at));
            }
        }
        homes
    }

    fn trials(&self, run: &Run, lanes: &[Lane]) -> BTreeMap<u32, Address> {
        let (keys, mut trials) = (&run.workload.keys.chunks, BTreeMap::new());
        let strangers = lanes.iter().filter(|it| it.given == 0 && !it.worker.is_proven());
        for lane in strangers.filter(|lane| lane.worker.owed.is_empty()) {
            let has_waited = self.now > lane.worker.waiting_since + TRIAL_PATIENCE;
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
