//! Twice the terms with half the bits, after Gallant, Lambert and Vanstone. That halves the windows,
//! and so the buckets that must be summed.
//!
//! The curve has the map `φ(x, y) = (β·x, y)`, which multiplies by a cube root of unity `λ`. So
//! `k·P = a·P + b·φ(P)` whenever `a + b·λ = k`. With `r = A·B + S²`, both `(A, −S)` and `(S, B)` give
//! zero, and `(a, b)` is `(k, 0)` less the nearest sum of their multiples.

use ark_bn254::{Fq, Fr, g1};
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{BigInt, BigInteger};

use super::{digits::Terms, point::Point};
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

/// `a` and then `b`, for each of the scalars at `indices`.
pub(super) struct SplitScalars<'a> {
    pub scalars: &'a [Fr],
    pub indices: &'a [u32],
}

impl Pass for SplitScalars<'_> {
    type Output = Terms;

    #[inline(always)]
    fn run<P: Packed>(self) -> Terms {
        let mut pairs = vec![[[0; 4]; 2]; self.indices.len().next_multiple_of(P::LANES)];
        for (own, out) in self.indices.chunks(P::LANES).zip(pairs.chunks_exact_mut(P::LANES)) {
            let scalars = P::gather(|lane| &self.scalars[own[lane.min(own.len() - 1)] as usize]);
            let plain = scalars * P::read(|_| &[1, 0, 0, 0]);
            plain.canonical().write(|lane, words| out[lane][0] = words);
        }
        let widen = |x: i128| [x as u64, (x >> 64) as u64, (x >> 127) as u64, (x >> 127) as u64];
        for pair in &mut pairs {
            let [a, b] = split(pair[0]);
            *pair = [widen(a), widen(b)];
        }
        Terms::pick(pairs.as_flattened(), &Vec::from_iter(0..2 * self.indices.len() as u32))
    }
}

/// `P` and then `φ(P)`, for each of the points at `indices`.
pub(super) struct SplitPoints<'a> {
    pub points: &'a [Point],
    pub indices: &'a [u32],
    pub pairs: &'a mut Vec<[Point; 2]>,
}

impl Pass<Fq> for SplitPoints<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) {
        let (first, beta) = (self.pairs.len(), P::splat(g1::Config::ENDO_COEFFS[0]));
        self.pairs.extend(self.indices.iter().map(|&index| [self.points[index as usize]; 2]));
        for own in self.pairs[first..].chunks_mut(P::LANES) {
            let x = beta * P::read(|lane| &own[lane.min(own.len() - 1)][0].x);
            x.write(|lane, x| {
                if let Some([_, image]) = own.get_mut(lane) {
                    image.x = x;
                }
            });
        }
    }
}
