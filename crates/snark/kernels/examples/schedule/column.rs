//! Exact sums of products of limbs, after Emmart, Zheng and Weems (ARITH 2018).
//!
//! Doubles from `2^103` to `2^104` are the multiples of the radix `2^51`. So from a total `t` in that
//! range, two fused multiply-adds give a product `x·y` exactly, in two parts:
//!
//! ```text
//! t' = x·y + t, rounded         low = x·y − (t' − t), at most u = 2^50 in size
//! ```
//!
//! Every other operation is exact, since its result is an integer of at most `2^53 = 8u` in size, or
//! a multiple of the radix below `2^104`.

use crate::graph::{Graph, Operation::*, Pair};

/// Where a total starts. It is the place of three constants in the kernel's table: that start, the
/// start over the radix, and the start less `6u`.
#[derive(Clone, Copy)]
pub enum Start {
    /// `12u²`, for `Σ |x·y| < 4u²`.
    Middle = 0,
    /// With room for `4.06u²` below and `3.93u²` above. Only the last step may rise further, to a
    /// multiple of `2^52`, which lets its `low` reach `2u`.
    Raised = 3,
}

const ONE_OVER_RADIX: usize = 6;

pub type Term = [Pair; 2];

/// The integer `low + total − start`. Its user keeps `|low| ≤ 8u`.
#[derive(Clone, Copy)]
pub struct Column {
    pub low: Pair,
    total: Pair,
    start: Start,
}

impl Column {
    /// The integer `low`.
    pub fn from(g: &mut Graph, start: Start, low: Pair) -> Self {
        Self { low, total: g.constant(start as usize), start }
    }

    /// The total nearest to `from + x·y`, and `x·y` less that total's excess over `base`.
    fn step(g: &mut Graph, start: Start, [x, y]: Term, from: Pair, base: Pair) -> Self {
        let total = g.apply(Fused, [x, y, from]);
        let high = g.apply(Sub, [total, base]);
        Self { low: g.apply(FusedMinus, [x, y, high]), total, start }
    }

    /// `x·y`, with `|low| ≤ u`.
    pub fn of(g: &mut Graph, term: Term) -> Self {
        let middle = g.constant(Start::Middle as usize);
        Self::step(g, Start::Middle, term, middle, middle)
    }

    /// `x·y` plus this column's [`high`](Self::high). The step takes off `6u`, which is the middle
    /// over the radix, so one operation both scales this total and adds it.
    pub fn next(self, g: &mut Graph, start: Start, term: Term) -> Self {
        assert!(matches!(self.start, Start::Middle));
        let [from, base, scale] =
            [start as usize, start as usize + 2, ONE_OVER_RADIX].map(|index| g.constant(index));
        let next = Self::step(g, start, term, from, base);
        Self { low: g.apply(Fused, [self.total, scale, next.low]), ..next }
    }

    /// Each term adds at most `u` to `low`.
    pub fn plus(self, g: &mut Graph, terms: &[Term]) -> Self {
        terms.iter().fold(self, |sum, &term| {
            Self::step(g, sum.start, term, sum.total, sum.total).and(g, sum.low)
        })
    }

    /// The same from `|low| < 7u`, but the first term leaves `|low| ≤ 2u`. The total first takes the
    /// multiple of the radix that is nearest to `low`: at most `6u`, so the step's own part is exact.
    pub fn absorbing(self, g: &mut Graph, terms: &[Term]) -> Self {
        let Some((&first, others)) = terms.split_first() else { return self };
        let from = g.apply(Add, [self.total, self.low]);
        Self::step(g, self.start, first, from, self.total).and(g, self.low).plus(g, others)
    }

    /// Adds to `low`.
    pub fn and(self, g: &mut Graph, more: Pair) -> Self {
        Self { low: g.apply(Add, [self.low, more]), ..self }
    }

    /// The same integer, with `|low| ≤ u`.
    pub fn settled(self, g: &mut Graph) -> Self {
        let total = g.apply(Add, [self.total, self.low]);
        let taken = g.apply(Sub, [total, self.total]);
        Self { low: g.apply(Sub, [self.low, taken]), total, ..self }
    }

    /// `low + high·RADIX` is the integer. So `|high| ≤ Σ |x·y| / 2u + 10`.
    pub fn high(self, g: &mut Graph) -> Pair {
        let [scale, start] = [ONE_OVER_RADIX, self.start as usize + 1].map(|at| g.constant(at));
        g.apply(FusedMinus, [self.total, scale, start])
    }

    /// The `m` of at most `u` for which the integer plus `m·p0` is a multiple of the radix, and
    /// that sum over the radix. It needs `|low·minus_inverse| < 4u²`.
    /// Having 51 bits at most, `low + m·p0` is exact.
    pub fn cleared(self, g: &mut Graph, minus_inverse: Pair, p0: Pair) -> (Pair, Pair) {
        let m = Self::of(g, [self.low, minus_inverse]).low;
        let multiple = g.apply(Fused, [m, p0, self.low]);
        let (scale, high) = (g.constant(ONE_OVER_RADIX), self.high(g));
        (m, g.apply(Fused, [multiple, scale, high]))
    }
}
