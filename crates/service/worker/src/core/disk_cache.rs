//! The ledger of the disk cache. Room is made before a fetch starts, so the limit always holds.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{Id, Report, Source};

use super::weighed::Weighed;
use crate::{Action, Item};

pub(super) struct DiskCache {
    stored: Weighed<Item, ()>,
    arriving: BTreeMap<Item, Arriving>,
    limit: u64,
}

struct Arriving {
    bytes: u64,
    /// It was granted in an earlier session, so its failure says nothing about this one.
    old_grant: bool,
    released: bool,
}

/// How a fetch ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Stored,
    Failed,
    /// It is not here, but another try may work.
    Outdated,
}

impl DiskCache {
    pub fn new(limit: u64, keys: Vec<(Digest, u64)>) -> Self {
        let mut stored = Weighed::new();
        keys.into_iter().for_each(|(key, bytes)| stored.insert(Item::Key(key), bytes, ()));
        Self { stored, arriving: BTreeMap::new(), limit }
    }

    pub fn has(&self, item: Item) -> bool {
        self.stored.contains(&item)
    }

    pub fn awaits(&self, item: Item) -> bool {
        self.arriving.contains_key(&item)
    }

    pub fn fetches(&self) -> usize {
        self.arriving.len()
    }

    pub fn key_fetches(&self) -> usize {
        self.arriving.keys().copied().filter_map(key).count()
    }

    /// The most recently used first.
    pub fn keys(&self) -> Vec<Digest> {
        self.stored.iter().rev().filter_map(|(item, ())| key(item)).collect()
    }

    /// The run of each slice that is here, or on its way.
    pub fn runs(&self) -> impl Iterator<Item = Id> {
        let items = self.stored.iter().map(|(item, ())| item).chain(self.arriving.keys().copied());
        items.filter_map(|item| if let Item::Slice(run, _) = item { Some(run) } else { None })
    }

    pub fn touch(&mut self, item: Item) {
        self.stored.get(&item);
    }

    /// Starts a fetch, unless there is no room without evicting something `pinned`.
    pub fn fetch(
        &mut self,
        item: Item,
        source: &Source,
        pinned: &BTreeSet<Item>,
        out: &mut Vec<Action>,
    ) -> bool {
        let promised: u64 = self.arriving.values().map(|arriving| arriving.bytes).sum();
        let Some(room) = self.limit.checked_sub(promised.saturating_add(source.bytes)) else {
            return false;
        };
        while self.stored.bytes() > room {
            let oldest = self.stored.iter().map(|(item, ())| item).find(|i| !pinned.contains(i));
            let Some(oldest) = oldest else { return false };
            self.discard(oldest, out);
        }
        let arriving = Arriving { bytes: source.bytes, old_grant: false, released: false };
        self.arriving.insert(item, arriving);
        out.push(Action::Fetch { item, source: source.clone() });
        true
    }

    pub fn arrived(&mut self, item: Item, stored: bool, out: &mut Vec<Action>) -> Arrival {
        let arriving = self.arriving.remove(&item).expect("only a fetch that started can end");
        match (stored, arriving.released, arriving.old_grant) {
            (true, false, _) => {
                self.stored.insert(item, arriving.bytes, ());
                out.extend(key(item).map(|key| cached(vec![key], Vec::new())));
                Arrival::Stored
            }
            (true, true, _) => {
                out.push(Action::Delete(item));
                Arrival::Outdated
            }
            (false, false, false) => Arrival::Failed,
            (false, ..) => Arrival::Outdated,
        }
    }

    pub fn discard(&mut self, item: Item, out: &mut Vec<Action>) {
        if self.stored.remove(&item).is_some() {
            out.push(Action::Delete(item));
            out.extend(key(item).map(|key| cached(Vec::new(), vec![key])));
        }
    }

    pub fn release(&mut self, run: Id, out: &mut Vec<Action>) {
        let of_run = |item| matches!(item, Item::Slice(of, _) if of == run);
        out.extend(self.stored.remove_if(|item, ()| of_run(item)).into_iter().map(Action::Delete));
        for (item, arriving) in &mut self.arriving {
            arriving.released |= of_run(*item);
        }
    }

    pub fn new_session(&mut self) {
        self.arriving.values_mut().for_each(|arriving| arriving.old_grant = true);
    }
}

fn key(item: Item) -> Option<Digest> {
    matches!(item, Item::Key(_)).then(|| item.digest())
}

fn cached(gained: Vec<Digest>, lost: Vec<Digest>) -> Action {
    Action::Report(Report::Cached { gained, lost })
}
