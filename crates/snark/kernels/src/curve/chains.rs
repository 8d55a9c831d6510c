//! Many running sums of affine points, one in each lane. At each step every sum takes one more
//! point, and all share one inversion, so an addition is five multiplications and a square.
//!
//! ```text
//! λ = (y₁ − y₂) / (x₁ − x₂)      x₃ = λ² − x₁ − x₂      −y₃ = y₁ + λ·(x₃ − x₁)
//! ```
//!
//! A running sum stays in the kernel's own form until its chain ends, so an addition converts only
//! the point that it takes. Signs are kept in masks, and a sum is negated once, at the end.
//!
//! Equal or opposite points have `x₁ = x₂`, which zeroes the product of all denominators. So they
//! cost no test of their own: when that product is zero, the step starts again by the complete law.

use ark_bn254::Fq;

use super::point::Point;
use crate::field::{MAX_LANES, Packed, invert_lanes};
use crate::{Pass, prefetch::prefetch};

/// Chains that share their inversions. Their data must stay in the second-level cache.
pub(super) const BATCH: usize = 2048;

/// A point of a list, or its negative.
#[derive(Clone, Copy)]
pub(super) struct Handle(u32);

impl Handle {
    /// The identity, by a place that no list has.
    pub const NONE: Self = Self(u32::MAX);

    #[inline(always)]
    pub fn new(place: usize, negated: bool) -> Self {
        Self((place as u32) << 1 | u32::from(negated))
    }

    #[inline(always)]
    pub fn place(self) -> usize {
        self.0 as usize >> 1
    }
}

pub(super) struct AddChains<'a> {
    pub points: &'a [Point],
    /// Batch by batch and step by step, a point for each chain that has that step. Each step is
    /// padded to a multiple of `MAX_LANES`.
    pub handles: &'a [Handle],
    /// The place of each chain's sum. The longest chains come first.
    pub chains: &'a [u32],
    /// For each batch, how many of its chains have each step.
    pub widths: &'a [Vec<usize>],
    /// Places are counted through the first slice, and on through the second.
    pub sums: [&'a mut [Point]; 2],
}

impl Pass<Fq> for AddChains<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) {
        let Self { points, handles, chains, widths, mut sums } = self;
        let mut feed = Feed { points, handles, taken: 0, fetched: 0 };
        let mut groups = vec![Group::<P>::new(); chains.len().min(BATCH).div_ceil(P::LANES)];
        for (chains, widths) in chains.chunks(BATCH).zip(widths) {
            for (step, &width) in widths.iter().enumerate() {
                let (groups, row) = (&mut groups[..width.div_ceil(P::LANES)], feed.take(width));
                if step == 0 {
                    for (group, first) in groups.iter_mut().zip((0..).step_by(P::LANES)) {
                        group.sum = Points::read(points, &row[first..]);
                    }
                    continue;
                }
                let mut inverse = draw_lines(groups, row, &mut feed);
                for group in groups.iter_mut().rev() {
                    group.meet_curve(&mut inverse, &mut feed);
                }
            }
            for (group, first) in groups.iter().zip((0..chains.len()).step_by(P::LANES)) {
                let later = chains.iter().skip(first + MAX_LANES).take(P::LANES);
                later.for_each(|&place| prefetch(sums[0], place as usize));
                group.sum.write(&chains[first..], &mut sums);
            }
        }
    }
}

/// Asks for the points of later steps, a few after each product. They lie at random in memory, and
/// asking for a whole group's at once leaves the multiplier idle.
struct Feed<'a> {
    points: &'a [Point],
    handles: &'a [Handle],
    taken: usize,
    fetched: usize,
}

impl<'a> Feed<'a> {
    #[inline(always)]
    fn take(&mut self, width: usize) -> &'a [Handle] {
        let row = &self.handles[self.taken..][..width.next_multiple_of(MAX_LANES)];
        self.taken += row.len();
        self.fetched = self.fetched.max(self.taken);
        row
    }

    #[inline(always)]
    fn fetch<P: Packed<Fq>>(&mut self) {
        let end = self.fetched + P::LANES.div_ceil(4);
        if end <= self.taken + 2 * BATCH
            && let Some(handles) = self.handles.get(self.fetched..end)
        {
            handles.iter().for_each(|handle| prefetch(self.points, handle.place()));
            prefetch(self.handles, end + 64);
            self.fetched = end;
        }
    }
}

/// Returns the inverse of the product of all runs.
#[inline(always)]
fn draw_lines<P: Packed<Fq>>(groups: &mut [Group<P>], row: &[Handle], feed: &mut Feed) -> P {
    for law in [Law::Chord, Law::ChordOrTangent] {
        let mut product = P::one();
        for (group, first) in groups.iter_mut().zip((0..).step_by(P::LANES)) {
            let next = Points::read(feed.points, &row[first..]);
            group.draw_line(next, law, &mut product, feed);
        }
        if let Some(inverse) = invert_lanes(product) {
            return inverse;
        }
    }
    unreachable!("a tangent's run is 2y, and y is never zero on this curve");
}

#[derive(Clone, Copy, PartialEq)]
enum Law {
    Chord,
    ChordOrTangent,
}

/// A point in each lane. Each mask has a bit for each lane.
#[derive(Clone, Copy)]
struct Points<P> {
    x: P,
    y: P,
    /// The point is `(x, −y)`.
    negated: u32,
    /// The point is the identity, and the coordinates mean nothing.
    empty: u32,
}

impl<P: Packed<Fq>> Points<P> {
    #[inline(always)]
    fn read(points: &[Point], handles: &[Handle]) -> Self {
        let (mut own, mut negated, mut empty) = ([&Point::IDENTITY; MAX_LANES], 0, 0);
        if let Some(later) = handles.get(P::LANES..2 * P::LANES) {
            later.iter().for_each(|handle| prefetch(points, handle.place()));
        }
        let handles = &handles[..P::LANES];
        for (lane, handle) in handles.iter().enumerate().rev() {
            negated = 2 * negated + (handle.0 & 1);
            match points.get(handle.place()) {
                Some(point) if !point.is_identity() => own[lane] = point,
                _ => empty |= 1 << lane,
            }
        }
        Self { x: P::read(|lane| &own[lane].x), y: P::read(|lane| &own[lane].y), negated, empty }
    }

    #[inline(always)]
    fn write(&self, places: &[u32], [first, second]: &mut [&mut [Point]; 2]) {
        let mut own = [Point::IDENTITY; MAX_LANES];
        self.x.write(|lane, x| own[lane].x = x);
        P::zero().plus_or_minus(!self.negated, self.y).write(|lane, y| own[lane].y = y);
        for (lane, (&place, point)) in places.iter().zip(&own[..P::LANES]).enumerate() {
            let out = match (place as usize).checked_sub(first.len()) {
                None => &mut first[place as usize],
                Some(beyond) => &mut second[beyond],
            };
            *out = if self.empty >> lane & 1 == 0 { *point } else { Point::IDENTITY };
        }
    }
}

/// The running sums of `LANES` chains, and the lines to their next points as they wait for the inversion.
#[derive(Clone, Copy)]
struct Group<P> {
    sum: Points<P>,
    x2: P,
    /// Times all earlier runs.
    rise: P,
    run: P,
    /// Lanes with no line, as one of the two points is the identity. The other is in `sum`.
    idle: u32,
    /// Lanes whose sum is the identity after this step.
    left_empty: u32,
}

impl<P: Packed<Fq>> Group<P> {
    #[inline(always)]
    fn new() -> Self {
        let [x, y, x2, rise, run] = [P::zero(); 5];
        let sum = Points { x, y, negated: 0, empty: 0 };
        Self { sum, x2, rise, run, idle: 0, left_empty: 0 }
    }

    /// Multiplies `product` by the run. It may be repeated with another law.
    #[inline(always)]
    fn draw_line(&mut self, next: Points<P>, law: Law, product: &mut P, feed: &mut Feed) {
        let sum = &mut self.sum;
        (self.idle, self.left_empty) = (sum.empty | next.empty, sum.empty & next.empty);
        self.x2 = next.x;
        self.run = sum.x - next.x;
        self.rise = sum.y.plus_or_minus(sum.negated ^ next.negated, next.y);
        if sum.empty != 0 {
            sum.x = P::select(sum.empty, next.x, sum.x);
            sum.y = P::select(sum.empty, next.y, sum.y);
            sum.negated = sum.empty & next.negated | !sum.empty & sum.negated;
        }
        if law == Law::ChordOrTangent {
            let (vertical, square) = (self.run.zeros() & !self.idle, sum.x.square());
            self.left_empty |= vertical & !self.rise.zeros();
            self.rise = P::select(vertical, square.double() + square, self.rise);
            self.run = P::select(vertical, sum.y.double(), self.run);
        }
        if self.idle != 0 {
            // With `λ = 0` and `x₂ = −2x₁`, the formulas return `x₁` and `y₁`.
            self.rise = P::select(self.idle, P::zero(), self.rise);
            self.run = P::select(self.idle, P::one(), self.run);
            self.x2 = P::select(self.idle, -sum.x.double(), self.x2);
        }
        self.rise.scale(product);
        feed.fetch::<P>();
        product.scale(&self.run);
        feed.fetch::<P>();
    }

    /// `inverse` is that of the product of the runs up to this one, and then of those before it.
    #[inline(always)]
    fn meet_curve(&mut self, inverse: &mut P, feed: &mut Feed) {
        let (sum, slope) = (&mut self.sum, &mut self.rise);
        slope.scale(inverse);
        feed.fetch::<P>();
        inverse.scale(&self.run);
        feed.fetch::<P>();
        let x3 = slope.square_minus(sum.x, self.x2);
        feed.fetch::<P>();
        sum.y = sum.y.advance(*slope, sum.x, x3);
        sum.x = x3;
        (sum.negated, sum.empty) = (sum.negated ^ !self.idle, self.left_empty);
        feed.fetch::<P>();
    }
}
