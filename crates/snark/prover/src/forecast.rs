//! What proving a circuit will take, before it has a setup or keys.
//!
//! Nearly all of it is terms of MSMs, and the shards say how many those will be.
//! `journal/foretelling-costs.md` compares the figures with what workers took.

use std::time::Duration;

use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use rayon::prelude::*;
use shardproof_circuit::{Circuit, Witness};
use shardproof_verifier::{Fr, Layout, Stacking};

use crate::cutter::cut;
use crate::{Carried, Shard, SliceError, packing, slice_in_order};

// Nanoseconds with IFMA, in chunks of 2^16 rows.
/// A term of an MSM whose scalar is of full size.
const TERM: f64 = 880.0;
/// Everything but MSMs, for each column of a row and for each node of each witness's relation at
/// each point of a round.
const COLUMN: f64 = 33.0;
const NODE: f64 = 6.6;

/// An estimate for one proof.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// Of all the workers together, on cores that have AVX-512 IFMA.
    pub cpu: Duration,
    /// What a tenant that slices will send.
    pub slice_bytes: u64,
}

impl Forecast {
    /// One for each of the `stackings`, whose widths the relation must allow. Each witness
    /// is taken to be like `sample`, or else to have only values of full size.
    pub fn of(
        circuit: &Circuit,
        stackings: &[Stacking],
        log_chunk: u8,
        sample: Option<&Witness>,
    ) -> Result<Vec<Self>, SliceError> {
        let layout =
            |it: &Stacking| circuit.relation().layout(it.width.into()).expect("it is allowed");
        let (mut carried, mut times, mut bytes) = (Carried::default(), Vec::new(), 0);
        cut(circuit, log_chunk, |_, shards| {
            let at_most =
                |it: &Shard| packing::max_bytes((it.given.len() + it.listing.len()) as u64);
            bytes += match sample {
                Some(witness) => (slice_in_order(&shards, witness, &mut carried)?.iter())
                    .map(|slice| slice.len() as u64)
                    .sum::<u64>(),
                None => shards.iter().map(at_most).sum(),
            };
            let time = |shard| {
                let values =
                    sample.map(|witness| carried.all_values(shard, witness)).transpose()?;
                let each =
                    |it| chunk_nanoseconds(shard, layout(it), it.log_lanes, values.as_deref());
                Ok(Vec::from_iter(stackings.iter().map(each)))
            };
            times.extend(shards.par_iter().map(time).collect::<Result<Vec<_>, SliceError>>()?);
            Ok::<_, SliceError>(())
        })?;
        let sum_up = |(at, stacking): (usize, &Stacking)| {
            let nanoseconds = times.iter().map(|it| it[at]).sum::<f64>() * stacking.groups() as f64;
            let slice_bytes = bytes * u64::from(stacking.witnesses);
            Self { cpu: Duration::from_nanos(nanoseconds as u64), slice_bytes }
        };
        Ok(stackings.iter().enumerate().map(sum_up).collect())
    }
}

fn chunk_nanoseconds(shard: &Shard, layout: Layout, log_lanes: u8, values: Option<&[Fr]>) -> f64 {
    let (rows, witnesses) = (shard.rows() as f64, layout.witnesses() as f64);
    // A column has a term for each distinct variable.
    let column_terms = |cell| {
        let mut seen = vec![false; shard.variables.len()];
        let new =
            shard.column(cell).filter(|&at| at != 0 && !std::mem::replace(&mut seen[at], true));
        new.map(|at| values.map_or(1.0, |values| share_of_a_term(values[at]))).sum::<f64>()
    };
    let wires: f64 = (0..shard.columns.cells()).map(column_terms).sum();
    let helper_terms = |group: std::ops::Range<usize>| {
        let is_used = |row: &&[i32]| row[group.clone()].iter().any(|&mult| mult != 0);
        shard.mults.chunks(shard.columns.wired).filter(is_used).count() as f64
    };
    let helpers: f64 = layout.groups().map(helper_terms).sum();
    // A lookup's helper has a term for each distinct entry that it reads.
    let entries = shard.reading.len().min(shard.context.table_rows as usize);
    let lookups = (entries * shard.relation.lookups().len()) as f64;
    let nodes = (shard.relation.polynomials().nodes().len() * (layout.degree() + 1)) as f64;
    // Only the wires and the opening are done again for each lane.
    let (opening, lanes) = (rows, f64::from(1u8 << log_lanes));
    let columns = layout.width() as f64 + (lanes - 1.0) * layout.wires().len() as f64;
    TERM * (lanes * (witnesses * wires + opening) + witnesses * lookups + helpers)
        + rows * (COLUMN * columns + NODE * witnesses * nodes)
}

/// An MSM passes over a scalar's leading zeros, and over the scalars 0 and 1.
fn share_of_a_term(value: Fr) -> f64 {
    if value == Fr::ZERO || value == Fr::ONE {
        return 0.0;
    }
    let bits = value.into_bigint().num_bits().min((-value).into_bigint().num_bits());
    f64::from(bits.next_multiple_of(16)) / 256.0
}
