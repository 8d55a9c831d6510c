//! Which records the archive certainly lacks, so that nobody need search for them.
//!
//! A term notes the name of each record that it writes, and of each that a listing shows, in a Bloom
//! filter. That answers only for the part of a folder that has been listed. Each search lists one more
//! page, so a new leader's listings cost no more than its searches, however large the archive is.
//! See journal/statement-filter.md.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{COPIES, FOLDER, names};
use crate::{Blobs, Error};

/// They take 16 MiB. With ten million names one new name in a hundred is searched for, and with fifty
/// million one in three.
const BITS: usize = 1 << 27;
const BITS_A_NAME: usize = 3;

/// Those that one term knows.
#[derive(Default)]
pub(super) struct Names(Mutex<State>);

#[derive(Default)]
struct State {
    /// Empty until the first name.
    bits: Vec<u64>,
    folders: BTreeMap<String, Folder>,
}

#[derive(Default)]
struct Folder {
    listed: Listed,
    /// Held by whoever lists the next page.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Listed {
    #[default]
    Nothing,
    /// This record, and all before it.
    Through(String),
    All,
}

pub(super) fn folder_of(record: &str) -> &str {
    record.rsplit_once('/').unwrap_or_default().0
}

/// Each is a word, and a mask.
fn bits_of(record: &str) -> [(usize, u64); BITS_A_NAME] {
    let hash = blake3::hash(record.as_bytes());
    let words = hash.as_bytes().as_chunks().0;
    std::array::from_fn(|at| u32::from_le_bytes(words[at]) as usize % BITS)
        .map(|bit| (bit / 64, 1 << (bit % 64)))
}

impl Names {
    /// Comes before the record is written.
    pub(super) fn note(&self, record: &str) {
        let bits = &mut self.state().bits;
        if bits.is_empty() {
            *bits = vec![0; BITS / 64];
        }
        bits_of(record).into_iter().for_each(|(word, mask)| bits[word] |= mask);
    }

    /// If so, no copy was there when its page was listed, and this term has written none.
    pub(super) fn lack(&self, record: &str) -> bool {
        let State { bits, folders } = &*self.state();
        let is_set = |(word, mask)| bits.get(word).is_some_and(|it: &u64| it & mask != 0);
        folders.get(folder_of(record)).is_some_and(|it| it.listed >= Listed::Through(record.into()))
            && !bits_of(record).into_iter().all(is_set)
    }

    /// Lists one more page of this record's folder, unless another call is doing so.
    pub(super) async fn list_more(&self, blobs: &Blobs, record: &str) -> Result<(), Error> {
        let folder = folder_of(record);
        let turn = self.state().folders.entry(folder.into()).or_default().turn.clone();
        let Ok(_turn) = turn.try_lock() else { return Ok(()) };
        let listed = self.state().folders[folder].listed.clone();
        let [after_first, after_second] = match &listed {
            Listed::Nothing => [None, None],
            Listed::Through(last) => names(last).map(Some),
            Listed::All => return Ok(()),
        };
        let [first, second] = names(folder);
        let (first, second) = futures::try_join!(
            blobs.list_page(&first, after_first.as_deref()),
            blobs.list_page(&second, after_second.as_deref())
        )?;
        let mut listed = Listed::All;
        for (page, last) in [first, second] {
            page.iter().for_each(|name| self.note(record_of(name)));
            listed =
                listed.min(last.map_or(Listed::All, |it| Listed::Through(record_of(&it).into())));
        }
        self.state().folders.entry(folder.into()).or_default().listed = listed;
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

/// The record of which this blob is a copy.
pub(super) fn record_of(name: &str) -> &str {
    let record = &name[FOLDER.len() + 1..];
    record.strip_prefix(COPIES).unwrap_or(record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_record_is_lacked_that_has_either_copy_however_far_the_listing_has_come() {
        let (blobs, known) = (Blobs::in_memory(), Names::default());
        let record =
            |number: u32| format!("statement/alice/{}", blake3::hash(&number.to_le_bytes()));
        let (old, new) = (0..3000, 3000..4000);
        for number in old.clone() {
            // The two copies' pages end at different records.
            let copies = [0..2, 0..1, 0..1, 1..2][number as usize % 4].clone();
            for name in &names(&record(number))[copies] {
                blobs.put(name, "".into()).await.unwrap();
            }
        }
        let mut lacked = Vec::new();
        for _page in 0..4 {
            assert!(!old.clone().any(|it| known.lack(&record(it))));
            lacked.push(new.clone().filter(|&it| known.lack(&record(it))).count());
            known.list_more(&blobs, &record(0)).await.unwrap();
        }
        assert!(matches!(lacked[..], [0, 300..600, 800..1000, 1000]), "{lacked:?}");
        known.note(&record(3000));
        assert!(!known.lack(&record(3000)) && !known.lack("statement/bob/1"));
    }
}
