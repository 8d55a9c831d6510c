//! Finding the constraint that a witness breaks, and saying where in halo2's own terms.

use std::collections::BTreeSet;

use shardproof_circuit::signed;
use shardproof_relation::Fr;

use crate::{
    Error, Result,
    constraints::{Constraint, Enabled, Entries, preset},
    polynomial::{Leaf, Queried, Source},
    synthesis::Synthesis,
};

pub struct Checker {
    synthesis: Synthesis,
    /// Each with the rows on which it is enabled.
    constraints: Vec<(Constraint<Queried>, Vec<usize>)>,
    tables: Vec<Entries>,
}

impl Checker {
    pub fn new(synthesis: Synthesis, enabled: Vec<Enabled>, tables: Vec<Entries>) -> Self {
        let constraints = enabled.into_iter().map(|it| (it.constraint, it.rows)).collect();
        Self { synthesis, constraints, tables }
    }

    /// Fails with a constraint of the lowest row that has a broken one.
    pub fn check(&self, cell: impl Fn(Source, usize) -> Fr) -> Result<()> {
        let Self { synthesis, constraints, tables } = self;
        let holds = |constraint: &Constraint<Queried>, row| {
            constraint.holds(tables, |leaf| match leaf {
                Leaf::Cell((source, by)) => cell(source, synthesis.rotated(row, by)),
                leaf => preset(synthesis, row)(leaf),
            })
        };
        let broken = constraints.iter().filter_map(|(constraint, rows)| {
            Some((constraint, *rows.iter().find(|&&row| !holds(constraint, row))?))
        });
        let Some((constraint, row)) = broken.min_by_key(|&(_, row)| row) else { return Ok(()) };
        let read = constraint.leaves().filter_map(|leaf| match leaf {
            Leaf::Cell((source, by)) => Some((source, synthesis.rotated(row, by))),
            _ => None,
        });
        let read = BTreeSet::from_iter(read);
        let show = |&(source, row): &(Source, usize)| {
            format!("{} is {}", source.on(row), signed(cell(source, row)))
        };
        Err(Error::Unsatisfied {
            name: constraint.name.clone(),
            region: read
                .iter()
                .find_map(|&(source, row)| synthesis.region(source, row))
                .map(Into::into),
            row,
            cells: read.iter().map(show).collect(),
        })
    }
}
