//! A window's equations, and the moves on them.
//!
//! A witness has only the wires. So each new variable has a *definition*: an equation that can be
//! solved for it, and whose other new variables do not depend on it. Every pass keeps that so.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::Field;
use shardproof_relation::Relation;

use super::polynomial::{Polynomial, linear, variables};
use crate::{Rows, circom::check::Check, gate::MINUS_ONE};

pub struct System {
    /// One that is done with is empty.
    pub equations: Vec<Polynomial>,
    /// By equation, the variable whose definition it is.
    pub defines: Vec<Option<u32>>,
    pub variables: Vec<Variable>,
    /// The variables below this are wires.
    pub wires: u32,
    /// It must be told of each change to an equation.
    pub check: Check,
    pub inverses: Inverses,
}

#[derive(Clone, Copy)]
pub struct Variable {
    is_private: bool,
    /// Whether an equation that is not among the others says that it is 0 or 1.
    pub is_bit: bool,
}

impl System {
    pub fn new(is_private: &[bool]) -> Self {
        let variable = |&is_private| Variable { is_private, is_bit: false };
        Self {
            equations: Vec::new(),
            defines: Vec::new(),
            variables: is_private.iter().map(variable).collect(),
            wires: is_private.len() as u32,
            check: Check::new(is_private),
            inverses: Inverses::default(),
        }
    }

    /// Returns its place.
    pub fn push(&mut self, equation: Polynomial, defines: Option<u32>) -> usize {
        self.equations.push(equation);
        self.defines.push(defines);
        self.equations.len() - 1
    }

    /// A new variable, and the place of its definition `value − variable`.
    pub fn define(&mut self, mut value: Polynomial) -> (u32, usize) {
        let variable = self.variables.len() as u32;
        self.check.define(&value);
        self.variables.push(Variable { is_private: true, is_bit: false });
        value.reserve_exact(1);
        value.push((linear(variable), MINUS_ONE));
        (variable, self.push(value, Some(variable)))
    }

    /// Gives up a variable, and the only equation that has it.
    pub fn eliminate(&mut self, variable: u32, equation: usize) {
        self.check.eliminate(variable, equation, &std::mem::take(&mut self.equations[equation]));
        self.defines[equation] = None;
    }

    pub fn may_go(&self, variable: u32) -> bool {
        let Variable { is_private, is_bit } = self.variables[variable as usize];
        is_private && !is_bit
    }

    /// For each variable, the places of the equations that have it.
    pub fn uses(&self) -> Vec<Vec<usize>> {
        shardproof_kernels::checkpoint();
        let mut uses = vec![Vec::new(); self.variables.len()];
        for (at, equation) in self.equations.iter().enumerate().filter(|it| !it.1.is_empty()) {
            variables(equation).into_iter().for_each(|variable| uses[variable as usize].push(at));
        }
        uses
    }

    /// For each variable, its place from 1 in an order in which most follow from earlier ones. A new
    /// variable comes after the rest of its definition. Bits are taken as given, since most are hints.
    pub fn times(&self, uses: &[Vec<usize>]) -> Vec<u32> {
        // Of each equation's unknown variables: how many they are, and their XOR.
        let mut unknown = vec![(0, 0); self.equations.len()];
        for (variable, own) in (0u32..).zip(uses) {
            own.iter().for_each(|&at| unknown[at] = (unknown[at].0 + 1, unknown[at].1 ^ variable));
        }
        let solved = |at: usize, (count, last): (u32, u32)| {
            let is_squared = |monomial: [u32; 5]| monomial.windows(2).any(|it| it == [last; 2]);
            let follows = || match last < self.wires {
                true => !self.equations[at].iter().any(|term| is_squared(term.0)),
                false => self.defines[at] == Some(last),
            };
            (count == 1 && follows()).then_some(last)
        };
        let constants = unknown.iter().enumerate().filter_map(|(at, &own)| solved(at, own));
        let bits = (1..self.wires).filter(|&wire| self.variables[wire as usize].is_bit);
        let (mut times, mut now, mut stack) = (vec![0; uses.len()], 0, Vec::new());
        for given in Vec::from_iter(constants).into_iter().chain(bits).chain(1..self.wires) {
            stack.push(given);
            while let Some(variable) = stack.pop() {
                if times[variable as usize] != 0 {
                    continue;
                }
                now += 1;
                times[variable as usize] = now;
                for &at in uses[variable as usize].iter().rev() {
                    unknown[at] = (unknown[at].0 - 1, unknown[at].1 ^ variable);
                    stack.extend(solved(at, unknown[at]));
                }
            }
        }
        times
    }

    pub fn finish(self, relation: &Relation, rows: &Rows) -> Result<(), &'static str> {
        self.check.finish(relation, rows)
    }
}

/// Circuits repeat their coefficients, and an inversion takes as long as hundreds of products.
#[derive(Default)]
pub struct Inverses(HashMap<Fr, Fr>);

impl Inverses {
    const KEPT: usize = 1 << 16;

    pub fn of(&mut self, value: Fr) -> Fr {
        if value == Fr::ONE || value == MINUS_ONE {
            return value;
        }
        if self.0.len() == Self::KEPT {
            self.0.clear();
        }
        *self.0.entry(value).or_insert_with(|| value.inverse().expect("no coefficient is zero"))
    }
}
