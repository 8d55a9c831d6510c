//! Committing to a wire column with fewer terms than it has rows.
//!
//! A variable that is in several cells of the column is multiplied once, by the sum of their points:
//! one addition for each repeat, where a term of an MSM takes nearly twenty.

use ark_bn254::G1Projective;
use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::Bases;
use shardproof_verifier::Fr;

use crate::Shard;

/// The group of all cells that hold 1, whatever their variable.
const ONES: u32 = 0;
/// Beyond every group, which leaves out the cells that hold 0.
const NO_GROUP: u32 = u32::MAX;

pub(crate) fn commit(shard: &Shard, values: &[Fr], column: usize, bases: &Bases) -> G1Projective {
    let (mut group_of_variable, mut scalars) = (vec![NO_GROUP; values.len()], vec![Fr::ONE]);
    let mut group = |cell: u32| {
        let (group, value) = (&mut group_of_variable[cell as usize], values[cell as usize]);
        if value == Fr::ONE {
            return ONES;
        }
        if *group == NO_GROUP && value != Fr::ZERO {
            *group = scalars.len() as u32;
            scalars.push(value);
        }
        *group
    };
    let groups: Vec<u32> = shard.rows.iter().map(|row| group(row.cells[column])).collect();
    bases.sum_groups(&groups, scalars.len()).msm(&scalars)
}
