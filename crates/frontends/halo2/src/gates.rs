//! From halo2's constraints to custom gates.
//!
//! Constraints that are enabled on the same rows and share a cell are one gate, so that the cell
//! need not be wired. Gates that differ only in their columns and rotations are one gate too.

use std::collections::{BTreeMap, HashMap};

use ark_ff::AdditiveGroup;
use shardproof_circuit::{Builder, CustomGate, Requirement, Table, Width};
use shardproof_relation::{Expr, Fr};

use crate::{
    Error, Result,
    constraints::{Cells, Constraint, Enabled, Entries, preset},
    polynomial::{Leaf, Polynomial, Preset, Queried, Query, Source},
    synthesis::Synthesis,
    variables::Variables,
};

/// A gate's constraints, with its fixed values and cells numbered as they first appear.
type Shape = Vec<Constraint<Leaf<usize, usize>>>;

/// Constraints that are enabled together.
pub struct Group {
    members: Vec<Enabled>,
    pub gate: CustomGate,
    pub fixed: Vec<Query<Preset>>,
    pub cells: Vec<Query<Source>>,
}

pub fn groups(
    enabled: Vec<Enabled>,
    synthesis: &Synthesis,
    tables: &[Table],
    builder: &mut Builder,
) -> Vec<Group> {
    let mut gates = HashMap::new();
    let group = |members: Vec<Enabled>| {
        let (shape, fixed, cells) = shape(&members, synthesis);
        let width = Width { fixed: fixed.len(), cells: cells.len() };
        let gate = *gates.entry(shape).or_insert_with_key(|shape| {
            let (shape, tables) = (shape.clone(), tables.to_vec());
            builder
                .custom_gate(width, move |fixed, cells| requirements(&shape, &tables, fixed, cells))
        });
        Group { members, gate, fixed, cells }
    };
    together(enabled).into_iter().map(group).collect()
}

/// Each group keeps halo2's order, which is likely one in which its cells can be computed.
fn together(enabled: Vec<Enabled>) -> Vec<Vec<Enabled>> {
    let (mut labels, mut first) = (Vec::from_iter(0..enabled.len()), HashMap::new());
    let mut row_sets = HashMap::new();
    for (at, member) in enabled.iter().enumerate() {
        let rows = *row_sets.entry(&member.rows).or_insert(at);
        for cell in member.ever_read() {
            let (old, new) = (labels[at], labels[*first.entry((rows, cell)).or_insert(at)]);
            labels.iter_mut().filter(|label| **label == old).for_each(|label| *label = new);
        }
    }
    let mut groups = BTreeMap::<usize, Vec<Enabled>>::new();
    labels
        .into_iter()
        .zip(enabled)
        .for_each(|(label, it)| groups.entry(label).or_default().push(it));
    groups.into_values().collect()
}

/// A fixed value that is the same on all the rows, as a selector is, becomes a constant.
fn shape(
    members: &[Enabled],
    synthesis: &Synthesis,
) -> (Shape, Vec<Query<Preset>>, Vec<Query<Source>>) {
    let (rows, read) =
        (&members[0].rows, members.iter().flat_map(Enabled::ever_read).collect::<Cells>());
    let (mut fixed, mut cells, mut renamed) = (Vec::new(), Vec::new(), HashMap::new());
    let mut rename = |leaf: Queried| {
        *renamed.entry(leaf).or_insert_with(|| match leaf {
            Leaf::Constant(value) => Leaf::Constant(value),
            Leaf::Cell(query) if !read.contains(&query) => Leaf::Constant(Fr::ZERO),
            Leaf::Cell(query) => {
                cells.push(query);
                Leaf::Cell(cells.len() - 1)
            }
            Leaf::Fixed(query) => {
                let value = synthesis.preset(query, rows[0]);
                if rows.iter().all(|&row| synthesis.preset(query, row) == value) {
                    return Leaf::Constant(value);
                }
                fixed.push(query);
                Leaf::Fixed(fixed.len() - 1)
            }
        })
    };
    let shape = members.iter().map(|Enabled { constraint, .. }| Constraint {
        name: constraint.name.clone(),
        polynomials: constraint.polynomials.iter().map(|p| p.map(&mut rename)).collect(),
        table: constraint.table,
    });
    (shape.collect(), fixed, cells)
}

fn requirements(
    shape: &Shape,
    tables: &[Table],
    fixed: &[Expr],
    cells: &[Expr],
) -> Vec<Requirement> {
    let leaf = |leaf: Leaf<usize, usize>| match leaf {
        Leaf::Constant(value) => Expr::constant(value),
        Leaf::Fixed(at) => fixed[at].clone(),
        Leaf::Cell(at) => cells[at].clone(),
    };
    let requirement = |Constraint { name, polynomials, table }: &Constraint<_>| {
        let mut values: Vec<_> = polynomials.iter().map(|p| p.evaluate(leaf)).collect();
        match *table {
            Some(table) => Requirement::in_table(name, tables[table], values),
            None => Requirement::zero(name, values.remove(0)),
        }
    };
    shape.iter().map(requirement).collect()
}

impl Enabled {
    fn ever_read(&self) -> Cells {
        let runs = self.reads.chunk_by(std::rc::Rc::ptr_eq);
        runs.flat_map(|run| run[0].iter().copied()).collect()
    }
}

impl Group {
    /// Those of its gates, as halo2 has them.
    pub fn polynomials(&self) -> impl Iterator<Item = &Polynomial<Queried>> {
        let gates = self.members.iter().filter(|it| it.constraint.table.is_none());
        gates.flat_map(|it| &it.constraint.polynomials)
    }

    pub fn rows(&self) -> &[usize] {
        &self.members[0].rows
    }

    pub fn only_looks_up(&self) -> bool {
        self.members.iter().all(|member| member.constraint.table.is_some())
    }

    /// The variable in each cell, the `nth` time that the group is enabled, or `None` for a cell that
    /// nothing reads on that row. If all are constants, the row is settled here and there is no list.
    pub fn variables(
        &self,
        nth: usize,
        synthesis: &Synthesis,
        variables: &Variables,
        tables: &[Entries],
    ) -> Result<Option<Vec<Option<u32>>>> {
        let row = self.rows()[nth];
        let at = |(source, by): Query<Source>| variables.at(source, synthesis.rotated(row, by));
        let variable = |&query: &Query<Source>| {
            let reader = self.members.iter().find(|member| member.reads[nth].contains(&query));
            let blinded =
                |it: &Enabled| Error::ReadsBlinding { name: it.constraint.name.clone(), row };
            reader.map(|reader| at(query).ok_or_else(|| blinded(reader))).transpose()
        };
        let cells = self.cells.iter().map(variable).collect::<Result<Vec<_>>>()?;
        if cells.iter().flatten().any(|&variable| variables.constant(variable).is_none()) {
            return Ok(Some(cells));
        }
        let leaf = |leaf| match leaf {
            Leaf::Cell(query) => {
                at(query).and_then(|it| variables.constant(it)).unwrap_or_default()
            }
            leaf => preset(synthesis, row)(leaf),
        };
        self.members
            .iter()
            .try_for_each(|it| it.constraint.settle(tables, row, leaf))
            .map(|()| None)
    }
}
