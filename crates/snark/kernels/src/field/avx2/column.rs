//! Exact sums of products of limbs, after Emmart, Zheng and Weems (ARITH 2018).
//!
//! Doubles from `2^103` to `2^104` are the multiples of the radix `2^51`. So from a total `t` in that
//! range, two fused multiply-adds give a product `x·y` exactly, in two parts:
//!
//! ```text
//! t' = x·y + t, rounded         low = x·y − (t' − t), at most u = 2^50 in size
//! ```
//!
//! The total starts just above the middle of the range, with room for `4.06u²` below and `3.93u²`
//! above. Should it rise further it is a multiple of `2^52`, which only lets that `low` reach `2u`.
#![deny(unsafe_code)]

use super::doubles::{
    Constant, Doubles, RADIX, Stored, add, fused, fused_minus, pin, sub, with_features,
};

const START: f64 = (3.0 + 1.0 / 64.0) * RADIX * RADIX;

static MIDDLE: Constant = Constant::new(START);
static MIDDLE_OVER_RADIX: Constant = Constant::new(START / RADIX);
static ONE_OVER_RADIX: Constant = Constant::new(1.0 / RADIX);

/// The integer `low + total − MIDDLE`. Its user keeps `|low| ≤ 8u`, and `Σ |x·y| ≤ 4.06u²`.
/// Only [`plus`](Self::plus) may take that sum past `3.93u²`, and only as the last step.
#[derive(Clone, Copy)]
pub struct Column {
    low: Doubles,
    total: Doubles,
}

impl Column {
    with_features! {
        /// The integer of `total`, plus `x·y`. The new total is the one nearest to `from + x·y`.
        fn step(total: Doubles, from: Doubles, x: Doubles, y: &impl Stored) -> Self {
            let y = y.source();
            let next = pin(fused(x, y(), from));
            let high = pin(sub(next, total));
            Self { low: pin(fused_minus(x, y(), high)), total: next }
        }

        /// `x·y`, with `|low| ≤ u`.
        pub fn of(x: Doubles, y: &impl Stored) -> Self {
            let middle = MIDDLE.source()();
            Self::step(middle, middle, x, y)
        }

        /// Adds at most `u` to `low`.
        pub fn plus(self, x: Doubles, y: &impl Stored) -> Self {
            Self::step(self.total, self.total, x, y).and(self.low)
        }

        /// The same from `|low| < 7u`, which leaves `|low| ≤ 2u`. The total first takes the multiple
        /// of the radix that is nearest to `low`: at most `6u`, so the step's own part is exact.
        pub fn plus_absorbing(self, x: Doubles, y: &impl Stored) -> Self {
            Self::step(self.total, add(self.total, self.low), x, y).and(self.low)
        }

        /// The integer `low`.
        pub fn from(low: Doubles) -> Self {
            Self { low, total: MIDDLE.source()() }
        }

        /// Adds to `low`.
        pub fn and(self, more: Doubles) -> Self {
            Self { low: pin(add(self.low, more)), total: self.total }
        }

        /// The same integer, with `|low| ≤ u`.
        pub fn settled(self) -> Self {
            let total = add(self.total, self.low);
            Self { low: pin(sub(self.low, sub(total, self.total))), total }
        }

        /// `(low, high)`, where `low + high·RADIX` is the integer. So `|high| ≤ Σ |x·y| / 2u + 10`.
        pub fn parts(self) -> (Doubles, Doubles) {
            let (scale, start) = (ONE_OVER_RADIX.source()(), MIDDLE_OVER_RADIX.source()());
            (self.low, pin(fused_minus(self.total, scale, start)))
        }

        /// The `m` of at most `u` for which the integer plus `m·p0` is a multiple of the radix, and
        /// that sum over the radix. It needs `|low·minus_inverse| ≤ 3.93u²`.
        /// Having 51 bits at most, `low + m·p0` is exact.
        pub fn cleared(self, minus_inverse: &Constant, p0: &Constant) -> (Doubles, Doubles) {
            let (low, high) = self.parts();
            let m = Self::of(low, minus_inverse).low;
            (m, pin(fused(fused(m, p0.source()(), low), ONE_OVER_RADIX.source()(), high)))
        }
    }
}
