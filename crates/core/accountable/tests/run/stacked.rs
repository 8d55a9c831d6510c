//! What blame must do otherwise when witnesses are stacked.

use shardproof_circuit::generate::Kind;
use shardproof_prover::{Answer, Schedule, fixture::Fixture};
use shardproof_verifier::Fr;

use crate::bench::{Bench, HONEST, Says, address};
use crate::drawn_lies::truth;

/// The first chunk of the second group.
const LATER: u32 = 3;
const SKIPPER: u8 = 1;

/// Two groups of two lanes, in three ranges.
fn stack() -> (Fixture, Bench) {
    let cut = Fixture::generated_stack(Kind::Random, 22, 4, 2, 3).with_lanes(1, 1);
    let plan = cut.plan(Schedule(vec![1]));
    (cut.clone(), Bench::of(cut, plan))
}

/// From the third attempt up to `spoiled`, a new key gives false openings. That hides one table with
/// false selectors, under which the gate keeps its value.
fn hide_false_selectors(cut: &Fixture, bench: &mut Bench, spoiled: u32) {
    let last = bench.barriers() - 1;
    let end = bench.drive(|turn, request| {
        let mut answer = truth(cut, turn.chunk, &request.query);
        let worker = match &mut answer {
            Answer::Table(rows) if (turn.attempt, turn.chunk) == (3, LATER) => {
                let first_wire = rows[11];
                rows[0] += Fr::from(1);
                rows[4] -= first_wire;
                SKIPPER
            }
            // These change the challenges, so that the third attempt asks for every table anew.
            Answer::Grid(values) if turn.attempt < 3 && turn.chunk == turn.attempt => {
                values[2] += Fr::from(1);
                10 + turn.attempt as u8
            }
            _ if (3..=spoiled).contains(&turn.attempt)
                && turn.barrier == last
                && turn.chunk != LATER =>
            {
                answer = truth(cut, LATER, &request.query);
                10 + turn.attempt as u8
            }
            _ => HONEST,
        };
        let is_out = turn.by(worker, Says::Truth).0 != worker;
        let (worker, answer) = if is_out {
            (HONEST, truth(cut, turn.chunk, &request.query))
        } else {
            (worker, answer)
        };
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!(end, Ok(()));
}

#[test]
fn false_selectors_behind_false_openings_do_not_break_the_bound_on_attempts() {
    let cut = Fixture::generated_stack(Kind::Random, 22, 8, 3, 3).with_lanes(1, 1);
    let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1])));
    let bound = bench.barriers() as u32 + 2;
    hide_false_selectors(&cut, &mut bench, bound - 1);
    assert_eq!(bench.journal().attempt(), bound);
    bench.audit(true);
    assert!(
        bench.convicts.contains(&address(SKIPPER)) && !bench.convicts.contains(&address(HONEST))
    );
}

#[test]
fn a_convicts_opening_takes_the_helper_of_its_chunk_with_it() {
    let (cut, mut bench) = stack();
    let (helper, last) = (bench.assignment.plan.helper_barrier(), bench.barriers() - 1);
    let end = bench.drive(|turn, request| {
        let is_liar = (turn.attempt, turn.barrier) == (1, last);
        let chunk = if is_liar { turn.chunk.max(1) } else { turn.chunk };
        Some((u8::from(is_liar), truth(&cut, chunk, &request.query).to_bytes().into()))
    });
    assert_eq!((end, bench.rewinds()), (Ok(()), vec![helper]));
    assert!((1..6).all(|chunk| bench.asked.contains(&(2, helper, chunk))), "{:?}", bench.asked);
    assert_eq!(bench.convicts, [address(1)].into());
}

#[test]
fn no_proof_vouches_for_a_later_groups_answers_in_a_failed_attempt() {
    let (cut, mut bench) = stack();
    let end = bench.drive(|turn, request| {
        let is_liar = (turn.attempt, turn.chunk, request.query.name()) == (1, 0, "rounds");
        let answer = truth(&cut, turn.chunk + u32::from(is_liar), &request.query);
        Some((u8::from(is_liar), answer.to_bytes().into()))
    });
    let journal = bench.journal();
    let unvouched = journal.lines(true).into_iter().filter(|it| it.unvouched.is_some());
    let chunks = std::collections::BTreeSet::from_iter(unvouched.map(|it| it.chunk));
    assert_eq!((end, chunks), (Ok(()), (LATER..6).collect()));
}
