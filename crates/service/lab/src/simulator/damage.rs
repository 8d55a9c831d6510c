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
use super::stored::{kind, subject};
use crate::damage::{Harm, Place};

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
        let cell = self.any_cell();
        let mut places: Vec<_> = if self.rng.random() {
            self.cells[cell].metadata.records.keys().cloned().map(Place::Record).collect()
        } else {
            let blobs = self.cells[cell]
                .objects
                .list(None)
                .map_ok(|blob| Place::Blob(blob.location.into()));
            at_once(blobs.try_collect())?
        };
        places.retain(|place| !self.cells[cell].damage.struck(place.key()));
        // By kind first, so that rare kinds get their share.
        let kinds: BTreeSet<_> = places.iter().map(|place| kind(place.key())).collect();
        let Some(chosen) = kinds.into_iter().choose(&mut self.rng) else { return Ok(()) };
        places.retain(|place| kind(place.key()) == chosen);
        let victim = places.choose(&mut self.rng).expect("a kind has a key");
        let others = places.iter().filter(|other| subject(other.key()) != subject(victim.key()));
        let other = others.choose(&mut self.rng).unwrap_or(victim);

        let (bytes, others) = (self.read(cell, victim)?, self.read(cell, other)?);
        let harm = Harm::draw(&mut self.rng, bytes.len());
        let harm = if harm == Harm::Swap && other == victim { Harm::Delete } else { harm };
        let changes = harm.done_to((victim, &bytes), (other, &others));
        changes.into_iter().try_for_each(|(place, left)| self.replace(cell, place, left))
    }

    fn read(&self, cell: usize, place: &Place) -> Result<Vec<u8>> {
        Ok(match place {
            Place::Record(key) => self.cells[cell].metadata.records[key].clone(),
            Place::Blob(key) => {
                at_once(at_once(self.cells[cell].objects.get(&key[..].into()))?.bytes())?.into()
            }
        })
    }

    fn replace(&mut self, cell: usize, place: Place, left: Option<Vec<u8>>) -> Result<()> {
        tracing::info!(%place, "the simulator damages it");
        self.tally.damaged += 1;
        self.cells[cell].damage.subjects.insert(subject(place.key()));
        self.history.damaged(cell, place.clone(), self.now);
        let before = self.read(cell, &place)?;
        match (place, left) {
            (Place::Record(key), Some(bytes)) => {
                drop(self.cells[cell].metadata.records.insert(key, bytes))
            }
            (Place::Record(key), None) => drop(self.cells[cell].metadata.records.remove(&key)),
            (Place::Blob(key), left) => {
                at_once(self.cells[cell].objects.delete(&key[..].into()))?;
                left.into_iter()
                    .try_for_each(|bytes| put(&self.cells[cell].objects, &key, bytes))?;
                self.cells[cell].damage.blobs.insert(key, before);
            }
        }
        Ok(())
    }
}
