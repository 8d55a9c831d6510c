//! The deletions that the archive has notes of, and that records which have lost some of their past
//! lack. Those jobs may be gone from the bucket, and their numbers must not be used again.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::history::History;
use crate::records::{DeletionRecord, decode, encode, key};

/// Each key, with the value that it should have. `losses` gets a line if there are any.
pub async fn lacking(
    archive: &History,
    records: &BTreeMap<String, Vec<u8>>,
    losses: &mut Vec<String>,
) -> Result<BTreeMap<String, Vec<u8>>> {
    let mut found = BTreeMap::<String, Vec<u8>>::new();
    for note in archive.list(key::DELETIONS).await? {
        let noted = match archive.get(&note).await {
            // The jobs that are gone then count as lost.
            Err(loss) if loss.is_loss() => continue,
            read => decode(&read?)?,
        };
        let record = key::deleted(note.split('/').nth(1).unwrap_or_default());
        let own = found.get(&record).or(records.get(&record)).and_then(|it| decode(it).ok());
        let own: DeletionRecord = own.unwrap_or_default();
        if own.with(noted) != own {
            found.insert(record, encode(&own.with(noted)));
        }
    }
    if !found.is_empty() {
        losses.push("whatever was not archived, since the archive has later deletions".into());
    }
    Ok(found)
}
