//! Committing to a column with fewer terms than it has rows.
//!
//! A value that is in several rows is multiplied once, by the sum of their points: one addition for
//! each repeat, where a term of an MSM takes nearly twenty.

use ark_bn254::G1Projective;
use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::Bases;
use shardproof_verifier::Fr;

use crate::{HashMap, Shard};

/// The group of all rows that hold 1.
const ONES: u32 = 0;
/// Beyond every group, which leaves out the rows that hold 0.
const NO_GROUP: u32 = u32::MAX;

/// One column of cells, of a witness in each lane.
pub(crate) fn commit_cells(
    shard: &Shard,
    lanes: &[&Vec<Fr>],
    cell: usize,
    bases: &Bases,
) -> G1Projective {
    let mut groups = Groups::new(shard.rows());
    let (mut of_rows, mut of_variables) = (vec![NO_GROUP; bases.len()], Vec::new());
    // Each of the column's variables once, and each row's place among them.
    let (mut variables, mut places) = (Vec::new(), vec![u32::MAX; shard.variables.len()]);
    let place = |position: usize| {
        if places[position] == u32::MAX {
            places[position] = variables.len() as u32;
            variables.push(position as u32);
        }
        places[position]
    };
    let column = Vec::from_iter(shard.column(cell).map(place));
    for (values, of_rows) in lanes.iter().zip(of_rows.chunks_mut(bases.len() / lanes.len())) {
        groups.recent.fill(ONES);
        of_variables.clear();
        of_variables.extend(variables.iter().map(|&at| groups.of(&values[at as usize])));
        of_rows.iter_mut().zip(&column).for_each(|(group, &at)| *group = of_variables[at as usize]);
    }
    bases.sum_groups(&of_rows, groups.values.len()).msm(&groups.values)
}

/// The values of a column, each with the number of its group.
struct Groups {
    values: Vec<Fr>,
    /// By a hash of its value. A group that is pushed out costs a term more, and nothing else.
    recent: Vec<u32>,
}

impl Groups {
    fn new(rows: usize) -> Self {
        Self { values: vec![Fr::ONE], recent: vec![ONES; rows.next_power_of_two()] }
    }

    fn of(&mut self, value: &Fr) -> u32 {
        if *value == Fr::ZERO {
            return NO_GROUP;
        }
        let slot = value.0.0[1] as usize & (self.recent.len() - 1);
        if self.values[self.recent[slot] as usize] != *value {
            self.recent[slot] = self.values.len() as u32;
            self.values.push(*value);
        }
        self.recent[slot]
    }
}

/// A column with few distinct values, as the helper of a lookup into a small table has.
pub(crate) fn commit_by_value(column: &[Fr], bases: &Bases) -> G1Projective {
    let (mut groups, mut values) = (HashMap::default(), Vec::new());
    let group = |&value: &Fr| match value == Fr::ZERO {
        true => NO_GROUP,
        false => *groups.entry(value).or_insert_with(|| {
            values.push(value);
            values.len() as u32 - 1
        }),
    };
    let of_rows = Vec::from_iter(column.iter().map(group));
    bases.sum_groups(&of_rows, values.len()).msm(&values)
}
