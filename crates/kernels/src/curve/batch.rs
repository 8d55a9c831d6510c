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
use crate::field::{Packed, invert_lanes};
use crate::prefetch::prefetch;

/// How many items ahead points are fetched.
pub(super) const AHEAD: usize = 32;

/// A point of a pool, or its negative.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Handle(u32);

impl Handle {
    /// No point. Lanes beyond the end of a batch add its place and that of `SPARE`.
    pub const NONE: Self = Self(0);
    const SPARE: Self = Self(2);
    pub const RESERVED_PLACES: usize = 2;

    #[inline(always)]
    pub fn new(place: u32, negated: bool) -> Self {
        Self(place << 1 | u32::from(negated))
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

    /// Makes each of the first `len` of `firsts` its sum with the like one of `seconds`, or `NONE`
    /// for the identity. No point may occur twice, or be the identity. Both slices need room for
    /// `len` rounded up to whole registers.
    #[inline(always)]
    pub fn add_all(
        &mut self,
        pool: &mut [Point],
        firsts: &mut [Handle],
        seconds: &mut [Handle],
        len: usize,
    ) {
        let padded = len.next_multiple_of(P::LANES);
        let (firsts, seconds) = (&mut firsts[..padded], &mut seconds[..padded]);
        firsts[len..].fill(Handle::NONE);
        seconds[len..].fill(Handle::SPARE);
        // Any two with different `x` would do.
        pool[Handle::NONE.place()] = Point::IDENTITY;
        pool[Handle::SPARE.place()].x[0] = 1;
        for law in [Law::Chord, Law::ChordOrTangent] {
            if let Some(inverse) = invert_lanes(self.draw_lines(pool, firsts, seconds, law)) {
                return self.meet_curve(pool, firsts, inverse);
            }
        }
        unreachable!("a tangent's run is 2y, and y is never zero on this curve");
    }

    /// Returns the product of the runs.
    #[inline(always)]
    fn draw_lines(&mut self, pool: &[Point], firsts: &[Handle], seconds: &[Handle], law: Law) -> P {
        self.0.clear();
        self.0.reserve(firsts.len() / P::LANES);
        let mut product = P::one();
        let groups = firsts.chunks_exact(P::LANES).zip(seconds.chunks_exact(P::LANES));
        for (group, (first, second)) in groups.enumerate() {
            // The second of a pair has only just arrived, so it is in cache.
            let later = group * P::LANES + AHEAD;
            if let Some(later) = firsts.get(later..later + P::LANES) {
                later.iter().for_each(|handle| prefetch(pool, handle.place()));
            }
            let mut signs_differ = 0;
            for i in 0..P::LANES {
                signs_differ |= ((first[i].0 ^ second[i].0) & 1) << i;
            }
            let (x1, y1) = read::<P>(pool, first);
            let (x2, y2) = read::<P>(pool, second);
            let mut rise = y1.plus_or_minus(signs_differ, y2);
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
    fn meet_curve(&self, pool: &mut [Point], firsts: &mut [Handle], mut inverse: P) {
        for (sums, lines) in firsts.chunks_exact_mut(P::LANES).zip(&self.0).rev() {
            let slope = lines.scaled_rise * inverse;
            inverse *= lines.run;
            let x3 = slope.square_minus(lines.x1, lines.x2);
            x3.write(|i, x| pool[sums[i].place()].x = x);
            lines.y1.advance(slope, lines.x1, x3).write(|i, y| pool[sums[i].place()].y = y);
            for (i, sum) in sums.iter_mut().enumerate() {
                let negative = Handle(sum.0 ^ 1);
                *sum = if lines.cancelled >> i & 1 == 0 { negative } else { Handle::NONE };
            }
        }
    }
}

#[inline(always)]
fn read<P: Packed<Fq>>(pool: &[Point], handles: &[Handle]) -> (P, P) {
    (P::read(|i| &pool[handles[i].place()].x), P::read(|i| &pool[handles[i].place()].y))
}
