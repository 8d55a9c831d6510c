//! Checks that rows mean what their constraints meant. It shares no algebra with the converter.
//!
//! It draws a secret random value for each variable, and knows an equation only as its value at that
//! point. Two polynomials that agree there are the same, but for a chance below 2^-200. The converter
//! announces each of its moves, and only these exist:
//!
//! - **Define** a new variable from existing ones. Any solution extends to it in exactly one way.
//! - **Add** a multiple of one equation to another, or **scale** one. Both can be undone.
//! - **Eliminate** a private variable with an equation that can always be solved for it. Nothing
//!   later may mention it, so solving those equations in reverse extends any solution of the rest.
//!
//! In the end, the gates of the rows must be exactly the equations that are left. So the rows and the
//! constraints have solutions for the same values of the variables that are not private.

use std::collections::HashSet;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_relation::Relation;

use crate::Rows;

/// A coefficient times five variables. Variable 0 is the constant 1.
type Term = ([u32; 5], Fr);

pub(super) struct Check {
    rng: ChaCha8Rng,
    /// By variable. `None` once it is eliminated.
    point: Vec<Option<Fr>>,
    is_private: Vec<bool>,
    /// By equation, in the order of their making. `None` once it has eliminated a variable.
    equations: Vec<Option<Fr>>,
    /// The first move that was not allowed.
    fault: Option<&'static str>,
}

impl Check {
    /// `is_private` says of each variable whether only the coming constraints depend on it.
    pub fn new(is_private: &[bool]) -> Self {
        let (rng, point) = (ChaCha8Rng::from_rng(&mut rand::rng()), vec![Some(Fr::ONE)]);
        let mut check =
            Self { rng, point, is_private: vec![false], equations: vec![], fault: None };
        is_private[1..].iter().for_each(|&is_private| _ = check.add_variable(is_private));
        check
    }

    /// Adds the equation `A·B − C`.
    pub fn require(&mut self, sides: &[Vec<(u32, Fr)>; 3]) {
        let sum = |side: &Vec<(u32, Fr)>| side.iter().map(|&(v, c)| c * self.variable(v)).sum();
        let [a, b, c]: [Fr; 3] = sides.each_ref().map(sum);
        self.equations.push(Some(a * b - c));
    }

    /// Adds the next variable `v`, and the equation `value − v`.
    pub fn define(&mut self, value: &[Term]) {
        let equation = self.evaluate(value) - self.add_variable(true);
        self.equations.push(Some(equation));
    }

    /// Adds `factor` times the equation `other` to the equation `target`.
    pub fn add(&mut self, target: usize, factor: &[Term], other: usize) {
        self.insist(target != other, "an equation is added to itself");
        let sum = self.equation(target) + self.evaluate(factor) * self.equation(other);
        self.equations[target] = Some(sum);
    }

    pub fn scale(&mut self, target: usize, factor: Fr) {
        self.insist(factor != Fr::ZERO, "an equation is multiplied by zero");
        self.equations[target] = Some(self.equation(target) * factor);
    }

    /// Gives up `variable` and an equation, which must be the sum of `terms`.
    pub fn eliminate(&mut self, variable: u32, equation: usize, terms: &[Term]) {
        let is_as_stated = self.equation(equation) == self.evaluate(terms);
        self.insist(is_as_stated, "an equation is not what it is said to be");
        let mut own = terms.iter().filter(|term| term.0.contains(&variable));
        let is_linear = |term: &Term| term.0 == [variable, 0, 0, 0, 0] && term.1 != Fr::ZERO;
        let is_solvable = own.next().is_some_and(is_linear) && own.next().is_none();
        self.insist(is_solvable, "an equation cannot always be solved for its variable");
        self.insist(
            self.is_private[variable as usize],
            "a variable that others read is eliminated",
        );
        (self.point[variable as usize], self.equations[equation]) = (None, None);
    }

    /// Whether `rows`, whose cells are variables, are what all the moves have led to.
    pub fn finish(mut self, relation: &Relation, rows: &Rows) -> Result<(), &'static str> {
        let mut gates = HashSet::from([Fr::ZERO]);
        for row in rows.iter() {
            // A forger may put anything in an unused cell.
            let cell = |&v: &u32| if v == 0 { self.draw() } else { self.variable(v) };
            let values = relation.evaluate(row.fixed, &Vec::from_iter(row.cells.iter().map(cell)));
            let own = relation.gates().iter().map(|gate| values[gate.polynomial]);
            gates.extend(own.filter(|value| *value != Fr::ZERO));
        }
        let left: HashSet<_> = self.equations.iter().flatten().copied().chain([Fr::ZERO]).collect();
        self.insist(left.is_subset(&gates), "an equation has no row");
        self.insist(left.len() == gates.len(), "a row has no equation");
        self.fault.map_or(Ok(()), Err)
    }

    fn evaluate(&mut self, terms: &[Term]) -> Fr {
        let term = |&(variables, coefficient): &Term| {
            variables.into_iter().filter(|&v| v != 0).fold(coefficient, |p, v| p * self.variable(v))
        };
        terms.iter().map(term).sum()
    }

    fn variable(&mut self, variable: u32) -> Fr {
        let value = self.point.get(variable as usize).copied().flatten();
        self.insist(value.is_some(), "a variable that does not exist is used");
        value.unwrap_or_default()
    }

    fn equation(&mut self, equation: usize) -> Fr {
        self.insist(self.equations[equation].is_some(), "an equation that was given up is used");
        self.equations[equation].unwrap_or_default()
    }

    fn add_variable(&mut self, is_private: bool) -> Fr {
        let value = self.draw();
        self.point.push(Some(value));
        self.is_private.push(is_private);
        value
    }

    /// One of 2^248 values.
    fn draw(&mut self) -> Fr {
        let mut bytes = [0; 32];
        self.rng.fill_bytes(&mut bytes[..31]);
        crate::held_as(&bytes).expect("it is below the modulus")
    }

    fn insist(&mut self, holds: bool, otherwise: &'static str) {
        if !holds {
            self.fault.get_or_insert(otherwise);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    fn terms(terms: &[([u32; 2], i64)]) -> Vec<Term> {
        terms.iter().map(|&([x, y], c)| ([x, y, 0, 0, 0], c.into())).collect()
    }

    /// The constraints are `w₂·w₂ = w₃` and `w₃ + 1 = w₁`, where `w₁` is public. Rows are plain:
    /// `[ql, qr, qo, qm, qc]`, and three cells.
    fn verdict(moves: impl Fn(&mut Check), rows: &[([i64; 5], [u32; 3])]) -> &'static str {
        let (mut check, relation) = (Check::new(&[false, false, true, true]), Relation::plain());
        let side = |wires: &[u32]| wires.iter().map(|&wire| (wire, Fr::ONE)).collect();
        check.require(&[side(&[2]), side(&[2]), side(&[3])]);
        check.require(&[side(&[0]), side(&[0, 3]), side(&[1])]);
        moves(&mut check);
        let mut all = Rows::with_capacity(relation.columns().into(), rows.len());
        rows.iter().for_each(|(fixed, cells)| all.push(Row { fixed: &fixed.map(Fr::from), cells }));
        check.finish(&relation, &all).err().unwrap_or("sound")
    }

    const SQUARE: ([i64; 5], [u32; 3]) = ([0, 0, -1, 1, 0], [2, 2, 3]);
    const SUM: ([i64; 5], [u32; 3]) = ([1, 0, -1, 0, 1], [3, 0, 1]);
    const BOTH: ([i64; 5], [u32; 3]) = ([0, 0, -1, 1, 1], [2, 2, 1]);

    fn drop_square(check: &mut Check) {
        check.eliminate(3, 0, &terms(&[([2, 2], 1), ([3, 0], -1)]));
    }

    #[test]
    fn true_moves_pass() {
        assert_eq!(verdict(|_| (), &[SUM, SQUARE]), "sound");
        let merge = |check: &mut Check| {
            check.add(1, &terms(&[([0, 0], 1)]), 0);
            drop_square(check);
        };
        assert_eq!(verdict(merge, &[BOTH]), "sound");
    }

    #[test]
    fn a_row_that_is_missing_added_or_changed_is_noticed() {
        assert_eq!(verdict(|_| (), &[SUM]), "an equation has no row");
        assert_eq!(verdict(|_| (), &[SUM, SQUARE, BOTH]), "a row has no equation");
        for at in 0..8 {
            let (mut fixed, mut cells) = SQUARE;
            if at < 5 {
                fixed[at] += 1
            } else {
                cells[at - 5] -= 1
            }
            assert_eq!(verdict(|_| (), &[SUM, (fixed, cells)]), "an equation has no row");
        }
        let reads_an_unused_cell = ([1, 1, -1, 0, 0], SUM.1);
        assert_eq!(verdict(|_| (), &[reads_an_unused_cell, SQUARE]), "an equation has no row");
    }

    #[test]
    fn each_move_that_would_lose_a_constraint_is_refused() {
        let refusal = |moves: &dyn Fn(&mut Check), row| verdict(moves, &[row]);
        let (sum, square) = ([([3, 0], 1), ([0, 0], 1), ([1, 0], -1)], [([2, 2], 1), ([3, 0], -1)]);
        assert!(refusal(&drop_square, SUM).contains("does not exist"));
        assert!(refusal(&|it| it.eliminate(1, 1, &terms(&sum)), SQUARE).contains("others read"));
        assert!(refusal(&|it| it.eliminate(2, 0, &terms(&square)), SUM).contains("be solved"));
        assert!(refusal(&|it| it.eliminate(2, 0, &terms(&[([2, 0], 1)])), SUM).contains("said"));
        assert!(refusal(&|it| it.scale(0, Fr::ZERO), SUM).contains("by zero"));
        assert!(refusal(&|it| it.add(0, &terms(&[([0, 0], -1)]), 0), SUM).contains("to itself"));
    }
}
