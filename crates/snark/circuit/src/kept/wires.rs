//! The values that one run of constraints reads, as they are [held](held_as).
//!
//! A component reads its own wires, and a few stretches of earlier ones many times each. So wires
//! are copied a page at a time, when they are first read.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInt};
use shardproof_kernels::MAX_LANES;

use super::held_as;
use crate::{Result, Witness};

pub(super) const HELD_ONE: Fr = Fr::new_unchecked(BigInt::one());
const PAGE_WIRES: u32 = 32;
/// Pages reach so far down from the run's last wire. Each use of an earlier one reads it again.
const PAGES: u32 = 1 << 13;
/// That is the place of the constant, so no page has it.
const UNREAD: u32 = 0;

pub(super) struct Wires<'a> {
    witness: &'a Witness,
    last: u32,
    /// The place of each page's highest wire, from the last page down.
    pages: Vec<u32>,
    /// One, zero, a spare place for each lane, and the pages.
    pub values: Vec<Fr>,
}

impl<'a> Wires<'a> {
    /// The place of zero.
    pub const ZERO: usize = 1;

    /// No wire beyond the `last` may be asked for.
    pub fn new(witness: &'a Witness, last: u32, constraints: usize) -> Self {
        let mut values = Vec::with_capacity((2 * constraints).min((PAGES * PAGE_WIRES) as usize));
        values.push(HELD_ONE);
        values.resize(2 + MAX_LANES, Fr::ZERO);
        let pages = vec![UNREAD; PAGES.min(last.div_ceil(PAGE_WIRES)) as usize];
        Self { witness, last, pages, values }
    }

    /// Where the wire is among the values, until this `lane` asks for another.
    #[inline(always)]
    pub fn place(&mut self, wire: u32, lane: usize) -> Result<usize> {
        let below = self.last - wire;
        match self.pages.get((below / PAGE_WIRES) as usize) {
            _ if wire == 0 => Ok(0),
            None | Some(&UNREAD) => self.read(wire, lane),
            Some(top) => Ok((top - below % PAGE_WIRES) as usize),
        }
    }

    #[cold]
    fn read(&mut self, wire: u32, lane: usize) -> Result<usize> {
        let below = self.last - wire;
        let Some(top) = self.pages.get_mut((below / PAGE_WIRES) as usize) else {
            self.values[2 + lane] = self.witness.reader(held_as)(wire)?;
            return Ok(2 + lane);
        };
        let highest = wire + below % PAGE_WIRES;
        self.witness
            .append_held(highest.saturating_sub(PAGE_WIRES - 1)..=highest, &mut self.values)?;
        *top = self.values.len() as u32 - 1;
        Ok((*top - below % PAGE_WIRES) as usize)
    }
}
