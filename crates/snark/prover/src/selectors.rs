//! What a row does, as far as its fixed columns tell.

use ark_ff::AdditiveGroup;
use shardproof_relation::{NodeId, Relation};
use shardproof_verifier::Fr;

use crate::derivation::Solutions;
use crate::program::{Machine, Program};
use crate::symbolic::Graph;

/// From a row's fixed columns to polynomials that read no cell.
pub(crate) fn of_fixed(relation: &Relation, nodes: impl IntoIterator<Item = NodeId>) -> Program {
    let graph = Graph::default();
    let (row, values) = graph.row(relation);
    let outputs: Vec<_> = nodes.into_iter().map(|node| values[node]).collect();
    graph.compile(&row[..relation.columns().fixed], &outputs)
}

/// The selector of the table, if there is one, and then those of the lookups.
pub(crate) fn of_entries(relation: &Relation) -> impl Iterator<Item = NodeId> {
    let lookups = relation.lookups().iter().map(|lookup| &lookup.entry);
    relation.table().into_iter().chain(lookups).map(|entry| entry.selector)
}

/// What each kind of row does.
pub(crate) struct Roles {
    solutions: usize,
    /// For each kind: which solutions it allows, whether it is in the table, and whether it reads it.
    flags: Vec<bool>,
}

impl Roles {
    pub fn new<'a>(
        relation: &Relation,
        solutions: &Solutions,
        kinds: impl Iterator<Item = &'a [Fr]>,
    ) -> Self {
        let (owners, factors): (Vec<_>, Vec<_>) = solutions.factors().unzip();
        let program = of_fixed(relation, factors.into_iter().chain(of_entries(relation)));
        let (mut machine, solutions) = (Machine::new(&program, |value| value), solutions.count());
        let mut flags = Vec::new();
        for fixed in kinds {
            machine.run(fixed);
            let start = flags.len();
            flags.resize(start + solutions, true);
            for (output, owner) in owners.iter().enumerate() {
                flags[start + owner] &= Solutions::allows(machine.output(output, fixed));
            }
            let mut selected = (owners.len()..program.outputs.len())
                .map(|output| machine.output(output, fixed) != Fr::ZERO);
            flags.extend([selected.next() == Some(true), selected.any(|on| on)]);
        }
        Self { solutions, flags }
    }

    /// The solutions that it allows, whether it is in the table, and whether it has a lookup.
    pub fn of(&self, kind: u32) -> Option<(&[bool], bool, bool)> {
        let length = self.solutions + 2;
        let flags = self.flags.get(kind as usize * length..)?.get(..length)?;
        Some((&flags[..self.solutions], flags[length - 2], flags[length - 1]))
    }
}
