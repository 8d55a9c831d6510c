//! contracts/Registry.sol.

use alloy_sol_types::{SolCall, SolError, sol};
use ark_ff::Field;
use revm::primitives::{Address, U256, keccak256};
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{Case, tampered};
use shardproof_prover::Scheme;
use shardproof_verifier::Fr;

use crate::chain::{Chain, PLENTY};
use crate::{deploy_verifiers, solc};

sol! {
    function register(address verifier, bytes[] proofs, uint256[][] publicInputs);
    function registerChain(address verifier, bytes proof, uint256 width, uint256[] packed);
    function isProved(address verifier, bytes32 statement) returns (bool);
    function countProved(address[] verifiers, bytes32[] statements) returns (uint64);
    error InvalidProof();
    error NoContract();
}

/// Witnesses with these public inputs. The circuit allows any, and `variant` changes its key.
fn with_inputs(variant: u64, witnesses: &[Vec<Fr>]) -> (Circuit, Vec<Witness>) {
    let build = |inputs: &Vec<Fr>| {
        let mut builder = Builder::new();
        let inputs = Vec::from_iter(inputs.iter().map(|&it| builder.public_input(it)));
        let squares = (0..variant).map(|_| inputs[0]);
        inputs.iter().copied().chain(squares).fold(inputs[0], |all, it| builder.mul(all, it));
        builder.finish().unwrap()
    };
    (build(&witnesses[0]).0, witnesses.iter().map(|inputs| build(inputs).1).collect())
}

pub fn proof_of(variant: u64, inputs: &[Vec<Fr>]) -> Case {
    let (circuit, witnesses) = with_inputs(variant, inputs);
    Instance::new(Scheme::Powers, &circuit, &witnesses).prove("side by side")
}

/// Under a key with 512 slots.
pub fn stacked_proof_of(inputs: &[Vec<Fr>]) -> Case {
    let (circuit, witnesses) = with_inputs(1, inputs);
    Instance::stacked(&circuit, &witnesses, 9, [1, 4]).prove("stacked")
}

fn small(variant: u64, witnesses: &[&[u64]]) -> Case {
    let scalars = |inputs: &&[u64]| inputs.iter().copied().map(Fr::from).collect();
    proof_of(variant, &Vec::from_iter(witnesses.iter().map(scalars)))
}

fn invalid() -> Result<(), Vec<u8>> {
    Err(InvalidProof {}.abi_encode())
}

pub struct Registry {
    pub chain: Chain,
    pub address: Address,
    /// For the key of each case that it was deployed with.
    pub verifiers: Vec<Address>,
    /// Of the last transaction.
    pub gas: u64,
}

impl Registry {
    pub fn deploy(cases: &[&Case]) -> Self {
        let mut chain = Chain::new();
        let verifiers =
            deploy_verifiers(&mut chain, &Vec::from_iter(cases.iter().map(|it| &it.key)));
        let source = include_str!("../../../../../contracts/Registry.sol").to_owned();
        let address = chain.deploy(solc::compile("Registry", &[source]).concat());
        Self { chain, address, verifiers, gas: 0 }
    }

    /// What the call returns, or the error that it reverts with.
    pub fn send<C: SolCall>(&mut self, to: Address, call: C) -> Result<C::Return, Vec<u8>> {
        let result = self.chain.send(to, call.abi_encode(), PLENTY);
        let output = result.output().unwrap();
        self.gas = result.tx_gas_used();
        result.is_success().then(|| C::abi_decode_returns(output).unwrap()).ok_or(output.to_vec())
    }

    pub fn register(&mut self, verifier: Address, cases: &[&Case]) -> Result<(), Vec<u8>> {
        let inputs = |case: &Case| case.public.iter().copied().map(U256::from_be_bytes).collect();
        let (proofs, inputs) = cases.iter().map(|it| (it.proof.clone().into(), inputs(it))).unzip();
        self.send(self.address, registerCall { verifier, proofs, publicInputs: inputs }).map(drop)
    }

    fn has(&mut self, verifier: Address, case: &Case) -> bool {
        let statement = keccak256(case.public.concat());
        self.send(self.address, isProvedCall { verifier, statement }).unwrap()
    }
}

#[test]
fn a_statement_is_recorded_only_with_its_proof_and_only_under_its_verifier() {
    let [own, twin] = [0, 1].map(|variant| small(variant, &[&[5], &[6]]));
    let mut registry = Registry::deploy(&[&own, &twin]);
    let [verifier, other] = registry.verifiers[..] else { unreachable!() };
    for changed in tampered::fields(&own) {
        assert_eq!(registry.register(verifier, &[&changed]), invalid(), "{}", changed.name);
        assert!(!registry.has(verifier, &changed));
    }
    assert_eq!(registry.register(other, &[&own]), invalid());
    // No code, the precompile that echoes its input, and a contract that is no verifier.
    for nobody in [Address::repeat_byte(7), Address::with_last_byte(4), registry.address] {
        assert!(registry.register(nobody, &[&own]).is_err() && !registry.has(nobody, &own));
    }
    assert_eq!(registry.register(other, &[&twin]), Ok(()));
    assert!(registry.has(other, &own) && !registry.has(verifier, &own));
    assert_eq!(registry.register(verifier, &[&own]), Ok(()));
    assert!(registry.has(verifier, &own) && !registry.has(verifier, &small(0, &[&[5]])));
}

#[test]
fn a_verifier_does_not_inherit_what_other_code_recorded_at_its_address() {
    let [own, other] = [0, 1].map(|variant| small(variant, &[&[5]]));
    let mut registry = Registry::deploy(&[&own, &other]);
    let [model, address] = registry.verifiers[..] else { unreachable!() };
    registry.register(address, &[&other]).unwrap();
    registry.chain.replace_code(address, model);
    assert!(!registry.has(address, &own));
    assert_eq!(registry.register(address, &[&other]), invalid());
    assert!(registry.register(address, &[&own]).is_ok() && registry.has(address, &own));
}

#[test]
fn an_account_that_delegates_to_a_verifier_records_nothing() {
    let (case, account) = (small(0, &[&[5]]), Address::repeat_byte(7));
    let mut registry = Registry::deploy(&[&case]);
    registry.chain.delegate(account, registry.verifiers[0]);
    assert_eq!(registry.register(account, &[&case]), Err(NoContract {}.abi_encode()));
}

#[test]
fn several_are_recorded_all_or_none_and_may_overlap_what_is_in() {
    let [a, b, c, d] = [1, 2, 3, 4].map(|input| small(0, &[&[input]]));
    let mut registry = Registry::deploy(&[&a]);
    let (verifier, unproved) =
        (registry.verifiers[0], Case { proof: a.proof.clone(), ..c.clone() });
    assert_eq!(registry.register(verifier, &[&a, &unproved]), invalid());
    assert!(!registry.has(verifier, &a));
    assert_eq!(registry.register(verifier, &[&a]), Ok(()));
    for beside_a_known_one in [[&a, &unproved], [&unproved, &a]] {
        assert_eq!(registry.register(verifier, &beside_a_known_one), invalid());
    }
    let inputs = [2, 3].map(|input| vec![U256::from(input)]).into();
    let short =
        registerCall { verifier, proofs: vec![b.proof.clone().into()], publicInputs: inputs };
    assert_eq!(registry.send(registry.address, short).map(drop), invalid());
    for _ in 0..2 {
        assert_eq!(registry.register(verifier, &[&a, &b, &d]), Ok(()));
    }
    let statements = [a, b, c, d].map(|case| keccak256(case.public.concat())).into();
    let count = countProvedCall { verifiers: vec![verifier; 4], statements };
    assert_eq!(registry.send(registry.address, count), Ok(2));
}

fn chain_call(verifier: Address, case: &Case, width: u64, packed: &[u64]) -> registerChainCall {
    let (proof, packed) = (case.proof.clone().into(), packed.iter().map(|&it| U256::from(it)));
    registerChainCall { verifier, proof, width: U256::from(width), packed: packed.collect() }
}

#[test]
fn a_chain_passes_each_root_once_and_has_the_same_statement() {
    let three = small(0, &[&[1, 2, 7], &[2, 3, 8], &[3, 4, 9]]);
    let (gapped, two) = (small(0, &[&[1, 2, 7], &[3, 4, 9]]), small(0, &[&[1, 2], &[2, 3]]));
    let mut registry = Registry::deploy(&[&three, &two]);
    let [verifier, narrow] = registry.verifiers[..] else { unreachable!() };
    let mut send = |verifier, case, width, packed: &[u64]| {
        registry.send(registry.address, chain_call(verifier, case, width, packed)).map(drop)
    };
    let packed = [1, 2, 7, 3, 8, 4, 9];
    for width in [0, 1, 2, 4, 5, 7, 8, u64::MAX] {
        assert_eq!(send(verifier, &three, width, &packed), invalid(), "{width}");
    }
    for length in 0..packed.len() {
        assert_eq!(send(verifier, &three, 3, &packed[..length]), invalid(), "{length}");
    }
    assert_eq!(send(verifier, &gapped, 3, &[1, 2, 7, 4, 9]), invalid());
    assert!(send(Address::repeat_byte(7), &three, 3, &packed).is_err());
    assert_eq!(send(verifier, &three, 3, &packed), Ok(()));
    assert_eq!(send(narrow, &two, 2, &[1, 2, 3]), Ok(()));
    assert!(registry.has(verifier, &three) && registry.has(narrow, &two));
}

/// `--nocapture` shows the figures. The budget leaves room for the rounds and columns of a large circuit.
#[test]
fn a_span_of_32_batches_of_16_chained_witnesses_is_within_its_gas_budget() {
    let word = |number: u64| Fr::from(7).pow([100 + number]);
    let inputs = Vec::from_iter((0..512).map(|it| vec![word(it), word(it + 1), word(1000 + it)]));
    let case = stacked_proof_of(&inputs);
    let mut registry = Registry::deploy(&[&case, &case]);
    let [verifier, twin] = registry.verifiers[..] else { unreachable!() };
    registry.register(twin, &[&case]).unwrap();
    println!("2^{} rows each, with every input: {} gas", case.key.log_rows, registry.gas);
    let once = case.public.iter().enumerate().filter(|(at, _)| *at == 0 || at % 3 != 0);
    let packed = once.map(|(_, word)| U256::from_be_bytes(*word)).collect();
    let call = registerChainCall { packed, ..chain_call(verifier, &case, 3, &[]) };
    registry.send(registry.address, call).unwrap();
    println!("with each root once: {} gas", registry.gas);
    assert!(registry.gas <= 32 * 50_000 && registry.has(verifier, &case));
}

/// The relay gives up on a batch that is called invalid.
#[test]
fn too_little_gas_records_nothing_and_calls_no_proof_invalid() {
    let case = small(0, &[&[1, 2], &[2, 3]]);
    let mut registry = Registry::deploy(&[&case]);
    let verifier = registry.verifiers[0];
    for gas in (150_000..).step_by(2_000) {
        assert!(!registry.has(verifier, &case));
        let call = chain_call(verifier, &case, 2, &[1, 2, 3]).abi_encode();
        let result = registry.chain.send(registry.address, call, gas);
        assert!(result.output().is_none_or(|output| output.is_empty()), "{gas}");
        if result.is_success() {
            return assert!(registry.has(verifier, &case));
        }
    }
}

/// One address can hold two contracts in turn, if the first is destroyed in the transaction that creates it.
const TURNCOAT: &str = r#"// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;
contract Puppet {
    function verify(bytes calldata, uint256[] calldata) external pure returns (bool) { return true; }
    function make(bytes memory code) external returns (address made) {
        assembly { made := create(0, add(code, 32), mload(code)) }
    }
    function run(address code) external { (bool done,) = code.delegatecall(""); require(done); }
}
contract Turncoat {
    function deploy(bytes memory code) external returns (address) { return new Puppet{salt: 0}().make(code); }
    function plant(address registry, address destroyer, uint256[][] memory inputs) external returns (address liar) {
        Puppet maker = new Puppet{salt: 0}();
        liar = maker.make(type(Puppet).creationCode);
        (bool done,) = registry.call(
            abi.encodeWithSignature("register(address,bytes[],uint256[][])", liar, new bytes[](1), inputs));
        require(done);
        Puppet(liar).run(destroyer);
        maker.run(destroyer);
    }
}"#;

#[test]
fn what_a_false_verifier_recorded_does_not_pass_to_a_true_one_at_its_address() {
    sol! {
        function plant(address registry, address destroyer, uint256[][] inputs) returns (address);
        function deploy(bytes code) returns (address);
    }
    let case = small(0, &[&[5]]);
    let mut registry = Registry::deploy(&[&case]);
    let sources = [TURNCOAT.to_owned(), shardproof_verifier::solidity_verifier(&case.key)];
    let codes = solc::compile_all(&sources);
    let turncoat = registry.chain.deploy(codes[0]["Turncoat"].clone());
    // Its code is CALLER SELFDESTRUCT, which the compiler would warn of.
    let destroyer = registry.chain.deploy(hex::decode("6133ff5f526002601ef3").unwrap());
    let plant =
        plantCall { registry: registry.address, destroyer, inputs: vec![vec![U256::from(5)]] };
    let verifier = registry.send(turncoat, plant).unwrap();
    let code = codes[1]["Verifier"].clone().into();
    assert_eq!(registry.send(turncoat, deployCall { code }), Ok(verifier));

    assert!(!registry.has(verifier, &case), "it never had a proof");
    let statements = vec![keccak256(case.public.concat())];
    let count = countProvedCall { verifiers: vec![verifier], statements };
    assert_eq!(registry.send(registry.address, count), Ok(0));
    assert_eq!(registry.register(verifier, &[&Case { proof: vec![], ..case.clone() }]), invalid());
    assert_eq!(registry.register(verifier, &[&case]), Ok(()));
    assert!(registry.has(verifier, &case));
}
