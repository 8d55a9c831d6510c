//! Polynomials in one variable, as their coefficients from the constant term up.

use ark_ff::AdditiveGroup;
use shardproof_verifier::Fr;

/// Replaces a polynomial by its quotient by `X − root`, and returns the remainder.
pub(super) fn divide_by_root(coefficients: &mut [Fr], root: Fr) -> Fr {
    let step = |carry: Fr, term: &mut Fr| std::mem::replace(term, carry) + root * carry;
    coefficients.iter_mut().rfold(Fr::ZERO, step)
}

/// `sum += weight·terms`. The sum must be at least as long.
pub(super) fn add_multiple(sum: &mut [Fr], weight: Fr, terms: &[Fr]) {
    sum[..terms.len()].iter_mut().zip(terms).for_each(|(sum, term)| *sum += weight * term);
}
