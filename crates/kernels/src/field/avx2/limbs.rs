//! Four integers in five limbs of 51 bits: conversion, sums and comparison.
//!
//! A value is *carried* if it is not negative and its four lower limbs are below `2^51`. Every
//! function takes and returns carried values below `2p < 2^255`, unless it says otherwise.

use std::arch::x86_64::*;

use crate::field::{Field, Words};

/// Limb `i` of each of four lanes, lowest first.
pub type Limbs = [__m256i; 5];

pub const MASK: i64 = (1 << 51) - 1;

pub const fn split(words: Words) -> [i64; 5] {
    let [a, b, c, d] = words;
    let [a, b, c, d, top] = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
    [a as i64 & MASK, b as i64 & MASK, c as i64 & MASK, d as i64 & MASK, top as i64]
}

/// `k·p`, with each lower limb raised by `2^54` at the expense of the next. AVX2 cannot shift a
/// negative limb, and adding this leaves none.
const fn raised_multiple(p: Words, k: i64) -> [i64; 5] {
    let [a, b, c, d, top] = split(p);
    let (loan, debt) = (1 << 54, 1 << 3);
    let both = loan - debt;
    [k * a + loan, k * b + both, k * c + both, k * d + both, k * top - debt]
}

/// Declares functions that are compiled for this kernel's instructions.
macro_rules! with_features {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2,fma")] #[inline] $function)* };
}
pub(super) use with_features;

/// An array of an expression for each limb, spelled out so that it is certain to be unrolled.
macro_rules! by_limbs {
    ($i:ident => $limb:expr) => {
        [
            {
                let $i = 0;
                $limb
            },
            {
                let $i = 1;
                $limb
            },
            {
                let $i = 2;
                $limb
            },
            {
                let $i = 3;
                $limb
            },
            {
                let $i = 4;
                $limb
            },
        ]
    };
}
pub(super) use by_limbs;

with_features! {
    pub fn call<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    pub fn splat(value: i64) -> __m256i {
        _mm256_set1_epi64x(value)
    }

    pub fn low_bits(limb: __m256i) -> __m256i {
        _mm256_and_si256(limb, splat(MASK))
    }

    fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
        let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            _mm256_permute2x128_si256::<0x20>(even_ab, even_cd),
            _mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd),
            _mm256_permute2x128_si256::<0x31>(even_ab, even_cd),
            _mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd),
        ]
    }

    fn join<const DOWN: i32, const UP: i32>(low: __m256i, high: __m256i) -> __m256i {
        _mm256_or_si256(_mm256_srli_epi64::<DOWN>(low), _mm256_slli_epi64::<UP>(high))
    }

    /// Each row is one lane's four words.
    pub fn from_rows(rows: [__m256i; 4]) -> Limbs {
        let [a, b, c, d] = transpose(rows);
        [
            low_bits(a),
            low_bits(join::<51, 13>(a, b)),
            low_bits(join::<38, 26>(b, c)),
            low_bits(join::<25, 39>(c, d)),
            _mm256_srli_epi64::<12>(d),
        ]
    }

    pub fn to_rows([a, b, c, d, e]: Limbs) -> [__m256i; 4] {
        transpose([join::<0, 51>(a, b), join::<13, 38>(b, c), join::<26, 25>(c, d), join::<39, 12>(d, e)])
    }

    /// No lower limb may be negative. The top one keeps the sign of the whole.
    pub fn carry(mut x: Limbs) -> Limbs {
        for i in 0..4 {
            x[i + 1] = _mm256_add_epi64(x[i + 1], _mm256_srli_epi64::<51>(x[i]));
            x[i] = low_bits(x[i]);
        }
        x
    }

    /// Takes `x` in `((K − 2) p, (K + 2) p)`, with signed lower limbs below `2^53` in size.
    ///
    /// With `y = x − K·p`, the top limb tells `y < −p/2`, `y > p/2` or neither, to within `2^208`.
    /// The result is `y + 2p`, `y` or `y + p`: in each case within `[0, 2p)`, with `p/2` to spare
    /// where a threshold decides. The lowest value, `y = −2p`, is allowed too.
    fn reduce<F: Field, const K: i64>(x: Limbs) -> Limbs {
        let top = const { split(F::P)[4] };
        let above = |threshold| _mm256_cmpgt_epi64(x[4], splat(K * top + threshold));
        let minus_count = _mm256_add_epi32(above(-top / 2), above(top / 2));
        let last_entry = splat(5 << 32 | 4);
        let entry = _mm256_add_epi32(last_entry, _mm256_add_epi32(minus_count, minus_count));
        let [none, once, twice] = const {
            [raised_multiple(F::P, -K), raised_multiple(F::P, 1 - K), raised_multiple(F::P, 2 - K)]
        };
        carry(by_limbs!(i => {
            let table = _mm256_setr_epi64x(none[i], once[i], twice[i], 0);
            _mm256_add_epi64(x[i], _mm256_permutevar8x32_epi32(table, entry))
        }))
    }

    pub fn add<F: Field>(a: Limbs, b: Limbs) -> Limbs {
        reduce::<F, 2>(by_limbs!(i => _mm256_add_epi64(a[i], b[i])))
    }

    pub fn sub<F: Field>(a: Limbs, b: Limbs) -> Limbs {
        reduce::<F, 0>(by_limbs!(i => _mm256_sub_epi64(a[i], b[i])))
    }

    pub fn plus_or_minus<F: Field>(a: Limbs, mask: u32, b: Limbs) -> Limbs {
        let p = const { split(F::P) };
        let negated = by_limbs!(i => _mm256_sub_epi64(splat(2 * p[i]), b[i]));
        sub::<F>(a, select(mask, negated, b))
    }

    /// `set` in the lanes whose sign bit is set in `signs`.
    fn blend(signs: __m256i, set: Limbs, clear: Limbs) -> Limbs {
        let float = |limb| _mm256_castsi256_pd(limb);
        by_limbs!(i => _mm256_castpd_si256(_mm256_blendv_pd(float(clear[i]), float(set[i]), float(signs))))
    }

    pub fn select(mask: u32, set: Limbs, clear: Limbs) -> Limbs {
        blend(_mm256_sllv_epi64(splat(mask.into()), _mm256_setr_epi64x(63, 62, 61, 60)), set, clear)
    }

    pub fn canonical<F: Field>(x: Limbs) -> Limbs {
        let minus_p = const { raised_multiple(F::P, -1) };
        let less = carry(by_limbs!(i => _mm256_add_epi64(x[i], splat(minus_p[i]))));
        blend(less[4], x, less)
    }

    /// The lanes that are 0 or `p`.
    pub fn zeros<F: Field>(x: Limbs) -> u32 {
        let equal = |limbs: [i64; 5]| {
            let mut all = splat(-1);
            for i in 0..5 {
                all = _mm256_and_si256(all, _mm256_cmpeq_epi64(x[i], splat(limbs[i])));
            }
            _mm256_movemask_pd(_mm256_castsi256_pd(all)) as u32
        };
        equal([0; 5]) | equal(const { split(F::P) })
    }
}
