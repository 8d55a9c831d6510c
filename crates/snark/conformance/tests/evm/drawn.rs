//! Forgeries for relations drawn at random, against both forms of the contract under both setups.

use alloy_sol_types::{SolCall, sol};
use ark_ff::Field;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use revm::primitives::{Address, U256};
use shardproof_conformance::Case;
use shardproof_conformance::reference::Instance;
use shardproof_prover::Scheme;
use shardproof_prover::fixture::drawn::{Drawn, Rows, edge};
use shardproof_verifier::{ContractForm, Fr, solidity_verifier_as, verify};

use crate::chain::{Chain, PLENTY};
use crate::large::{dense, deploy};
use crate::solc;

sol! {
    function verifyAll(bytes[] proofs, uint256[][] publicInputs) returns (bool);
}

fn accepts(chain: &mut Chain, verifier: Address, cases: &[&Case]) -> bool {
    let inputs = |case: &&Case| case.public.iter().copied().map(U256::from_be_bytes).collect();
    let call = verifyAllCall {
        proofs: cases.iter().map(|case| case.proof.clone().into()).collect(),
        publicInputs: cases.iter().map(inputs).collect(),
    };
    let result = chain.send(verifier, call.abi_encode(), PLENTY);
    verifyAllCall::abi_decode_returns(result.output().unwrap()).unwrap()
}

fn rust_accepts(case: &Case) -> bool {
    case.decode().is_ok_and(|(public, proof)| verify(&case.key, &public, &proof).is_ok())
}

/// Whether every gate holds on every row. A true statement needs more than that.
fn gates_hold(Instance { key, layout, rows, .. }: &Instance) -> bool {
    rows.iter().all(|row| {
        (0..layout.witnesses()).all(|witness| {
            let values = key.relation.evaluate(row, &row[layout.cells(witness)]);
            key.relation.gates().iter().all(|gate| values[gate.polynomial] == Fr::from(0))
        })
    })
}

/// Each forgery is proved as well as it can be. It is tried alone, and beside the honest proof.
fn attack(form: ContractForm, all: Vec<(Instance, Vec<Instance>)>) {
    let sources = all.iter().map(|(honest, _)| solidity_verifier_as(&honest.key, form));
    let (codes, mut refused) = (solc::compile_all(&Vec::from_iter(sources)), 0);
    for (number, (codes, (honest, forged))) in codes.iter().zip(all).enumerate() {
        let (chain, honest) = (&mut Chain::new(), honest.prove("honest"));
        let verifier = deploy(chain, codes);
        assert!(rust_accepts(&honest) && accepts(chain, verifier, &[&honest]), "{number}");
        for table in forged {
            let (may_hold, case) = (gates_hold(&table), table.prove("forged"));
            let holds = rust_accepts(&case);
            assert!(may_hold || !holds, "relation {number}: a broken gate passes");
            for cases in [&[&case][..], &[&honest, &case], &[&case, &honest]] {
                assert_eq!(accepts(chain, verifier, cases), holds, "relation {number}");
            }
            refused += usize::from(!holds);
        }
    }
    println!("{refused} forgeries refused");
    assert!(refused > 0);
}

#[test]
fn a_changed_cell_gets_the_same_answer_from_every_verifier() {
    let seeds = std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    let draw = |seed: u64| {
        let rng = &mut ChaCha8Rng::seed_from_u64(1000 + seed);
        let drawn = Drawn::new(rng, 3, 1 + seed as usize % 3, Rows::Sound);
        let (circuit, witnesses) = drawn.circuit(rng);
        let scheme = [Scheme::Pst, Scheme::Powers][seed as usize % 2];
        let honest = Instance::new(scheme, &circuit, &witnesses);
        let forge = |_| {
            let mut table = honest.clone();
            let (row, column) = (rng.random_range(0..3), rng.random_range(honest.layout.wires()));
            table.rows[row][column] += edge(rng);
            table
        };
        let forged = (0..8).map(forge).collect();
        (honest, forged)
    };
    for form in [ContractForm::Whole, ContractForm::Split] {
        attack(form, (0..seeds).map(draw).collect());
    }
}

#[test]
fn so_does_one_among_stacked_witnesses() {
    let seeds = std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    let draw = |seed: u64| {
        let rng = &mut ChaCha8Rng::seed_from_u64(2000 + seed);
        let (count, width, log_lanes) =
            (rng.random_range(1..=7), rng.random_range(1..=3), (seed % 3) as u8);
        let drawn = std::iter::repeat_with(|| Drawn::new(rng, 3, count, Rows::Sound))
            .find(|drawn| log_lanes == 0 || drawn.relation.allows_lanes());
        let (circuit, witnesses) = drawn.unwrap().circuit(rng);
        let honest = Instance::stacked(&circuit, &witnesses, 4, [width, log_lanes]);
        let forge = |_| {
            let mut table = honest.clone();
            let row = rng.random_range(0..table.rows.len());
            table.rows[row][rng.random_range(honest.layout.wires())] += edge(rng);
            table
        };
        let forged = (0..8).map(forge).collect();
        (honest, forged)
    };
    for form in [ContractForm::Whole, ContractForm::Split] {
        attack(form, (0..seeds).map(draw).collect());
    }
}

/// Its code takes several contracts. Each output is in one gate alone, and in a local cell.
#[test]
fn no_gate_is_lost_between_two_parts() {
    const SIZE: usize = 36;
    let (circuit, witness) = dense(SIZE, SIZE);
    let honest = Instance::new(Scheme::Pst, &circuit, &[witness]);
    let forge = |column: usize| {
        let mut table = honest.clone();
        table.rows[0][column] += Fr::ONE;
        assert!(!gates_hold(&table));
        table
    };
    let forged = honest.layout.cells(0).rev().take(SIZE).map(forge).collect();
    attack(ContractForm::Split, vec![(honest, forged)]);
}
