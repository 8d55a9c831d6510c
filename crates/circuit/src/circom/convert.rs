//! R1CS to gates, one constraint at a time.
//!
//! Every gate but a constraint's last defines a new variable from earlier ones, so it holds for
//! exactly one value of that variable. With those values put in, the last gate is a non-zero
//! multiple of the constraint. Hence the gates accept exactly the witnesses that the R1CS accepts.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::Relation;

use super::r1cs::{Combination, R1cs, Term};
use crate::{Circuit, CircuitWriter, Gate, Result, error::malformed, gate::MINUS_ONE};

const ZERO: Fr = Fr::ZERO;
const NO_TERM: Term = (0, ZERO);
/// Bounds the memory of remembered sums, and how far back a gate may reach for one.
const REMEMBERED_TERMS: usize = 1 << 16;

pub fn convert(bytes: &[u8]) -> Result<Circuit> {
    let r1cs = R1cs::parse(bytes)?;
    let mut converter = Converter {
        writer: CircuitWriter::new(Relation::plain(), r1cs.public, r1cs.wires)?,
        source: 0,
        next_variable: r1cs.wires,
        seen: vec![false; r1cs.wires as usize],
        sums: HashMap::new(),
        remembered_terms: 0,
    };
    r1cs.for_each(|number, sides| {
        converter.source = number;
        converter.constraint(sides)
    })?;
    converter.writer.finish()
}

struct Converter {
    writer: CircuitWriter,
    source: u32,
    next_variable: u32,
    /// For each wire, whether a gate has it yet.
    seen: Vec<bool>,
    /// The variables that hold recent factors: an S-box `x^5` has `x` as a factor three times.
    sums: HashMap<Vec<Term>, Term>,
    remembered_terms: usize,
}

impl Converter {
    fn constraint(&mut self, [a, b, c]: [Combination; 3]) -> Result<()> {
        if a.terms.is_empty() || b.terms.is_empty() {
            let (factor, other) =
                if a.terms.is_empty() { (a.constant, b) } else { (b.constant, a) };
            return self.linear(other.times(factor).chain(c.times(MINUS_ONE)).collect());
        }

        // (p·x + a₀)(q·y + b₀) − C, where C's constant and its terms in x and y need no cell.
        let ((x, p), (y, q)) = (self.factor(a.terms)?, self.factor(b.terms)?);
        let (mut ql, mut qr, qm) = (p * b.constant, q * a.constant, p * q);
        let qc = a.constant * b.constant - c.constant;
        let mut rest = Vec::new();
        for (wire, coefficient) in c.terms {
            if wire == x {
                ql -= coefficient;
            } else if wire == y {
                qr -= coefficient;
            } else {
                rest.push((wire, -coefficient));
            }
        }
        if rest.len() > 1 {
            // Summing C first would cost as many gates, but could never leave a wire in column c.
            rest.push((self.define([ql, qr, qm, qc], x, y)?, Fr::ONE));
            return self.linear(rest);
        }
        let (z, qo) = rest.pop().unwrap_or(NO_TERM);
        self.require(Gate { selectors: [ql, qr, qo, qm, qc], cells: [x, y, z] })
    }

    /// Requires the terms to add up to zero.
    fn linear(&mut self, terms: Vec<Term>) -> Result<()> {
        let Combination { constant, mut terms } = Combination::of(terms);
        if terms.is_empty() && constant == ZERO {
            return Ok(());
        }
        // A wire that first appears in column c is derived by the prover instead of being sent.
        let fresh =
            terms.iter().rposition(|&(wire, _)| self.seen.get(wire as usize) == Some(&false));
        let (z, qo) = fresh.map(|at| terms.remove(at)).or_else(|| terms.pop()).unwrap_or(NO_TERM);
        let (y, qr) = terms.pop().unwrap_or(NO_TERM);
        let (x, ql) = self.sum(&terms)?;
        self.require(Gate { selectors: [ql, qr, qo, ZERO, constant], cells: [x, y, z] })
    }

    /// Like [`Converter::sum`], but costs nothing if the same terms were a factor recently.
    fn factor(&mut self, terms: Vec<Term>) -> Result<Term> {
        if let [term] = terms[..] {
            return Ok(term);
        }
        if let Some(&known) = self.sums.get(&terms) {
            return Ok(known);
        }
        let sum = self.sum(&terms)?;
        if self.remembered_terms > REMEMBERED_TERMS {
            self.sums.clear();
            self.remembered_terms = 0;
        }
        self.remembered_terms += terms.len();
        self.sums.insert(terms, sum);
        Ok(sum)
    }

    /// One term that equals the sum of `terms`, for a gate less than there are terms.
    fn sum(&mut self, terms: &[Term]) -> Result<Term> {
        let Some((&first, rest)) = terms.split_first() else { return Ok(NO_TERM) };
        rest.iter().try_fold(first, |(x, ql), &(y, qr)| {
            Ok((self.define([ql, qr, ZERO, ZERO], x, y)?, Fr::ONE))
        })
    }

    fn define(&mut self, selectors: [Fr; 4], x: u32, y: u32) -> Result<u32> {
        let variable = self.next_variable;
        self.next_variable = variable
            .checked_add(1)
            .ok_or_else(|| malformed!("the circuit has too many variables"))?;
        self.push(Gate::defining(selectors, [x, y, variable]))?;
        Ok(variable)
    }

    /// Pushes a constraint's last gate, scaled to `qo = -1` if it has a cell `c`.
    fn require(&mut self, mut gate: Gate) -> Result<()> {
        let divisor = -gate.selectors[2];
        // An inversion costs more than all else here, and nearly every divisor is its own inverse.
        let scale = if divisor.square() == Fr::ONE { Some(divisor) } else { divisor.inverse() };
        if let Some(scale) = scale {
            gate.selectors = gate.selectors.map(|selector| selector * scale);
        }
        self.push(gate)
    }

    fn push(&mut self, gate: Gate) -> Result<()> {
        for cell in gate.cells {
            if let Some(seen) = self.seen.get_mut(cell as usize) {
                *seen = true;
            }
        }
        self.writer.push_from(self.source, gate.row())
    }
}
