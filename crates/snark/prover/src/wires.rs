//! Committing to a column with fewer terms than it has rows.
//!
//! A value that is in several rows is multiplied once, by the sum of their points: one addition for
//! each repeat, where a term of an MSM takes nearly twenty.

use std::collections::HashMap;

use ark_bn254::G1Projective;
use ark_ff::{AdditiveGroup, Field};
use shardproof_kernels::Bases;
use shardproof_verifier::Fr;

use crate::Shard;

/// The group of all rows that hold 1.
const ONES: u32 = 0;
/// Beyond every group, which leaves out the rows that hold 0.
const NO_GROUP: u32 = u32::MAX;

/// One column of cells, of a witness in each lane. A variable repeats only in a wired one.
pub(crate) fn commit_cells(
    shard: &Shard,
    lanes: &[&Vec<Fr>],
    cell: usize,
    bases: &Bases,
) -> G1Projective {
    let (variables, padding) = (shard.variables.len(), bases.len() / lanes.len() - shard.rows());
    let column = lanes.iter().enumerate().flat_map(|(lane, values)| {
        let own = shard.column(cell).map(move |at| (lane * variables + at, values[at]));
        std::iter::repeat_n((0, Fr::ZERO), if lane == 0 { 0 } else { padding }).chain(own)
    });
    if cell >= shard.columns.wired {
        return commit(column, bases, |_, next| next);
    }
    let mut groups = vec![NO_GROUP; lanes.len() * variables];
    commit(column, bases, |position, next| {
        groups[position] = groups[position].min(next);
        groups[position]
    })
}

/// A column with few distinct values, as the helper of a lookup into a small table has.
pub(crate) fn commit_by_value(column: &[Fr], bases: &Bases) -> G1Projective {
    let mut groups = HashMap::new();
    commit(column.iter().map(|&value| (value, value)), bases, |value, next| {
        *groups.entry(value).or_insert(next)
    })
}

/// `group` is given a row's key and the next free group. Rows with one key must have one value.
fn commit<Key>(
    column: impl Iterator<Item = (Key, Fr)>,
    bases: &Bases,
    mut group: impl FnMut(Key, u32) -> u32,
) -> G1Projective {
    let mut scalars = vec![Fr::ONE];
    let place = |(key, value): (Key, Fr)| match value {
        _ if value == Fr::ONE => ONES,
        _ if value == Fr::ZERO => NO_GROUP,
        _ => {
            let group = group(key, scalars.len() as u32);
            scalars.extend((group as usize == scalars.len()).then_some(value));
            group
        }
    };
    let mut groups = Vec::with_capacity(bases.len());
    column.map(place).for_each(|group| groups.push(group));
    bases.sum_groups(&groups, scalars.len()).msm(&scalars)
}
