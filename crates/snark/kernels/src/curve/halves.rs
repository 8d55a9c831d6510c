//! Twice the terms with half the bits, after Gallant, Lambert and Vanstone. That halves the windows,
//! and so the buckets that must be summed.
//!
//! The curve has the map `φ(x, y) = (β·x, y)`, which multiplies by a cube root of unity `λ`. So
//! `k·P = a·P + b·φ(P)` whenever `a + b·λ = k`. With `r = A·B + S²`, both `(A, −S)` and `(S, B)` give
//! zero, and `(a, b)` is `(k, 0)` less the nearest sum of their multiples.

use ark_bn254::{Fq, Fr, g1};
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{BigInt, BigInteger};

use super::{digits::Window, point::Point};
use crate::field::Words;
use crate::{Packed, Pass};

/// The parameter of the curve.
const U: u128 = 4_965_661_367_192_848_881;
const S: u128 = 2 * U + 1;
const A: u128 = 6 * U * U + 2 * U;
const B: u128 = A + S;

/// `2^320·B / r` and `2^320·S / r`, rounded down.
const RATIOS: [Words; 2] = [
    [0x149d540fd5e495cc, 0x5398fd0300ff6565, 0x4ccef014a773d2d2, 0x0000000000000002],
    [0x6eb9c714773a6ef2, 0xd91d232ec7e0b3d7, 0x0000000000000002, 0x0000000000000000],
];

/// Each multiple is within `1/2 + 2^−66` of the exact one. So `|a|` and `|b|` are below
/// `0.51·(B + S) < 2^126`, and products may wrap.
#[inline(always)]
fn split(k: Words) -> [i128; 2] {
    let nearest = |ratio: Words| {
        let [fraction, low, high, _] = BigInt(k).mul_high(&BigInt(ratio)).0;
        (u128::from(high) << 64 | u128::from(low)) + u128::from(fraction >> 63)
    };
    let (first, second) = (nearest(RATIOS[0]), nearest(RATIOS[1]));
    let k = u128::from(k[1]) << 64 | u128::from(k[0]);
    let a = k.wrapping_sub(first.wrapping_mul(A)).wrapping_sub(second.wrapping_mul(S));
    [a as i128, first.wrapping_mul(S).wrapping_sub(second.wrapping_mul(B)) as i128]
}

/// Bits of two's complement that hold `a` and `b`, and leave no carry out of the last window.
pub(super) const BITS: usize = 128;

/// For each window, the digit of each of the scalars at `indices`.
pub(super) struct SplitScalars<'a> {
    pub scalars: &'a [Fr],
    pub indices: &'a [u32],
    pub windows: &'a [Window],
}

/// `±λ^turns·(s + t·(1 + λ))`, as the bits of `s`, `t`, `turns` and the sign.
#[derive(Clone, Copy)]
pub(super) struct Digit(pub u32);

impl Pass for SplitScalars<'_> {
    type Output = Vec<Vec<Digit>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let count = self.indices.len();
        let mut integers = vec![[0; 4]; count.next_multiple_of(P::LANES)];
        for (own, out) in self.indices.chunks(P::LANES).zip(integers.chunks_exact_mut(P::LANES)) {
            let scalars = P::gather(|lane| &self.scalars[own[lane.min(own.len() - 1)] as usize]);
            let plain = scalars * P::read(|_| &[1, 0, 0, 0]);
            plain.canonical().write(|lane, words| out[lane] = words);
        }
        let mut words = [(); 2].map(|()| [(); 5].map(|()| vec![0u32; count]));
        for (at, &integer) in integers[..count].iter().enumerate() {
            for (words, half) in words.iter_mut().zip(split(integer)) {
                (0..4).for_each(|word| words[word][at] = (half >> (32 * word)) as u32);
            }
        }
        let (mut carries, mut all) = ([vec![0i32; count], vec![0i32; count]], Vec::new());
        for &Window { offset, width } in self.windows {
            let n = 1i32 << width;
            for (words, carries) in words.iter().zip(&mut carries) {
                let (low, high, shift) =
                    (&words[offset / 32], &words[offset / 32 + 1], offset % 32);
                for ((carry, low), high) in carries.iter_mut().zip(low).zip(high) {
                    *carry += (low >> shift | high << 1 << (31 - shift)) as i32 & (n - 1);
                }
            }
            let (mut digits, [of_a, of_b]) = (vec![Digit(0); count], &mut carries);
            for ((digit, carry_a), carry_b) in digits.iter_mut().zip(of_a).zip(of_b) {
                let (a, b) = (*carry_a, *carry_b);
                let edge = if a + b < n { n } else { -1 };
                (*carry_a, *carry_b) = ((2 * a - b > edge).into(), (2 * b - a > edge).into());
                let (a, b) = (a - (*carry_a << width), b - (*carry_b << width));
                let (d0, d1, d2) = (a - b, b, -a);
                let fits = |s: i32, t: i32| (s != 0) & ((t == 0) | (s ^ t >= 0));
                let (s, t, turns) = if fits(d0, d1) {
                    (d0, d1, 0)
                } else if fits(d1, d2) {
                    (d1, d2, 1)
                } else {
                    (d2, d0, 2)
                };
                let weight = s.unsigned_abs() << (width - 1) | t.unsigned_abs();
                *digit = Digit(weight << 3 | turns << 1 | u32::from(s < 0));
            }
            all.push(digits);
        }
        all
    }
}

/// `P`, `φ(P)` and `φ²(P)`, for each of the points at `indices`.
pub(super) struct SplitPoints<'a> {
    pub points: &'a [Point],
    pub indices: &'a [u32],
    pub triples: &'a mut [[Point; 3]],
}

impl Pass<Fq> for SplitPoints<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) {
        let beta = P::splat(g1::Config::ENDO_COEFFS[0]);
        for (own, indices) in self.triples.chunks_mut(P::LANES).zip(self.indices.chunks(P::LANES)) {
            own.iter_mut().zip(indices).for_each(|(own, &at)| *own = [self.points[at as usize]; 3]);
            let x = P::read(|lane| &own[lane.min(own.len() - 1)][0].x);
            let turned = beta * x;
            for (turns, x) in [(1, turned), (2, -x - turned)] {
                x.write(|lane, x| {
                    if let Some(triple) = own.get_mut(lane) {
                        triple[turns].x = x;
                    }
                });
            }
        }
    }
}

/// `(1 + λ)·point`, which is `−φ²(point)`.
pub(super) fn sixth_turn(point: &Point) -> Point {
    (&-g1::Config::endomorphism_affine(&g1::Config::endomorphism_affine(&point.to_affine()))).into()
}
