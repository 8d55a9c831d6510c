//! Storage that goes bad: a bit flips, or a record or blob is cut short, deleted or swapped with
//! another of its kind.
//!
//! Nothing is struck twice, counting a record's copies as one. Losing every copy costs answers, as
//! docs/recovery.md says, and here every job must end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::World;
use super::blobs::at_once;
use super::coordinators::Store;
use super::stored::{kind, subject};

#[derive(Default)]
pub struct Damage {
    /// The [`subject`] of each key that was struck.
    subjects: BTreeSet<String>,
    /// Each blob that was struck, as it was before.
    blobs: BTreeMap<String, Vec<u8>>,
}

impl Damage {
    pub fn struck(&self, key: &str) -> bool {
        self.subjects.contains(&subject(key))
    }

    pub fn struck_blob_under(&self, folder: &str) -> bool {
        self.blobs.keys().any(|key| key.starts_with(folder))
    }

    pub fn is_named_in(&self, message: &str) -> bool {
        self.subjects.iter().any(|subject| message.contains(subject))
    }

    pub fn undo(&self, objects: &InMemory) -> Result<()> {
        self.blobs.iter().try_for_each(|(key, bytes)| put(objects, key, bytes.clone()))
    }
}

fn put(objects: &InMemory, key: &str, bytes: Vec<u8>) -> Result<()> {
    Ok(at_once(objects.put(&key.into(), bytes.into())).map(drop)?)
}

impl World {
    /// Two seeds in three have none, and so no excuse for any loss.
    pub(super) fn plan_damage(&mut self) {
        let blows = if self.rng.random_ratio(1, 3) { self.rng.random_range(1..16) } else { 0 };
        for _ in 0..blows {
            let at = self.rng.random_range(0..self.weather.until);
            self.at(at, Self::damage_storage);
        }
    }

    fn damage_storage(&mut self) -> Result<()> {
        let store = if self.rng.random() { Store::Metadata } else { Store::Blobs };
        let mut keys = self.keys(store)?;
        keys.retain(|key| !self.damage.struck(key));
        // By kind first, so that rare kinds get their share.
        let kinds: BTreeSet<_> = keys.iter().map(|key| kind(key)).collect();
        let Some(chosen) = kinds.into_iter().choose(&mut self.rng) else { return Ok(()) };
        keys.retain(|key| kind(key) == chosen);
        let key = keys.choose(&mut self.rng).expect("a kind has a key");
        let other = keys.iter().filter(|other| subject(other) != subject(key));

        let (other, mut bytes) = (other.choose(&mut self.rng), self.take(store, key)?);
        let byte = (0..bytes.len()).choose(&mut self.rng);
        match (self.rng.random_range(0..4), byte, other) {
            (0, Some(byte), _) => bytes[byte] ^= 1 << self.rng.random_range(0..8),
            (1, Some(byte), _) => bytes.truncate(byte),
            (2, _, Some(other)) => {
                let swapped = self.take(store, other)?;
                self.put_back(store, other, std::mem::replace(&mut bytes, swapped))?;
            }
            _ => return Ok(()),
        }
        self.put_back(store, key, bytes)
    }

    fn keys(&self, store: Store) -> Result<Vec<String>> {
        Ok(match store {
            Store::Metadata => self.metadata.records.keys().cloned().collect(),
            Store::Blobs => {
                at_once(self.objects.list(None).map_ok(|blob| blob.location.into()).try_collect())?
            }
        })
    }

    fn take(&mut self, store: Store, key: &str) -> Result<Vec<u8>> {
        self.tally.damaged += 1;
        self.damage.subjects.insert(subject(key));
        tracing::info!(key, "the simulator damages it");
        Ok(match store {
            Store::Metadata => self.metadata.records.remove(key).expect("it was listed"),
            Store::Blobs => {
                let bytes = at_once(at_once(self.objects.get(&key.into()))?.bytes())?;
                at_once(self.objects.delete(&key.into()))?;
                self.damage.blobs.insert(key.into(), bytes.to_vec());
                bytes.into()
            }
        })
    }

    fn put_back(&mut self, store: Store, key: &str, bytes: Vec<u8>) -> Result<()> {
        match store {
            Store::Metadata => drop(self.metadata.records.insert(key.into(), bytes)),
            Store::Blobs => put(&self.objects, key, bytes)?,
        }
        Ok(())
    }
}
