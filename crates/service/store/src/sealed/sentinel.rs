//! Two blobs that are never deleted, so that a bucket which lacks both is known to have been emptied.
//!
//! The marks cannot show that. A tool that deletes what it has listed spares those written since.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::DurableLog;
use super::past::MarkHistory;
use crate::{Blobs, Error};

/// Their folder.
pub(super) const ANCHORS: &str = "anchors";
const KEYS: [&str; 2] = ["anchors/first", "anchors/second"];
const CHECK_EVERY: Duration = Duration::from_secs(5);

/// Writes any that is missing. Returns whether the bucket then has one.
pub(super) async fn cast(blobs: &Blobs) -> Result<bool, Error> {
    let listed = blobs.list(ANCHORS).await?;
    let mut has_any = !listed.is_empty();
    for key in KEYS.into_iter().filter(|&key| !listed.iter().any(|it| it == key)) {
        // A full bucket must not keep a term from beginning.
        has_any |= blobs.put(key, key.into()).await.is_ok();
    }
    Ok(has_any)
}

/// Whether the bucket had them in this past, and has lost them.
pub(super) async fn are_lost(blobs: &Blobs, past: &MarkHistory) -> Result<bool, Error> {
    Ok(past.later.has_sentinel
        && blobs.fail_fast().allow_missing().size(KEYS[0]).await.is_err()
        && blobs.list(ANCHORS).await?.is_empty())
}

pub(super) fn emptied() -> Error {
    Error::Refused(
        "the bucket has been emptied or put back; give the latest one, or, if that is lost, run \
         `shardproof restore`"
            .into(),
    )
}

impl DurableLog {
    pub(super) async fn watch_sentinels(&self) -> Result<Infallible, Error> {
        if !self.past.later.has_sentinel {
            return std::future::pending().await;
        }
        loop {
            sleep(CHECK_EVERY).await;
            if are_lost(&self.marks.blobs, &self.past).await == Ok(true) {
                return Err(emptied());
            }
        }
    }
}
