//! Multi-scalar multiplication by Pippenger's method, in affine additions throughout.
//!
//! In each window, points go to the bucket of their digit. What remains is `Σ d · bucket[d]`.
//! Writing `d = 2^h · high + low`, that is the same problem twice over with half the bits, once the
//! buckets are summed by `high` and by `low`. Halving ends at one point for each bit of the
//! scalars, and only those few hundred are combined in projective coordinates.

use std::{cmp::Reverse, ops::AddAssign};

use ark_bn254::{Fq, Fr, G1Affine, G1Projective};
use ark_ff::AdditiveGroup;
use rayon::prelude::*;

use super::{
    accumulator::{Accumulator, Buckets},
    batch::AHEAD,
    digits::{Recode, Terms, Window},
    point::Point,
};
use crate::{Kernel, Packed, Pass, prefetch::prefetch};

/// Scalars that are recoded together. Their points stay in cache from one window to the next.
const BLOCK: usize = 1024;

/// With fewer, waking a thread takes longer than the work that it would do.
const TERMS_A_THREAD: usize = 64;

/// Wider windows save additions, but lose as much to cache misses.
const WIDEST: usize = 15;

/// A task takes several windows, to share its batches and its reading of the points, while their
/// buckets fit the second-level cache.
const BUCKETS_A_TASK: usize = 1 << 14;

pub(super) fn msm(kernel: Kernel, points: &[Point], scalars: &[Fr]) -> G1Projective {
    let recode = |(points, scalars)| {
        let [short, long] = kernel.run(Recode(scalars));
        (Block { points, terms: short }, Block { points, terms: long })
    };
    let (short, long): (Vec<_>, Vec<_>) =
        points.par_chunks(BLOCK).zip(scalars.par_chunks(BLOCK)).map(recode).unzip();
    sum_class(kernel, &short) + sum_class(kernel, &long)
}

struct Block<'a> {
    points: &'a [Point],
    terms: Terms,
}

fn sum_class(kernel: Kernel, blocks: &[Block]) -> G1Projective {
    let terms = blocks.iter().map(|block| block.terms.len()).sum();
    let Some(bits) = blocks.iter().map(|block| block.terms.bits).max().filter(|_| terms > 0) else {
        return G1Projective::ZERO;
    };
    let plan = Layout::cheapest(terms, bits, rayon::current_num_threads());
    let windows = Window::covering(bits, plan.windows);
    let tasks = windows.par_chunks(plan.windows_a_task).flat_map(|windows| {
        let shares = blocks.par_chunks(blocks.len().div_ceil(plan.shares));
        shares.map(move |blocks| (windows[0].offset, kernel.run(Task { blocks, windows })))
    });
    horner(tasks.collect())
}

/// How the bits are cut into windows, and the work into tasks.
struct Layout {
    windows: usize,
    windows_a_task: usize,
    /// Parts that the points are cut into. Each part needs buckets of its own.
    shares: usize,
}

impl Layout {
    /// The plan that should finish first, by a count of additions.
    fn cheapest(terms: usize, bits: usize, threads: usize) -> Self {
        let threads = threads.min(terms.div_ceil(TERMS_A_THREAD));
        let plans = (1..=WIDEST).flat_map(|width| {
            let windows = bits.div_ceil(width);
            // On average: `bits % windows` of the windows are one bit wider than the others.
            let buckets = ((windows + bits % windows) << (bits / windows - 1)) / windows;
            (1..=threads.min(terms.div_ceil(BLOCK))).map(move |shares| {
                let windows_a_thread = (windows * shares).div_ceil(threads).min(windows);
                let tasks_a_thread = (windows_a_thread * buckets).div_ceil(BUCKETS_A_TASK);
                let windows_a_task = windows_a_thread.div_ceil(tasks_a_thread);
                // Summing the buckets takes two additions for each.
                let time = windows_a_thread * (terms / shares + 2 * buckets);
                (time, Self { windows, windows_a_task, shares })
            })
        });
        plans.min_by_key(|(time, _)| *time).expect("there is a width and a share").1
    }
}

/// Some windows of some blocks. The result is relative to the first window's offset.
struct Task<'a> {
    blocks: &'a [Block<'a>],
    windows: &'a [Window],
}

/// Consecutive buckets, of weights `2^offset` times `1, 2, …, count`.
#[derive(Clone, Copy)]
struct BucketRun {
    offset: usize,
    first: usize,
    count: usize,
}

impl BucketRun {
    /// Lays out runs of `(offset, count)` one after another, and counts their buckets.
    fn lay_out(shapes: impl Iterator<Item = (usize, usize)>) -> (Vec<Self>, usize) {
        let mut keys = 0;
        let place = |(offset, count)| {
            keys += count;
            Self { offset, first: keys - count, count }
        };
        (shapes.map(place).collect(), keys)
    }

    /// How many bits of a weight count as `low`.
    fn low_bits(self) -> usize {
        self.count.ilog2().div_ceil(2) as usize
    }

    fn halves(self) -> [(usize, usize); 2] {
        let h = self.low_bits();
        [(self.offset, (1 << h) - 1), (self.offset + h, self.count >> h)]
    }
}

impl Pass<Fq> for Task<'_> {
    type Output = G1Projective;

    #[inline(always)]
    fn run<P: Packed<Fq>>(self) -> G1Projective {
        let base = self.windows[0].offset;
        let shapes = self.windows.iter().map(|w| (w.offset - base, w.largest_digit()));
        let (mut runs, keys) = BucketRun::lay_out(shapes);
        let mut accumulator = Accumulator::<P>::new(keys);
        for block in self.blocks {
            for (&window, run) in self.windows.iter().zip(&runs) {
                for (index, digit) in block.terms.digits(window) {
                    prefetch(block.points, index + AHEAD);
                    if digit != 0 {
                        let key = run.first + digit.unsigned_abs() as usize - 1;
                        accumulator.add(key, &block.points[index], digit < 0);
                    }
                }
            }
        }
        let mut buckets = accumulator.finish();
        while runs.iter().any(|run| run.count > 1) {
            (runs, buckets) = halve::<P>(&runs, &buckets);
        }
        let term = |run: &BucketRun| -> Option<(usize, G1Affine)> {
            let (sum, negated) = buckets.get(run.first)?;
            Some((run.offset, sum.negated_if(negated).to_affine()))
        };
        horner(runs.iter().filter_map(term).collect())
    }
}

/// Runs with half as many bits of weight, and the same weighted sum.
#[inline(always)]
fn halve<P: Packed<Fq>>(runs: &[BucketRun], buckets: &Buckets) -> (Vec<BucketRun>, Buckets) {
    let (mut halves, keys) = BucketRun::lay_out(runs.iter().flat_map(|run| run.halves()));
    let mut accumulator = Accumulator::<P>::new(keys);
    for (run, [low, high]) in runs.iter().zip(halves.as_chunks().0) {
        let h = run.low_bits();
        for weight in 1..=run.count {
            let Some((sum, negated)) = buckets.get(run.first + weight - 1) else { continue };
            for (half, weight) in [(low, weight % (1 << h)), (high, weight >> h)] {
                if weight != 0 {
                    accumulator.add(half.first + weight - 1, sum, negated);
                }
            }
        }
    }
    halves.retain(|run| run.count > 0);
    (halves, accumulator.finish())
}

/// `Σ 2^offset · point`.
fn horner<T>(mut terms: Vec<(usize, T)>) -> G1Projective
where
    G1Projective: AddAssign<T>,
{
    terms.sort_by_key(|&(offset, _)| Reverse(offset));
    let mut total = G1Projective::ZERO;
    let mut terms = terms.into_iter().peekable();
    while let Some((offset, point)) = terms.next() {
        total += point;
        for _ in terms.peek().map_or(0, |next| next.0)..offset {
            total.double_in_place();
        }
    }
    total
}
