//! What the sum-check sums. On each row, with `d_j = β + w_j + γ·addr_j`:
//!
//! ```text
//! gate    = ql·w0 + qr·w1 + qo·w2 + qm·w0·w1 + qc
//! wiring  = h·d0·d1·d2 − mult0·d1·d2 − mult1·d0·d2 − mult2·d0·d1
//! summand = eq·(gate + α·wiring) + α²·h
//! ```
//!
//! `wiring = 0` says that `h = Σ mult_j / d_j`, and the sum of `h` cancels the verifier's own
//! reads of the public inputs exactly when all cells of each variable hold one value.

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field, batch_inversion};

use crate::Fr;

/// The columns, in the order `ql qr qo qm qc addr0-2 mult0-2 w0-2 h`.
pub const COLUMNS: usize = 15;
/// The first `FIXED` columns belong to the circuit, the rest to a proof.
pub const FIXED: usize = 11;
/// A round polynomial has degree 5 and is sent as its values at `0..NODES`.
pub const NODES: usize = 6;

/// The challenges of the wiring argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wiring {
    /// The point at which the sum of fractions is tested.
    pub beta: Fr,
    /// Ties a cell's value to its address.
    pub gamma: Fr,
}

impl Wiring {
    /// `β + value + γ·address`.
    pub fn denominator(&self, value: Fr, address: Fr) -> Fr {
        self.beta + value + self.gamma * address
    }
}

/// One row's term of the sum, where `eq` is `eq(z, x)` for that row.
pub fn summand(row: &[Fr; COLUMNS], eq: Fr, wiring: &Wiring, alpha: Fr) -> Fr {
    let [ql, qr, qo, qm, qc, addr0, addr1, addr2, mult0, mult1, mult2, w0, w1, w2, h] = *row;
    let gate = ql * w0 + qr * w1 + qo * w2 + qm * w0 * w1 + qc;
    let d0 = wiring.denominator(w0, addr0);
    let d1 = wiring.denominator(w1, addr1);
    let d2 = wiring.denominator(w2, addr2);
    let wired = (h * d0 - mult0) * d1 * d2 - (mult1 * d2 + mult2 * d1) * d0;
    eq * (gate + alpha * wired) + alpha.square() * h
}

/// `Π (a_i·b_i + (1 − a_i)·(1 − b_i))` over the coordinates that both points have.
pub fn eq(a: &[Fr], b: &[Fr]) -> Fr {
    a.iter().zip(b).map(|(&a, &b)| a * b + (Fr::ONE - a) * (Fr::ONE - b)).product()
}

/// The value at `r` of the polynomial of degree 5 that has `values` at `0..NODES`.
pub fn interpolate(values: &[Fr; NODES], r: Fr) -> Fr {
    // Lagrange's 1 / Π_{j≠i} (i − j).
    static WEIGHTS: LazyLock<[Fr; NODES]> = LazyLock::new(|| {
        let mut weights = [-120, 24, -12, 12, -24, 120].map(Fr::from);
        batch_inversion(&mut weights);
        weights
    });
    // `sum` has the terms so far, each times the factors `r − j` of the nodes since.
    let (mut sum, mut earlier_factors, mut factor) = (Fr::ZERO, Fr::ONE, r);
    for (&value, &weight) in values.iter().zip(WEIGHTS.iter()) {
        sum = sum * factor + value * weight * earlier_factors;
        earlier_factors *= factor;
        factor -= Fr::ONE;
    }
    sum
}

/// `Σ 1 / (β + public_i + γ·(i + 1))`: the verifier as one more reader of each public variable.
/// `None` if a denominator is zero.
pub fn public_reads(wiring: &Wiring, public: &[Fr]) -> Option<Fr> {
    // Added as fractions, so that any number of inputs costs one inversion.
    let (mut numerator, mut denominator, mut address) = (Fr::ZERO, Fr::ONE, Fr::ONE);
    for &value in public {
        let read = wiring.denominator(value, address);
        numerator = numerator * read + denominator;
        denominator *= read;
        address += Fr::ONE;
    }
    Some(numerator * denominator.inverse()?)
}
