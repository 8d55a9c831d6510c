//! Crafted shards of any relation, with any derivation, several witnesses and either scheme.

use std::sync::Arc;

use ark_ff::{AdditiveGroup, BigInteger, Field};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPoolBuilder, prelude::*};
use shardproof_digest::Digest;
use shardproof_prover::commitment::stride;
use shardproof_prover::fixture::drawn::{Drawn, Rows, edge};
use shardproof_prover::{
    Answer, Basis, Chunk, Place, Query, Refusal, Scheme, Shard, Stack, Stage, replay,
};
use shardproof_relation::mix;
use shardproof_verifier::{Fr, GateChallenges, Wiring, eq};

use super::crafted::{basis, derivation, extreme_variables, in_full, queries, words};

/// Steps that divide for the output of some enabled gates, as the rows were made. Now and then one
/// is for another row or cell, or does not divide. Also returns the position that each writes.
fn steps(drawn: &Drawn, rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<u32>) {
    let (share, wildness) =
        (*[0.0, 0.3, 1.0].choose(rng).unwrap(), *[0.0, 0.0, 0.1].choose(rng).unwrap());
    let (mut methods, mut steps, mut written) = (Vec::new(), Vec::new(), Vec::new());
    for (row, fixed) in drawn.fixed.iter().enumerate() {
        for (gate, &output) in drawn.outputs.iter().enumerate().take(4) {
            if fixed[drawn.selectors.start + gate] == Fr::ZERO || !rng.random_bool(share) {
                continue;
            }
            let mut wild = |usual, bound| {
                if rng.random_bool(wildness) { rng.random_range(0..bound) } else { usual }
            };
            let (row, cell, direct) =
                (wild(row, drawn.cells.len()), wild(output, drawn.cells[0].len()), wild(0, 2));
            steps.push((row as u32, methods.len()));
            methods.push([direct, gate, cell].map(|number| number as u64));
            written.push(drawn.cells[row][cell]);
        }
    }
    (derivation(&Vec::from_iter(methods.iter().map(|it| &it[..])), steps), written)
}

pub fn shard_and_slices(place: Place, rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<Vec<u8>>) {
    let (rows, witnesses) =
        (rng.random_range(1..=1u32 << place.log_chunk), *[1, 2, 3, 9].choose(rng).unwrap());
    let drawn = Drawn::new(rng, rows as usize, witnesses, Rows::Hostile);
    let (count, (steps, written)) = (drawn.values[0].len() as u32, steps(&drawn, rng));
    let kinds = if drawn.relation.columns().fixed == 0 { 1 } else { rows };
    let shard = [
        [*b"SPshard3", place.first_row().to_le_bytes()].concat(),
        words(&[0, 0, 0, kinds, count, rows]),
        drawn.relation.to_bytes(),
        drawn.fixed.concat().iter().flat_map(|held| held.0.to_bytes_le()).collect(),
        extreme_variables(count, rng),
        words(&Vec::from_iter((0..rows).map(|row| row % kinds))),
        words(&drawn.cells.concat()),
        steps,
        derivation(&[], Vec::new()),
    ];
    let is_listed =
        |fixed: &&Vec<Fr>| fixed.get(drawn.selectors.end).is_some_and(|on| *on != Fr::ZERO);
    let slice = |values: &Vec<Fr>| {
        let given = (1..count).filter(|at| !written.contains(at)).map(|at| values[at as usize]);
        let counts = drawn.fixed.iter().filter(is_listed).map(|_| edge(rng));
        let mut slice =
            [b"SPslice1".to_vec(), in_full(&Vec::from_iter(given.chain(counts)))].concat();
        if rng.random_bool(0.03) {
            slice.extend([words(&[1]), in_full(&[edge(rng)])].concat());
        }
        slice
    };
    (shard.concat(), drawn.values.iter().map(slice).collect())
}

/// A chunk that keeps its state must give the same answers, and each must survive its encoding.
pub fn ask_again(
    chunk: &mut Chunk,
    basis: &Basis,
    queries: &[Query],
    answers: &[Answer],
    seed: u64,
) {
    for (query, answer) in queries.iter().zip(answers) {
        assert!(chunk.answer(query, Some(basis)) == *answer, "seed {seed}: {query:?}");
        let decoded = Answer::from_bytes(chunk.place(), chunk.layout(), query, &answer.to_bytes());
        assert!(decoded.as_ref() == Ok(answer), "seed {seed}: {query:?}");
    }
}

fn answers(seed: u64) -> Vec<Answer> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (log_chunk, scheme) = (rng.random_range(1..6), *Scheme::ALL.choose(rng).unwrap());
    let log_rows = log_chunk + *[0, 1, 2, 15].choose(rng).unwrap();
    let place = Place {
        log_rows,
        log_chunk,
        chunk: rng.random_range(0..1 << (log_rows - log_chunk)),
        stack: None,
    };
    let log_points =
        if scheme == Scheme::Pst { log_chunk } else { log_chunk.max(stride(log_rows)) };
    let ((shard, slices), basis) = (shard_and_slices(place, rng), basis(log_points, rng));
    let (slices, mut queries) =
        (Vec::from_iter(slices.iter().map(Vec::as_slice)), queries(place, rng));
    for query in &mut queries {
        if let (Query::Open { stage, .. }, Scheme::Powers) = (query, scheme) {
            *stage = if rng.random() { Stage::Fold } else { Stage::Divide { xi: edge(rng) } };
        }
    }
    let afresh = |query| replay(scheme, place, &shard, &slices, Some(&basis), query);
    let answers: Vec<_> = queries.par_iter().map(afresh).collect();
    ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        let chunk =
            Shard::from_bytes(&shard).and_then(|it| Chunk::new(place, Arc::new(it), &slices));
        let mut chunk = match chunk {
            Ok(chunk) => chunk,
            Err(refusal) => {
                return assert!(answers.iter().all(|it| *it == Answer::Refusal(refusal)));
            }
        };
        let basis = Basis::from_bytes(scheme, place, &basis).unwrap();
        ask_again(&mut chunk, &basis, &queries, &answers, seed);
    });
    answers
}

/// The digest is the same on every kernel. A change to it is a change of the worker protocol.
#[test]
fn any_relation_gets_the_same_answers_with_any_history_and_threads() {
    let answers: Vec<_> = (0..400).flat_map(answers).collect();
    let refusal = |answer: &Answer| if let Answer::Refusal(it) = answer { Some(*it) } else { None };
    let refusals: Vec<_> = answers.iter().filter_map(refusal).collect();
    assert!(2 * refusals.len() < answers.len(), "{} of {}", refusals.len(), answers.len());
    assert!(
        refusals.contains(&Refusal::MalformedShard) && refusals.contains(&Refusal::MalformedSlice)
    );
    assert!(refusals.iter().any(|it| matches!(it, Refusal::Unsatisfied { .. })));
    assert_eq!(
        Digest::of(&answers.iter().flat_map(Answer::to_bytes).collect::<Vec<_>>()).to_string(),
        "4ab2718bfb6eabee5ed38cb54a5f1a7d765f81f1b25b3d5351bad029806e9cca"
    );
}

/// Lanes are derived in vectors and summed as monomials. The same witnesses side by side are neither,
/// so their table gives what the lanes' answers must be.
#[test]
fn lanes_of_any_relation_agree_with_the_same_witnesses_side_by_side() {
    let (mut answered, mut refused) = (0, 0);
    for seed in 0..1500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let place = Place { log_rows: 3, log_chunk: 3, chunk: 0, stack: None };
        let stack = Some(Stack { log_slots: 3, log_lanes: 3, log_groups: 0, ranges: 1 });
        let (shard, slices) = shard_and_slices(place, rng);
        let Ok(shard) = Shard::from_bytes(&shard).map(Arc::new) else { continue };
        let slices = Vec::from_iter(slices.iter().cycle().take(8));
        let load = |place| Chunk::new(place, shard.clone(), &slices);
        let (mut lanes, mut wide) = match load(Place { stack, ..place }) {
            Err(Refusal::MalformedShard) => continue,
            Err(refusal) => {
                assert_eq!(load(place).err(), Some(refusal), "seed {seed}");
                refused += 1;
                continue;
            }
            Ok(lanes) => (lanes, load(place).unwrap()),
        };
        let wiring = Wiring { beta: Fr::from(3).pow([999]), gamma: 5.into(), delta: 7.into() };
        let Answer::Table(rows) = wide.answer(&Query::Table { wiring, r: vec![] }, None) else {
            continue;
        };
        let (layout, relation) = (wide.layout(), shard.relation());
        let gates = GateChallenges { theta: edge(rng), y: (0..6).map(|_| edge(rng)).collect() };
        let (rho, side) = (edge(rng), relation.degree_in_cells() as u64 + 1);
        let bits = |number: usize| [0, 1, 2].map(|bit| Fr::from(number >> bit & 1 == 1));
        let term = |x: u64, last: u64, (number, row): (usize, &[Fr])| {
            let weight = |lane| eq(&[rho, x.into(), last.into()], &bits(lane));
            let cell =
                |j: usize| (0..8).map(|lane| weight(lane) * row[layout.cells(lane)][j]).sum();
            let values =
                relation.evaluate(row, &Vec::from_iter((0..layout.cells(0).len()).map(cell)));
            let mixed =
                mix(relation.gates().iter().map(|it| values[it.polynomial]), gates.theta, Fr::from);
            eq(&gates.y[2..], &[last.into()]) * eq(&gates.y[3..], &bits(number)) * mixed
        };
        let sum = |x| {
            rows.chunks(layout.width())
                .enumerate()
                .map(|row| term(x, 0, row) + term(x, 1, row))
                .sum()
        };
        let expected = Answer::Grid((0..side).map(sum).collect());
        let query = Query::Lanes { delta: wiring.delta, gates, rho: vec![rho], width: 1 };
        assert!(lanes.answer(&query, None) == expected, "seed {seed}");
        answered += 1;
    }
    assert!(answered > 30 && refused > 10, "{answered} answered, and {refused} refused");
}
