//! A run of rows as bytes.
//!
//! Real circuits use few distinct fixed values and mostly read variables made just before. So a
//! fixed value is written in full once a block and by its number after that, and an address as its
//! distance from the last one in its column. All numbers are postcard's variable-length integers.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use serde::{Deserialize, Serialize};

use crate::{
    KeptConstraints, Rows, Width,
    circom::{scalar_from_bytes, scalar_to_bytes},
    gate::MINUS_ONE,
};

/// The last block of a file may have fewer.
pub const BLOCK_ROWS: usize = 1 << 12;

const COMMON_VALUES: [Fr; 3] = [Fr::ZERO, Fr::ONE, MINUS_ONE];

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    /// Numbered after the common ones.
    values: &'a [u8],
    /// The number of each fixed value, row after row.
    fixed: Vec<u32>,
    /// The step to each cell's address, row after row.
    cells: Vec<u64>,
    /// The step to each source constraint from the one before.
    sources: Vec<u32>,
}

/// Rows, and for the first few of them the R1CS constraint that each of their gates came from.
#[derive(Debug, PartialEq)]
pub struct RowBlock {
    pub rows: Rows,
    pub sources: Vec<u32>,
    /// They count as its last row's.
    pub kept: Vec<KeptConstraints>,
}

impl RowBlock {
    pub fn new(width: Width) -> Self {
        Self { rows: Rows::with_capacity(width, BLOCK_ROWS), sources: Vec::new(), kept: Vec::new() }
    }

    /// A byte for each fixed value and each cell.
    pub fn least_row_bytes(width: Width) -> u64 {
        (width.fixed + width.cells) as u64
    }

    /// More than the longest honest block, in which every fixed value is new.
    pub fn most_bytes(width: Width) -> u64 {
        (BLOCK_ROWS * (40 * width.fixed + 8 * width.cells + 8)) as u64
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let (mut numbers, mut values) = (HashMap::new(), Vec::new());
        let number = |value: &Fr| match COMMON_VALUES.iter().position(|common| common == value) {
            Some(number) => number as u32,
            None => {
                let next = (COMMON_VALUES.len() + numbers.len()) as u32;
                *numbers.entry(*value).or_insert_with(|| {
                    values.extend(scalar_to_bytes(*value));
                    next
                })
            }
        };
        let fixed = self.rows.fixed().iter().map(number).collect();
        let mut last = vec![0; self.rows.width().cells];
        let cells = self.rows.cells().iter().zip((0..last.len()).cycle());
        let cells = cells.map(|(&address, column)| step_to(address, &mut last[column])).collect();
        let before = std::iter::once(&0).chain(&self.sources);
        let sources = self.sources.iter().zip(before).map(|(s, b)| s.wrapping_sub(*b)).collect();
        let packed = Packed { values: &values, fixed, cells, sources };
        let mut bytes = postcard::to_stdvec(&packed).expect("writing to memory cannot fail");
        KeptConstraints::write_all(&self.kept, &mut bytes);
        bytes
    }

    /// `None` unless the bytes hold exactly `len` rows of that width.
    pub fn from_bytes(bytes: &[u8], width: Width, len: usize) -> Option<Self> {
        let (packed, rest) = postcard::take_from_bytes::<Packed>(bytes).ok()?;
        let kept =
            KeptConstraints::read_all(rest).filter(|it| KeptConstraints::fit_a_block(it.iter()))?;
        let (written, []) = packed.values.as_chunks() else { return None };
        if (packed.fixed.len(), packed.cells.len()) != (len * width.fixed, len * width.cells) {
            return None;
        }
        let mut values = COMMON_VALUES.to_vec();
        for value in written {
            values.push(scalar_from_bytes(value)?);
        }
        let mut fixed = Vec::with_capacity(packed.fixed.len());
        for number in packed.fixed {
            fixed.push(*values.get(number as usize)?);
        }
        let mut last = vec![0; width.cells];
        let steps = packed.cells.iter().zip((0..width.cells).cycle());
        let cells = steps.map(|(&step, column)| take_step(step, &mut last[column])).collect();
        let mut sources = packed.sources;
        for i in 1..sources.len() {
            sources[i] = sources[i].wrapping_add(sources[i - 1]);
        }
        Some(Self { rows: Rows::from_parts(width, len, fixed, cells), sources, kept })
    }
}

/// Zero for an unused cell; otherwise one more than the distance, with its sign as the low bit.
fn step_to(address: u32, last: &mut u32) -> u64 {
    if address == 0 {
        return 0;
    }
    let distance = address.wrapping_sub(std::mem::replace(last, address)) as i32;
    1 + u64::from(((distance << 1) ^ (distance >> 31)) as u32)
}

fn take_step(step: u64, last: &mut u32) -> u32 {
    if step == 0 {
        return 0;
    }
    let folded = (step - 1) as u32;
    *last = last.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg());
    *last
}

#[cfg(test)]
mod tests {
    use shardproof_laws::Codec;
    use shardproof_laws::proptest::{collection::vec, prelude::*};
    use shardproof_laws::values::scalar;

    use super::*;

    /// A writer may number the fixed values in any order.
    #[test]
    fn blocks_round_trip() {
        for (fixed, cells, len) in [(5, 3, 7), (1, 9, 2), (3, 1, 0)] {
            let width = Width { fixed, cells };
            let number = || prop_oneof![0..4u32, any::<u32>(), Just(1 << 31), Just(u32::MAX)];
            let parts = (vec(scalar(), len * fixed), vec(number(), len * cells));
            let blocks =
                (parts, vec(number(), 0..12)).prop_map(|((fixed, cells), sources)| RowBlock {
                    rows: Rows::from_parts(width, len, fixed, cells),
                    sources,
                    kept: Vec::new(),
                });
            Codec::new(RowBlock::to_bytes, |bytes| RowBlock::from_bytes(bytes, width, len))
                .round_trips(blocks);
        }
    }
}
