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

use std::{hint::cold_path, mem::replace};

use ark_bn254::Fq;

use super::point::Point;
use crate::field::{MAX_LANES, Packed, invert_lanes};
use crate::{Pass, prefetch::prefetch};

/// Chains that share their inversions. Their data must stay in the second-level cache.
pub(super) const BATCH: usize = 2048;

/// How many chains ahead points are fetched.
const AHEAD: usize = 32;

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
        let Self { points, mut handles, chains, widths, mut sums } = self;
        let groups = vec![Group::<P>::new(); chains.len().min(BATCH).div_ceil(P::LANES)];
        let mut batch = Batch { points, groups, drawn: 0, inverse: P::one(), backwards: false };
        for (chains, widths) in chains.chunks(BATCH).zip(widths) {
            // The empty step at the end completes the last additions.
            for (step, width) in widths.iter().chain([&0]).enumerate() {
                let row = &handles[..width.next_multiple_of(P::LANES)];
                handles = &handles[width.next_multiple_of(MAX_LANES)..];
                match step {
                    0 => batch.begin(row),
                    _ => batch.add(row),
                }
            }
            for (group, first) in batch.groups.iter().zip((0..chains.len()).step_by(P::LANES)) {
                let later = chains.iter().skip(first + AHEAD).take(P::LANES);
                later.for_each(|&place| prefetch(sums[0], place as usize));
                group.sum.write(&chains[first..], &mut sums);
            }
        }
    }
}

/// Running sums whose latest additions are half done. One sweep completes those and begins the next
/// ones, so a group comes into the first-level cache once a step. Montgomery's trick hands out
/// inverses last first, so sweeps alternate in direction.
struct Batch<'a, P: Packed<Fq>> {
    points: &'a [Point],
    groups: Vec<Group<P>>,
    /// So many groups have lines.
    drawn: usize,
    /// Of the product of those lines' runs.
    inverse: P,
    backwards: bool,
}

impl<P: Packed<Fq>> Batch<'_, P> {
    #[inline(always)]
    fn begin(&mut self, row: &[Handle]) {
        for (group, first) in self.groups.iter_mut().zip((0..row.len()).step_by(P::LANES)) {
            fetch(self.points, row, first + AHEAD, P::LANES);
            group.sum = Points::read(self.points, &row[first..]);
        }
    }

    #[inline(always)]
    fn add(&mut self, row: &[Handle]) {
        for law in [Law::Chord, Law::ChordOrTangent] {
            let product = self.sweep(row, law);
            if row.is_empty() {
                return;
            }
            if let Some(inverse) = invert_lanes(product) {
                (self.drawn, self.inverse) = (row.len() / P::LANES, inverse);
                self.backwards = !self.backwards;
                return;
            }
        }
        unreachable!("a tangent's run is 2y, and y is never zero on this curve");
    }

    /// Returns the product of the new lines' runs.
    #[inline(always)]
    fn sweep(&mut self, row: &[Handle], law: Law) -> P {
        let (points, drawn) = (self.points, std::mem::take(&mut self.drawn));
        let (count, mut product) = (drawn.max(row.len() / P::LANES), P::one());
        let ahead = if self.backwards { AHEAD.wrapping_neg() } else { AHEAD };
        for turn in 0..count {
            let index = if self.backwards { count - 1 - turn } else { turn };
            let (group, first) = (&mut self.groups[index], index * P::LANES);
            let later = first.wrapping_add(ahead);
            if index < drawn {
                // Asking for a whole group's points at once would leave the multiplier idle.
                group.meet_curve(
                    &mut self.inverse,
                    #[inline(always)]
                    |quarter| {
                        let [from, to] = [quarter * P::LANES / 4, (quarter + 1) * P::LANES / 4];
                        fetch(points, row, later.wrapping_add(from), to - from);
                    },
                );
            } else {
                fetch(points, row, later, P::LANES);
            }
            if first < row.len() {
                group.draw_line(points, &row[first..], law, &mut product);
            }
        }
        product
    }
}

/// Starts loading `count` of a row's points, unless they lie outside it.
#[inline(always)]
fn fetch(points: &[Point], row: &[Handle], first: usize, count: usize) {
    if let Some(handles) = row.get(first..first.wrapping_add(count)) {
        handles.iter().for_each(|handle| prefetch(points, handle.place()));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Law {
    Chord,
    ChordOrTangent,
}

/// The points of a handle in each lane, before they are read. The masks are as in [`Points`].
struct Found<'a> {
    points: [&'a Point; MAX_LANES],
    negated: u32,
    empty: u32,
}

impl<'a> Found<'a> {
    #[inline(always)]
    fn at(points: &'a [Point], handles: &[Handle]) -> Self {
        let (mut own, mut negated, mut empty) = ([&Point::IDENTITY; MAX_LANES], 0, 0);
        for (lane, handle) in handles.iter().enumerate().rev() {
            negated = 2 * negated + (handle.0 & 1);
            own[lane] = points.get(handle.place()).unwrap_or(&Point::IDENTITY);
        }
        if own[..handles.len()].iter().any(|point| point.y[0] == 0) {
            cold_path();
            for (lane, point) in own[..handles.len()].iter().enumerate() {
                empty |= u32::from(point.is_identity()) << lane;
            }
        }
        Self { points: own, negated, empty }
    }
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
        let Found { points: own, negated, empty } = Found::at(points, &handles[..P::LANES]);
        Self { x: P::read(|lane| &own[lane].x), y: P::read(|lane| &own[lane].y), negated, empty }
    }

    #[inline(always)]
    fn write(&self, places: &[u32], sums: &mut [&mut [Point]; 2]) {
        #[inline(always)]
        fn find<'a>([first, second]: &'a mut [&mut [Point]; 2], place: u32) -> &'a mut Point {
            match (place as usize).checked_sub(first.len()) {
                None => &mut first[place as usize],
                Some(beyond) => &mut second[beyond],
            }
        }
        self.x.write(|lane, x| {
            if let Some(&place) = places.get(lane) {
                find(sums, place).x = x;
            }
        });
        let y = P::zero().plus_or_minus(!self.negated, self.y.loose());
        y.write(|lane, y| match places.get(lane) {
            Some(&place) if self.empty >> lane & 1 == 0 => find(sums, place).y = y,
            Some(&place) => *find(sums, place) = Point::IDENTITY,
            None => {}
        });
    }
}

/// The running sums of `LANES` chains, and the lines to their next points as they wait for the inversion.
#[derive(Clone, Copy)]
struct Group<P: Packed<Fq>> {
    sum: Points<P>,
    x2: P::Loose,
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
        Self { sum, x2: x2.loose(), rise, run, idle: 0, left_empty: 0 }
    }

    /// Multiplies `product` by the run. It may be repeated with another law.
    #[inline(always)]
    fn draw_line(&mut self, points: &[Point], handles: &[Handle], law: Law, product: &mut P) {
        let (sum, next) = (&mut self.sum, Found::at(points, &handles[..P::LANES]));
        (self.idle, self.left_empty) = (sum.empty | next.empty, sum.empty & next.empty);
        self.x2 = P::read_loose(|lane| &next.points[lane].x);
        self.run = sum.x.minus(self.x2);
        let y2 = P::read_loose(|lane| &next.points[lane].y);
        self.rise = sum.y.plus_or_minus(sum.negated ^ next.negated, y2);
        if self.idle != 0 || law == Law::ChordOrTangent {
            // Inline, the rare cases make the usual one copy every operand.
            P::out_of_line(
                #[inline(always)]
                || self.mend_line(Points::read(points, handles), law),
            );
        }
        self.rise.scale(product);
        product.scale(&self.run);
    }

    /// For the lanes in which the line is not a chord.
    #[inline(always)]
    fn mend_line(&mut self, next: Points<P>, law: Law) {
        let sum = &mut self.sum;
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
            self.x2 = P::select(self.idle, -sum.x.double(), next.x).loose();
        }
    }

    /// `inverse` is that of the product of the runs up to this one, and then of those before it.
    #[inline(always)]
    fn meet_curve(&mut self, inverse: &mut P, before_product: impl Fn(usize)) {
        let (sum, slope) = (&mut self.sum, &mut self.rise);
        before_product(0);
        slope.scale(inverse);
        before_product(1);
        inverse.scale(&self.run);
        before_product(2);
        let x3 = slope.square_minus(&sum.x, &self.x2);
        let x1 = replace(&mut sum.x, x3);
        before_product(3);
        sum.y = sum.y.advance(slope, x1, x3);
        (sum.negated, sum.empty) = (sum.negated ^ !self.idle, self.left_empty);
    }
}
