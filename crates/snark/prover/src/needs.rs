//! Which of a shard's variables the slicer must work out. That is the same for every witness.

use ark_ff::AdditiveGroup;
use shardproof_verifier::Fr;

use crate::Shard;
use crate::derivation::Step;
use crate::slicer::is_defined_here;

/// Some variables, and all that they depend on.
#[derive(Clone, Debug)]
pub(crate) struct Needs {
    /// The positions of those that the chunk defines for later ones, if these are what is wanted.
    pub ends: Vec<u32>,
    /// Of them all, rising from 1.
    pub positions: Vec<u32>,
    /// The definitions that give those which a .wtns file lacks.
    pub steps: Vec<Step>,
    /// For each fixed column, whether it is other than zero on any of their rows.
    pub used: Vec<bool>,
}

impl Needs {
    /// For a slice's values and exceptions.
    pub fn to_send(shard: &Shard) -> &Self {
        shard.needs[0]
            .get_or_init(|| Self::of(shard, &shard.given, shard.derivation.division_rows()))
    }

    /// For the carried values and the lookups.
    pub fn to_leave(shard: &Shard) -> &Self {
        shard.needs[1].get_or_init(|| {
            let ends = leaving(shard);
            let needs = Self::of(shard, &ends, shard.reading.iter().copied());
            Self { ends, ..needs }
        })
    }

    /// For a check of every gate.
    pub fn to_check(shard: &Shard) -> &Self {
        shard.needs[2].get_or_init(|| Self::of(shard, &[], 0..shard.rows() as u32))
    }

    /// For the variables at these positions and on these rows.
    fn of(shard: &Shard, positions: &[u32], rows: impl Iterator<Item = u32>) -> Self {
        let mut needed = vec![false; shard.variables.len()];
        let need = |needed: &mut [bool], positions: &[u32]| {
            positions.iter().for_each(|&at| needed[at as usize] = true)
        };
        need(&mut needed, positions);
        rows.for_each(|row| need(&mut needed, shard.cells(row as usize)));
        let mut steps = Vec::new();
        for &step in shard.definitions.steps.iter().rev() {
            if shard.definitions.outputs(shard, step).any(|position| needed[position]) {
                need(&mut needed, shard.cells(step.row as usize));
                steps.push(step);
            }
        }
        steps.reverse();
        let mut used = vec![false; shard.columns.fixed];
        for step in &steps {
            let fixed = shard.fixed(step.row as usize);
            used.iter_mut().zip(fixed).for_each(|(used, value)| *used |= *value != Fr::ZERO);
        }
        let positions = (1..needed.len() as u32).filter(|&at| needed[at as usize]).collect();
        Self { ends: Vec::new(), positions, steps, used }
    }
}

/// The variables that the chunk defines for later ones: their multiplicities do not cancel in it.
fn leaving(shard: &Shard) -> Vec<u32> {
    let mut balance = vec![0i64; shard.variables.len()];
    for (row, mults) in shard.mults.chunks(shard.columns.wired).enumerate() {
        shard
            .cells(row)
            .iter()
            .zip(mults)
            .for_each(|(&at, &mult)| balance[at as usize] += i64::from(mult));
    }
    let leaves = |&at: &u32| balance[at as usize] < 0 && is_defined_here(shard, at as usize);
    (0..balance.len() as u32).filter(leaves).collect()
}
