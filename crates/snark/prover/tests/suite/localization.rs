//! Localization names exactly the chunks at fault.

use ark_ec::{AffineRepr, CurveGroup};
use shardproof_circuit::generate::Kind;
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Answer, Check, Query, Schedule, Step};
use shardproof_verifier::{Fr, G1Affine, verify};

use crate::reference::Reference;
use crate::sample::Sample;

fn sample() -> Sample {
    Sample::new(100, 4)
}

fn schedules() -> [Schedule; 3] {
    [Schedule::single(4), Schedule(vec![1, 2]), Schedule(vec![])]
}

/// Moves the first value of an answer.
fn shift(answer: &mut Answer, by: i64) {
    let by = Fr::from(by);
    let moved = |point: &mut G1Affine| *point = (G1Affine::generator() * by + *point).into_affine();
    match answer {
        Answer::Wires(points) | Answer::Helper { commitments: points, .. } => moved(&mut points[0]),
        Answer::Opening(share) => moved(&mut share.points[0]),
        Answer::Grid(values) => values[0] += by,
        Answer::Table(rows) => rows[0] += by,
        Answer::Refusal(refusal) => panic!("{refusal}"),
    }
}

/// Whether the proof verifies, and what localization finds.
pub fn run(
    cut: &Fixture,
    schedule: &Schedule,
    tamper: impl Fn(u32, &Query, &mut Answer) + Sync,
) -> (bool, Vec<(u32, Check)>) {
    let (proof, history) = cut.attempt(schedule.clone(), tamper);
    (verify(&cut.key.verifying, &cut.public, &proof).is_ok(), cut.localize(history))
}

fn steps(schedule: &Schedule) -> impl Iterator<Item = Step> {
    let rounds = (!schedule.0.is_empty()).then_some(Step::Rounds);
    [Step::Wires, Step::Helper, Step::Table, Step::Open].into_iter().chain(rounds)
}

fn check_for(step: Step) -> Check {
    if step == Step::Rounds { Check::SumCheck } else { Check::Opening }
}

#[test]
fn honest_chunks_pass_even_when_the_statement_is_false() {
    let mut cut = sample().cut(4);
    for schedule in schedules() {
        assert_eq!(run(&cut, &schedule, |_, _, _| ()), (true, vec![]));
    }
    cut.public[0] += Fr::from(1);
    assert_eq!(run(&cut, &schedules()[1], |_, _, _| ()), (false, vec![]));
}

#[test]
fn a_lie_at_each_barrier_names_its_chunk() {
    let cut = sample().cut(4);
    for schedule in schedules() {
        let (_, honest) = cut.attempt(schedule.clone(), |_, _, _| ());
        for (barrier, (lied_to, _)) in honest.iter().enumerate() {
            let liar = (barrier as u32 + 3) % 7;
            let found = run(&cut, &schedule, |chunk, query, answer| {
                if chunk == liar && query == lied_to {
                    shift(answer, 1);
                }
            });
            assert_eq!(found, (false, vec![(liar, check_for(lied_to.step()))]), "{schedule:?}");
        }
    }
}

#[test]
fn every_value_of_a_grid_is_checked() {
    let (cut, schedule) = (sample().cut(4), Schedule(vec![2]));
    for index in 0..29 {
        let found = run(&cut, &schedule, |chunk, _, answer| {
            if let (2, Answer::Grid(values)) = (chunk, answer) {
                values[index] += Fr::from(1);
            }
        });
        assert_eq!(found, (false, vec![(2, Check::SumCheck)]), "value {index}");
    }
}

#[test]
fn one_pass_finds_liars_at_different_steps() {
    let lies = [Step::Open, Step::Rounds, Step::Wires, Step::Table, Step::Helper];
    let found = run(&sample().cut(4), &schedules()[1], |chunk, query, answer| {
        if lies.get(chunk as usize) == Some(&query.step()) {
            shift(answer, 7);
        }
    });
    assert_eq!(found, (false, (0..).zip(lies.map(check_for)).collect()));
}

#[test]
fn errors_that_cancel_are_found_when_a_third_liar_spoils_the_proof() {
    let (cut, schedule) = (sample().cut(4), &schedules()[1]);
    // Tables are laid side by side and not added, so their errors cannot cancel.
    for step in steps(schedule).filter(|step| *step != Step::Table) {
        let lie = |spoiler: Option<u32>| {
            run(&cut, schedule, |chunk, query, answer| match chunk {
                1 if query.step() == step => shift(answer, 5),
                4 if query.step() == step => shift(answer, -5),
                _ if Some(chunk) == spoiler && query.step() == Step::Open => shift(answer, 1),
                _ => {}
            })
        };
        assert!(lie(None).0, "the errors at {step} cancel");
        let expected = vec![(1, check_for(step)), (4, check_for(step)), (6, Check::Opening)];
        assert_eq!(lie(Some(6)), (false, expected));
    }
}

#[test]
fn false_openings_that_cancel_within_a_group_are_found_among_many_chunks() {
    let (cut, liars) = (Sample::new(300, 4).cut(2), [0, 1, 9, 10, 73, 74]);
    let found = run(&cut, &Schedule(vec![1]), |chunk, query, answer| {
        if let (Some(at), Step::Open) = (liars.iter().position(|liar| *liar == chunk), query.step())
        {
            shift(answer, [5, -5][at % 2]);
        }
    });
    assert_eq!(found, (true, liars.map(|liar| (liar, Check::Opening)).into()));
}

#[test]
fn a_flawless_run_on_another_witness_fails_the_evaluation() {
    let [cut, other] = [0, 1].map(|batch| Fixture::generated(Kind::Random, 128, batch, 4));
    for schedule in schedules() {
        let found = run(&cut, &schedule, |chunk, query, answer| {
            if chunk == 3 || chunk == 5 {
                *answer = other.chunk(chunk).answer(query, Some(&other.basis(chunk)));
            }
        });
        assert_eq!(found, (false, vec![(3, Check::Evaluation), (5, Check::Evaluation)]));
    }
}

#[test]
fn a_consistent_run_with_no_helper_column_is_found() {
    let cut = sample().cut(4);
    let mut lazy = Reference::new(&sample(), cut.key.place(2), &cut.bases[2]);
    lazy.skipped = Some(lazy.layout.helpers().start);
    for schedule in schedules() {
        let found = run(&cut, &schedule, |chunk, query, answer| {
            if chunk == 2 {
                *answer = lazy.answer(query);
            }
        });
        assert_eq!(found, (false, vec![(2, Check::SumCheck)]));
    }
}
