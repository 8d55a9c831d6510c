//! Multilinear polynomials as their values on the cube, the lowest variable in the lowest bit of
//! the index. A list that is shorter than the cube continues with zeros: padding is never stored.

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::{Fr, G1Affine};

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

fn slope(pair: &[Fr]) -> Fr {
    *pair.get(1).unwrap_or(&Fr::ZERO) - pair[0]
}

/// Binds the lowest variable to `r`.
pub(crate) fn fold(values: &[Fr], r: Fr) -> Vec<Fr> {
    values.par_chunks(2).with_min_len(GRAIN).map(|pair| pair[0] + slope(pair) * r).collect()
}

/// Binds the lowest variables to `point`.
pub(crate) fn bind(values: Vec<Fr>, point: &[Fr]) -> Vec<Fr> {
    point.iter().fold(values, |values, &r| fold(&values, r))
}

/// Commitments to the `q_i` of `f − f(point) = Σ (X_i − point_i)·q_i`. Quotient `i` is the slope
/// along variable `i` once the earlier ones are bound, and `bases[i]` is its basis.
pub(crate) fn quotients(mut values: Vec<Fr>, point: &[Fr], bases: &[Bases]) -> Vec<G1Affine> {
    let mut slopes: Vec<Vec<Fr>> = Vec::new();
    for &r in point {
        slopes.push(values.chunks(2).map(slope).collect());
        values = fold(&values, r);
    }
    let commit = |(slopes, bases): (&Vec<Fr>, &Bases)| bases.msm(slopes);
    CurveGroup::normalize_batch(&slopes.par_iter().zip(bases).map(commit).collect::<Vec<_>>())
}
