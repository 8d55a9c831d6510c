//! Scalars from little-endian bytes, converted a vector at a time instead of one by one.

use ark_ff::{BigInt, PrimeField};
use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::Fr;

/// The scalar that is *held* as these bytes, which is their number over `2^256`. `None` if the
/// number is not below the modulus.
pub(crate) fn held_as(bytes: &[u8; 32]) -> Option<Fr> {
    let number = BigInt(std::array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i])));
    (number < Fr::MODULUS).then_some(Fr::new_unchecked(number))
}

/// Turns each result of [`held_as`] into the number that its bytes spell.
pub(crate) fn convert(values: &mut [Fr]) {
    Kernel::current().run(Convert(values));
}

struct Convert<'a>(&'a mut [Fr]);

impl Pass for Convert<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        let two_to_the_256 = P::splat(Fr::new_unchecked(Fr::R2));
        for values in self.0.chunks_mut(P::LANES) {
            (P::load(values) * two_to_the_256).store(values);
        }
    }
}
