//! Scalars from little-endian bytes, converted a vector at a time instead of one by one.

pub(crate) use shardproof_circuit::held_as;
use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::Fr;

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
