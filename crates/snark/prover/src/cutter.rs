//! From a circuit to its shards.
//!
//! A variable's first cell carries minus the count of its other readers in the whole array, so the
//! circuit is read twice, and a counter for each variable is the one thing held that grows with it.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use shardproof_circuit::{Circuit, Error, KeptConstraints, Result, Row, Rows};
use shardproof_verifier::{Fr, Relation};

use crate::derivation::{planner, run};
use crate::limits::{self, MAX_TABLE_VALUES, narrowed};
use crate::program::{Machine, Program};
use crate::shard::Context;
use crate::slicer::is_defined_here;
use crate::{Shard, selectors};

/// About how many narrow rows are in memory at once, unless one chunk has more.
const LOG_WAVE_ROWS: u8 = 20;
const LOG_COUNTING_ROWS: u8 = 13;
/// The most that those rows may take, and the blocks that are being decoded.
const WAVE_BYTES: u64 = 2560 << 20;
const READING_BYTES: u64 = 1 << 30;

/// What making a circuit's keys takes at worst, if its chunks are within [the price](crate::Cut).
#[derive(Clone, Copy, Debug)]
pub struct Appetite {
    /// As many as there are cores, unless the memory is too little for that.
    pub threads: usize,
    /// The memory, on so many threads.
    pub bytes: u64,
}

impl Appetite {
    /// The most that a service gives to one circuit.
    pub const MOST_BYTES: u64 = 6 << 30;

    /// For a machine with so many cores. Whether it is within the most does not depend on them.
    pub fn of(relation: &Relation, gates: u64, variables: u32, cores: usize) -> Self {
        let a_variable = 4 + u64::from(relation.columns().local > 0);
        let bytes =
            a_variable * u64::from(variables) + (gates * row_bytes(relation)).min(WAVE_BYTES);
        let (each, room) =
            (Circuit::reading_bytes(relation), Self::MOST_BYTES.saturating_sub(bytes));
        let threads = (READING_BYTES.min(room) / each).clamp(1, cores as u64);
        Self { threads: threads as usize, bytes: bytes + threads * each }
    }
}

/// A row as it is read, in its shard, in the planner and as bytes, if it shares nothing with another.
fn row_bytes(relation: &Relation) -> u64 {
    (256 + 128 * relation.columns().fixed + 96 * relation.columns().cells()) as u64
}

fn wave_rows(relation: &Relation, log_chunk: u8) -> u64 {
    let fitting = (WAVE_BYTES / row_bytes(relation)).ilog2() as u8;
    1 << narrowed(LOG_WAVE_ROWS, relation.alone()).min(fitting).max(log_chunk)
}

/// Refuses now whatever [`cut_keys`](crate::cut_keys) would refuse only after its first keys.
pub fn check_cut(circuit: &Circuit, log_chunk: u8) -> Result<()> {
    if circuit.gates() <= wave_rows(circuit.relation(), log_chunk)
        || circuit.variables() == circuit.witness_len()
    {
        return Ok(());
    }
    waves(circuit, log_chunk, |_, shards| {
        shards.into_par_iter().try_for_each(|it| define(it).map(drop))
    })
}

/// The circuit is padded to `2^log_rows` rows.
pub fn log_rows(circuit: &Circuit) -> u8 {
    circuit.gates().next_power_of_two().ilog2() as u8
}

/// Gives `each` the shards that hold gates, in order and a few at a time, with the first's number.
pub(crate) fn cut<E: From<Error>>(
    circuit: &Circuit,
    log_chunk: u8,
    mut each: impl FnMut(u32, Vec<Shard>) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    waves(circuit, log_chunk, |first, shards| {
        each(first, shards.into_par_iter().map(finish).collect::<Result<_>>()?)
    })
}

/// The same, before the shards have their derivations.
pub(crate) fn waves<E: From<Error>>(
    circuit: &Circuit,
    log_chunk: u8,
    mut each: impl FnMut(u32, Vec<Shard>) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let (relation, rows) = (circuit.relation(), 1u64 << log_chunk);
    let layout = relation.alone();
    if !limits::holds(layout, rows.min(circuit.gates())) {
        let most = limits::max_rows(layout).ilog2();
        return Err(Error::Malformed(format!(
            "a chunk of this circuit may have at most 2^{most} rows"
        ))
        .into());
    }
    let (mut readers, table_rows) = survey(circuit)?;
    let wave_rows = wave_rows(relation, log_chunk);
    for start in (0..circuit.gates()).step_by(wave_rows as usize) {
        // Reading a circuit decodes thousands of gates at a time, however few are wanted.
        let read_rows = rows.max(1 << narrowed(LOG_COUNTING_ROWS, layout));
        let shard = |first_row: u64, own: &[Row], kept: &[(u64, KeptConstraints)]| {
            let rows_after = (circuit.gates() - first_row - own.len() as u64) as u32;
            let context = Context { witness_len: circuit.witness_len(), table_rows, rows_after };
            let kept = kept.iter().filter(|it| (first_row..first_row + rows).contains(&it.0));
            let kept = kept.map(|it| it.1.clone()).collect();
            Shard { kept, ..Shard::unwired(relation, first_row, context, own) }
        };
        let read = |start: u64| {
            let (part, kept) = circuit.read_with_kept(start..start + read_rows)?;
            let part: Vec<_> = part.iter().collect();
            Ok((start..)
                .step_by(rows as usize)
                .zip(part.chunks(rows as usize))
                .map(|(row, own)| shard(row, own, &kept))
                .collect())
        };
        let starts: Vec<_> =
            (start..circuit.gates().min(start + wave_rows)).step_by(read_rows as usize).collect();
        let groups: Vec<Vec<Shard>> = starts.into_par_iter().map(read).collect::<Result<_>>()?;
        let mut shards: Vec<Shard> = groups.into_iter().flatten().collect();
        for variable in shards.iter_mut().flat_map(|shard| &mut shard.variables[1..]) {
            // The count is taken by the first chunk that has the variable, and zero afterwards.
            let count = std::mem::take(&mut readers[variable.address as usize]);
            variable.first = i32::try_from(1 - i64::from(count))
                .map_err(|_| Error::Malformed("a variable has over 2^31 cells".into()))?;
        }
        each((start >> log_chunk) as u32, shards)?;
    }
    Ok(())
}

/// Where a run of rows has lookups, and where it has the table.
#[derive(Clone, Copy, Default)]
struct TableUse {
    last_lookup: Option<u64>,
    first_entry: Option<u64>,
    entries: u64,
}

impl TableUse {
    /// `selectors` gives the table's and then the lookups'.
    fn of(rows: &Rows, first_row: u64, selectors: &Program) -> Result<Self> {
        let (mut found, mut machine) =
            (Self::default(), Machine::<Fr>::new(selectors, |value| value));
        for (number, Row { fixed, .. }) in (first_row..).zip(rows.iter()) {
            machine.run(fixed);
            for output in 0..selectors.outputs.len() {
                found = found.then(match machine.output(output, fixed) {
                    off if off == Fr::ZERO => continue,
                    on if on != Fr::ONE => {
                        return Err(Error::Malformed(format!(
                            "the selector of a lookup or of the table is neither 0 nor 1 on row {number}"
                        )));
                    }
                    _ if output == 0 => Self { first_entry: Some(number), entries: 1, last_lookup: None },
                    _ => Self { last_lookup: Some(number), ..Self::default() },
                });
            }
        }
        Ok(found)
    }

    fn then(self, later: Self) -> Self {
        Self {
            last_lookup: later.last_lookup.or(self.last_lookup),
            first_entry: self.first_entry.or(later.first_entry),
            entries: self.entries + later.entries,
        }
    }

    /// The table's rows, each of which has `tuple` values.
    fn checked(self, tuple: usize) -> Result<u32> {
        if let (Some(lookup), Some(entry)) = (self.last_lookup, self.first_entry)
            && lookup > entry
        {
            return Err(Error::Malformed(format!(
                "row {lookup} has a lookup after the table has begun on row {entry}: put the table last"
            )));
        }
        if self.entries * tuple as u64 > MAX_TABLE_VALUES {
            return Err(Error::Malformed(format!("the table has over {MAX_TABLE_VALUES} values")));
        }
        Ok(self.entries as u32)
    }
}

/// How many cells each variable has, and one more if the verifier reads it; and the table's rows.
fn survey(circuit: &Circuit) -> Result<(Vec<u32>, u32)> {
    let counts: Vec<_> = (0..circuit.variables()).map(|_| AtomicU32::new(0)).collect();
    let (relation, part_rows) =
        (circuit.relation(), 1 << narrowed(LOG_COUNTING_ROWS, circuit.relation().alone()));
    let selectors = selectors::of_fixed(relation, selectors::of_entries(relation));
    let columns = relation.columns();
    let with_locals = if columns.cells() > columns.wired { circuit.variables() } else { 0 };
    let is_local: Vec<_> = (0..with_locals).map(|_| AtomicBool::new(false)).collect();
    let count = |part: u64| {
        let rows = circuit.read(part * part_rows..(part + 1) * part_rows)?;
        let cells = (0..columns.cells()).cycle().zip(rows.cells());
        for (column, &address) in cells.filter(|(_, address)| **address != 0) {
            counts[address as usize].fetch_add(1, Relaxed);
            if column >= columns.wired {
                is_local[address as usize].store(true, Relaxed);
            }
        }
        TableUse::of(&rows, part * part_rows, &selectors)
    };
    let parts = (0..circuit.gates().div_ceil(part_rows)).into_par_iter().map(count);
    let table = parts.try_reduce(TableUse::default, |earlier, later| Ok(earlier.then(later)))?;
    let table_rows = table.checked(relation.table().map_or(0, |table| table.tuple.len()))?;
    let mut counts: Vec<u32> = counts.into_iter().map(AtomicU32::into_inner).collect();
    for (index, count) in counts[1..=circuit.public_inputs() as usize].iter_mut().enumerate() {
        if *count == 0 {
            return Err(Error::Malformed(format!(
                "the circuit has no cell for public input {index}"
            )));
        }
        *count += 1;
    }
    // No wiring ties a local cell, so to the verifier its variable would be two.
    let mut variables = is_local.into_iter().zip(&counts);
    if let Some(address) = variables.position(|(local, &count)| local.into_inner() && count > 1) {
        return Err(Error::Malformed(format!(
            "variable {address} is in a local cell, and is public or has another cell: wire it"
        )));
    }
    Ok((counts, table_rows))
}

fn define(mut shard: Shard) -> Result<Shard> {
    let definitions = planner::definitions(&shard, |position| !is_defined_here(&shard, position));
    shard.definitions = definitions.map_err(|position| {
        Error::Malformed(format!(
            "variable {} is neither in the witness nor defined by its first gate",
            shard.variables[position].address
        ))
    })?;
    let most = run::kept_programs(&shard.relation);
    if shard.definitions.methods() > most {
        return Err(Error::Malformed(format!(
            "the rows from {} on define variables in over {most} ways: put those in the witness",
            shard.first_row
        )));
    }
    Ok(shard)
}

pub(crate) fn finish(shard: Shard) -> Result<Shard> {
    let mut shard = define(shard)?;
    shard.derivation = planner::derivation(&shard);
    Ok(shard.completed().expect("every position was made from a cell"))
}
