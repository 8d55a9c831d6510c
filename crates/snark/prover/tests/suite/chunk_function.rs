//! The chunk function against its reference, on queries in any order with any challenges.

use std::process::Command;

use ark_ff::AdditiveGroup;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardproof_circuit::Circuit;
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Answer, Place, Query, Refusal, Stage};
use shardproof_verifier::{Fr, Relation, Wiring};

use crate::reference::Reference;
use crate::sample::{Sample, scalar};

/// Queries that fit `place`. Challenges are often 0, 1 or -1, and a query often goes on from the
/// point of the one before, so that whatever a chunk has kept is both used and misled.
pub fn queries(place: Place, count: usize, rng: &mut ChaCha8Rng) -> Vec<Query> {
    let variables = usize::from(place.log_chunk);
    let mut wiring = Wiring { beta: scalar(rng), gamma: scalar(rng), delta: Fr::from(5) };
    let mut point: Vec<Fr> = (0..variables).map(|_| scalar(rng)).collect();
    let mut query = |_| {
        match rng.random_range(0..12) {
            0 => wiring.beta = scalar(rng),
            1 => wiring.gamma = scalar(rng),
            4 => wiring.delta = scalar(rng),
            2 | 3 if variables > 0 => point[rng.random_range(0..variables)] = scalar(rng),
            _ => {}
        }
        let (bound, challenge) = (rng.random_range(0..=variables), scalar(rng));
        match rng.random_range(0..10) {
            0 => Query::Wires,
            1 => Query::Helper { wiring, rho: vec![] },
            2 => {
                Query::Open { wiring, r: point.clone(), lambda: challenge, stage: Stage::Quotients }
            }
            3..9 if bound < variables => Query::Rounds {
                wiring,
                alpha: challenge,
                z: (0..place.log_rows).map(|_| scalar(rng)).collect(),
                r: point[..bound].to_vec(),
                width: rng.random_range(1..=(variables - bound).min(4)) as u8,
                gates: None,
            },
            _ => {
                Query::Table { wiring, r: point[..bound.max(variables.saturating_sub(8))].to_vec() }
            }
        }
    };
    (0..count).map(&mut query).collect()
}

fn agrees_with_the_reference(gates: usize, log_chunk: u8, count: usize) {
    let sample = Sample::new(gates, gates as u64);
    agrees(&sample.circuit(), std::slice::from_ref(&sample.values), &sample.cut(log_chunk), count);
}

/// A query that asks too much of this layout must be refused.
pub fn agrees(circuit: &Circuit, witnesses: &[Vec<Fr>], cut: &Fixture, count: usize) {
    (0..cut.shards.len() as u32).into_par_iter().for_each(|number| {
        let (place, basis, layout) = (cut.key.place(number), cut.basis(number), cut.layout());
        let reference = Reference::of(circuit, witnesses, place, &cut.bases[number as usize]);
        let mut chunk = cut.chunk(number);
        for query in queries(place, count, &mut ChaCha8Rng::seed_from_u64(number.into())) {
            let answer = chunk.answer(&query, query.has_msm().then_some(&basis));
            if !query.fits(place, layout) {
                assert!(
                    layout != Relation::plain().alone()
                        && answer == Answer::Refusal(Refusal::MalformedQuery)
                );
                continue;
            }
            assert_eq!(answer, reference.answer(&query), "{place:?} {query:?}");
            assert_eq!(Answer::from_bytes(place, layout, &query, &answer.to_bytes()), Ok(answer));
            assert_eq!(Query::from_bytes(&query.to_bytes()), Ok(query));
        }
    });
}

#[test]
fn small_chunks_agree_with_the_reference() {
    for (gates, log_chunk) in [(1, 0), (5, 0), (5, 1), (29, 3), (97, 5), (150, 6), (257, 7)] {
        agrees_with_the_reference(gates, log_chunk, 150);
    }
}

#[test]
fn chunks_that_are_shared_among_threads_agree_with_the_reference() {
    agrees_with_the_reference(13_001, 13, 30);
}

/// The kernel is chosen once for a process, so each of the others needs a process of its own.
#[test]
fn the_other_kernels_pass_the_same_tests() {
    for kernel in &shardproof_kernels::Kernel::available()[1..] {
        let output = Command::new(std::env::current_exe().unwrap())
            .args([
                "with_the_reference",
                "hostile::",
                "derivation::",
                "slicing::",
                "stacked::",
                "its_definition",
                "the_proof_has_not_changed",
            ])
            .env("SHARDPROOF_KERNEL", kernel.to_string())
            .output()
            .unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && !report.contains(" 0 passed"), "{kernel}: {report}");
    }
}

#[test]
fn only_the_denominator_of_a_used_cell_is_refused() {
    let sample = Sample::new(16, 1);
    let cut = sample.cut(4);
    let (mut chunk, basis, gamma) = (cut.chunk(0), cut.basis(0), Fr::from(987_654_321));
    let mut helper = |beta| {
        chunk.answer(
            &Query::Helper { wiring: Wiring { beta, gamma, delta: gamma }, rho: vec![] },
            Some(&basis),
        )
    };
    assert_eq!(helper(-sample.values[1] - gamma), Answer::Refusal(Refusal::ZeroDenominator));
    assert!(matches!(helper(Fr::ZERO), Answer::Helper { .. }));
}
