//! Multi-scalar multiplication over a fixed list of points.

use ark_bn254::{Fr, G1Affine, G1Projective};
use ark_ec::{CurveGroup, VariableBaseMSM};

/// Points of G1, held in the form that multiplies fastest.
pub struct Bases(Vec<G1Affine>);

impl Bases {
    pub fn new(points: &[G1Affine]) -> Self {
        Self(points.to_vec())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn to_affine(&self) -> Vec<G1Affine> {
        self.0.clone()
    }

    /// Point `i` of the result is the sum of points `2i` and `2i + 1`.
    pub fn pairwise_sums(&self) -> Self {
        let sums: Vec<_> = self.0.chunks_exact(2).map(|pair| pair[0] + pair[1]).collect();
        Self(G1Projective::normalize_batch(&sums))
    }

    /// `Σ scalars[i] · point[i]`. Points beyond the last scalar count as multiplied by zero.
    pub fn msm(&self, scalars: &[Fr]) -> G1Projective {
        G1Projective::msm_unchecked(&self.0[..scalars.len()], scalars)
    }
}
