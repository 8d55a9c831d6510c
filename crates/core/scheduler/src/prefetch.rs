//! Keys reach workers ahead of need.
//!
//! Each chunk of a circuit in use is kept on a few workers, so that a hedge seldom waits for a
//! download. Workers who are near and fast keep more than others. Only a few download at a time, so that a thousand who join do not swamp the store.

use alloc::{collections::BTreeMap, vec::Vec};
use core::cmp::Reverse;

use rand::RngExt;
use shardproof_accountable::Address;
use shardproof_circuit::Digest;

use crate::{
    Command, Keys, Scheduler, Time,
    costs::Votes,
    tuning::{CUTS, DOWNLOADS, HALVING_TRIP, ORDER_BYTES, ORDER_TIMEOUT, PREFETCH_PERIOD},
    worker::{Owed, Worker, short},
};

/// What is kept of a circuit from run to run.
pub struct Cut {
    pub keys: Keys,
    /// The chunk of each first key.
    chunk_of: BTreeMap<u64, u32>,
    used: Time,
    /// Who last did a heavy step of each chunk, and so has its keys decoded.
    pub last_hands: Vec<Option<Address>>,
    /// By barrier and estimate, since the number of witnesses changes the cost.
    pub votes: BTreeMap<(usize, Time), Votes>,
}

/// One worker's downloads.
#[derive(Default)]
pub struct Prefetch {
    /// The cut and chunks of its last order, and when that is given up.
    order: Option<(Digest, Vec<u32>, Time)>,
    is_downloading: bool,
}

impl Cut {
    fn is_held(&self, worker: &Worker, chunk: u32) -> bool {
        self.keys.chunks[chunk as usize].iter().all(|key| worker.holds(key))
    }

    /// The chunks whose keys the worker says that it has.
    pub fn held_by(&self, worker: &Worker) -> Vec<u32> {
        let mut chunks: Vec<_> = match worker.keys.len() < self.chunk_of.len() {
            true => worker.keys.iter().filter_map(|key| self.chunk_of.get(key)).copied().collect(),
            false => (0..self.keys.chunks.len() as u32).collect(),
        };
        chunks.retain(|&chunk| self.is_held(worker, chunk));
        chunks
    }
}

impl Scheduler {
    /// These keys will soon be wanted.
    pub fn expect(&mut self, keys: &Keys) {
        let new = || Cut {
            keys: keys.clone(),
            chunk_of: keys.chunks.iter().map(|keys| short(keys[0].digest)).zip(0..).collect(),
            used: 0,
            last_hands: vec![None; keys.chunks.len()],
            votes: BTreeMap::new(),
        };
        self.cuts.entry(keys.cut).or_insert_with(new).used = self.now;
    }

    /// The worker has ended an order to prefetch. If that failed, it rests until the order's time is up.
    pub fn prefetched(&mut self, address: Address) {
        self.heard(address).into_iter().for_each(|worker| worker.prefetch.is_downloading = false);
    }

    pub(crate) fn note_hands(&mut self, address: Address, owed: &Owed) {
        let workload = &self.runs[&owed.run].workload;
        if let Some(cut) = self.cuts.get_mut(&workload.keys.cut).filter(|_| owed.rank.0) {
            cut.last_hands[owed.chunk as usize] = Some(address);
        }
    }

    pub(crate) fn prefetch(&mut self) {
        if self.now < self.next_prefetch {
            return;
        }
        self.next_prefetch = self.now + PREFETCH_PERIOD;
        for worker in self.fleet.workers.values_mut() {
            let is_over = worker.prefetch.order.as_ref().is_some_and(|(cut, chunks, until)| {
                let has_all = || chunks.iter().all(|&chunk| self.cuts[cut].is_held(worker, chunk));
                self.now > *until || has_all()
            });
            if is_over {
                (worker.prefetch.order, worker.prefetch.is_downloading) = (None, false);
            }
        }
        let mut used: Vec<_> = self.cuts.iter().map(|(&id, cut)| (Reverse(cut.used), id)).collect();
        used.sort_unstable();
        used.truncate(if self.fleet.has_gathered(self.now) { CUTS } else { 0 });
        used.iter().for_each(|&(_, cut)| self.prefetch_cut(cut, used.len() as u64));
    }

    fn prefetch_cut(&mut self, id: Digest, cuts: u64) {
        let (cut, chunks) = (&self.cuts[&id], self.cuts[&id].keys.chunks.len());
        let (mut copies, mut wanting, mut free) = (vec![0; chunks], Vec::new(), DOWNLOADS);
        let pool: Vec<_> = self.fleet.pool(chunks).collect();
        let chunk_bytes = cut.keys.chunks[0].iter().map(|key| key.bytes).sum::<u64>().max(1);
        let worth = |address: &Address, worker: &Worker| {
            let distance = 1.0 + self.round_trip(worker) as f64 / HALVING_TRIP as f64;
            (1e6 / self.slowness(address, worker) / distance) as usize + 1
        };
        let all: usize = pool.iter().map(|(address, worker)| worth(address, worker)).sum();
        for (address, worker) in pool {
            let (held, Prefetch { order, is_downloading }) =
                (cut.held_by(worker), &worker.prefetch);
            let ordered = order.iter().filter(|(of, ..)| *of == id).flat_map(|(_, all, _)| all);
            held.iter().chain(ordered).for_each(|&chunk| copies[chunk as usize] += 1);
            free = free.saturating_sub(usize::from(*is_downloading));
            let room = (worker.cache_bytes / 2 / cuts / chunk_bytes) as usize;
            let share = (self.tuning.key_copies * chunks * worth(&address, worker)).div_ceil(all);
            let lacking = share.min(chunks).min(room).saturating_sub(held.len());
            wanting.extend((order.is_none() && lacking > 0).then_some((
                held.len(),
                address,
                lacking,
            )));
        }
        wanting.sort_unstable();
        for (_, address, lacking) in wanting.into_iter().take(free) {
            // Shuffled, so that a lost worker's chunks have their other copies on many machines.
            let shuffle = self.rng.random::<u32>() | 1;
            let worker = self.fleet.workers.get_mut(&address).expect("it is in the pool");
            let mut order: Vec<_> =
                (0..chunks as u32).filter(|&c| !cut.is_held(worker, c)).collect();
            order.sort_by_key(|&c| (copies[c as usize], (c + 1).wrapping_mul(shuffle)));
            order.truncate(lacking.min(ORDER_BYTES.div_ceil(chunk_bytes) as usize).min(64));
            order.iter().for_each(|&chunk| copies[chunk as usize] += 1);
            let keys = order.iter().flat_map(|&chunk| &cut.keys.chunks[chunk as usize]).copied();
            self.commands.push_back(Command::Prefetch { worker: address, keys: keys.collect() });
            worker.prefetch.order = Some((id, order, self.now + ORDER_TIMEOUT));
            worker.prefetch.is_downloading = true;
        }
    }
}
