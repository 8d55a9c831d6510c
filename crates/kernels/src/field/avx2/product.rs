//! Montgomery's product on the floating-point multiplier, after Emmart, Zheng and Weems (ARITH 2018).
//!
//! For integers with `0 ≤ x·y ≤ 2^103`, two fused multiply-adds give the product exactly:
//!
//! ```text
//! high = x·y + 2^103                      rounded to 2^103 + h·2^51
//! low  = x·y + (2^103 + 3·2^51 − high)    exactly 3·2^51 + l,  with x·y = h·2^51 + l and |l| ≤ 2^50
//! ```
//!
//! Each lies in one binade, so `h` and `l` are its bits less a constant. They are summed as integers.
//! It needs rounding to nearest, which Rust assumes everywhere, and meets no denormal number.

use std::arch::x86_64::*;

use super::limbs::{Limbs, MASK, by_limbs, carry, low_bits, splat, split, with_features};
use crate::field::{Field, Words};

/// Column `i` has weight `2^(51 i)`.
type Columns = [__m256i; 10];

const HIGH: f64 = (1u128 << 103) as f64;
const LOW: f64 = (3u64 << 51) as f64;

/// Zero, as columns that stay positive whatever `l`s are added: at most ten reach each.
const RAISED_ZERO: [i64; 10] = {
    let (mut columns, mut i) = ([0; 10], 0);
    while i < 9 {
        columns[i] += 1 << 55;
        columns[i + 1] -= 1 << 4;
        i += 1;
    }
    columns
};

/// `2^(−51 k) mod p`.
const fn inverse_power(p: Words, k: usize) -> [i64; 5] {
    let (p, mut x, mut halvings) = (split(p), [1, 0, 0, 0, 0], 0);
    while halvings < 51 * k {
        let (is_odd, mut i) = (x[0] & 1, 0);
        let mut sum = x[0] + is_odd * p[0];
        while i < 4 {
            let next = x[i + 1] + is_odd * p[i + 1] + (sum >> 51);
            x[i] = (sum & MASK) >> 1 | (next & 1) << 50;
            (sum, i) = (next, i + 1);
        }
        (x[4], halvings) = (sum >> 1, halvings + 1);
    }
    x
}

/// Repeats a statement for each value of an index, so that columns are certain to be registers.
macro_rules! unrolled {
    ($i:ident in [$($value:literal),*] $body:block) => { $({ let $i: usize = $value; $body })* };
}

with_features! {
    /// `limb` is below `2^52`.
    fn float(limb: __m256i) -> __m256d {
        let magic = _mm256_set1_pd((1u64 << 52) as f64);
        _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limb), magic), magic)
    }

    fn raised_zero() -> Columns {
        let mut columns = [splat(0); 10];
        for i in 0..10 {
            columns[i] = splat(RAISED_ZERO[i]);
        }
        columns
    }

    fn add_product(columns: &mut Columns, at: usize, x: __m256d, y: __m256d) {
        let high = _mm256_fmadd_pd(x, y, _mm256_set1_pd(HIGH));
        let low = _mm256_fmadd_pd(x, y, _mm256_sub_pd(_mm256_set1_pd(HIGH + LOW), high));
        let integer = |part, offset: f64| {
            _mm256_sub_epi64(_mm256_castpd_si256(part), splat(offset.to_bits() as i64))
        };
        columns[at] = _mm256_add_epi64(columns[at], integer(low, LOW));
        columns[at + 1] = _mm256_add_epi64(columns[at + 1], integer(high, HIGH));
    }

    fn add_multiple(columns: &mut Columns, at: usize, factor: __m256i, constant: [i64; 5]) {
        let factor = float(factor);
        unrolled!(i in [0, 1, 2, 3, 4] {
            add_product(columns, at + i, factor, _mm256_set1_pd(constant[i] as f64));
        });
    }

    fn pass_on(columns: &mut Columns, from: usize) {
        let excess = _mm256_srli_epi64::<51>(columns[from]);
        columns[from + 1] = _mm256_add_epi64(columns[from + 1], excess);
    }

    /// `−x/p mod 2^BITS`.
    fn clearing_factor<F: Field, const BITS: u32>(x: __m256i) -> __m256i {
        let (low, high) = (splat(F::MINUS_INVERSE as i64), splat((F::MINUS_INVERSE >> 32) as i64));
        let cross = _mm256_add_epi64(_mm256_mul_epu32(x, high), _mm256_mul_epu32(_mm256_srli_epi64::<32>(x), low));
        let product = _mm256_add_epi64(_mm256_mul_epu32(x, low), _mm256_slli_epi64::<32>(cross));
        _mm256_and_si256(product, splat((1 << BITS) - 1))
    }
}

/// Divides by `2^256` modulo `p`, for two sets of lanes by turns, as each step waits for the last.
///
/// The three lowest columns are replaced by multiples of `2^(−51 k) mod p`, which adds less than
/// `2^−50 p` to the result. Multiples of `p` clear the next 51 and 52 bits, which adds less than `p`.
/// So a product of values below `2p` ends below `(4 / 5.28 + 1 + 2^−50) p < 1.76p`.
macro_rules! reduce {
    ($both:ident) => {{
        let p = const { split(F::P) };
        unrolled!(half in [0, 1] {
            let columns = &mut $both[half];
            unrolled!(i in [0, 1, 2] {
                pass_on(columns, i);
                let powers = const { [inverse_power(F::P, 3), inverse_power(F::P, 2), inverse_power(F::P, 1)] };
                add_multiple(columns, 3, low_bits(columns[i]), powers[i]);
            });
        });
        unrolled!(half in [0, 1] {
            let columns = &mut $both[half];
            add_multiple(columns, 3, clearing_factor::<F, 51>(columns[3]), p);
            pass_on(columns, 3);
        });
        unrolled!(half in [0, 1] {
            let columns = &mut $both[half];
            let lowest = _mm256_add_epi64(columns[4], _mm256_slli_epi64::<51>(columns[5]));
            add_multiple(columns, 4, clearing_factor::<F, 52>(lowest), p);
            pass_on(columns, 4);
        });
        [upper_half(&$both[0]), upper_half(&$both[1])]
    }};
}

with_features! {
    /// The five upper columns, whose sum is even, halved. The top one cannot be negative once carried.
    fn upper_half(columns: &Columns) -> Limbs {
        let double = carry(by_limbs!(i => columns[5 + i]));
        by_limbs!(i => {
            let half = _mm256_srli_epi64::<1>(double[i]);
            match double.get(i + 1) {
                Some(&next) => low_bits(_mm256_or_si256(half, _mm256_slli_epi64::<50>(next))),
                None => half,
            }
        })
    }

    pub fn mul<F: Field>(a: [Limbs; 2], b: [Limbs; 2]) -> [Limbs; 2] {
        let mut both = [raised_zero(); 2];
        unrolled!(half in [0, 1] {
            let (a, b) = (by_limbs!(i => float(a[half][i])), by_limbs!(i => float(b[half][i])));
            unrolled!(i in [0, 1, 2, 3, 4] {
                unrolled!(j in [0, 1, 2, 3, 4] {
                    add_product(&mut both[half], i + j, a[i], b[j]);
                });
            });
        });
        reduce!(both)
    }

    pub fn square<F: Field>(a: [Limbs; 2]) -> [Limbs; 2] {
        let mut both = [raised_zero(); 2];
        unrolled!(half in [0, 1] {
            let a = by_limbs!(i => float(a[half][i]));
            unrolled!(i in [0, 1, 2, 3, 4] {
                add_product(&mut both[half], 2 * i, a[i], a[i]);
                for j in i + 1..5 {
                    add_product(&mut both[half], i + j, _mm256_add_pd(a[i], a[i]), a[j]);
                }
            });
        });
        reduce!(both)
    }
}
