//! Many affine additions that share one inversion: five multiplications and a square each.
//!
//! ```text
//! λ = (y₁ − y₂) / (x₁ − x₂)      x₃ = λ² − x₁ − x₂      −y₃ = y₁ + λ·(x₃ − x₁)
//! ```
//!
//! Signs travel in handles, so no point is ever negated.
//!
//! Equal or opposite points have `x₁ = x₂`, which zeroes the product of all denominators. So they
//! cost no test of their own: when that product is zero, the batch starts again by the complete law.

use ark_bn254::Fq;

use super::point::Point;
use super::pool::{AHEAD, Handle, Pool};
use crate::field::{MAX_LANES, Packed, invert_lanes};

/// Two points to add, neither the identity.
pub(super) type Pair = [Handle; 2];

/// The lines through `LANES` pairs, as they wait for the inversion.
#[derive(Clone, Copy)]
struct Lines<P> {
    x1: P,
    y1: P,
    x2: P,
    /// The rise, times all earlier runs.
    scaled_rise: P,
    run: P,
    /// Lanes whose sum is the identity.
    cancelled: u32,
}

pub(super) struct Adder<P> {
    lines: Vec<Lines<P>>,
    places: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum Law {
    Chord,
    ChordOrTangent,
}

impl<P: Packed<Fq>> Adder<P> {
    pub fn new() -> Self {
        Self { lines: Vec::new(), places: Vec::new() }
    }

    /// Makes the first of each pair its sum, or `NONE` for the identity. No sum may occur twice.
    #[inline(always)]
    pub fn add_all(&mut self, pool: &mut Pool, pairs: &mut [Pair]) {
        for law in [Law::Chord, Law::ChordOrTangent] {
            if let Some(inverse) = invert_lanes(self.draw_lines(pool, pairs, law)) {
                let count = pairs.len().next_multiple_of(P::LANES);
                pool.exchange(pairs.as_flattened(), &mut self.places, count);
                self.meet_curve(&mut pool.sums, pairs, inverse);
                return pool.release(&self.places[pairs.len()..]);
            }
        }
        unreachable!("a tangent's run is 2y, and y is never zero on this curve");
    }

    /// Returns the product of the runs.
    #[inline(always)]
    fn draw_lines(&mut self, pool: &Pool, pairs: &[Pair], law: Law) -> P {
        self.lines.clear();
        self.lines.reserve(pairs.len().div_ceil(P::LANES));
        let mut product = P::one();
        for (group, own) in pairs.chunks(P::LANES).enumerate() {
            let later = group * P::LANES + AHEAD;
            if let Some(later) = pairs.get(later..later + P::LANES) {
                later.as_flattened().iter().for_each(|&handle| pool.prefetch(handle));
            }
            let (mut first, mut second) = ([&Point::IDENTITY; MAX_LANES], [&SPARE; MAX_LANES]);
            let mut signs_differ = 0;
            for (i, &[a, b]) in own.iter().enumerate() {
                (first[i], second[i]) = (pool.get(a), pool.get(b));
                signs_differ |= u32::from(a.negated() != b.negated()) << i;
            }
            let (x1, x2) = (P::read(|i| &first[i].x), P::read(|i| &second[i].x));
            let y1 = P::read(|i| &first[i].y);
            let mut rise = y1.plus_or_minus(signs_differ, P::read(|i| &second[i].y));
            let (mut run, mut cancelled) = (x1 - x2, 0);
            if law == Law::ChordOrTangent {
                let (vertical, square) = (run.zeros(), x1.square());
                cancelled = vertical & !rise.zeros();
                rise = P::select(vertical, square.double() + square, rise);
                run = P::select(vertical, y1.double(), run);
            }
            self.lines.push(Lines { x1, y1, x2, scaled_rise: rise * product, run, cancelled });
            product *= run;
        }
        product
    }

    /// `inverse` is that of the product of the runs.
    #[inline(always)]
    fn meet_curve(&self, sums: &mut [Point], pairs: &mut [Pair], mut inverse: P) {
        let groups = pairs.chunks_mut(P::LANES).zip(self.places.chunks_exact(P::LANES));
        for ((own, places), lines) in groups.zip(&self.lines).rev() {
            let slope = lines.scaled_rise * inverse;
            inverse *= lines.run;
            let x3 = slope.square_minus(lines.x1, lines.x2);
            let minus_y3 = lines.y1.advance(slope, lines.x1, x3);
            x3.write(|i, x| sums[places[i] as usize].x = x);
            minus_y3.write(|i, y| sums[places[i] as usize].y = y);
            for (i, ([sum, _], &place)) in own.iter_mut().zip(places).enumerate() {
                *sum = match lines.cancelled >> i & 1 {
                    0 => Handle::sum(place as usize, !sum.negated()),
                    _ => Handle::NONE,
                };
            }
        }
    }
}

/// Unused lanes add this to the identity: any two with different `x` would do.
static SPARE: Point = Point { x: [1, 0, 0, 0], y: [0; 4] };
