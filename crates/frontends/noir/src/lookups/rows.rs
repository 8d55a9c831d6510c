//! The rows that look up, and the circuit that they make with the quintic rows of the constraints.

use std::{array, fs::File};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};
use indexmap::IndexSet;
use shardproof_circuit::lookup_layout::*;
use shardproof_circuit::{Circuit, CircuitWriter, Result, Row, for_each_quintic_row};

use super::{Piece, Table};
use crate::system::Sum;

/// They have the first cells. A row that has an output so far has only one.
pub const INPUT_TERMS: usize = 3;
const LEFT_OVER: usize = 3;

type Cells = [u32; WIRED + 2 * LANES];

/// `input` is the pieces' inputs plus `left_over`, and `output` is their outputs plus `so_far`.
pub struct LookupRow {
    pub table: Table,
    pub pieces: [Piece; LANES],
    pub pairs: [[u32; 2]; LANES],
    pub input: Sum,
    pub left_over: Option<u32>,
    pub so_far: Option<u32>,
    pub output: u32,
}

#[derive(Default)]
pub struct LookupRows {
    /// Few rows differ in their fixed values.
    shapes: IndexSet<[Fr; ENTRY]>,
    rows: Vec<(u32, Cells)>,
    /// Each has the tag of its place, and inputs of so many digits.
    tables: IndexSet<(Table, usize)>,
}

impl LookupRows {
    pub fn push(&mut self, row: LookupRow) {
        let (mut fixed, mut cells): (_, Cells) = ([Fr::ZERO; ENTRY], [0; _]);
        let mut terms = row.input.into_terms();
        let constant = terms.extract_if(.., |term| term.0 == 0).map(|term| term.1).sum();
        assert!(terms.len() <= if row.so_far.is_some() { SO_FAR } else { INPUT_TERMS });
        terms.iter().enumerate().for_each(|(at, &term)| (cells[at], fixed[at]) = term);
        if let Some(wire) = row.left_over {
            (cells[LEFT_OVER], fixed[LEFT_OVER]) = (wire, -Fr::ONE);
        }
        if let Some(wire) = row.so_far {
            (cells[SO_FAR], fixed[CARRIES]) = (wire, Fr::ONE);
        }
        (cells[OUTPUT], fixed[CONSTANT], fixed[ON]) = (row.output, constant, Fr::ONE);
        cells[WIRED..].copy_from_slice(row.pairs.as_flattened());
        let lanes = row.pieces.map(|Piece { digits, weights: [u, v], .. }| {
            [u, v, Fr::from(self.tables.insert_full((row.table, digits)).0 as u64)]
        });
        fixed[LANE..].copy_from_slice(lanes.as_flattened());
        self.rows.push((self.shapes.insert_full(fixed).0 as u32, cells));
    }

    /// These rows among those of the constraints, each near the others that have its wires.
    pub fn join(self, r1cs: &File, public: u32, wires: u32) -> Result<Circuit> {
        let mut writer = CircuitWriter::new(RELATION.clone(), public, wires)?;
        let mut push = |fixed: &[Fr], cells: &[u32]| {
            let (fixed, cells): ([Fr; FIXED], Cells) = (padded(fixed), padded(cells));
            writer.push(Row { fixed: &fixed, cells: &cells })
        };
        let shared = Vec::from_iter(self.rows.iter().flat_map(|row| &row.1[..WIRED]).copied());
        let mut lookups = self.rows.iter().map(|it| (&self.shapes[it.0 as usize], it.1)).peekable();
        for_each_quintic_row(r1cs, &shared, |row| {
            let newest = row.cells.iter().filter(|&&wire| wire < wires).max();
            while let Some((fixed, cells)) = lookups.next_if(|it| Some(&it.1[OUTPUT]) <= newest) {
                push(fixed, &cells)?;
            }
            push(row.fixed, row.cells)
        })?;
        lookups.try_for_each(|(fixed, cells)| push(fixed, &cells))?;
        for (&(table, digits), tag) in self.tables.iter().zip(0..) {
            for [input, output] in table.entries(digits) {
                let mut fixed = [Fr::ZERO; FIXED];
                [fixed[ENTRY], fixed[tag_of(0)], fixed[tag_of(1)], fixed[tag_of(2)]] =
                    [1, tag, input, output].map(Fr::from);
                push(&fixed, &[])?;
            }
        }
        writer.finish()
    }
}

fn padded<T: Copy + Default, const N: usize>(start: &[T]) -> [T; N] {
    array::from_fn(|at| start.get(at).copied().unwrap_or_default())
}
