//! contracts/Rollup.sol.

use alloy_sol_types::{SolCall, SolError, SolValue, sol};
use revm::primitives::{Address, U256};
use shardproof_conformance::circuits::transition;
use shardproof_conformance::{Case, vectors};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::Fr;

use crate::chain::{Chain, PLENTY};
use crate::{GAS_BUDGET, deploy_verifiers, solc};

sol! {
    function post(uint256 first, bytes[] proofs, uint256[][] publicInputs);
    function stateRoot() returns (uint256);
    error OutOfOrder(uint256 nextBatch);
    error WrongRoot(uint256 stateRoot);
    error InvalidProof();
    function allow(address poster, bool mayPost);
    function startAt(uint64 first);
    function owner() returns (address);
    error NotAllowed();
    function changeCircuit(address verifier, uint64 first);
    error SpansTwoCircuits(uint64 changeAt);
}

fn inputs(case: &Case) -> Vec<U256> {
    case.public.iter().map(|word| U256::from_be_bytes(*word)).collect()
}

/// The proofs of some cases, with the inputs of each.
fn call(first: u64, batches: &[(&Case, Vec<U256>)]) -> Vec<u8> {
    let pair = |(case, inputs): &(&Case, Vec<U256>)| (case.proof.clone().into(), inputs.clone());
    let (proofs, inputs) = batches.iter().map(pair).unzip();
    postCall { first: U256::from(first), proofs, publicInputs: inputs }.abi_encode()
}

fn honest(first: u64, cases: &[&Case]) -> Vec<u8> {
    call(first, &cases.iter().map(|&case| (case, inputs(case))).collect::<Vec<_>>())
}

struct Rollup {
    chain: Chain,
    address: Address,
}

impl Rollup {
    /// It starts where `first` does.
    fn deploy(first: &Case) -> Self {
        let mut chain = Chain::new();
        let verifier = deploy_verifiers(&mut chain, &[&first.key])[0];
        let source = include_str!("../../../../../contracts/Rollup.sol").to_owned();
        let code = solc::compile("Rollup", &[source]).concat();
        let arguments = (verifier, inputs(first)[0]).abi_encode_params();
        let address = chain.deploy([code, arguments].concat());
        Self { chain, address }
    }

    fn root(&mut self) -> U256 {
        let result = self.chain.send(self.address, stateRootCall {}.abi_encode(), PLENTY);
        stateRootCall::abi_decode_returns(result.output().unwrap()).unwrap()
    }

    /// The root after the call, or the error that it reverts with.
    fn send(&mut self, call: Vec<u8>) -> Result<U256, Vec<u8>> {
        let result = self.chain.send(self.address, call, PLENTY);
        if result.is_success() { Ok(self.root()) } else { Err(result.output().unwrap().to_vec()) }
    }
}

fn out_of_order(next: u64) -> Result<U256, Vec<u8>> {
    Err(OutOfOrder { nextBatch: U256::from(next) }.abi_encode())
}

fn wrong_root(expected: U256) -> Result<U256, Vec<u8>> {
    Err(WrongRoot { stateRoot: expected }.abi_encode())
}

fn invalid() -> Result<U256, Vec<u8>> {
    Err(InvalidProof {}.abi_encode())
}

/// The states that transitions pass through, and their roots as the contract has them.
fn states() -> (Vec<Fr>, Vec<U256>) {
    let next = |state: &Fr| Some(transition(*state).1.public(2).unwrap()[1]);
    let states: Vec<_> = std::iter::successors(Some(Fr::from(1)), next).take(5).collect();
    let roots = states.iter().map(|state| state.to_string().parse().unwrap()).collect();
    (states, roots)
}

/// A true proof of transitions from each of these states.
fn steps(from: &[usize]) -> Case {
    let alone = |&at: &usize| {
        let (circuit, witness) = transition(states().0[at]);
        Fixture::new(&circuit, &witness, 4)
    };
    let batch = from.iter().map(alone).reduce(Fixture::followed_by).unwrap();
    let (proof, _) = batch.attempt(batch.few_barriers(), |_, _, _| {});
    Case::new("steps", &batch.key.verifying, &batch.public, &proof)
}

#[test]
fn batches_are_accepted_only_in_order_and_from_the_last_root() {
    let ([first, second, third], roots) = ([0, 1, 2].map(|at| steps(&[at])), states().1);
    let mut rollup = Rollup::deploy(&first);
    let claim = |case, from: usize, to: usize| call(0, &[(case, vec![roots[from], roots[to]])]);

    assert_eq!(rollup.send(honest(1, &[&second])), out_of_order(0), "too early");
    assert_eq!(rollup.send(honest(0, &[&second])), wrong_root(roots[0]));
    assert_eq!(rollup.send(claim(&second, 0, 2)), invalid(), "from another root");
    assert_eq!(rollup.send(claim(&first, 0, 2)), invalid(), "to another root");
    assert_eq!(rollup.send(honest(0, &[&first])), Ok(roots[1]));
    assert_eq!(rollup.send(honest(1, &[&first])), wrong_root(roots[1]), "twice, renumbered");
    assert_eq!(rollup.send(honest(1, &[&third])), wrong_root(roots[1]), "leaving one out");
    assert_eq!(rollup.send(honest(1, &[&second])), Ok(roots[2]));
    assert_eq!(rollup.send(honest(2, &[&third])), Ok(roots[3]));
}

#[test]
fn its_numbers_can_start_late_but_only_before_its_first_batch() {
    let ([first, second], roots) = ([0, 1].map(|at| steps(&[at])), states().1);
    let start = |first| startAtCall { first }.abi_encode();
    let (mut rollup, mut used) = (Rollup::deploy(&first), Rollup::deploy(&first));
    assert_eq!(rollup.send(start(1_204_331)), Ok(roots[0]));
    assert_eq!(rollup.send(honest(1_204_330, &[&first, &first])), out_of_order(1_204_331));
    assert_eq!(rollup.send(honest(1_204_331, &[&first, &second])), Ok(roots[2]));
    assert_eq!(used.send(honest(0, &[&first])), Ok(roots[1]));
    for rollup in [&mut rollup, &mut used] {
        assert_eq!(rollup.send(start(2_000_000)), Err(NotAllowed {}.abi_encode()));
    }
}

#[test]
fn a_verifier_holds_from_the_batch_that_it_is_named_for() {
    let ([first, second, third], roots) = ([0, 1, 2].map(|at| steps(&[at])), states().1);
    let mut rollup = Rollup::deploy(&first);
    let other_key = vectors::read("padded-2-25").key;
    let [own, other] = deploy_verifiers(&mut rollup.chain, &[&first.key, &other_key])[..] else {
        unreachable!()
    };
    let change = |verifier, first| changeCircuitCall { verifier, first }.abi_encode();

    assert_eq!(rollup.send(change(other, 1)), Ok(roots[0]));
    assert_eq!(rollup.send(startAtCall { first: 9 }.abi_encode()), Err(NotAllowed {}.abi_encode()));
    let across = Err(SpansTwoCircuits { changeAt: 1 }.abi_encode());
    assert_eq!(rollup.send(honest(0, &[&first, &second])), across);
    assert_eq!(rollup.send(honest(0, &[&first])), Ok(roots[1]));
    assert_eq!(rollup.send(honest(1, &[&second])), invalid(), "under the old verifier");
    assert_eq!(rollup.send(change(own, 0)), out_of_order(1), "for a batch that is in");
    // A change that is due is not undone by naming a later one.
    assert_eq!(rollup.send(change(own, 2)), Ok(roots[1]));
    assert_eq!(rollup.send(honest(1, &[&second])), invalid());
    assert_eq!(rollup.send(change(own, 1)), Ok(roots[1]));
    assert_eq!(rollup.send(honest(0, &[&first, &second, &third])), Ok(roots[3]));
}

#[test]
fn a_batch_of_several_witnesses_is_accepted_only_if_their_roots_chain() {
    let [chained, gapped, swapped, last] = [&[0, 1, 2][..], &[0, 2], &[0, 2, 1], &[3]].map(steps);
    let (mut rollup, roots) = (Rollup::deploy(&chained), states().1);
    let part = |length| call(0, &[(&chained, inputs(&chained)[..length].into())]);

    assert_eq!(rollup.send(honest(0, &[&gapped])), wrong_root(roots[1]), "a step left out");
    assert_eq!(rollup.send(honest(0, &[&swapped])), wrong_root(roots[1]), "in another order");
    assert_eq!(rollup.send(part(4)), invalid(), "only the first steps");
    assert_eq!(rollup.send(part(5)), invalid(), "half a step");
    assert_eq!(rollup.send(part(0)), invalid(), "no steps");
    assert_eq!(rollup.send(honest(0, &[&chained])), Ok(roots[3]));
    assert_eq!(rollup.send(honest(1, &[&last])), Ok(roots[4]), "from the last step's root");
}

#[test]
fn a_backlog_is_taken_whole_or_not_at_all_and_may_overlap_what_is_in() {
    let ([first, second, third], roots) = ([0, 1, 2].map(|at| steps(&[at])), states().1);
    let mut rollup = Rollup::deploy(&first);
    let last_is_false = call(0, &[(&first, inputs(&first)), (&first, inputs(&second))]);
    let mut unproved = postCall::abi_decode(&honest(0, &[&first, &second])).unwrap();
    unproved.proofs.pop();

    assert_eq!(rollup.send(honest(0, &[&first, &third])), wrong_root(roots[1]), "one left out");
    assert_eq!(rollup.send(last_is_false), invalid());
    assert_eq!(rollup.send(unproved.abi_encode()), invalid(), "inputs with no proof");
    assert_eq!(rollup.root(), roots[0]);
    assert_eq!(rollup.send(honest(0, &[&first, &second])), Ok(roots[2]));
    assert_eq!(rollup.send(honest(0, &[&third, &third])), Ok(roots[2]), "what is in stays");
    assert_eq!(rollup.send(honest(1, &[&first, &third])), out_of_order(2), "after another batch");
    assert_eq!(rollup.send(honest(1, &[&second, &third])), Ok(roots[3]));
}

#[test]
fn only_an_account_that_is_allowed_can_post() {
    let (first, roots) = (steps(&[0]), states().1);
    let mut rollup = Rollup::deploy(&first);
    let owner = rollup.chain.send(rollup.address, ownerCall {}.abi_encode(), PLENTY);
    let poster = ownerCall::abi_decode_returns(owner.output().unwrap()).unwrap();
    for (may_post, outcome) in [(false, Err(NotAllowed {}.abi_encode())), (true, Ok(roots[1]))] {
        rollup.send(allowCall { poster, mayPost: may_post }.abi_encode()).unwrap();
        assert_eq!(rollup.send(honest(0, &[&first])), outcome);
    }
}

#[test]
fn a_batch_of_2_to_the_25_gates_is_posted_within_the_gas_budget() {
    let case = vectors::read("padded-2-25");
    let Rollup { mut chain, address } = Rollup::deploy(&case);
    let result = chain.send(address, honest(0, &[&case]), PLENTY);
    println!("posting: {} gas", result.tx_gas_used());
    assert!(result.is_success() && result.tx_gas_used() <= GAS_BUDGET);
}
