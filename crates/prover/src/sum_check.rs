//! Computing a [grid](crate::grid) from rows.
//!
//! Each lane takes a group of `2^width` rows, which gives one term of every sum in the grid. Every
//! column is linear in each variable, so stepping from one point of the grid to the next takes only
//! additions: 12 multiplications a point are left, those of the constraints themselves.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_kernels::{Kernel, Packed, Pass};
use shardproof_verifier::{COLUMNS, Fr, Wiring};

use crate::grid::{self, POINTS};
use crate::multilinear::{GRAIN, eq_table};
use crate::rows::{ADDRESSES, HELPER, Row, Rows, WIRES};

/// What a grid depends on, apart from the rows.
pub(crate) struct Rounds<'a> {
    pub wiring: &'a Wiring,
    pub alpha: Fr,
    pub width: usize,
    /// The coordinates of `z` for the rows' variables after the grid's own.
    pub z: &'a [Fr],
    /// The factor of `eq` for the variables beyond the rows.
    pub scale: Fr,
}

impl Rounds<'_> {
    pub fn grid(&self, rows: &(impl Rows + ?Sized)) -> Vec<Fr> {
        let weights = eq_table(self.z, self.scale, rows.count().div_ceil(1 << self.width));
        let groups = GRAIN >> self.width;
        let sum = |(piece, weights)| {
            Kernel::current().run(Groups { rounds: self, rows, first: piece * groups, weights })
        };
        let zeros = || vec![Fr::ZERO; grid::length(self.width)];
        weights.par_chunks(groups).enumerate().map(sum).reduce(zeros, |a, b| grid::add(a, &b))
    }
}

/// The part of a grid that comes from some consecutive groups, each with its `eq`.
struct Groups<'a, R: ?Sized> {
    rounds: &'a Rounds<'a>,
    rows: &'a R,
    first: usize,
    weights: &'a [Fr],
}

impl<R: Rows + ?Sized> Pass for Groups<'_, R> {
    type Output = Vec<Fr>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Fr> {
        let Rounds { wiring, alpha, width, .. } = *self.rounds;
        let (beta, gamma, alpha) = (P::splat(wiring.beta), P::splat(wiring.gamma), P::splat(alpha));
        let mut sums = vec![P::zero(); grid::length(width)];
        let (constraints, helper) = sums.split_at_mut(grid::points(width));
        // Points 0 and 1 are rows themselves: two fifths of the first round, which is the largest.
        let known_zeros = if self.rows.satisfied() { 2 } else { 0 };
        let mut walk = Walk::new(width);
        for (group, weights) in (self.first..).step_by(P::LANES).zip(self.weights.chunks(P::LANES))
        {
            for (offset, (row, sum)) in walk.group().iter_mut().zip(&mut *helper).enumerate() {
                self.rows.load((group << width) + offset, 1 << width, row);
                *sum += row[HELPER];
                // A denominator is linear in the row, so it can take the place of the address.
                for j in 0..3 {
                    row[ADDRESSES + j] = beta + row[WIRES + j] + gamma * row[ADDRESSES + j];
                }
            }
            let weight = P::load(weights);
            for (point, sum) in constraints.iter_mut().enumerate() {
                let row = walk.step(point);
                if point >= known_zeros {
                    *sum += weight * constraints_at(row, alpha);
                }
            }
        }
        let mut totals = Vec::with_capacity(sums.len());
        for sum in sums {
            totals.push(sum.sum());
        }
        totals
    }
}

/// `gate + α·wiring`, on a row that has denominators in place of addresses.
#[inline(always)]
fn constraints_at<P: Packed>(row: &Row<P>, alpha: P) -> P {
    let [ql, qr, qo, qm, qc, d0, d1, d2, m0, m1, m2, w0, w1, w2, h] = row;
    let gate = (*ql + *qm * *w1) * *w0 + *qr * *w1 + *qo * *w2 + *qc;
    let wired = (*h * *d0 - *m0) * (*d1 * *d2) - (*m1 * *d2 + *m2 * *d1) * *d0;
    gate + alpha * wired
}

/// A walk over `{0..4}^width`, like an odometer. Level `l` is at `2^l..2^(l+1)`: the `2^l` rows that
/// are left with the variables from `l` on set to the current point, and their slopes along variable `l`.
struct Walk<P> {
    width: usize,
    rows: Vec<Row<P>>,
    slopes: Vec<Row<P>>,
}

impl<P: Packed> Walk<P> {
    #[inline(always)]
    fn new(width: usize) -> Self {
        let zeros = [P::zero(); COLUMNS];
        Self { width, rows: vec![zeros; 2 << width], slopes: vec![zeros; 1 << width] }
    }

    /// The top level, to be filled before point 0.
    #[inline(always)]
    fn group(&mut self) -> &mut [Row<P>] {
        &mut self.rows[1 << self.width..]
    }

    /// The row at `point`, which follows the point of the last call.
    #[inline(always)]
    fn step(&mut self, point: usize) -> &Row<P> {
        let mut level = 0;
        while level < self.width && point.is_multiple_of(POINTS.pow(level as u32 + 1)) {
            level += 1;
        }
        if level < self.width {
            let range = 1 << level..2 << level;
            let rows = self.rows[range.clone()].as_flattened_mut();
            for (value, &slope) in rows.iter_mut().zip(self.slopes[range].as_flattened()) {
                *value += slope;
            }
        }
        for size in (0..level).rev().map(|below| 1 << below) {
            let (rows, above) = self.rows[size..].split_at_mut(size);
            rows.copy_from_slice(&above[..size]);
            let ends = rows.as_flattened().iter().zip(above[size..].as_flattened());
            for (slope, (&low, &high)) in
                self.slopes[size..].as_flattened_mut().iter_mut().zip(ends)
            {
                *slope = high - low;
            }
        }
        &self.rows[1]
    }
}
