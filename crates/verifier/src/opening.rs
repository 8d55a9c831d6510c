//! Multilinear KZG (PST). A commitment is `f(τ)·G`, and `f(r) = v` exactly when
//! `f − v = Σ (X_i − r_i)·q_i` for some quotients `q_i`. At `τ`, with pairings:
//!
//! ```text
//! e(C − v·G + Σ r_i·Q_i, G2) = Π e(Q_i, τ_i·G2)
//! ```
//!
//! A chunk's basis is that of its own variables times one constant, so the same equation holds
//! for one chunk with the sum of its basis, its *unit*, in place of `G`.

use ark_bn254::{Bn254, G1Projective};
use ark_ec::pairing::Pairing;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Zero};

use crate::{Fr, G1Affine, G2Affine};

/// `Σ λ^k·values_k`.
pub fn mix_values(values: &[Fr], lambda: Fr) -> Fr {
    values.iter().rfold(Fr::ZERO, |sum, &value| sum * lambda + value)
}

/// `Σ λ^k·commitments_k`: the commitment to the columns mixed as in [`mix_values`].
pub fn mix_commitments(commitments: &[G1Affine], lambda: Fr) -> G1Affine {
    commitments.iter().rfold(G1Projective::ZERO, |sum, &point| sum * lambda + point).into_affine()
}

/// Whether `quotients` show that the polynomial behind `commitment` is `value` at `point`.
///
/// `unit` is the commitment to the constant 1. Only the first `point.len()` of `tau` are used.
pub fn opens(
    tau: &[G2Affine],
    commitment: G1Affine,
    value: Fr,
    unit: G1Affine,
    point: &[Fr],
    quotients: &[G1Affine],
) -> bool {
    if quotients.len() != point.len() || tau.len() < point.len() {
        return false;
    }
    let shifts = quotients.iter().zip(point).map(|(quotient, r)| quotient.into_group() * r);
    let left = unit.into_group() * value - shifts.sum::<G1Projective>() - commitment;
    let g1 = quotients.iter().copied().chain([left.into_affine()]);
    let g2 = tau.iter().copied().take(point.len()).chain([G2Affine::generator()]);
    Bn254::final_exponentiation(Bn254::multi_miller_loop(g1, g2)).is_some_and(|gt| gt.is_zero())
}
