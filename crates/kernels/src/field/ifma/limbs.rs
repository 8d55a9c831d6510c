//! Arithmetic on eight integers of five 52-bit limbs each: vector `i` holds limb `i` of all eight.
//!
//! Limbs are *tight* if each is in `[0, 2^52)`, and *loose* if they are signed and not yet carried.
//! Every `pub(super)` function takes and returns tight limbs of integers in `[0, 2p)`.
#![deny(unsafe_code)]

use std::arch::x86_64::*;

use crate::field::{Field, Words};

pub(super) type Limbs = [__m512i; 5];

const MASK: i64 = (1 << 52) - 1;

const fn split(w: Words) -> [i64; 5] {
    [
        w[0] as i64 & MASK,
        (w[0] >> 52 | w[1] << 12) as i64 & MASK,
        (w[1] >> 40 | w[2] << 24) as i64 & MASK,
        (w[2] >> 28 | w[3] << 36) as i64 & MASK,
        (w[3] >> 16) as i64,
    ]
}

/// For each `j` in `-8..8`, at index `j mod 16`, the loose limbs of the multiple `k·p` with
/// `j·2^253 − p − 2^213 < k·p < j·2^253 − 2^211`.
///
/// `k` comes from the top limb of `p` alone. As `|k| ≤ 6`, that errs by under `6·2^208`, which
/// the margin of `16·2^208` absorbs.
const fn multiples(p: [i64; 5]) -> [[i64; 16]; 5] {
    let mut table = [[0; 16]; 5];
    let mut entry = 0;
    while entry < 5 * 16 {
        let (limb, index) = (entry / 16, entry % 16);
        let j = (index as i64 ^ 8) - 8;
        table[limb][index] = ((j << 45) - 16).div_euclid(p[4]) * p[limb];
        entry += 1;
    }
    table
}

/// Whatever is inlined into `body` is compiled with these instructions.
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn call<T>(body: impl FnOnce() -> T) -> T {
    body()
}

#[inline]
#[target_feature(enable = "avx512f")]
fn vector(v: &[i64]) -> __m512i {
    _mm512_setr_epi64(v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7])
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(limbs: [i64; 5]) -> Limbs {
    let mut out = [_mm512_setzero_si512(); 5];
    for i in 0..5 {
        out[i] = _mm512_set1_epi64(limbs[i]);
    }
    out
}

#[inline]
#[target_feature(enable = "avx512f")]
fn low_52(v: __m512i) -> __m512i {
    _mm512_and_si512(v, _mm512_set1_epi64(MASK))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn loose_sum(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        a[i] = _mm512_add_epi64(a[i], b[i]);
    }
    a
}

#[inline]
#[target_feature(enable = "avx512f")]
fn loose_difference(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        a[i] = _mm512_sub_epi64(a[i], b[i]);
    }
    a
}

/// The same integers with the four low limbs tight. The top limb takes the sign.
#[inline]
#[target_feature(enable = "avx512f")]
fn carry(mut a: Limbs) -> Limbs {
    for i in 0..4 {
        a[i + 1] = _mm512_add_epi64(a[i + 1], _mm512_srai_epi64::<52>(a[i]));
        a[i] = low_52(a[i]);
    }
    a
}

/// Takes loose limbs, each below `2^54` in size, of an integer in `(−5p, 5p)`, to `(0, 1.67p)`.
///
/// The top limb gives `j` in `-8..8` with `j·2^253 − 2^211 < a < (j + 1)·2^253 + 2^211`.
/// Taking off entry `j` of [`multiples`] leaves more than 0 and less than `p + 2^253 + 2^214`.
/// An exact comparison would need a second chain of carries.
#[inline]
#[target_feature(enable = "avx512f")]
fn reduce<F: Field>(mut a: Limbs) -> Limbs {
    let table = const { &multiples(split(F::P)) };
    let j = _mm512_srai_epi64::<45>(a[4]);
    for i in 0..5 {
        let multiple = _mm512_permutex2var_epi64(vector(&table[i][..8]), j, vector(&table[i][8..]));
        a[i] = _mm512_sub_epi64(a[i], multiple);
    }
    carry(a)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn add<F: Field>(a: Limbs, b: Limbs) -> Limbs {
    reduce::<F>(loose_sum(a, b))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn sub<F: Field>(a: Limbs, b: Limbs) -> Limbs {
    reduce::<F>(loose_difference(a, b))
}

/// Below `p`.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn canonical<F: Field>(a: Limbs) -> Limbs {
    let less_p = carry(loose_difference(a, splat(const { split(F::P) })));
    select(_mm512_cmplt_epi64_mask(less_p[4], _mm512_setzero_si512()), a, less_p)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn zeros<F: Field>(a: Limbs) -> u8 {
    let p = splat(const { split(F::P) });
    let (mut is_zero, mut is_p) = (u8::MAX, u8::MAX);
    for i in 0..5 {
        is_zero &= _mm512_testn_epi64_mask(a[i], a[i]);
        is_p &= _mm512_cmpeq_epi64_mask(a[i], p[i]);
    }
    is_zero | is_p
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn select(mask: u8, set: Limbs, mut clear: Limbs) -> Limbs {
    for i in 0..5 {
        clear[i] = _mm512_mask_blend_epi64(mask, clear[i], set[i]);
    }
    clear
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
fn accumulate(columns: &mut [__m512i; 10], at: usize, a: __m512i, b: __m512i) {
    columns[at] = _mm512_madd52lo_epu64(columns[at], a, b);
    columns[at + 1] = _mm512_madd52hi_epu64(columns[at + 1], a, b);
}

/// Runs `$body` for `$i` in `0..5`. A loop that the compiler left rolled would put the columns in
/// memory.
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

/// Montgomery's reduction of ten columns `t`: an integer `≡ t / 2^260` and below `t / 2^260 + p`.
///
/// A column gathers at most 10 terms below `2^52` from the product, 10 from here and one carry,
/// so it stays below `2^57`. It is a macro because a call would pass the columns through memory.
macro_rules! montgomery {
    ($t:ident) => {{
        let p = splat(const { split(F::P) });
        let minus_inverse = _mm512_set1_epi64(F::MINUS_INVERSE as i64 & MASK);
        unrolled!(i => {
            let m = _mm512_madd52lo_epu64(_mm512_setzero_si512(), $t[i], minus_inverse);
            // The low half of `m · p[0]` rounds column `i` up to a multiple of 2^52, so the carry
            // is known without it, and without waiting for `m`.
            let rounded_up = _mm512_add_epi64($t[i], _mm512_set1_epi64(MASK));
            $t[i + 1] = _mm512_add_epi64($t[i + 1], _mm512_srli_epi64::<52>(rounded_up));
            $t[i + 1] = _mm512_madd52hi_epu64($t[i + 1], m, p[0]);
            for j in 1..5 {
                accumulate(&mut $t, i + j, m, p[j]);
            }
        });
        carry([$t[5], $t[6], $t[7], $t[8], $t[9]])
    }};
}

/// `a · b / 2^256`, computed as `16a · b / 2^260` so that elements keep arkworks' representation.
///
/// `16a < 32p < 2^260` fits five limbs, and the result is below `(4 / 5.28 + 1) p < 1.76p`.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn mul<F: Field>(a: Limbs, b: Limbs) -> Limbs {
    let a = shifted::<4, 48>(a);
    let mut t = [_mm512_setzero_si512(); 10];
    unrolled!(i => {
        for j in 0..5 {
            accumulate(&mut t, i + j, a[i], b[j]);
        }
    });
    montgomery!(t)
}

/// `(4a)² / 2^260`, with each cross product computed once. The bounds are those of [`mul`].
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn square<F: Field>(a: Limbs) -> Limbs {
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
    montgomery!(t)
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn from_integers<F: Field>(values: [i64; 8]) -> Limbs {
    let (values, zero) = (vector(&values), _mm512_setzero_si512());
    let signed = [low_52(values), _mm512_srai_epi64::<52>(values), zero, zero, zero];
    let positive = carry(loose_sum(signed, splat(const { split(F::P) })));
    mul::<F>(splat(const { split(F::R_SQUARED) }), positive)
}

/// Two rows side by side.
#[inline]
#[target_feature(enable = "avx512f")]
fn join(low: __m256i, high: __m256i) -> __m512i {
    _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high)
}

/// Limb by limb, `low >> DOWN | high << UP`.
#[inline]
#[target_feature(enable = "avx512f")]
fn straddle<const DOWN: u32, const UP: u32>(low: __m512i, high: __m512i) -> __m512i {
    _mm512_or_si512(_mm512_srli_epi64::<DOWN>(low), _mm512_slli_epi64::<UP>(high))
}

/// Transposes the 4 × 4 matrix of words in each half of the vectors. It is its own inverse.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let (ab_even, ab_odd) = (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
    let (cd_even, cd_odd) = (_mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d));
    let first = vector(&[0, 1, 8, 9, 4, 5, 12, 13]);
    let second = vector(&[2, 3, 10, 11, 6, 7, 14, 15]);
    [
        _mm512_permutex2var_epi64(ab_even, first, cd_even),
        _mm512_permutex2var_epi64(ab_odd, first, cd_odd),
        _mm512_permutex2var_epi64(ab_even, second, cd_even),
        _mm512_permutex2var_epi64(ab_odd, second, cd_odd),
    ]
}

/// From eight integers of four 64-bit words each.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn from_rows(r: [__m256i; 8]) -> Limbs {
    let w = transpose([join(r[0], r[4]), join(r[1], r[5]), join(r[2], r[6]), join(r[3], r[7])]);
    [
        low_52(w[0]),
        low_52(straddle::<52, 12>(w[0], w[1])),
        low_52(straddle::<40, 24>(w[1], w[2])),
        low_52(straddle::<28, 36>(w[2], w[3])),
        _mm512_srli_epi64::<16>(w[3]),
    ]
}

/// The inverse of [`from_rows`].
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn to_rows(a: Limbs) -> [__m256i; 8] {
    let pairs = transpose([
        straddle::<0, 52>(a[0], a[1]),
        straddle::<12, 40>(a[1], a[2]),
        straddle::<24, 28>(a[2], a[3]),
        straddle::<36, 16>(a[3], a[4]),
    ]);
    let mut rows = [_mm256_setzero_si256(); 8];
    for i in 0..4 {
        rows[i] = _mm512_castsi512_si256(pairs[i]);
        rows[i + 4] = _mm512_extracti64x4_epi64::<1>(pairs[i]);
    }
    rows
}
