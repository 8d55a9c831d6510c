//! Montgomery's product on the floating-point multiplier, after Emmart, Zheng and Weems (ARITH 2018).
//!
//! Doubles from `2^103` to `2^104` are the multiples of the radix `2^51`. So from a total `t` in that
//! range, two fused multiply-adds give a product `x·y` exactly, in two parts:
//!
//! ```text
//! t' = x·y + t, rounded         low = x·y + (t − t'), at most u = 2^50 in size
//! ```
//!
//! The total starts just above the middle of the range, with room for `4.06u²` below and `3.93u²`
//! above. Should it rise further it is a multiple of `2^52`, which only lets that `low` reach `2u`.
#![deny(unsafe_code)]

use std::arch::x86_64::__m256i;

use super::constants::{half_of, inverse_power, modulus, signed_digit};
use super::doubles::{
    Doubles, RADIX, add, align_spills, each, from_integers, fused, nearest, pin, splat, split, sub,
    with_features,
};
use super::limbs::{self, Limbs};
use crate::field::{Field, MAX_PRODUCTS};

const MIDDLE: f64 = (3.0 + 1.0 / 64.0) * RADIX * RADIX;

/// The multiples that reduction adds: of `2^−153`, `2^−102` and `2^−51`, and twice of `p`.
struct Reduction {
    powers: [[f64; 5]; 3],
    p: [f64; 5],
    minus_inverse: f64,
}

impl Reduction {
    /// It does not compile for a field in which the constants of one column exceed `3.9u`.
    const fn of<F: Field>() -> Self {
        let powers = [inverse_power(F::P, 153), inverse_power(F::P, 102), inverse_power(F::P, 51)];
        let (p, mut i) = (modulus(F::P), 0);
        while i < 5 {
            let of_powers = powers[0][i].abs() + powers[1][i].abs() + powers[2][i].abs();
            let of_p = p[i].abs() + if i > 0 { p[i - 1].abs() } else { 0.0 };
            assert!(of_powers + of_p <= 3.9 * RADIX / 2.0);
            i += 1;
        }
        Self { powers, p, minus_inverse: signed_digit(F::MINUS_INVERSE as i64) as f64 }
    }
}

/// `(low, high)` with `low + high·RADIX = start + Σ x·y`, for `Σ |x·y| ≤ 4.06u²`.
/// Each product adds its low part to `low`, and at most `|x·y| / 2u + 1` to `high`.
macro_rules! column {
    ($start:expr; $($x:expr, $y:expr);*) => {{
        let (mut low, mut total) = ($start, splat(MIDDLE));
        $(
            let next = pin(fused($x, $y, total));
            low = pin(add(low, fused($x, $y, sub(total, next))));
            total = next;
        )*
        (low, fused(total, splat(1.0 / RADIX), splat(-MIDDLE / RADIX)))
    }};
}

/// Divides ten columns of at most `7.1u` by `2^255` modulo `p`. The first is at most `u`, and the
/// ninth `2u`.
///
/// The three lowest are replaced by multiples of inverse powers, which adds less than `2^−50 p` to the
/// result. Multiples of `p` clear the next two, which adds at most `0.501p`. So a product of tight
/// integers ends at most `(1.01² · 0.379 + 0.502) p < 0.9p`.
///
/// A column is split before anything is added to it. It then gets at most `1.96u` from the column
/// below and `5u` from its own products, so it stays below `8u`. The splits stand between steps
/// that wait for each other.
macro_rules! reduce {
    ($t:expr) => {{
        align_spills();
        let t: [Doubles; 10] = $t;
        let Reduction { powers, p, minus_inverse } = const { Reduction::of::<F>() };
        let p = each!(limb i => splat(p[i]));
        let [k0, k1, k2] = each!(k in [0, 1, 2] => each!(limb i => splat(powers[k][i])));
        let mut carry = splat(-0.0);
        let mut digit = |column| {
            let (digit, over) = split(column);
            add(digit, std::mem::replace(&mut carry, over))
        };
        let (d0, d1, d2) = (t[0], digit(t[1]), digit(t[2]));
        let (low3, high3) = column!(digit(t[3]); d0, k0[0]; d1, k1[0]; d2, k2[0]);
        let own4 = digit(t[4]);
        let (m3, high3) = clear(low3, high3, minus_inverse, p[0]);
        let (own5, own6) = (digit(t[5]), digit(t[6]));
        let (low4, high4) = column!(own4; d0, k0[1]; d1, k1[1]; d2, k2[1]; m3, p[1]);
        let own7 = digit(t[7]);
        let (m4, high4) = clear(add(low4, high3), high4, minus_inverse, p[0]);
        let (low5, high5) = column!(own5; d0, k0[2]; d1, k1[2]; d2, k2[2]; m3, p[2]; m4, p[1]);
        let (low6, high6) = column!(own6; d0, k0[3]; d1, k1[3]; d2, k2[3]; m3, p[3]; m4, p[2]);
        let (low7, high7) = column!(own7; d0, k0[4]; d1, k1[4]; d2, k2[4]; m3, p[4]; m4, p[3]);
        let (low8, high8) = column!(add(t[8], carry); m4, p[4]);
        let (lows, highs) = ([low5, low6, low7, low8, t[9]], [high4, high5, high6, high7, high8]);
        limbs::carry(each!(limb i => add(lows[i], highs[i])))
    }};
}

/// Only the fourth column's total can pass `2^104`, at its last product: `1.5u + 3u + 2u`.
/// The fifth is the largest, with `2u` from below and `5u` of its own, and needs two totals.
macro_rules! columns {
    ($a:expr, $b:expr) => {{
        let (a, b): (&Limbs, &Limbs) = ($a, $b);
        let (t0, high) = column!(splat(-0.0); a[0], b[0]);
        let (t1, high) = column!(high; a[0], b[1]; a[1], b[0]);
        let (t2, high) = column!(high; a[0], b[2]; a[1], b[1]; a[2], b[0]);
        let (t3, high) = column!(high; a[0], b[3]; a[1], b[2]; a[2], b[1]; a[3], b[0]);
        let (part, high) = column!(high; a[0], b[4]; a[1], b[3]; a[2], b[2]);
        let (t4, more) = column!(part; a[3], b[1]; a[4], b[0]);
        let (t5, high) = column!(add(high, more); a[1], b[4]; a[2], b[3]; a[3], b[2]; a[4], b[1]);
        let (t6, high) = column!(high; a[2], b[4]; a[3], b[3]; a[4], b[2]);
        let (t7, high) = column!(high; a[3], b[4]; a[4], b[3]);
        let (t8, t9) = column!(high; a[4], b[4]);
        [t0, t1, t2, t3, t4, t5, t6, t7, t8, t9]
    }};
}

with_features! {
    /// The `m` of at most `u` for which `low + m·p0` is a multiple of the radix, and `high` plus that
    /// multiple. Having 51 bits at most, the multiple is exact.
    fn clear(low: Doubles, high: Doubles, minus_inverse: f64, p0: Doubles) -> (Doubles, Doubles) {
        let (digit, carry) = split(low);
        let rounded = fused(digit, splat(minus_inverse), splat(MIDDLE));
        let m = fused(digit, splat(minus_inverse), sub(splat(MIDDLE), rounded));
        (m, fused(fused(m, p0, digit), splat(1.0 / RADIX), add(high, carry)))
    }

    pub fn mul<F: Field>(a: &Limbs, b: &Limbs) -> Limbs {
        reduce!(columns!(a, b))
    }

    pub fn scale<F: Field>(a: &mut Limbs, b: &Limbs) {
        *a = reduce!(columns!(&*a, b));
    }

    /// `Σ ±a·b`. A product's columns are carried before they are added, which leaves each at most
    /// `u + 4`, so five terms fit the reduction. They end at most `(5 · 0.387 + 0.502) p < 3p`.
    pub fn sum<'a, F: Field>(
        terms: impl ExactSizeIterator<Item = (&'a Limbs, &'a Limbs, bool)>,
    ) -> Limbs {
        assert!(terms.len() <= MAX_PRODUCTS);
        let mut t = [splat(0.0); 10];
        for (a, b, negated) in terms {
            let (own, sign) = (columns!(a, b), splat(if negated { -1.0 } else { 1.0 }));
            t[0] = fused(sign, own[0], t[0]);
            let mut carry = splat(-0.0);
            let _: [(); 8] = each!(i in [1, 2, 3, 4, 5, 6, 7, 8] => {
                let (digit, over) = split(own[i]);
                t[i] = pin(fused(sign, add(digit, std::mem::replace(&mut carry, over)), t[i]));
            });
            t[9] = fused(sign, add(own[9], carry), t[9]);
        }
        for i in [0, 8] {
            let (digit, over) = split(t[i]);
            (t[i], t[i + 1]) = (digit, add(t[i + 1], over));
        }
        limbs::carry(limbs::centre::<F>(reduce!(t)))
    }

    /// The elements `v`, for `|v| < 2^32`. The top limbs give the nearest multiple of `p` to within
    /// `2^−16`, so at most `0.501p` is left, and its sixth column fits into the fifth exactly.
    pub fn of_integers<F: Field>(values: [__m256i; 2]) -> Limbs {
        let (one, p) = const { (half_of(F::R, F::P), modulus(F::P)) };
        let v = from_integers(values);
        let (q, mut high) = (nearest(v, -one[4] / p[4]), splat(-0.0));
        let mut t = each!(limb i => {
            let low;
            (low, high) = column!(high; v, splat(one[i]); q, splat(p[i]));
            low
        });
        t[4] = fused(high, splat(RADIX), t[4]);
        limbs::carry(t)
    }

    /// Its totals are those of `mul`, with fewer low parts.
    pub fn square<F: Field>(a: &Limbs) -> Limbs {
        let twice = each!(i in [0, 1, 2, 3] => add(a[i], a[i]));
        let (t0, high) = column!(splat(-0.0); a[0], a[0]);
        let (t1, high) = column!(high; twice[0], a[1]);
        let (t2, high) = column!(high; twice[0], a[2]; a[1], a[1]);
        let (t3, high) = column!(high; twice[0], a[3]; twice[1], a[2]);
        let (part, high) = column!(high; twice[0], a[4]; twice[1], a[3]);
        let (t4, more) = column!(part; a[2], a[2]);
        let (t5, high) = column!(add(high, more); twice[1], a[4]; twice[2], a[3]);
        let (t6, high) = column!(high; twice[2], a[4]; a[3], a[3]);
        let (t7, high) = column!(high; twice[3], a[4]);
        let (t8, t9) = column!(high; a[4], a[4]);
        reduce!([t0, t1, t2, t3, t4, t5, t6, t7, t8, t9])
    }
}
