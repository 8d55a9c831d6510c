//! Arithmetic on eight integers of five 52-bit limbs each: vector `i` holds limb `i` of all eight.
//!
//! Limbs are *tight* if each is in `[0, 2^52)`, and *loose* if they are signed and not yet carried.
//! Unless it says otherwise, a function takes and returns tight limbs of integers in `[0, 2p)`.
#![deny(unsafe_code)]

use std::arch::x86_64::*;

use crate::field::{Field, Words};

pub(super) type Limbs = [__m512i; 5];

pub(super) const MASK: i64 = (1 << 52) - 1;

pub(super) const fn split(w: Words) -> [i64; 5] {
    [
        w[0] as i64 & MASK,
        (w[0] >> 52 | w[1] << 12) as i64 & MASK,
        (w[1] >> 40 | w[2] << 24) as i64 & MASK,
        (w[2] >> 28 | w[3] << 36) as i64 & MASK,
        (w[3] >> 16) as i64,
    ]
}

/// For each `j` in `-8..8`, at index `j mod 16`, the loose limbs of the multiple `k·p` with
/// `j·2^253 − p − 2^217 < k·p < j·2^253 − 2^215`.
///
/// `k` comes from the top limb of `p` alone. As `|k| ≤ 6`, that errs by under `6·2^208`, which
/// the margin of `256·2^208` absorbs.
const fn multiples(p: [i64; 5]) -> [[i64; 16]; 5] {
    let mut table = [[0; 16]; 5];
    let mut entry = 0;
    while entry < 5 * 16 {
        let (limb, index) = (entry / 16, entry % 16);
        let j = (index as i64 ^ 8) - 8;
        table[limb][index] = ((j << 45) - 256).div_euclid(p[4]) * p[limb];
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
pub(super) fn vector(v: &[i64]) -> __m512i {
    _mm512_setr_epi64(v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7])
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn modulus<F: Field>() -> Limbs {
    let limbs = const { split(F::P) };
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
pub(super) fn loose_sum(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        a[i] = _mm512_add_epi64(a[i], b[i]);
    }
    a
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn loose_difference(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        a[i] = _mm512_sub_epi64(a[i], b[i]);
    }
    a
}

/// The same integers with the four low limbs tight. The top limb takes the sign.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn carry(mut a: Limbs) -> Limbs {
    for i in 0..4 {
        a[i + 1] = _mm512_add_epi64(a[i + 1], _mm512_srai_epi64::<52>(a[i]));
        a[i] = low_52(a[i]);
    }
    a
}

/// Takes loose limbs, each below `2^58` in size, of an integer in `(−5p, 5p)`, to `(0, 1.67p)`.
///
/// The top limb gives `j` in `-8..8` with `j·2^253 − 2^215 < a < (j + 1)·2^253 + 2^215`.
/// Taking off entry `j` of [`multiples`] leaves more than 0 and less than `p + 2^253 + 2^218`.
/// An exact comparison would need a second chain of carries.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn reduce<F: Field>(mut a: Limbs) -> Limbs {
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

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn plus_or_minus<F: Field>(a: Limbs, plus: u8, b: Limbs) -> Limbs {
    reduce::<F>(select(plus, loose_sum(a, b), loose_difference(a, b)))
}

/// Below `p`.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn canonical<F: Field>(a: Limbs) -> Limbs {
    let less_p = carry(loose_difference(a, modulus::<F>()));
    select(_mm512_cmplt_epi64_mask(less_p[4], _mm512_setzero_si512()), a, less_p)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn zeros<F: Field>(a: Limbs) -> u8 {
    let p = modulus::<F>();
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
