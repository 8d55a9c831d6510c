//! The sum-check's own arithmetic. What it sums is [`Argument::summand`](crate::Argument::summand).

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field, batch_inversion};
use shardproof_relation::limits::MAX_DEGREE;
use shardproof_relation::mix;

use crate::{Fr, Wiring};

/// `Π (a_i·b_i + (1 − a_i)·(1 − b_i))` over the coordinates that both points have.
pub fn eq(a: &[Fr], b: &[Fr]) -> Fr {
    a.iter().zip(b).map(|(&a, &b)| a * b + (Fr::ONE - a) * (Fr::ONE - b)).product()
}

/// Lagrange's `1 / Π_{j≠i} (i − j)` for the nodes `0..count`. Empty if no round has so many.
pub(crate) fn lagrange_weights(count: usize) -> &'static [Fr] {
    static WEIGHTS: LazyLock<Vec<Vec<Fr>>> = LazyLock::new(|| {
        let of = |count: usize| {
            let nodes = || (0u8..).map(Fr::from).take(count);
            let product = |i: Fr| nodes().filter(|&j| j != i).map(|j| i - j).product();
            let mut weights: Vec<Fr> = nodes().map(product).collect();
            batch_inversion(&mut weights);
            weights
        };
        (0..=MAX_DEGREE.saturating_add(2)).map(of).collect()
    });
    WEIGHTS.get(count).map_or(&[], Vec::as_slice)
}

/// The value at `r` of the polynomial that has `values` at 0, 1 and so on. There may be no more of
/// them than in a round.
pub fn interpolate(values: &[Fr], r: Fr) -> Fr {
    // `sum` has the terms so far, each times the factors `r − j` of the nodes since.
    let (mut sum, mut earlier_factors, mut factor) = (Fr::ZERO, Fr::ONE, r);
    for (&value, &weight) in values.iter().zip(lagrange_weights(values.len())) {
        sum = sum * factor + value * weight * earlier_factors;
        earlier_factors *= factor;
        factor -= Fr::ONE;
    }
    sum
}

/// `Σ 1 / (β + public_i + γ·(i + 1))`: the verifier as one more reader of each public variable.
/// `public` has `each` inputs for every witness, which `δ` mixes. `None` if a denominator is zero.
pub fn public_reads(wiring: &Wiring, public: &[Fr], each: usize) -> Option<Fr> {
    // Added as fractions, so that any number of inputs costs one inversion.
    let (mut numerator, mut denominator, mut address) = (Fr::ZERO, Fr::ONE, Fr::ONE);
    for input in 0..each {
        let values = public.iter().skip(input).step_by(each).copied();
        let read = wiring.denominator([mix(values, wiring.delta, Fr::from), address], Fr::from);
        numerator = numerator * read + denominator;
        denominator *= read;
        address += Fr::ONE;
    }
    Some(numerator * denominator.inverse()?)
}
