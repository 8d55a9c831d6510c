//! Which column each variable of a row goes in.
//!
//! A column's commitment has one term for each distinct variable, so a variable should keep to one
//! column. A bit costs no term. If the first three cells are all bits, the row checks that too.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};

use super::polynomial::{ONE, Slots, Term, degree, is_product, linear, times};
use super::system::System;
use super::{CELLS, CHECKS_BITS, CONSTANT, FIXED, POWER_CELLS, POWERS, PRODUCT_CELLS, PRODUCTS};
use crate::{Row, Rows, Width};

/// The cells of each product.
pub const FACTORS: [&[usize]; 4] = [&[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]];

// What a seating costs.
const SECOND_COLUMN: u32 = 8;
/// A first column that will not serve the variable's products or powers.
const POOR_COLUMN: u32 = 6;
/// A first column that other variables need more.
const SCARCE_COLUMN: u32 = 1;
const BIT_LEFT_UNCHECKED: u32 = 40;
const IMPOSSIBLE: u32 = 1 << 16;

pub struct Seating {
    rows: Rows,
    seats: Vec<Seat>,
}

/// Of one variable.
#[derive(Clone, Copy)]
struct Seat {
    /// The columns that it has been in, one in each bit.
    homes: u8,
    /// The first so many columns serve all its products and powers.
    suitable: u8,
    is_bit: bool,
    is_unchecked: bool,
}

impl Seat {
    fn new(is_bit: bool) -> Self {
        Self { homes: 0, suitable: CELLS as u8, is_bit, is_unchecked: is_bit }
    }

    fn cost(self, column: usize, checks_bits: bool) -> u32 {
        let (is_checked, suitable) = (checks_bits && column < PRODUCT_CELLS, self.suitable.into());
        match self {
            Self { is_unchecked: true, .. } if !is_checked => BIT_LEFT_UNCHECKED,
            Self { is_bit: true, .. } => 0,
            _ if is_checked => IMPOSSIBLE,
            Self { homes: 0, .. } if column >= suitable => POOR_COLUMN,
            Self { homes: 0, .. } if suitable == CELLS && column < POWER_CELLS => SCARCE_COLUMN,
            Self { homes, .. } if homes != 0 && homes >> column & 1 == 0 => SECOND_COLUMN,
            _ => 0,
        }
    }
}

impl Seating {
    pub fn new(system: &System) -> Self {
        let mut seats = Vec::from_iter(system.variables.iter().map(|it| Seat::new(it.is_bit)));
        for (monomial, _) in system.equations.iter().flatten().filter(|term| term.0[1] != 0) {
            let columns = if is_product(monomial) { PRODUCT_CELLS } else { POWER_CELLS };
            for &variable in monomial {
                let Seat { suitable, .. } = &mut seats[variable as usize];
                *suitable = (columns as u8).min(*suitable);
            }
        }
        Self { rows: Rows::with_capacity(Width { fixed: FIXED, cells: CELLS }, 0), seats }
    }

    /// Whether it is in no product or power.
    pub fn is_always_linear(&self, variable: u32) -> bool {
        usize::from(self.seats[variable as usize].suitable) == CELLS
    }

    pub fn is_unchecked(&self, variable: u32) -> bool {
        self.seats[variable as usize].is_unchecked
    }

    /// Adds the row for terms that fit in one. `result` is given only one cell, so that it can be solved for.
    pub fn row(&mut self, terms: &[Term], result: u32) {
        self.seats.resize(self.seats.len().max(result as usize + 1), Seat::new(false));
        let slots = Slots::of(terms).expect("they fit");
        let (least, mut cells) = self.cheapest(&slots, false);
        let mut fixed = [Fr::ZERO; FIXED];
        // No cell that is checked may be unused, so a bit is repeated in those.
        let is_spare = |&&it: &&u32| self.seats[it as usize].is_bit && it != result;
        if slots.variables().iter().any(|&variable| self.is_unchecked(variable))
            && let Some(&spare) = slots.variables().iter().find(is_spare)
            && let (cost, checking) = self.cheapest(&slots, true)
            && cost < least
        {
            (cells, fixed[CHECKS_BITS]) = (checking, Fr::ONE);
            for cell in &mut cells[..PRODUCT_CELLS] {
                *cell = if *cell == 0 { spare } else { *cell };
                self.seats[*cell as usize].is_unchecked = false;
            }
        }
        for (monomial, coefficient) in terms {
            let column = || cells.iter().position(|&it| it == monomial[0]).expect("it has a cell");
            let is_this = |factors: &&[usize]| {
                factors.iter().try_fold(ONE, |it, &at| times(&it, &linear(cells[at])))
                    == Some(*monomial)
                    && factors.len() == degree(monomial)
            };
            fixed[match degree(monomial) {
                0 => CONSTANT,
                1 => column(),
                5 => POWERS + column(),
                _ => PRODUCTS + FACTORS.iter().position(is_this).expect("they have cells"),
            }] = *coefficient;
        }
        (0..CELLS).for_each(|column| self.seats[cells[column] as usize].homes |= 1 << column);
        self.rows.push(Row { fixed: &fixed, cells: &cells });
    }

    /// Bits that no row could check get rows that do nothing else.
    pub fn finish(mut self) -> Rows {
        let left = Vec::from_iter((0..self.seats.len() as u32).filter(|&it| self.is_unchecked(it)));
        for bits in left.chunks(PRODUCT_CELLS) {
            let (mut fixed, mut cells) = ([Fr::ZERO; FIXED], [0; CELLS]);
            (0..PRODUCT_CELLS).for_each(|at| cells[at] = bits[at % bits.len()]);
            fixed[CHECKS_BITS] = Fr::ONE;
            self.rows.push(Row { fixed: &fixed, cells: &cells });
        }
        self.rows
    }

    fn cheapest(&self, slots: &Slots, checks_bits: bool) -> (u32, [u32; CELLS]) {
        let mut costs = [(0, [IMPOSSIBLE; CELLS]); CELLS];
        for (at, &variable) in slots.variables().iter().enumerate() {
            let allowed = match at {
                _ if at < slots.factors => PRODUCT_CELLS,
                _ if at < slots.powers => POWER_CELLS,
                _ => CELLS,
            };
            let seat = self.seats[variable as usize];
            costs[at].0 = variable;
            (0..allowed).for_each(|column| costs[at].1[column] = seat.cost(column, checks_bits));
        }
        let mut best = (IMPOSSIBLE, [0; CELLS]);
        search(&costs[..slots.variables().len()], (0, [0; CELLS]), &mut best);
        best
    }
}

/// Tries every seating of the `waiting` variables, each with its cost in each column.
fn search(
    waiting: &[(u32, [u32; CELLS])],
    so_far: (u32, [u32; CELLS]),
    best: &mut (u32, [u32; CELLS]),
) {
    let Some(((variable, costs), others)) = waiting.split_first() else { return *best = so_far };
    for column in (0..CELLS).rev().filter(|&column| so_far.1[column] == 0) {
        let (cost, mut cells) = (so_far.0 + costs[column], so_far.1);
        if cost < best.0 {
            cells[column] = *variable;
            search(others, (cost, cells), best);
        }
    }
}
