//! Final records in the bucket, each sealed and kept twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::envelope::Deployment;
use super::{COPIES, Sealed, copy_of};
use crate::{Blobs, Error};

const FOLDER: &str = "archive";

#[derive(Clone)]
pub struct Archive {
    blobs: Blobs,
    term: Option<Arc<Sealed>>,
}

impl Archive {
    /// One that belongs to no deployment, and so finds no deployment's records sound.
    pub fn unowned(blobs: Blobs) -> Self {
        Self { blobs, term: None }
    }

    pub fn of(term: Arc<Sealed>) -> Self {
        Self { blobs: term.marks.blobs.clone(), term: Some(term) }
    }

    /// The records must be durable in the metadata store, and never change again. They go one at
    /// a time: nobody waits for this, and the journals of live jobs share the store.
    pub async fn put(&self, records: &[(String, Vec<u8>)]) -> Result<(), Error> {
        if let Some(term) = &self.term {
            // No metadata store that lacks these records will pass for the latest from here on.
            term.mark().await?;
        }
        for (record, value) in records {
            let [first, second] = names(record);
            futures::try_join!(self.write(&first, value), self.write(&second, value))?;
        }
        Ok(())
    }

    /// Reads both copies, and mends either from the other.
    pub async fn get(&self, record: &str) -> Result<Vec<u8>, Error> {
        let [first, second] = names(record);
        let (value, name, error) = match futures::join!(self.read(&first), self.read(&second)) {
            (Ok(value), Ok(_)) => return Ok(value),
            (Ok(value), Err(error)) => (value, second, error),
            (Err(error), Ok(value)) => (value, first, error),
            (Err(Error::NotFound(_)), Err(Error::Damaged(_))) => return Err(Error::Damaged(first)),
            (Err(error), Err(other)) => return Err(if other.is_loss() { error } else { other }),
        };
        if error.is_loss() {
            match self.write(&name, &value).await {
                Ok(()) => self.term.iter().for_each(|term| term.count_mended(&name)),
                Err(error) => tracing::warn!("{name} is damaged, and not mended yet: {error}"),
            }
        }
        Ok(value)
    }

    /// The records in `folder` of which there is any copy, sound or not.
    pub async fn list(&self, folder: &str) -> Result<BTreeSet<String>, Error> {
        let [first, second] = names(folder);
        let (first, second) =
            futures::try_join!(self.blobs.list(&first), self.blobs.list(&second))?;
        let records = first.iter().chain(&second).map(|name| &name[FOLDER.len() + 1..]);
        Ok(records.map(|record| record.strip_prefix(COPIES).unwrap_or(record).into()).collect())
    }

    /// How many copies this term has mended, here and in the metadata store.
    pub fn mended(&self) -> u64 {
        self.term.as_ref().map_or(0, |term| term.mended())
    }

    fn deployment(&self) -> Deployment {
        self.term.as_ref().map(|term| term.deployment()).unwrap_or_default()
    }

    async fn write(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        self.blobs.put(name, self.deployment().seal(name, value).into()).await
    }

    async fn read(&self, name: &str) -> Result<Vec<u8>, Error> {
        let deployment = self.deployment();
        let bytes = self.blobs.get_if(name, |bytes| deployment.unseal(name, bytes).is_some());
        Ok(deployment.unseal(name, &bytes.await?).expect("it was just checked").to_vec())
    }
}

fn names(record: &str) -> [String; 2] {
    [record, &copy_of(record)].map(|key| format!("{FOLDER}/{key}"))
}
