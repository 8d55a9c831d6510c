//! Montgomery products on IFMA.
//!
//! Five limbs make the natural radix `2^260`. One factor is first multiplied by 16, so that elements
//! keep the radix `2^256` that they have in memory. The reduction is a chain of dependent steps,
//! so each function takes two independent halves and alternates between them.
#![deny(unsafe_code)]
#![expect(clippy::needless_range_loop, reason = "the indices are the weights of the limbs")]

use std::arch::x86_64::*;

use super::limbs::{
    Limbs, MASK, carry, loose_difference, loose_sum, modulus, reduce, select, split, vector,
};
use crate::field::{Field, MAX_PRODUCTS};

type Halves = [Limbs; 2];

/// An unreduced product: column `i` has weight `2^(52·i)`.
type Columns = [__m512i; 10];

/// Runs `$body` for `$i` in `0..5`. A loop left rolled would put the columns in memory.
macro_rules! unrolled {
    ($i:ident => $body:block) => {
        unrolled!($i, $body, 0 1 2 3 4)
    };
    ($i:ident, $body:block, $($value:literal)*) => {
        $({
            let $i: usize = $value;
            $body
        })*
    };
}

/// `a · 2^UP`, for `DOWN = 52 − UP`. Bits above a limb's 52 are left dirty: IFMA ignores them.
#[inline]
#[target_feature(enable = "avx512f")]
fn shifted<const UP: u32, const DOWN: u32>(a: Limbs) -> Limbs {
    let mut out = [_mm512_slli_epi64::<UP>(a[0]); 5];
    for i in 1..5 {
        out[i] =
            _mm512_or_si512(_mm512_slli_epi64::<UP>(a[i]), _mm512_srli_epi64::<DOWN>(a[i - 1]));
    }
    out
}

/// Adds the 104-bit product `a · b` to columns `at` and `at + 1`.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn accumulate(t: &mut Columns, at: usize, a: __m512i, b: __m512i) {
    t[at] = _mm512_madd52lo_epu64(t[at], a, b);
    t[at + 1] = _mm512_madd52hi_epu64(t[at + 1], a, b);
}

/// `a · b`, with at most 9 terms below `2^52` in a column.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn product(a: Limbs, b: Limbs) -> Columns {
    let mut t = [_mm512_setzero_si512(); 10];
    unrolled!(i => {
        for j in 0..5 {
            accumulate(&mut t, i + j, a[i], b[j]);
        }
    });
    t
}

/// `(4a)²`, with each cross product computed once. Columns are no larger than in [`product`].
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn sixteen_squares(a: Limbs) -> Columns {
    let a = shifted::<2, 50>(a);
    let mut t = [_mm512_setzero_si512(); 10];
    unrolled!(i => {
        for j in 0..i {
            accumulate(&mut t, i + j, a[i], a[j]);
        }
    });
    for column in &mut t {
        *column = _mm512_add_epi64(*column, *column);
    }
    unrolled!(i => { accumulate(&mut t, 2 * i, a[i], a[i]) });
    t
}

/// Adds the multiple `m·p·2^(52·i)` that clears column `i`, and carries that column into the next.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn clear_column<F: Field>(t: &mut Columns, i: usize) {
    let (p, minus_inverse) = (modulus::<F>(), _mm512_set1_epi64(F::MINUS_INVERSE as i64 & MASK));
    let m = _mm512_madd52lo_epu64(_mm512_setzero_si512(), t[i], minus_inverse);
    // The low half of `m · p[0]` would round column `i` up to a multiple of 2^52, so the carry is
    // known without it.
    let rounded_up = _mm512_add_epi64(t[i], _mm512_set1_epi64(MASK));
    t[i + 1] = _mm512_add_epi64(t[i + 1], _mm512_srli_epi64::<52>(rounded_up));
    t[i + 1] = _mm512_madd52hi_epu64(t[i + 1], m, p[0]);
    for j in 1..5 {
        accumulate(t, i + j, m, p[j]);
    }
}

/// For each half `t`: loose limbs of an integer `≡ t / 2^260`, in `[0, t / 2^260 + p)`.
///
/// A column gains at most 9 more terms below `2^52` and one carry, so it stays below `2^57`.
/// This is a macro because a call would pass the columns through memory.
macro_rules! montgomery {
    ($low:expr, $high:expr) => {{
        let (mut low, mut high) = ($low, $high);
        unrolled!(i => {
            clear_column::<F>(&mut low, i);
            clear_column::<F>(&mut high, i);
        });
        ([low[5], low[6], low[7], low[8], low[9]], [high[5], high[6], high[7], high[8], high[9]])
    }};
}

/// `16a < 32p < 2^260` fits five limbs, and the result is below `(4 / 5.28 + 1) p < 1.76p`.
macro_rules! mul {
    ($a:ident, $b:ident) => {{
        let (low, high) = montgomery!(
            product(shifted::<4, 48>($a[0]), $b[0]),
            product(shifted::<4, 48>($a[1]), $b[1])
        );
        [carry(low), carry(high)]
    }};
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn mul<F: Field>(a: Halves, b: Halves) -> Halves {
    mul!(a, b)
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn scale<F: Field>(a: &mut Halves, b: &Halves) {
    *a = mul!(a, b);
}

/// The bounds are those of [`mul`].
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn square<F: Field>(a: Halves) -> Halves {
    let (low, high) = montgomery!(sixteen_squares(a[0]), sixteen_squares(a[1]));
    [carry(low), carry(high)]
}

/// `x² − a − b`, which lies in `(−4p, 1.76p)` before it is reduced.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn square_minus<F: Field>(x: Halves, a: Halves, b: Halves) -> Halves {
    let (low, high) = montgomery!(sixteen_squares(x[0]), sixteen_squares(x[1]));
    [
        reduce::<F>(loose_difference(low, loose_sum(a[0], b[0]))),
        reduce::<F>(loose_difference(high, loose_sum(a[1], b[1]))),
    ]
}

/// `16 · (to − from + 2p)`, which lies in `(0, 64p)` and so below `2^260`.
#[inline]
#[target_feature(enable = "avx512f")]
fn sixteen_steps<F: Field>(from: Limbs, to: Limbs) -> Limbs {
    let p = modulus::<F>();
    let mut step = loose_sum(loose_difference(to, from), loose_sum(p, p));
    for limb in &mut step {
        *limb = _mm512_slli_epi64::<4>(*limb);
    }
    carry(step)
}

/// `start + slope · (to − from)`, which is below `2p + (8 / 5.28 + 1) p < 4.52p` before it is reduced.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn advance<F: Field>(start: Halves, slope: Halves, from: Halves, to: Halves) -> Halves {
    let (low, high) = montgomery!(
        product(sixteen_steps::<F>(from[0], to[0]), slope[0]),
        product(sixteen_steps::<F>(from[1], to[1]), slope[1])
    );
    [reduce::<F>(loose_sum(low, start[0])), reduce::<F>(loose_sum(high, start[1]))]
}

/// `Σ ±a·b`, with `2p − a` for `−a`. Five terms give less than `(5 · 4 / 5.28 + 1) p < 4.8p`, and
/// with the reduction's own at most 54 parts below `2^52` in a column.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn sum<'a, F: Field>(
    terms: impl ExactSizeIterator<Item = (&'a Halves, &'a Halves, bool)>,
) -> Halves {
    assert!(terms.len() <= MAX_PRODUCTS);
    let zero = _mm512_setzero_si512();
    let (mut low, mut high) = ([zero; 10], [zero; 10]);
    for (a, b, negated) in terms {
        macro_rules! add_to {
            ($columns:ident, $half:literal) => {
                let a = match negated {
                    true => sixteen_steps::<F>(a[$half], [zero; 5]),
                    false => shifted::<4, 48>(a[$half]),
                };
                unrolled!(i => {
                    for j in 0..5 {
                        accumulate(&mut $columns, i + j, a[j], b[$half][i]);
                    }
                });
            };
        }
        add_to!(low, 0);
        add_to!(high, 1);
    }
    let (low, high) = montgomery!(low, high);
    [reduce::<F>(low), reduce::<F>(high)]
}

/// The elements `v`, for `|v| < 2^32`, as `±(|v|·R − q·p)`.
///
/// The top limbs give `R / p` to within `2^−44`, and so a `q` that leaves between `−0.01p` and `1.01p`.
/// The sixth column then fits into the fifth, where sums that wrap on the way do no harm.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn of_integers<F: Field>(values: [i64; 8]) -> Limbs {
    let (values, zero) = (vector(&values), _mm512_setzero_si512());
    let (one, p, size) = (const { split(F::R) }, modulus::<F>(), _mm512_abs_epi64(values));
    let ratio = const { (((split(F::R)[4] as i128) << 52) / split(F::P)[4] as i128) as i64 };
    let q = _mm512_madd52hi_epu64(zero, size, _mm512_set1_epi64(ratio));
    let (mut a, mut b) = ([zero; 10], [zero; 10]);
    unrolled!(i => {
        accumulate(&mut a, i, size, _mm512_set1_epi64(one[i]));
        accumulate(&mut b, i, q, p[i]);
    });
    let top = _mm512_add_epi64(a[4], _mm512_slli_epi64::<52>(_mm512_sub_epi64(a[5], b[5])));
    let rest = loose_difference([a[0], a[1], a[2], a[3], top], [b[0], b[1], b[2], b[3], b[4]]);
    let negative = _mm512_cmplt_epi64_mask(values, zero);
    reduce::<F>(select(negative, loose_difference([zero; 5], rest), rest))
}
