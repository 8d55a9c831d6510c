//! From a circuit to its shards.
//!
//! A variable's first cell carries minus the count of its other readers in the whole array, so the
//! circuit is read twice, and a counter for each variable is the one thing held that grows with it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;
use shardproof_circuit::{Circuit, Error, Gate, Result};

use crate::Shard;
use crate::slicer::is_defined_here;

/// About how many rows are in memory at once, unless one chunk has more.
const WAVE_ROWS: u64 = 1 << 20;
const COUNTING_ROWS: u64 = 1 << 13;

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
    if *circuit.relation() != shardproof_circuit::Relation::plain() {
        return Err(Error::Malformed("custom gates and lookups cannot be proved yet".into()).into());
    }
    let mut readers = count_readers(circuit)?;
    let (rows, wave_rows) = (1 << log_chunk, WAVE_ROWS.max(1 << log_chunk));
    for start in (0..circuit.gates()).step_by(wave_rows as usize) {
        // Reading a circuit decodes thousands of gates at a time, however few are wanted.
        let read_rows = COUNTING_ROWS.max(rows);
        let read = |start: u64| {
            let gates =
                Gate::all_of(&circuit.read(start..start + read_rows)?).expect("it is plain");
            let chunks = (start..).step_by(rows as usize).zip(gates.chunks(rows as usize));
            Ok(chunks
                .map(|(row, gates)| Shard::unwired(row, circuit.witness_len(), gates))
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
        each(
            (start >> log_chunk) as u32,
            shards.into_par_iter().map(finish).collect::<Result<_>>()?,
        )?;
    }
    Ok(())
}

/// How many cells each variable has, and one more if the verifier reads it.
fn count_readers(circuit: &Circuit) -> Result<Vec<u32>> {
    let counts: Vec<_> = (0..circuit.variables()).map(|_| AtomicU32::new(0)).collect();
    (0..circuit.gates().div_ceil(COUNTING_ROWS)).into_par_iter().try_for_each(|part| {
        let gates = circuit.read(part * COUNTING_ROWS..(part + 1) * COUNTING_ROWS)?;
        for address in gates.cells().iter().copied().filter(|&address| address != 0) {
            counts[address as usize].fetch_add(1, Relaxed);
        }
        Result::Ok(())
    })?;
    let mut counts: Vec<u32> = counts.into_iter().map(AtomicU32::into_inner).collect();
    for (index, count) in counts[1..=circuit.public_inputs() as usize].iter_mut().enumerate() {
        if *count == 0 {
            return Err(Error::Malformed(format!(
                "the circuit has no cell for public input {index}"
            )));
        }
        *count += 1;
    }
    Ok(counts)
}

fn finish(shard: Shard) -> Result<Shard> {
    let shard = shard.wired().expect("every position was made from a cell");
    match shard.given.iter().find(|&&position| is_defined_here(&shard, position as usize)) {
        None => Ok(shard),
        Some(&position) => Err(Error::Malformed(format!(
            "variable {} is neither in the witness nor defined by its first gate",
            shard.variables[position as usize].address
        ))),
    }
}
