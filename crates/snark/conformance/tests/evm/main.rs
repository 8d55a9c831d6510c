//! The suite, against the Solidity verifier on an EVM; the registry; and the example rollups.

mod adapters;
mod batch;
mod chain;
mod committed_rollup;
mod cost;
mod drawn;
mod full_size;
mod large;
mod r1cs;
mod registry;
mod rollup;
mod solc;
mod stacked;
mod tangled;
mod via_ir;

use alloy_sol_types::{SolCall, sol};
use revm::primitives::{Address, U256};
use shardproof_conformance::{Case, circuits, forged, tampered, vectors};
use shardproof_verifier::opening::OpeningKey;
use shardproof_verifier::{VerifyingKey, solidity_verifier};

use crate::chain::{Chain, PLENTY};

const GAS_BUDGET: u64 = 1_500_000;
/// Below about this, a transaction with a small proof is not even admitted.
const CALLDATA_FLOOR: u64 = 130_000;
const POWERS_GAS_BUDGET: u64 = 470_000;
const SEVERAL_WITNESSES_GAS_BUDGET: u64 = 800_000;

sol! {
    function verify(bytes proof, uint256[] publicInputs) returns (bool);
}

fn deploy_verifiers(chain: &mut Chain, keys: &[&VerifyingKey]) -> Vec<Address> {
    let sources: Vec<_> = keys.iter().copied().map(solidity_verifier).collect();
    solc::compile_all(&sources).iter().map(|codes| large::deploy(chain, codes)).collect()
}

fn calldata(case: &Case) -> Vec<u8> {
    let inputs = case.public.iter().copied().map(U256::from_be_bytes).collect();
    verifyCall { proof: case.proof.clone().into(), publicInputs: inputs }.abi_encode()
}

/// Each case must get the answer `expected`, not a revert. Returns the gas that each used.
fn check(cases: &[Case], expected: bool) -> Vec<u64> {
    let mut chain = Chain::new();
    let groups: Vec<_> = cases.chunk_by(|a, b| a.key == b.key).collect();
    let keys: Vec<_> = groups.iter().map(|group| &group[0].key).collect();
    let mut gas = Vec::new();
    for (verifier, group) in deploy_verifiers(&mut chain, &keys).into_iter().zip(groups) {
        for case in group {
            let result = chain.send(verifier, calldata(case), PLENTY);
            assert!(result.is_success(), "{}: {result:?}", case.name);
            let answer = verifyCall::abi_decode_returns(result.output().unwrap());
            assert_eq!(answer, Ok(expected), "{}", case.name);
            gas.push(result.tx_gas_used());
        }
    }
    gas
}

/// The whole transaction, calldata included. `--nocapture` shows each vector's figure.
#[test]
fn honest_proofs_of_up_to_2_to_the_25_gates_are_accepted_within_the_gas_budget() {
    let cases = vectors::all();
    assert!(cases.iter().any(|case| case.key.log_rows == 25));
    for (case, gas) in cases.iter().zip(check(&cases, true)) {
        println!("{}: {gas} gas", case.name);
        let budget = match case.key.opening {
            OpeningKey::Pst(_) => GAS_BUDGET,
            OpeningKey::Powers(_) if case.public.len() <= case.key.public_inputs => {
                POWERS_GAS_BUDGET
            }
            OpeningKey::Powers(_) => SEVERAL_WITNESSES_GAS_BUDGET,
        };
        assert!(gas <= budget);
    }
}

/// The builder lays out relations of its own, which no vector has.
#[test]
fn a_circuit_with_range_checks_is_verified() {
    let mut builder = shardproof_circuit::Builder::new();
    let mut range = shardproof_circuit::gadgets::Range::new(&mut builder, 3);
    let input = builder.public_input(300.into());
    range.check(&mut builder, input, 10);
    check(&[circuits::instance(&builder.finish().unwrap()).prove("range")], true);
}

#[test]
fn any_change_to_a_proof_or_its_inputs_is_rejected() {
    check(&circuits::valid().iter().flat_map(tampered::fields).collect::<Vec<_>>(), false);
}

#[test]
fn any_change_to_a_key_is_rejected() {
    check(&circuits::valid().iter().flat_map(tampered::keys).collect::<Vec<_>>(), false);
}

#[test]
fn forgeries_are_rejected() {
    check(&forged::all().into_iter().map(|(case, _)| case).collect::<Vec<_>>(), false);
}

#[test]
fn malformed_bytes_are_rejected() {
    let malformed = circuits::valid().into_iter().flat_map(|valid| tampered::malformed(&valid));
    check(&malformed.map(|(case, _)| case).collect::<Vec<_>>(), false);
}

/// Or a caller could make a valid proof look false, by choosing the gas.
#[test]
fn running_out_of_gas_gives_no_answer() {
    let split = large::prove("split", large::dense(14, 14));
    for case in ["transition", "powers-transition"].map(vectors::read).into_iter().chain([split]) {
        let mut chain = Chain::new();
        let verifier = deploy_verifiers(&mut chain, &[&case.key])[0];
        let needed = chain.send(verifier, calldata(&case), PLENTY).tx_gas_used();
        let floor = CALLDATA_FLOOR.max(21_000 + 40 * calldata(&case).len() as u64);
        for gas in (floor..needed).step_by(1000) {
            assert!(!chain.send(verifier, calldata(&case), gas).is_success(), "{gas}");
        }
    }
}
