//! Values that may be too large for a record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_writes::copy_key;

use super::encode;
use crate::keys;

/// A value rides in its metadata record up to this size, which saves a trip to the blob store. A
/// tenant can have a thousand such records, and every checkpoint in the bucket holds them all.
const INLINE_BYTES: usize = 8 << 10;
/// The same for the entry of a journal, which challenges wait for, and which soon goes.
pub(super) const INLINE_ENTRY_BYTES: usize = 96 << 10;

/// A value of any size, as a record holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stored {
    /// It is small, and lies in the record.
    Inline(Bytes),
    /// It lies in the blob store.
    Blob {
        /// Where.
        key: String,
        /// What its bytes must hash to.
        digest: Digest,
    },
    /// Stands for the record under this key, which cannot be read.
    Lost(String),
}

/// Where a blob's second copy is. A journal can be made again, and has none.
pub fn copy_of(key: &str) -> Option<String> {
    (!key.starts_with(keys::JOURNALS)).then(|| copy_key(key))
}

impl Stored {
    /// Names a value without storing it. If it is large, its blob is returned too.
    pub fn name(folder: &str, value: &impl Serialize) -> (Self, Option<(String, Bytes)>) {
        let bytes = Bytes::from(encode(value));
        let is_entry = folder.starts_with(keys::JOURNALS);
        if bytes.len() <= if is_entry { INLINE_ENTRY_BYTES } else { INLINE_BYTES } {
            return (Self::Inline(bytes), None);
        }
        let digest = Digest::of(&bytes);
        let key = format!("{folder}/{digest}");
        (Self::Blob { key: key.clone(), digest }, Some((key, bytes)))
    }

    /// The keys of its copies in the blob store.
    pub fn blobs(&self) -> Vec<String> {
        let Self::Blob { key, .. } = self else { return Vec::new() };
        [key.clone()].into_iter().chain(copy_of(key)).collect()
    }

    /// Whether the record that held it could not be read.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Lost(_))
    }
}
