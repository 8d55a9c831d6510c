//! A run of gates as bytes.
//!
//! Real circuits use few distinct selectors and mostly read variables made just before. So a
//! selector is written in full once a block and by its number after that, and an address as its
//! distance from the last one in its column. All numbers are postcard's variable-length integers.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use serde::{Deserialize, Serialize};

use crate::{
    Gate,
    circom::{scalar_from_bytes, scalar_to_bytes},
    gate::MINUS_ONE,
};

/// The last block of a file may have fewer.
pub const BLOCK_GATES: usize = 1 << 12;
/// A byte for each selector and each cell.
pub const LEAST_GATE_BYTES: u64 = 8;

const COMMON_SELECTORS: [Fr; 3] = [Fr::ZERO, Fr::ONE, MINUS_ONE];

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    /// Numbered after the common ones.
    selectors: &'a [u8],
    /// Each gate's selector numbers, and address steps.
    gates: Vec<([u16; 5], [u64; 3])>,
    /// Empty, or for each gate the step from the source constraint of the gate before.
    sources: Vec<u32>,
}

/// Gates, and the R1CS constraints that the first `sources.len()` of them came from.
#[derive(Debug, Default, PartialEq)]
pub struct GateBlock {
    pub gates: Vec<Gate>,
    pub sources: Vec<u32>,
}

impl GateBlock {
    pub fn to_bytes(&self) -> Vec<u8> {
        let (mut numbers, mut selectors) = (HashMap::new(), Vec::new());
        let mut number = |selector: Fr| match COMMON_SELECTORS.iter().position(|s| *s == selector) {
            Some(number) => number as u16,
            None => {
                let next = (COMMON_SELECTORS.len() + numbers.len()) as u16;
                *numbers.entry(selector).or_insert_with(|| {
                    selectors.extend(scalar_to_bytes(selector));
                    next
                })
            }
        };
        let mut last = [0; 3];
        let mut pack = |gate: &Gate| {
            let steps = std::array::from_fn(|j| step_to(gate.cells[j], &mut last[j]));
            (gate.selectors.map(&mut number), steps)
        };
        let gates = self.gates.iter().map(&mut pack).collect();
        let before = std::iter::once(&0).chain(&self.sources);
        let sources = self.sources.iter().zip(before).map(|(s, b)| s.wrapping_sub(*b)).collect();
        let packed = Packed { selectors: &selectors, gates, sources };
        postcard::to_stdvec(&packed).expect("writing to memory cannot fail")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (packed, []) = postcard::take_from_bytes::<Packed>(bytes).ok()? else { return None };
        let (written, []) = packed.selectors.as_chunks() else { return None };
        let mut selectors = COMMON_SELECTORS.to_vec();
        for selector in written {
            selectors.push(scalar_from_bytes(selector)?);
        }
        let (mut gates, mut last) = (vec![Gate::default(); packed.gates.len()], [0; 3]);
        for (gate, (numbers, steps)) in gates.iter_mut().zip(packed.gates) {
            for (selector, number) in gate.selectors.iter_mut().zip(numbers) {
                *selector = *selectors.get(usize::from(number))?;
            }
            gate.cells = std::array::from_fn(|j| take_step(steps[j], &mut last[j]));
        }
        let mut sources = packed.sources;
        for i in 1..sources.len() {
            sources[i] = sources[i].wrapping_add(sources[i - 1]);
        }
        Some(Self { gates, sources })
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
    use shardproof_laws::proptest::{array::uniform, collection::vec, prelude::*};
    use shardproof_laws::values::scalar;

    use super::*;

    /// A writer may number the selectors in any order.
    #[test]
    fn blocks_round_trip() {
        let number = || prop_oneof![0..4u32, any::<u32>(), Just(1 << 31), Just(u32::MAX)];
        let gate = (uniform(scalar()), uniform(number()))
            .prop_map(|(selectors, cells)| Gate { selectors, cells });
        let blocks = (vec(gate, 0..12), vec(number(), 0..12))
            .prop_map(|(gates, sources)| GateBlock { gates, sources });
        Codec::new(GateBlock::to_bytes, GateBlock::from_bytes).round_trips(blocks);
    }
}
