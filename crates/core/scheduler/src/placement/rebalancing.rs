//! Homes are chosen once, and then a worker turns out to be slow, or leaves its chunks to whoever
//! has their keys. One such home sets the pace of every later barrier, and of every later attempt.
//!
//! So when a barrier opens the shares are worked out again, and chunks leave the workers who are well
//! over theirs. That is done only if the run gains more than rebuilding those chunks costs.

use alloc::vec::Vec;

use rand::RngExt;
use shardproof_accountable::{Address, Id};

use super::{matching::Matching, shares::Lane};
use crate::{Cause, Scheduler, Time, tuning::JITTER};

/// One chunk in this many may have its keys fetched for the sake of a later move.
const CHUNKS_PER_DOWNLOAD: usize = 32;

impl Scheduler {
    /// To be called before a barrier's first request is placed.
    pub(super) fn rebalance(&mut self, id: Id) {
        let (lot, run) = (self.rng.random(), &self.runs[&id]);
        let (job, chunks) = (self.rest_of(run), run.homes.len());
        let mut lanes = self.lanes(run, lot);
        for lane in &mut lanes {
            // A move must not rest on a guessed speed. A miss is a reason to get no more, and not to lose any.
            let (worker, penalty) = (lane.worker, lane.worker.measured.penalty(self.now));
            if !worker.is_proven() || !worker.measured.is_timed() || penalty > JITTER {
                lane.most = lane.held;
            }
            lane.load -= self.penalty(run, worker);
        }
        let Some(shares) = job.share_out(&mut lanes, chunks, self.reaches_to_try()) else { return };
        job.add_slack(&mut lanes, shares);
        let mut matching = Matching::new(&self.fleet, run, &lanes);
        for (chunk, home) in run.homes.iter().enumerate() {
            matching.give(chunk, matching.lane_of(*home));
        }
        let duration =
            |it: &Matching| job.duration(&lanes, &Vec::from_iter(it.given.iter().map(Vec::len)));
        let before = duration(&matching);
        let excess = |it: &Matching, at: usize| match it.given[at].len() {
            held if held <= lanes[at].quota => 0,
            held => job.cost(shares, &lanes[at], held).saturating_sub(shares.level * 17 / 16),
        };
        let mut crowded: Vec<_> =
            (0..lanes.len()).filter(|&at| excess(&matching, at) > 0).collect();
        crowded.sort_by_cached_key(|&at| core::cmp::Reverse(excess(&matching, at)));
        for &at in &crowded {
            while excess(&matching, at) > 0 && matching.pass_on(at) {}
        }
        let after = duration(&matching);
        // Rebuilding also costs the workers' time, so many moves must gain more than a few.
        let moves = matching
            .homes()
            .into_iter()
            .filter(|&(chunk, to)| run.homes[chunk as usize] != Some(to));
        let moves = Vec::from_iter(moves);
        let crew = matching.given.iter().filter(|given| !given.is_empty()).count().max(1);
        let charge = 2 * run.rebuilding() * moves.len() as Time / crew as Time;
        let gains = after + charge + JITTER.max(before / 32) < before;
        let homes = if gains { moves } else { Vec::new() };
        crowded
            .retain(|&at| excess(&matching, at) > 0 && after > shares.duration * 17 / 16 + JITTER);
        crowded.truncate(chunks.div_ceil(CHUNKS_PER_DOWNLOAD));
        let downloads = takers(&matching, &lanes, &crowded);

        self.work += (lanes.len() + chunks) as u64;
        let run = &mut self.runs[&id];
        homes.into_iter().for_each(|(chunk, home)| run.set_home(chunk, Some(home)));
        run.layout.iter_mut().filter(|_| gains).for_each(|layout| layout.shares = shares);
        let cut = run.workload.keys.cut;
        downloads
            .into_iter()
            .for_each(|(worker, chunk)| self.order_keys(worker, cut, vec![chunk], Cause::Move));
    }
}

/// For each lane that is `stuck`, one of its chunks, and a worker who would have room for it.
fn takers(matching: &Matching, lanes: &[Lane], stuck: &[usize]) -> Vec<(Address, u32)> {
    let is_free = |&at: &usize| matching.room(at) > 0 && !lanes[at].worker.prefetch.has_order();
    let mut free: Vec<_> = (0..lanes.len()).filter(is_free).collect();
    free.sort_by_key(|&at| (core::cmp::Reverse(matching.room(at)), lanes[at].round_trip));
    let takers = free.into_iter().map(|at| lanes[at].address);
    takers.zip(stuck.iter().map(|&at| matching.given[at][0] as u32)).collect()
}
