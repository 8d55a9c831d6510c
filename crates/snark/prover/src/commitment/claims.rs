//! Checking the openings of many chunks with few pairings.
//!
//! All chunks open at one point, and the equation of an opening is linear in what a chunk sends.
//! So a weighted sum of claims is a claim, and it holds only if each of them does, unless the
//! weights were known when the errors were chosen. They are drawn from a hash of all the claims.

use ark_ec::CurveGroup;
use ark_ff::PrimeField;
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::encoding::{write_g1, write_scalar};
use shardproof_verifier::opening::OpeningKey;
use shardproof_verifier::{Fr, G1Affine};

use super::{CombiningKey, Share, Stage, powers, pst};

/// A group that fails is split this many ways. If every chunk lies, that costs a seventh more than
/// checking each alone, where halving would cost double.
const SPLIT: usize = 8;

/// What one chunk says that its mixed column is at its own coordinates of the point.
pub struct Claim<'a> {
    /// The chunk whose share it is.
    pub chunk: u32,
    /// Where the chunk's polynomial is opened: the coordinates of its rows, and then of its lanes.
    pub point: Vec<Fr>,
    /// The chunk's commitments, each with its weight in the mixed column.
    pub terms: Vec<(G1Affine, Fr)>,
    /// What it is said to be there.
    pub value: Fr,
    /// One for each barrier of the opening, in the shape that its stage asks for.
    pub shares: Vec<(&'a Stage, &'a Share)>,
}

pub(super) type Weighted<'a> = (&'a Claim<'a>, Fr);

impl Claim<'_> {
    fn to_bytes(&self) -> Vec<u8> {
        let mut out = self.chunk.to_be_bytes().to_vec();
        self.point.iter().chain([&self.value]).for_each(|scalar| write_scalar(&mut out, scalar));
        for (commitment, weight) in &self.terms {
            write_g1(&mut out, commitment);
            write_scalar(&mut out, weight);
        }
        for (stage, Share { points, scalars }) in &self.shares {
            stage.write(&mut out);
            points.iter().for_each(|point| write_g1(&mut out, point));
            scalars.iter().for_each(|scalar| write_scalar(&mut out, scalar));
        }
        out
    }
}

/// The chunks whose claims are false, in order. The claims must be about one opening.
pub fn false_claims(key: &CombiningKey, claims: &[Claim]) -> Vec<u32> {
    let digests: Vec<[u8; 32]> =
        claims.par_iter().map(|claim| blake3::hash(&claim.to_bytes()).into()).collect();
    let mut hasher = blake3::Hasher::new_derive_key("shardproof opening weights v2");
    let mut stream = hasher.update(digests.as_flattened()).finalize_xof();
    let mut draw = || {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        Fr::from_le_bytes_mod_order(&bytes)
    };
    search(key, &claims.iter().map(|claim| (claim, draw())).collect::<Vec<_>>())
}

fn search(key: &CombiningKey, weighted: &[Weighted]) -> Vec<u32> {
    let groups = weighted.par_chunks(weighted.len().div_ceil(SPLIT).max(1));
    let failed = groups.filter(|group| match &key.opening {
        OpeningKey::Pst(tau) => !pst::hold_together(tau, &key.points, group),
        OpeningKey::Powers(public) => !powers::hold_together(public, key, group),
    });
    failed
        .flat_map_iter(|group| match group {
            [(claim, _)] => vec![claim.chunk],
            _ => search(key, group),
        })
        .collect()
}

/// The weighted sum of the commitments to the chunks' mixed columns.
pub(super) fn commitment(group: &[Weighted]) -> G1Affine {
    sum(group.iter().flat_map(|&(claim, by)| {
        claim.terms.iter().map(move |&(commitment, weight)| (commitment, by * weight))
    }))
}

pub(super) fn sum(terms: impl Iterator<Item = (G1Affine, Fr)>) -> G1Affine {
    let (points, scalars): (Vec<_>, Vec<_>) = terms.unzip();
    Bases::new(&points).msm(&scalars).into_affine()
}
