//! Who has which chunk's keys, so that nobody need ask every worker.

use alloc::vec::Vec;

use shardproof_accountable::Address;

use crate::{
    Key, Keys,
    fleet::Fleet,
    tuning::HOLDERS,
    worker::{Worker, short},
};

impl Fleet {
    /// From now on, the holders of these chunks' first keys are listed.
    pub fn watch(&mut self, keys: &Keys) {
        for key in keys.chunks.iter().map(|keys| short(keys[0].digest)) {
            self.holders.entry(key).or_insert_with(|| {
                let all = self.workers.iter().filter(|(_, worker)| worker.keys.contains(&key));
                let mut all: Vec<_> = all.map(|(at, it)| (!it.is_proven(), *at)).collect();
                all.sort_unstable();
                all.into_iter().take(HOLDERS).rev().map(|(_, worker)| worker).collect()
            });
        }
    }

    /// The worker has this key. A list is in the order of last use, but for strangers, who come
    /// first in it and push nobody out.
    pub fn list_holder(&mut self, key: u64, worker: Address, is_proven: bool) {
        let Some(listed) = self.holders.get_mut(&key) else { return };
        listed.retain(|other| *other != worker);
        listed.insert(if is_proven { listed.len() } else { 0 }, worker);
        listed.drain(..listed.len().saturating_sub(HOLDERS));
    }

    pub fn unlist_holder(&mut self, key: u64, worker: Address) {
        self.holders.get_mut(&key).into_iter().for_each(|all| all.retain(|it| *it != worker));
    }

    /// Some who have the first of a chunk's keys, from the one who used it last.
    pub fn listed(&self, keys: &[Key]) -> impl Iterator<Item = Address> + use<'_> {
        self.holders.get(&short(keys[0].digest)).into_iter().flatten().rev().copied()
    }

    /// Those of them who are usable, and have all the chunk's keys.
    pub fn holders<'a>(&'a self, keys: &'a [Key]) -> impl Iterator<Item = (Address, &'a Worker)> {
        let usable = self.listed(keys).filter_map(|at| Some((at, self.usable(&at)?)));
        usable.filter(|(_, worker)| worker.holds_all(&keys[1..]))
    }
}
