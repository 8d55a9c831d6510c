//! Finding the chunks that spoiled a proof, without an MSM over any of them.
//!
//! A failed check names a chunk and not a worker: only replay is evidence. Each chunk is checked
//! by itself or under a random weight, so errors that cancel in the sum are found like any other.

use std::collections::BTreeSet;
use std::fmt;

use ark_ff::{AdditiveGroup, Field, Zero};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardproof_verifier::{Argument, Fr, Wiring, address_shift, column_weights, dot, eq, origin};

use crate::commitment::{Claim, Stage, false_claims};
use crate::grid::{Grid, Shape};
use crate::multilinear::{bind, eq_at};
use crate::{Answer, Array, Chunk, CutKey, History, Query};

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

/// For each chunk, the checks that need none of its inputs. They catch all but a flawless run on
/// other values, which is left to [`has_true_columns`].
pub(crate) fn check_answers(key: &CutKey, array: Array, history: &History) -> Vec<Option<Check>> {
    let own = |chunk| history.iter().map(|(query, all)| (query, &all[chunk as usize])).collect();
    let chunks = (0..array.chunks()).map(|chunk| (chunk, own(chunk)));
    let chunks: Vec<(u32, Vec<_>)> = chunks.collect();
    let mut failed = check_chunks(key, array, &chunks);

    // A range has the same columns of the key in every group, and in group 0 its opening binds them.
    let of_key = |chunk: usize| {
        split_opening(&chunks[chunk].1).0.last().map(|(_, table)| table.key_columns(array.layout()))
    };
    for chunk in array.ranges() as usize..chunks.len() {
        let first = chunk % array.ranges() as usize;
        if failed[first].is_none() && of_key(chunk) != of_key(first) {
            failed[chunk].get_or_insert(Check::Evaluation);
        }
    }
    failed
}

/// The chunks whose answers do not fit each other, in an attempt that lacks its last barrier.
pub fn misfits(key: &CutKey, array: Array, history: &History) -> Vec<u32> {
    let is_misfit = |&chunk: &u32| {
        let own = Vec::from_iter(history.iter().map(|(query, all)| (query, &all[chunk as usize])));
        let folds_falsely = |Claim { point, value, shares, .. }: Claim| {
            let fold = &shares[0].1.scalars;
            bind(fold.clone(), &point[..fold.len().ilog2() as usize]) != [value]
        };
        !sum_check_holds(key, array, chunk, &own)
            || claim(key, array, chunk, &own).is_some_and(folds_falsely)
    };
    (0..array.chunks()).into_par_iter().filter(is_misfit).collect()
}

/// The first check that each of these chunks fails. Each comes with its answers in one attempt,
/// and fails if that attempt is not whole.
pub fn check_chunks(
    key: &CutKey,
    array: Array,
    chunks: &[(u32, Vec<(&Query, &Answer)>)],
) -> Vec<Option<Check>> {
    let mut claims: Vec<_> =
        chunks.par_iter().filter_map(|(chunk, own)| claim(key, array, *chunk, own)).collect();
    // A fold is only half of an opening.
    claims.retain(|claim| !matches!(claim.shares[..], [(Stage::Fold, _)]));
    let mut opened: BTreeSet<_> = claims.iter().map(|claim| claim.chunk).collect();
    for chunk in false_claims(&key.combining.clone().for_array(array), &claims) {
        opened.remove(&chunk);
    }
    let check = |(chunk, own): &(u32, Vec<_>)| match opened.contains(chunk) {
        true => (!sum_check_holds(key, array, *chunk, own)).then_some(Check::SumCheck),
        false => Some(Check::Opening),
    };
    chunks.par_iter().map(check).collect()
}

/// The barriers before the opening, and those of it.
pub(crate) fn split_opening<'a, 'b>(history: &'b Own<'a>) -> (&'b Own<'a>, &'b Own<'a>) {
    history.split_at(history.partition_point(|(query, _)| !matches!(query, Query::Open { .. })))
}

/// `None` unless `history` reaches the opening.
fn claim<'a>(key: &CutKey, array: Array, chunk: u32, history: &Own<'a>) -> Option<Claim<'a>> {
    let (
        [(_, Answer::Wires(wires)), .., (Query::Table { r: bound, .. }, Answer::Table(rows))],
        opening @ [(Query::Open { r: point, lambda, .. }, _), ..],
    ) = split_opening(history)
    else {
        return None;
    };
    let (place, layout) = (array.place(chunk), array.layout());
    let (rho, r) = point.split_at(place.log_lanes().into());
    let fixed = &key.chunks[place.range() as usize].fixed;
    let commitments = fixed.iter().chain(wires).chain(helper_answer(history)?.points());
    // The key is committed in slot 0 alone, and the helpers in lane 0.
    let has_key = Fr::from(place.group() == 0);
    let [weights, of_values] =
        [Fr::ONE, origin(rho)].map(|scale| column_weights(layout, *lambda, has_key * scale, scale));
    let mixed = rows.chunks(layout.width()).map(|row| dot(row, &of_values)).collect();
    let value = bind(mixed, &point[bound.len()..]).iter().sum();
    let shares = opening.iter().map(|&(query, answer)| match query {
        Query::Open { stage, .. } => Some((stage, answer.share()?)),
        _ => None,
    });
    let (terms, shares) =
        (commitments.copied().zip(weights).collect(), shares.collect::<Option<_>>()?);
    Some(Claim { chunk, point: [r, rho].concat(), terms, value, shares })
}

fn helper_answer<'a>(history: &Own<'a>) -> Option<&'a Answer> {
    history.iter().map(|step| step.1).find(|answer| matches!(answer, Answer::Helper { .. }))
}

/// A grid, and the number of the first variable after it.
fn grid<'a>(key: &CutKey, array: Array, step: (&'a Query, &Answer)) -> Option<(Grid<'a>, usize)> {
    let (layout, Answer::Grid(values)) = (array.layout(), step.1) else { return None };
    match *step.0 {
        Query::Lanes { ref gates, ref rho, width, .. } => {
            (values.len() == Shape::of_lanes(layout, width).points()).then_some(())?;
            Some((
                Grid::of_lanes(layout, values, &gates.y, rho, width),
                rho.len() + usize::from(width),
            ))
        }
        Query::Rounds { wiring, alpha, ref z, ref r, width, ref gates } => {
            let shape = Shape { degree: layout.degree(), width: width.into() };
            (values.len() == shape.length(gates.is_some())).then_some(())?;
            let argument = Argument { relation: &key.verifying.relation, layout, wiring, alpha };
            Some((
                Grid::of_rows(&argument, values, (gates.as_ref(), z), r, width),
                r.len() + shape.width,
            ))
        }
        _ => None,
    }
}

/// Whether two sums of the summand's three terms are the same. With lanes each term is compared by
/// itself, or a lie in the rounds over lanes could hide in the sums of the helpers.
fn agree(array: Array, one: [Fr; 3], other: [Fr; 3]) -> bool {
    one == other
        || array.stacking().log_lanes == 0 && one.iter().sum::<Fr>() == other.iter().sum::<Fr>()
}

/// Whether a chunk's sums of its helpers are those from which its next answer starts. The sums are
/// not in the proof, so a proof that verifies says nothing of them.
pub fn sums_fit(key: &CutKey, array: Array, helper: &Answer, next: (&Query, &Answer)) -> bool {
    let (sums, layout) = (helper.scalars(), array.layout());
    match next {
        (&Query::Rounds { wiring, alpha, .. }, _) => {
            grid(key, array, next).is_some_and(|(grid, _)| {
                let argument =
                    Argument { relation: &key.verifying.relation, layout, wiring, alpha };
                let balance = argument.balance_weight() * argument.balance(sums, Fr::from);
                // The gates' term goes on from the lanes, whatever the helpers are.
                let found @ [gates, ..] = grid.sums();
                agree(array, found, [gates, Fr::ZERO, balance])
            })
        }
        (_, Answer::Table(rows)) => {
            let sum = |column| rows.chunks(layout.width()).map(|row| row[column]).sum::<Fr>();
            layout.helpers().map(sum).eq(sums.iter().copied())
        }
        _ => false,
    }
}

/// As far as `history` goes.
fn sum_check_holds(key: &CutKey, array: Array, chunk: u32, history: &Own) -> bool {
    let [_, steps @ ..] = split_opening(history).0 else { return false };
    let Some(
        last @ (
            Query::Lanes { rho: point, .. }
            | Query::Rounds { r: point, .. }
            | Query::Table { r: point, .. },
            _,
        ),
    ) = steps.last()
    else {
        return false;
    };
    let wiring = match *last.0 {
        Query::Rounds { wiring, .. } | Query::Table { wiring, .. } => wiring,
        // The rounds over lanes read none of these.
        _ => Wiring { beta: Fr::ZERO, gamma: Fr::ZERO, delta: Fr::ZERO },
    };
    let (relation, layout, helper) =
        (&key.verifying.relation, array.layout(), helper_answer(history));
    let mut argument = Argument { relation, layout, wiring, alpha: Fr::ZERO };
    let (mut claims, mut bound, mut of_gates, mut z) = ([Fr::ZERO; 3], 0, None, None);
    for &step in steps {
        match step.0 {
            Query::Lanes { gates, .. } => of_gates = Some((gates.theta, &gates.y)),
            Query::Rounds { alpha, z: own, .. } if z.is_none() => {
                let Some(helper) = helper else { return false };
                (argument.alpha, z) = (*alpha, Some(own));
                claims[2] =
                    argument.balance_weight() * argument.balance(helper.scalars(), Fr::from);
                of_gates = of_gates.or(Some((*alpha, own)));
            }
            Query::Rounds { .. } => {}
            _ => continue,
        }
        let follows = |(grid, _): &(Grid, _)| agree(array, grid.sums(), claims);
        let Some((mut grid, end)) = grid(key, array, step).filter(follows) else { return false };
        let Some(challenges) = point.get(bound..end) else { return true };
        challenges.iter().for_each(|&challenge| grid.bind(challenge));
        (claims, bound) = (grid.sums(), end);
    }

    let (Some(helper), table @ (_, Answer::Table(rows))) = (helper, last) else { return false };
    let (place, mut found) = (array.place(chunk), [Fr::ZERO; 3]);
    if let Some((theta, y)) = of_gates {
        let (r, rows) = (&point[place.log_lanes().into()..], rows.chunks(layout.width()));
        let scales = [eq(y, point), z.map_or(Fr::ZERO, |z| eq(z, r))];
        for (corner, row) in (place.corner() * rows.len() as u64..).zip(rows) {
            let [gates, others, balance] = argument.parts(&shifted(array, chunk, row), theta);
            found[0] += scales[0] * eq_at(&y[point.len()..], corner) * gates;
            found[1] += z.map_or(Fr::ZERO, |z| scales[1] * eq_at(&z[r.len()..], corner) * others);
            found[2] += balance;
        }
    }
    match z {
        Some(_) => agree(array, found, claims),
        // With no rounds over rows the table is the folded chunk, so each row shows its own helpers.
        None => {
            let has_true_helpers = |row: &[Fr]| {
                let row = shifted(array, chunk, row);
                let witnesses = argument.witnesses(&row, Fr::from);
                argument.helper_constraints(&row, &witnesses, Fr::from).iter().all(Zero::is_zero)
            };
            found[0] == claims[0]
                && sums_fit(key, array, helper, *table)
                && rows.chunks(layout.width()).all(has_true_helpers)
        }
    }
}

/// A row of a chunk's table, with the addresses that its group has.
fn shifted(array: Array, chunk: u32, row: &[Fr]) -> Vec<Fr> {
    let (mut row, shift) = (row.to_vec(), address_shift(array.place(chunk).group().into()));
    row[array.layout().addresses()].iter_mut().for_each(|address| *address += shift);
    row
}

/// Whether the wires and the key's columns in the answer to the table step are the true ones. The
/// sum-check has tied the helpers to them. Outside group 0, no commitment binds the key's columns.
pub(crate) fn has_true_columns(query: &Query, answer: &Answer, truth: &mut Chunk) -> bool {
    let (Query::Table { r, .. }, Answer::Table(rows)) = (query, answer) else { return false };
    if r.len() == usize::from(truth.place().log_lanes()) {
        return truth.answer(query, None) == *answer;
    }
    let (width, own) = (truth.layout().width(), truth.layout().helpers().start);
    let true_rows = truth.without_helpers(r).rows(rows.len() / width);
    rows.chunks(width).zip(true_rows.chunks(width)).all(|(row, truth)| row[..own] == truth[..own])
}
