//! A chunk's points of the setup.

use ark_ec::AffineRepr;
use rayon::prelude::*;
use shardproof_kernels::Bases;
use shardproof_verifier::encoding::{G1_BYTES, Reader, write_g1};
use shardproof_verifier::{Fr, G1Affine};

use crate::Refusal;
use crate::multilinear::{self, GRAIN};

/// The Lagrange basis of a chunk's rows, and below it the basis of each quotient of an opening.
pub struct Basis {
    /// Each level has the pairwise sums of the one before, down to one point.
    levels: Vec<Bases>,
}

impl Basis {
    /// Accepts a power of two of points on the curve, encoded as in a proof.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        let points = decode_points(bytes).filter(|points| points.len().is_power_of_two());
        points.map(|points| Self::new(&points)).ok_or(Refusal::MalformedBasis)
    }

    pub(crate) fn new(points: &[G1Affine]) -> Self {
        let halve = |level: &Bases| (level.len() > 1).then(|| level.pairwise_sums());
        Self { levels: std::iter::successors(Some(Bases::new(points)), halve).collect() }
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        self.levels.iter().map(|level| level.len() * size_of::<G1Affine>()).sum()
    }

    pub(crate) fn variables(&self) -> usize {
        self.levels.len() - 1
    }

    /// One point for each row.
    pub(crate) fn rows(&self) -> &Bases {
        &self.levels[0]
    }

    /// The opening of `values` at `point`.
    pub(crate) fn open(&self, values: Vec<Fr>, point: &[Fr]) -> Vec<G1Affine> {
        multilinear::quotients(values, point, &self.levels[1..])
    }
}

pub(crate) fn encode_points(points: &[G1Affine]) -> Vec<u8> {
    let mut out = Vec::with_capacity(points.len() * G1_BYTES);
    points.iter().for_each(|point| write_g1(&mut out, point));
    out
}

pub(crate) fn decode_points(bytes: &[u8]) -> Option<Vec<G1Affine>> {
    let mut points = vec![G1Affine::zero(); bytes.len().div_ceil(G1_BYTES)];
    let encoded = bytes.par_chunks(G1_BYTES).zip(&mut points).with_min_len(GRAIN);
    encoded
        .try_for_each(|(bytes, point)| Reader::new(bytes).g1().map(|read| *point = read))
        .ok()?;
    Some(points)
}
