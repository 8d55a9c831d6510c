//! How many of a run's chunks each worker should have.
//!
//! A barrier ends with its last answer, so a run takes `Σ_barriers max_workers (round trip + work)`.
//! A far worker therefore costs its round trip at every barrier, however little it is given. We try
//! a few limits on the round trip, share the chunks out by speed within each, and keep the quickest.

use alloc::{collections::BinaryHeap, vec::Vec};
use core::{cmp::Reverse, ops::RangeInclusive};

use shardproof_accountable::Address;

use crate::{SECOND, Time, layout::Shares, runs::Run, tuning::JITTER, worker::Worker};

/// For [`Tuning::spread`](crate::Tuning::spread): more than any difference between workers.
const SPREADING_TOLL: Time = 3600 * SECOND;

/// One worker's prospects for one run.
pub struct Lane<'a> {
    pub address: Address,
    pub worker: &'a Worker,
    pub round_trip: Time,
    pub slowness: f64,
    /// Other runs' work, and the delay that its record promises.
    pub load: Time,
    /// How many of the run's chunks it is home to, may be home to, and should be.
    pub held: usize,
    pub most: usize,
    pub quota: usize,
}

/// What is left of a run, for the usual worker.
pub struct Job {
    steps: Vec<Time>,
    chunk: Time,
    heavy_steps: Time,
    spreading: Time,
    /// The weight of other runs' work.
    crowding: f64,
    /// What a chunk costs once more if it moves.
    rebuilding: Time,
}

impl Job {
    pub fn rest_of(run: &Run, is_spread: bool, crowding: f64) -> Self {
        let steps = &run.workload.steps[run.barrier..];
        Self {
            steps: run.costs[run.barrier..].iter().map(|cost| cost.usual).collect(),
            chunk: run.cost_from(run.barrier),
            heavy_steps: steps.iter().filter(|step| step.is_heavy).count() as Time,
            spreading: if is_spread { SPREADING_TOLL } else { 0 },
            crowding,
            rebuilding: if run.barrier > 0 { run.rebuilding() } else { 0 },
        }
    }

    /// Sets each lane's quota. The limits on the round trip that are tried leave these `tenths` of them.
    pub fn share_out(
        &self,
        lanes: &mut [Lane],
        chunks: usize,
        tenths: RangeInclusive<usize>,
    ) -> Option<Shares> {
        let mut trips: Vec<_> = lanes.iter().map(|lane| lane.round_trip).collect();
        trips.sort_unstable();
        let reaches = tenths.filter_map(|tenth| {
            // Workers at one site differ a little, and a limit must not fall between them.
            let limit = trips.get((trips.len() * tenth).div_ceil(10).max(1) - 1)? * 5 / 4;
            Some(trips[trips.partition_point(|&trip| trip <= limit) - 1])
        });
        let mut reaches = Vec::from_iter(reaches);
        reaches.dedup();
        let plans = reaches.into_iter().filter_map(|reach| self.quotas(lanes, chunks, reach));
        let plans = plans.map(|quotas| (self.duration(lanes, &quotas), quotas));
        let (duration, quotas) = plans.min_by_key(|(duration, _)| *duration)?;

        let mut shares = Shares { duration, ..Shares::default() };
        for (lane, &quota) in lanes.iter_mut().zip(&quotas).filter(|(_, quota)| **quota > 0) {
            (lane.quota, shares.level) = (quota, self.finish(lane, quota).max(shares.level));
            shares.reach = shares.reach.max(lane.round_trip);
            shares.height = shares.height.max(quota as f64 * lane.slowness);
        }
        Some(shares)
    }

    /// Some slack lets chunks stay where they are, although measured speeds waver.
    pub fn add_slack(&self, lanes: &mut [Lane], shares: Shares) {
        let has_slack = |it: &&mut Lane| {
            self.spreading == 0 && it.quota < it.most && it.round_trip <= shares.reach + JITTER
        };
        for lane in lanes.iter_mut().filter(has_slack) {
            lane.quota +=
                usize::from(self.cost(shares, lane, lane.quota + 1) <= shares.level * 17 / 16);
        }
    }

    /// As [`Shares::level`], if this lane had so many chunks.
    pub fn cost(&self, shares: Shares, lane: &Lane, chunks: usize) -> Time {
        let far = lane.round_trip.saturating_sub(shares.reach) * self.steps.len() as Time;
        self.finish(lane, chunks).max(shares.level) + far
    }

    /// When a worker would be done with so many chunks, if only the heavy barriers waited for it.
    fn finish(&self, lane: &Lane, chunks: usize) -> Time {
        let work = (chunks as f64 * lane.slowness * self.chunk as f64) as Time;
        lane.load + work + self.heavy_steps * lane.round_trip + self.spreading * chunks as Time
    }

    /// Hands out chunks one at a time, each to whoever within `reach` would finish first.
    fn quotas(&self, lanes: &[Lane], chunks: usize, reach: Time) -> Option<Vec<usize>> {
        let mut quotas = vec![0; lanes.len()];
        let near =
            lanes.iter().enumerate().filter(|(_, lane)| lane.round_trip <= reach && lane.most > 0);
        let mut next: BinaryHeap<_> =
            near.map(|(at, it)| Reverse((self.finish(it, 1), at))).collect();
        for _ in 0..chunks {
            let Reverse((_, at)) = next.pop()?;
            quotas[at] += 1;
            if quotas[at] < lanes[at].most {
                next.push(Reverse((self.finish(&lanes[at], quotas[at] + 1), at)));
            }
        }
        Some(quotas)
    }

    /// Other load is taken to be spread over the barriers as the run's own is.
    pub fn duration(&self, lanes: &[Lane], quotas: &[usize]) -> Time {
        let barrier = |&step: &Time| {
            let used = lanes.iter().zip(quotas).filter(|(_, quota)| **quota > 0);
            let ends = used.map(|(lane, &quota)| {
                let others = self.crowding * lane.load as f64 / self.chunk as f64;
                let height = quota as f64 * lane.slowness + others;
                lane.round_trip + (height * step as f64) as Time
            });
            ends.max().unwrap_or(0)
        };
        let moved = lanes
            .iter()
            .zip(quotas)
            .map(|(it, quota)| quota.saturating_sub(it.held) as f64 * it.slowness);
        let rebuilding = moved.fold(0.0, f64::max) * self.rebuilding as f64;
        self.steps.iter().map(barrier).sum::<Time>() + rebuilding as Time
    }
}
