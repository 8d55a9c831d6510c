//! Montgomery's trick: many inverses for one inversion and three multiplications each.

use crypto_bigint::{Odd, U256};

use super::{Field, MAX_LANES, Packed, Raw, portable::Portable};

/// Replaces every element by its inverse. If any is zero, returns `false` and changes nothing.
///
/// One call costs about a microsecond more than its multiplications, so give it a few hundred
/// elements: enough to share that, and few enough to stay in cache.
#[inline(always)]
#[must_use]
pub fn invert_all<F: Field, P: Packed<F>>(values: &mut [P]) -> bool {
    with_one_inversion(values, invert_lanes)
}

/// The lanes' inverses, unless one lane is zero.
#[inline(always)]
pub(crate) fn invert_lanes<F: Field, P: Packed<F>>(value: P) -> Option<P> {
    let mut lanes = [F::ZERO; MAX_LANES];
    value.store(&mut lanes);
    invert_elements(&mut lanes[..P::LANES]).then(|| P::load(&lanes))
}

fn invert_elements<F: Field>(elements: &mut [F]) -> bool {
    let mut values: Vec<_> = elements.iter().map(|&element| Portable::splat(element)).collect();
    let inverted = with_one_inversion(&mut values, invert_element);
    for (value, element) in values.iter().zip(elements.chunks_mut(1)) {
        value.store(element);
    }
    inverted
}

/// `crypto-bigint` inverts the representation `x·R` as an integer. Two products with `R²` take
/// `1/(x·R)` to `R/x`.
fn invert_element<F: Field>(element: Portable<F>) -> Option<Portable<F>> {
    let modulus = Odd::new(U256::from_words(F::P)).expect("the modulus is odd");
    let inverse = U256::from_words(*element.sum().words()).invert_odd_mod_vartime(&modulus);
    let (inverse, r_squared) = (inverse.into_option()?.to_words(), F::R_SQUARED);
    Some(
        Portable::read(|_| &inverse)
            * Portable::read(|_| &r_squared)
            * Portable::read(|_| &r_squared),
    )
}

#[inline(always)]
fn with_one_inversion<F: Field, P: Packed<F>>(
    values: &mut [P],
    invert: impl FnOnce(P) -> Option<P>,
) -> bool {
    let mut before = Vec::with_capacity(values.len());
    let mut product = P::one();
    for &value in values.iter() {
        before.push(product);
        product *= value;
    }
    let Some(mut inverse) = invert(product) else { return false };
    for (value, &before) in values.iter_mut().zip(&before).rev() {
        (*value, inverse) = (inverse * before, inverse * *value);
    }
    true
}
