//! The chunk function: every answer is a pure function of a query and the chunk's inputs.
//! Proving on one machine, proving on a thousand, replay and the judge all come here.

use std::sync::Arc;

use ark_ec::CurveGroup;
use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use shardproof_verifier::{Fr, Wiring};

use crate::multilinear::eq_at;
use crate::rows::{self, Bound, ShardRows};
use crate::sum_check::Rounds;
use crate::table::Table;
use crate::{
    Answer, Basis, InputKind, Place, Query, Refusal, Scheme, Shard, gates, helper, packing, wires,
};

/// A table is kept from this many bound variables on. A larger one costs as much to write out as to
/// work out again from the shard, and would be a third of a chunk's memory.
const KEPT_FROM: usize = 3;

/// The answer to one request from its bytes alone, as a judge needs it.
pub fn replay(
    scheme: Scheme,
    place: Place,
    shard: &[u8],
    slice: &[u8],
    basis: Option<&[u8]>,
    query: &Query,
) -> Answer {
    match Chunk::from_inputs(place, [(InputKind::Shard, shard), (InputKind::Slice, slice)]) {
        Ok(mut chunk) => {
            let basis = basis
                .filter(|_| query.has_msm())
                .map(|bytes| Basis::from_bytes(scheme, place, bytes));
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
    helper: Option<(Wiring, Arc<Vec<Fr>>)>,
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
        gates::run(&shard, &mut values, |_| true).map_err(|row| Refusal::Unsatisfied { row })?;
        Ok(Self { place, shard, values, helper: None, bound: None })
    }

    /// From the bytes of the inputs of [`InputKind::OF_CHUNK`]. One that is absent is malformed.
    pub(crate) fn from_inputs<'a>(
        place: Place,
        inputs: impl IntoIterator<Item = (InputKind, &'a [u8])>,
    ) -> Result<Self, Refusal> {
        let inputs: Vec<_> = inputs.into_iter().collect();
        let find = |wanted| inputs.iter().find(|(kind, _)| *kind == wanted).map(|input| input.1);
        let shard = Shard::from_bytes(find(InputKind::Shard).ok_or(Refusal::MalformedShard)?)?;
        Self::new(place, Arc::new(shard), find(InputKind::Slice).ok_or(Refusal::MalformedSlice)?)
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// About how much memory this holds now, apart from its shard.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.values[..])
            + self.helper.as_ref().map_or(0, |(_, helper)| size_of_val(&helper[..]))
            + self.bound.as_ref().map_or(0, |(_, table)| size_of_val(&table.0[..]))
    }

    /// Runs on the current rayon pool. A basis that does not decode is passed as `None`.
    pub fn answer(&mut self, query: &Query, basis: Option<&Basis>) -> Answer {
        self.try_answer(query, basis).unwrap_or_else(Answer::Refusal)
    }

    fn try_answer(&mut self, query: &Query, basis: Option<&Basis>) -> Result<Answer, Refusal> {
        let variables = usize::from(self.place.log_chunk);
        let basis = basis.filter(|b| b.variables() == variables).ok_or(Refusal::MalformedBasis);
        if query.has_msm() {
            basis?;
        }
        if !query.fits(self.place) {
            return Err(Refusal::MalformedQuery);
        }
        Ok(match query {
            Query::Wires => {
                let rows = basis?.rows();
                let commit =
                    |column| wires::commit(&self.shard, &self.values, column, rows).into_affine();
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
                let z = &z[r.len() + width..variables];
                let rounds = Rounds { wiring, alpha: *alpha, width, z, scale };
                Answer::Grid(if r.len() < KEPT_FROM {
                    let helper = self.helper(wiring)?;
                    rounds.grid(&Bound::new(&self.rows(&helper), r))
                } else {
                    rounds.grid(&self.table(wiring, r)?.0[..])
                })
            }
            Query::Table { wiring, r } => {
                Answer::Table(self.table(wiring, r)?.rows(1 << (variables - r.len())))
            }
            Query::Open { wiring, r, lambda, stage } => {
                let helper = self.helper(wiring)?;
                let mixed = rows::mix(&self.rows(&helper), *lambda);
                Answer::Opening(stage.answer(self.place, mixed, r, basis.ok())?)
            }
        })
    }

    /// One of `w0 w1 w2`.
    pub(crate) fn wire(&self, column: usize) -> Vec<Fr> {
        self.shard.rows.iter().map(|row| self.values[row.cells[column] as usize]).collect()
    }

    pub(crate) fn helper(&mut self, wiring: &Wiring) -> Result<Arc<Vec<Fr>>, Refusal> {
        if let Some((_, helper)) = self.helper.as_ref().filter(|(known, _)| known == wiring) {
            return Ok(helper.clone());
        }
        let helper = helper::column(&self.shard, &self.values, wiring);
        let helper = Arc::new(helper.ok_or(Refusal::ZeroDenominator)?);
        (self.helper, self.bound) = (Some((*wiring, helper.clone())), None);
        Ok(helper)
    }

    fn rows<'a>(&'a self, helper: &'a [Fr]) -> ShardRows<'a> {
        ShardRows { shard: &self.shard, values: &self.values, helper }
    }

    /// All columns bound at `r`, going on from the last query's table if that is on the way.
    fn table(&mut self, wiring: &Wiring, r: &[Fr]) -> Result<&Table, Refusal> {
        let helper = self.helper(wiring)?;
        let table = match self.bound.take().filter(|(point, _)| r.starts_with(point)) {
            Some((point, mut table)) => {
                table.bind(&r[point.len()..]);
                table
            }
            None => Table::bound(&self.rows(&helper), r),
        };
        Ok(&self.bound.insert((r.to_vec(), table)).1)
    }
}
