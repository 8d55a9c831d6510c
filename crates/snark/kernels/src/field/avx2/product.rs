//! Montgomery's product on the floating-point multiplier, [column](super::column) by column.
#![deny(unsafe_code)]

use std::arch::x86_64::__m256i;

use super::column::Column;
use super::constants::{half_of, inverse_power, modulus, signed_digit};
use super::doubles::{
    Constant, RADIX, add, align_spills, each, from_integers, fused, nearest, pin, splat, split,
    sub, with_features,
};
use super::limbs::{self, Limbs};
use crate::field::{Field, MAX_PRODUCTS};

/// The multiples that reduction adds: of `2^−153`, `2^−102` and `2^−51`, and twice of `p`.
struct Reduction {
    powers: [[Constant; 5]; 3],
    p: [Constant; 5],
    minus_inverse: Constant,
}

impl Reduction {
    /// It does not compile for a field in which the constants of one column exceed `3.9u`, or
    /// `minus_inverse` exceeds `0.9u`.
    const fn of<F: Field>() -> Self {
        let powers = [inverse_power(F::P, 153), inverse_power(F::P, 102), inverse_power(F::P, 51)];
        let (p, mut i) = (modulus(F::P), 0);
        while i < 5 {
            let of_powers = powers[0][i].abs() + powers[1][i].abs() + powers[2][i].abs();
            let of_p = p[i].abs() + if i > 0 { p[i - 1].abs() } else { 0.0 };
            assert!(of_powers + of_p <= 3.9 * RADIX / 2.0);
            i += 1;
        }
        let minus_inverse = signed_digit(F::MINUS_INVERSE as i64) as f64;
        assert!(minus_inverse.abs() <= 0.9 * RADIX / 2.0);
        Self {
            powers: each!(k in [0, 1, 2] => each!(limb i => Constant::new(powers[k][i]))),
            p: each!(limb i => Constant::new(p[i])),
            minus_inverse: Constant::new(minus_inverse),
        }
    }
}

/// `Σ x·y`, or with `start =>` that plus a `start` below `7u`, which the first product absorbs.
macro_rules! column {
    ($start:expr => $x0:expr, $y0:expr $(; $x:expr, $y:expr)*) => {
        Column::from($start).plus_absorbing($x0, &$y0)$(.plus($x, &$y))*
    };
    ($x0:expr, $y0:expr $(; $x:expr, $y:expr)*) => { Column::of($x0, &$y0)$(.plus($x, &$y))* };
}

/// The [parts](Column::parts) of one column of `a·b`, given the `high` part of the one below.
///
/// Only the fourth's total can pass `2^104`, at its last product, so it is at most `1.5u + 3u + 2u`.
/// The fifth needs two totals, and the sixth is at most `2.3u + 4u`.
#[rustfmt::skip]
macro_rules! of_product {
    (0, $high:ident, $a:ident, $b:ident) => { column!($a[0], $b[0]).parts() };
    (1, $high:ident, $a:ident, $b:ident) => {
        column!($a[0], $b[1]; $a[1], $b[0]).and($high).settled().parts()
    };
    (2, $high:ident, $a:ident, $b:ident) => {
        column!($a[0], $b[2]; $a[1], $b[1]; $a[2], $b[0]).and($high).settled().parts()
    };
    (3, $high:ident, $a:ident, $b:ident) => {
        column!($a[0], $b[3]; $a[1], $b[2]; $a[2], $b[1]; $a[3], $b[0]).and($high).parts()
    };
    (4, $high:ident, $a:ident, $b:ident) => {{
        let (part, high) = column!($a[0], $b[4]; $a[1], $b[3]; $a[2], $b[2]).and($high).parts();
        let (low, more) = column!(part => $a[3], $b[1]; $a[4], $b[0]).parts();
        (low, pin(add(high, more)))
    }};
    (5, $high:ident, $a:ident, $b:ident) => {
        column!($a[1], $b[4]; $a[2], $b[3]; $a[3], $b[2]; $a[4], $b[1]).and($high).parts()
    };
    (6, $high:ident, $a:ident, $b:ident) => {
        column!($a[2], $b[4]; $a[3], $b[3]; $a[4], $b[2]).and($high).parts()
    };
    (7, $high:ident, $a:ident, $b:ident) => { column!($a[3], $b[4]; $a[4], $b[3]).and($high).parts() };
    (8, $high:ident, $a:ident, $b:ident) => { column!($a[4], $b[4]).and($high).parts() };
}

/// The same for `a²`, given `twice` its limbs. Its totals are those of a product, with fewer low parts.
#[rustfmt::skip]
macro_rules! of_square {
    (0, $high:ident, $a:ident, $twice:ident) => { column!($a[0], $a[0]).parts() };
    (1, $high:ident, $a:ident, $twice:ident) => { column!($twice[0], $a[1]).and($high).settled().parts() };
    (2, $high:ident, $a:ident, $twice:ident) => {
        column!($twice[0], $a[2]; $a[1], $a[1]).and($high).settled().parts()
    };
    (3, $high:ident, $a:ident, $twice:ident) => {
        column!($twice[0], $a[3]; $twice[1], $a[2]).and($high).parts()
    };
    (4, $high:ident, $a:ident, $twice:ident) => {{
        let (part, high) = column!($twice[0], $a[4]; $twice[1], $a[3]).and($high).parts();
        let (low, more) = column!(part => $a[2], $a[2]).parts();
        (low, pin(add(high, more)))
    }};
    (5, $high:ident, $a:ident, $twice:ident) => {
        column!($twice[1], $a[4]; $twice[2], $a[3]).and($high).parts()
    };
    (6, $high:ident, $a:ident, $twice:ident) => {
        column!($twice[2], $a[4]; $a[3], $a[3]).and($high).parts()
    };
    (7, $high:ident, $a:ident, $twice:ident) => { column!($twice[3], $a[4]).and($high).parts() };
    (8, $high:ident, $a:ident, $twice:ident) => { column!($a[4], $a[4]).and($high).parts() };
}

/// The same for ten columns that are already there.
macro_rules! of_list {
    ($k:literal, $high:ident, $t:ident) => {{
        let _ = $high;
        ($t[$k], $t[9])
    }};
}

/// Divides the integer of these `columns` by `2^255` modulo `p`. The three lowest are at most `u`,
/// the fifth `3u`, the ninth `2u`, and the others below `7u`.
///
/// The three lowest are replaced by multiples of inverse powers, which adds less than `2^−50 p` to the
/// result. Multiples of `p` clear the next two, which adds at most `0.501p`. So a product of tight
/// integers ends at most `(1.01² · 0.379 + 0.502) p < 0.9p`.
///
/// A column gets at most `1.96u` from the one below. So the two that are cleared have low parts of at
/// most `4u`, and the others `2u + 4u + 1.96u`. The upper columns of the input are worked out between
/// the steps that wait for each other.
macro_rules! reduce {
    ($columns:ident!($($inputs:ident),*)) => {{
        align_spills();
        let Reduction { powers: [k0, k1, k2], p, minus_inverse } = const { &Reduction::of::<F>() };
        let (d0, high) = $columns!(0, p, $($inputs),*);
        let (d1, high) = $columns!(1, high, $($inputs),*);
        let (d2, high) = $columns!(2, high, $($inputs),*);
        let (t3, high) = $columns!(3, high, $($inputs),*);
        let (t4, high) = $columns!(4, high, $($inputs),*);
        let c3 = column!(t3 => d0, k0[0]; d1, k1[0]; d2, k2[0]);
        let (t5, high) = $columns!(5, high, $($inputs),*);
        let (m3, carry) = c3.cleared(minus_inverse, &p[0]);
        let (t6, high) = $columns!(6, high, $($inputs),*);
        let c4 = column!(d0, k0[1]).and(t4).plus(d1, &k1[1]).plus(d2, &k2[1]);
        let c4 = c4.plus_absorbing(m3, &p[1]).and(carry);
        let (t7, high) = $columns!(7, high, $($inputs),*);
        let (m4, carry) = c4.cleared(minus_inverse, &p[0]);
        let (t8, t9) = $columns!(8, high, $($inputs),*);
        let t = [t5, t6, t7];
        let c = each!(i in [0, 1, 2] => column!(t[i] => d0, k0[i + 2]; d1, k1[i + 2]; d2, k2[i + 2]));
        let [c5, c6, c7] = each!(i in [0, 1, 2] => c[i].plus(m3, &p[i + 2]).plus(m4, &p[i + 1]));
        let c8 = column!(m4, p[4]).and(t8);
        let (r0, carry) = c5.and(carry).settled().parts();
        let (r1, carry) = c6.and(carry).settled().parts();
        let (r2, carry) = c7.and(carry).settled().parts();
        let (r3, carry) = c8.and(carry).settled().parts();
        [r0, r1, r2, r3, add(t9, carry)]
    }};
}

with_features! {
    pub fn mul<F: Field>(a: &Limbs, b: &Limbs) -> Limbs {
        reduce!(of_product!(a, b))
    }

    pub fn scale<F: Field>(a: &mut Limbs, b: &Limbs) {
        *a = reduce!(of_product!(a, b));
    }

    pub fn square<F: Field>(a: &Limbs) -> Limbs {
        let twice = each!(i in [0, 1, 2, 3] => add(a[i], a[i]));
        reduce!(of_square!(a, twice))
    }

    /// `Σ ±a·b`. Each term absorbs the columns of those before it, and leaves them at most `6u`.
    /// Five terms end at most `(5 · 0.387 + 0.502) p < 3p`.
    pub fn sum<'a, F: Field>(
        terms: impl ExactSizeIterator<Item = (&'a Limbs, &'a Limbs, bool)>,
    ) -> Limbs {
        assert!(terms.len() <= MAX_PRODUCTS);
        let mut t = [splat(0.0); 10];
        for (a, b, negated) in terms {
            let a = if negated { each!(limb i => sub(splat(0.0), a[i])) } else { *a };
            let mut high;
            (t[0], high) = column!(t[0] => a[0], b[0]).parts();
            (t[1], high) = column!(t[1] => a[0], b[1]; a[1], b[0]).and(high).parts();
            (t[2], high) = column!(t[2] => a[0], b[2]; a[1], b[1]; a[2], b[0]).and(high).parts();
            let c3 = column!(t[3] => a[0], b[3]; a[1], b[2]).plus_absorbing(a[2], &b[1]);
            (t[3], high) = c3.plus(a[3], &b[0]).and(high).parts();
            let (part, more) = column!(t[4] => a[0], b[4]; a[1], b[3]; a[2], b[2]).and(high).parts();
            (t[4], high) = column!(part => a[3], b[1]; a[4], b[0]).parts();
            let c5 = column!(t[5] => a[1], b[4]; a[2], b[3]).plus_absorbing(a[3], &b[2]);
            (t[5], high) = c5.plus(a[4], &b[1]).and(add(high, more)).parts();
            (t[6], high) = column!(t[6] => a[2], b[4]; a[3], b[3]; a[4], b[2]).and(high).parts();
            (t[7], high) = column!(t[7] => a[3], b[4]; a[4], b[3]).and(high).parts();
            (t[8], high) = column!(t[8] => a[4], b[4]).and(high).parts();
            t[9] = add(t[9], high);
        }
        for i in [0, 1, 2, 8] {
            let (digit, over) = split(t[i]);
            (t[i], t[i + 1]) = (digit, add(t[i + 1], over));
        }
        limbs::carry(limbs::centre::<F>(reduce!(of_list!(t))))
    }

    /// The elements `v`, for `|v| < 2^32`. The top limbs give the nearest multiple of `p` to within
    /// `2^−16`, so at most `0.501p` is left, and its sixth column fits into the fifth exactly.
    pub fn of_integers<F: Field>(values: [__m256i; 2]) -> Limbs {
        let (one, p) = const { (half_of(F::R, F::P), modulus(F::P)) };
        let constants = const { &each!(limb i => [
            Constant::new(half_of(F::R, F::P)[i]),
            Constant::new(modulus(F::P)[i]),
        ]) };
        let v = from_integers(values);
        let (q, mut high) = (nearest(v, -one[4] / p[4]), splat(-0.0));
        let mut t = each!(limb i => {
            let low;
            (low, high) = column!(v, constants[i][0]; q, constants[i][1]).and(high).parts();
            low
        });
        t[4] = fused(high, splat(RADIX), t[4]);
        limbs::carry(t)
    }
}
