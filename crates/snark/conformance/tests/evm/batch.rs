//! Several proofs for one key in one call.

use alloy_sol_types::{SolCall, sol};
use ark_ec::{AffineRepr, CurveGroup};
use revm::primitives::{Address, U256};
use shardproof_conformance::opening::Secrets;
use shardproof_conformance::opening::powers::{Cheat, Prover};
use shardproof_conformance::reference::Instance;
use shardproof_conformance::{Case, circuits, tampered, vectors};
use shardproof_prover::Scheme;
use shardproof_verifier::opening::Opening;
use shardproof_verifier::{Fr, G1Affine, solidity_verifier};

use crate::chain::{Chain, PLENTY};
use crate::{deploy_verifiers, solc};

sol! {
    function verifyAll(bytes[] proofs, uint256[][] publicInputs) returns (bool);
}

pub fn call(cases: &[Case]) -> verifyAllCall {
    let inputs = |case: &Case| case.public.iter().copied().map(U256::from_be_bytes).collect();
    let proofs = cases.iter().map(|case| case.proof.clone().into()).collect();
    verifyAllCall { proofs, publicInputs: cases.iter().map(inputs).collect() }
}

/// The answer, and the gas of the whole transaction.
pub fn send(chain: &mut Chain, verifier: Address, call: &verifyAllCall) -> (bool, u64) {
    let result = chain.send(verifier, call.abi_encode(), PLENTY);
    assert!(result.is_success(), "{result:?}");
    (verifyAllCall::abi_decode_returns(result.output().unwrap()).unwrap(), result.tx_gas_used())
}

fn instance(scheme: Scheme, old_state: u64) -> Instance {
    let (circuit, witness) = circuits::transition(Fr::from(old_state));
    Instance::new(scheme, &circuit, &[witness])
}

#[test]
fn a_batch_is_accepted_only_if_each_proof_is() {
    for scheme in Scheme::ALL {
        let valid = [1, 2, 3].map(|state| instance(scheme, state).prove("in a batch"));
        let chain = &mut Chain::new();
        let verifier = deploy_verifiers(chain, &[&valid[0].key])[0];
        for count in 0..=3 {
            assert_eq!(send(chain, verifier, &call(&valid[..count])).0, count > 0);
        }
        for place in 0..3 {
            let malformed = tampered::malformed(&valid[place]).into_iter().map(|(case, _)| case);
            for case in tampered::fields(&valid[place]).into_iter().chain(malformed) {
                let mut batch = valid.clone();
                batch[place] = case;
                assert!(!send(chain, verifier, &call(&batch)).0, "{}", batch[place].name);
            }
        }
        let mut mismatched = call(&valid);
        mismatched.publicInputs.swap(0, 1);
        assert!(!send(chain, verifier, &mismatched).0);
        let mut unproved = call(&valid);
        unproved.proofs.pop();
        assert!(!send(chain, verifier, &unproved).0);
    }
}

/// A proof whose pairing equation is off by an amount that is proportional to `by`.
fn off_by(scheme: Scheme, by: i8) -> Case {
    let mut instance = instance(scheme, 1);
    if let Secrets::Powers(prover) = instance.secrets {
        let cheat = Some(Cheat::Residue(by.into()));
        instance.secrets = Secrets::Powers(Prover { cheat, ..prover });
    }
    let case = instance.prove("off");
    let (public, mut proof) = case.decode().unwrap();
    if let Opening::Pst(quotients) = &mut proof.opening {
        quotients[0] = (G1Affine::generator() * Fr::from(by) + quotients[0]).into_affine();
    }
    Case::new("off", &case.key, &public, &proof)
}

#[test]
fn false_proofs_that_would_cancel_without_their_weights_are_rejected() {
    for scheme in Scheme::ALL {
        let batch = [off_by(scheme, 1), off_by(scheme, -1)];
        let source = solidity_verifier(&batch[0].key);
        let unweighted = source.replace("mulmod(weight, rho, P)", "mulmod(weight, 1 + 0 * rho, P)");
        let chain = &mut Chain::new();
        let verdicts = solc::compile("Verifier", &[source, unweighted]).into_iter().map(|code| {
            let verifier = chain.deploy(code);
            send(chain, verifier, &call(&batch)).0
        });
        assert_eq!(verdicts.collect::<Vec<_>>(), [false, true], "{scheme}");
    }
}

/// The work is the same whether or not the proofs differ. `--nocapture` shows the figure.
#[test]
fn eight_proofs_of_2_to_the_25_gates_are_within_their_gas_budget() {
    let batch = vec![vectors::read("powers-rollup-2-25"); 8];
    let chain = &mut Chain::new();
    let verifier = deploy_verifiers(chain, &[&batch[0].key])[0];
    let (accepted, gas) = send(chain, verifier, &call(&batch));
    println!("eight in one call: {} gas each", gas / 8);
    assert!(accepted && gas <= 8 * 400_000);
}
