//! Multi-scalar multiplication by Pippenger's method, in affine additions throughout.
//!
//! In each window, points go to the bucket of their digit. What remains is `Σ d · bucket[d]`.
//! Writing `d = 2^h · high + low`, that is the same problem twice over with half the bits, once the
//! buckets are summed by `high` and by `low`. Halving ends at one point for each bit of the
//! scalars, and only those few hundred are combined in projective coordinates.

use std::{cmp::Reverse, ops::AddAssign};

use ark_bn254::{Fr, G1Projective};
use ark_ff::AdditiveGroup;
use rayon::prelude::*;

use super::{
    chains::Handle,
    digits::{Recode, Terms, Window},
    halves::{SplitPoints, SplitScalars},
    point::Point,
    sums::{Term, sum_by_key},
};
use crate::{Kernel, Packed, Pass};

/// Scalars that are recoded together.
const BLOCK: usize = 1024;

/// With fewer, waking a thread takes longer than the work that it would do.
const TERMS_A_THREAD: usize = 64;

/// Wider windows save additions, but lose as much to cache misses.
const WIDEST: usize = 15;

/// A task takes several windows, to share its batches and its reading of the points, while their
/// buckets fit the second-level cache.
const BUCKETS_A_TASK: usize = 1 << 14;

/// A longer MSM is summed in pieces. A task reads its points at random, and keeps 12 bytes for each
/// in each window.
const LONGEST_PIECE: usize = 1 << 18;

/// With more, reading twice as many points at random costs what the buckets save.
const MOST_TERMS_SPLIT: usize = 1 << 13;

/// The two halves of a shorter scalar have more bits than it has.
const FEWEST_BITS_SPLIT: usize = 240;

pub(super) fn msm(kernel: Kernel, points: &[Point], scalars: &[Fr]) -> G1Projective {
    let pieces = points.par_chunks(LONGEST_PIECE).zip(scalars.par_chunks(LONGEST_PIECE));
    pieces.map(|(points, scalars)| sum_piece(kernel, points, scalars)).sum()
}

fn sum_piece(kernel: Kernel, points: &[Point], scalars: &[Fr]) -> G1Projective {
    let recode = |(block, scalars)| {
        kernel.run(Recode(scalars)).map(|terms| Block { first: block * BLOCK, terms }).into()
    };
    let (short, long): (Vec<Block>, Vec<Block>) =
        scalars.par_chunks(BLOCK).enumerate().map::<_, (Block, Block)>(recode).unzip();
    sum_class(kernel, points, &short) + sum_long(kernel, points, scalars, &long)
}

/// Each term is split into [halves](super::halves), where that is faster.
fn sum_long(kernel: Kernel, points: &[Point], scalars: &[Fr], blocks: &[Block]) -> G1Projective {
    let terms: usize = blocks.iter().map(|block| block.terms.len()).sum();
    if terms > MOST_TERMS_SPLIT || blocks.iter().all(|block| block.terms.bits < FEWEST_BITS_SPLIT) {
        return sum_class(kernel, points, blocks);
    }
    let (mut pairs, mut firsts) = (Vec::with_capacity(terms), Vec::new());
    for Block { first, terms: Terms { indices, .. } } in blocks {
        firsts.push(2 * pairs.len());
        kernel.run(SplitPoints { points: &points[*first..], indices, pairs: &mut pairs });
    }
    let split = |(block, first): (&Block, usize)| {
        let (scalars, indices) = (&scalars[block.first..], &block.terms.indices);
        Block { first, terms: kernel.run(SplitScalars { scalars, indices }) }
    };
    let blocks: Vec<_> = blocks.par_iter().zip(firsts).map(split).collect();
    sum_class(kernel, pairs.as_flattened(), &blocks)
}

struct Block {
    /// The place of its first point.
    first: usize,
    terms: Terms,
}

fn sum_class(kernel: Kernel, points: &[Point], blocks: &[Block]) -> G1Projective {
    let terms = blocks.iter().map(|block| block.terms.len()).sum();
    let Some(bits) = blocks.iter().map(|block| block.terms.bits).max().filter(|_| terms > 0) else {
        return G1Projective::ZERO;
    };
    let plan = Layout::cheapest(terms, bits, rayon::current_num_threads());
    let windows = Window::covering(bits, plan.windows);
    let tasks = windows.par_chunks(plan.windows_a_task).flat_map(|windows| {
        let shares = blocks.par_chunks(blocks.len().div_ceil(plan.shares));
        shares.map(move |blocks| (windows[0].offset, sum_windows(kernel, points, blocks, windows)))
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

/// One task: some windows of some blocks. The result is relative to the first window's offset.
fn sum_windows(
    kernel: Kernel,
    points: &[Point],
    blocks: &[Block],
    windows: &[Window],
) -> G1Projective {
    let shapes = windows.iter().map(|w| (w.offset - windows[0].offset, w.largest_digit()));
    let (mut runs, keys) = BucketRun::lay_out(shapes);
    let terms = &mut kernel.run(Digits { blocks, windows, runs: &runs });
    let mut buckets = vec![Point::IDENTITY; keys];
    sum_by_key(kernel, points, terms, &mut buckets);
    while runs.iter().any(|run| run.count > 1) {
        (runs, buckets) = halve(kernel, &runs, &buckets, terms);
    }
    horner(runs.iter().map(|run| (run.offset, buckets[run.first].to_affine())).collect())
}

/// Lists each point in each window, under the bucket of its digit. It is a pass so that the compiler
/// may use the kernel's vector instructions.
struct Digits<'a> {
    blocks: &'a [Block],
    windows: &'a [Window],
    runs: &'a [BucketRun],
}

impl Pass for Digits<'_> {
    type Output = Vec<Term>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Term> {
        let scalars: usize = self.blocks.iter().map(|block| block.terms.len()).sum();
        let mut terms = Vec::with_capacity((scalars * self.windows.len()).next_multiple_of(BLOCK));
        for (&window, run) in self.windows.iter().zip(self.runs) {
            for block in self.blocks {
                let (filled, first_key, first_place) = (terms.len(), run.first as u32, block.first);
                terms.resize(filled + block.terms.len(), Term::NONE);
                for (term, (index, digit)) in
                    terms[filled..].iter_mut().zip(block.terms.digits(window))
                {
                    let size = digit.unsigned_abs() as u32;
                    let key = if size == 0 { Term::NONE.key } else { first_key + size - 1 };
                    *term = Term { key, point: Handle::new(first_place + index, digit < 0) };
                }
            }
        }
        terms
    }
}

/// Runs with half as many bits of weight, and the same weighted sum.
fn halve(
    kernel: Kernel,
    runs: &[BucketRun],
    buckets: &[Point],
    terms: &mut Vec<Term>,
) -> (Vec<BucketRun>, Vec<Point>) {
    let (mut halves, keys) = BucketRun::lay_out(runs.iter().flat_map(|run| run.halves()));
    for (run, [low, high]) in runs.iter().zip(halves.as_chunks().0) {
        let h = run.low_bits();
        let filled = (1..=run.count).zip(run.first..).filter(|&(_, at)| !buckets[at].is_identity());
        for (weight, place) in filled {
            for (half, weight) in [(low, weight % (1 << h)), (high, weight >> h)] {
                if weight != 0 {
                    let key = (half.first + weight - 1) as u32;
                    terms.push(Term { key, point: Handle::new(place, false) });
                }
            }
        }
    }
    let mut sums = vec![Point::IDENTITY; keys];
    sum_by_key(kernel, buckets, terms, &mut sums);
    halves.retain(|run| run.count > 0);
    (halves, sums)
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
