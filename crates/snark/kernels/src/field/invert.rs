//! Montgomery's trick: many inverses for one inversion and three multiplications each.

use super::{Field, MAX_LANES, Packed, divsteps};

/// Replaces every element by its inverse. If any is zero, returns `false` and changes nothing.
///
/// One call costs about two microseconds more than its multiplications, so give it about a thousand
/// elements: enough to share that, and few enough to stay in cache.
#[inline(always)]
#[must_use]
pub fn invert_all<F: Field, P: Packed<F>>(values: &mut [P]) -> bool {
    let mut before = Vec::with_capacity(values.len());
    let mut product = P::one();
    for &value in values.iter() {
        before.push(product);
        product *= value;
    }
    let Some(mut inverse) = invert_lanes(product) else { return false };
    for (value, &before) in values.iter_mut().zip(&before).rev() {
        (*value, inverse) = (inverse * before, inverse * *value);
    }
    true
}

/// The lanes' inverses, unless one lane is zero.
pub(crate) fn invert_lanes<F: Field, P: Packed<F>>(value: P) -> Option<P> {
    P::out_of_line(
        #[inline(always)]
        || {
            // Over a group of lanes that doubles: the product of all, and of all but one's own.
            let (mut all, mut others) = (value, P::one());
            let mut lanes = [F::ZERO; MAX_LANES];
            all.store(&mut lanes);
            for level in 0..P::LANES.ilog2() {
                let neighbours = P::gather(|lane| &lanes[lane ^ 1 << level]);
                (all, others) = (all * neighbours, others * neighbours);
                all.store(&mut lanes);
            }
            Some(P::splat(divsteps::invert(lanes[0])?) * others)
        },
    )
}
