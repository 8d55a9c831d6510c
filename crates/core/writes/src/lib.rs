//! What the leader's state machines and the stores agree on: writes, their limits, and the forms of
//! keys. It has no I/O, so that the state machines can name them without depending on a store.

use std::{fmt::Display, ops::Range};

/// The most writes in one commit. etcd allows 128 operations, and the term itself may take two.
pub const STORE_WRITES: usize = 126;
/// The most [`Write::bytes`] in one commit. etcd allows 1.5 MiB, with framing and key prefixes.
pub const STORE_COMMIT_BYTES: usize = 1 << 20;

/// The most writes in one commit. Each is made twice, as is the head's.
pub const MAX_WRITES: usize = (STORE_WRITES - 2) / 2;
/// The most [`Write::bytes`] in one commit, with room for the copies and the envelopes.
pub const MAX_COMMIT_BYTES: usize = STORE_COMMIT_BYTES / 2 - (16 << 10);
/// This record appears when the others were taken from a mark. They may then lack commits that no
/// client was told of. Whoever has made up for that deletes it.
pub const REBUILT: &str = "rebuilt";
/// Ends the key of a blob's second copy.
pub const COPY_SUFFIX: &str = ".copy";

/// One change in a commit.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Write {
    /// Sets a key's value.
    Put(String, Vec<u8>),
    /// Removes a key, if it is there.
    Delete(String),
}

impl Write {
    /// The key that it changes.
    pub fn key(&self) -> &str {
        let (Self::Put(key, _) | Self::Delete(key)) = self;
        key
    }

    /// What this write counts towards the size of a commit.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Put(key, value) => key.len() + value.len(),
            Self::Delete(key) => key.len(),
        }
    }
}

/// In the key of a pack, it follows the folder of its witness.
pub const PACK_INFIX: &str = "/pack-";

/// The key of a range of a blob. It can be read, and not written or listed.
pub fn part_key(blob: &str, range: Range<u64>) -> String {
    format!("{blob}@{}-{}", range.start, range.end)
}

/// The blob that a key names, and the range if it is a [`part_key`].
pub fn split_key(key: &str) -> (&str, Option<Range<u64>>) {
    let split = || {
        let (blob, range) = key.rsplit_once('@')?;
        let (start, end) = range.split_once('-')?;
        Some((blob, Some(start.parse().ok()?..end.parse().ok()?)))
    };
    split().unwrap_or((key, None))
}

/// Where the second copy of a blob is.
pub fn copy_key(key: &str) -> String {
    format!("{key}{COPY_SUFFIX}")
}

/// Why a call to a store did not succeed.
pub trait StoreFailure: Display {
    /// Whether a blob is missing or damaged. Only writing it again helps.
    fn is_loss(&self) -> bool;
}
