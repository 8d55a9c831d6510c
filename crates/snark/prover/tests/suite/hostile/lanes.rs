//! Crafted requests for chunks of a key with several slots.

use std::collections::BTreeSet;
use std::sync::Arc;

use ark_ff::{AdditiveGroup, BigInteger, Field};
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use shardproof_circuit::R1csLayout;
use shardproof_digest::Digest;
use shardproof_prover::commitment::stride;
use shardproof_prover::fixture::drawn::edge;
use shardproof_prover::{
    Answer, Basis, Chunk, Place, Query, Refusal, Scheme, Shard, Stack, Stage, replay,
};
use shardproof_verifier::{Fr, GateChallenges, Wiring};

use super::any_relation::{ask_again, shard_and_slices};
use super::crafted::{basis, derivation, extreme_variables, in_full, words};

/// One row of zeros. Its relation has the gate `fixed·cell`, and squares the cell so many times more
/// in nodes that no gate uses.
fn shard_with_unused_squares(count: u16) -> Vec<u8> {
    let numbers = |all: &[u16]| Vec::from_iter(all.iter().flat_map(|it| it.to_be_bytes()));
    let squares = Vec::from_iter((1..=count).flat_map(|last| [5, last, last]));
    let parts = [
        [*b"SPshard3", [0; 8]].concat(),
        words(&[0, 0, 0, 1, 1, 1]),
        numbers(&[&[1, 1, 0, 3 + count, 1, 0, 2, 0], &squares[..], &[5, 0, 1]].concat()),
        [numbers(&[1, 1]), b"g".to_vec(), numbers(&[2 + count, 0])].concat(),
        vec![0; 32 + 8 + 4 + 4],
        derivation(&[], Vec::new()).repeat(2),
    ];
    parts.concat()
}

/// Multiplied out, the last of 40 squares is a monomial of 2^40 factors.
#[test]
fn a_node_of_huge_degree_that_no_gate_uses_gets_no_lanes() {
    let stack = Some(Stack { log_slots: 1, log_lanes: 1, log_groups: 0, ranges: 1 });
    let place = Place { log_rows: 1, log_chunk: 1, chunk: 0, stack };
    let gates = GateChallenges { theta: Fr::ONE, y: vec![Fr::ONE; 2] };
    let query = Query::Lanes { delta: Fr::ONE, gates, rho: vec![], width: 1 };
    let answer = |squares| {
        let shard = shard_with_unused_squares(squares);
        replay(Scheme::Powers, place, &shard, &[&b"SPslice1"[..]; 2], None, &query)
    };
    assert_eq!(answer(3), Answer::Grid(vec![Fr::ZERO; 2]));
    for squares in [4, 40, 5000] {
        assert_eq!(answer(squares), Answer::Refusal(Refusal::MalformedShard));
    }
}

/// A few quintic rows, each with a direct step for its main gate. Variables repeat within a row and
/// are written twice, slopes are not always units, and a step may leave out a power that counts.
fn shard_with_doubtful_steps(rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<Vec<u8>>) {
    let (relation, rows, count) = (R1csLayout::Quintic.relation(), rng.random_range(1..4), 12);
    let (columns, gates) = (relation.columns(), relation.gates());
    let degrees = relation.polynomials().degrees_in_cells();
    let main = (0..gates.len()).max_by_key(|&at| degrees[gates[at].polynomial]).unwrap() as u64;
    let fixed = |at| {
        let share = if at % columns.fixed < columns.cells() { 0.9 } else { 0.1 };
        let value = *[1, 1, -1, -1, 2].choose(rng).unwrap() * i32::from(rng.random_bool(share));
        Fr::from(value).0.to_bytes_le()
    };
    let fixed = Vec::from_iter((0..rows * columns.fixed).flat_map(fixed));
    let drawn = Vec::from_iter((0..rows * columns.cells()).map(|_| rng.random_range(0..count)));
    let used = Vec::from_iter(BTreeSet::from_iter(drawn.iter().copied().chain([0])));
    let cells = Vec::from_iter(drawn.iter().map(|it| used.binary_search(it).unwrap() as u32));
    let solved = Vec::from_iter((0..rows).map(|_| rng.random_range(0..columns.cells())));
    let methods = Vec::from_iter(solved.iter().map(|&cell| [1, main, cell as u64]));
    let shard = [
        [*b"SPshard3", [0; 8]].concat(),
        words(&[0, 0, 0, rows as u32, used.len() as u32, rows as u32]),
        relation.to_bytes(),
        fixed,
        extreme_variables(used.len() as u32, rng),
        words(&Vec::from_iter(0..rows as u32)),
        words(&cells),
        derivation(&Vec::from_iter(methods.iter().map(|it| &it[..])), (0..).zip(0..rows).collect()),
        derivation(&[], Vec::new()),
    ];
    let written =
        Vec::from_iter(cells.chunks(columns.cells()).zip(solved).map(|(row, at)| row[at]));
    let given = (1..used.len() as u32).filter(|at| !written.contains(at)).count();
    let slice = |_| {
        let values = Vec::from_iter((0..given).map(|_| edge(rng)));
        [b"SPslice1".to_vec(), in_full(&values)].concat()
    };
    (shard.concat(), (0..8).map(slice).collect())
}

/// Lanes skip the check of a gate that a step has solved. Witnesses side by side check every gate.
#[test]
fn lanes_refuse_every_gate_that_a_step_leaves_broken() {
    let place = Place { log_rows: 3, log_chunk: 3, chunk: 0, stack: None };
    let stack = Some(Stack { log_slots: 3, log_lanes: 3, log_groups: 0, ranges: 1 });
    let (mut taken, mut broken) = (0, 0);
    for seed in 0..3000 {
        let (shard, slices) = shard_with_doubtful_steps(&mut ChaCha8Rng::seed_from_u64(seed));
        let Ok(shard) = Shard::from_bytes(&shard).map(Arc::new) else { continue };
        let refusal = |place| Chunk::new(place, shard.clone(), &slices).err();
        let expected = refusal(place);
        assert_eq!(refusal(Place { stack, ..place }), expected, "seed {seed}");
        taken += usize::from(expected.is_none());
        broken += usize::from(matches!(expected, Some(Refusal::Unsatisfied { .. })));
    }
    assert!(taken > 100 && broken > 100, "{taken} taken, and {broken} broken");
}

fn place(rng: &mut ChaCha8Rng) -> Place {
    let (log_chunk, log_lanes) = (rng.random_range(1..5), rng.random_range(0..=6));
    let (log_rows, log_groups) = (log_chunk + rng.random_range(0..8), rng.random_range(0..3));
    let (log_slots, ranges) =
        (log_lanes + log_groups + 1, rng.random_range(1..=1 << (log_rows - log_chunk)));
    let stack = Some(Stack { log_slots, log_lanes, log_groups, ranges });
    let chunk = rng.random_range(0..ranges << log_groups);
    Some(Place { log_rows, log_chunk, chunk, stack })
        .filter(Place::exists)
        .unwrap_or_else(|| place(rng))
}

/// Queries of every step in no order, which share challenges so that caches are tempted.
fn queries(place: Place, rng: &mut ChaCha8Rng) -> Vec<Query> {
    let (lanes, rows) = (usize::from(place.log_lanes()), usize::from(place.log_chunk));
    let later = usize::from(place.log_rows + place.stack.unwrap().log_groups);
    let mut point = |length| (0..length).map(|_| edge(rng)).collect::<Vec<_>>();
    let (trunk, z, y) = (point(lanes + rows), point(later), point(lanes + later));
    let [beta, gamma, delta, theta, alpha, lambda, xi] = [(); 7].map(|()| edge(rng));
    let (wiring, gates) = (Wiring { beta, gamma, delta }, GateChallenges { theta, y });
    let mut all = vec![Query::Wires];
    for _ in 0..3 {
        let (mut r, width) = (trunk.clone(), rng.random_range(1..=3));
        if rng.random() {
            r[rng.random_range(0..lanes + rows)] = edge(rng);
        }
        let (rho, start) = (
            r[..rng.random_range(0..=lanes / 2)].to_vec(),
            r[..lanes + rng.random_range(0..rows)].to_vec(),
        );
        let own = Some(gates.clone()).filter(|_| lanes > 0);
        all.extend([
            Query::Lanes { delta, gates: gates.clone(), rho, width },
            Query::Helper { wiring, rho: r[..lanes].to_vec() },
            Query::Rounds { wiring, alpha, z: z.clone(), r: start.clone(), width, gates: own },
            Query::Table { wiring, r: start },
            Query::Open { wiring, r: r.clone(), lambda, stage: Stage::Fold },
            Query::Open { wiring, r, lambda, stage: Stage::Divide { xi } },
        ]);
    }
    all.shuffle(rng);
    all
}

fn answers(seed: u64, one_thread: &ThreadPool) -> Vec<Answer> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let place @ Place { log_rows, log_chunk, stack, .. } = place(rng);
    let (shard, slices) = shard_and_slices(place, rng);
    let count = 64.min(rng.random_range(1..=3) << place.log_lanes());
    let slices = Vec::from_iter((0..count).map(|_| &slices.choose(rng).unwrap()[..]));
    let chunk = Shard::from_bytes(&shard).and_then(|it| Chunk::new(place, Arc::new(it), &slices));
    let mut chunk = match chunk {
        Ok(chunk) => chunk,
        Err(refusal) => return vec![Answer::Refusal(refusal)],
    };
    let log_block = log_chunk.max(stride(log_rows + stack.unwrap().log_slots));
    let (bytes, queries) = (basis(log_block + place.log_lanes(), rng), queries(place, rng));
    let afresh = |query| replay(Scheme::Powers, place, &shard, &slices, Some(&bytes), query);
    let answers: Vec<_> = queries.par_iter().map(afresh).collect();
    one_thread.install(|| {
        let basis = Basis::from_bytes(Scheme::Powers, place.of_basis(), &bytes).unwrap();
        ask_again(&mut chunk, &basis, &queries, &answers, seed);
    });
    answers
}

/// The digest is the same on every kernel. A change to it is a change of the worker protocol.
#[test]
fn any_stacked_place_gets_the_same_answers_with_any_history_and_threads() {
    let one_thread = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let answers = Vec::from_iter((0..500).flat_map(|seed| answers(seed, &one_thread)));
    let shares = answers.iter().filter(|it| !matches!(it, Answer::Refusal(_))).count();
    assert!(shares > 500, "{shares} of {}", answers.len());
    assert_eq!(
        Digest::of(&Vec::from_iter(answers.iter().flat_map(Answer::to_bytes))).to_string(),
        "dcd71412951d9f7a5c751ca26f56eda952f4d2e41c732da7b78ab045caa41772"
    );
}
