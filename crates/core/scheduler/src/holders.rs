//! Who has which chunk's keys, so that nobody need ask every worker.
//!
//! Chunks may share a shard, and circuits a basis. So a chunk is known by all its keys together.

use alloc::vec::Vec;

use foldhash::fast::FixedState;
use shardproof_accountable::Address;

use crate::{Key, table::Table, tuning::HOLDERS, worker::short};

#[derive(Default)]
pub struct Holders {
    /// For each chunk that has been expected.
    pub chunks: Table<u64, Listing>,
    /// For each key, the places among those of the chunks that read it.
    pub readers: Table<u64, Vec<usize>>,
    pub sizes: Table<u64, u64>,
}

pub struct Listing {
    pub keys: Vec<u64>,
    /// In the order of last use, but for strangers, who come first and push nobody out.
    pub workers: Vec<Address>,
}

pub fn name(keys: &[Key]) -> u64 {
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

    pub fn each_reader(&mut self, key: u64, mut visit: impl FnMut(&mut Listing)) {
        self.readers.get(&key).into_iter().flatten().for_each(|&at| visit(&mut self.chunks[at]));
    }

    pub fn lost(&mut self, key: u64, worker: Address) {
        self.each_reader(key, |listing| listing.workers.retain(|other| *other != worker));
    }
}

impl Listing {
    pub fn add(&mut self, worker: Address, is_proven: bool) {
        let listed = &mut self.workers;
        listed.retain(|other| *other != worker);
        listed.insert(if is_proven { listed.len() } else { 0 }, worker);
        listed.drain(..listed.len().saturating_sub(HOLDERS));
    }
}
