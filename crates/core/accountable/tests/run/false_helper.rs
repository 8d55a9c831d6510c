//! A lie that passes every cheap check.

use std::sync::Arc;

use shardproof_accountable::{Computation, Part};
use shardproof_circuit::generate::Kind;
use shardproof_prover::fixture::false_helper::{self, fitting_sum, shifted};
use shardproof_prover::{AfterBarrier, Answer, Plan, Schedule, fixture::Fixture};
use shardproof_verifier::Fr;

use crate::bench::{Bench, HONEST, address};

#[test]
fn a_false_helper_with_a_sum_to_fit_is_convicted_and_repaired_in_one_pass() {
    let (fixture, schedule) = (Fixture::generated(Kind::Random, 4, 0, 2), Schedule(vec![1]));
    let plan = Plan::with_schedule(&fixture.key, 1, schedule.clone());
    let mut bench = Bench::of(fixture.clone(), plan);
    let mut combiner = fixture.combiner(schedule);
    // Each barrier of the first attempt has another signer.
    let end = bench.drive(|turn, request| {
        let mut chunk = fixture.chunk(0);
        if turn.is_repeat {
            return None;
        } else if turn.attempt > 1 {
            return Some((
                HONEST,
                chunk.answer(&request.query, Some(&fixture.basis(0))).to_bytes().into(),
            ));
        }
        let mut answer = shifted(&fixture, &request.query);
        if let AfterBarrier::Next(next) = combiner.absorb(std::slice::from_ref(&answer)) {
            if let Answer::Helper { sums, .. } = &mut answer {
                sums[0] = fitting_sum(&fixture, next.query());
            }
            combiner = next;
        }
        Some((1 + turn.barrier as u8, answer.to_bytes().into()))
    });
    let liars: Vec<_> =
        (0..9).filter(|barrier| bench.convicts.contains(&address(1 + barrier))).collect();
    assert_eq!((end, bench.rewinds(), liars), (Ok(()), vec![1], vec![1, 2, 3]));
}

/// Worker 2 commits to false wires in chunk 1, so the next attempt has other challenges, and nothing
/// of the first but its wires is asked again. Meanwhile worker 1 shifts its helper.
fn behind_false_wires() -> Bench {
    let (fixture, schedule) = (Fixture::generated(Kind::Random, 8, 0, 2), Schedule(vec![1]));
    let plan = Plan::with_schedule(&fixture.key, 1, schedule.clone());
    let mut bench = Bench::of(fixture.clone(), plan);
    let truth = |chunk, query: &_| fixture.chunk(chunk).answer(query, Some(&fixture.basis(chunk)));
    let answers = false_helper::behind_false_wires(&fixture, schedule);
    let end = bench.drive(|turn, request| match turn.attempt {
        1 => {
            let answer = &answers[turn.barrier].1[turn.chunk as usize];
            Some((1 + turn.chunk as u8, answer.to_bytes().into()))
        }
        _ => Some((HONEST, truth(turn.chunk, &request.query).to_bytes().into())),
    });
    assert_eq!((end, &bench.convicts), (Ok(()), &[address(2)].into()));
    bench
}

#[test]
fn a_false_helper_in_an_attempt_that_another_spoiled_is_left_to_the_audit() {
    let bench = behind_false_wires();
    let (journal, assignment) = (bench.journal(), Arc::new(bench.assignment.clone()));
    let mut lines = journal.lines(true);
    lines.retain(|line| line.worker == address(1) && line.part == Part::Redone);
    assert!(lines.len() == 4 && lines.iter().all(|it| it.is_consistent && it.unvouched.is_some()));

    let (request, reply) = (lines[0].request(&assignment, &[]), lines[0].unvouched);
    let sample = Computation::settle(assignment, request.unwrap(), vec![reply.unwrap().into()]);
    let inputs = bench.cut.inputs(0).into_iter().map(|(_, bytes)| bytes.to_vec().into());
    assert_eq!(sample.run(inputs.collect()).unwrap().lies[0].0.worker(), address(1));
}

#[test]
fn a_false_sum_convicts_though_the_proof_would_verify() {
    for schedule in [vec![], vec![1], vec![2]] {
        let fixture = Fixture::generated(Kind::Random, 16, 0, 2);
        let plan = Plan::with_schedule(&fixture.key, 1, Schedule(schedule));
        let mut bench = Bench::of(fixture.clone(), plan);
        let end = bench.drive(|turn, request| {
            let (mut chunk, basis) = (fixture.chunk(turn.chunk), fixture.basis(turn.chunk));
            let mut answer = chunk.answer(&request.query, Some(&basis));
            let lies = turn.attempt == 1 && turn.chunk < 2;
            // The two errors cancel, so adding up the sums would not show them.
            if let (true, Answer::Helper { sums, .. }) = (lies, &mut answer) {
                sums[0] += Fr::from([1, -1][turn.chunk as usize]);
            }
            Some((u8::from(lies), answer.to_bytes().into()))
        });
        assert_eq!((end, bench.convicts), (Ok(()), [address(1)].into()));
    }
}
