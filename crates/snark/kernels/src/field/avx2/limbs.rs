//! Eight integers in five signed limbs of radix `2^51`: conversion, sums and comparison.
//!
//! An integer is *tight* if it is at most `1.01p` in size and its four lower limbs at most `u + 4`,
//! where `u = 2^50`. Its top limb is then at most `0.77u`.
//! A *loose* one has lower limbs of up to `3u`.
//! Unless it says otherwise, a function takes and returns tight integers. Bounds leave out the 4.
//!
//! Five limbs make Montgomery's radix `2^255`, where memory's is `2^256`. So the integer here is
//! *half* of the one in memory, modulo `p`.
#![deny(unsafe_code)]

use std::arch::x86_64::*;

use super::constants::{half_of_one_minus, modulus};
use super::doubles::{self, Doubles, RADIX, each, fused, splat, with_features};
use crate::field::Field;

pub type Limbs = [Doubles; 5];

/// The bits of `2^52 + n` are those of `2^52` and of `n`, for `0 ≤ n < 2^52`.
const WHOLE: f64 = 2.0 * RADIX;

with_features! {
    /// Whatever is inlined into `body` is compiled with these instructions.
    pub fn call<T>(body: impl FnOnce() -> T) -> T {
        body()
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

    /// Each row is the four words of one lane's `w < 2p`. The result is `w/2` or `(w − p)/2`, loose.
    pub fn from_rows<F: Field>(rows: [[__m256i; 4]; 2]) -> Limbs {
        let correction = const { half_of_one_minus(F::P) };
        let halves = each!(half h => {
            let [a, b, c, d] = transpose(rows[h]);
            let halved = [
                _mm256_srli_epi64::<1>(a),
                join::<52, 12>(a, b),
                join::<39, 25>(b, c),
                join::<26, 38>(c, d),
                _mm256_srli_epi64::<13>(d),
            ];
            let is_odd = _mm256_castsi256_pd(_mm256_slli_epi64::<63>(a));
            let odd = _mm256_blendv_pd(_mm256_setzero_pd(), _mm256_set1_pd(1.0), is_odd);
            each!(limb i => {
                let limb = _mm256_and_si256(halved[i], _mm256_set1_epi64x((1 << 51) - 1));
                let raised = _mm256_or_pd(_mm256_castsi256_pd(limb), _mm256_set1_pd(WHOLE));
                let limb = _mm256_sub_pd(raised, _mm256_set1_pd(WHOLE));
                _mm256_fmadd_pd(odd, _mm256_set1_pd(correction[i]), limb)
            })
        });
        each!(limb i => [halves[0][i], halves[1][i]])
    }

    /// The words of `2x mod p`, below `p`. No limb passes `2u + 2u + u`, and a few carries.
    pub fn to_rows<F: Field>(x: Limbs) -> [[__m256i; 4]; 2] {
        let centred = centre::<F>(each!(limb i => doubles::add(x[i], x[i])));
        let mut x = plus_multiple::<F>(centred, doubles::is_negative(approximate(centred)), 1.0);
        for i in 0..4 {
            let (digit, carry) = doubles::split_unsigned(x[i]);
            (x[i], x[i + 1]) = (digit, doubles::add(x[i + 1], carry));
        }
        let whole = _mm256_set1_pd(WHOLE);
        each!(half h => {
            let [a, b, c, d, e] =
                each!(limb i => _mm256_castpd_si256(_mm256_xor_pd(_mm256_add_pd(x[i][h], whole), whole)));
            transpose([join::<0, 51>(a, b), join::<13, 38>(b, c), join::<26, 25>(c, d), join::<39, 12>(d, e)])
        })
    }

    /// The same integer with its lower limbs at most `u + 4`, from limbs of at most `8u`.
    /// No carry waits for another.
    pub fn carry(x: Limbs) -> Limbs {
        let excess = each!(i in [0, 1, 2, 3] => doubles::excess(x[i]));
        each!(limb i => {
            let digit = if i < 4 { doubles::sub(x[i], excess[i]) } else { x[i] };
            if i > 0 { fused(excess[i - 1], splat(1.0 / RADIX), digit) } else { digit }
        })
    }

    /// `x + sign·count·p`, not carried.
    fn plus_multiple<F: Field>(x: Limbs, count: Doubles, sign: f64) -> Limbs {
        let p = const { modulus(F::P) };
        each!(limb i => fused(count, splat(sign * p[i]), x[i]))
    }

    /// Takes off the multiple of `p` that is nearest by the top limb, which leaves at most `0.501p`.
    /// From at most `3.1p` it takes at most `3p`, which adds at most `2u` to a lower limb.
    fn centre<F: Field>(x: Limbs) -> Limbs {
        const {
            let [a, b, c, d, _] = modulus(F::P);
            assert!(3.0 * a.abs().max(b.abs()).max(c.abs()).max(d.abs()) <= RADIX);
        }
        plus_multiple::<F>(x, doubles::nearest(x[4], const { 1.0 / modulus(F::P)[4] }), -1.0)
    }

    /// From at most `3.1p`, in limbs of at most `5u`. So one term of a sum of three may be loose.
    pub fn tighten<F: Field>(x: Limbs) -> Limbs {
        carry(centre::<F>(x))
    }

    /// A double with the sign of `x`, and zero only if `x` is, for limbs of at most `7u`.
    /// Each step is exact until the value passes `8u`, and then no lower limb can outweigh it.
    fn approximate(x: Limbs) -> Doubles {
        let mut value = x[4];
        for i in (0..4).rev() {
            value = fused(value, splat(RADIX), x[i]);
        }
        value
    }

    pub fn add<F: Field>(a: Limbs, b: Limbs) -> Limbs {
        tighten::<F>(each!(limb i => doubles::add(a[i], b[i])))
    }

    pub fn sub<F: Field>(a: Limbs, b: Limbs) -> Limbs {
        tighten::<F>(each!(limb i => doubles::sub(a[i], b[i])))
    }

    pub fn sub_both<F: Field>(a: Limbs, b: Limbs, c: Limbs) -> Limbs {
        tighten::<F>(each!(limb i => doubles::sub(a[i], doubles::add(b[i], c[i]))))
    }

    pub fn plus_or_minus<F: Field>(a: Limbs, mask: u32, b: Limbs) -> Limbs {
        let sign = doubles::blend(doubles::signs(mask), splat(1.0), splat(-1.0));
        tighten::<F>(each!(limb i => fused(sign, b[i], a[i])))
    }

    pub fn select(mask: u32, set: Limbs, clear: Limbs) -> Limbs {
        let signs = doubles::signs(mask);
        each!(limb i => doubles::blend(signs, set[i], clear[i]))
    }

    pub fn zeros<F: Field>(x: Limbs) -> u32 {
        doubles::zeros(approximate(centre::<F>(x)))
    }
}
