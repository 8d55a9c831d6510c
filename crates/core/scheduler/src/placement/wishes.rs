//! A chunk that went to a far or crowded worker, for the sake of its keys, will do so in the next run
//! too. So on a shared fleet a worker who would have been given it fetches them meanwhile. Keys then
//! spread as far as the load gains by them, and no further.

use alloc::vec::Vec;
use core::cmp::Reverse;

use shardproof_accountable::Address;

use super::shares::{Job, Lane, Shares};
use crate::{Scheduler, Time, runs::Run};

/// A download must be worth one part in so many of a run's time.
const WORTH: Time = 4;

impl Scheduler {
    /// Who should fetch which chunk's keys, from the greatest gain. `given` has each lane's chunks.
    pub(super) fn wishes(
        &self,
        run: &Run,
        (job, shares): (&Job, Shares),
        lanes: &[Lane],
        given: &[Vec<usize>],
    ) -> Vec<(Address, u32)> {
        let (mut misplaced, mut takers) = (Vec::new(), Vec::new());
        let is_on_its_way = |chunk: usize| {
            let fetcher = self.fetcher(run, chunk as u32).map(|it| &self.fleet.workers[&it]);
            fetcher.is_some_and(|it| !it.holds_all(&run.workload.keys.chunks[chunk]))
        };
        for (lane, given) in lanes.iter().zip(given).take_while(|_| self.is_thrifty()) {
            if given.len() > lane.quota {
                let excess = job.cost(shares, lane, given.len()) - shares.level;
                let chunk = given[given.len() - 1];
                let gains = WORTH * excess > shares.duration && !is_on_its_way(chunk);
                misplaced.extend(gains.then_some((Reverse(excess), chunk as u32)));
            } else if given.len() < lane.quota && !lane.worker.prefetch.has_order() {
                takers.push((lane.worker.fullness(), lane.address));
            }
        }
        misplaced.sort_unstable();
        takers.sort_unstable();
        takers.into_iter().zip(misplaced).map(|((_, taker), (_, chunk))| (taker, chunk)).collect()
    }
}
