//! Who would do best with one request. In a large fleet only a few are priced: those who have the
//! chunk's keys, and some who are drawn.

use alloc::vec::Vec;

use rand::RngExt;
use shardproof_accountable::{Address, Id};

use crate::{
    Scheduler, Time,
    runs::Run,
    table::shuffled,
    tuning::{DRAWN, HOLDERS, SMALL_POOL},
    worker::Worker,
};

/// What it would mean to give one request to one worker.
#[derive(Clone, Copy)]
pub struct Offer {
    pub worker: Address,
    /// When it would answer, with its record of lateness, and with a charge for the work and the
    /// downloads that asking it would add.
    pub answer: Time,
    /// How much later the run would end, if the chunk stayed there.
    pub afterwards: Time,
}

impl Scheduler {
    /// A stranger is considered only if it has answered in this run, or if nobody else is left.
    /// While the store is busy, one who lacks the keys is considered only in the second case.
    /// Nor is one whose toll alone would keep it from answering by `to_beat`.
    pub(super) fn best_offer(
        &mut self,
        id: Id,
        chunk: u32,
        to_beat: Time,
        is_considered: impl Fn(&Worker) -> bool,
    ) -> Option<Offer> {
        let (lot, run) = (self.rng.random(), &self.runs[&id]);
        let (slot, mut candidates) = (&run.slots[&chunk], self.candidates(run, chunk, lot));
        let (work, keys) = (candidates.len() as u64, &run.workload.keys.chunks[chunk as usize]);
        candidates.retain(|&(at, it)| self.is_free_to_ask(run, slot, at, it));
        if self.is_store_busy() {
            let is_warm = |(at, _): &(Address, _)| self.will_hold(at, keys);
            if self.placed(run, slot).next().is_some() || candidates.iter().any(is_warm) {
                candidates.retain(is_warm);
            }
        }
        let is_known = |it: &Worker| it.is_known_to(id);
        let has_known = candidates.iter().any(|(_, it)| is_known(it));
        candidates.retain(|(_, it)| is_known(it) == has_known && is_considered(it));
        let (holders, most) = (self.fleet.listed(keys), to_beat.saturating_sub(self.now));
        let offers = candidates.into_iter().filter_map(|(at, it)| {
            let is_holder = holders.contains(&at);
            let add = |sum, toll| Some(sum + toll).filter(|&sum| sum < most);
            let toll = if is_holder { 0 } else { self.tolls(keys, &at, it).try_fold(0, add)? };
            Some(self.offer(run, chunk, (at, it), is_holder, toll))
        });
        let best = offers.min_by_key(|offer| offer.answer + offer.afterwards);
        self.work += work;
        best
    }

    fn candidates(&self, run: &Run, chunk: u32, lot: u64) -> Vec<(Address, &Worker)> {
        let (fleet, chunks) =
            (&self.fleet, if self.tuning.spread { usize::MAX } else { run.homes.len() });
        if fleet.fleet_stats.pool_size(chunks) <= SMALL_POOL {
            return fleet.in_pool(chunks, fleet.pool(chunks));
        }
        // Those who have used the keys last are the busiest, so a shared fleet needs the others too.
        let most = if self.admission.is_shared() { HOLDERS } else { 2 * DRAWN };
        let holders = fleet.holders(&run.workload.keys.chunks[chunk as usize]).take(most);
        let idle = fleet.proven.draw_idle(lot).take(DRAWN);
        let crew = shuffled(run.homes.len(), lot).take(DRAWN / 2).filter_map(|at| run.homes[at]);
        let others = fleet.draw_from_pool(chunks, lot).take(DRAWN / 2);
        let own = run.homes[chunk as usize].into_iter().chain(run.slots[&chunk].signer);
        fleet.in_pool(
            chunks,
            own.chain(holders)
                .chain(self.fetcher(run, chunk))
                .chain(idle)
                .chain(crew)
                .chain(others),
        )
    }

    /// How much later the run would end, if the chunk stayed with a worker who has its keys.
    pub(super) fn later_cost(&self, run: &Run, chunk: u32, at: &Address, worker: &Worker) -> Time {
        let shares = run.layout.as_ref().expect("it has been laid out").shares;
        let later = (run.costs.len() - run.barrier - 1) as Time;
        let chunks = run.held_by(at) + usize::from(run.homes[chunk as usize] != Some(*at));
        let crowding = (chunks as f64 * worker.slowness(self.busy) - shares.height).max(0.0);
        self.round_trip(worker).saturating_sub(shares.reach) * later
            + (crowding * run.cost_from(run.barrier + 1) as f64) as Time
            + self.risk(run, at)
    }

    fn offer(
        &self,
        run: &Run,
        chunk: u32,
        (address, worker): (Address, &Worker),
        has_keys: bool,
        toll: Time,
    ) -> Offer {
        let owed = self.terms(run, chunk, worker, has_keys);
        let keys = &run.workload.keys.chunks[chunk as usize];
        let unread = keys.iter().skip(run.workload.reads(run.barrier, chunk).len());
        let lacking =
            unread.filter(|key| !has_keys && !worker.holds(key)).map(|key| key.bytes).sum();
        let afterwards =
            self.later_cost(run, chunk, &address, worker) + self.download(worker, lacking);
        let charge = owed.work / 2 + toll;
        let free = worker.free_for(owed.rank, self.now, self.slack.at(self.now));
        let answer = owed.ready.max(free) + owed.work + worker.measured.penalty(self.now) + charge;
        Offer { worker: address, answer, afterwards: if run.is_repeat { 0 } else { afterwards } }
    }
}
