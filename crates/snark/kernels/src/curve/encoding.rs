//! Points as bytes, in bulk: `x ‖ y` in big-endian words, with zeros for the identity.

use ark_bn254::{Fq, g1};
use ark_ec::short_weierstrass::SWCurveConfig;
use rayon::prelude::*;

use super::{GRAIN, list::List, point::Point};
use crate::field::{MAX_LANES, Montgomery, Words, portable::sub_words};
use crate::{Kernel, Packed, Pass};

type Encoded = [u8; 64];

/// G1 is the whole curve, so there is no subgroup to check.
pub(super) fn decode(kernel: Kernel, bytes: &[u8]) -> Option<List> {
    let (encoded, []) = bytes.as_chunks() else { return None };
    let mut points = List::identities(encoded.len());
    let pieces = encoded.par_chunks(GRAIN).zip(points.par_chunks_mut(GRAIN));
    pieces.all(|(encoded, points)| kernel.run(Decode(encoded, points))).then_some(points)
}

pub(super) fn encode(kernel: Kernel, points: &[Point]) -> Vec<u8> {
    let mut encoded = vec![[0; 64]; points.len()];
    let pieces = points.par_chunks(GRAIN).zip(encoded.par_chunks_mut(GRAIN));
    pieces.for_each(|(points, encoded)| kernel.run(Encode(points, encoded)));
    encoded.into_flattened()
}

struct Decode<'a>(&'a [Encoded], &'a mut [Point]);

impl Pass<Fq> for Decode<'_> {
    type Output = bool;

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) -> bool {
        let (r_squared, b) = (P::read(|_| &Fq::R_SQUARED), P::splat(g1::Config::COEFF_B));
        for (encoded, points) in self.0.chunks(P::LANES).zip(self.1.chunks_mut(P::LANES)) {
            let mut plain = [Point::IDENTITY; MAX_LANES];
            for (encoded, plain) in encoded.iter().zip(&mut plain) {
                *plain = Point { x: integer(&encoded[..32]), y: integer(&encoded[32..]) };
                if !(sub_words(plain.x, Fq::P).1 && sub_words(plain.y, Fq::P).1) {
                    return false;
                }
            }
            // A product with the integer 0 is the integer 0, so the identity stays all zeros.
            let x = P::read(|i| &plain[i].x) * r_squared;
            let y = P::read(|i| &plain[i].y) * r_squared;
            let valid = (x.square() * x + b - y.square()).zeros() | (x.zeros() & y.zeros());
            if valid.count_ones() as usize != P::LANES {
                return false;
            }
            x.write(|i, x| plain[i].x = x);
            y.write(|i, y| plain[i].y = y);
            points.copy_from_slice(&plain[..points.len()]);
        }
        true
    }
}

#[inline(always)]
fn integer(bytes: &[u8]) -> Words {
    let words = bytes.as_chunks().0;
    [3, 2, 1, 0].map(|i| u64::from_be_bytes(words[i]))
}

struct Encode<'a>(&'a [Point], &'a mut [Encoded]);

impl Pass<Fq> for Encode<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) {
        let one = P::read(|_| &[1, 0, 0, 0]);
        for (points, encoded) in self.0.chunks(P::LANES).zip(self.1.chunks_mut(P::LANES)) {
            let point = |i| points.get(i).unwrap_or(&Point::IDENTITY);
            for (at, coordinate) in [(0, P::read(|i| &point(i).x)), (32, P::read(|i| &point(i).y))]
            {
                (coordinate * one).canonical().write(|i, words| {
                    if let Some(encoded) = encoded.get_mut(i) {
                        let bytes = [3, 2, 1, 0].map(|i| words[i].to_be_bytes());
                        encoded[at..at + 32].copy_from_slice(bytes.as_flattened());
                    }
                });
            }
        }
    }
}
