//! From a tenant's witness to each chunk's slice. Values that a chunk can derive do not travel,
//! so every gate is checked here: a worker would silently repair a wrong derived value.

use std::borrow::Borrow;
use std::collections::HashMap;

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_circuit::{Error, Witness};
use shardproof_verifier::Fr;

use crate::{Shard, gates, packing, words};

/// Why a witness has no slice, or no proof.
#[derive(Debug, thiserror::Error)]
pub enum SliceError {
    /// `gate` is the lowest that fails among those sliced, numbered in the whole circuit.
    #[error("the witness does not satisfy gate {gate}")]
    Unsatisfied { gate: u64 },
    #[error(transparent)]
    Input(#[from] Error),
}

/// The slice of one chunk. `witness` may be partial, if it reaches [`Shard::last_variable`].
/// `carried` must have absorbed the earlier chunks.
pub fn slice(shard: &Shard, witness: &Witness, carried: &Carried) -> Result<Vec<u8>, SliceError> {
    let mut values = carried.known_values(shard, witness, |_| true)?;
    let defined_here = |position| is_defined_here(shard, position);
    gates::run(shard, &mut values, defined_here)
        .map_err(|gate| SliceError::Unsatisfied { gate })?;
    Ok(packing::pack(shard.given.iter().map(|&position| values[position as usize])))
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

/// The variables that a .wtns file lacks (the partial sums of the circom conversion), and that one
/// chunk defines for a later one. It stays empty for a circuit that has no such variables.
#[derive(Clone, Debug, Default)]
pub struct Carried(HashMap<u32, Fr>);

impl Carried {
    /// Takes the chunks in order. It computes only the rows that a carried value depends on,
    /// since this is the one part of slicing that cannot run in parallel.
    pub fn absorb(&mut self, shard: &Shard, witness: &Witness) -> Result<(), SliceError> {
        if shard.first_beyond_witness() == shard.variables.len() {
            return Ok(());
        }
        // Multiplicities that do not cancel within the chunk have readers in later ones.
        let mut balance = vec![0i64; shard.variables.len()];
        for (cell, mult) in shard.rows.iter().flat_map(|row| row.cells.into_iter().zip(row.mults)) {
            balance[cell as usize] += i64::from(mult);
        }
        let leaves = |position: &usize| balance[*position] < 0 && is_defined_here(shard, *position);
        let leaving: Vec<usize> = (0..balance.len()).filter(leaves).collect();

        let (mut needed, mut rows) = (vec![false; balance.len()], Vec::new());
        leaving.iter().for_each(|&position| needed[position] = true);
        for row in shard.rows.iter().rev() {
            let [a, b, c] = row.cells.map(|cell| cell as usize);
            if row.derives && needed[c] && is_defined_here(shard, c) {
                (needed[a], needed[b]) = (true, true);
                rows.push(row);
            }
        }
        let mut values = self.known_values(shard, witness, |position| needed[position])?;
        for row in rows.into_iter().rev() {
            values[row.cells[2] as usize] = gates::output(shard, row, &values);
        }
        self.0.extend(leaving.into_iter().map(|at| (shard.variables[at].address, values[at])));
        Ok(())
    }

    /// The part that one chunk reads, so that it can be sliced while later ones are absorbed.
    pub fn read_by(&self, shard: &Shard) -> Self {
        let beyond = shard.variables[shard.first_beyond_witness()..].iter().map(|v| v.address);
        Self(beyond.filter_map(|address| Some((address, *self.0.get(&address)?))).collect())
    }

    /// The shard's variables: those `wanted` from the witness and the earlier chunks, else zero.
    fn known_values(
        &self,
        shard: &Shard,
        witness: &Witness,
        wanted: impl Fn(usize) -> bool,
    ) -> Result<Vec<Fr>, Error> {
        let needs = shard.witness_len;
        witness.check_len(needs)?;
        let mut values = vec![Fr::ZERO; shard.variables.len()];
        let beyond = shard.first_beyond_witness();
        for position in (1..beyond).filter(|&position| wanted(position)) {
            let address = shard.variables[position].address;
            match witness.words().get(address as usize).and_then(words::held_as) {
                Some(held) => values[position] = held,
                None => return Err(witness.get(address).expect_err("missing or unreduced")),
            }
        }
        words::convert(&mut values[..beyond]);
        for position in
            (beyond..values.len()).filter(|&at| wanted(at) && !is_defined_here(shard, at))
        {
            let address = shard.variables[position].address;
            let undefined =
                || Error::Malformed(format!("no earlier chunk defines variable {address}"));
            values[position] = *self.0.get(&address).ok_or_else(undefined)?;
        }
        Ok(values)
    }
}

/// Whether the variable is beyond the .wtns file, and has its very first cell in this chunk.
pub(crate) fn is_defined_here(shard: &Shard, position: usize) -> bool {
    let variable = shard.variables[position];
    variable.address >= shard.witness_len && variable.first <= 0
}
