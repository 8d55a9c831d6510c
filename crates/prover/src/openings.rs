//! Checking the openings of many chunks with few pairings.
//!
//! All chunks open at one point, and the equation of an opening is linear in what a chunk sends.
//! So a weighted sum of claims is a claim, and it holds only if each of them does, unless the
//! weights were known when the errors were chosen. They are drawn from a hash of all the claims.

use ark_ec::CurveGroup;
use ark_ff::{Field, PrimeField};
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{Fr, G1Affine, G2Affine, opens};

use crate::multilinear::bind;
use crate::{Answer, CutKey, Query};

/// A group that fails is split this many ways. If every chunk lies, that costs a seventh more than
/// checking each alone, where halving would cost double.
const SPLIT: usize = 8;

/// What one chunk says that its mixed columns are at `point`.
pub(crate) struct Claim<'a> {
    pub chunk: u32,
    point: &'a [Fr],
    lambda: Fr,
    commitments: Vec<G1Affine>,
    value: Fr,
    unit: G1Affine,
    quotients: &'a [G1Affine],
}

impl<'a> Claim<'a> {
    /// `None` unless `history` is that of a whole attempt.
    pub fn new(key: &CutKey, chunk: u32, history: &[(&'a Query, &'a Answer)]) -> Option<Self> {
        let [
            (_, Answer::Wires(wires)),
            (_, Answer::Helper { commitment, .. }),
            ..,
            (Query::Table { r: bound, .. }, Answer::Table(rows)),
            (Query::Open { r: point, lambda, .. }, Answer::Opening(quotients)),
        ] = history
        else {
            return None;
        };
        let commitments = [&key.chunks[chunk as usize].fixed[..], wires, &[*commitment]].concat();
        let mixed = rows.iter().map(|row| mix_values(row, *lambda)).collect();
        let value = bind(mixed, &point[bound.len()..]).iter().sum();
        let (lambda, unit) = (*lambda, key.units[chunk as usize]);
        let claim = Self { chunk, point, lambda, commitments, value, unit, quotients };
        (quotients.len() == point.len()).then_some(claim)
    }

    fn absorb_into(&self, hasher: &mut blake3::Hasher) {
        let points = [&self.commitments[..], &[self.unit], self.quotients].concat();
        hasher.update(&Answer::Opening(points).to_bytes());
        hasher.update(&Answer::Grid([self.point, &[self.lambda, self.value]].concat()).to_bytes());
    }
}

/// The chunks whose claims are false. The claims must answer one query.
pub(crate) fn false_claims(tau: &[G2Affine], claims: &[Claim]) -> Vec<u32> {
    let mut hasher = blake3::Hasher::new_derive_key("shardproof opening weights v1");
    claims.iter().for_each(|claim| claim.absorb_into(&mut hasher));
    let mut stream = hasher.finalize_xof();
    let mut draw = || {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        Fr::from_le_bytes_mod_order(&bytes)
    };
    search(tau, &claims.iter().map(|claim| (claim, draw())).collect::<Vec<_>>())
}

fn search(tau: &[G2Affine], weighted: &[(&Claim, Fr)]) -> Vec<u32> {
    let groups = weighted.par_chunks(weighted.len().div_ceil(SPLIT).max(1));
    let failed = groups.filter(|group| !hold_together(tau, group));
    failed
        .flat_map_iter(|group| match group {
            [(claim, _)] => vec![claim.chunk],
            _ => search(tau, group),
        })
        .collect()
}

fn hold_together(tau: &[G2Affine], group: &[(&Claim, Fr)]) -> bool {
    let Claim { point, lambda, .. } = *group[0].0;
    let commitment = sum(group.iter().flat_map(|&(claim, weight)| {
        let weights = std::iter::successors(Some(weight), move |weight| Some(*weight * lambda));
        claim.commitments.iter().copied().zip(weights)
    }));
    let value = sum(group.iter().map(|&(claim, weight)| (claim.unit, weight * claim.value)));
    let quotient = |i| sum(group.iter().map(|&(claim, weight)| (claim.quotients[i], weight)));
    let quotients: Vec<_> = (0..point.len()).map(quotient).collect();
    opens(tau, commitment, Fr::ONE, value, point, &quotients)
}

fn sum(terms: impl Iterator<Item = (G1Affine, Fr)>) -> G1Affine {
    let (points, scalars): (Vec<_>, Vec<_>) = terms.unzip();
    Bases::new(&points).msm(&scalars).into_affine()
}
