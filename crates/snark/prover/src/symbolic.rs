//! A ring that records what is computed in it, and compiles the record to a [`Program`].
//! Equal terms are recorded once, constants are folded, and what no output needs is dropped.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::{Add, Mul, Sub};

use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::{Relation, Values};
use shardproof_verifier::Fr;

use crate::program::{Instruction, Operator, Program, Slot};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Term {
    Input(usize),
    /// An input that was [defined](Symbol::define) afterwards.
    Same(usize),
    Constant(Fr),
    Apply(Operator, [usize; 2]),
}

#[derive(Default)]
pub(crate) struct Graph(RefCell<Terms>);

#[derive(Default)]
struct Terms {
    terms: Vec<Term>,
    /// In the inputs, at most.
    degrees: Vec<u8>,
    known: HashMap<Term, usize>,
}

#[derive(Clone, Copy)]
pub(crate) struct Symbol<'a> {
    graph: &'a Graph,
    id: usize,
}

impl Graph {
    pub fn inputs(&self, count: usize) -> Vec<Symbol<'_>> {
        (0..count).map(|index| self.record(Term::Input(index), 1)).collect()
    }

    pub fn constant(&self, value: Fr) -> Symbol<'_> {
        self.record(Term::Constant(value), 0)
    }

    /// Inputs for a row's fixed columns and cells, and the relation's polynomials in them.
    pub fn row(&self, relation: &Relation) -> (Vec<Symbol<'_>>, Values<Symbol<'_>>) {
        self.row_knowing(relation, |_| None)
    }

    /// The same, with a constant for each fixed column whose value is `known`.
    pub fn row_knowing(
        &self,
        relation: &Relation,
        known: impl Fn(usize) -> Option<Fr>,
    ) -> (Vec<Symbol<'_>>, Values<Symbol<'_>>) {
        let columns = relation.columns();
        let row = self.inputs(columns.fixed + columns.cells());
        let (fixed, cells) = row.split_at(columns.fixed);
        let fixed = |i: usize| known(i).map_or(fixed[i], |value| self.constant(value));
        let values = relation.polynomials().evaluate(|c| self.constant(c), fixed, |j| cells[j]);
        (row, values)
    }

    fn record(&self, term: Term, degree: u8) -> Symbol<'_> {
        let Terms { terms, degrees, known } = &mut *self.0.borrow_mut();
        let id = *known.entry(term).or_insert_with(|| {
            terms.push(term);
            degrees.push(degree);
            terms.len() - 1
        });
        Symbol { graph: self, id }
    }

    /// The terms of degree 1 from which the rest of `roots` is computed.
    pub fn linear_parts(&self, roots: &[Symbol]) -> Vec<Symbol<'_>> {
        let terms = self.0.borrow();
        let is_linear = |id: usize| terms.degrees[id] == 1;
        let roots = Vec::from_iter(roots.iter().map(|root| root.id));
        let needed = terms.needed(&roots, is_linear).into_iter();
        needed.filter(|&id| is_linear(id)).map(|id| Symbol { graph: self, id }).collect()
    }

    /// `outputs` must follow from `inputs`, which may be any terms.
    pub fn compile(&self, inputs: &[Symbol], outputs: &[Symbol]) -> Program {
        let terms = self.0.borrow();
        let mut slots = vec![None; terms.terms.len()];
        (0..).zip(inputs).for_each(|(index, input)| slots[input.id] = Some(Slot::Input(index)));
        let outputs: Vec<_> = outputs.iter().map(|output| terms.resolve(output.id)).collect();
        let mut order = terms.needed(&outputs, |id| terms.is_input(id, &slots));
        order.retain(|&id| !terms.is_input(id, &slots));

        // A register is free once its last reader has run. Outputs and constants have one more.
        let mut readers = vec![0u32; slots.len()];
        let operands = order.iter().flat_map(|&id| terms.operands(id)).flatten();
        operands.chain(outputs.iter().copied()).for_each(|id| readers[id] += 1);
        let (mut program, mut free) = (Program::default(), Vec::new());
        for id in order {
            let mut fresh = |value| {
                program.registers.push(value);
                program.registers.len() as u32 - 1
            };
            let register = match (terms.terms[id], terms.operands(id)) {
                (Term::Constant(value), _) => {
                    readers[id] += 1;
                    fresh(value)
                }
                (Term::Apply(operator, _), Some(operands)) => {
                    let operands = operands.map(|operand| {
                        readers[operand] -= 1;
                        if let (0, Some(Slot::Register(done))) = (readers[operand], slots[operand])
                        {
                            free.push(done);
                        }
                        slots[operand].expect("operands come first")
                    });
                    let register = free.pop().unwrap_or_else(|| fresh(Fr::ZERO));
                    program.instructions.push(Instruction { operator, operands, register });
                    register
                }
                _ => unreachable!("an output needs an input that the program is not given"),
            };
            slots[id] = Some(Slot::Register(register));
        }
        program.outputs = outputs.iter().map(|&id| slots[id].expect("it was needed")).collect();
        program
    }
}

impl Terms {
    fn resolve(&self, mut id: usize) -> usize {
        while let Term::Same(other) = self.terms[id] {
            id = other;
        }
        id
    }

    fn is_input(&self, id: usize, slots: &[Option<Slot>]) -> bool {
        matches!(slots[id], Some(Slot::Input(_)))
    }

    fn operands(&self, id: usize) -> Option<[usize; 2]> {
        let Term::Apply(_, operands) = self.terms[id] else { return None };
        Some(operands.map(|operand| self.resolve(operand)))
    }

    /// What `roots` depend on, down to the `given` terms, each just before it is first used: that
    /// keeps few values alive at once. A hostile relation is too deep for recursion.
    fn needed(&self, roots: &[usize], given: impl Fn(usize) -> bool) -> Vec<usize> {
        let (mut order, mut seen) = (Vec::new(), vec![false; self.terms.len()]);
        let mut stack: Vec<_> = roots.iter().rev().map(|&id| (id, false)).collect();
        while let Some((id, ready)) = stack.pop() {
            if ready {
                order.push(id);
            } else if !std::mem::replace(&mut seen[id], true) {
                stack.push((id, true));
                let operands = self.operands(id).filter(|_| !given(id)).into_iter().flatten();
                stack.extend(operands.rev().map(|operand| (operand, false)));
            }
        }
        order
    }
}

impl Symbol<'_> {
    pub fn degree(self) -> u8 {
        self.graph.0.borrow().degrees[self.id]
    }

    /// Makes this input stand for `value`, wherever it was used. `value` must not depend on it.
    pub fn define(self, value: Self) {
        self.graph.0.borrow_mut().terms[self.id] = Term::Same(value.id);
    }

    pub fn as_constant(self) -> Option<Fr> {
        let Term::Constant(value) = self.graph.0.borrow().terms[self.id] else { return None };
        Some(value)
    }

    /// The `x` of `0 − x`.
    fn as_negated(self) -> Option<Self> {
        let terms = &self.graph.0.borrow().terms;
        let Term::Apply(Operator::Sub, [zero, id]) = terms[self.id] else { return None };
        (terms[zero] == Term::Constant(Fr::ZERO)).then_some(Self { id, ..self })
    }

    fn negated(self) -> Self {
        self.graph.constant(Fr::ZERO) - self
    }

    fn apply(self, operator: Operator, other: Self) -> Self {
        let [zero, one, minus_one] = [Fr::ZERO, Fr::ONE, -Fr::ONE].map(Some);
        match (operator, self.as_constant(), other.as_constant()) {
            (_, Some(a), Some(b)) => self.graph.constant(operator.apply(a, b)),
            (Operator::Add | Operator::Sub, _, b) if b == zero => self,
            (Operator::Add, a, _) if a == zero => other,
            (Operator::Mul, a, b) if a == zero || b == one => self,
            (Operator::Mul, a, b) if b == zero || a == one => other,
            (Operator::Mul, a, _) if a == minus_one => other.negated(),
            (Operator::Mul, _, b) if b == minus_one => self.negated(),
            (Operator::Add, ..) if let Some(other) = other.as_negated() => self - other,
            (Operator::Sub, ..) if let Some(other) = other.as_negated() => self + other,
            _ => {
                let degree = match operator {
                    Operator::Mul => self.degree().saturating_add(other.degree()),
                    _ => self.degree().max(other.degree()),
                };
                self.graph.record(Term::Apply(operator, [self.id, other.id]), degree)
            }
        }
    }
}

macro_rules! operator {
    ($operator:ident, $method:ident) => {
        impl $operator for Symbol<'_> {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                self.apply(Operator::$operator, other)
            }
        }
    };
}

operator!(Add, add);
operator!(Sub, sub);
operator!(Mul, mul);
