//! A chunk's two shares, and the check that they are those of its commitments.

use ark_bn254::G1Projective;
use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::Bases;
use shardproof_verifier::opening::{balances, mix_values, powers::Key};
use shardproof_verifier::{Fr, G1Affine};

use super::Layout;
use super::polynomial::{add_multiple, divide_all};
use crate::commitment::claims::{Weighted, commitment, sum};
use crate::commitment::{Claim, CombiningKey, Share, Stage};
use crate::multilinear::{bind, eq_table};

/// The column with the variables that number its blocks bound to their coordinates of `point`.
pub fn fold(layout: Layout, column: &[Fr], point: &[Fr]) -> Share {
    let (width, hi) = (1 << layout.log_width(), &point[layout.log_width().into()..]);
    let weights = eq_table(hi, Fr::ONE, column.len().div_ceil(width));
    let mut scalars = vec![Fr::ZERO; width];
    for (block, weight) in column.chunks(width).zip(weights) {
        add_multiple(&mut scalars, weight, block);
    }
    Share { points: Vec::new(), scalars }
}

/// One commitment to the quotients of all the blocks by `Y − ξ`, and each block's remainder.
/// The column has one lane after another.
pub fn divide(layout: Layout, mut column: Vec<Fr>, xi: Fr, blocks: &Bases) -> Share {
    if layout.log_width() < layout.stride {
        let own = std::mem::replace(&mut column, vec![Fr::ZERO; blocks.len()]);
        for (block, rows) in
            column.chunks_mut(1 << layout.stride).zip(own.chunks(1 << layout.log_width()))
        {
            block[layout.offset()..][..rows.len()].copy_from_slice(rows);
        }
    }
    let mut scalars = divide_all(&mut column, 1 << layout.stride, xi);
    scalars.resize(blocks.len() >> layout.stride, Fr::ZERO);
    Share { points: vec![blocks.msm(&column).into_affine()], scalars }
}

/// For each chunk, its fold is its value at `lo`, and at `ξ` is its remainders' value at `hi`.
/// For all together, `e(C − Σ g_i·τ^i·G + ξ·Q, G2) = e(Q, τ^b·G2)`.
pub fn hold_together(Key { tau_b, .. }: &Key, key: &CombiningKey, group: &[Weighted]) -> bool {
    let Stage::Divide { xi } = *group[0].0.shares[1].0 else { return false };
    let layout = |claim: &Claim| Layout::of(key.place(claim.chunk));
    let folds_truly = |&(claim, _): &Weighted| {
        let (layout, [fold, remainders]) =
            (layout(claim), [0, 1].map(|at| &claim.shares[at].1.scalars));
        let (lo, hi) = claim.point.split_at(layout.log_width().into());
        bind(fold.clone(), lo) == [claim.value]
            && bind(remainders.clone(), hi)
                == [mix_values(fold, xi) * xi.pow([layout.offset() as u64])]
    };
    if !group.iter().all(folds_truly) {
        return false;
    }
    let remainder = sum(group.iter().flat_map(|&(claim, by)| {
        let powers = layout(claim).lanes().flatten().map(|block| key.points[block]);
        powers.zip(claim.shares[1].1.scalars.iter().map(move |g| by * g))
    }));
    let quotient: G1Affine =
        sum(group.iter().map(|&(claim, by)| (claim.shares[1].1.points[0], by)));
    let left: G1Projective = quotient * xi + commitment(group) - remainder;
    balances(left, [(quotient, *tau_b)])
}
