//! Eight doubles that hold integers, and the exact operations on them.
//!
//! Nothing here is approximate unless it says so: each caller shows that its results are integers of
//! at most `2^53 = 8u` in size. Rounding is to nearest, which Rust assumes everywhere.

use std::{arch::x86_64::*, mem::transmute};

/// Lanes 0 to 3, and lanes 4 to 7. Two halves give the multiplier independent work.
pub type Doubles = [__m256d; 2];

/// The weight of a limb over the one below. Bounds are given in `u = RADIX / 2 = 2^50`.
pub const RADIX: f64 = (1u64 << 51) as f64;

/// Declares functions that are compiled for this kernel's instructions.
macro_rules! with_features {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2,fma")] #[inline] $function)* };
}
pub(super) use with_features;

/// An array of an expression for each index, spelled out so that it is certain to be unrolled.
macro_rules! each {
    ($i:ident in [$($index:literal),*] => $value:expr) => { [$({ let $i: usize = $index; $value }),*] };
    (half $i:ident => $value:expr) => { each!($i in [0, 1] => $value) };
    (limb $i:ident => $value:expr) => { each!($i in [0, 1, 2, 3, 4] => $value) };
}
pub(super) use each;

/// One value in every lane.
pub type Constant = __m256d;

pub const fn constant(value: f64) -> Constant {
    // SAFETY: both types are four doubles.
    unsafe { transmute::<[f64; 4], __m256d>([value; 4]) }
}

with_features! {
    pub fn splat(value: f64) -> Doubles {
        [_mm256_set1_pd(value); 2]
    }

    /// From integers below `2^51` in size.
    pub fn from_integers(values: [__m256i; 2]) -> Doubles {
        let shift = _mm256_set1_pd(3.0 * RADIX);
        each!(half h => {
            let shifted = _mm256_add_epi64(values[h], _mm256_castpd_si256(shift));
            _mm256_sub_pd(_mm256_castsi256_pd(shifted), shift)
        })
    }

    pub fn add(a: Doubles, b: Doubles) -> Doubles {
        each!(half h => _mm256_add_pd(a[h], b[h]))
    }

    pub fn sub(a: Doubles, b: Doubles) -> Doubles {
        each!(half h => _mm256_sub_pd(a[h], b[h]))
    }

    /// `a·b + c`, rounded once.
    pub fn fused(a: Doubles, b: Doubles, c: Doubles) -> Doubles {
        each!(half h => _mm256_fmadd_pd(a[h], b[h], c[h]))
    }

    /// The integer nearest to `x·scale`, which must be below `2^51` in size.
    pub fn nearest(x: Doubles, scale: f64) -> Doubles {
        let shift = splat(3.0 * RADIX);
        sub(fused(x, splat(scale), shift), shift)
    }

    /// The multiple of the radix that is nearest to `x`. Doubles near `3·RADIX²` are such multiples.
    pub fn excess(x: Doubles) -> Doubles {
        let shift = splat(3.0 * RADIX * RADIX);
        sub(add(x, shift), shift)
    }

    /// The digit and the carry of `x = digit + carry·RADIX`, with `0 ≤ digit < RADIX`.
    pub fn split_unsigned(x: Doubles) -> (Doubles, Doubles) {
        let scale = _mm256_set1_pd(1.0 / RADIX);
        let carry = each!(half h => _mm256_floor_pd(_mm256_mul_pd(x[h], scale)));
        (fused(carry, splat(-RADIX), x), carry)
    }

    /// The sign bit is set in the lanes of `mask`. The other bits mean nothing.
    pub fn signs(mask: u32) -> Doubles {
        each!(half h => {
            let bits = _mm256_set1_epi64x((mask >> (4 * h)).into());
            _mm256_castsi256_pd(_mm256_sllv_epi64(bits, _mm256_setr_epi64x(63, 62, 61, 60)))
        })
    }

    pub fn blend(signs: Doubles, set: Doubles, clear: Doubles) -> Doubles {
        each!(half h => _mm256_blendv_pd(clear[h], set[h], signs[h]))
    }

    /// 1 where `x < 0`, and otherwise 0. A zero may have either sign.
    pub fn is_negative(x: Doubles) -> Doubles {
        each!(half h => {
            _mm256_and_pd(_mm256_cmp_pd::<_CMP_LT_OQ>(x[h], _mm256_setzero_pd()), _mm256_set1_pd(1.0))
        })
    }

    pub fn zeros(x: Doubles) -> u32 {
        let [low, high] = each!(half h => {
            _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(x[h], _mm256_setzero_pd())) as u32
        });
        low | high << 4
    }
}
