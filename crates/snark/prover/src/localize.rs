//! Finding the chunks that spoiled a proof, without an MSM over any of them.
//!
//! A failed check names a chunk and not a worker: only replay is evidence. Each chunk is checked
//! by itself or under a random weight, so errors that cancel in the sum are found like any other.

use std::collections::BTreeSet;
use std::fmt;

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_verifier::opening::mix_values;
use shardproof_verifier::{Argument, Fr, Layout, eq, interpolate};

use crate::answer::grid_length;
use crate::commitment::{Claim, false_claims};
use crate::grid::Grid;
use crate::multilinear::{bind, eq_at, eq_table};
use crate::{Answer, Chunk, CutKey, History, Query};

/// The first check that a chunk fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Its commitments do not open to the values that it sent.
    Opening,
    /// Its rounds do not lead from the sums of its helpers to those values.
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

/// One chunk's answer at each barrier of a whole attempt.
type Own<'a> = [(&'a Query, &'a Answer)];

/// The layout of an attempt, from any chunk's answer at its first barrier.
pub(crate) fn layout_of(key: &CutKey, wires: &Answer) -> Layout {
    let mut layouts = key.verifying.relation.layouts();
    layouts
        .find(|layout| layout.wires().len() == wires.points().len())
        .expect("the answer was decoded")
}

/// For each chunk, the checks that need none of its inputs. They catch all but a flawless run on
/// other values, which is left to [`has_true_wires`].
pub(crate) fn check_answers(key: &CutKey, layout: Layout, history: &History) -> Vec<Option<Check>> {
    let own = |chunk| history.iter().map(|(query, all)| (query, &all[chunk as usize])).collect();
    let chunks = (0..key.chunks.len() as u32).map(|chunk| (chunk, own(chunk)));
    check_chunks(key, layout, &chunks.collect::<Vec<_>>())
}

/// The first check that each of these chunks fails. Each comes with its answer to every query of one attempt.
pub fn check_chunks(
    key: &CutKey,
    layout: Layout,
    chunks: &[(u32, Vec<(&Query, &Answer)>)],
) -> Vec<Option<Check>> {
    let claims: Vec<_> =
        chunks.par_iter().filter_map(|(chunk, own)| claim(key, layout, *chunk, own)).collect();
    let mut opened: BTreeSet<_> = claims.iter().map(|claim| claim.chunk).collect();
    for chunk in false_claims(&key.combining, &claims) {
        opened.remove(&chunk);
    }
    let check = |(chunk, own): &(u32, Vec<_>)| match opened.contains(chunk) {
        true => (!sum_check_holds(key, layout, *chunk, own)).then_some(Check::SumCheck),
        false => Some(Check::Opening),
    };
    chunks.par_iter().map(check).collect()
}

/// The barriers before the opening, and those of it.
pub(crate) fn split_opening<'a, 'b>(history: &'b Own<'a>) -> (&'b Own<'a>, &'b Own<'a>) {
    history.split_at(history.partition_point(|(query, _)| !matches!(query, Query::Open { .. })))
}

/// `None` unless `history` is that of a whole attempt.
fn claim<'a>(key: &CutKey, layout: Layout, chunk: u32, history: &Own<'a>) -> Option<Claim<'a>> {
    let (
        [
            (_, Answer::Wires(wires)),
            (_, Answer::Helper { commitments, .. }),
            ..,
            (Query::Table { r: bound, .. }, Answer::Table(rows)),
        ],
        opening @ [(Query::Open { r: point, lambda, .. }, _), ..],
    ) = split_opening(history)
    else {
        return None;
    };
    let commitments = key.chunks[chunk as usize].fixed.iter().chain(wires).chain(commitments);
    let weights = std::iter::successors(Some(Fr::ONE), |weight| Some(*weight * lambda));
    let mixed = rows.chunks(layout.width()).map(|row| mix_values(row, *lambda)).collect();
    let value = bind(mixed, &point[bound.len()..]).iter().sum();
    let shares = opening.iter().map(|&(query, answer)| match query {
        Query::Open { stage, .. } => Some((stage, answer.share()?)),
        _ => None,
    });
    let (terms, shares) =
        (commitments.copied().zip(weights).collect(), shares.collect::<Option<_>>()?);
    Some(Claim { chunk, point, terms, value, shares })
}

/// Whether a chunk's sums of its helpers are those from which its next answer starts. The sums are
/// not in the proof, so a proof that verifies says nothing of them.
pub fn sums_fit(key: &CutKey, layout: Layout, helper: &Answer, next: (&Query, &Answer)) -> bool {
    let sums = helper.scalars();
    match next {
        (&Query::Rounds { wiring, alpha, ref z, ref r, width }, Answer::Grid(values)) => {
            let argument = Argument { relation: &key.verifying.relation, layout, wiring, alpha };
            let round = Grid::new(&argument, values, z, r, width.into()).round();
            round[0] + round[1] == argument.balance_weight() * argument.balance(sums, Fr::from)
        }
        (_, Answer::Table(rows)) => {
            let sum = |column| rows.chunks(layout.width()).map(|row| row[column]).sum::<Fr>();
            layout.helpers().map(sum).eq(sums.iter().copied())
        }
        _ => false,
    }
}

fn sum_check_holds(key: &CutKey, layout: Layout, chunk: u32, history: &Own) -> bool {
    let [
        _,
        (_, helper @ Answer::Helper { sums, .. }),
        grids @ ..,
        table @ (Query::Table { wiring, r: point }, Answer::Table(rows)),
    ] = split_opening(history).0
    else {
        return false;
    };
    let rows = rows.chunks(layout.width());
    let Some((Query::Rounds { alpha, z, .. }, _)) = grids.first() else {
        // With no rounds the table is the chunk itself, which `has_true_wires` compares in full.
        return sums_fit(key, layout, helper, *table);
    };
    let argument =
        Argument { relation: &key.verifying.relation, layout, wiring: *wiring, alpha: *alpha };
    let mut claim = argument.balance_weight() * argument.balance(sums, Fr::from);
    for step in grids {
        let (Query::Rounds { r, width, .. }, Answer::Grid(values)) = step else { return false };
        if values.len() != grid_length(layout, *width) {
            return false;
        }
        let width = usize::from(*width);
        let mut grid = Grid::new(&argument, values, z, r, width);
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
    claim == rows.zip(weights).map(|(row, eq)| argument.summand(row, eq)).sum()
}

/// Whether the wires in the answer to the table step are the true ones. The sum-check has tied the
/// helpers to them.
pub(crate) fn has_true_wires(query: &Query, answer: &Answer, truth: &mut Chunk) -> bool {
    let (Query::Table { r, .. }, Answer::Table(rows)) = (query, answer) else { return false };
    if r.is_empty() {
        return truth.answer(query, None) == *answer;
    }
    let rows = rows.chunks(truth.layout().width());
    truth.layout().wires().zip(truth.wires()).all(|(column, wire)| {
        let mut wire = bind(wire, r);
        wire.resize(rows.len(), Fr::ZERO);
        rows.clone().map(|row| row[column]).eq(wire)
    })
}
