//! Values that may be too large for a record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_accountable::{Body, Record};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_writes::copy_key;

use super::encode;
use crate::keys;

/// A value rides in its metadata record up to this size, which saves a trip to the blob store. A
/// tenant can have a thousand such records, and every checkpoint in the bucket holds them all.
const INLINE_BYTES: usize = 8 << 10;
/// The most for a barrier's replies, however many they are.
pub(super) const INLINE_ENTRY_BYTES: usize = 96 << 10;
/// About what a record keeps of each reply that is in a blob: its signer, digests and signature.
const SIGNATURE_BYTES: usize = 150;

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
        Self::name_within(INLINE_BYTES, folder, value)
    }

    /// The same for the body of a run's record. A blob is written once, and a record about three times
    /// in marks. But the signatures stay in the record, so a blob saves nothing if the answers are short.
    pub fn name_body(run: Id, record: &Record) -> (Self, Option<(String, Bytes)>) {
        let most = match &record.body {
            Some(Body::Replies(replies)) => INLINE_BYTES + 2 * SIGNATURE_BYTES * replies.len(),
            _ => INLINE_ENTRY_BYTES,
        };
        Self::name_within(most.min(INLINE_ENTRY_BYTES), &keys::journal(run), &record.body)
    }

    fn name_within(
        most: usize,
        folder: &str,
        value: &impl Serialize,
    ) -> (Self, Option<(String, Bytes)>) {
        let bytes = Bytes::from(encode(value));
        if bytes.len() <= most {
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

    /// If it is a proof in the folder of a batch, that batch.
    pub fn keeper(&self) -> Option<u64> {
        if let Self::Blob { key, .. } = self { keys::parse_proof(key) } else { None }
    }

    /// Whether the record that held it could not be read.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Lost(_))
    }
}
