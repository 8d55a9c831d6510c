//! The generations that the archive has, and that records which have lost some of their past lack.
//!
//! Records are read in the light of their tenant's generations. So with these among them, what a
//! later rewind has withdrawn stays so.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::history::History;
use crate::records::key;

/// Each key and value. `losses` gets a line if there are any, and one for each that is beyond reading.
pub async fn lacking(
    archive: &History,
    records: &BTreeMap<String, Vec<u8>>,
    losses: &mut Vec<String>,
) -> Result<Vec<(String, Vec<u8>)>> {
    let mut found = Vec::new();
    for record in archive.list(key::GENERATIONS).await? {
        let value = match archive.get(&record).await {
            Err(loss) if loss.is_loss() => {
                losses.extend((!records.contains_key(&record)).then_some(record));
                continue;
            }
            read => read?,
        };
        match records.get(&record) {
            None => found.push((record, value)),
            Some(own) => ensure!(
                *own == value,
                "the archive has another {record} than these records, so it is of another history; \
                 restore into an empty bucket"
            ),
        }
    }
    if !found.is_empty() {
        losses.push("whatever was not archived, since the archive has later generations".into());
    }
    Ok(found)
}
