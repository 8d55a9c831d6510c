//! Blobs whose loss an operator has accepted. No reader waits for one to come back.

use bytes::Bytes;

use super::{Blobs, copies};
use crate::Error;

/// Has a folder with a note under the name of each such blob, in a backup too.
pub const GIVEN_UP: &str = "given-up";

impl Blobs {
    /// Whether this blob, or the one that it is a copy of, has a note. For a folder, whether any blob in
    /// it has. False if the store does not say.
    #[crate::boxed]
    pub async fn is_given_up(&self, key: &str) -> bool {
        let first = key.trim_end_matches(copies::SUFFIX).replacen("archive/copy/", "archive/", 1);
        self.list(&format!("{GIVEN_UP}/{first}")).await.is_ok_and(|notes| !notes.is_empty())
    }

    /// Ends the note of a blob that has been stored again, if it has one. Its next loss is a new one.
    pub async fn has_come_back(&self, key: &str) -> Result<(), Error> {
        self.delete_prefix(&format!("{GIVEN_UP}/{key}")).await
    }

    /// Like [`Self::put`], for a blob that was lost, and may have been given up.
    pub async fn put_back(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        self.put(key, bytes).await?;
        self.has_come_back(key).await
    }
}
