//! What a row does, as far as its fixed columns tell.

use ark_ff::AdditiveGroup;
use shardproof_relation::{NodeId, Relation};
use shardproof_verifier::Fr;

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

/// What one kind of row does with the table.
#[derive(Clone, Copy)]
pub(crate) struct Role {
    pub lists: bool,
    pub reads: bool,
}

pub(crate) fn roles<'a>(relation: &Relation, kinds: impl Iterator<Item = &'a [Fr]>) -> Vec<Role> {
    let program = of_fixed(relation, of_entries(relation));
    let mut machine = Machine::new(&program, |value| value);
    let role = |fixed| {
        machine.run(fixed);
        let mut selected =
            (0..program.outputs.len()).map(|at| machine.output(at, fixed) != Fr::ZERO);
        Role { lists: selected.next() == Some(true), reads: selected.any(|on| on) }
    };
    kinds.map(role).collect()
}
