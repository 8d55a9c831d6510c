//! Running steps over one witness's values. A step reads what the one before it wrote, as often as
//! not, so this is scalar code. Only divisions that follow each other are done together.

use std::ops::{Add, Mul, Sub};

use ark_ff::{AdditiveGroup, Field, MontFp};
use shardproof_verifier::Fr;

use super::solver::Solver;
use super::{Derivation, Method, Step};
use crate::Shard;
use crate::helper::quotients;
use crate::program::Machine;

const MINUS_ONE: Fr = MontFp!("-1");
/// How many methods have their programs at once. A hostile shard may have one for each step.
const KEPT_PROGRAMS: usize = 64;

/// Runs `steps` in order. `None` unless they take exactly these exceptions.
pub(crate) fn derive(
    shard: &Shard,
    derivation: &Derivation,
    steps: &[Step],
    values: &mut [Fr],
    mut exceptions: &[Fr],
) -> Option<()> {
    let (mut programs, mut waiting) = (Programs::new(shard, derivation), Divisions::new(values));
    for &step in steps {
        let (mut outputs, cells) =
            (derivation.outputs(shard, step), shard.cells(step.row as usize));
        if !waiting.positions.is_empty() && cells.iter().any(|&at| waiting.has[at as usize]) {
            waiting.finish(values);
        }
        let result = programs.run(step, values);
        if let Method::Direct(_) = derivation.method(step) {
            outputs.enumerate().for_each(|(index, position)| values[position] = result(index));
            continue;
        }
        let position = outputs.next()?;
        match (result(0), result(1)) {
            (_, slope) if slope == Fr::ZERO => values[position] = *exceptions.split_off_first()?,
            (numerator, slope) if slope == Fr::ONE => values[position] = numerator,
            (numerator, slope) if slope == MINUS_ONE => values[position] = -numerator,
            (numerator, slope) => waiting.push(position, numerator, slope),
        }
    }
    waiting.finish(values);
    exceptions.is_empty().then_some(())
}

/// What the shard's derivation cannot work out of these true values, since a slope is zero.
pub(crate) fn exceptions(shard: &Shard, values: &[Fr]) -> Vec<Fr> {
    let derivation = &shard.derivation;
    let (mut programs, mut found) = (Programs::new(shard, derivation), Vec::new());
    for &step in &derivation.steps {
        if let Method::Division(_) = derivation.method(step)
            && programs.run(step, values)(1) == Fr::ZERO
        {
            found.extend(derivation.outputs(shard, step).map(|position| values[position]));
        }
    }
    found
}

/// Divisions whose quotients nothing has needed yet. They share one inversion.
struct Divisions {
    positions: Vec<usize>,
    /// A numerator and a denominator for each.
    fractions: Vec<Fr>,
    /// For each variable, whether it is among them.
    has: Vec<bool>,
}

impl Divisions {
    fn new(values: &[Fr]) -> Self {
        Self { positions: Vec::new(), fractions: Vec::new(), has: vec![false; values.len()] }
    }

    fn push(&mut self, position: usize, numerator: Fr, denominator: Fr) {
        self.positions.push(position);
        self.fractions.extend([numerator, denominator]);
        self.has[position] = true;
    }

    fn finish(&mut self, values: &mut [Fr]) {
        let quotients = quotients(&self.fractions).expect("no denominator is zero");
        for (position, quotient) in self.positions.drain(..).zip(quotients) {
            (values[position], self.has[position]) = (quotient, false);
        }
        self.fractions.clear();
    }
}

/// The methods of a derivation, compiled as they are needed.
struct Programs<'a> {
    shard: &'a Shard,
    derivation: &'a Derivation,
    solver: Solver<'a>,
    kept: Vec<Option<(u32, Machine<Mostly>)>>,
    inputs: Vec<Mostly>,
}

impl<'a> Programs<'a> {
    fn new(shard: &'a Shard, derivation: &'a Derivation) -> Self {
        Self {
            shard,
            derivation,
            solver: Solver::new(&shard.relation),
            kept: (0..KEPT_PROGRAMS).map(|_| None).collect(),
            inputs: vec![Mostly(Fr::ZERO); shard.columns.fixed + shard.columns.cells()],
        }
    }

    /// The outputs of the step's [program](Solver::program).
    #[inline(always)]
    fn run(&mut self, step: Step, values: &[Fr]) -> impl Fn(usize) -> Fr + use<'_> {
        let Self { shard, derivation, solver, kept, inputs } = self;
        let slot = &mut kept[step.method as usize % KEPT_PROGRAMS];
        slot.take_if(|(known, _)| *known != step.method);
        let (_, machine) = slot.get_or_insert_with(|| {
            (step.method, Machine::new(&solver.program(derivation.method(step)), Mostly))
        });
        let (row, (fixed, cells)) = (step.row as usize, inputs.split_at_mut(shard.columns.fixed));
        fixed.iter_mut().zip(shard.fixed(row)).for_each(|(input, value)| input.0 = *value);
        cells
            .iter_mut()
            .zip(shard.cells(row))
            .for_each(|(input, &at)| input.0 = values[at as usize]);
        machine.run(inputs);
        let (machine, inputs) = (&*machine, &*inputs);
        move |index| machine.output(index, inputs).0
    }
}

/// A scalar that is mostly 0, 1 or -1, as selectors and bits are. A comparison costs less than a
/// multiplication.
#[derive(Clone, Copy)]
struct Mostly(Fr);

impl Mostly {
    #[inline(always)]
    fn times_unit(self, other: Self) -> Option<Self> {
        match self.0 {
            value if value == Fr::ZERO => Some(self),
            value if value == Fr::ONE => Some(other),
            value if value == MINUS_ONE => Some(Self(-other.0)),
            _ => None,
        }
    }
}

impl Add for Mostly {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Mostly {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Mul for Mostly {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.times_unit(other)
            .or_else(|| other.times_unit(self))
            .unwrap_or_else(|| Self(self.0 * other.0))
    }
}
