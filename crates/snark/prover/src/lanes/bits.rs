//! Monomials whose variables are bits in every lane, as most of a hash's are.
//!
//! Such a monomial is a small integer at each point of the grid. So its coefficient is multiplied
//! word by word, and only the totals are reduced.

use ark_ff::{AdditiveGroup, BigInt, Field};
use shardproof_kernels::checkpoint;
use shardproof_verifier::Fr;

use super::{Class, Sum};

/// Within these, a monomial is below `2^14` at every point, and no total of a piece overflows.
const WIDEST: usize = 2;
const HIGHEST_DEGREE: usize = 3;
const MOST_POINTS: usize = (HIGHEST_DEGREE + 1).pow(WIDEST as u32);

/// By position, a variable's value in each lane, if those are all bits.
pub(super) struct Bits(Vec<Option<u64>>);

impl Bits {
    pub fn of(lanes: &[&Vec<Fr>]) -> Self {
        let push = |bits: u64, value: Fr| {
            let is_one = value == Fr::ONE;
            (is_one | (value == Fr::ZERO)).then_some(bits << 1 | u64::from(is_one))
        };
        let none = (lanes.len() <= u64::BITS as usize).then_some(0);
        let bits = |at: usize| lanes.iter().rev().map(|values| values[at]).try_fold(none?, push);
        Self(Vec::from_iter((0..lanes[0].len()).map(bits)))
    }

    /// The sum of those of the class's monomials that are made of bits, and the others.
    pub fn sum(
        &self,
        &Sum { exponents, class, side, width, scales, .. }: &Sum,
    ) -> (Vec<Fr>, Class) {
        let (size, corners) = (side.pow(width as u32), 1 << width);
        let is_small = width <= WIDEST && exponents.iter().sum::<usize>() <= HIGHEST_DEGREE;
        let patterns = 0..if is_small { 1 << corners } else { 0 };
        let grids = Vec::from_iter(patterns.map(|pattern| extended(pattern, side, width)));
        let (mut totals, mut others) = (vec![[0_i128; 4]; size * scales.len()], Class::default());
        let mut factors = Vec::new();
        for (number, coefficient) in class.coefficients.iter().enumerate() {
            checkpoint();
            let positions = &class.positions[number * exponents.len()..][..exponents.len()];
            if !is_small || positions.iter().any(|&at| self.0[at as usize].is_none()) {
                others.positions.extend(positions);
                others.coefficients.push(*coefficient);
                continue;
            }
            factors.clear();
            for (&at, &exponent) in positions.iter().zip(exponents) {
                factors.extend(std::iter::repeat_n(self.0[at as usize], exponent).flatten());
            }
            for (first, totals) in (0..).step_by(corners).zip(totals.chunks_mut(size)) {
                let mut values = [1; MOST_POINTS];
                for bits in &factors {
                    let grid = &grids[(bits >> first) as usize & (grids.len() - 1)];
                    values.iter_mut().zip(grid).for_each(|(value, factor)| *value *= factor);
                }
                for (total, value) in totals.iter_mut().zip(values) {
                    for (total, word) in total.iter_mut().zip(coefficient.0.0) {
                        *total += i128::from(value) * i128::from(word);
                    }
                }
            }
        }
        let mut sums = vec![Fr::ZERO; size];
        for (totals, scale) in totals.chunks(size).zip(scales) {
            let sites = sums.iter_mut().zip(totals).filter(|(_, total)| **total != [0; 4]);
            sites.for_each(|(sum, total)| *sum += reduced(total) * scale);
        }
        (sums, others)
    }
}

/// The grid of what is linear in each variable, and has the bits of `pattern` at its corners.
fn extended(pattern: usize, side: usize, width: usize) -> [i16; MOST_POINTS] {
    std::array::from_fn(|point| {
        let factor = |corner: usize, variable: usize| {
            let x = (point / side.pow(variable as u32) % side) as i16;
            if corner >> variable & 1 == 1 { x } else { 1 - x }
        };
        let ones = (0..1 << width).filter(|corner| pattern >> corner & 1 == 1);
        ones.map(|corner| (0..width).map(|it| factor(corner, it)).product::<i16>()).sum()
    })
}

/// The element that is held as `Σ 2^(64·i)·words[i]`.
fn reduced(words: &[i128; 4]) -> Fr {
    let unit = |at| Fr::new_unchecked(BigInt(std::array::from_fn(|i| u64::from(i == at))));
    words.iter().enumerate().map(|(at, &word)| Fr::from(word) * unit(at)).sum()
}
