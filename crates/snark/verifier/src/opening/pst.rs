//! Multilinear KZG (PST). A commitment is `f(τ)·G`, and `f(r) = v` exactly when
//! `f − v = Σ (X_i − r_i)·q_i` for some quotients `q_i`. At `τ`, with pairings:
//!
//! ```text
//! e(C − v·G + Σ r_i·Q_i, G2) = Π e(Q_i, τ_i·G2)
//! ```
//!
//! A chunk's basis is that of its own variables times one constant, so the same equation holds
//! for one chunk with the sum of its basis, its *unit*, in place of `G`.

use ark_bn254::G1Projective;
use ark_ec::AffineRepr;

use super::balances;
use crate::{Fr, G1Affine, G2Affine};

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
    let left = shifts.sum::<G1Projective>() + commitment - unit.into_group() * value;
    balances(left, quotients.iter().copied().zip(tau.iter().copied()))
}
