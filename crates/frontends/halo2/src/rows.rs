//! Enabling the gates in an order that keeps a variable's cells close together, so that few values
//! cross chunks.

use std::collections::HashSet;

use ark_ff::AdditiveGroup;
use shardproof_circuit::{Builder, Circuit, CustomGate, Requirement, Variable, Width};
use shardproof_relation::Fr;

use crate::{
    Error, Result,
    constraints::{Enabled, Entries},
    gates::{Group, groups},
    polynomial::{Leaf, Polynomial, Source},
    synthesis::Synthesis,
    variables::Variables,
};

/// One time that a group is enabled.
struct Use<'a> {
    group: &'a Group,
    row: usize,
    cells: Vec<Option<u32>>,
}

pub struct Written {
    pub circuit: Circuit,
    /// For each address from 1 on, the number of a cell that has the value.
    pub sources: Vec<u32>,
    /// Why the circuit seems to have lost its constraints, if it does.
    pub laxity: Option<Error>,
}

pub fn write(
    synthesis: &Synthesis,
    variables: &Variables,
    enabled: Vec<Enabled>,
    entries: &[Entries],
) -> Result<Written> {
    let (mut builder, mut tables) = (Builder::new(), Vec::new());
    for entries in entries {
        let table = builder.table(entries.first().map_or(0, Vec::len));
        entries.iter().for_each(|entry| builder.add_entry(table, entry));
        tables.push(table);
    }
    let groups = groups(enabled, synthesis, &tables, &mut builder);
    let mut uses = Vec::new();
    for (group, strip) in groups.iter().zip(strips(&groups)) {
        for (nth, &row) in group.rows().iter().enumerate() {
            let cells = group.variables(nth, synthesis, variables, entries)?;
            uses.extend(cells.map(|cells| (strip, Use { group, row, cells })));
        }
    }
    let laxity = laxity(synthesis, variables, &groups, &uses);
    let mut writer = Writer::new(builder, variables);
    for Use { group, row, cells } in in_order(uses, variables.bound()) {
        let fixed: Vec<_> = group.fixed.iter().map(|&query| synthesis.preset(query, row)).collect();
        let cells =
            cells.into_iter().map(|it| it.map_or(Variable::UNUSED, |it| writer.variable(it)));
        let cells: Vec<_> = cells.collect();
        writer.builder.enable(group.gate, &fixed, &cells);
    }
    Ok(Written { circuit: writer.builder.finish()?.0, sources: writer.sources, laxity })
}

fn laxity(
    synthesis: &Synthesis,
    variables: &Variables,
    groups: &[Group],
    uses: &[(usize, Use)],
) -> Option<Error> {
    let has_advice = synthesis.assigned.iter().any(|column| column.iter().any(Option::is_some));
    if has_advice && uses.iter().all(|(_, it)| it.group.only_looks_up()) {
        return Some(Error::NoGate);
    }
    let mut is_read = vec![false; variables.bound()];
    for &variable in uses.iter().flat_map(|(_, it)| it.cells.iter().flatten()) {
        is_read[variable as usize] = true;
    }
    let is_free = |name: u32| !is_read[name as usize] && variables.constant(name).is_none();
    let input = variables.instances().position(|cell| is_free(variables.of_cell(cell)));
    let column = || loose_column(synthesis, variables, groups, is_free).map(Error::LooseColumn);
    input.map(Error::FreeInput).or_else(column)
}

/// A column that a library has filled without constraining it. Either nothing constrains any of its
/// assigned cells, or it has a gate that is enabled nowhere and nothing constrains most of them.
fn loose_column(
    synthesis: &Synthesis,
    variables: &Variables,
    groups: &[Group],
    is_free: impl Fn(u32) -> bool,
) -> Option<usize> {
    let enabled: HashSet<_> = groups.iter().flat_map(Group::polynomials).collect();
    let gates = synthesis.system.gates().iter().flat_map(|gate| gate.polynomials());
    let idle = Vec::from_iter(gates.map(Polynomial::of).filter(|it| !enabled.contains(it)));
    (0..synthesis.assigned.len()).find(|&column| {
        let source = Source::Advice(column);
        let rows = (0..).zip(&synthesis.assigned[column]).filter(|(_, by)| by.is_some());
        let cells = Vec::from_iter(rows.filter_map(|(row, _)| variables.at(source, row)));
        let free = cells.iter().filter(|&&cell| is_free(cell)).count();
        let is_here = |leaf| matches!(leaf, Leaf::Cell((it, _)) if it == source);
        let has_idle_gate = || idle.iter().flat_map(Polynomial::leaves).any(is_here);
        2 * free > cells.len() && (free == cells.len() || has_idle_gate())
    })
}

/// For each group, a number that it shares with those whose advice columns overlap with its own.
/// halo2-base fills one column and then goes on in the next, so each of its columns is a strip.
fn strips(groups: &[Group]) -> Vec<usize> {
    let columns = |group: &Group| -> Vec<Source> {
        let sources = group.cells.iter().map(|&(source, _)| source);
        sources.filter(|source| matches!(source, Source::Advice(_))).collect()
    };
    let (columns, mut strips) =
        (Vec::from_iter(groups.iter().map(columns)), Vec::from_iter(0..groups.len()));
    for (later, own) in columns.iter().enumerate() {
        for earlier in (0..later).filter(|&at| columns[at].iter().any(|it| own.contains(it))) {
            let (a, b) = (strips[earlier], strips[later]);
            strips
                .iter_mut()
                .filter(|strip| **strip == a.max(b))
                .for_each(|strip| *strip = a.min(b));
        }
    }
    strips
}

/// Gates go down one strip after another. A lookup follows the gate that brings in the last of its
/// variables, since halo2 circuits copy those to columns that may be far away.
fn in_order(uses: Vec<(usize, Use)>, variables: usize) -> impl Iterator<Item = Use> {
    let (lookups, mut gates): (Vec<_>, Vec<_>) =
        uses.into_iter().partition(|(_, it)| it.group.only_looks_up());
    gates.sort_by_key(|(strip, it)| (*strip, it.row));
    let mut first_gate = vec![0; variables];
    for (at, (_, gate)) in gates.iter().enumerate().rev() {
        gate.cells.iter().flatten().for_each(|&variable| first_gate[variable as usize] = at);
    }
    let due = |it: &Use| it.cells.iter().flatten().map(|&it| first_gate[it as usize]).max();
    let mut all: Vec<_> = gates.into_iter().enumerate().map(|(at, (_, it))| (at, it)).collect();
    all.extend(lookups.into_iter().map(|(_, it)| (due(&it).unwrap_or(0), it)));
    all.sort_by_key(|(at, _)| *at);
    all.into_iter().map(|(_, it)| it)
}

/// Makes each variable when it is first needed, and binds the constants and the public inputs.
struct Writer<'a> {
    builder: Builder,
    variables: &'a Variables,
    constant: CustomGate,
    made: Vec<Option<Variable>>,
    sources: Vec<u32>,
}

impl<'a> Writer<'a> {
    fn new(mut builder: Builder, variables: &'a Variables) -> Self {
        let constant = builder.custom_gate(Width { fixed: 1, cells: 1 }, |fixed, cells| {
            vec![Requirement::zero("constant", cells[0].clone() - fixed[0].clone())]
        });
        let equal = builder.custom_gate(Width { fixed: 0, cells: 2 }, |_, cells| {
            vec![Requirement::zero("equal instances", cells[0].clone() - cells[1].clone())]
        });
        let (made, sources) = (vec![None; variables.bound()], variables.instances().collect());
        let mut writer = Self { builder, variables, constant, made, sources };
        for name in variables.instances().map(|cell| variables.of_cell(cell)) {
            let public = writer.builder.public_input(Fr::ZERO);
            match writer.made[name as usize] {
                Some(earlier) => writer.builder.enable(equal, &[], &[earlier, public]),
                None => writer.bind(name, public),
            }
        }
        writer
    }

    fn variable(&mut self, name: u32) -> Variable {
        self.made[name as usize].unwrap_or_else(|| {
            let variable = self.builder.input(Fr::ZERO);
            self.sources.push(name);
            self.bind(name, variable);
            variable
        })
    }

    fn bind(&mut self, name: u32, variable: Variable) {
        self.made[name as usize] = Some(variable);
        if let Some(value) = self.variables.constant(name) {
            self.builder.enable(self.constant, &[value], &[variable]);
        }
    }
}
