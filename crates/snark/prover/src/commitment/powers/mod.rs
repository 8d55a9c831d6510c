//! The opening over powers of tau, whose equations are in the verifier's module of the same name.
//!
//! Rows come in blocks of `2^stride`. Offset `j` of block `i` has the point `τ^(i + b·j)·G`, so
//! dividing by `X^b − ξ` divides each block by `Y − ξ`, and nothing is carried between chunks.
//! A chunk that is smaller than a block has all its points, and treats its other rows as zeros.

mod chunk;
mod combiner;
mod finish;
mod polynomial;
mod setup;

pub(super) use chunk::{divide, fold, hold_together};
pub(super) use combiner::{Dividing, Folding};
pub use setup::{PowersSetup, PowersWriter};

use crate::Place;

/// Where a chunk lies among the blocks.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub stride: u8,
    place: Place,
}

/// A chunk sends one block's worth of scalars, and then one for each of its blocks, and the
/// combiner commits to one for every block. This balances them for chunks of up to 2^20 rows.
pub fn stride(log_rows: u8) -> u8 {
    log_rows.div_ceil(2).min(if log_rows < 27 { 9 } else { 10 })
}

/// How many consecutive powers the combiner commits with.
pub(crate) fn combiner_powers(log_rows: u8) -> usize {
    1 << stride(log_rows).max(log_rows - stride(log_rows))
}

impl Layout {
    pub fn of(place: Place) -> Self {
        Self { stride: stride(place.log_entries()), place }
    }

    /// The chunk has `2^log_width` rows in each of its blocks.
    pub fn log_width(&self) -> u8 {
        self.place.log_chunk.min(self.stride)
    }

    /// It has `2^log_blocks` blocks in each lane.
    pub fn log_blocks(&self) -> u8 {
        self.place.log_chunk.saturating_sub(self.stride)
    }

    /// The numbers of its blocks in the whole array, for each lane.
    pub fn lanes(self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.place.slots().map(move |slot| {
            let first =
                self.first_block() + ((slot as usize) << (self.place.log_rows - self.stride));
            first..first + (1 << self.log_blocks())
        })
    }

    /// Counted within a slot.
    pub fn first_block(&self) -> usize {
        (self.place.first_row() >> self.stride) as usize
    }

    /// Where its rows start in a block.
    pub fn offset(&self) -> usize {
        self.place.first_row() as usize % (1 << self.stride)
    }
}
