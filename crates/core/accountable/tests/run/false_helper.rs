//! A lie that passes every cheap check.
//!
//! A chunk's sum of `h` is not in the transcript. So whoever can foresee `α` and `z`, by holding or
//! knowing every chunk, can commit to a false helper and then claim the sum that its rounds will have.

use ark_ec::{AffineRepr, CurveGroup};
use shardproof_circuit::generate::Kind;
use shardproof_prover::{Answer, Chunk, Plan, Progress, Query, Schedule, fixture::Fixture};
use shardproof_verifier::{Argument, Fr, G1Affine, eq};

use crate::bench::{Bench, HONEST, address};

const COLUMNS: usize = 15;
const HELPER: usize = COLUMNS - 1;

/// The true answer of a lone chunk whose helper is one too large on every row. The quotients of an
/// opening do not see a constant, and the helper's sum is left to the caller.
fn shifted(fixture: &Fixture, chunk: &mut Chunk, query: &Query) -> Answer {
    let one = Fr::from(1);
    match (query, chunk.answer(query, Some(&fixture.basis(0)))) {
        (_, Answer::Helper { commitments, sums }) => Answer::Helper {
            commitments: vec![(commitments[0] + G1Affine::generator()).into_affine()],
            sums,
        },
        (_, Answer::Table(mut rows)) => {
            rows.chunks_mut(COLUMNS).for_each(|row| row[HELPER] += one);
            Answer::Table(rows)
        }
        // The one round leaves one variable.
        (&Query::Rounds { wiring, alpha, ref z, .. }, _) => {
            let argument = Argument {
                relation: &fixture.key.verifying.relation,
                layout: fixture.layout(),
                wiring,
                alpha,
            };
            let (mut constraints, mut helper) = (Vec::new(), Vec::new());
            for x in (0..5).map(Fr::from) {
                let table = Query::Table { wiring, r: vec![x] };
                let Answer::Table(rows) = shifted(fixture, chunk, &table) else { unreachable!() };
                let h: Fr = rows.chunks(COLUMNS).map(|row| row[HELPER]).sum();
                let term = |(row, y)| argument.summand(row, eq(&z[1..], &[Fr::from(y)]));
                constraints
                    .push(rows.chunks(COLUMNS).zip(0..).map(term).sum::<Fr>() - alpha * alpha * h);
                helper.push(h);
            }
            Answer::Grid([&constraints, &helper[..2]].concat())
        }
        (_, truth) => truth,
    }
}

/// The sum from which the shifted chunk's round follows, given the query that comes next.
fn fitting_sum(fixture: &Fixture, next: &Query) -> Fr {
    let (Query::Rounds { alpha, z, .. }, Answer::Grid(grid)) =
        (next, shifted(fixture, &mut fixture.chunk(0), next))
    else {
        unreachable!("a round follows the helper")
    };
    (grid[0] + z[0] * (grid[1] - grid[0])) / (alpha * alpha) + grid[5] + grid[6]
}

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
        let mut answer = shifted(&fixture, &mut chunk, &request.query);
        if let Progress::Next(next) = combiner.absorb(std::slice::from_ref(&answer)) {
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
