//! The helper column `h = Σ_j mult_j / (β + w_j + γ·addr_j)`, with one inverse for each variable
//! rather than each cell.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_kernels::{Kernel, Packed, Pass, invert_all};
use shardproof_verifier::{Fr, Wiring};

use crate::Shard;
use crate::multilinear::GRAIN;
use crate::shard::{Row, Variable};

/// `None` if a used cell has a zero denominator.
pub(crate) fn column(shard: &Shard, values: &[Fr], wiring: &Wiring) -> Option<Vec<Fr>> {
    // Position 0 stands for the unused cells, whose denominator does not matter.
    let mut inverses = values.to_vec();
    let pieces = shard.variables[1..].par_chunks(GRAIN).zip(inverses[1..].par_chunks_mut(GRAIN));
    pieces
        .all(|(variables, values)| Kernel::current().run(Invert { wiring, variables, values }))
        .then_some(())?;

    let mut column = vec![Fr::ZERO; shard.rows.len()];
    let pieces = shard.rows.par_chunks(GRAIN).zip(column.par_chunks_mut(GRAIN));
    pieces.for_each(|(rows, out)| Kernel::current().run(Sum { rows, inverses: &inverses, out }));
    Some(column)
}

/// Replaces each value by the inverse of its denominator, unless one is zero.
struct Invert<'a> {
    wiring: &'a Wiring,
    variables: &'a [Variable],
    values: &'a mut [Fr],
}

impl Pass for Invert<'_> {
    type Output = bool;

    #[inline(always)]
    fn run<P: Packed>(self) -> bool {
        let (beta, gamma) = (P::splat(self.wiring.beta), P::splat(self.wiring.gamma));
        let mut denominators = Vec::with_capacity(self.values.len().div_ceil(P::LANES));
        for (variables, values) in self.variables.chunks(P::LANES).zip(self.values.chunks(P::LANES))
        {
            // Spare lanes repeat the last variable, so that they are zero only if it is.
            let last = values.len() - 1;
            let address = P::from_integers(|lane| variables[lane.min(last)].address.into());
            denominators.push(beta + P::gather(|lane| &values[lane.min(last)]) + gamma * address);
        }
        let inverted = invert_all(&mut denominators);
        for (inverse, out) in denominators.into_iter().zip(self.values.chunks_mut(P::LANES)) {
            inverse.store(out);
        }
        inverted
    }
}

struct Sum<'a> {
    rows: &'a [Row],
    inverses: &'a [Fr],
    out: &'a mut [Fr],
}

impl Pass for Sum<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        for (rows, out) in self.rows.chunks(P::LANES).zip(self.out.chunks_mut(P::LANES)) {
            let (row, mut sum) = (|lane: usize| rows.get(lane).unwrap_or(&Row::UNUSED), P::zero());
            for j in 0..3 {
                let inverse = P::gather(|lane| &self.inverses[row(lane).cells[j] as usize]);
                sum += inverse * P::from_integers(|lane| row(lane).mults[j].into());
            }
            sum.store(out);
        }
    }
}
