//! The worst case: each gate defines a new variable from two earlier ones, drawn from anywhere.
//!
//! Rows come in waves, sixteen to each doubling of the row number, and read only what earlier
//! waves made. That lets a wave's values be computed in parallel.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use rand::Rng;
use rayon::prelude::*;

use super::{Family, WitnessFile, full_size, stream};
use crate::{Gate, Result, circuit::Shape};

/// The address that row 0 defines, after the constant and two public inputs.
const FIRST_OUTPUT: u32 = 3;

pub struct Random {
    gates: u32,
    seed: u64,
}

impl Random {
    pub fn new(gates: u32, seed: u64) -> Self {
        Self { gates, seed }
    }
}

/// The length of the wave that has `row`. The wave starts at a multiple of it.
fn wave_rows(row: u32) -> u32 {
    1 << (row >> 4).max(1).ilog2()
}

impl Family for Random {
    fn shape(&self) -> Shape {
        Shape::generated(self.gates, FIRST_OUTPUT + self.gates)
    }

    fn gate(&self, row: u32) -> Gate {
        let mut rng = stream(self.seed, b"gate    ", row.into());
        let known = FIRST_OUTPUT + row - row % wave_rows(row);
        let mut earlier = || 1 + (rng.next_u64() % u64::from(known - 1)) as u32;
        let (a, b) = if row == 0 { (1, 2) } else { (earlier(), earlier()) };
        let selectors = std::array::from_fn(|_| full_size(&mut rng));
        Gate::defining(selectors, [a, b, FIRST_OUTPUT + row])
    }

    fn fill(&self, batch: u64, witness: &WitnessFile) -> Result<()> {
        let mut values = vec![Fr::ZERO; self.shape().witness_len as usize];
        let mut rng = stream(self.seed, b"public  ", batch);
        values[1..FIRST_OUTPUT as usize].fill_with(|| full_size(&mut rng));
        let mut start = 0;
        while start < self.gates {
            let (known, rest) = values.split_at_mut((FIRST_OUTPUT + start) as usize);
            let rows = wave_rows(start).min(self.gates - start);
            let wave = rest[..rows as usize].par_iter_mut().with_min_len(256);
            wave.enumerate().for_each(|(i, value)| {
                let gate = self.gate(start + i as u32);
                *value = gate.output(known[gate.cells[0] as usize], known[gate.cells[1] as usize]);
            });
            start += rows;
        }
        witness.write_all(1, &values[1..], |value| *value)
    }
}
