//! Running a shard's gates over its variables' values, to derive some and check the rest.

use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};
use shardproof_verifier::Fr;

use crate::Shard;
use crate::shard::{MINUS_ONE, Row};

/// Goes through the rows. One that derives a variable whose position is `unknown` computes it, and
/// any other must hold. The error is the first that does not, numbered in the whole array.
pub(crate) fn run(
    shard: &Shard,
    values: &mut [Fr],
    unknown: impl Fn(usize) -> bool,
) -> Result<(), u64> {
    let computes = |row: &Row| row.derives && unknown(row.cells[2] as usize);
    let failed = Kernel::current().run(RunGates { shard, values, computes });
    failed.map_or(Ok(()), |index| Err(shard.first_row.saturating_add(index as u64)))
}

struct RunGates<'a, F> {
    shard: &'a Shard,
    values: &'a mut [Fr],
    computes: F,
}

impl<F: Fn(&Row) -> bool> Pass for RunGates<'_, F> {
    type Output = Option<usize>;

    #[inline(always)]
    fn run<P: Packed>(mut self) -> Option<usize> {
        for (group, rows) in self.shard.rows.chunks(P::LANES).enumerate() {
            let fills_a_vector = P::LANES > 1 && rows.len() == P::LANES;
            let failed = if fills_a_vector && self.independent(rows) {
                self.at_once::<P>(rows)
            } else {
                self.in_turn(rows)
            };
            if let Some(lane) = failed {
                return Some(group * P::LANES + lane);
            }
        }
        None
    }
}

impl<F: Fn(&Row) -> bool> RunGates<'_, F> {
    /// True only if none of the rows reads what another computes. Variables are mostly numbered in
    /// the order in which they are defined, so it is enough to compare positions.
    #[inline(always)]
    fn independent(&self, rows: &[Row]) -> bool {
        let (mut last_read, mut first_computed) = (0, u32::MAX);
        for row @ &Row { cells: [a, b, c], .. } in rows {
            let computes = (self.computes)(row);
            last_read = last_read.max(a).max(b).max(if computes { 0 } else { c });
            first_computed = first_computed.min(if computes { c } else { u32::MAX });
        }
        last_read < first_computed
    }

    #[inline(always)]
    fn at_once<P: Packed>(&mut self, rows: &[Row]) -> Option<usize> {
        let (mut selectors, mut cells) = ([P::zero(); 5], [P::zero(); 3]);
        for (k, selector) in selectors.iter_mut().enumerate() {
            *selector = P::gather(|lane| &self.shard.selectors[rows[lane].kind as usize][k]);
        }
        for (j, cell) in cells.iter_mut().enumerate() {
            *cell = P::gather(|lane| &self.values[rows[lane].cells[j] as usize]);
        }
        let ([ql, qr, qo, qm, qc], [a, b, c]) = (selectors, cells);
        let (output, mut outputs) = ((ql + qm * b) * a + qr * b + qc, [Fr::ZERO; MAX_LANES]);
        let holding = (output + qo * c).zeros();
        output.store(&mut outputs);
        for (lane, row) in rows.iter().enumerate() {
            if (self.computes)(row) {
                self.values[row.cells[2] as usize] = outputs[lane];
            } else if holding >> lane & 1 == 0 {
                return Some(lane);
            }
        }
        None
    }

    fn in_turn(&mut self, rows: &[Row]) -> Option<usize> {
        rows.iter().position(|row| {
            let (output, c) = (output(self.shard, row, self.values), row.cells[2] as usize);
            if (self.computes)(row) {
                self.values[c] = output;
                return false;
            }
            output + times(&self.shard.selectors[row.kind as usize][2], &self.values[c]) != Fr::ZERO
        })
    }
}

/// `ql·a + qr·b + qm·a·b + qc`.
pub(crate) fn output(shard: &Shard, row: &Row, values: &[Fr]) -> Fr {
    let [ql, qr, _, qm, qc] = &shard.selectors[row.kind as usize];
    let (a, b) = (&values[row.cells[0] as usize], &values[row.cells[1] as usize]);
    times(&(times(qm, b) + ql), a) + times(qr, b) + qc
}

/// Most selectors are 0, 1 or -1, and a comparison costs less than a multiplication.
#[inline(always)]
fn times(selector: &Fr, value: &Fr) -> Fr {
    match *selector {
        selector if selector == Fr::ZERO => Fr::ZERO,
        selector if selector == Fr::ONE => *value,
        selector if selector == MINUS_ONE => -*value,
        selector => selector * value,
    }
}
