//! Whatever the bytes, a request has one answer or one specified refusal.

mod any_relation;
mod crafted;
mod lanes;

use std::sync::Arc;

use ark_ff::Field;
use rand::{RngExt, SeedableRng, seq::IndexedMutRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardproof_circuit::{Circuit, Gate, Witness};
use shardproof_digest::Digest;
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{Answer, Chunk, Place, Query, Refusal, Scheme, Shard, Stage, replay};
use shardproof_verifier::{Fr, Wiring};

use crate::chunk_function::queries;
use crate::sample::Sample;

const WIRING: Wiring =
    Wiring { beta: ark_ff::MontFp!("1234567"), gamma: ark_ff::MontFp!("89"), delta: Fr::ONE };

pub fn mutate(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    // Headers are short, and so are hit on purpose.
    let reach = if rng.random_bool(0.3) { bytes.len().min(40) } else { bytes.len() };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..6) {
        0 => bytes.truncate(at),
        1 => bytes.push(rng.random()),
        2 => bytes[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
        3 => bytes[at..].iter_mut().take(64).for_each(|byte| *byte = 0),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

/// A digest of the answers of chunk 1, each with one input damaged.
fn answers_to_damage(cut: &Fixture, count: u64) -> String {
    let place = cut.key.place(1);
    let answers = (0..count).into_par_iter().filter_map(|seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let query = queries(place, 1, rng)[0].to_bytes();
        let mut inputs: Vec<_> =
            cut.inputs(1).into_iter().map(|(_, bytes)| bytes.to_vec()).chain([query]).collect();
        let victim = inputs.choose_mut(rng).unwrap();
        *victim = mutate(victim, rng);
        let [shard, basis, slices @ .., query] = &inputs[..] else { unreachable!() };
        let mut layout = cut.layout();
        if let Ok(decoded) = Shard::from_bytes(shard) {
            assert_eq!(decoded.to_bytes(), *shard);
            layout = decoded.relation().layout(slices.len()).unwrap();
        }
        let slices: Vec<_> = slices.iter().map(Vec::as_slice).collect();
        let decoded = Query::from_bytes(query).ok()?;
        assert_eq!(decoded.to_bytes(), *query);
        let answer = replay(Scheme::Pst, place, shard, &slices, Some(basis), &decoded);
        assert_eq!(
            Answer::from_bytes(place, layout, &decoded, &answer.to_bytes()).as_ref(),
            Ok(&answer)
        );
        let damaged = mutate(&answer.to_bytes(), rng);
        for bytes in [&answer.to_bytes(), &damaged] {
            let parsed = Answer::from_bytes(place, layout, &decoded, bytes);
            let is_share = !matches!(parsed, Err(_) | Ok(Answer::Refusal(_)));
            assert_eq!(Answer::is_share(place, layout, &decoded, bytes), is_share);
        }
        if let Ok(other) = Answer::from_bytes(place, layout, &decoded, &damaged) {
            assert_eq!(other.to_bytes(), damaged);
        }
        Some(answer.to_bytes())
    });
    Digest::of(&answers.collect::<Vec<_>>().concat()).to_string()
}

/// The digests are the same on every kernel. A change to one is a change of the worker protocol.
#[test]
fn damaged_inputs_get_the_same_answers_everywhere() {
    let [plain, custom] = [Sample::new(60, 2).cut(4), custom::cut(12, 3, 3)]
        .map(|cut| answers_to_damage(&cut, 20_000));
    assert_eq!(
        [plain, custom],
        [
            "f49373c61695a8664849b3480f76de7c840b540d08d907994f9688c9725c2577",
            "d8e4ebc2665dcab9f7af3d9129769a1a885d35b9c7116a8f1e686aa541548cc6"
        ]
    );
}

/// Four gates `x_i·x_i = 1`, in two chunks.
fn ones() -> Fixture {
    let gate = |x| Gate { selectors: [0, 0, 0, 1, -1].map(Fr::from), cells: [x, x, 0] };
    let circuit = Circuit::from_gates(0, 5, (1..5).map(gate)).unwrap();
    Fixture::new(&circuit, &Witness::from_values(&[Fr::ONE; 4]), 1)
}

#[test]
fn refusals_come_in_the_specified_order() {
    let cut = ones();
    let (place, shard, slice, basis) =
        (cut.key.place(1), &cut.shards[1], &cut.slices[1], &cut.bases[1]);
    let nowhere = Place { chunk: 2, ..place };
    let unsatisfied = [&slice[..8], &[0b0001]].concat();
    let zero = Wiring { beta: -Fr::ONE, gamma: Fr::from(0), delta: Fr::ONE };
    let open = |length| Query::Open {
        wiring: zero,
        r: vec![Fr::ONE; length],
        lambda: Fr::ONE,
        stage: Stage::Quotients,
    };
    for (place, shard, slice, basis, query, refusal) in [
        (nowhere, &[][..], &[][..], &[][..], open(2), Refusal::MalformedShard),
        (nowhere, shard, &[], &[], open(2), Refusal::MalformedQuery),
        (cut.key.place(0), shard, &[], &[], open(2), Refusal::MalformedShard),
        (
            Place { log_chunk: 0, chunk: 2, ..place },
            shard,
            &[],
            &[],
            open(2),
            Refusal::MalformedShard,
        ),
        (place, shard, &[], &[], open(2), Refusal::MalformedSlice),
        (place, shard, &unsatisfied, &[], open(2), Refusal::Unsatisfied { witness: 0, row: 3 }),
        (place, shard, slice, &[], open(2), Refusal::MalformedBasis),
        (place, shard, slice, &basis[..64], open(2), Refusal::MalformedBasis),
        (place, shard, slice, &[1; 128], open(2), Refusal::MalformedBasis),
        (place, shard, slice, basis, open(2), Refusal::MalformedQuery),
        (place, shard, slice, basis, open(1), Refusal::ZeroDenominator),
    ] {
        assert_eq!(
            replay(Scheme::Pst, place, shard, &[slice], Some(basis), &query),
            Answer::Refusal(refusal)
        );
    }
}

#[test]
fn a_huge_place_costs_only_what_its_shard_holds() {
    let cut = ones();
    let shard = Arc::new(Shard::from_bytes(&cut.shards[0]).unwrap());
    let place = Place { log_rows: 32, log_chunk: 32, chunk: 0, stack: None };
    let mut chunk = Chunk::new(place, shard, &cut.slices_of(0)).unwrap();
    let point = |length| vec![Fr::from(5); length];
    let rounds = |width| Query::Rounds {
        wiring: WIRING,
        alpha: Fr::ONE,
        z: point(32),
        r: point(0),
        width,
        gates: None,
    };
    let table = |length| Query::Table { wiring: WIRING, r: point(length) };
    assert!(matches!(chunk.answer(&rounds(4), None), Answer::Grid(_)));
    assert!(
        matches!(chunk.answer(&table(24), None), Answer::Table(rows) if rows.len() == 256 * 15)
    );
    for query in [rounds(0), rounds(5), table(23), table(33)] {
        assert_eq!(chunk.answer(&query, None), Answer::Refusal(Refusal::MalformedQuery));
    }
}
