//! Records on their way into the archive, written ahead as one blob: a shelf.
//!
//! A PUT cannot be fenced, so one that a leader began may land long after a restore. The leader
//! therefore writes a shelf, then checks that the bucket is still its own, and only then writes the
//! shelf's records. A later restore finds the shelf and archives those records itself. So their
//! numbers are never given again, and a late PUT writes the bytes that are there already.

use super::snapshot::Snapshot;
use super::{Pairs, Sealed};
use crate::{Blobs, Error};

/// A shelf is `_shelves/DIGEST/NUMBER`, with the number of the mark at which its term began.
const FOLDER: &str = "_shelves";
/// Here each restore leaves the number of its own mark. A shelf with a lower one is void.
const RESTORES: &str = "_shelves/restores";

impl Sealed {
    /// Returns the folder to delete once all the records are archived.
    pub(super) async fn shelve(&self, records: &[(String, Vec<u8>)]) -> Result<String, Error> {
        let bytes = Snapshot { records: records.iter().cloned().collect() }.to_bytes();
        let folder = format!("{FOLDER}/{}", blake3::hash(&bytes));
        let name = format!("{folder}/{:020}", self.first_mark);
        self.marks.blobs.put(&name, self.deployment().seal(&name, &bytes).into()).await?;
        Ok(folder)
    }

    /// The records that a leader since the last restore may still be writing.
    pub(super) async fn shelved(&self) -> Result<Pairs, Error> {
        let (blobs, mut records) = (&self.marks.blobs, Pairs::new());
        let since = last_restore(blobs).await?;
        for name in blobs.list(FOLDER).await? {
            if name.starts_with(RESTORES) || number(&name).is_none_or(|number| number < since) {
                continue;
            }
            let open = |bytes: &[u8]| Snapshot::from_bytes(self.deployment().unseal(&name, bytes)?);
            match blobs.get_if(&name, |bytes| open(bytes).is_some()).await {
                Err(loss) if loss.is_loss() => tracing::warn!("a shelf is passed over: {loss}"),
                bytes => records.extend(open(&bytes?).expect("it was just checked").records),
            }
        }
        Ok(records)
    }

    /// Voids the shelves of all terms before the restore that has this mark, even one yet to land.
    pub(super) async fn void_shelves(&self, mark: u64) -> Result<(), Error> {
        let blobs = &self.marks.blobs;
        blobs.put(&format!("{RESTORES}/{mark:020}"), "".into()).await?;
        let folders = blobs.folders(FOLDER).await?.into_iter().map(|it| format!("{FOLDER}/{it}"));
        for folder in folders.filter(|folder| folder != RESTORES) {
            blobs.delete_prefix(&folder).await?;
        }
        Ok(())
    }
}

/// The number of the latest restore's mark, or 0.
pub(super) async fn last_restore(blobs: &Blobs) -> Result<u64, Error> {
    Ok(blobs.list(RESTORES).await?.iter().filter_map(|name| number(name)).max().unwrap_or(0))
}

fn number(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.parse().ok()
}
