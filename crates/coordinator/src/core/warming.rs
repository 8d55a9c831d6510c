//! Key shards reach workers ahead of need.
//!
//! Each chunk of a circuit in use is kept on a few workers, so that a hedge seldom waits for a
//! download, and each worker keeps its share. Only a few download at a time, so that a thousand
//! joining at once do not swamp the store.

use std::{collections::BTreeMap, sync::Arc};

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Order};
use shardproof_prover::CutKey;

use super::{Action, Core, SECOND, Time, fleet::Worker};
use crate::assignment::key_source;

/// How often the shares are looked at while no worker comes, goes or ends a download.
const PERIOD: Time = SECOND;
const DOWNLOADS: usize = 48;
/// One order is for about this much, so that the shares follow a fleet that is still changing.
const ORDER_BYTES: u64 = 24 << 20;
const ORDER_TIMEOUT: Time = 60 * SECOND;
const AFTER_FAILURE: Time = 5 * SECOND;
/// Only this many circuits, the most recently used, are kept warm.
const CIRCUITS: usize = 8;

pub struct Circuit {
    /// The digest under which `key` is in the blob store.
    pub stored: Digest,
    pub key: Arc<CutKey>,
    pub used: Option<Time>,
    /// Who last committed to each chunk, and so has its keys decoded.
    pub last_hands: Vec<Option<Address>>,
}

impl Circuit {
    pub fn new(stored: Digest, key: Arc<CutKey>) -> Self {
        Self { stored, last_hands: vec![None; key.chunks.len()], key, used: None }
    }
}

pub struct Prefetch {
    circuit: Digest,
    chunks: Vec<u32>,
    ordered: Time,
}

fn holds(worker: &Worker, key: &CutKey, chunk: u32) -> bool {
    key.chunks[chunk as usize].keys().all(|(key, _)| worker.keys.contains(&key.digest))
}

impl Core {
    pub(super) fn warm(&mut self) {
        let now = self.now;
        if now < self.next_warming {
            return;
        }
        self.next_warming = now + PERIOD;
        for worker in self.fleet.workers.values_mut() {
            worker.prefetching.take_if(|prefetch| now > prefetch.ordered + ORDER_TIMEOUT);
        }
        let mut used: Vec<_> =
            self.circuits.iter().filter_map(|(&id, c)| Some((c.used?, id))).collect();
        used.sort_unstable_by_key(|&(used, _)| std::cmp::Reverse(used));
        used.truncate(CIRCUITS);
        for &(_, circuit) in
            used.iter().filter(|_| self.fleet.has_gathered(now)).collect::<Vec<_>>()
        {
            self.warm_circuit(circuit, used.len() as u64);
        }
    }

    fn warm_circuit(&mut self, circuit: Digest, circuits: u64) {
        let (now, key) = (self.now, self.circuits[&circuit].key.clone());
        let ready =
            self.fleet.workers.iter().filter(|(a, w)| self.can_work(a, w) && w.is_responsive(now));
        let mut shares: BTreeMap<Address, usize> =
            ready.map(|(&address, _)| (address, 0)).collect();
        let mut copies = vec![0; key.chunks.len()];
        for (chunk, copies) in (0..).zip(&mut copies) {
            for holder in
                self.fleet.holders.get(&key.chunks[chunk as usize].shard).into_iter().flatten()
            {
                if let Some(share) = shares.get_mut(holder)
                    && holds(&self.fleet.workers[holder], &key, chunk)
                {
                    (*share, *copies) = (*share + 1, *copies + 1);
                }
            }
        }
        let pending = self.fleet.workers.values().filter_map(|worker| worker.prefetching.as_ref());
        let free = DOWNLOADS.saturating_sub(pending.clone().count());
        for &chunk in pending.filter(|p| p.circuit == circuit).flat_map(|p| &p.chunks) {
            copies[chunk as usize] += 1;
        }

        let chunk_bytes = key.chunks[0].keys().map(|(_, bytes)| bytes).sum::<u64>().max(1);
        let fair =
            (self.policy.key_copies * copies.len()).div_ceil(shares.len().max(1)).min(copies.len());
        let mut wanting: Vec<_> = shares
            .into_iter()
            .filter_map(|(address, share)| {
                let worker = &self.fleet.workers[&address];
                let room = (worker.cache_bytes / 2 / circuits / chunk_bytes) as usize;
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
                (0..copies.len() as u32).filter(|&c| !holds(worker, &key, c)).collect();
            // Shuffled, so that a lost worker's chunks have their other copies on many machines.
            chunks.sort_by_key(|&c| (copies[c as usize], (c + 1).wrapping_mul(tie_break | 1)));
            chunks.truncate(lacking.min(ORDER_BYTES.div_ceil(chunk_bytes) as usize).min(64));
            chunks.iter().for_each(|&chunk| copies[chunk as usize] += 1);
            let keys = chunks.iter().flat_map(|&chunk| key.chunks[chunk as usize].keys());
            let sources = keys.map(key_source).collect();
            worker.prefetching = Some(Prefetch { circuit, chunks, ordered: now });
            let session = worker.session.expect("it is ready");
            self.actions.push(Action::Order(session, Order::Prefetch { sources }));
        }
    }

    pub(super) fn prefetched(&mut self, address: Address) {
        let worker = self.fleet.workers.get_mut(&address).expect("it has just reported");
        let Some(Prefetch { circuit, chunks, .. }) = worker.prefetching.take() else { return };
        self.next_warming = self.now;
        if !chunks.iter().all(|&chunk| holds(worker, &self.circuits[&circuit].key, chunk)) {
            worker.next_prefetch = self.now + AFTER_FAILURE;
        }
    }
}
