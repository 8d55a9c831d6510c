//! Ready-made custom gates. Each belongs to the [`Builder`](crate::Builder) that it was made with.

mod bitwise;
mod poseidon;
mod range;
mod sha256;

use ark_bn254::Fr;
use ark_ff::{BigInteger, Field, PrimeField};
pub use bitwise::{Bitwise, Operation};
pub use poseidon::{Poseidon, poseidon_in_plain_gates};
pub use range::Range;
pub use sha256::Sha256;
use shardproof_relation::Expr;

/// How many limbs a gate takes a number apart into. Each is a lookup, and so a helper column.
const LIMBS: usize = 4;

/// The lowest limbs of `value`.
fn limbs(value: Fr, bits: u32) -> [u64; LIMBS] {
    let number = value.into_bigint();
    std::array::from_fn(|limb| {
        (0..bits)
            .map(|at| u64::from(number.get_bit(limb * bits as usize + at as usize)) << at)
            .sum()
    })
}

/// The number whose limbs these are, lowest first.
fn joined(limbs: &[Expr], bits: u32) -> Expr {
    let weight = |limb: u64| Expr::constant(Fr::from(1u64 << bits).pow([limb]));
    limbs.iter().zip(0..).map(|(value, limb)| weight(limb) * value.clone()).sum()
}
