//! Where a witness is sliced, and how it travels. `journal/witness-path.md` compares the ways.

use std::{fmt, str::FromStr};

/// Shards that are fetched in a moment, and so are not worth avoiding.
const FEW_SHARD_BYTES: u64 = 32 << 20;

/// Who cuts a witness into slices, and how they reach the blob store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Slicing {
    /// `Coordinator` while the missing shards are longer than the witness, and then `Client`.
    #[default]
    Auto,
    /// Here, with slices sent through the coordinator.
    Client,
    /// Here, with slices sent straight to the blob store if it can be reached. The leader copies them there.
    Direct,
    /// In the coordinator, which is sent the .wtns file as it is.
    Coordinator,
}

impl Slicing {
    /// Every way but [`Self::Auto`].
    pub const ALL: [Self; 3] = [Self::Client, Self::Direct, Self::Coordinator];

    /// Whether sending the witness as it is beats waiting for shards to slice it with.
    pub(crate) fn is_plain_quicker(witness_bytes: u64, missing_shard_bytes: u64) -> bool {
        missing_shard_bytes > witness_bytes.max(FEW_SHARD_BYTES)
    }
}

impl fmt::Display for Slicing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Slicing {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().chain([Self::Auto]).find(|way| way.to_string() == text);
        named.ok_or("one of auto, client, direct and coordinator is expected")
    }
}
