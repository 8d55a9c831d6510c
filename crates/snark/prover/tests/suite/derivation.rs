//! Values that workers solve for, in any order of rows, and those that must travel after all.

use ark_ff::{AdditiveGroup, Field};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Gate, Witness};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::fixture::drawn::{Drawn, Rows};
use shardproof_prover::{Carried, Chunk, Refusal, Shard, SliceError, slice_in_order};
use shardproof_verifier::{Fr, verify};

use crate::chunk_function::agrees;
use crate::slicing::shards;

/// A slice of no values.
const EMPTY: usize = 8;

fn gate(selectors: [i64; 5], cells: [u32; 3]) -> Gate {
    Gate { selectors: selectors.map(Fr::from), cells }
}

fn proved(gates: Vec<Gate>, values: &[Fr]) -> Fixture {
    let circuit = Circuit::from_gates(0, values.len() as u32 + 1, gates).unwrap();
    let cut = Fixture::new(&circuit, &Witness::from_values(values), 10);
    let (proof, _) = cut.attempt(cut.few_barriers(), |_, _, _| ());
    verify(&cut.key.verifying, &[], &proof).unwrap();
    cut
}

/// Several chains of `x ← 1/x + 3`, whose divisions can be done together.
#[test]
fn chains_of_divisions_need_only_their_starts_in_any_order_of_rows() {
    let (chains, mut gates) = (5, Vec::new());
    let mut values: Vec<Fr> =
        (1..=chains).map(|start| Fr::from(start).inverse().unwrap() / Fr::from(7)).collect();
    let mut ends = Vec::from_iter(1..=chains);
    for link in 0..300 {
        let (x, inverse) = (&mut ends[link % chains as usize], values.len() as u32 + 1);
        let value = values[*x as usize - 1].inverse().unwrap();
        values.extend([value, value + Fr::from(3)]);
        gates.extend([
            gate([0, 0, 0, 1, -1], [inverse, *x, 0]),
            gate([-1, 1, 0, 0, 3], [inverse + 1, inverse, 0]),
        ]);
        *x = inverse + 1;
    }
    gates.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    assert_eq!(proved(gates, &values).slices[0].len(), EMPTY + 2 + 32 * chains as usize);
}

/// `x·y = 0`, for the divisors `x = 0` and `x = 5`, and then `z = y + 1`.
fn with_a_free_quotient(x: u64, y: Fr) -> Fixture {
    let gates = vec![gate([0, 0, 0, 1, 0], [1, 2, 0]), gate([1, 0, -1, 0, 1], [2, 0, 3])];
    proved(gates, &[x.into(), y, y + Fr::ONE])
}

#[test]
fn a_value_travels_exactly_when_its_divisor_is_zero() {
    let free = with_a_free_quotient(0, Fr::from(77));
    let bound = with_a_free_quotient(5, Fr::ZERO);
    assert_eq!(free.slices[0][EMPTY..], [0, 1, 0, 0, 0, 2, 1, 77]);
    assert_eq!(bound.slices[0][EMPTY..], [2, 1, 5]);

    let load = |slices: &[&[u8]]| {
        let shard = Shard::from_bytes(&free.shards[0]).unwrap();
        Chunk::new(free.key.place(0), shard.into(), slices).map(drop)
    };
    let (free, bound) = (&free.slices[0], &bound.slices[0]);
    assert_eq!(load(&[free, bound, free]), Ok(()));
    let (without, needless) = (&free[..EMPTY + 1], [bound, &free[EMPTY + 1..]].concat());
    for slice in [without, &needless, &[bound, &[0; 4][..]].concat()] {
        assert_eq!(load(&[free, slice]), Err(Refusal::MalformedSlice));
    }
}

#[test]
fn each_lane_takes_its_own_exceptions_and_divides_by_its_own_slopes() {
    // x·y = x + x, and then z = y + 1.
    let gates = [gate([-2, 0, 0, 1, 0], [1, 2, 0]), gate([1, 0, -1, 0, 1], [2, 0, 3])];
    let circuit = Circuit::from_gates(3, 4, gates.into_iter().cycle().take(20)).unwrap();
    let witness = |at: u64| {
        let (x, y) = if at.is_multiple_of(3) { (0, 70 + at) } else { (at, 2) };
        Witness::from_values(&[x, y, y + 1].map(Fr::from))
    };
    let cut =
        Fixture::stacked(&circuit, &Vec::from_iter((0..32).map(witness)), 5, 5).with_lanes(1, 5);
    assert!(cut.slices[0].len() > cut.more_slices[1][0].len(), "the first has an exception");
    verify(&cut.key.verifying, &cut.public, &cut.attempt(cut.few_barriers(), |_, _, _| ()).0)
        .unwrap();
}

/// The reference takes the tenant's own values, so it also shows that each derived one is the same.
#[test]
fn any_relation_is_solved_to_the_tenants_values_and_a_wrong_one_is_never_repaired() {
    let mut caught = 0;
    for seed in 0..150 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (rows, count) = (rng.random_range(1..12), rng.random_range(1..4));
        let (circuit, witnesses) = Drawn::new(rng, rows, count, Rows::Sound).circuit(rng);
        let cut = Fixture::new(&circuit, &witnesses[0], rng.random_range(1..5))
            .with_witnesses(&witnesses);
        let values =
            |it: &Witness| [vec![Fr::ZERO], it.public(it.declared_len() - 1).unwrap()].concat();
        agrees(&circuit, &Vec::from_iter(witnesses.iter().map(values)), &cut, 4);

        let (shards, honest) = (shards(&cut), values(&witnesses[0]));
        for address in 1..honest.len().min(40) {
            let mut wrong = honest.clone();
            wrong[address] += Fr::ONE;
            let wrong = Witness::from_values(&wrong[1..]);
            let sliced = slice_in_order(&shards, &wrong, &mut Carried::default());
            let is_refused = matches!(sliced, Err(SliceError::Unsatisfied(_)));
            assert_eq!(is_refused, circuit.first_failure(&wrong).unwrap().is_some(), "seed {seed}");
            // If it holds too, it is another witness, and something of that must travel.
            assert!(is_refused || sliced.unwrap() != cut.slices, "seed {seed}, value {address}");
            caught += usize::from(is_refused);
        }
    }
    assert!(caught > 1000, "{caught}");
}
