//! Polynomials in one variable, as their coefficients from the constant term up.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass};
use shardproof_verifier::Fr;

/// Replaces a polynomial by its quotient by `X − root`, and returns the remainder.
pub(super) fn divide_by_root(coefficients: &mut [Fr], root: Fr) -> Fr {
    let step = |carry: Fr, term: &mut Fr| std::mem::replace(term, carry) + root * carry;
    coefficients.iter_mut().rfold(Fr::ZERO, step)
}

/// The same for each of several polynomials, which have `length` coefficients. The last may have fewer.
pub(super) fn divide_all(coefficients: &mut [Fr], length: usize, root: Fr) -> Vec<Fr> {
    let divide = |coefficients| Kernel::current().run(Divide { coefficients, length, root });
    coefficients.par_chunks_mut(MAX_LANES * length).flat_map_iter(divide).collect()
}

/// A polynomial in each element of a vector.
struct Divide<'a> {
    coefficients: &'a mut [Fr],
    length: usize,
    root: Fr,
}

impl Pass for Divide<'_> {
    type Output = Vec<Fr>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Fr> {
        let (length, root) = (self.length, P::splat(self.root));
        let (mut remainders, mut elements) = (Vec::new(), [Fr::ZERO; MAX_LANES]);
        for some in self.coefficients.chunks_mut(P::LANES * length) {
            let mut carry = P::zero();
            for power in (0..length).rev() {
                let term = P::gather(|at| some.get(at * length + power).unwrap_or(&Fr::ZERO));
                carry.store(&mut elements);
                let terms = some.iter_mut().skip(power).step_by(length);
                terms.zip(&elements).for_each(|(term, carry)| *term = *carry);
                carry = term + root * carry;
            }
            carry.store(&mut elements);
            remainders.extend(&elements[..some.len().div_ceil(length)]);
        }
        remainders
    }
}

/// `sum += weight·terms`. The sum must be at least as long.
pub(super) fn add_multiple(sum: &mut [Fr], weight: Fr, terms: &[Fr]) {
    sum[..terms.len()].iter_mut().zip(terms).for_each(|(sum, term)| *sum += weight * term);
}
