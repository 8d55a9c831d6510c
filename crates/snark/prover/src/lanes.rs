//! The rounds over a chunk's lanes, and folding those into one.
//!
//! The fixed columns are the same in every lane. So the gates of many rows, each times its `eq`, are
//! one polynomial in the shard's variables, and a fifth power that four rows read is one monomial.

mod bits;
mod fifth;

use std::collections::BTreeMap;

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_kernels::{Kernel, MAX_LANES, MAX_PRODUCTS, Packed, Pass, Product, checkpoint};
use shardproof_verifier::{Fr, GateChallenges, interpolate};

use crate::fused::{splat_all, weighted_sum};
use crate::monomials::Monomials;
use crate::multilinear::{GRAIN, eq_at, eq_table};
use crate::table::Table;
use crate::{Place, Shard, grid, rows};
use bits::Bits;
use fifth::FifthPowers;

/// Monomials are merged among so many rows, which are one thread's work.
const PIECE_ROWS: usize = 1 << 11;

/// Binds the lowest variables of the lanes to `point`. `values` has `width` witnesses for each lane.
pub(crate) fn fold(values: &[Vec<Fr>], width: usize, point: &[Fr]) -> Vec<Vec<Fr>> {
    let weights = &eq_table(point, Fr::ONE, 1 << point.len());
    let folded = |at: usize| {
        let first = at / width * width * weights.len() + at % width;
        let lists = &Vec::from_iter(values[first..].iter().step_by(width).take(weights.len()));
        let mut all = vec![Fr::ZERO; values[0].len()];
        all.par_chunks_mut(GRAIN).enumerate().for_each(|(piece, out)| {
            Kernel::current().run(Combine { lists, weights, first: piece * GRAIN, out })
        });
        all
    };
    (0..values.len() >> point.len()).into_par_iter().map(folded).collect()
}

/// `Σ eq(y, ·)·mix(gates, θ)` on `{0..=d}^width`, for the next `width` variables of the lanes.
/// `values` are those of the lanes that are left once `bound` variables are bound.
pub(crate) fn grid(
    (place, shard): (Place, &Shard),
    values: &[Vec<Fr>],
    (delta, GateChallenges { theta, y }): (Fr, &GateChallenges),
    bound: usize,
    width: usize,
) -> Vec<Fr> {
    let (log_lanes, degree) = (usize::from(place.log_lanes()), shard.relation.degree_in_cells());
    let (side_by_side, rest) = (values.len() >> (log_lanes - bound), &y[bound + width..log_lanes]);
    let lanes_of = |witness| values[witness..].iter().step_by(side_by_side);
    let scales_of = |witness| eq_table(rest, delta.pow([witness as u64]), 1 << rest.len());
    let lanes = &Vec::from_iter((0..side_by_side).flat_map(lanes_of));
    let scales = &Vec::from_iter((0..side_by_side).flat_map(scales_of));

    let (own, far) = y.split_at(place.variables());
    let weights = eq_table(&own[log_lanes..], eq_at(far, place.corner()), shard.rows());
    let (monomials, bits) = (Monomials::new(&shard.relation, *theta), Bits::of(lanes));
    let zeros = || vec![Fr::ZERO; (degree + 1).pow(width as u32)];
    let sum = |(piece, weights)| {
        let classes = classes(shard, &monomials, piece * PIECE_ROWS, weights);
        classes.iter().fold(zeros(), |total, (exponents, class)| {
            let side = exponents.iter().sum::<usize>().max(1) + 1;
            let own =
                Sum { exponents, class, side, width, lanes, scales }.on(Kernel::current(), &bits);
            // Each step extends the fastest variable to the full degree, and makes it the slowest.
            let extended = (0..width).fold(own, |grid, _| {
                let at = |x: u64| grid.chunks(side).map(move |line| interpolate(line, x.into()));
                (0..=degree as u64).flat_map(at).collect()
            });
            grid::add(total, &extended)
        })
    };
    weights.par_chunks(PIECE_ROWS).enumerate().map(sum).reduce(zeros, |a, b| grid::add(a, &b))
}

/// Monomials that have the same exponents.
#[derive(Default)]
struct Class {
    /// For each monomial, the position of the variable under each exponent.
    positions: Vec<u32>,
    coefficients: Vec<Fr>,
    /// For powers of one variable, by its position: the monomial's number, counted from 1.
    numbers: Vec<u32>,
}

/// The monomials of the rows from `first` on, which have these weights, by their exponents.
fn classes(
    shard: &Shard,
    Monomials { factors, coefficients }: &Monomials,
    first: usize,
    weights: &[Fr],
) -> BTreeMap<Vec<usize>, Class> {
    let mut table = Table { width: shard.columns.fixed + 1, values: Vec::new() };
    for (row, weight) in (first..).zip(weights) {
        table.values.extend(shard.fixed(row).iter().chain([weight]));
    }
    let (all, mut classes) = (rows::map(&table, coefficients), BTreeMap::<_, Class>::new());
    for (at, own) in factors.iter().enumerate() {
        let class = classes.entry(own.iter().map(|factor| factor.1).collect()).or_default();
        if own.len() == 1 && class.numbers.is_empty() {
            class.numbers = vec![0; shard.variables.len()];
        }
        let sites = (first..).zip(all[at..].iter().step_by(factors.len()));
        for (row, &coefficient) in sites.filter(|site| *site.1 != Fr::ZERO) {
            let cells = shard.cells(row);
            if let [(cell, _)] = own[..] {
                let number = &mut class.numbers[cells[cell] as usize];
                if *number > 0 {
                    class.coefficients[*number as usize - 1] += coefficient;
                    continue;
                }
                *number = class.coefficients.len() as u32 + 1;
            }
            class.positions.extend(own.iter().map(|&(cell, _)| cells[cell]));
            class.coefficients.push(coefficient);
        }
    }
    classes.retain(|_, class| !class.coefficients.is_empty());
    classes
}

/// One class's sum on `{0..side}^width`, with a monomial in each element of a vector.
#[derive(Clone, Copy)]
struct Sum<'a> {
    exponents: &'a [usize],
    class: &'a Class,
    side: usize,
    width: usize,
    /// Each `2^width` of them make one term, which has one of the scales.
    lanes: &'a [&'a Vec<Fr>],
    scales: &'a [Fr],
}

impl Sum<'_> {
    /// With each monomial summed in the cheapest way that it allows.
    fn on(self, kernel: Kernel, bits: &Bits) -> Vec<Fr> {
        let (of_bits, others) = bits.sum(&self);
        let others = Sum { class: &others, ..self };
        let of_others = match self.exponents {
            [5] => kernel.run(FifthPowers(others)),
            _ => kernel.run(others),
        };
        grid::add(of_bits, &of_others)
    }
}

impl Pass for Sum<'_> {
    type Output = Vec<Fr>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Vec<Fr> {
        let Self { exponents, class, side, width, lanes, scales } = self;
        let size = side.pow(width as u32);
        let corners = Vec::from_iter((0..1 << width).map(|bits| grid::corner(side, bits)));
        let mut sums = vec![P::zero(); size * scales.len()];
        // For each of the monomials that share a reduction, its two parts at each point.
        let [mut leads, mut rests] = [(); 2].map(|()| vec![P::one(); MAX_PRODUCTS * size]);
        let (mut factor, mut coefficients) = (vec![P::zero(); size], Vec::new());
        let (degree, many) = (exponents.iter().sum::<usize>(), MAX_PRODUCTS * P::LANES);
        for (first, own) in (0..).step_by(many).zip(class.coefficients.chunks(many)) {
            checkpoint();
            coefficients.clear();
            for own in own.chunks(P::LANES) {
                coefficients.push(P::load(own));
            }
            for (lanes, sums) in lanes.chunks(1 << width).zip(sums.chunks_mut(size)) {
                let parts = leads.chunks_mut(size).zip(rests.chunks_mut(size));
                for (term, (coefficient, (lead, rest))) in
                    coefficients.iter().zip(parts).enumerate()
                {
                    let mut has_rest = false;
                    for (at, &exponent) in exponents.iter().enumerate() {
                        let mut positions = [0; MAX_LANES];
                        for (element, position) in positions[..P::LANES].iter_mut().enumerate() {
                            let number = first + (own.len() - 1).min(term * P::LANES + element);
                            *position = class.positions[number * exponents.len() + at] as usize;
                        }
                        let grid = if has_rest { &mut factor[..] } else { &mut *rest };
                        for (values, &corner) in lanes.iter().zip(&corners) {
                            grid[corner] = P::gather(|element| &values[positions[element]]);
                        }
                        // The coefficient goes into one linear factor, at the corners alone.
                        let is_lead = at == 0 && degree > 1;
                        if is_lead {
                            for &corner in &corners {
                                lead[corner] = *coefficient * grid[corner];
                            }
                            extend(lead, side, &corners);
                        }
                        let exponent = exponent - usize::from(is_lead);
                        if exponent > 0 {
                            extend(grid, side, &corners);
                            raise(grid, exponent);
                            if std::mem::replace(&mut has_rest, true) {
                                for (rest, factor) in rest.iter_mut().zip(&factor) {
                                    rest.scale(factor);
                                }
                            }
                        }
                    }
                }
                for (point, sum) in sums.iter_mut().enumerate() {
                    let mut terms = [Product { factors: [&*sum; 2], negated: false }; MAX_PRODUCTS];
                    for (term, coefficient) in coefficients.iter().enumerate() {
                        let lead =
                            if degree > 1 { &leads[term * size + point] } else { coefficient };
                        terms[term].factors = [lead, &rests[term * size + point]];
                    }
                    *sum += P::sum_of_products(&terms[..coefficients.len()]);
                }
            }
        }
        totals(&sums, scales)
    }
}

/// Adds up a grid of vectors for each of the scales.
#[inline(always)]
fn totals<P: Packed>(sums: &[P], scales: &[Fr]) -> Vec<Fr> {
    let (size, mut totals) = (sums.len() / scales.len(), Vec::new());
    for point in 0..size {
        let mut total = P::zero();
        for (sums, &scale) in sums.chunks(size).zip(scales) {
            total += sums[point] * P::splat(scale);
        }
        totals.push(total.sum());
    }
    totals
}

/// Fills in a grid of something that is linear in each variable, from its corners.
#[inline(always)]
fn extend<P: Packed>(grid: &mut [P], side: usize, corners: &[usize]) {
    for variable in 0..if side > 2 { corners.len().ilog2() } else { 0 } {
        let step = side.pow(variable);
        for &high in corners.iter().step_by(2 << variable) {
            for start in high..high + step {
                let slope = grid[start + step] - grid[start];
                for node in 2..side {
                    grid[start + node * step] = grid[start + (node - 1) * step] + slope;
                }
            }
        }
    }
}

/// Each value to a power of at least 1.
#[inline(always)]
fn raise<P: Packed>(values: &mut [P], exponent: usize) {
    for value in values.iter_mut().filter(|_| exponent > 1) {
        let base = *value;
        for bit in (0..exponent.ilog2()).rev() {
            *value = value.square();
            if exponent >> bit & 1 == 1 {
                value.scale(&base);
            }
        }
    }
}

/// `Σ weight·list`, from the position `first` on.
struct Combine<'a> {
    lists: &'a [&'a Vec<Fr>],
    weights: &'a [Fr],
    first: usize,
    out: &'a mut [Fr],
}

impl Pass for Combine<'_> {
    type Output = ();

    #[inline(always)]
    fn run<P: Packed>(self) {
        let (weights, mut values) = (splat_all::<P>(self.weights), [P::zero(); 4]);
        for (at, out) in (self.first..).step_by(P::LANES).zip(self.out.chunks_mut(P::LANES)) {
            let mut sum = P::zero();
            for (lists, weights) in self.lists.chunks(4).zip(weights.chunks(4)) {
                for (value, list) in values.iter_mut().zip(lists) {
                    *value = P::load(&list[at..]);
                }
                sum += weighted_sum(weights, |term| &values[term]);
            }
            sum.store(out);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn bits_and_fifth_powers_give_the_sums_of_any_monomials() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let shapes: [&[usize]; 9] = [&[], &[1], &[2], &[3], &[4], &[5], &[1, 1], &[2, 1], &[1; 3]];
        let any = |rng: &mut ChaCha8Rng| -Fr::from(rng.random::<u128>()).square();
        for (width, count) in [(1, 2), (2, 4), (2, 16), (2, 64), (2, 128), (3, 16)] {
            // The first six variables are bits, one is all ones, and the last is a bit in most lanes.
            let mut value = |at| match at {
                6 => Fr::ONE,
                7 => any(rng),
                8 if rng.random_ratio(1, 8) => Fr::from(2),
                _ => Fr::from(rng.random::<bool>()),
            };
            let values = Vec::from_iter((0..count).map(|_| Vec::from_iter((0..9).map(&mut value))));
            let lanes = &Vec::from_iter(&values);
            let scales = &Vec::from_iter((0..count >> width).map(|_| any(rng)));
            for (exponents, monomials) in shapes.into_iter().flat_map(|it| [(it, 1), (it, 99)]) {
                let positions = (0..monomials * exponents.len()).map(|_| rng.random_range(0..9));
                let class = &Class {
                    positions: positions.collect(),
                    coefficients: (0..monomials).map(|_| any(rng)).collect(),
                    numbers: Vec::new(),
                };
                let side = exponents.iter().sum::<usize>().max(1) + 1;
                let all = Sum { exponents, class, side, width, lanes, scales };
                for kernel in Kernel::available() {
                    assert_eq!(all.on(kernel, &Bits::of(lanes)), kernel.run(all));
                }
            }
        }
    }
}
