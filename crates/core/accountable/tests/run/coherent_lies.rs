//! Stacked runs in which a few keys hold many chunks, and tell lies that fit each other.

use std::collections::{BTreeMap, BTreeSet};

use ark_ec::CurveGroup;
use shardproof_accountable::Part;
use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_prover::{Answer, Query, Schedule, Stage, fixture::Fixture};
use shardproof_verifier::{Fr, column_weights, verify};

use crate::bench::{Bench, HONEST, Says, address};
use crate::drawn_lies::truth;
use crate::stacked::falsify_selectors;

const LIAR: u8 = 1;
const LOG_CHUNK: u8 = 3;

/// In three ranges.
fn stack(witnesses: u64, log_lanes: u8) -> Fixture {
    Fixture::generated_stack(Kind::Random, 22, witnesses, 3, LOG_CHUNK).with_lanes(1, log_lanes)
}

/// Adds `(ρ₀, ρ₀ − 1)` to the first helper, in the first row of two lanes, and opens it truly. That is
/// zero where the lanes are folded. The chunk must be of the first range.
fn add_hidden_terms(cut: &Fixture, chunk: u32, query: &Query, answer: &mut Answer) {
    let terms = |rho: Fr| [rho, rho - Fr::from(1)];
    let lanes = 1 << cut.array().stacking().log_lanes;
    match (query, answer) {
        (Query::Helper { rho, .. }, Answer::Helper { commitments, .. }) => {
            let mut column = vec![Fr::from(0); lanes << LOG_CHUNK];
            [column[0], column[1 << LOG_CHUNK]] = terms(rho[0]);
            commitments[0] = (commitments[0] + cut.basis(chunk).rows().msm(&column)).into_affine();
        }
        (Query::Open { r, lambda, stage: Stage::Divide { .. }, .. }, Answer::Opening(share)) => {
            let (layout, one) = (cut.layout(), Fr::from(1));
            let weight = column_weights(layout, *lambda, one, one)[layout.helpers().start];
            let of_lanes = share.scalars.len() / lanes;
            for (lane, term) in terms(r[0]).into_iter().enumerate() {
                share.scalars[lane * of_lanes] += weight * term;
            }
        }
        _ => {}
    }
}

/// It saves no work, and the proof is valid. So its bytes do not follow from the witnesses alone.
#[test]
fn a_worker_that_opens_its_own_hidden_terms_changes_the_proof_unnoticed() {
    let cut = stack(4, 1);
    let lie = |chunk, query: &Query, answer: &mut Answer| {
        if chunk == 0 {
            add_hidden_terms(&cut, chunk, query, answer)
        }
    };
    let (changed, _) = cut.attempt(Schedule(vec![1]), lie);
    assert!(verify(&cut.key.verifying, &cut.public, &changed).is_ok());
    assert!(changed != cut.attempt(Schedule(vec![1]), |_, _, _| ()).0);

    let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1])));
    let end = bench.drive(|turn, request| {
        let mut answer = truth(&cut, turn.chunk, &request.query);
        lie(turn.chunk, &request.query, &mut answer);
        Some((LIAR, answer.to_bytes().into()))
    });
    bench.audit(true);
    assert_eq!((end, bench.rewinds(), bench.convicts.len()), (Ok(()), vec![], 0));
    assert!(bench.journal().lines(true).iter().all(|line| line.part == Part::Used));
}

#[test]
fn hidden_terms_convict_their_signer_and_not_the_worker_whose_opening_they_spoil() {
    let cut = stack(4, 1);
    for chunk in [0, 3] {
        let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(vec![1])));
        let helper = bench.assignment.plan.helper_barrier();
        let end = bench.drive(|turn, request| {
            let mut answer = truth(&cut, turn.chunk, &request.query);
            let is_liar = (turn.attempt, turn.barrier, turn.chunk) == (1, helper, chunk);
            if is_liar {
                add_hidden_terms(&cut, chunk, &request.query, &mut answer);
            }
            Some((if is_liar { LIAR } else { HONEST }, answer.to_bytes().into()))
        });
        bench.audit(true);
        assert_eq!((end, bench.rewinds()), (Ok(()), vec![helper]));
        assert_eq!(bench.convicts, [address(LIAR)].into());
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    /// Flawless, with another witness in one lane of each group.
    OtherLane,
    HiddenTerms,
    FalseSelectors,
    /// One value, at this barrier.
    Slip(usize),
}

fn attack(seed: u64) {
    let mut draws = 0u64;
    let mut below = |bound: usize| {
        draws += 1;
        let Digest(bytes) = Digest::of([seed, draws].map(u64::to_le_bytes).as_flattened());
        u32::from_le_bytes(bytes.as_chunks().0[0]) as usize % bound
    };
    let (witnesses, log_lanes) = [(4, 1), (5, 1), (8, 1), (7, 2), (3, 1)][below(5)];
    let cut = stack(witnesses, log_lanes);
    let mut other = cut.clone();
    other.more_slices.iter_mut().step_by(2).for_each(|slices| *slices = cut.slices.clone());
    let schedule = [&[][..], &[1], &[2], &[1, 1, 1]][below(4)];
    let mut bench = Bench::of(cut.clone(), cut.plan(Schedule(schedule.into())));
    let barriers = bench.barriers();
    (bench.lifetime, bench.loses_bodies) = ([usize::MAX, 2, 3][below(3)], below(2) == 0);
    bench.trials_end_in_blame = below(2) == 0;

    // Each liar starts at its own attempt, and holds a chunk until it is convicted or hands it on.
    let habit = |draw| match draw % 6 {
        0 => Habit::OtherLane,
        1 => Habit::HiddenTerms,
        2 | 3 => Habit::FalseSelectors,
        4 => Habit::Slip(barriers - 1),
        _ => Habit::Slip(draw / 6 % barriers),
    };
    let liars = Vec::from_iter((0..2 + below(12)).map(|_| (habit(below(600)), below(6) as u32)));
    let (mut holders, mut lies) = (BTreeMap::new(), BTreeMap::new());
    let end = bench.drive(|turn, request| {
        let (chunk, query) = (turn.chunk, &request.query);
        let holder = holders.entry((turn.attempt, chunk)).or_insert_with(|| below(2 * liars.len()));
        if below(8) == 0 {
            *holder = below(2 * liars.len());
        }
        let worker = turn.by(LIAR + *holder as u8, Says::Truth).0;
        let habit = liars.get(*holder).filter(|it| worker != HONEST && it.1 <= turn.attempt);
        let honest = truth(&cut, chunk, query);
        let mut answer = honest.clone();
        match (habit.map(|it| it.0), &mut answer) {
            (Some(Habit::OtherLane), _) => answer = truth(&other, chunk, query),
            (Some(Habit::HiddenTerms), answer) if request.place.range() == 0 => {
                add_hidden_terms(&cut, chunk, query, answer)
            }
            (Some(Habit::FalseSelectors), Answer::Table(rows)) => falsify_selectors(rows),
            (Some(Habit::Slip(at)), answer) if at == turn.barrier => match answer {
                Answer::Helper { sums: values, .. }
                | Answer::Grid(values)
                | Answer::Table(values) => values[0] += Fr::from(1 + below(1 << 30) as u64),
                Answer::Opening(share) => share.scalars[0] += Fr::from(1 + below(1 << 30) as u64),
                _ => *answer = truth(&cut, chunk.saturating_sub(1), query),
            },
            _ => {}
        }
        if answer != honest {
            lies.insert((address(worker), request.digest()), habit.expect("it lied").0);
        }
        Some((worker, answer.to_bytes().into()))
    });
    assert_eq!(end, Ok(()), "seed {seed}");
    let journal = bench.journal();
    assert!(journal.attempt() as usize <= barriers + 2, "seed {seed} breaks the bound on attempts");
    bench.audit(true);
    let lied = BTreeSet::from_iter(lies.keys().map(|lie| lie.0));
    assert!(bench.convicts.is_subset(&lied), "seed {seed} frames a worker");
    for reply in journal.inquiries(&bench.assignment, true).covered {
        let habit = lies.get(&reply).filter(|&&habit| habit != Habit::HiddenTerms);
        assert!(habit.is_none() || bench.convicts.contains(&reply.0), "seed {seed}: {habit:?}");
    }
}

#[test]
fn liars_with_many_chunks_frame_nobody_and_are_all_named() {
    (0..std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap())).for_each(attack);
}
