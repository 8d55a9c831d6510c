//! On a large fleet, every worker keeps one chunk of each busy circuit.
//!
//! That is the least with which each of them can work for any job, and a chunk then has so many holders
//! that one is nearly always free. A worker with no chunk would stand idle, until the backstop had it
//! fetch whatever was overdue. A circuit is busy if its runs could fill the fleet. In an idle cell, a
//! few circuits are taken to be.

use alloc::vec::Vec;

use rand::RngExt;
use shardproof_accountable::Address;
use shardproof_digest::Digest;

use crate::{
    Cause, Scheduler, Time,
    tuning::{JITTER, MOST_STOCK, SMALL_POOL, STOCKED_CUTS},
    worker::Worker,
};

/// A holder at another distance counts for so much, since a job keeps to one if it can.
const ELSEWHERE: f64 = 0.3;
/// Circuits of one size have the same bases. Keys that are at hand are worth so many holders too many.
const AT_HAND: f64 = 2.0;

/// A holder's round trip and speed.
type Holder = (Time, f64);

impl Scheduler {
    /// How many copies of each chunk the cut could use on so many workers, with a chunk each.
    pub(crate) fn useful_copies(&self, id: Digest, workers: usize) -> usize {
        let cut = &self.cuts[&id];
        let each = workers / cut.keys.chunks.len();
        match self.runs.is_empty() {
            true => each * STOCKED_CUTS / self.rota.cuts.len().max(STOCKED_CUTS),
            false => each.min(cut.runs),
        }
    }

    /// Whether each of so many workers should have a chunk of it.
    pub(crate) fn is_for_all(&self, id: Digest, workers: usize) -> bool {
        let (each, useful) =
            (workers / self.cuts[&id].keys.chunks.len(), self.useful_copies(id, workers));
        workers > SMALL_POOL
            && useful == each
            && (self.tuning.key_copies + 1..=MOST_STOCK).contains(&each)
    }

    /// Gives a chunk to at most so many of the pool for a run of this `size`. Returns how many.
    pub(crate) fn stock(&mut self, id: Digest, size: usize, most: usize) -> usize {
        let keys = self.cuts[&id].keys.chunks.clone();
        let ordered = self.ordered_chunks(id);
        let listed = keys
            .iter()
            .zip(0..)
            .flat_map(|(keys, chunk)| self.fleet.holders(keys).map(move |worker| (worker, chunk)));
        let (mut holders, mut stocked) = (vec![Vec::new(); keys.len()], Vec::new());
        for (address, chunk) in listed.chain(ordered) {
            let Some(worker) = self.fleet.usable(&address) else { continue };
            if let Some(place) = worker.place.filter(|_| self.fleet.is_in_pool(size, &address)) {
                holders[chunk as usize].push(self.as_holder(worker));
                stocked.push(place);
            }
        }
        self.work += stocked.len() as u64;
        stocked.sort_unstable();
        let drawn = self.fleet.draw_from_pool(size, self.rng.random());
        let drawn = self.fleet.in_pool(size, drawn.take(keys.len() + SMALL_POOL));
        let bytes: u64 = keys[0].iter().map(|key| key.bytes).sum();
        let is_bare = |it: &Worker| it.place.is_some_and(|it| stocked.binary_search(&it).is_err());
        let (mut orders, mut ordered): (Vec<(Address, u32)>, _) = (Vec::new(), 0);
        let mut unlisted = Vec::new();
        for (address, worker) in drawn {
            if orders.len() == most || !self.may_prefetch(ordered) {
                break;
            } else if !is_bare(worker) || !self.may_order(worker) || self.room(worker, bytes) == 0 {
                continue;
            }
            // Others, who have several chunks, may have pushed it off the list of holders.
            if let Some(chunk) = keys.iter().position(|keys| worker.holds_all(keys)) {
                unlisted.push((address, chunk));
                continue;
            }
            let own = self.as_holder(worker);
            let price = |chunk: usize| {
                let lacking = keys[chunk].iter().filter(|key| !worker.holds(key));
                let lacking: u64 = lacking.map(|key| key.bytes).sum();
                let price = capacity(&holders[chunk], own.0)
                    + AT_HAND * lacking as f64 / bytes.max(1) as f64;
                (price, lacking, chunk)
            };
            let best = (0..keys.len()).map(price).min_by(|one, other| one.0.total_cmp(&other.0));
            let (_, lacking, chunk) = best.expect("a cut has a chunk");
            holders[chunk].push(own);
            orders.push((address, chunk as u32));
            ordered += lacking;
        }
        unlisted.into_iter().for_each(|(address, chunk)| self.fleet.used(&keys[chunk], address));
        for &(address, chunk) in &orders {
            self.work += keys.len() as u64;
            self.order_keys(address, id, vec![chunk], Cause::Stock);
        }
        orders.len()
    }

    fn as_holder(&self, worker: &Worker) -> Holder {
        (self.round_trip(worker) + JITTER, 1.0 / worker.slowness(self.busy))
    }
}

/// That of a chunk's holders, for a job whose workers have this round trip.
fn capacity(holders: &[Holder], trip: Time) -> f64 {
    let is_alike = |own: Time| 2 * own < 3 * trip && 2 * trip < 3 * own;
    holders.iter().map(|&(own, speed)| if is_alike(own) { speed } else { speed * ELSEWHERE }).sum()
}
