//! The sum-check's own arithmetic. What it sums is [`Argument::summand`](crate::Argument::summand).

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field, batch_inversion};
use shardproof_relation::limits::MAX_DEGREE;

use crate::{Fr, Stacking, Wiring, address_shift};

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

/// `Σ 1 / (β + public_i + γ·address)` over every group: the verifier as one more reader of each public
/// variable. `public` has `each` inputs for every witness. Those of one group are folded at `rho`,
/// and mixed by `δ`. `None` if a denominator is zero, or an input is missing.
pub fn public_reads(
    wiring: &Wiring,
    stacking: Stacking,
    rho: &[Fr],
    public: &[Fr],
    each: usize,
) -> Option<Fr> {
    let deltas = std::iter::successors(Some(Fr::ONE), |&power| Some(power * wiring.delta));
    let weights = rho.iter().fold(Vec::from_iter(deltas.take(stacking.width.into())), |all, &x| {
        [Fr::ONE - x, x].into_iter().flat_map(|by| all.iter().map(move |&it| by * it)).collect()
    });
    // Added as fractions, so that any number of inputs costs one inversion.
    let (mut numerator, mut denominator) = (Fr::ZERO, Fr::ONE);
    for (group, number) in (0..stacking.groups()).zip(0u64..) {
        let mut address = address_shift(number.into());
        for input in 0..each {
            let term = |(witness, &weight): (usize, &Fr)| {
                Some(weight * *public.get(witness.checked_mul(each)?.checked_add(input)?)?)
            };
            let value = stacking.members(group).zip(&weights).map(term).sum::<Option<Fr>>()?;
            address += Fr::ONE;
            let read = wiring.denominator([value, address], Fr::from);
            numerator = numerator * read + denominator;
            denominator *= read;
        }
    }
    Some(numerator * denominator.inverse()?)
}
