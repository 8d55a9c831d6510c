//! From a tenant's witness to each chunk's slice. Values that a chunk can derive do not travel,
//! so every gate is checked here: a worker would silently repair a wrong derived value. So is every
//! lookup, which no one chunk can check. Each witness of a batch is sliced by itself.
//!
//! A circuit that keeps its R1CS has that checked in place of its gates, which follow from it.

mod group;

use std::borrow::Borrow;
use std::collections::HashMap;

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_circuit::{Cell, Constraint, Error, Failure, KeptConstraints, Witness};
use shardproof_verifier::Fr;

pub use self::group::Group;
use crate::derivation::run;
use crate::needs::Needs;
use crate::packing::Slice;
use crate::reads::{Reads, Tally};
use crate::{Shard, gates, words};

const CONVERTED_AT_ONCE: usize = 256;

/// Why a witness has no slice, or no proof.
#[derive(Debug, thiserror::Error)]
pub enum SliceError {
    /// The lowest row where a gate fails among those sliced, or else the lowest where a lookup does.
    #[error("the witness does not satisfy gate {}: {}", .0.row, .0)]
    Unsatisfied(Box<Failure>),
    /// The circuit or the witness could not be read.
    #[error(transparent)]
    Input(#[from] Error),
}

/// The slice of one chunk. `witness` may be partial, if it reaches [`Shard::last_variable`].
/// `carried` must have absorbed the earlier chunks and, if there are lookups, this one.
pub fn slice(shard: &Shard, witness: &Witness, carried: &Carried) -> Result<Vec<u8>, SliceError> {
    let (values, broken) = if KeptConstraints::go_with(&shard.relation) {
        let values = carried.values(shard, witness, Needs::to_send(shard))?;
        (values, first_broken_kept(shard, witness)?.map(|(_, failure)| failure))
    } else {
        let values = carried.all_values(shard, witness)?;
        let broken = gates::failures(shard, &values).next().map(|row| {
            let index = failed_gates(shard, &values, row).next().expect("the row fails");
            failure(shard, &values, row, index)
        });
        (values, broken)
    };
    if let Some(failure) = broken {
        return Err(SliceError::Unsatisfied(failure.into()));
    }
    if let Some(failure) = carried.reads.missing(shard) {
        return Err(SliceError::Unsatisfied(failure.clone().into()));
    }
    let counts = carried.reads.counts(shard).ok_or_else(out_of_order)?;
    let given = shard.given.iter().map(|&position| values[position as usize]);
    let sent = given.chain(counts.iter().map(|&count| count.into())).collect();
    Ok(Slice { values: sent, exceptions: run::exceptions(shard, &values) }.to_bytes())
}

/// Of all the gates that fail on the chunk's rows, the one that comes from the first constraint of
/// the R1CS, with that constraint's number. Rows are not in the order of their constraints.
/// `sources` are the chunk's [`source_constraints`](shardproof_circuit::Circuit::source_constraints).
pub fn first_broken_constraint(
    shard: &Shard,
    witness: &Witness,
    carried: &Carried,
    sources: &[u32],
) -> Result<Option<(u32, Failure)>, Error> {
    if KeptConstraints::go_with(&shard.relation) {
        return first_broken_kept(shard, witness);
    }
    let values = carried.all_values(shard, witness)?;
    let (each, mut first) = (shard.relation.gates().len(), None::<(u32, u32, usize)>);
    for row in gates::failures(shard, &values) {
        let Some(sources) = sources.chunks_exact(each).nth(row as usize) else { break };
        if sources.iter().any(|&source| first.is_none_or(|(least, ..)| source < least)) {
            let own = failed_gates(shard, &values, row).map(|index| (sources[index], row, index));
            first = first.into_iter().chain(own).min();
        }
    }
    Ok(first.map(|(source, row, index)| (source, failure(shard, &values, row, index))))
}

fn first_broken_kept(shard: &Shard, witness: &Witness) -> Result<Option<(u32, Failure)>, Error> {
    let row = shard.number(shard.rows() as u32 - 1);
    shard.kept.iter().try_fold(None, |first, kept| {
        Ok(first.into_iter().chain(kept.first_broken(witness, row)?).min_by_key(|it| it.0))
    })
}

/// Their places among the relation's gates.
fn failed_gates(shard: &Shard, values: &[Fr], row: u32) -> impl Iterator<Item = usize> {
    let cells: Vec<_> = shard.cells(row as usize).iter().map(|&at| values[at as usize]).collect();
    let polynomials = shard.relation.evaluate(shard.fixed(row as usize), &cells);
    let gates = shard.relation.gates();
    (0..gates.len()).filter(move |&index| polynomials[gates[index].polynomial] != Fr::ZERO)
}

fn failure(shard: &Shard, values: &[Fr], row: u32, index: usize) -> Failure {
    let beyond = shard.first_beyond_witness();
    let address_and_value = |at: usize| (shard.variables[at].address, values[at]);
    // A row may have only partial sums, so each names the last wire of the row that defines it.
    let term_of = |sum: usize| {
        let defining = shard.cells.iter().position(|&at| at as usize == sum)?;
        let cells = shard.cells(defining / shard.columns.cells()).iter().map(|&at| at as usize);
        cells.filter(|at| (1..beyond).contains(at) && is_defined_here(shard, sum)).max()
    };
    let cell = |&at: &u32| match (at as usize, address_and_value(at as usize)) {
        (at, (_, value)) if at >= beyond => {
            Cell::PartialSum(value, term_of(at).map(address_and_value))
        }
        (_, (address, value)) => Cell::new(address, value, shard.context.witness_len),
    };
    Failure {
        row: shard.number(row),
        constraint: Constraint::Gate { index, name: shard.relation.gates()[index].name.clone() },
        fixed: shard.fixed(row as usize).to_vec(),
        cells: shard.cells(row as usize).iter().map(cell).collect(),
    }
}

fn out_of_order() -> Error {
    Error::Malformed("the chunks of a circuit with lookups must be sliced in order".into())
}

/// The slices of the next few chunks, made in parallel. An error is that of the lowest chunk.
pub fn slice_in_order(
    shards: &[impl Borrow<Shard> + Sync],
    witness: &Witness,
    carried: &mut Carried,
) -> Result<Vec<Vec<u8>>, SliceError> {
    shards.iter().try_for_each(|shard| carried.absorb(shard.borrow(), witness))?;
    let slices: Vec<_> = shards.par_iter().map(|s| slice(s.borrow(), witness, carried)).collect();
    slices.into_iter().collect()
}

/// What one witness's earlier chunks leave for its later ones.
#[derive(Clone, Debug, Default)]
pub struct Carried {
    /// The variables that a .wtns file lacks (the partial sums of the circom conversion), and that
    /// one chunk defines for a later one.
    variables: HashMap<u32, Fr>,
    reads: Reads,
    /// The rows whose reads are counted.
    counted: u64,
}

/// What one chunk leaves for later ones.
#[derive(Default)]
pub struct Left {
    variables: Vec<(u32, Fr)>,
    tally: Tally,
}

impl Carried {
    /// Takes the chunks in order; one that comes again changes nothing.
    pub fn absorb(&mut self, shard: &Shard, witness: &Witness) -> Result<(), SliceError> {
        let left = self.left_after(shard, witness)?;
        self.extend(shard, left)
    }

    /// What a chunk leaves for later ones, if that depends on no earlier one, as is usual.
    /// This can run in parallel, and [`Self::extend`] then takes the place of [`Self::absorb`].
    pub fn left_by(shard: &Shard, witness: &Witness) -> Option<Left> {
        Self::default().left_after(shard, witness).ok()
    }

    /// Adds what was [left by](Self::left_by) the next chunk.
    pub fn extend(&mut self, shard: &Shard, left: Left) -> Result<(), SliceError> {
        if shard.relation.table().is_some() && shard.first_row >= self.counted {
            if shard.first_row > self.counted {
                return Err(out_of_order().into());
            }
            self.reads.absorb(shard, left.tally);
            self.counted = shard.number(shard.rows() as u32);
        }
        self.variables.extend(left.variables);
        Ok(())
    }

    /// About how much memory this needs. A map that grows holds three times its room for a moment.
    pub fn memory_bytes(&self) -> usize {
        3 * self.variables.capacity() * size_of::<(u32, Fr)>() + self.reads.memory_bytes()
    }

    /// It computes only the rows that a carried value or a lookup depends on.
    fn left_after(&self, shard: &Shard, witness: &Witness) -> Result<Left, Error> {
        if shard.reading.is_empty() && shard.first_beyond_witness() == shard.variables.len() {
            return Ok(Left::default());
        }
        let needs = Needs::to_leave(shard);
        if needs.ends.is_empty() && shard.reading.is_empty() {
            return Ok(Left::default());
        }
        let values = self.values(shard, witness, needs)?;
        let left = |&at: &u32| (shard.variables[at as usize].address, values[at as usize]);
        let variables = needs.ends.iter().map(left).collect();
        Ok(Left { variables, tally: Tally::of(shard, &values) })
    }

    /// The part that one chunk reads, so that it can be sliced while later ones are absorbed.
    pub fn read_by(&self, shard: &Shard) -> Self {
        let beyond = shard.first_beyond_witness()..shard.variables.len();
        let earlier = beyond.filter(|&at| !is_defined_here(shard, at));
        let variables = earlier
            .map(|at| shard.variables[at].address)
            .filter_map(|address| Some((address, *self.variables.get(&address)?)));
        Self {
            variables: variables.collect(),
            reads: self.reads.read_by(shard),
            counted: self.counted,
        }
    }

    pub(crate) fn all_values(&self, shard: &Shard, witness: &Witness) -> Result<Vec<Fr>, Error> {
        self.values(shard, witness, Needs::to_check(shard))
    }

    /// The shard's variables that are needed. The others are zero.
    fn values(&self, shard: &Shard, witness: &Witness, needs: &Needs) -> Result<Vec<Fr>, Error> {
        witness.check_len(shard.context.witness_len)?;
        let mut values = vec![Fr::ZERO; shard.variables.len()];
        let beyond = shard.first_beyond_witness();
        let mut read = witness.reader(words::held_as);
        let Needs { positions, steps, used, .. } = needs;
        let (own, sums) =
            positions.split_at(positions.partition_point(|&at| (at as usize) < beyond));
        let mut words = [Fr::ZERO; CONVERTED_AT_ONCE];
        for own in own.chunks(CONVERTED_AT_ONCE) {
            for (word, &at) in words.iter_mut().zip(own) {
                *word = read(shard.variables[at as usize].address)?;
            }
            words::convert(&mut words[..own.len()]);
            words.iter().zip(own).for_each(|(&word, &at)| values[at as usize] = word);
        }
        let sums = sums.iter().map(|&at| at as usize);
        for position in sums.filter(|&at| !is_defined_here(shard, at)) {
            let address = shard.variables[position].address;
            let undefined =
                || Error::Malformed(format!("no earlier chunk defines variable {address}"));
            values[position] = *self.variables.get(&address).ok_or_else(undefined)?;
        }
        run::define(shard, steps, used, &mut values)
            .ok_or_else(|| Error::Malformed("the shard defines a variable by a division".into()))?;
        Ok(values)
    }
}

/// Whether the variable is beyond the .wtns file, and has its very first cell in this chunk.
pub(crate) fn is_defined_here(shard: &Shard, position: usize) -> bool {
    let variable = shard.variables[position];
    variable.address >= shard.context.witness_len && variable.first <= 0
}
