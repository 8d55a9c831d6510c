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

/// The gate keeps its value, so the chunk's sum-check holds.
pub fn falsify_selectors(rows: &mut [Fr]) {
    let first_wire = rows[11];
    rows[0] += Fr::from(1);
    rows[4] -= first_wire;
}

/// From the third attempt up to `spoiled`, a new key gives false openings. That hides one table with
/// false selectors.
fn hide_false_selectors(cut: &Fixture, bench: &mut Bench, spoiled: u32) {
    let last = bench.barriers() - 1;
    let end = bench.drive(|turn, request| {
        let mut answer = truth(cut, turn.chunk, &request.query);
        let worker = match &mut answer {
            Answer::Table(rows) if (turn.attempt, turn.chunk) == (3, LATER) => {
                falsify_selectors(rows);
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
fn each_attempt_that_false_openings_spoil_costs_a_key() {
    for log_lanes in [0, 1] {
        let cut = Fixture::generated_stack(Kind::Random, 22, 8, 3, 3).with_lanes(1, log_lanes);
        let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1])));
        let last = bench.barriers() - 1;
        let end = bench.drive(|turn, request| {
            let (worker, chunk) = match turn.barrier == last {
                true => (10 + turn.attempt as u8, u32::from(turn.chunk == 0)),
                false => (HONEST, turn.chunk),
            };
            Some((worker, truth(&cut, chunk, &request.query).to_bytes().into()))
        });
        assert_eq!((end, bench.rewinds().len()), (Ok(()), bench.convicts.len()));
        // Each failure settles one opening, until the last four are few enough to replay.
        assert_eq!(bench.convicts.len(), cut.array().chunks() as usize - 3);
        assert_eq!(bench.rewinds().last(), Some(&last), "{:?}", bench.rewinds());
        assert!(!bench.convicts.contains(&address(HONEST)));
    }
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

/// The first group's liar is found by its opening, which leaves nothing true to compare with.
#[test]
fn colluders_who_give_one_range_the_same_false_selectors_in_every_group_are_all_convicted() {
    let cut = Fixture::generated_stack(Kind::Random, 22, 6, 3, 3).with_lanes(1, 1);
    let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1])));
    let end = bench.drive(|turn, request| {
        let mut answer = truth(&cut, turn.chunk, &request.query);
        let worker = match (&mut answer, turn.attempt, request.place.range()) {
            (Answer::Table(rows), 1, 0) => {
                falsify_selectors(rows);
                1 + request.place.group() as u8
            }
            // This changes the challenges, so that none of those tables is used or asked for again.
            (Answer::Grid(values), 1, 1) if (turn.barrier, turn.chunk) == (1, 1) => {
                values[2] += Fr::from(1);
                4
            }
            _ => HONEST,
        };
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!((end, &bench.convicts), (Ok(()), &[1, 4].map(address).into()));
    bench.audit(true);
    assert_eq!(bench.convicts, [1, 2, 3, 4].map(address).into());
}
