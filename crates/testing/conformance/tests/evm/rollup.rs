//! contracts/Rollup.sol.

use alloy_sol_types::{SolCall, SolError, SolValue, sol};
use revm::primitives::{Address, U256};
use shardproof_conformance::circuits::{instance, transition};
use shardproof_conformance::{Case, vectors};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::Fr;

use crate::chain::{Chain, PLENTY};
use crate::{GAS_BUDGET, deploy_verifiers, solc};

sol! {
    function post(uint256 batch, uint256 newRoot, bytes proof);
    function postSteps(uint256 batch, uint256[] newRoots, bytes proof);
    function postAll(uint256 first, uint256[][] newRoots, bytes[] proofs);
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
    let source = include_str!("../../../../../contracts/Rollup.sol").to_owned();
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

/// A true proof of transitions from each of these states.
fn steps(from: &[Fr]) -> Case {
    let alone = |&state| {
        let (circuit, witness) = transition(state);
        Fixture::new(&circuit, &witness, 4)
    };
    let batch = from.iter().map(alone).reduce(Fixture::followed_by).unwrap();
    let (proof, _) = batch.attempt(batch.few_barriers(), |_, _, _| {});
    Case::new("steps", &batch.key.verifying, &batch.public, &proof)
}

#[test]
fn a_batch_of_several_witnesses_is_accepted_only_if_their_roots_chain() {
    let next = |state: &Fr| Some(transition(*state).1.public(2).unwrap()[1]);
    let states: Vec<_> = std::iter::successors(Some(Fr::from(1)), next).take(4).collect();
    let [chained, gapped, swapped, last] = [&[0, 1, 2][..], &[0, 2], &[0, 2, 1], &[3]]
        .map(|from| steps(&from.iter().map(|&at| states[at]).collect::<Vec<_>>()));

    let mut chain = Chain::new();
    let rollup = deploy(&mut chain, &chained);
    let mut post = |batch: u64, case: &Case, steps: usize| {
        let new_roots = (0..steps).map(|step| root(case, 2 * step + 1)).collect();
        let (batch, proof) = (U256::from(batch), case.proof.clone().into());
        let call = postStepsCall { batch, newRoots: new_roots, proof };
        chain.send(rollup, call.abi_encode(), PLENTY).into_output().unwrap().to_vec()
    };
    let (accepted, invalid) = (Vec::<u8>::new(), InvalidProof {}.abi_encode());

    assert_eq!(post(0, &gapped, 2), invalid, "a step left out");
    assert_eq!(post(0, &swapped, 3), invalid, "steps in another order");
    assert_eq!(post(0, &chained, 2), invalid, "only the first steps");
    assert_eq!(post(0, &chained, 0), invalid, "no steps");
    assert_eq!(post(0, &chained, 3), accepted);
    assert_eq!(post(1, &last, 1), accepted, "from the last step's root");
}

#[test]
fn a_backlog_is_taken_whole_or_not_at_all_and_may_overlap_what_is_in() {
    let next = |state: &Fr| Some(transition(*state).1.public(2).unwrap()[1]);
    let states = std::iter::successors(Some(Fr::from(1)), next).take(3);
    let cases: Vec<_> = states.map(|state| steps(&[state])).collect();

    let mut chain = Chain::new();
    let rollup = deploy(&mut chain, &cases[0]);
    let mut post = |first: u64, roots: &[usize], proofs: &[usize]| {
        let call = postAllCall {
            first: U256::from(first),
            newRoots: roots.iter().map(|&at| vec![root(&cases[at], 1)]).collect(),
            proofs: proofs.iter().map(|&at| cases[at].proof.clone().into()).collect(),
        };
        let said = chain.send(rollup, call.abi_encode(), PLENTY).into_output().unwrap().to_vec();
        let state = chain.send(rollup, stateRootCall {}.abi_encode(), PLENTY);
        (said, stateRootCall::abi_decode_returns(state.output().unwrap()).unwrap())
    };
    let refused = |why: Vec<u8>| (why, root(&cases[0], 0));
    let (invalid, at) = (InvalidProof {}.abi_encode(), |last| (vec![], root(&cases[last], 1)));

    let too_early = OutOfOrder { nextBatch: U256::ZERO }.abi_encode();
    assert_eq!(post(1, &[1], &[1]), refused(too_early));
    assert_eq!(post(0, &[0, 2], &[0, 2]), refused(invalid.clone()), "one left out");
    assert_eq!(post(0, &[0, 1], &[0, 0]), refused(invalid.clone()), "the last is false");
    assert_eq!(post(0, &[0, 1], &[0]), refused(invalid), "a root with no proof");
    assert_eq!(post(0, &[0, 1], &[0, 1]), at(1));
    assert_eq!(post(0, &[2, 2], &[0, 0]), at(1), "what is in already changes nothing");
    assert_eq!(post(1, &[1, 2], &[1, 2]), at(2));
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
