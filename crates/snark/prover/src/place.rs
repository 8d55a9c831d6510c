//! Where a chunk lies in the array of rows.

use serde::{Deserialize, Serialize};
use shardproof_verifier::MAX_LOG_ROWS;

/// Chunk number `chunk` of an array of `2^log_rows` rows that is cut into chunks of `2^log_chunk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The padded circuit has `2^log_rows` rows.
    pub log_rows: u8,
    /// A chunk has `2^log_chunk` rows.
    pub log_chunk: u8,
    /// Counted from 0.
    pub chunk: u32,
}

impl Place {
    /// Whether the array has such a chunk. A place comes with a request, so it may not.
    pub fn exists(&self) -> bool {
        self.log_rows <= MAX_LOG_ROWS
            && self.log_chunk <= self.log_rows
            && u64::from(self.chunk) >> (self.log_rows - self.log_chunk) == 0
    }

    /// The number of the chunk's first row in the whole array.
    pub fn first_row(&self) -> u64 {
        u64::from(self.chunk).unbounded_shl(self.log_chunk.into())
    }
}
