//! What it means for a witness to satisfy a circuit, in plain serial code that the prover does not
//! share. It holds every variable and the whole table in memory.

use std::ops::{Add, Mul, Sub};
use std::{collections::HashSet, fmt};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::{Entry, Values};

use crate::{
    Circuit, KeptConstraints, Result, Row, Witness, error::malformed, row_block::BLOCK_ROWS,
};

/// A row that a witness does not satisfy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Counted from 0.
    pub row: u64,
    /// The first that fails there.
    pub constraint: Constraint,
    /// Like `cells`, empty for a lookup that was found to fail only after its row had passed.
    pub fixed: Vec<Fr>,
    /// What the witness puts in the row.
    pub cells: Vec<Cell>,
}

/// A cell of a row that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cell {
    /// It holds no variable.
    Unused,
    /// The witness's value at this address. circom calls that a wire.
    Wire(u32, Fr),
    /// A variable beyond the witness, which the conversion of an R1CS made. It may come with
    /// the address and the value of a wire that is among its terms.
    PartialSum(Fr, Option<(u32, Fr)>),
}

impl Cell {
    /// For a circuit whose witnesses have `witness_len` values.
    pub fn new(address: u32, value: Fr, witness_len: u32) -> Self {
        match address {
            0 => Self::Unused,
            _ if address < witness_len => Self::Wire(address, value),
            _ => Self::PartialSum(value, None),
        }
    }
}

/// [`Symbols::name_wires`](crate::Symbols::name_wires) reads this.
impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Unused => write!(f, "unused"),
            Self::Wire(address, value) => write!(f, "wire {address} = {}", signed(value)),
            Self::PartialSum(value, None) => write!(f, "a partial sum = {}", signed(value)),
            Self::PartialSum(value, Some((address, term))) => {
                write!(f, "{} (with {})", Self::PartialSum(value, None), Self::Wire(address, term))
            }
        }
    }
}

/// What a row fails.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Constraint {
    /// A polynomial that is not zero.
    Gate {
        /// Its place among the relation's gates.
        index: usize,
        /// As the relation names it.
        name: String,
    },
    /// `entry` is the tag of a table, and then the values that it lacks.
    #[allow(missing_docs, reason = "the fields are named")]
    Lookup { name: String, entry: Vec<Fr> },
    /// One that the row [keeps](crate::KeptConstraints). The failure's cells are its highest wires.
    Kept {
        /// Its place in the .r1cs file.
        number: u32,
    },
}

impl Failure {
    /// The place of the gate among the relation's, or zero for a lookup.
    pub fn gate_index(&self) -> usize {
        if let Constraint::Gate { index, .. } = self.constraint { index } else { 0 }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row, constraint, fixed, cells } = self;
        let list_cells = || Vec::from_iter(cells.iter().map(Cell::to_string)).join(", ");
        match constraint {
            Constraint::Kept { number } => {
                return write!(
                    f,
                    "the check from constraint {number} of the R1CS fails, with [{}]",
                    list_cells()
                );
            }
            Constraint::Gate { name, .. } => write!(f, "gate `{name}` fails on row {row}")?,
            Constraint::Lookup { name, entry } => {
                let (tag, values) = entry.split_at(1);
                let (tag, values) = (listed(tag), listed(values));
                write!(f, "lookup `{name}` fails on row {row}: table {tag} has no ({values})")?
            }
        }
        if cells.is_empty() {
            return Ok(());
        }
        write!(f, "; its cells are [{}] and its fixed values [{}]", list_cells(), listed(fixed))
    }
}

fn listed(values: &[Fr]) -> String {
    values.iter().copied().map(signed).collect::<Vec<_>>().join(", ")
}

/// In decimal, and negative if that is shorter.
pub fn signed(value: Fr) -> String {
    if -value < value { format!("-{}", -value) } else { value.to_string() }
}

impl Circuit {
    /// The first of the constraints that the circuit [keeps](crate::KeptConstraints) which `witness` breaks.
    pub fn first_broken_kept(&self, witness: &Witness) -> Result<Option<Failure>> {
        let rows = if KeptConstraints::go_with(self.relation()) { self.gates() } else { 0 };
        let mut first = None;
        for start in (0..rows).step_by(BLOCK_ROWS) {
            for (row, kept) in self.read_with_kept(start..start + BLOCK_ROWS as u64)?.1 {
                first =
                    first.into_iter().chain(kept.first_broken(witness, row)?).min_by_key(|it| it.0);
            }
        }
        Ok(first.map(|(_, failure)| failure))
    }

    /// The first row that `witness` does not satisfy, or `None` if it satisfies the circuit.
    pub fn first_failure(&self, witness: &Witness) -> Result<Option<Failure>> {
        witness.check_len(self.witness_len())?;
        if let Some(failure) = self.first_broken_kept(witness)? {
            return Ok(Some(failure));
        }
        let mut variables = vec![None; self.variables() as usize];
        variables[0] = Some(Fr::ZERO);
        for address in 1..self.witness_len() {
            variables[address as usize] = Some(witness.get(address)?);
        }
        let (table, mut numbers) = (self.table()?, 0..);
        for rows in self.stream() {
            for (row, number) in rows?.iter().zip(&mut numbers) {
                let cells = self.cells(row, &mut variables).ok_or_else(|| {
                    malformed!("row {number} has a variable that nothing gives or defines")
                })?;
                if let Some(constraint) = self.broken(row.fixed, &cells, &table) {
                    let cell = |(&address, value)| Cell::new(address, value, self.witness_len());
                    let cells = row.cells.iter().zip(cells).map(cell).collect();
                    let fixed = row.fixed.to_vec();
                    return Ok(Some(Failure { row: number, constraint, fixed, cells }));
                }
            }
        }
        Ok(None)
    }

    fn broken(&self, fixed: &[Fr], cells: &[Fr], table: &HashSet<Vec<Fr>>) -> Option<Constraint> {
        let (relation, values) = (self.relation(), self.relation().evaluate(fixed, cells));
        if let Some(index) = relation.gates().iter().position(|g| values[g.polynomial] != Fr::ZERO)
        {
            return Some(Constraint::Gate { index, name: relation.gates()[index].name.clone() });
        }
        relation.lookups().iter().find_map(|lookup| {
            let entry = selected(&lookup.entry, &values)?;
            let missing = !table.contains(without_last_zeros(&entry));
            missing.then(|| Constraint::Lookup { name: lookup.name.clone(), entry })
        })
    }

    fn table(&self) -> Result<HashSet<Vec<Fr>>> {
        let mut entries = HashSet::new();
        let Some(table) = self.relation().table() else { return Ok(entries) };
        let no_cells = vec![Fr::ZERO; self.relation().columns().cells()];
        for rows in self.stream() {
            for row in rows?.iter() {
                let entry = selected(table, &self.relation().evaluate(row.fixed, &no_cells));
                entries.extend(entry.map(|entry| without_last_zeros(&entry).to_vec()));
            }
        }
        Ok(entries)
    }

    /// The row's values. Each one beyond the witness is solved for by the first gate that is linear
    /// in it, with the coefficient 1 or -1, and that depends on nothing else that is unknown.
    fn cells(&self, row: Row, variables: &mut [Option<Fr>]) -> Option<Vec<Fr>> {
        let addresses = || row.cells.iter().map(|&at| at as usize);
        loop {
            if let Some(values) = addresses().map(|at| variables[at]).collect() {
                return Some(values);
            }
            let mut unknown = addresses().filter(|&at| variables[at].is_none());
            let (address, value) =
                unknown.find_map(|at| Some((at, self.solve(row, at, variables)?)))?;
            variables[address] = Some(value);
        }
    }

    fn solve(&self, row: Row, address: usize, variables: &[Option<Fr>]) -> Option<Fr> {
        let cell = |at: usize| match row.cells[at] as usize {
            at if at == address => Line(Some([Fr::ZERO, Fr::ONE])),
            at => Line(variables[at].map(|value| [value, Fr::ZERO])),
        };
        let fixed = |at: usize| Line::flat(row.fixed[at]);
        let values = self.relation().polynomials().evaluate(Line::flat, fixed, cell);
        self.relation().gates().iter().find_map(|gate| {
            let [at_zero, slope] = values[gate.polynomial].0?;
            (slope.square() == Fr::ONE).then(|| -at_zero * slope)
        })
    }
}

/// A polynomial's value at zero and its slope in one unknown, if that is all there is to it.
#[derive(Clone, Copy, PartialEq)]
struct Line(Option<[Fr; 2]>);

impl Line {
    fn flat(value: Fr) -> Self {
        Self(Some([value, Fr::ZERO]))
    }
}

impl Add for Line {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.zip(other.0).map(|([a, b], [c, d])| [a + c, b + d]))
    }
}

impl Sub for Line {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.zip(other.0).map(|([a, b], [c, d])| [a - c, b - d]))
    }
}

impl Mul for Line {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        match (self.0, other.0) {
            _ if [self, other].contains(&Self::flat(Fr::ZERO)) => Self::flat(Fr::ZERO),
            (Some([a, b]), Some([c, d])) if b == Fr::ZERO || d == Fr::ZERO => {
                Self(Some([a * c, a * d + b * c]))
            }
            _ => Self(None),
        }
    }
}

fn selected(entry: &Entry, values: &Values<Fr>) -> Option<Vec<Fr>> {
    let tuple = entry.tuple.iter().map(|&node| values[node]);
    (values[entry.selector] != Fr::ZERO).then(|| tuple.collect())
}

fn without_last_zeros(entry: &[Fr]) -> &[Fr] {
    &entry[..entry.iter().rposition(|value| *value != Fr::ZERO).map_or(0, |last| last + 1)]
}
