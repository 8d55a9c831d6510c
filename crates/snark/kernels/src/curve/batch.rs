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
use crate::field::{MAX_LANES, Packed, invert_lanes};
use crate::prefetch::prefetch;

/// How many items ahead points are fetched.
pub(super) const AHEAD: usize = 32;

/// A point of a pool, or its negative.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Handle(u32);

impl Handle {
    /// No point. Its place, 0, is scratch space.
    pub const NONE: Self = Self(0);

    #[inline(always)]
    pub fn new(place: usize, negated: bool) -> Self {
        Self((place as u32) << 1 | u32::from(negated))
    }

    #[inline(always)]
    pub fn place(self) -> usize {
        self.0 as usize >> 1
    }

    #[inline(always)]
    pub fn negated(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Two points to add, neither the identity, and what their sum is for.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    pub key: u32,
    pub first: Handle,
    pub second: Handle,
}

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

pub(super) struct Adder<P>(Vec<Lines<P>>);

#[derive(Clone, Copy, PartialEq)]
enum Law {
    Chord,
    ChordOrTangent,
}

impl<P: Packed<Fq>> Adder<P> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    /// Makes each pair's `first` its sum, or `NONE` for the identity. No point may occur twice.
    #[inline(always)]
    pub fn add_all(&mut self, pool: &mut [Point], pairs: &mut [Pair]) {
        for law in [Law::Chord, Law::ChordOrTangent] {
            if let Some(inverse) = invert_lanes(self.draw_lines(pool, pairs, law)) {
                return self.meet_curve(pool, pairs, inverse);
            }
        }
        unreachable!("a tangent's run is 2y, and y is never zero on this curve");
    }

    /// Returns the product of the runs.
    #[inline(always)]
    fn draw_lines(&mut self, pool: &[Point], pairs: &[Pair], law: Law) -> P {
        self.0.clear();
        self.0.reserve(pairs.len().div_ceil(P::LANES));
        let mut product = P::one();
        for (group, own) in pairs.chunks(P::LANES).enumerate() {
            for pair in pairs.iter().skip(group * P::LANES + AHEAD).take(P::LANES) {
                prefetch(pool, pair.first.place());
                prefetch(pool, pair.second.place());
            }
            let (mut first, mut second) = ([&Point::IDENTITY; MAX_LANES], [&SPARE; MAX_LANES]);
            let mut signs_differ = 0;
            for (i, pair) in own.iter().enumerate() {
                (first[i], second[i]) = (&pool[pair.first.place()], &pool[pair.second.place()]);
                signs_differ |= u32::from(pair.first.negated() != pair.second.negated()) << i;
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
            self.0.push(Lines { x1, y1, x2, scaled_rise: rise * product, run, cancelled });
            product *= run;
        }
        product
    }

    /// `inverse` is that of the product of the runs.
    #[inline(always)]
    fn meet_curve(&self, pool: &mut [Point], pairs: &mut [Pair], mut inverse: P) {
        for (own, lines) in pairs.chunks_mut(P::LANES).zip(&self.0).rev() {
            let slope = lines.scaled_rise * inverse;
            inverse *= lines.run;
            let x3 = slope.square_minus(lines.x1, lines.x2);
            let minus_y3 = lines.y1.advance(slope, lines.x1, x3);
            let mut places = [Handle::NONE.place(); MAX_LANES];
            for (i, pair) in own.iter_mut().enumerate() {
                places[i] = pair.first.place();
                pair.first = match lines.cancelled >> i & 1 {
                    0 => Handle::new(places[i], !pair.first.negated()),
                    _ => Handle::NONE,
                };
            }
            x3.write(|i, x| pool[places[i]].x = x);
            minus_y3.write(|i, y| pool[places[i]].y = y);
        }
    }
}

/// Unused lanes add this to the identity: any two with different `x` would do.
static SPARE: Point = Point { x: [1, 0, 0, 0], y: [0; 4] };
