//! The gate that R1CS is converted to, for `n` wired cells:
//!
//! ```text
//! q₀·w₀ + … + qₙ₋₁·wₙ₋₁  +  w₀·(m₁·w₁ + … + mₙ₋₂·wₙ₋₂)  +  constant = 0
//! ```
//!
//! With three cells it is the plain gate. With more, a row takes more terms of a sum, and one factor
//! of a product is a sum that needs no variable. The last cell is in no product.
//!
//! The layout with bit checks has one more fixed column `s`, and the gates `s·wᵢ·(wᵢ − 1) = 0` for
//! the four cells between the first and the last.

use std::{ops::Range, sync::LazyLock};

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_relation::{Columns, Definition, Expr, Relation};

use super::Term;
use crate::Row;

/// The rows of a converted circuit. A proof of plain rows takes the least gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum R1csLayout {
    /// Three cells.
    Plain,
    /// Six cells, for long sums.
    Six,
    /// Six cells, and a row can also check that four of them are bits.
    Bits,
    /// Five cells, with their fifth powers and a product of three. A row often does several constraints.
    Quintic,
}

pub(super) const MAX_CELLS: usize = 6;
pub(super) const BITS_A_ROW: usize = MAX_CELLS - 2;

impl R1csLayout {
    /// Every layout, for trying each.
    pub const ALL: [Self; 4] = [Self::Plain, Self::Six, Self::Bits, Self::Quintic];
    /// Those with the gate above, in which each gate of a row comes from one constraint.
    pub const ROW_BY_ROW: [Self; 3] = [Self::Plain, Self::Six, Self::Bits];

    /// The layout that has this relation, if any has.
    pub fn of(relation: &Relation) -> Option<Self> {
        static RELATIONS: LazyLock<[Relation; 4]> =
            LazyLock::new(|| R1csLayout::ALL.map(R1csLayout::relation));
        RELATIONS.iter().position(|it| it == relation).map(|at| Self::ALL[at])
    }

    /// As commands spell it.
    pub fn name(self) -> &'static str {
        ["plain", "six", "bits", "quintic"][self as usize]
    }

    pub(super) fn cells(self) -> usize {
        if self == Self::Plain { 3 } else { MAX_CELLS }
    }

    /// How many bits a row can check.
    fn bits(self) -> usize {
        if self == Self::Bits { BITS_A_ROW } else { 0 }
    }

    fn fixed_columns(self) -> usize {
        2 * self.cells() - 1 + usize::from(self == Self::Bits)
    }

    /// The relation of a circuit in this layout.
    pub fn relation(self) -> Relation {
        let n = match self {
            Self::Plain => return Relation::plain(),
            Self::Quintic => return super::quintic::relation(),
            Self::Six | Self::Bits => self.cells(),
        };
        let linear: Expr = (0..n).map(|i| Expr::fixed(i) * Expr::cell(i)).sum();
        let factor: Expr = (1..n - 1).map(|i| Expr::fixed(n - 1 + i) * Expr::cell(i)).sum();
        let mut definition =
            Definition::new(Columns { fixed: self.fixed_columns(), wired: n, local: 0 });
        definition.gate("r1cs", linear + Expr::cell(0) * factor + Expr::fixed(2 * n - 2));
        for i in 1..=self.bits() {
            let check = Expr::cell(i) * Expr::cell(i) - Expr::cell(i);
            definition.gate(format!("bit in cell {i}"), Expr::fixed(2 * n - 1) * check);
        }
        definition.finish().expect("it is within every limit")
    }
}

/// One gate, before its variables have their columns. Those of a product come first.
pub(super) struct WideGate {
    layout: R1csLayout,
    used: usize,
    /// How many variables after the first are in the product with it.
    factors: usize,
    variables: [u32; MAX_CELLS],
    /// Each variable's `q`, and its `m`.
    coefficients: [[Fr; 2]; MAX_CELLS],
    constant: Fr,
    /// The variables that the row shows to be bits, each with the constraint that asks for that.
    pub bits: Option<[(usize, u32); BITS_A_ROW]>,
}

impl WideGate {
    pub fn new(layout: R1csLayout, constant: Fr) -> Self {
        let (variables, coefficients) = ([0; _], [[Fr::ZERO; 2]; _]);
        Self { layout, used: 0, factors: 0, variables, coefficients, constant, bits: None }
    }

    /// `(p·x + a)·(Σ factor + b)`, where the factor has from 1 to `n − 2` terms.
    pub fn product(
        layout: R1csLayout,
        ((x, p), a): (Term, Fr),
        (factor, b): (&[Term], Fr),
    ) -> Self {
        let mut gate = Self { factors: factor.len(), ..Self::new(layout, a * b) };
        gate.push((x, p * b));
        for &(wire, coefficient) in factor {
            gate.coefficients[gate.used][1] = p * coefficient;
            gate.push((wire, a * coefficient));
        }
        gate
    }

    /// The free cells, but for one that is kept for the gate's result.
    pub fn room(&self) -> usize {
        self.layout.cells() - 1 - self.used
    }

    pub fn push(&mut self, (wire, coefficient): Term) {
        assert!(self.used < self.layout.cells(), "the gate is full");
        (self.variables[self.used], self.coefficients[self.used][0]) = (wire, coefficient);
        self.used += 1;
    }

    /// Adds a term that needs no cell: a constant, or one whose wire has a cell already.
    pub fn absorbs(&mut self, (wire, coefficient): Term) -> bool {
        match self.variables().iter().position(|&variable| variable == wire) {
            _ if wire == 0 => self.constant += coefficient,
            Some(at) => self.coefficients[at][0] += coefficient,
            None => return false,
        }
        true
    }

    pub fn variables(&self) -> &[u32] {
        &self.variables[..self.used]
    }

    pub fn is_product(&self) -> bool {
        self.factors > 0
    }

    /// The variable, if the gate is a multiple of `b·(b − 1)`.
    pub fn as_bit_check(&self) -> Option<u32> {
        let ([[q0, _], [q1, m], ..], &[x, y]) = (self.coefficients, self.variables()) else {
            return None;
        };
        (x == y && m != Fr::ZERO && q0 + q1 == -m && self.constant == Fr::ZERO).then_some(x)
    }

    /// Where one of its variables may go.
    pub fn columns_for(&self, at: usize) -> Range<usize> {
        match at {
            _ if self.bits.iter().flatten().any(|bit| bit.0 == at) => 1..1 + BITS_A_ROW,
            _ if !self.is_product() => 0..self.layout.cells(),
            0 => 0..1,
            _ if at <= self.factors => 1..self.layout.cells() - 1,
            _ => 1..self.layout.cells(),
        }
    }

    /// Turns `x·y` into `y·x`, if that is its product.
    pub fn swap_factors(&mut self) -> bool {
        if self.factors == 1 {
            let [x, y, ..] = &mut self.coefficients;
            std::mem::swap(&mut x[0], &mut y[0]);
            self.variables.swap(0, 1);
        }
        self.factors == 1
    }

    /// Gives `take` the row that has the variables in these columns, and for each of the relation's
    /// gates the constraint that it comes from. `source` is that of the first.
    pub fn with_row<T>(
        &self,
        columns: [usize; MAX_CELLS],
        source: u32,
        take: impl FnOnce(&[u32], Row) -> T,
    ) -> T {
        let (n, mut fixed, mut cells) =
            (self.layout.cells(), [Fr::ZERO; 2 * MAX_CELLS], [0; MAX_CELLS]);
        for (at, &column) in columns[..self.used].iter().enumerate() {
            let [q, m] = self.coefficients[at];
            (cells[column], fixed[column]) = (self.variables[at], q);
            if (1..=self.factors).contains(&at) {
                fixed[n - 1 + column] = m;
            }
        }
        (fixed[2 * n - 2], fixed[2 * n - 1]) = (self.constant, self.bits.is_some().into());
        let mut sources = [source; 1 + BITS_A_ROW];
        self.bits.iter().flatten().for_each(|&(at, constraint)| sources[columns[at]] = constraint);
        let row = Row { fixed: &fixed[..self.layout.fixed_columns()], cells: &cells[..n] };
        take(&sources[..1 + self.layout.bits()], row)
    }
}
