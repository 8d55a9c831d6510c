//! What a copy writes that a later restore would take for fact: the archive's numbered records, and
//! the marks of circuits that are not retired.
//!
//! Every other blob is named by its contents or by a random id, and says nothing by being there. So a
//! restore copies those at once, and holds these back until it has taken the bucket over. Meanwhile
//! it reads the bucket as if they were written.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::{Mutex, MutexGuard};

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_store::{Archive, Blobs, Deployment, Error};

use crate::keys;
use crate::opening::worth;

const AT_ONCE: usize = 64;

/// A bucket's archive and marks of circuits, with the writes that are held back laid over them.
pub struct History {
    blobs: Blobs,
    archive: Archive,
    /// `None` if each write is made at once.
    held: Option<Mutex<PendingWrites>>,
    /// That of the backup, from which held records are read again.
    source: Option<Archive>,
}

#[derive(Default)]
struct PendingWrites {
    records: BTreeMap<String, Entry>,
    cuts: BTreeSet<String>,
}

/// A write of one record, with the format to seal it in.
#[derive(Clone)]
pub enum Entry {
    /// Of the value in the backup's archive. An archive may be larger than memory.
    Copy(u8),
    /// Of this value, whatever is there.
    Replace(u8, Vec<u8>),
    /// The same, unless the record is there.
    Add(u8, Vec<u8>),
}

impl History {
    /// For a backup's folder, which no restore takes until it is finished.
    pub fn written_at_once(blobs: Blobs, deployment: Deployment) -> Self {
        let archive = Archive::new(blobs.clone(), deployment, worth);
        Self { blobs, archive, held: None, source: None }
    }

    /// For a restore into `blobs`. It writes nothing before [`Self::write_out`].
    pub fn held_back(backup: Option<Blobs>, blobs: Blobs, deployment: Deployment) -> Self {
        let source = backup.map(|backup| Archive::new(backup, deployment, worth));
        Self { held: Some(Mutex::default()), source, ..Self::written_at_once(blobs, deployment) }
    }

    /// For a record that has this value in the archive that is being copied.
    pub async fn copy(&self, record: &str, format: u8, value: &[u8]) -> Result<(), Error> {
        let is_held = self.held.is_some();
        let entry =
            if is_held { Entry::Copy(format) } else { Entry::Replace(format, value.into()) };
        self.put(record, entry).await
    }

    pub async fn put(&self, record: &str, entry: Entry) -> Result<(), Error> {
        if let Some(mut held) = self.held() {
            if !matches!(entry, Entry::Add(..)) || !held.records.contains_key(record) {
                held.records.insert(record.into(), entry);
            }
            return Ok(());
        }
        self.write(record, entry).await
    }

    /// Writes a [`keys::cut`].
    pub async fn mark_cut(&self, name: String) -> Result<(), Error> {
        if let Some(mut held) = self.held() {
            held.cuts.insert(name);
            return Ok(());
        }
        self.write_cut(name).await
    }

    /// Makes the writes that were held back.
    pub async fn write_out(&self) -> Result<(), Error> {
        let PendingWrites { records, cuts } =
            self.held().map(|mut it| take(&mut *it)).unwrap_or_default();
        let write = |(record, entry): (String, _)| async move { self.write(&record, entry).await };
        stream::iter(records).map(Ok).try_for_each_concurrent(AT_ONCE, write).await?;
        stream::iter(cuts).map(Ok).try_for_each_concurrent(AT_ONCE, |it| self.write_cut(it)).await
    }

    /// As [`Archive::get`].
    pub async fn get(&self, record: &str) -> Result<Vec<u8>, Error> {
        let entry = self.held().and_then(|held| held.records.get(record).cloned());
        match entry {
            None => self.archive.get(record).await,
            Some(Entry::Copy(_)) => self.in_source(record).await,
            Some(Entry::Replace(_, value) | Entry::Add(_, value)) => Ok(value),
        }
    }

    /// As [`Archive::list`].
    pub async fn list(&self, folder: &str) -> Result<BTreeSet<String>, Error> {
        let mut records = self.archive.list(folder).await?;
        if let Some(held) = self.held() {
            let within = held.records.range(format!("{folder}/")..format!("{folder}0"));
            records.extend(within.map(|(record, _)| record.clone()));
        }
        Ok(records)
    }

    /// As [`Archive::has_both_copies`].
    pub async fn has_both_copies(&self, record: &str) -> Result<bool, Error> {
        let is_held = self.held().is_some_and(|held| held.records.contains_key(record));
        Ok(is_held || self.archive.has_both_copies(record).await?)
    }

    /// Each [`keys::cut`].
    pub async fn cuts(&self) -> Result<BTreeSet<String>, Error> {
        let mut cuts = BTreeSet::from_iter(self.blobs.list(keys::CUTS).await?);
        cuts.extend(self.held().map(|held| held.cuts.clone()).unwrap_or_default());
        Ok(cuts)
    }

    async fn write(&self, record: &str, entry: Entry) -> Result<(), Error> {
        let archive = |format| self.archive.clone().in_format(format);
        match entry {
            Entry::Copy(format) => {
                archive(format).replace(record, &self.in_source(record).await?).await
            }
            Entry::Replace(format, value) => archive(format).replace(record, &value).await,
            Entry::Add(format, value) => archive(format).add(record, &value).await.map(drop),
        }
    }

    async fn write_cut(&self, name: String) -> Result<(), Error> {
        self.blobs.put(&name, "key".into()).await
    }

    async fn in_source(&self, record: &str) -> Result<Vec<u8>, Error> {
        self.source.as_ref().expect("only a backup's records are copied").get(record).await
    }

    fn held(&self) -> Option<MutexGuard<'_, PendingWrites>> {
        self.held.as_ref().map(|held| held.lock().expect("no holder panics"))
    }
}
