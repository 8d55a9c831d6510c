//! Localization in a proof with groups and lanes.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use shardproof_circuit::{Circuit, Gate, Witness};
use shardproof_prover::fixture::{Fixture, check_chunk};
use shardproof_prover::{
    Answer, Check, Examination, Query, Schedule, check_chunks, diagnose, helper_sums_cancel,
    sums_fit,
};
use shardproof_verifier::{Fr, G1Affine, eq, interpolate};

use crate::localization::run;
use crate::stacked::stack;

/// Changes the first, the middle or the last value of an answer, for a `part` of 0, 1 or 2.
fn spoil(answer: &mut Answer, part: usize) {
    let moved = |point: &mut G1Affine| *point = (G1Affine::generator() + *point).into_affine();
    match answer {
        Answer::Opening(share) if part == 0 && !share.points.is_empty() => {
            moved(&mut share.points[0])
        }
        Answer::Wires(points) | Answer::Helper { commitments: points, .. } => {
            let at = (points.len() - 1) * part / 2;
            moved(&mut points[at]);
        }
        Answer::Opening(shardproof_prover::Share { scalars, .. })
        | Answer::Grid(scalars)
        | Answer::Table(scalars) => {
            let at = (scalars.len() - 1) * part / 2;
            scalars[at] += Fr::ONE;
        }
        Answer::Refusal(refusal) => panic!("{refusal}"),
    }
}

/// The last schedule has no rounds over rows, so a lie in the lanes shows only in the table.
#[test]
fn a_lie_at_each_barrier_names_exactly_its_chunks() {
    for (witnesses, lanes, widths) in
        [(3, [1, 0], vec![1, 2]), (11, [1, 3], vec![1, 2]), (11, [2, 1], vec![])]
    {
        let (cut, schedule) = (stack(witnesses, lanes, 5), Schedule(widths));
        let (_, honest) = cut.attempt(schedule.clone(), |_, _, _| ());
        for (number, (lied_to, part)) in
            (0..).zip(honest.iter().flat_map(|it| [0, 1, 2].map(|part| (&it.0, part))))
        {
            let liars = [number % 3, 3 + number % (cut.array().chunks() - 3)];
            let (verifies, found) = run(&cut, &schedule, |chunk, query, answer| {
                if liars.contains(&chunk) && query == lied_to {
                    spoil(answer, part);
                }
            });
            let found = Vec::from_iter(found.iter().map(|(chunk, _)| *chunk));
            assert_eq!((verifies, found), (false, liars.into()), "{lanes:?}, {}", lied_to.name());
        }
    }
}

/// The chunk answers everything as `other`'s does.
fn run_as(cut: &Fixture, liar: u32, other: &Fixture) -> (bool, Vec<(u32, Check)>) {
    run(cut, &Schedule(vec![1, 1]), |chunk, query, answer| {
        if chunk == liar {
            *answer = other.chunk(chunk).answer(query, Some(&cut.basis(chunk)));
        }
    })
}

#[test]
fn a_chunk_with_its_lanes_in_another_order_fails_only_its_evaluation() {
    let cut = stack(8, [1, 2], 5);
    let mut other = cut.clone();
    other.more_slices.swap(4, 5);
    assert_eq!(run_as(&cut, 4, &other), (false, vec![(4, Check::Evaluation)]));
}

/// Outside group 0, no commitment binds a chunk's selectors.
#[test]
fn a_later_group_that_skips_its_gates_fails_its_evaluation() {
    let cut = |on: i8, log_lanes| {
        let gate =
            |at| Gate { selectors: [0, 0, -on, on, 0].map(Fr::from), cells: [at, at, at + 1] };
        let circuit = Circuit::from_gates(1, 10, (1..9).map(gate)).unwrap();
        let witness = |x: u64| {
            Witness::from_values(&Vec::from_iter((0..9).map(|at| Fr::from(x).pow([1 << at]))))
        };
        Fixture::stacked(&circuit, &[2, 3, 4, 5].map(witness), 2, 2).with_lanes(1, log_lanes)
    };
    for log_lanes in [0, 1] {
        let (honest, lazy) = (cut(1, log_lanes), cut(0, log_lanes));
        assert_eq!(run_as(&honest, 1, &lazy), (false, vec![(1, Check::Opening)]));
        assert_eq!(run_as(&honest, 3, &lazy), (false, vec![(3, Check::Evaluation)]));

        // Both group 0 and the chunk's true inputs show it.
        let (_, history) = honest.attempt(Schedule(vec![1]), |chunk, query, answer| {
            if chunk == 3 {
                *answer = lazy.chunk(3).answer(query, Some(&honest.basis(3)));
            }
        });
        let own = Vec::from_iter(history.iter().map(|(query, answers)| (query, &answers[3])));
        assert!(!check_chunk(&honest.key, honest.array(), &own, &mut honest.chunk(3)));
        let first = diagnose(&honest.key, honest.array(), history).passes.remove(0);
        assert!(matches!(first[..], [(3, Examination::Replay(_)), (_, Examination::Test(_)), ..]));
    }
}

#[test]
fn honest_sums_fit_and_cancel_and_false_ones_do_not() {
    for (lanes, widths) in [([1, 0], vec![2]), ([1, 2], vec![2]), ([1, 2], vec![])] {
        let (cut, schedule) = (stack(11, lanes, 5), Schedule(widths));
        let (_, history) = cut.attempt(schedule.clone(), |_, _, _| ());
        let [(asked, helpers), (next, answers), ..] =
            &history[cut.plan(schedule).helper_barrier()..]
        else {
            panic!("the history is whole")
        };
        let verdicts = |helpers: &[Answer]| {
            let fit = |(helper, answer)| sums_fit(&cut.key, cut.array(), helper, (next, answer));
            [
                helpers.iter().zip(answers).all(fit),
                helper_sums_cancel(&cut.key, cut.array(), &cut.public, asked, helpers),
            ]
        };
        let mut changed = helpers.clone();
        let Answer::Helper { sums, .. } = &mut changed[4] else {
            panic!("it is the helpers' barrier")
        };
        sums[0] += Fr::ONE;
        assert_eq!([verdicts(helpers), verdicts(&changed)], [[true; 2], [false; 2]]);
    }
}

/// Whoever foresees `α` can move its helper's sum by just what its lie in the lanes left over. The
/// two would cancel if the terms of the summand were checked together.
#[test]
fn a_lie_in_the_lanes_cannot_hide_in_the_sum_of_a_helper() {
    let cut = stack(4, [1, 1], 5);
    let (_, history) = cut.attempt(Schedule(vec![1]), |_, _, _| ());
    let mut own = Vec::from_iter(history.iter().map(|(_, answers)| answers[4].clone()));
    let (
        Query::Rounds { alpha, r, gates: Some(gates), .. },
        [_, Answer::Grid(grid), Answer::Helper { sums, .. }, ..],
    ) = (&history[3].0, &mut own[..])
    else {
        panic!("one barrier of lanes comes before the helpers")
    };
    grid[2] += Fr::ONE;
    sums[0] -= eq(&gates.y, r) * interpolate(&[Fr::ZERO, Fr::ZERO, Fr::ONE], r[0]) / alpha.square();
    let own = history.iter().map(|(query, _)| query).zip(&own).collect();
    assert_eq!(check_chunks(&cut.key, cut.array(), &[(4, own)]), [Some(Check::SumCheck)]);
}

/// A run can end at any barrier, even between the two of its opening.
#[test]
fn only_a_whole_attempt_passes_the_checks() {
    let cut = stack(4, [1, 1], 5);
    let (_, history) = cut.attempt(Schedule(vec![1]), |_, _, _| ());
    for passed in 0..=history.len() {
        let own = history[..passed].iter().map(|(query, answers)| (query, &answers[4])).collect();
        let failed = (passed < history.len()).then_some(Check::Opening);
        assert_eq!(check_chunks(&cut.key, cut.array(), &[(4, own)]), [failed]);
    }
}
