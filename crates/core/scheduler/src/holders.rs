//! Who has which chunk's keys, so that nobody need ask every worker.
//!
//! Chunks may share a shard, and circuits a basis. So a chunk is known by all its keys together.

use alloc::vec::Vec;

use foldhash::fast::FixedState;
use shardproof_accountable::Address;
use shardproof_digest::Digest;

use crate::{Key, Scheduler, fleet::Fleet, table::Table, tuning::HOLDERS, worker::short};

#[derive(Default)]
pub struct Holders {
    /// For each chunk that has been expected.
    chunks: Table<u64, Listing>,
    /// For each key, the places among those of the chunks that read it.
    readers: Table<u64, Vec<usize>>,
    sizes: Table<u64, u64>,
}

struct Listing {
    keys: Vec<u64>,
    /// In the order of last use, but for strangers, who come first and push nobody out.
    workers: Vec<Address>,
}

fn name(keys: &[Key]) -> u64 {
    keys.iter().fold(0, |name, key| name.rotate_left(29) ^ short(key.digest))
}

impl Holders {
    pub fn new(hasher: FixedState) -> Self {
        Self {
            chunks: Table::with_hasher(hasher.clone()),
            readers: Table::with_hasher(hasher.clone()),
            sizes: Table::with_hasher(hasher),
        }
    }

    /// Zero unless a chunk reads it.
    pub fn size(&self, key: u64) -> u64 {
        self.sizes.get(&key).copied().unwrap_or(0)
    }

    fn each_reader(&mut self, key: u64, mut visit: impl FnMut(&mut Listing)) {
        self.readers.get(&key).into_iter().flatten().for_each(|&at| visit(&mut self.chunks[at]));
    }

    pub fn lost(&mut self, key: u64, worker: Address) {
        self.each_reader(key, |listing| listing.workers.retain(|other| *other != worker));
    }
}

impl Listing {
    fn add(&mut self, worker: Address, is_proven: bool) {
        let listed = &mut self.workers;
        listed.retain(|other| *other != worker);
        listed.insert(if is_proven { listed.len() } else { 0 }, worker);
        listed.drain(..listed.len().saturating_sub(HOLDERS));
    }
}

impl Scheduler {
    /// All who say that they have this key: the proven first, and then those who came first. It reads every worker.
    pub fn holders_of(&self, key: Digest) -> Vec<Address> {
        let all = self.fleet.workers.iter().filter(|(_, it)| it.keys.contains(&short(key)));
        let mut all = Vec::from_iter(all.map(|(at, it)| (!it.is_proven(), it.first_seen, *at)));
        all.sort_unstable();
        all.into_iter().map(|(.., worker)| worker).collect()
    }
}

impl Fleet {
    /// From now on, the holders of these chunks' keys are listed.
    pub fn watch(&mut self, chunks: &[Vec<Key>]) {
        for keys in chunks {
            let Holders { chunks, readers, sizes } = &mut self.holders;
            let place = chunks.len();
            chunks.entry(name(keys)).or_insert_with(|| {
                let all = self.workers.iter().filter(|(_, worker)| worker.holds_all(keys));
                let mut all: Vec<_> = all.map(|(at, it)| (!it.is_proven(), *at)).collect();
                all.sort_unstable();
                sizes.extend(keys.iter().map(|key| (short(key.digest), key.bytes)));
                let keys = Vec::from_iter(keys.iter().map(|key| short(key.digest)));
                keys.iter().for_each(|&key| readers.entry(key).or_default().push(place));
                let workers = all.into_iter().take(HOLDERS).rev().map(|(_, worker)| worker);
                Listing { keys, workers: workers.collect() }
            });
        }
    }

    /// The worker has this key now.
    pub fn gained(&mut self, key: u64, address: Address) {
        let worker = &self.workers[&address];
        self.holders.each_reader(key, |listing| {
            if listing.keys.iter().all(|key| worker.keys.contains(key)) {
                listing.add(address, worker.is_proven());
            }
        });
    }

    /// The worker has just read these keys of a chunk.
    pub fn used(&mut self, keys: &[Key], address: Address) {
        let worker = &self.workers[&address];
        if let Some(listing) = self.holders.chunks.get_mut(&name(keys))
            && listing.workers.last() != Some(&address)
            && worker.holds_all(keys)
        {
            listing.add(address, worker.is_proven());
        }
    }

    /// Some who have all of a chunk's keys, from the one who used them last.
    pub fn holders(&self, keys: &[Key]) -> impl Iterator<Item = Address> + use<'_> {
        self.listed(keys).iter().rev().copied()
    }

    /// The same, in the opposite order.
    pub fn listed(&self, keys: &[Key]) -> &[Address] {
        self.holders.chunks.get(&name(keys)).map_or(&[], |it| &it.workers)
    }
}
