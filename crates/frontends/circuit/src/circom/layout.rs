//! The gate that R1CS is converted to, for `n` wired cells:
//!
//! ```text
//! q₀·w₀ + … + qₙ₋₁·wₙ₋₁  +  w₀·(m₁·w₁ + … + mₙ₋₂·wₙ₋₂)  +  constant = 0
//! ```
//!
//! With three cells it is the plain gate. With more, a row takes more terms of a sum, and one factor
//! of a product is a sum that needs no variable. The last cell is in no product.

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use shardproof_relation::{Columns, Definition, Expr, Relation};

use super::r1cs::Term;
use crate::Row;

/// How many wired cells a row of a converted circuit has. A helper column serves three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum R1csLayout {
    Plain = 3,
    Six = 6,
}

const MAX_CELLS: usize = R1csLayout::Six as usize;

impl R1csLayout {
    pub const ALL: [Self; 2] = [Self::Plain, Self::Six];

    pub(super) fn cells(self) -> usize {
        self as usize
    }

    pub(super) fn relation(self) -> Relation {
        if self == Self::Plain {
            return Relation::plain();
        }
        let n = self.cells();
        let linear: Expr = (0..n).map(|i| Expr::fixed(i) * Expr::cell(i)).sum();
        let factor: Expr = (1..n - 1).map(|i| Expr::fixed(n - 1 + i) * Expr::cell(i)).sum();
        let mut definition = Definition::new(Columns { fixed: 2 * n - 1, wired: n, local: 0 });
        definition.gate("r1cs", linear + Expr::cell(0) * factor + Expr::fixed(2 * n - 2));
        definition.finish().expect("it is within every limit")
    }
}

/// One row, filled from its first cell on.
pub(super) struct WideGate {
    n: usize,
    used: usize,
    fixed: [Fr; 2 * MAX_CELLS - 1],
    cells: [u32; MAX_CELLS],
}

impl WideGate {
    pub fn new(layout: R1csLayout, constant: Fr) -> Self {
        let (n, mut fixed) = (layout.cells(), [Fr::ZERO; _]);
        fixed[2 * n - 2] = constant;
        Self { n, used: 0, fixed, cells: [0; _] }
    }

    /// `(p·x + a)·(Σ factor + b)`, where the factor has from 1 to `n − 2` terms.
    pub fn product(
        layout: R1csLayout,
        ((x, p), a): (Term, Fr),
        (factor, b): (&[Term], Fr),
    ) -> Self {
        let mut gate = Self::new(layout, a * b);
        gate.push((x, p * b));
        for &(wire, coefficient) in factor {
            gate.fixed[gate.n - 1 + gate.used] = p * coefficient;
            gate.push((wire, a * coefficient));
        }
        gate
    }

    /// The free cells before the last.
    pub fn room(&self) -> usize {
        self.n - 1 - self.used
    }

    pub fn push(&mut self, term: Term) {
        assert!(self.room() > 0, "the last cell is the output's");
        (self.cells[self.used], self.fixed[self.used]) = term;
        self.used += 1;
    }

    /// Adds a term that needs no cell: a constant, or one whose wire has a cell already.
    pub fn absorbs(&mut self, (wire, coefficient): Term) -> bool {
        let cell = self.cells[..self.used].iter().position(|&cell| cell == wire);
        let column = if wire == 0 { Some(2 * self.n - 2) } else { cell };
        column.inspect(|&column| self.fixed[column] += coefficient).is_some()
    }

    pub fn set_last(&mut self, term: Term) {
        (self.cells[self.n - 1], self.fixed[self.n - 1]) = term;
    }

    pub fn row(&self) -> Row<'_> {
        Row { fixed: &self.fixed[..2 * self.n - 1], cells: &self.cells[..self.n] }
    }
}
