//! contracts/Adapters.sol, in front of a small circuit that has five public inputs.

use alloy_sol_types::{SolError, SolValue, sol};
use ark_ff::PrimeField;
use revm::primitives::{Address, B256, Bytes, U256, b256};
use shardproof_conformance::Case;
use shardproof_verifier::Fr;

use crate::registry::{Registry, proof_of};
use crate::solc;

sol! {
    struct Receipt {
        bytes seal;
        bytes32 claimDigest;
    }

    function verifyProof(bytes32 programVKey, bytes publicValues, bytes proofBytes);
    function verify(bytes seal, bytes32 imageId, bytes32 journalDigest);
    function verifyIntegrity(Receipt receipt);
    error NotInStatement();
    error InvalidProof();
}

type Outcome = Result<(), Vec<u8>>;

fn reverts(error: impl SolError) -> Outcome {
    Err(error.abi_encode())
}

fn word(number: u64) -> B256 {
    U256::from(number).into()
}

fn seal(case: &Case, proof: &[u8]) -> Bytes {
    let inputs = Vec::from_iter(case.public.iter().copied().map(U256::from_be_bytes));
    (inputs, Bytes::from(proof.to_vec())).abi_encode_params().into()
}

/// The code that deploys an adapter for the registry's first verifier.
fn creation(name: &str, registry: &Registry, at: Address, constants: &[B256]) -> Vec<u8> {
    let source = include_str!("../../../../../contracts/Adapters.sol").to_owned();
    let arguments = [&[registry.verifiers[0].into_word(), at.into_word()], constants].concat();
    [solc::compile(name, &[source]).concat(), arguments.iter().flat_map(|it| it.0).collect()]
        .concat()
}

#[test]
fn sp1s_interface_takes_only_a_program_that_succeeded_under_the_fixed_root() {
    // SHA-256 of "values" starts with 0x89, and so has bits to lose.
    let digest = b256!("09445ea08b55421faa49919a5fd272e9a520f701b479d6084847e161ca5b7711");
    let digest = Fr::from_be_bytes_mod_order(&digest.0);
    let witness = |key: u64, exit: u64, root: u64, nonce: Fr| {
        vec![key.into(), digest, exit.into(), root.into(), nonce]
    };
    // Program 9 is there only if the inputs are read out of step.
    let askew = [digest, 0.into(), 77.into(), 0.into(), 0.into()].into();
    let all = [(1, 0, 77), (2, 1, 77), (3, 0, 78), (4, 0, 77)]
        .map(|it| witness(it.0, it.1, it.2, 9.into()));
    let span = proof_of(0, &[&all[..], &[askew]].concat());
    let mut registry = Registry::deploy(&[&span]);
    let [adapter, alone] = [registry.address, Address::ZERO]
        .map(|at| creation("SP1Adapter", &registry, at, &[word(77)]))
        .map(|code| registry.chain.deploy(code));
    let ask = |registry: &mut Registry, to, key, values: &'static str, seal| {
        let call = verifyProofCall {
            programVKey: word(key),
            publicValues: values.into(),
            proofBytes: seal,
        };
        registry.send(to, call).map(drop)
    };

    let whole = seal(&span, &span.proof);
    for key in [1, 4] {
        assert_eq!(ask(&mut registry, alone, key, "values", whole.clone()), Ok(()));
    }
    for (key, values) in [(1, "others"), (2, "values"), (3, "values"), (5, "values"), (9, "values")]
    {
        assert_eq!(
            ask(&mut registry, alone, key, values, whole.clone()),
            reverts(NotInStatement {})
        );
    }
    let mut changed = span.clone();
    changed.public[0] = word(5).0;
    let forged = seal(&changed, &span.proof);
    assert_eq!(ask(&mut registry, adapter, 5, "values", forged), reverts(InvalidProof {}));
    assert!(ask(&mut registry, adapter, 1, "values", span.proof.clone().into()).is_err());

    let bare = seal(&span, &[]);
    assert_eq!(ask(&mut registry, adapter, 4, "values", bare.clone()), reverts(InvalidProof {}));
    registry.register(registry.verifiers[0], &[&span]).unwrap();
    assert_eq!(ask(&mut registry, adapter, 4, "values", bare.clone()), Ok(()));
    println!("a batch of a recorded span of five takes {} gas", registry.gas);
    assert_eq!(ask(&mut registry, alone, 4, "values", bare), reverts(InvalidProof {}));
    assert_eq!(
        ask(&mut registry, adapter, 5, "values", seal(&changed, &[])),
        reverts(InvalidProof {})
    );
}

#[test]
fn risc_zeros_interface_takes_only_its_claim_under_the_fixed_root_and_id() {
    // Of the image 0x0101… and the journal digest 0x0202…, worked out apart from the contract.
    let claim = b256!("154757c6bb7f6fecc24a9ccc1290aba0be4c697143b59a5b05dbff99b7c6da52");
    let (root, id) = (B256::from(std::array::from_fn::<u8, 32, _>(|at| at as u8)), word(33));
    let halves =
        [root, claim].map(|it| Vec::from_iter(it.chunks(16).map(Fr::from_le_bytes_mod_order)));
    let inputs = [halves.concat(), vec![33.into()]].concat();
    let case = proof_of(0, std::slice::from_ref(&inputs));
    let mut registry = Registry::deploy(&[&case]);
    let adapter =
        registry.chain.deploy(creation("RiscZeroAdapter", &registry, Address::ZERO, &[root, id]));
    let mut ask = |case: &Case, image, journal| {
        let [image, journal] = [image, journal].map(B256::repeat_byte);
        let call =
            verifyCall { seal: seal(case, &case.proof), imageId: image, journalDigest: journal };
        registry.send(adapter, call).map(drop)
    };
    assert_eq!(ask(&case, 1, 2), Ok(()));
    assert_eq!([ask(&case, 1, 3), ask(&case, 3, 2)], [(); 2].map(|()| reverts(NotInStatement {})));
    for at in 0..5 {
        let mut other = inputs.clone();
        other[at] += Fr::from(1);
        let other = proof_of(0, &[other]);
        assert_eq!(ask(&other, 1, 2), reverts(NotInStatement {}));
        assert_eq!(
            ask(&Case { proof: other.proof, ..case.clone() }, 1, 2),
            reverts(InvalidProof {})
        );
    }
    for (digest, outcome) in [(claim, Ok(())), (root, reverts(NotInStatement {}))] {
        let receipt = Receipt { seal: seal(&case, &case.proof), claimDigest: digest };
        assert_eq!(registry.send(adapter, verifyIntegrityCall { receipt }).map(drop), outcome);
    }
}

#[test]
fn an_adapter_refuses_a_circuit_with_another_number_of_inputs() {
    let mut registry = Registry::deploy(&[&proof_of(0, &[vec![Fr::from(1); 10]])]);
    let code = creation("SP1Adapter", &registry, Address::ZERO, &[word(77)]);
    assert_eq!(registry.chain.try_deploy(code), None);
}
