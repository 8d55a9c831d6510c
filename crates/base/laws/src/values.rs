//! Field elements and points, with the rare ones made common.

use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::PrimeField;
use proptest::collection::vec;
use proptest::prelude::*;

/// Of either sign: tiny, near a power of two, of any length, or held in memory as one of those.
pub fn element<F: PrimeField>() -> impl Strategy<Value = F> + Clone {
    let power = |exponent| F::from(2u64).pow([exponent]);
    let plain = prop_oneof![
        (0..3u64).prop_map(F::from),
        (0..256u64, -1..=1).prop_map(move |(exponent, step)| power(exponent) + F::from(step)),
        vec(any::<u8>(), 0..32).prop_map(|bytes| F::from_le_bytes_mod_order(&bytes)),
        any::<[u8; 32]>().prop_map(|bytes| F::from_le_bytes_mod_order(&bytes)),
    ];
    let held_as_one = power(256).inverse().expect("the modulus is odd");
    let factor = prop_oneof![3 => Just(F::ONE), 1 => Just(held_as_one)];
    (plain, factor, any::<bool>())
        .prop_map(|(value, factor, negated)| if negated { -value * factor } else { value * factor })
}

/// Any element of the field.
pub fn scalar() -> impl Strategy<Value = Fr> + Clone {
    element()
}

/// Often the identity, and often equal or opposite to another.
pub fn point<P: AffineRepr<ScalarField = Fr>>() -> impl Strategy<Value = P> + Clone {
    // Short multiples are quick to make, and their coordinates are as good as any.
    let multiple = prop_oneof![0..3u64, any::<u16>().prop_map(u64::from)];
    (multiple, any::<bool>()).prop_map(|(multiple, negated)| {
        let point = P::generator().mul_bigint([multiple]);
        (if negated { -point } else { point }).into_affine()
    })
}
