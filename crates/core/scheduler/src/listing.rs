//! Keeps the lists of [holders](crate::holders) up to date, and reads them.

use alloc::vec::Vec;

use shardproof_accountable::Address;
use shardproof_digest::Digest;

use crate::{
    Key, Scheduler,
    fleet::Fleet,
    holders::{Holders, Listing, name},
    tuning::HOLDERS,
    worker::short,
};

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
