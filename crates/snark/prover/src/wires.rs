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

/// All the sums that are kept for a shard have at most so many points for each of its basis's.
const MOST_SUMS_A_POINT: usize = 4;

/// The variables in one column of cells.
struct Column {
    /// Their positions in the shard, each once. The first stands for the unused cells.
    variables: Vec<u32>,
    /// Each row's place among them.
    places: Vec<u32>,
}

impl Column {
    fn of(shard: &Shard, cell: usize) -> Self {
        let (mut variables, mut known) = (vec![0], vec![u32::MAX; shard.variables.len()]);
        known[0] = 0;
        let place = |position: usize| {
            if known[position] == u32::MAX {
                known[position] = variables.len() as u32;
                variables.push(position as u32);
            }
            known[position]
        };
        let places = Vec::from_iter(shard.column(cell).map(place));
        Self { variables, places }
    }

    /// Adds up the rows' points by the group that each lane gives their variables.
    fn sum_rows(&self, of_variables: &[u32], groups: usize, bases: &Bases) -> Bases {
        let (lanes, mut of_rows) =
            (of_variables.chunks(self.variables.len()), vec![NO_GROUP; bases.len()]);
        for (of_rows, own) in of_rows.chunks_mut(bases.len() / lanes.len()).zip(lanes) {
            of_rows.iter_mut().zip(&self.places).for_each(|(group, &at)| *group = own[at as usize]);
        }
        bases.sum_groups(&of_rows, groups)
    }
}

/// For each column in which that pays, the sum of each variable's points, lane after lane.
/// It follows from a shard and a basis, so it serves every job.
pub(crate) struct VariableSums(Vec<Option<Bases>>);

impl VariableSums {
    pub fn new(shard: &Shard, lanes: usize, bases: &Bases) -> Self {
        let mut room = MOST_SUMS_A_POINT * bases.len();
        let sums = |cell| {
            let column = Column::of(shard, cell);
            let (each, used) = (column.variables.len(), column.places.iter().filter(|&&at| at > 0));
            (2 * used.count() >= 3 * each).then_some(())?;
            room = room.checked_sub(each * lanes)?;
            let group = |at| if at % each == 0 { NO_GROUP } else { at as u32 };
            Some(column.sum_rows(
                &Vec::from_iter((0..each * lanes).map(group)),
                each * lanes,
                bases,
            ))
        };
        Self((0..shard.columns.cells()).map(sums).collect())
    }

    pub fn columns(&self) -> impl Iterator<Item = &Bases> {
        self.0.iter().flatten()
    }
}

/// One column of cells, of a witness in each lane.
pub(crate) fn commit_cells(
    shard: &Shard,
    lanes: &[&Vec<Fr>],
    cell: usize,
    (bases, sums): (&Bases, Option<&VariableSums>),
) -> G1Projective {
    let (column, mut groups) = (Column::of(shard, cell), Groups::new(shard.rows()));
    let mut of_variables = Vec::with_capacity(lanes.len() * column.variables.len());
    for values in lanes {
        // Few values recur in another lane, unless a benchmark draws its witnesses from a small pool.
        groups.recent.fill(ONES);
        of_variables.extend(column.variables.iter().map(|&at| groups.of(&values[at as usize])));
    }
    let points = match sums.and_then(|sums| sums.0[cell].as_ref()) {
        Some(sums) => sums.sum_groups(&of_variables, groups.values.len()),
        None => column.sum_rows(&of_variables, groups.values.len(), bases),
    };
    points.msm(&groups.values)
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
