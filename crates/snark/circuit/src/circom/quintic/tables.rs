//! Quintic rows in which any cell may be read in a table of numbers. gnark's circuits need that.
//!
//! ```text
//! (1 − has_powers)·(the quintic gate without its powers) = 0
//! has_powers·(the same) + its powers = 0
//! (tagᵢ, tagᵢ·wᵢ) is in the table, if on          for each cell
//! ```
//!
//! The table has `(0, 0)`, which leaves a cell with the tag 0 free, and `(t, t·e)` for each entry `e`
//! of the table `t ≥ 1`. A read rides in the first row that has its wire.
//!
//! A worker solves a gate only for a cell in which it is linear on every row, unless the relation is
//! one of two that its chunk function names. Hence the two gates: the first is linear in every cell,
//! and a row with powers has its result in the last cell, which has no power.

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use shardproof_relation::{Columns, Definition, Expr, Relation};

use super::seating::FACTORS;
use super::{CELLS, CHECKS_BITS, POWER_CELLS, POWERS, PRODUCT_CELLS, PRODUCTS, Part};
use crate::circom::{Constraints, order::for_locality};
use crate::{Circuit, CircuitWriter, R1csLayout, Result, Row, error::ensure, gate::MINUS_ONE};

// The fixed columns after the quintic layout's.
const HAS_POWERS: usize = super::FIXED;
const ON: usize = HAS_POWERS + 1;
const TAGS: usize = ON + 1;
/// Whether the row is an entry of the table, which its first two tags then are.
const ENTRY: usize = TAGS + CELLS;
const FIXED: usize = ENTRY + 1;

const LAST: usize = CELLS - 1;

/// That of a circuit in this layout.
pub static RELATION: LazyLock<Relation> = LazyLock::new(relation);

fn relation() -> Relation {
    let (quintic, fixed, cell) = (super::relation(), Expr::fixed, Expr::cell);
    let is_power = |column| (POWERS..PRODUCTS).contains(&column);
    let no_powers = |column| if is_power(column) { Expr::constant(0) } else { fixed(column) };
    let values = quintic.polynomials().evaluate(Expr::constant, no_powers, cell);
    let cubic = values.at(quintic.gates()[0].polynomial);
    let powers: Expr = (0..POWER_CELLS).map(|i| fixed(POWERS + i) * cell(i).pow(5)).sum();
    let mut all = Definition::new(Columns { fixed: FIXED, wired: CELLS, local: 0 });
    all.gate("r1cs", (Expr::constant(1) - fixed(HAS_POWERS)) * cubic.clone());
    all.gate("r1cs with powers", fixed(HAS_POWERS) * cubic + powers);
    for gate in &quintic.gates()[1..] {
        all.gate(&gate.name, values.at(gate.polynomial));
    }
    for i in 0..CELLS {
        all.lookup(format!("cell {i}"), fixed(ON), fixed(TAGS + i), [fixed(TAGS + i) * cell(i)]);
    }
    all.table(fixed(ENTRY), fixed(TAGS), [fixed(TAGS + 1)]);
    all.finish().expect("it is within every limit")
}

/// Requires each of these wires to be one of the entries.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "the fields are named")]
pub struct Table {
    pub entries: Vec<Fr>,
    /// The constant is not among them.
    pub reads: Vec<u32>,
}

/// The rows of the constraints with the reads of the tables, and then the tables' entries.
pub fn convert(
    r1cs: &dyn Constraints,
    tables: &[&Table],
    progress: &(dyn Fn(R1csLayout, u64, u64) + Sync),
) -> Result<Circuit> {
    let tagged = tables.iter().zip(1u32..);
    let reads = tagged.clone().flat_map(|(it, tag)| it.reads.iter().map(move |&wire| (wire, tag)));
    let mut reads = Vec::from_iter(reads);
    reads.sort_unstable();
    reads.dedup();
    let shared = Vec::from_iter(reads.iter().map(|read| read.0));
    ensure!(shared.iter().all(|wire| (1..r1cs.wires()).contains(wire)), "a read has no wire");

    let mut rows = Writer {
        writer: CircuitWriter::new(RELATION.clone(), r1cs.public(), r1cs.wires())?,
        waiting: reads,
        variables: r1cs.wires(),
    };
    super::for_each_part(r1cs, &for_locality(r1cs)?, &shared, progress, &mut |part| match part {
        Part::Row(row) => rows.push_quintic(row),
        Part::Kept(_) => Ok(()),
    })?;
    let Writer { mut writer, mut waiting, .. } = rows;
    waiting.retain(|read| read.1 != 0);
    for reads in waiting.chunks(CELLS) {
        let mut row = OwnRow::EMPTY;
        for (at, &(wire, tag)) in reads.iter().enumerate() {
            row.cells[at] = wire;
            row.read(at, tag);
        }
        writer.push(row.as_row())?;
    }
    let entries = tagged.flat_map(|(it, tag)| it.entries.iter().map(move |&entry| (tag, entry)));
    for (tag, entry) in [(0, Fr::ZERO)].into_iter().chain(entries) {
        let (mut row, tag) = (OwnRow::EMPTY, Fr::from(tag));
        [row.fixed[ENTRY], row.fixed[TAGS], row.fixed[TAGS + 1]] = [Fr::ONE, tag, tag * entry];
        writer.push(row.as_row())?;
    }
    writer.finish()
}

struct OwnRow {
    fixed: [Fr; FIXED],
    cells: [u32; CELLS],
}

impl OwnRow {
    const EMPTY: Self = Self { fixed: [Fr::ZERO; FIXED], cells: [0; CELLS] };

    fn as_row(&self) -> Row<'_> {
        Row { fixed: &self.fixed, cells: &self.cells }
    }

    fn read(&mut self, cell: usize, tag: u32) {
        (self.fixed[ON], self.fixed[TAGS + cell]) = (Fr::ONE, tag.into());
    }

    /// Whether the first two gates have the cell only in its linear term.
    fn is_linear_in(&self, cell: usize) -> bool {
        let mut products = FACTORS.iter().zip(&self.fixed[PRODUCTS..]);
        products.all(|(factors, coefficient)| !factors.contains(&cell) || *coefficient == Fr::ZERO)
            && (cell >= POWER_CELLS || self.fixed[POWERS + cell] == Fr::ZERO)
    }

    fn checks_bit_in(&self, cell: usize) -> bool {
        cell < PRODUCT_CELLS && self.fixed[CHECKS_BITS] != Fr::ZERO
    }
}

struct Writer {
    writer: CircuitWriter,
    /// Each read's wire and tag, rising by wire. The tag becomes 0 when a row takes the read.
    waiting: Vec<(u32, u32)>,
    /// The rows so far have defined no address from here up.
    variables: u32,
}

impl Writer {
    fn push_quintic(&mut self, quintic: Row) -> Result<()> {
        let (mut row, mut bits) = (OwnRow::EMPTY, None);
        row.fixed[..super::FIXED].copy_from_slice(quintic.fixed);
        row.cells.copy_from_slice(quintic.cells);
        if row.fixed[POWERS..PRODUCTS].iter().any(|power| *power != Fr::ZERO) {
            row.fixed[HAS_POWERS] = Fr::ONE;
            if let Some(result) = self.result(&row) {
                if row.checks_bit_in(result) {
                    let own = bits.insert(OwnRow::EMPTY);
                    own.cells[..PRODUCT_CELLS].copy_from_slice(&row.cells[..PRODUCT_CELLS]);
                    std::mem::swap(&mut own.fixed[CHECKS_BITS], &mut row.fixed[CHECKS_BITS]);
                }
                row.cells.swap(result, LAST);
                row.fixed.swap(result, LAST);
            }
        }
        self.variables = row.cells.iter().fold(self.variables, |all, cell| all.max(cell + 1));
        [row].into_iter().chain(bits).try_for_each(|row| self.push(row))
    }

    /// The cell that the row defines, or else one that it can give with no division.
    fn result(&self, row: &OwnRow) -> Option<usize> {
        let linear = || (0..CELLS).filter(|&cell| row.is_linear_in(cell));
        let gives = |&cell: &usize| row.fixed[cell] == MINUS_ONE && !row.checks_bit_in(cell);
        let new = linear().find(|&cell| row.cells[cell] >= self.variables);
        new.or_else(|| linear().rfind(gives))
    }

    fn push(&mut self, mut row: OwnRow) -> Result<()> {
        for (cell, wire) in row.cells.into_iter().enumerate() {
            let own = self.waiting.partition_point(|read| read.0 < wire);
            let mut own = self.waiting[own..].iter_mut().take_while(|read| read.0 == wire);
            if let Some((_, tag)) = own.find(|read| read.1 != 0) {
                row.read(cell, std::mem::take(tag));
            }
        }
        self.writer.push(row.as_row())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// What the gates of a row come to, for values that stand for any.
    fn gates(relation: &Relation, row: Row) -> Vec<Fr> {
        let cells =
            Vec::from_iter(row.cells.iter().map(|&at| Fr::from(7).pow([u64::from(at) << 9])));
        let values = relation.evaluate(row.fixed, &cells);
        let all = relation.gates().iter().map(|gate| values[gate.polynomial]);
        all.filter(|value| *value != Fr::ZERO).collect()
    }

    #[test]
    fn a_row_requires_what_its_quintic_row_did_and_reads_each_wire_once() {
        let (mut rng, quintic) = (ChaCha8Rng::seed_from_u64(0), super::super::relation());
        let (mut moved, mut split) = (0, 0);
        for _ in 0..500 {
            let mut fixed = [Fr::ZERO; super::super::FIXED];
            for value in &mut fixed {
                *value = [-1, 5, 0, 0, 0, 0][rng.random_range(0..6)].into();
            }
            fixed[CHECKS_BITS] = rng.random::<bool>().into();
            let mut cells = [1, 2, 3, 4, 5];
            cells[rng.random_range(0..CELLS)] += 5;
            let reads = vec![(2, 1), (3, 2), (5, 1)];
            let writer = CircuitWriter::new(RELATION.clone(), 0, 6).unwrap();
            let mut writer = Writer { writer, waiting: reads.clone(), variables: 6 };
            let row = Row { fixed: &fixed, cells: &cells };
            writer.push_quintic(row).unwrap();
            let rows = writer.writer.finish().unwrap().read(0..2).unwrap();

            let after = BTreeSet::from_iter(rows.iter().flat_map(|row| gates(&RELATION, row)));
            assert_eq!(after, BTreeSet::from_iter(gates(&quintic, row)));
            let read = |row: Row| {
                let tags = row.fixed[TAGS..ENTRY].iter().map(|tag| row.fixed[ON] * tag);
                Vec::from_iter(row.cells.iter().copied().zip(tags).filter(|it| it.1 != Fr::ZERO))
            };
            let mut taken = Vec::from_iter(rows.iter().flat_map(read));
            taken.sort();
            let due = reads.iter().filter(|read| cells.contains(&read.0));
            assert_eq!(taken, Vec::from_iter(due.map(|&(wire, tag)| (wire, Fr::from(tag)))));
            (moved, split) =
                (moved + u32::from(rows.row(0).cells != cells), split + rows.len() - 1);
        }
        assert!(moved > 50 && split > 5, "{moved} and {split}");
    }
}
