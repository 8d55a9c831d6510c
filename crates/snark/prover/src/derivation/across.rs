//! Running steps for several witnesses at once, one in each element of a vector.
//!
//! Steps that depend on each other cannot share a vector, but the witnesses of a group can. They are
//! all on one row, so its program is compiled without the terms whose selectors are zero there.
//! The values are exactly those that [`derive`](super::run::derive) gives each witness.

use std::collections::HashMap;

use ark_ff::AdditiveGroup;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass, checkpoint, invert_all};
use shardproof_verifier::Fr;

use super::solver::Solver;
use super::{Derivation, Method, Step};
use crate::Shard;
use crate::packing::Slice;
use crate::program::{Machine, Program};

/// Of all the programs together. A hostile shard may need another for each step.
const MAX_NODES: usize = 1 << 16;

/// A shard's steps, compiled.
pub(crate) struct Across<'a> {
    shard: &'a Shard,
    /// Each with the fixed columns that are not zero on its rows.
    programs: Vec<(Program, Vec<usize>)>,
    of_step: Vec<usize>,
}

impl<'a> Across<'a> {
    /// `None` if that would take too many programs.
    pub fn new(shard: &'a Shard) -> Option<Self> {
        Self::of(shard, &shard.derivation, &shard.derivation.steps)
    }

    /// The same for some `steps` of either of the shard's derivations. They are only for [`Self::step`].
    pub fn of(shard: &'a Shard, derivation: &Derivation, steps: &[Step]) -> Option<Self> {
        let solver = Solver::new(&shard.relation);
        let size = shard.relation.polynomials().nodes().len()
            + shard.columns.fixed
            + shard.columns.cells();
        let used = |kind| Vec::from_iter(shard.kind(kind).iter().map(|value| *value != Fr::ZERO));
        let (mut firsts, mut alike) = (HashMap::new(), vec![None; shard.kind_count()]);
        let (mut numbers, mut programs, mut of_step) = (HashMap::new(), Vec::new(), Vec::new());
        for &step in steps {
            let kind = shard.kinds[step.row as usize] as usize;
            let kind =
                *alike[kind].get_or_insert_with(|| *firsts.entry(used(kind)).or_insert(kind));
            of_step.push(*numbers.entry((kind, step.method)).or_insert_with(|| {
                let used = used(kind);
                let program = solver.program(derivation.method(step), |column| used[column]);
                programs.push((program, (0..used.len()).filter(|&column| used[column]).collect()));
                programs.len() - 1
            }));
            (programs.len() * size <= MAX_NODES).then_some(())?;
        }
        Some(Self { shard, programs, of_step })
    }

    /// Each witness's value at each position. `None` unless the steps take exactly its exceptions.
    pub fn values(&self, slices: &[Slice]) -> Option<Vec<Vec<Fr>>> {
        Kernel::current().run(Derive { across: self, slices })
    }
}

struct Derive<'a> {
    across: &'a Across<'a>,
    slices: &'a [Slice],
}

impl Pass for Derive<'_> {
    type Output = Option<Vec<Vec<Fr>>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let (mut machines, mut all) = (self.across.machines::<P>(), Vec::new());
        for slices in self.slices.chunks(P::LANES) {
            let values = self.across.run(&mut machines, slices)?;
            let (first, mut elements) = (all.len(), [Fr::ZERO; MAX_LANES]);
            all.resize_with(first + slices.len(), || Vec::with_capacity(values.len()));
            for value in values {
                value.store(&mut elements);
                all[first..].iter_mut().zip(elements).for_each(|(list, value)| list.push(value));
            }
        }
        Some(all)
    }
}

impl Across<'_> {
    /// One for each program.
    #[inline(always)]
    pub fn machines<P: Packed>(&self) -> Vec<Machine<P>> {
        let mut machines = Vec::new();
        for (program, _) in &self.programs {
            machines.push(Machine::new(program, P::splat));
        }
        machines
    }

    /// Runs the `step` that has this `index`. `row` has room for its fixed values, and then its cells.
    #[inline(always)]
    pub fn step<'m, P: Packed>(
        &self,
        machines: &'m mut [Machine<P>],
        (index, step): (usize, Step),
        row: &mut [P],
    ) -> &'m Machine<P> {
        let (program, fixed) = (self.of_step[index], self.shard.fixed(step.row as usize));
        for &column in &self.programs[program].1 {
            row[column] = P::splat(fixed[column]);
        }
        machines[program].run(row);
        &machines[program]
    }

    /// Spare elements repeat the last witness.
    #[inline(always)]
    fn run<P: Packed>(&self, machines: &mut [Machine<P>], slices: &[Slice]) -> Option<Vec<P>> {
        let (shard, derivation) = (self.shard, &self.shard.derivation);
        let slice = |element: usize| &slices[element.min(slices.len() - 1)];
        let mut exceptions = Vec::from_iter((0..P::LANES).map(|at| &slice(at).exceptions[..]));
        let mut values = vec![P::zero(); shard.variables.len()];
        for (index, &position) in shard.given.iter().enumerate() {
            values[position as usize] = P::gather(|element| &slice(element).values[index]);
        }
        let mut waiting =
            Divisions { positions: Vec::new(), slopes: Vec::new(), has: vec![false; values.len()] };
        let mut row = vec![P::zero(); shard.columns.fixed + shard.columns.cells()];
        for (index, &step) in derivation.steps.iter().enumerate() {
            checkpoint();
            let cells = shard.cells(step.row as usize);
            if cells.iter().any(|&at| waiting.has[at as usize]) {
                waiting.finish(&mut values);
            }
            for (input, &at) in row[shard.columns.fixed..].iter_mut().zip(cells) {
                *input = values[at as usize];
            }
            let machine = self.step(machines, (index, step), &mut row);
            for (index, position) in derivation.outputs(shard, step).enumerate() {
                values[position] = machine.output(index, &row);
                if let Method::Division(_) = derivation.method(step) {
                    let slope =
                        except(&mut values[position], machine.output(1, &row), &mut exceptions)?;
                    waiting.divide(&mut values, position, slope);
                }
            }
        }
        waiting.finish(&mut values);
        exceptions.iter().all(|left| left.is_empty()).then_some(values)
    }
}

/// Where the slope is zero, the numerator becomes that witness's next exception, over a slope of 1.
#[inline(always)]
fn except<P: Packed>(numerator: &mut P, slope: P, exceptions: &mut [&[Fr]]) -> Option<P> {
    let flat = slope.zeros();
    if flat == 0 {
        return Some(slope);
    }
    let mut taken = [Fr::ZERO; MAX_LANES];
    for element in (0..P::LANES).filter(|element| flat >> element & 1 == 1) {
        taken[element] = *exceptions[element].split_off_first()?;
    }
    *numerator = P::select(flat, P::load(&taken), *numerator);
    Some(P::select(flat, P::one(), slope))
}

/// Variables that hold their numerators until one of them is needed. They share one inversion.
struct Divisions<P> {
    positions: Vec<usize>,
    /// No element is zero.
    slopes: Vec<P>,
    /// For each variable, whether it is among them.
    has: Vec<bool>,
}

impl<P: Packed> Divisions<P> {
    #[inline(always)]
    fn divide(&mut self, values: &mut [P], position: usize, slope: P) {
        let units = (slope - P::one()).zeros() | (slope + P::one()).zeros();
        if units.trailing_ones() as usize >= P::LANES {
            values[position] *= slope;
        } else {
            self.positions.push(position);
            self.slopes.push(slope);
            self.has[position] = true;
        }
    }

    #[inline(always)]
    fn finish(&mut self, values: &mut [P]) {
        assert!(invert_all(&mut self.slopes), "no slope is zero");
        for (position, inverse) in self.positions.drain(..).zip(self.slopes.drain(..)) {
            values[position] *= inverse;
            self.has[position] = false;
        }
    }
}
