//! The chunk function: every answer is a pure function of a query and the chunk's three inputs.
//! Proving on one machine, proving on a thousand, replay and the judge all come here.

use std::sync::Arc;

use ark_ec::CurveGroup;
use ark_ff::{AdditiveGroup, batch_inversion};
use rayon::prelude::*;
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{FIXED, Fr, Wiring};

use crate::multilinear::{GRAIN, eq_at};
use crate::table::{self, Table};
use crate::{Answer, Basis, Place, Query, Refusal, Shard, packing};

/// The answer to one request from its bytes alone, as a judge needs it.
pub fn replay(
    place: Place,
    shard: &[u8],
    slice: &[u8],
    basis: Option<&[u8]>,
    query: &Query,
) -> Answer {
    match Shard::from_bytes(shard).and_then(|shard| Chunk::new(place, Arc::new(shard), slice)) {
        Ok(mut chunk) => {
            let basis = basis.filter(|_| query.needs_basis()).map(Basis::from_bytes);
            chunk.answer(query, basis.and_then(Result::ok).as_ref())
        }
        Err(refusal) => Answer::Refusal(refusal),
    }
}

/// A shard with values that satisfy it. What it keeps between queries saves time, and never
/// changes an answer.
#[derive(Clone)]
pub struct Chunk {
    place: Place,
    shard: Arc<Shard>,
    /// By position in the shard.
    values: Vec<Fr>,
    helper: Option<(Wiring, Arc<[Fr]>)>,
    /// The table for that helper column, and the point at which it is bound.
    bound: Option<(Vec<Fr>, Table)>,
}

impl Chunk {
    /// An error is the chunk's answer to every query.
    pub fn new(place: Place, shard: Arc<Shard>, slice: &[u8]) -> Result<Self, Refusal> {
        if !place.exists() {
            return Err(Refusal::MalformedQuery);
        }
        if shard.first_row != place.first_row() || shard.rows.len() as u64 > 1 << place.log_chunk {
            return Err(Refusal::MalformedShard);
        }
        let mut values = vec![Fr::ZERO; shard.variables.len()];
        packing::unpack(slice, &shard.given, &mut values).ok_or(Refusal::MalformedSlice)?;
        shard.run(&mut values, |_| true).map_err(|row| Refusal::Unsatisfied { row })?;
        Ok(Self { place, shard, values, helper: None, bound: None })
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// About how much memory this holds now, apart from its shard.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.values[..])
            + self.helper.as_ref().map_or(0, |(_, helper)| size_of_val(&helper[..]))
            + self.bound.as_ref().map_or(0, |(_, table)| table.memory_bytes())
    }

    /// Runs on the current rayon pool. A basis that does not decode is passed as `None`.
    pub fn answer(&mut self, query: &Query, basis: Option<&Basis>) -> Answer {
        self.try_answer(query, basis).unwrap_or_else(Answer::Refusal)
    }

    fn try_answer(&mut self, query: &Query, basis: Option<&Basis>) -> Result<Answer, Refusal> {
        let variables = usize::from(self.place.log_chunk);
        let basis = basis.filter(|b| b.variables() == variables).ok_or(Refusal::MalformedBasis);
        if query.needs_basis() {
            basis?;
        }
        if !query.fits(self.place) {
            return Err(Refusal::MalformedQuery);
        }
        Ok(match query {
            Query::Wires => {
                let rows = basis?.rows();
                let commit = |column| rows.msm(&self.wire(column)).into_affine();
                let commitments: Vec<_> = (0..3).into_par_iter().map(commit).collect();
                Answer::Wires([0, 1, 2].map(|column| commitments[column]))
            }
            Query::Helper { wiring } => {
                let helper = self.helper(wiring)?;
                let commitment = basis?.rows().msm(&helper).into_affine();
                Answer::Helper { commitment, sum: helper.iter().sum() }
            }
            Query::Rounds { wiring, alpha, z, r, width } => {
                let width = usize::from(*width);
                let scale = eq_at(&z[variables..], self.place.chunk.into());
                let rest = &z[r.len() + width..variables];
                Answer::Grid(self.table(wiring, r)?.grid(wiring, *alpha, width, rest, scale))
            }
            Query::Table { wiring, r } => {
                Answer::Table(self.table(wiring, r)?.rows(1 << (variables - r.len())))
            }
            Query::Open { wiring, r, lambda } => {
                let helper = self.helper(wiring)?;
                let mixed = self.rows(&helper).map(|row| mix_values(&row, *lambda)).collect();
                Answer::Opening(basis?.open(mixed, r))
            }
            Query::Probe { wiring, point, mix } => {
                Answer::Opening(basis?.open(self.probed(wiring.as_ref(), *mix)?, point))
            }
        })
    }

    /// One of `w0 w1 w2`.
    pub(crate) fn wire(&self, column: usize) -> Vec<Fr> {
        self.shard.rows.iter().map(|row| self.values[row.cells[column] as usize]).collect()
    }

    /// The column that a probe opens.
    pub(crate) fn probed(&mut self, wiring: Option<&Wiring>, mix: Fr) -> Result<Vec<Fr>, Refusal> {
        if let Some(wiring) = wiring {
            return Ok(self.helper(wiring)?.to_vec());
        }
        let rows = self.shard.rows.par_iter().with_min_len(GRAIN);
        Ok(rows.map(|row| mix_values(&row.cells.map(|c| self.values[c as usize]), mix)).collect())
    }

    /// `h = Σ_j mult_j / (β + w_j + γ·addr_j)`, with one inversion for each variable.
    fn helper(&mut self, wiring: &Wiring) -> Result<Arc<[Fr]>, Refusal> {
        if let Some((_, helper)) = self.helper.as_ref().filter(|(known, _)| known == wiring) {
            return Ok(helper.clone());
        }
        let mut inverses: Vec<Fr> = (self.shard.variables.par_iter().zip(&self.values))
            .with_min_len(GRAIN)
            .map(|(variable, value)| wiring.denominator(*value, variable.address.into()))
            .collect();
        // Unused cells have multiplicity zero, so their denominator does not matter.
        if inverses[1..].contains(&Fr::ZERO) {
            return Err(Refusal::ZeroDenominator);
        }
        inverses[1..].par_chunks_mut(GRAIN).for_each(batch_inversion);
        let term = |(cell, mult): (u32, i32)| match mult {
            0 => Fr::ZERO,
            1 => inverses[cell as usize],
            _ => inverses[cell as usize] * Fr::from(mult),
        };
        let helper: Arc<[Fr]> = (self.shard.rows.par_iter().with_min_len(GRAIN))
            .map(|row| row.cells.into_iter().zip(row.mults).map(term).sum::<Fr>())
            .collect();
        (self.helper, self.bound) = (Some((*wiring, helper.clone())), None);
        Ok(helper)
    }

    fn rows(&self, helper: &[Fr]) -> impl IndexedParallelIterator<Item = table::Row> {
        self.shard.rows.par_iter().zip(helper).with_min_len(GRAIN).map(|(row, h)| {
            let (fixed, wires) =
                (self.shard.fixed(row), row.cells.map(|c| self.values[c as usize]));
            std::array::from_fn(|k| *fixed.get(k).or_else(|| wires.get(k - FIXED)).unwrap_or(h))
        })
    }

    /// All columns bound at `r`, going on from the last query's table if that is on the way.
    fn table(&mut self, wiring: &Wiring, r: &[Fr]) -> Result<&Table, Refusal> {
        let helper = self.helper(wiring)?;
        let known = self.bound.take().filter(|(point, _)| r.starts_with(point));
        let (point, mut table) =
            known.unwrap_or_else(|| (Vec::new(), Table::new(self.rows(&helper).collect())));
        table.bind(&r[point.len()..]);
        Ok(&self.bound.insert((r.to_vec(), table)).1)
    }
}
