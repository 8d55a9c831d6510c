//! Where a chunk lies in the array of rows.

use shardproof_verifier::encoding::Reader;
use shardproof_verifier::{DecodeError, MAX_LOG_ENTRIES, MAX_LOG_LANES, MAX_LOG_ROWS};

use crate::commitment::stride;

/// One chunk of a proof. The circuit is cut into *ranges* of `2^log_chunk` rows, and a chunk is one
/// range in every lane of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    /// The padded circuit has `2^log_rows` rows.
    pub log_rows: u8,
    /// A range has `2^log_chunk` rows.
    pub log_chunk: u8,
    /// Counted from 0, through the ranges of one group after another.
    pub chunk: u32,
    /// There is one exactly if the key has several slots.
    pub stack: Option<Stack>,
}

/// What a chunk must know of its key's slots, and of those that its proof uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stack {
    /// The key has `2^log_slots` slots.
    pub log_slots: u8,
    /// A group has `2^log_lanes` slots.
    pub log_lanes: u8,
    /// The proof has at most `2^log_groups` groups.
    pub log_groups: u8,
    /// The ranges that hold gates, which is how many chunks each group has.
    pub ranges: u32,
}

impl Place {
    /// Whether the array has such a chunk. A place comes with a request, so it may not.
    pub fn exists(&self) -> bool {
        let is_cut = self.log_rows <= MAX_LOG_ROWS && self.log_chunk <= self.log_rows;
        let all_ranges = || 1u64 << (self.log_rows - self.log_chunk);
        is_cut
            && match self.stack {
                None => u64::from(self.chunk) < all_ranges(),
                Some(Stack { log_slots, log_lanes, log_groups, ranges }) => {
                    log_slots > 0
                        && self.log_entries() <= MAX_LOG_ENTRIES
                        && stride(self.log_entries()) <= self.log_rows
                        && log_lanes <= MAX_LOG_LANES
                        && log_lanes.saturating_add(log_groups) <= log_slots
                        && (1..=all_ranges()).contains(&ranges.into())
                        && self.group() >> log_groups == 0
                }
            }
    }

    /// The number of its range, and so of its shard and of its slice of each witness.
    pub fn range(&self) -> u32 {
        self.stack.and_then(|stack| self.chunk.checked_rem(stack.ranges)).unwrap_or(self.chunk)
    }

    /// The number of its group.
    pub fn group(&self) -> u32 {
        self.stack.and_then(|stack| self.chunk.checked_div(stack.ranges)).unwrap_or(0)
    }

    /// It has `2^log_lanes` lanes.
    pub fn log_lanes(&self) -> u8 {
        self.stack.map_or(0, |stack| stack.log_lanes)
    }

    /// The slots of its lanes, at a place that exists.
    pub fn slots(&self) -> std::ops::Range<u32> {
        self.group() << self.log_lanes()..(self.group() + 1) << self.log_lanes()
    }

    /// The number of its first row in the circuit.
    pub fn first_row(&self) -> u64 {
        u64::from(self.range()).unbounded_shl(self.log_chunk.into())
    }

    /// A place at which the same bytes are the same [`Basis`](crate::Basis), whatever the size of the batch.
    pub fn of_basis(&self) -> Self {
        let stack = self.stack.map(|stack| Stack { log_groups: 0, ..stack });
        if self.exists() { Self { chunk: self.range(), stack, ..*self } } else { *self }
    }

    /// The variables of the columns that its key commits to.
    pub(crate) fn log_entries(&self) -> u8 {
        self.log_rows.saturating_add(self.stack.map_or(0, |stack| stack.log_slots))
    }

    /// Its own variables in the sum-check: those of its lanes, and then those of its rows.
    pub(crate) fn variables(&self) -> usize {
        usize::from(self.log_lanes()) + usize::from(self.log_chunk)
    }

    /// The rounds of its proof that follow those over lanes.
    pub(crate) fn later_rounds(&self) -> usize {
        usize::from(self.log_rows) + self.stack.map_or(0, |stack| stack.log_groups.into())
    }

    /// The values of the sum-check's variables after its own, as the bits of a number.
    pub(crate) fn corner(&self) -> u64 {
        u64::from(self.range()) | u64::from(self.group()) << (self.log_rows - self.log_chunk)
    }
}

impl Stack {
    /// Appends its seven bytes.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend([self.log_slots, self.log_lanes, self.log_groups]);
        out.extend(self.ranges.to_be_bytes());
    }

    /// Accepts any seven bytes.
    pub fn read(from: &mut Reader) -> Result<Self, DecodeError> {
        let [log_slots, log_lanes, log_groups] = from.bytes()?;
        Ok(Self { log_slots, log_lanes, log_groups, ranges: u32::from_be_bytes(from.bytes()?) })
    }
}
