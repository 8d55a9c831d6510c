//! Many affine additions that share one inversion: five multiplications and a square each.
//!
//! ```text
//! λ = (y₂ − y₁) / (x₂ − x₁)      x₃ = λ² − x₁ − x₂      y₃ = λ·(x₁ − x₃) − y₁
//! ```
//!
//! Equal or opposite points have `x₂ = x₁`, which zeroes the product of all denominators. So they
//! cost no test of their own: when that product is zero, the batch starts again by the complete law.

use ark_bn254::Fq;

use super::point::Point;
use crate::field::{MAX_LANES, Packed, invert_lanes};

/// Additions that share an inversion. Their data must stay in the second-level cache.
const CAPACITY: usize = 1024;

/// Independent running products. One alone would wait on the multiplier's latency.
const CHAINS: usize = 2;

/// What a pair's sum is for, and the signs of its two points.
#[derive(Clone, Copy, Default)]
struct Label {
    key: u32,
    negated: bool,
}

pub(super) struct Batch<P> {
    len: usize,
    /// A sum replaces the first point of its pair.
    pairs: Vec<[Point; 2]>,
    labels: Vec<Label>,
    /// `±(P ∓ Q)`: one byte for each pair, 1 where the two signs differ.
    subtracts: Vec<u8>,
    slopes: Vec<Slope<P>>,
}

/// `λ = scaled_rise / (run · earlier runs of its chain)`.
#[derive(Clone, Copy)]
struct Slope<P> {
    scaled_rise: P,
    run: P,
    /// Lanes whose sum is the identity.
    cancelled: u32,
}

impl<P: Packed<Fq>> Batch<P> {
    pub fn new() -> Self {
        Self { len: 0, pairs: vec![], labels: vec![], subtracts: vec![], slopes: vec![] }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.len == CAPACITY
    }

    /// Queues the sum of two points, each with whether it is negated. Neither is the identity.
    #[inline(always)]
    pub fn push(&mut self, key: usize, first: (&Point, bool), second: (&Point, bool)) {
        if self.len == self.pairs.len() {
            self.grow();
        }
        self.pairs[self.len] = [*first.0, *second.0];
        self.labels[self.len] = Label { key: key as u32, negated: first.1 };
        self.subtracts[self.len] = u8::from(first.1 != second.1);
        self.len += 1;
    }

    /// Small sums should not pay for clearing a whole batch.
    #[cold]
    fn grow(&mut self) {
        let room = (4 * self.len).clamp(CHAINS * MAX_LANES, CAPACITY);
        self.pairs.resize(room, [Point::IDENTITY; 2]);
        self.labels.resize(room, Label::default());
        self.subtracts.resize(room, 0);
    }

    /// Does the queued additions, empties the queue, and says how many sums there are to read.
    #[inline(always)]
    pub fn add_all(&mut self) -> usize {
        let len = std::mem::take(&mut self.len);
        let padded = len.next_multiple_of(CHAINS * P::LANES);
        self.pairs[len..padded].fill([Point::IDENTITY, Point { x: [1, 0, 0, 0], y: [0; 4] }]);
        let inverses = match self.find_slopes(padded, chord) {
            Some(inverses) => inverses,
            None => self.find_slopes(padded, chord_or_tangent).expect("no run is zero"),
        };
        self.follow_slopes(inverses);
        len
    }

    /// The key of sum `i`, the sum, and whether it is negated.
    #[inline(always)]
    pub fn sum(&self, i: usize) -> (usize, Point, bool) {
        (self.labels[i].key as usize, self.pairs[i][0], self.labels[i].negated)
    }

    /// Fills `slopes`, and inverts each chain's product of runs unless it is zero.
    #[inline(always)]
    fn find_slopes(&mut self, len: usize, law: impl Law<P>) -> Option<[P; CHAINS]> {
        self.slopes.clear();
        let mut products = [P::one(); CHAINS];
        for start in (0..len).step_by(CHAINS * P::LANES) {
            for (chain, product) in products.iter_mut().enumerate() {
                let lanes = start + chain * P::LANES..start + (chain + 1) * P::LANES;
                let pairs = &self.pairs[lanes.clone()];
                let subtracts = self.subtracts[lanes].iter().rev();
                let subtract = subtracts.fold(0, |mask, &bit| mask << 1 | u32::from(bit));
                let (x1, y1) = (P::read(|i| &pairs[i][0].x), P::read(|i| &pairs[i][0].y));
                let (x2, y2) = (P::read(|i| &pairs[i][1].x), P::read(|i| &pairs[i][1].y));
                let (rise, run, cancelled) = law([x1, y1], [x2, P::select(subtract, -y2, y2)]);
                self.slopes.push(Slope { scaled_rise: rise * *product, run, cancelled });
                *product *= run;
            }
        }
        let inverse = invert_lanes(products[0] * products[1])?;
        Some([inverse * products[1], inverse * products[0]])
    }

    #[inline(always)]
    fn follow_slopes(&mut self, mut inverses: [P; CHAINS]) {
        let groups = self.pairs.chunks_exact_mut(CHAINS * P::LANES);
        for (pairs, slopes) in groups.zip(self.slopes.chunks_exact(CHAINS)).rev() {
            let mut lambdas = inverses;
            for chain in 0..CHAINS {
                lambdas[chain] *= slopes[chain].scaled_rise;
            }
            for chain in 0..CHAINS {
                inverses[chain] *= slopes[chain].run;
            }
            let mut squares = lambdas;
            for chain in 0..CHAINS {
                squares[chain] = lambdas[chain].square();
            }
            for (chain, pairs) in pairs.chunks_exact_mut(P::LANES).enumerate() {
                let (x1, y1) = (P::read(|i| &pairs[i][0].x), P::read(|i| &pairs[i][0].y));
                let x3 = squares[chain] - x1 - P::read(|i| &pairs[i][1].x);
                let y3 = lambdas[chain] * (x1 - x3) - y1;
                x3.write(|i, x| pairs[i][0].x = x);
                y3.write(|i, y| pairs[i][0].y = y);
                if slopes[chain].cancelled != 0 {
                    for (i, pair) in pairs.iter_mut().enumerate() {
                        if slopes[chain].cancelled >> i & 1 == 1 {
                            pair[0] = Point::IDENTITY;
                        }
                    }
                }
            }
        }
    }
}

/// From two points: the rise and run of the line through them, and the lanes where they cancel.
trait Law<P>: Fn([P; 2], [P; 2]) -> (P, P, u32) {}
impl<P, F: Fn([P; 2], [P; 2]) -> (P, P, u32)> Law<P> for F {}

#[inline(always)]
fn chord<P: Packed<Fq>>([x1, y1]: [P; 2], [x2, y2]: [P; 2]) -> (P, P, u32) {
    (y2 - y1, x2 - x1, 0)
}

/// The tangent's slope is `3x² / 2y`, and `y` is never zero on this curve.
#[inline(always)]
fn chord_or_tangent<P: Packed<Fq>>([x1, y1]: [P; 2], [x2, y2]: [P; 2]) -> (P, P, u32) {
    let (rise, run, _) = chord([x1, y1], [x2, y2]);
    let (vertical, square) = (run.zeros(), x1.square());
    (
        P::select(vertical, square.double() + square, rise),
        P::select(vertical, y1.double(), run),
        vertical & !rise.zeros(),
    )
}
