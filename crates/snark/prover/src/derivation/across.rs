//! Running steps for several witnesses at once, one in each element of a vector.
//!
//! Steps that depend on each other cannot share a vector, but the witnesses of a group can.
//! The values are exactly those that [`derive`](super::run::derive) gives each witness.

use ark_ff::AdditiveGroup;
use shardproof_kernels::{Kernel, MAX_LANES, Packed, Pass, checkpoint, invert_all};
use shardproof_verifier::Fr;

use super::solver::Solver;
use super::{Derivation, Method, Step};
use crate::packing::Slice;
use crate::row_programs::RowPrograms;
use crate::{Shard, gates};

/// A program for each of some `steps` of either of the shard's derivations, unless those are too many.
pub(crate) fn programs<'a>(
    shard: &'a Shard,
    derivation: &Derivation,
    steps: &[Step],
) -> Option<RowPrograms<'a>> {
    let solver = Solver::new(&shard.relation);
    RowPrograms::new(shard, steps.iter().map(|step| (step.row, step.method)), |method, known| {
        solver.program(&derivation.methods[method as usize], |column| known[column])
    })
}

/// A shard's steps, compiled.
pub(crate) struct Across<'a> {
    shard: &'a Shard,
    steps: RowPrograms<'a>,
    /// For each row, the gates that the steps may leave broken.
    gates: Option<RowPrograms<'a>>,
}

/// One witness's value at each position.
pub(crate) struct Derived {
    pub values: Vec<Fr>,
    /// Otherwise its gates must still be checked.
    is_satisfied: bool,
}

impl Derived {
    pub fn unchecked(values: Vec<Fr>) -> Self {
        Self { values, is_satisfied: false }
    }

    /// The first row on which a gate fails.
    pub fn failure(&self, shard: &Shard) -> Option<u32> {
        if self.is_satisfied { None } else { gates::failures(shard, &self.values).next() }
    }
}

impl<'a> Across<'a> {
    /// `None` if that would take too many programs.
    pub fn new(shard: &'a Shard) -> Option<Self> {
        let (derivation, solver) = (&shard.derivation, Solver::new(&shard.relation));
        let steps = programs(shard, derivation, &derivation.steps)?;
        let gates = RowPrograms::new(shard, (0..).zip(last_methods(shard)), |method, known| {
            let method = method.map(|method| &derivation.methods[method as usize]);
            solver.unsolved(method, |column| known[column])
        });
        Some(Self { shard, steps, gates })
    }

    /// `None` unless the steps take exactly each witness's exceptions.
    pub fn derive(&self, slices: &[Slice]) -> Option<Vec<Derived>> {
        Kernel::current().run(Derive { across: self, slices })
    }
}

/// For each row, the method of a step that leaves its cells as they finally are, and changes only
/// those that it solves for. A variable may be in several cells, and a hostile shard may write it twice.
fn last_methods(shard: &Shard) -> Vec<Option<u32>> {
    let (derivation, mut methods) = (&shard.derivation, vec![None; shard.rows()]);
    let mut is_written_later = vec![false; shard.variables.len()];
    for &step in derivation.steps.iter().rev() {
        let cells = shard.cells(step.row as usize);
        let is_alone = |position| cells.iter().filter(|&&at| at as usize == position).count() == 1;
        if cells.iter().all(|&at| !is_written_later[at as usize])
            && derivation.outputs(shard, step).all(is_alone)
        {
            methods[step.row as usize] = Some(step.method);
        }
        derivation.outputs(shard, step).for_each(|position| is_written_later[position] = true);
    }
    methods
}

struct Derive<'a> {
    across: &'a Across<'a>,
    slices: &'a [Slice],
}

impl Pass for Derive<'_> {
    type Output = Option<Vec<Derived>>;

    #[inline(always)]
    fn run<P: Packed>(self) -> Self::Output {
        let (mut all, mut elements) = (Vec::new(), [Fr::ZERO; MAX_LANES]);
        for slices in self.slices.chunks(P::LANES) {
            let values = self.across.run::<P>(slices)?;
            let (first, is_satisfied) = (all.len(), self.across.is_satisfied(&values));
            let empty = || Derived { values: Vec::with_capacity(values.len()), is_satisfied };
            all.resize_with(first + slices.len(), empty);
            for value in &values {
                value.store(&mut elements);
                all[first..].iter_mut().zip(&elements).for_each(|(it, own)| it.values.push(*own));
            }
        }
        Some(all)
    }
}

impl Across<'_> {
    /// Spare elements repeat the last witness.
    #[inline(always)]
    fn run<P: Packed>(&self, slices: &[Slice]) -> Option<Vec<P>> {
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
        let mut machines = self.steps.machines();
        for (index, &step) in derivation.steps.iter().enumerate() {
            checkpoint();
            if shard.cells(step.row as usize).iter().any(|&at| waiting.has[at as usize]) {
                waiting.finish(&mut values);
            }
            self.steps.load_cells((index, step.row), &values, &mut row);
            let machine = self.steps.run(&mut machines, (index, step.row), &mut row);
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

    /// Whether every gate is seen to hold in every element.
    #[inline(always)]
    fn is_satisfied<P: Packed>(&self, values: &[P]) -> bool {
        let (shard, Some(gates)) = (self.shard, &self.gates) else { return false };
        let mut row = vec![P::zero(); shard.columns.fixed + shard.columns.cells()];
        let (mut machines, mut holding) = (gates.machines(), u32::MAX);
        for task in (0..shard.rows()).zip(0..) {
            checkpoint();
            gates.load_cells(task, values, &mut row);
            let machine = gates.run(&mut machines, task, &mut row);
            for output in 0..machine.outputs() {
                holding &= machine.output(output, &row).zeros();
            }
        }
        holding.trailing_ones() as usize >= P::LANES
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
