//! contracts/Rollup.sol.

use alloy_sol_types::{SolCall, SolError, SolValue, sol};
use revm::primitives::{Address, U256};
use shardproof_conformance::circuits::{instance, transition};
use shardproof_conformance::{Case, vectors};
use shardproof_verifier::Fr;

use crate::chain::{Chain, PLENTY};
use crate::{GAS_BUDGET, deploy_verifiers, solc};

sol! {
    function post(uint256 batch, uint256 newRoot, bytes proof);
    function stateRoot() returns (uint256);
    error OutOfOrder(uint256 nextBatch);
    error InvalidProof();
}

fn root(case: &Case, which: usize) -> U256 {
    U256::from_be_bytes(case.public[which])
}

/// A rollup that starts where `first` does.
fn deploy(chain: &mut Chain, first: &Case) -> Address {
    let verifier = deploy_verifiers(chain, &[&first.key])[0];
    let source = include_str!("../../../../contracts/Rollup.sol").to_owned();
    let code = solc::compile("Rollup", &[source]).concat();
    chain.deploy([code, (verifier, root(first, 0)).abi_encode_params()].concat())
}

#[test]
fn batches_are_accepted_only_in_order_and_from_the_last_root() {
    let mut state = Fr::from(1);
    let [first, second, third] = [(); 3].map(|()| {
        let batch = instance(&transition(state));
        state = batch.public[1];
        batch.prove("batch")
    });

    let mut chain = Chain::new();
    let rollup = deploy(&mut chain, &first);

    let mut post = |batch: u64, new_root, case: &Case| {
        let proof = case.proof.clone().into();
        let call = postCall { batch: U256::from(batch), newRoot: new_root, proof };
        let result = chain.send(rollup, call.abi_encode(), PLENTY);
        if result.is_success() { Ok(()) } else { Err(result.into_output().unwrap().to_vec()) }
    };
    let out_of_order = |next: u64| Err(OutOfOrder { nextBatch: U256::from(next) }.abi_encode());
    let invalid = Err(InvalidProof {}.abi_encode());

    assert_eq!(post(1, root(&second, 1), &second), out_of_order(0), "too early");
    assert_eq!(post(0, root(&second, 1), &second), invalid, "from another root");
    assert_eq!(post(0, root(&second, 1), &first), invalid, "to another root");
    assert_eq!(post(0, root(&first, 1), &first), Ok(()));
    assert_eq!(post(0, root(&first, 1), &first), out_of_order(1), "twice");
    assert_eq!(post(1, root(&first, 1), &first), invalid, "twice, renumbered");
    assert_eq!(post(1, root(&third, 1), &third), invalid, "leaving one out");
    assert_eq!(post(1, root(&second, 1), &second), Ok(()));
    assert_eq!(post(2, root(&third, 1), &third), Ok(()));

    let result = chain.send(rollup, stateRootCall {}.abi_encode(), PLENTY);
    assert_eq!(stateRootCall::abi_decode_returns(result.output().unwrap()), Ok(root(&third, 1)));
}

#[test]
fn a_batch_of_2_to_the_25_gates_is_posted_within_the_gas_budget() {
    let (mut chain, case) = (Chain::new(), vectors::read("padded-2-25"));
    let rollup = deploy(&mut chain, &case);
    let call = postCall { batch: U256::ZERO, newRoot: root(&case, 1), proof: case.proof.into() };
    let result = chain.send(rollup, call.abi_encode(), PLENTY);
    println!("posting: {} gas", result.tx_gas_used());
    assert!(result.is_success() && result.tx_gas_used() <= GAS_BUDGET);
}
