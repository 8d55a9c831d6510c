//! Multilinear polynomials as their values on the cube, the lowest variable in the lowest bit of
//! the index. A list that is shorter than the cube continues with zeros: padding is never stored.

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::Fr;

/// The fewest items worth handing to another thread.
pub(crate) const GRAIN: usize = 1024;

/// `eq(point, index)`, reading `index` as a corner of the cube.
pub(crate) fn eq_at(point: &[Fr], index: u64) -> Fr {
    let factor = |(bit, &x): (usize, &Fr)| if index >> bit & 1 == 1 { x } else { Fr::ONE - x };
    point.iter().enumerate().map(factor).product()
}

/// `scale·eq(point, i)` for each `i < length`, at a cost that follows `length`.
pub(crate) fn eq_table(point: &[Fr], scale: Fr, length: usize) -> Vec<Fr> {
    let (varying, zero) = point.split_at(length.next_power_of_two().ilog2() as usize);
    let mut table = vec![scale * eq_at(zero, 0)];
    for x in varying {
        let upper: Vec<Fr> = table.iter().map(|value| *value * x).collect();
        table.iter_mut().zip(&upper).for_each(|(value, upper)| *value -= upper);
        table.extend(upper);
    }
    table.truncate(length);
    table
}

/// Binds the lowest variable to `r`. Also gives the slopes along it.
pub(crate) fn fold(values: &[Fr], r: Fr) -> (Vec<Fr>, Vec<Fr>) {
    let zeros = || vec![Fr::ZERO; values.len().div_ceil(2)];
    let (mut folded, mut slopes) = (zeros(), zeros());
    (values.par_chunks(2 * GRAIN), folded.par_chunks_mut(GRAIN), slopes.par_chunks_mut(GRAIN))
        .into_par_iter()
        .for_each(|(values, folded, slopes)| {
            Kernel::current().run(Fold { values, r, folded, slopes })
        });
    (folded, slopes)
}

struct Fold<'a> {
    values: &'a [Fr],
    r: Fr,
    folded: &'a mut [Fr],
    slopes: &'a mut [Fr],
}

impl Pass for Fold<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        let r = P::splat(self.r);
        let outputs = self.folded.chunks_mut(P::LANES).zip(self.slopes.chunks_mut(P::LANES));
        for (pairs, (folded, slopes)) in self.values.chunks(2 * P::LANES).zip(outputs) {
            let [low, high] = P::load_interleaved(pairs);
            let slope = high - low;
            slope.store(slopes);
            (low + r * slope).store(folded);
        }
    }
}

/// Binds the lowest variables to `point`.
pub(crate) fn bind(values: Vec<Fr>, point: &[Fr]) -> Vec<Fr> {
    point.iter().fold(values, |values, &r| fold(&values, r).0)
}
