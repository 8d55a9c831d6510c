//! A restore is provisional until the operator confirms it.
//!
//! It cannot be known whether the bucket's former owner is lost or only stopped. So until then the
//! restored deployment only adds to the bucket, under names that nobody else uses: it archives
//! nothing, and deletes nothing that was there before. The former owner can still take all back.

use std::sync::atomic::Ordering::Relaxed;

use super::Sealed;
use crate::{Blobs, Error};

/// Holds an empty blob for each restore that is not confirmed, named by the number of its mark.
pub const PROVISIONAL: &str = "provisional";

pub(super) async fn begin(blobs: &Blobs, mark: u64) -> Result<(), Error> {
    blobs.put(&format!("{PROVISIONAL}/{mark:020}"), "".into()).await
}

pub(super) async fn is_so(blobs: &Blobs) -> Result<bool, Error> {
    Ok(!blobs.list(PROVISIONAL).await?.is_empty())
}

/// Gives up the bucket's former owners for good. Returns whether there was anything to confirm.
pub async fn confirm_restore(blobs: &Blobs) -> Result<bool, Error> {
    let was_provisional = is_so(blobs).await?;
    blobs.delete_prefix(PROVISIONAL).await.map(|()| was_provisional)
}

impl Sealed {
    /// Whether a restore awaited its confirmation, when the bucket was last asked.
    pub fn is_provisional(&self) -> bool {
        self.is_provisional.load(Relaxed)
    }

    /// The same, as of now. A later restore ends the term, so a no is never asked about again.
    pub async fn is_still_provisional(&self) -> Result<bool, Error> {
        if self.is_provisional() && !is_so(&self.marks.blobs).await? {
            self.is_provisional.store(false, Relaxed);
        }
        Ok(self.is_provisional())
    }
}
