//! Finding the chunks that spoiled a proof, without an MSM over any of them.
//!
//! A failed check names a chunk and not a worker: only replay is evidence. Each chunk is checked
//! by itself, so errors that cancel in the sum are found like any other.

use std::fmt;

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_verifier::opening::{mix_commitments, mix_values};
use shardproof_verifier::{Fr, eq, interpolate, opens, summand};

use crate::grid::{self, Grid};
use crate::multilinear::{bind, eq_at, eq_table};
use crate::rows::{HELPER, WIRES};
use crate::{Answer, Chunk, CutKey, Query};

/// The first check that a chunk fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Its commitments do not open to the values that it sent.
    Opening,
    /// Its rounds do not lead from its sum of `h` to those values.
    SumCheck,
    /// All is consistent, but for another witness.
    Evaluation,
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Opening => "opening",
            Self::SumCheck => "sum-check",
            Self::Evaluation => "evaluation",
        })
    }
}

/// Every chunk that fails a check. `history` has each barrier of a whole attempt with all its
/// answers, and `load` makes a chunk from its true inputs.
pub fn localize<E: Send>(
    key: &CutKey,
    history: &[(&Query, &[Answer])],
    load: impl Fn(u32) -> Result<Chunk, E> + Sync,
) -> Result<Vec<(u32, Check)>, E> {
    let check = |chunk: u32| {
        let own: Vec<_> =
            history.iter().map(|(query, all)| (*query, &all[chunk as usize])).collect();
        let failed = load(chunk).map(|mut truth| check_chunk(key, chunk, &own, &mut truth));
        failed.map(|failed| failed.map(|check| (chunk, check))).transpose()
    };
    (0..key.chunks.len() as u32).into_par_iter().filter_map(check).collect()
}

/// All checks on one chunk's answers to a whole attempt. `truth` is made from its true inputs.
pub fn check_chunk(
    key: &CutKey,
    chunk: u32,
    history: &[(&Query, &Answer)],
    truth: &mut Chunk,
) -> Option<Check> {
    check_answers(key, chunk, history)
        .or_else(|| (!matches_witness(history, truth)).then_some(Check::Evaluation))
}

/// The checks that need none of the chunk's inputs. They catch all but a flawless run on other values.
pub fn check_answers(key: &CutKey, chunk: u32, history: &[(&Query, &Answer)]) -> Option<Check> {
    if !check_opening(key, chunk, history) {
        return Some(Check::Opening);
    }
    (!sum_check_holds(key, chunk, history)).then_some(Check::SumCheck)
}

/// Whether the chunk's opening fits its own commitments and table.
pub fn check_opening(key: &CutKey, chunk: u32, history: &[(&Query, &Answer)]) -> bool {
    let [
        (_, Answer::Wires(wires)),
        (_, Answer::Helper { commitment, .. }),
        ..,
        (Query::Table { r: bound, .. }, Answer::Table(rows)),
        (Query::Open { r, lambda, .. }, Answer::Opening(quotients)),
    ] = history
    else {
        return false;
    };
    let commitments = [&key.chunks[chunk as usize].fixed[..], wires, &[*commitment]].concat();
    let mixed = rows.iter().map(|row| mix_values(row, *lambda)).collect();
    let value = bind(mixed, &r[bound.len()..]).iter().sum();
    let (commitment, unit) = (mix_commitments(&commitments, *lambda), key.units[chunk as usize]);
    opens(&key.verifying.tau, commitment, value, unit, r, quotients)
}

fn sum_check_holds(key: &CutKey, chunk: u32, history: &[(&Query, &Answer)]) -> bool {
    let [
        _,
        (_, Answer::Helper { sum, .. }),
        grids @ ..,
        (Query::Table { wiring, r: point }, Answer::Table(rows)),
        _,
    ] = history
    else {
        return false;
    };
    let Some((Query::Rounds { alpha, z, .. }, _)) = grids.first() else {
        // With no rounds the table is the chunk itself, which `matches_witness` compares in full.
        return rows.iter().map(|row| row[HELPER]).sum::<Fr>() == *sum;
    };
    let mut claim = alpha.square() * sum;
    for step in grids {
        let (Query::Rounds { r, width, .. }, Answer::Grid(values)) = step else { return false };
        let width = usize::from(*width);
        if values.len() != grid::length(width) {
            return false;
        }
        let mut grid = Grid::new(values, *alpha, z, r, width);
        for &challenge in &point[r.len()..][..width] {
            let round = grid.round();
            if round[0] + round[1] != claim {
                return false;
            }
            claim = interpolate(&round, challenge);
            grid.bind(challenge);
        }
    }
    let (near, far) = z.split_at(key.log_chunk.into());
    let scale = eq(near, point) * eq_at(far, chunk.into());
    let weights = eq_table(&near[point.len()..], scale, rows.len());
    claim == rows.iter().zip(weights).map(|(row, eq)| summand(row, eq, wiring, *alpha)).sum()
}

/// Whether the table's wires are the true ones. The sum-check has tied `h` to them.
fn matches_witness(history: &[(&Query, &Answer)], truth: &mut Chunk) -> bool {
    let [.., (query @ Query::Table { r, .. }, answer @ Answer::Table(rows)), _] = history else {
        return false;
    };
    if r.is_empty() {
        return truth.answer(query, None) == **answer;
    }
    (0..3).all(|column| {
        let mut wire = bind(truth.wire(column), r);
        wire.resize(rows.len(), Fr::ZERO);
        rows.iter().map(|row| row[WIRES + column]).eq(wire)
    })
}
