//! On a shared fleet, each job gets a small *crew*: workers who are about equally far, and who have its keys.

use alloc::vec::Vec;
use core::cmp::Reverse;

use super::shares::{Job, Lane};
use crate::{Scheduler, runs::Run, table::Table, tuning::JITTER};

const CHUNKS_A_MEMBER: usize = 3;

impl Scheduler {
    /// The crew of the site that would be quickest.
    pub(super) fn crew<'a>(&self, run: &Run, job: &Job, mut lanes: Vec<Lane<'a>>) -> Vec<Lane<'a>> {
        let (chunks, mut keys) = (run.homes.len(), Table::<_, u64>::default());
        let holders = run.workload.keys.chunks.iter().flat_map(|it| self.fleet.holders(it));
        holders.for_each(|holder| *keys.entry(holder).or_default() += 1);
        lanes.sort_by_key(|lane| Reverse(lane.round_trip));
        let mut crews = Vec::new();
        while let Some(limit) = lanes.last().map(|nearest| nearest.round_trip * 3 / 2 + JITTER) {
            let mut crew = lanes.split_off(lanes.partition_point(|it| it.round_trip > limit));
            crew.sort_by_cached_key(|lane| {
                let held = keys.get(&lane.address).copied().unwrap_or(0);
                let lacking = (CHUNKS_A_MEMBER as u64).saturating_sub(held);
                job.finish(lane, CHUNKS_A_MEMBER) + lacking * run.cost_from(0)
            });
            crew.truncate(chunks.div_ceil(CHUNKS_A_MEMBER));
            let shares = job.share_out(&mut crew, chunks, 10..=10);
            crew.iter_mut().for_each(|lane| lane.quota = 0);
            crews.extend(shares.map(|shares| (shares.duration, crew)));
        }
        crews.into_iter().min_by_key(|(duration, _)| *duration).unwrap_or_default().1
    }
}
