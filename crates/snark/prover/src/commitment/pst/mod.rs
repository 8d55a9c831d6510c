//! Multilinear KZG (PST): `f − f(r) = Σ (X_i − r_i)·q_i`, where `q_i` is the slope along variable
//! `i` once the earlier ones are bound. A chunk commits to its part of the first quotients, and the
//! combiner to those of the variables that number the chunks.

mod setup;

use ark_ec::CurveGroup;
use ark_ff::Field;
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::opening::pst::opens;
use shardproof_verifier::{Fr, G1Affine, G2Affine};

pub use setup::PstSetup;

use super::claims::{Weighted, commitment, sum};
use crate::multilinear::fold;

/// Each has the pairwise sums of the one before, from those of `rows` down to one point.
pub(super) fn quotient_bases(rows: &Bases) -> Vec<Bases> {
    let halve = |level: &Bases| (level.len() > 1).then(|| level.pairwise_sums());
    std::iter::successors(halve(rows), halve).collect()
}

pub(super) fn quotients(mut values: Vec<Fr>, point: &[Fr], bases: &[Bases]) -> Vec<G1Affine> {
    let mut slopes: Vec<Vec<Fr>> = Vec::new();
    for &r in point {
        let level;
        (values, level) = fold(&values, r);
        slopes.push(level);
    }
    let commit = |(slopes, bases): (&Vec<Fr>, &Bases)| bases.msm(slopes);
    CurveGroup::normalize_batch(&slopes.par_iter().zip(bases).map(commit).collect::<Vec<_>>())
}

/// Each chunk is one row here, and the sum of its basis, its unit, is that row's point.
pub(super) fn far_quotients(units: &[G1Affine], values: Vec<Fr>, far: &[Fr]) -> Vec<G1Affine> {
    quotients(values, far, &quotient_bases(&Bases::new(units)))
}

/// The verifier's equation, with each chunk's unit for the generator.
pub(super) fn hold_together(tau: &[G2Affine], units: &[G1Affine], group: &[Weighted]) -> bool {
    let point = &group[0].0.point;
    let value =
        sum(group.iter().map(|&(claim, by)| (units[claim.chunk as usize], by * claim.value)));
    let quotient = |i| sum(group.iter().map(|&(claim, by)| (claim.shares[0].1.points[i], by)));
    let quotients: Vec<_> = (0..point.len()).map(quotient).collect();
    opens(tau, commitment(group), Fr::ONE, value, point, &quotients)
}
