//! halo2's gates and lookups, and the rows on which each is enabled.
//!
//! Selectors get no special treatment. A constraint is enabled wherever it still depends on a cell
//! once that row's fixed values are put in, and anywhere else it is settled here and now.

use std::{
    collections::{BTreeSet, HashMap},
    ops::{Add, Mul, Sub},
    rc::Rc,
};

use ark_ff::AdditiveGroup;
use shardproof_relation::{Fr, limits::MAX_NAME};

use crate::{
    Error, Result,
    polynomial::{Leaf, Polynomial, Queried, Query, Source},
    synthesis::Synthesis,
};

pub type Entries = BTreeSet<Vec<Fr>>;
pub type Cells = BTreeSet<Query<Source>>;

/// One polynomial of a gate, or the inputs of a lookup.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Constraint<L> {
    pub name: String,
    pub polynomials: Vec<Polynomial<L>>,
    pub table: Option<usize>,
}

/// A constraint, its rows, and the cells that it depends on in each.
#[derive(Clone)]
pub struct Enabled {
    pub constraint: Constraint<Queried>,
    pub rows: Vec<usize>,
    pub reads: Vec<Rc<Cells>>,
}

impl<L: Copy> Constraint<L> {
    /// Refuses the circuit unless the constraint holds with these values.
    pub fn settle(&self, tables: &[Entries], row: usize, leaf: impl Fn(L) -> Fr) -> Result<()> {
        let never = || Error::NeverHolds { name: self.name.clone(), row };
        self.holds(tables, leaf).then_some(()).ok_or_else(never)
    }

    pub fn holds(&self, tables: &[Entries], leaf: impl Fn(L) -> Fr) -> bool {
        let values: Vec<Fr> = self.polynomials.iter().map(|p| p.evaluate(&leaf)).collect();
        self.table.map_or(values == [Fr::ZERO], |at| tables[at].contains(&values))
    }

    pub fn leaves(&self) -> impl Iterator<Item = L> {
        self.polynomials.iter().flat_map(Polynomial::leaves)
    }
}

/// Every constraint that is enabled somewhere, and the distinct tables.
pub fn enabled(synthesis: &Synthesis) -> Result<(Vec<Enabled>, Vec<Entries>)> {
    let (mut constraints, mut tables) = (Vec::new(), Vec::new());
    for gate in synthesis.system.gates() {
        for (at, polynomial) in gate.polynomials().iter().enumerate() {
            let name = printable([gate.name(), gate.constraint_name(at)]);
            constraints.push(Constraint {
                name,
                polynomials: vec![Polynomial::of(polynomial)],
                table: None,
            });
        }
    }
    let mut known = HashMap::new();
    for lookup in synthesis.system.lookups() {
        let name = printable([lookup.name(), ""]);
        let columns: Vec<_> = lookup.table_expressions().iter().map(Polynomial::of).collect();
        if columns.iter().flat_map(Polynomial::leaves).any(|leaf| matches!(leaf, Leaf::Cell(_))) {
            return Err(Error::TableNotFixed { name });
        }
        let table = *known.entry(columns).or_insert_with_key(|columns| {
            let entry = |row| columns.iter().map(|c| c.evaluate(preset(synthesis, row))).collect();
            tables.push((0..synthesis.usable_rows).map(entry).collect());
            tables.len() - 1
        });
        let polynomials = lookup.input_expressions().iter().map(Polynomial::of).collect();
        constraints.push(Constraint { name, polynomials, table: Some(table) });
    }
    let all = constraints.into_iter().map(|constraint| Enabled::of(constraint, synthesis, &tables));
    let mut all = all.collect::<Result<Vec<_>>>()?;
    all.retain(|enabled| !enabled.rows.is_empty());
    Ok((all, tables))
}

impl Enabled {
    fn of(
        constraint: Constraint<Queried>,
        synthesis: &Synthesis,
        tables: &[Entries],
    ) -> Result<Self> {
        let fixed = |leaf| if let Leaf::Fixed(query) = leaf { Some(query) } else { None };
        let queries: BTreeSet<_> = constraint.leaves().filter_map(fixed).collect();
        // halo2 requires gates on the blinding rows too, but not lookups.
        let end = if constraint.table.is_some() { synthesis.usable_rows } else { synthesis.rows };
        let (mut rows, mut reads) = (Vec::new(), Vec::new());
        let (mut known, mut values) = (HashMap::<Vec<Fr>, Rc<Cells>>::new(), Vec::new());
        for row in 0..end {
            values.clear();
            values.extend(queries.iter().map(|&query| synthesis.preset(query, row)));
            if !known.contains_key(&values) {
                let cells = cells_read(&constraint, preset(synthesis, row));
                if cells.is_empty() {
                    constraint.settle(tables, row, preset(synthesis, row))?;
                }
                known.insert(values.clone(), cells.into());
            }
            if let Some(cells) = known.get(&values).filter(|cells| !cells.is_empty()) {
                rows.push(row);
                reads.push(cells.clone());
            }
        }
        Ok(Self { constraint, rows, reads })
    }
}

/// The value of a leaf on that row, with zero for a cell.
pub fn preset(synthesis: &Synthesis, row: usize) -> impl Fn(Queried) -> Fr {
    move |leaf| match leaf {
        Leaf::Constant(value) => value,
        Leaf::Fixed(query) => synthesis.preset(query, row),
        Leaf::Cell(_) => Fr::ZERO,
    }
}

fn cells_read(constraint: &Constraint<Queried>, preset: impl Fn(Queried) -> Fr) -> Cells {
    let leaf = |leaf| match leaf {
        Leaf::Cell(query) => Partial { known: Fr::ZERO, cells: [query].into() },
        leaf => Partial { known: preset(leaf), cells: Cells::new() },
    };
    constraint.polynomials.iter().flat_map(|polynomial| polynomial.evaluate(leaf).cells).collect()
}

/// The cells that a polynomial depends on, and its value if there are none.
#[derive(Clone)]
struct Partial {
    known: Fr,
    cells: Cells,
}

impl Partial {
    fn is_zero(&self) -> bool {
        self.cells.is_empty() && self.known == Fr::ZERO
    }

    fn with(mut self, other: Self, operation: fn(Fr, Fr) -> Fr) -> Self {
        self.cells.extend(other.cells);
        Self { known: operation(self.known, other.known), cells: self.cells }
    }
}

impl Add for Partial {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.with(other, Fr::add)
    }
}

impl Sub for Partial {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.with(other, Fr::sub)
    }
}

impl Mul for Partial {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        match (self.is_zero(), other.is_zero()) {
            (true, _) => self,
            (_, true) => other,
            _ => self.with(other, Fr::mul),
        }
    }
}

/// A name that a relation accepts. A long one keeps its end, where the constraint's own name is.
fn printable(parts: [&str; 2]) -> String {
    let name = parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(": ");
    let ascii = name.chars().map(|c| if (' '..='~').contains(&c) { c } else { '?' });
    let name: String = ascii.skip(name.chars().count().saturating_sub(MAX_NAME)).collect();
    if name.is_empty() { "unnamed".into() } else { name }
}
