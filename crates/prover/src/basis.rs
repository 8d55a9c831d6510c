//! A chunk's points of the setup.

use shardproof_kernels::{Bases, Kernel};
use shardproof_verifier::encoding::G1_BYTES;
use shardproof_verifier::{Fr, G1Affine};

use crate::Refusal;
use crate::multilinear;

/// The Lagrange basis of a chunk's rows, and below it the basis of each quotient of an opening.
pub struct Basis {
    /// Each level has the pairwise sums of the one before, down to one point.
    levels: Vec<Bases>,
}

impl Basis {
    /// Accepts a power of two of points on the curve, encoded as in a proof.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        let points = Bases::from_bytes(Kernel::current(), bytes);
        points
            .filter(|points| points.len().is_power_of_two())
            .map(Self::new)
            .ok_or(Refusal::MalformedBasis)
    }

    pub(crate) fn new(points: Bases) -> Self {
        let halve = |level: &Bases| (level.len() > 1).then(|| level.pairwise_sums());
        Self { levels: std::iter::successors(Some(points), halve).collect() }
    }

    /// About how much memory this holds.
    pub fn memory_bytes(&self) -> usize {
        self.levels.iter().map(|level| level.len() * G1_BYTES).sum()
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
