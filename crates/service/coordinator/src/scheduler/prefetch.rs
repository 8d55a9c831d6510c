//! Keys reach workers ahead of need.
//!
//! Each chunk of a circuit in use is kept on a few workers, so that a hedge seldom waits for a
//! download, and each worker keeps its share. Only a few download at a time, so that a thousand
//! joining at once do not swamp the store.

use std::collections::BTreeMap;

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Order, Source};

use super::{
    Event, Scheduler,
    fleet::Worker,
    tuning::{
        AFTER_FAILURE, CUTS, DOWNLOADS, ORDER_BYTES, ORDER_CHUNKS, ORDER_TIMEOUT, PREFETCH_PERIOD,
    },
};
use crate::{time::Time, work::ChunkKeys};

pub struct Cut {
    keys: Vec<Vec<Source>>,
    used: Time,
    /// Who last did a heavy step of each chunk, and so has its keys decoded.
    pub last_hands: Vec<Option<Address>>,
}

pub struct Prefetch {
    cut: Digest,
    chunks: Vec<u32>,
    ordered: Time,
}

fn holds(worker: &Worker, keys: &[Source]) -> bool {
    keys.iter().all(|key| worker.keys.contains(&key.digest))
}

impl Scheduler {
    /// These keys will soon be wanted.
    pub fn expect(&mut self, ChunkKeys { cut, chunks }: &ChunkKeys) {
        let new = || {
            self.next_prefetch = self.now;
            Cut { keys: chunks.clone(), used: 0, last_hands: vec![None; chunks.len()] }
        };
        self.cuts.entry(*cut).or_insert_with(new).used = self.now;
    }

    pub(super) fn prefetch(&mut self) {
        let now = self.now;
        if now < self.next_prefetch {
            return;
        }
        self.next_prefetch = now + PREFETCH_PERIOD;
        for worker in self.fleet.workers.values_mut() {
            worker.prefetching.take_if(|prefetch| now > prefetch.ordered + ORDER_TIMEOUT);
        }
        let mut used: Vec<_> = self.cuts.iter().map(|(&id, cut)| (cut.used, id)).collect();
        used.sort_unstable_by_key(|&(used, _)| std::cmp::Reverse(used));
        used.truncate(if self.fleet.has_gathered(now) { CUTS } else { 0 });
        for &(_, cut) in &used {
            self.prefetch_cut(cut, used.len() as u64);
        }
    }

    fn prefetch_cut(&mut self, cut: Digest, cuts: u64) {
        let (now, keys) = (self.now, &self.cuts[&cut].keys);
        let ready = self.fleet.usable().filter(|(_, worker)| worker.is_heard(now));
        let mut shares: BTreeMap<Address, usize> =
            ready.map(|(&address, _)| (address, 0)).collect();
        let mut copies = vec![0; keys.len()];
        for (keys, copies) in keys.iter().zip(&mut copies) {
            for holder in self.fleet.holders.get(&keys[0].digest).into_iter().flatten() {
                if let Some(share) = shares.get_mut(holder)
                    && holds(&self.fleet.workers[holder], keys)
                {
                    (*share, *copies) = (*share + 1, *copies + 1);
                }
            }
        }
        let pending = self.fleet.workers.values().filter_map(|worker| worker.prefetching.as_ref());
        let free = DOWNLOADS.saturating_sub(pending.clone().count());
        for &chunk in pending.filter(|p| p.cut == cut).flat_map(|p| &p.chunks) {
            copies[chunk as usize] += 1;
        }

        let chunk_bytes = keys[0].iter().map(|key| key.bytes).sum::<u64>().max(1);
        let fair =
            (self.tuning.key_copies * copies.len()).div_ceil(shares.len().max(1)).min(copies.len());
        let mut wanting: Vec<_> = shares
            .into_iter()
            .filter_map(|(address, share)| {
                let worker = &self.fleet.workers[&address];
                let room = (worker.cache_bytes / 2 / cuts / chunk_bytes) as usize;
                let lacking = fair.min(room).saturating_sub(share);
                let idle = worker.prefetching.is_none() && now >= worker.next_prefetch;
                (idle && lacking > 0).then_some((share, address, lacking))
            })
            .collect();
        wanting.sort_unstable();
        for (_, address, lacking) in wanting.into_iter().take(free) {
            let tie_break: u32 = rand::RngExt::random(&mut self.rng);
            let worker = self.fleet.workers.get_mut(&address).expect("it is ready");
            let mut chunks: Vec<_> =
                (0..copies.len() as u32).filter(|&c| !holds(worker, &keys[c as usize])).collect();
            // Shuffled, so that a lost worker's chunks have their other copies on many machines.
            chunks.sort_by_key(|&c| (copies[c as usize], (c + 1).wrapping_mul(tie_break | 1)));
            chunks.truncate(
                lacking.min(ORDER_BYTES.div_ceil(chunk_bytes) as usize).min(ORDER_CHUNKS),
            );
            chunks.iter().for_each(|&chunk| copies[chunk as usize] += 1);
            let sources = chunks.iter().flat_map(|&chunk| keys[chunk as usize].clone()).collect();
            worker.prefetching = Some(Prefetch { cut, chunks, ordered: now });
            let session = worker.session.expect("it is ready");
            self.events.push_back(Event::Order(session, Order::Prefetch { sources }));
        }
    }

    pub(super) fn prefetched(&mut self, address: Address) {
        let worker = self.fleet.workers.get_mut(&address).expect("it has just reported");
        let Some(Prefetch { cut, chunks, .. }) = worker.prefetching.take() else { return };
        self.next_prefetch = self.now;
        if !chunks.iter().all(|&chunk| holds(worker, &self.cuts[&cut].keys[chunk as usize])) {
            worker.next_prefetch = self.now + AFTER_FAILURE;
        }
    }
}
