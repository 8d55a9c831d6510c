//! A relation's polynomials as straight-line statements, to be written as Yul or as bytecode.

#![allow(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a relation's sizes are small, and its references in range"
)]

use shardproof_relation::{Node, NodeId};

use crate::{Fr, Relation};

/// Deeper expressions would put variables beyond the sixteen places of the stack that code can reach.
const MAX_NESTING: usize = 3;

/// A word of memory.
#[derive(Clone, Copy)]
pub(super) enum Slot {
    /// One of the results of `evaluate`.
    Value(usize),
    Fixed(usize),
    Cell(usize),
    /// An intermediate result.
    Shared(usize),
}

#[derive(Clone, Copy)]
pub(super) enum Operation {
    Add,
    Sub,
    Mul,
}

#[derive(Clone)]
pub(super) enum Term {
    Constant(Fr),
    Load(Slot),
    Of(Operation, Box<[Term; 2]>),
}

impl Term {
    fn gas(&self, access: usize) -> usize {
        match self {
            Self::Constant(_) => 3,
            Self::Load(_) => access,
            Self::Of(operation, operands) => {
                let own = if let Operation::Sub = operation { 17 } else { 11 };
                own + operands[0].gas(access) + operands[1].gas(access)
            }
        }
    }
}

/// Stores a term. A value has the name of its gate or lookup.
pub(super) struct Statement<'a> {
    pub slot: Slot,
    pub term: Term,
    pub name: Option<&'a str>,
}

/// What `evaluate` does. Values that no statement stores are zero.
pub(super) struct Statements<'a> {
    pub values: usize,
    pub shared: usize,
    pub list: Vec<Statement<'a>>,
}

impl<'a> Statements<'a> {
    pub fn of(relation: &'a Relation) -> Self {
        let (nodes, outputs) = (relation.polynomials().nodes(), outputs(relation));
        let mut uses = vec![0; nodes.len()];
        let operands = nodes.iter().flat_map(|node| match *node {
            Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b) => vec![a, b],
            _ => Vec::new(),
        });
        operands
            .chain(outputs.iter().filter_map(|output| output.0))
            .for_each(|id| uses[id.index()] += 1);

        // What is used once is written where it is used, and the rest is kept in memory.
        let (mut list, mut terms) = (Vec::new(), Vec::<(Term, usize)>::new());
        for (node, uses) in nodes.iter().zip(uses) {
            let nested = |operation, a: NodeId, b: NodeId| {
                let [(a, a_depth), (b, b_depth)] = [a, b].map(|id| terms[id.index()].clone());
                (Term::Of(operation, [a, b].into()), 1 + a_depth.max(b_depth))
            };
            let (term, depth) = match *node {
                Node::Constant(value) => (Term::Constant(value), 1),
                Node::Fixed(column) => (Term::Load(Slot::Fixed(column.into())), 0),
                Node::Cell(column) => (Term::Load(Slot::Cell(column.into())), 0),
                Node::Add(a, b) => nested(Operation::Add, a, b),
                Node::Sub(a, b) => nested(Operation::Sub, a, b),
                Node::Mul(a, b) => nested(Operation::Mul, a, b),
            };
            terms.push(if depth == MAX_NESTING || (depth > 0 && uses > 1) {
                let slot = Slot::Shared(list.len());
                list.push(Statement { slot, term, name: None });
                (Term::Load(slot), 0)
            } else {
                (term, depth)
            });
        }
        let shared = list.len();
        list.extend(outputs.iter().enumerate().filter_map(|(index, &(node, name))| {
            let term = terms[node?.index()].0.clone();
            Some(Statement { slot: Slot::Value(index), term, name: Some(name) })
        }));
        Self { values: outputs.len(), shared, list }
    }

    /// What they take to run, if reading or writing a slot takes `access`.
    pub fn gas(&self, access: usize) -> usize {
        self.list.iter().map(|it| it.term.gas(access) + access).sum()
    }
}

/// Each gate, and then the selector and the tuple of the table and of each lookup.
fn outputs(relation: &Relation) -> Vec<(Option<NodeId>, &str)> {
    let tuple = relation.table().map_or(0, |table| table.tuple.len());
    let gates = relation.gates().iter().map(|gate| (Some(gate.polynomial), gate.name.as_str()));
    let lookups = relation.lookups().iter().map(|lookup| (&lookup.entry, lookup.name.as_str()));
    let entries = relation.table().map(|table| (table, "the table")).into_iter().chain(lookups);
    gates
        .chain(entries.flat_map(|(entry, name)| {
            let values = (0..tuple).map(|at| entry.tuple.get(at).copied());
            [Some(entry.selector)].into_iter().chain(values).map(move |node| (node, name))
        }))
        .collect()
}
