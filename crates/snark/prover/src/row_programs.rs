//! Programs that each run on one of a shard's rows, for a witness in each element of a vector.
//!
//! The witnesses share the row's fixed values, most of which are 0, 1 or −1. A program is compiled
//! with those as constants, and serves all the rows that have them in the same columns.

use std::collections::HashMap;
use std::hash::Hash;

use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::Packed;
use shardproof_verifier::Fr;

use crate::Shard;
use crate::fused::{Fused, VectorMachine};
use crate::program::Program;

/// Of all the programs together. A hostile shard may need another for each row.
const MAX_NODES: usize = 1 << 16;

/// For each fixed column, its value if that is compiled in.
pub(crate) type Known = [Option<Fr>];

/// A program for each of a list of tasks.
pub(crate) struct RowPrograms<'a> {
    shard: &'a Shard,
    /// Each with the columns that it reads, the fixed ones first.
    programs: Vec<(Fused, Vec<usize>)>,
    of_task: Vec<usize>,
}

impl<'a> RowPrograms<'a> {
    /// A task is a row, and what to do on it. A program reads the fixed columns and then the cells.
    /// `None` if there would be too many, even with only the zeros compiled in.
    pub fn new<T: Copy + Eq + Hash>(
        shard: &'a Shard,
        tasks: impl Iterator<Item = (u32, T)> + Clone,
        compile: impl Fn(T, &Known) -> Program,
    ) -> Option<Self> {
        let constants = [Fr::ZERO, Fr::ONE, -Fr::ONE];
        Self::knowing(&constants, shard, tasks.clone(), &compile)
            .or_else(|| Self::knowing(&constants[..1], shard, tasks, &compile))
    }

    fn knowing<T: Copy + Eq + Hash>(
        constants: &[Fr],
        shard: &'a Shard,
        tasks: impl Iterator<Item = (u32, T)>,
        compile: impl Fn(T, &Known) -> Program,
    ) -> Option<Self> {
        let width = shard.columns.fixed + shard.columns.cells();
        let size = shard.relation.polynomials().nodes().len() + width;
        let known = |kind| {
            let values = shard.kind(kind).iter();
            Vec::from_iter(values.map(|value| constants.contains(value).then_some(*value)))
        };
        let (mut firsts, mut alike) = (HashMap::new(), vec![None; shard.kind_count()]);
        let (mut numbers, mut programs, mut of_task) = (HashMap::new(), Vec::new(), Vec::new());
        for (row, task) in tasks {
            let kind = shard.kinds[row as usize] as usize;
            let kind =
                *alike[kind].get_or_insert_with(|| *firsts.entry(known(kind)).or_insert(kind));
            of_task.push(*numbers.entry((kind, task)).or_insert_with(|| {
                let program = compile(task, &known(kind));
                programs.push((Fused::new(&program), program.inputs()));
                programs.len() - 1
            }));
            (programs.len() * size <= MAX_NODES).then_some(())?;
        }
        Some(Self { shard, programs, of_task })
    }

    /// One for each program.
    #[inline(always)]
    pub fn machines<P: Packed>(&self) -> Vec<VectorMachine<'_, P>> {
        let mut machines = Vec::new();
        for (program, _) in &self.programs {
            machines.push(VectorMachine::new(program));
        }
        machines
    }

    /// Puts into `inputs` the cells that a task reads. `values` are by position in the shard.
    #[inline(always)]
    pub fn load_cells<P: Packed>(&self, (task, row): (usize, u32), values: &[P], inputs: &mut [P]) {
        let (cells, fixed) = (self.shard.cells(row as usize), self.shard.columns.fixed);
        for &column in self.programs[self.of_task[task]].1.iter().filter(|&&it| it >= fixed) {
            inputs[column] = values[cells[column - fixed] as usize];
        }
    }

    /// Runs the task of this number. `inputs` has room for its row's fixed values, and then its cells.
    #[inline(always)]
    pub fn run<'m, P: Packed>(
        &self,
        machines: &'m mut [VectorMachine<P>],
        (task, row): (usize, u32),
        inputs: &mut [P],
    ) -> &'m VectorMachine<'m, P> {
        let (program, fixed) = (self.of_task[task], self.shard.fixed(row as usize));
        for &column in self.programs[program].1.iter().take_while(|&&it| it < fixed.len()) {
            inputs[column] = P::splat(fixed[column]);
        }
        machines[program].run(inputs);
        &machines[program]
    }
}
