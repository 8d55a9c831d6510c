//! Imported circuits are proved and verified, on a chain too.

use halo2_axiom::halo2curves::bn256::Fr;
use halo2_axiom::plonk::Circuit;
use shardproof_circuit::Witness;
use shardproof_halo2::Imported;
use shardproof_prover::{ProveError, SliceError};
use shardproof_verifier::verify;

use crate::circuits::{base, wide};
use crate::{chain, medley, prover};

/// Two assignments in one proof, which is the same for two cuts and holds for no other instances.
fn is_proved<C: Circuit<Fr>>(k: u32, log_chunk: u8, assigned: impl Fn(u64) -> base::Assigned<C>) {
    let (circuit, instances) = assigned(0);
    let imported = Imported::allowing_unconstrained(
        k,
        &circuit,
        &Vec::from_iter(instances.iter().map(Vec::len)),
    )
    .unwrap();
    let witness = |(circuit, instances): base::Assigned<C>| imported.witness(&circuit, &instances);
    let mut witnesses = [1, 2].map(|seed| witness(assigned(seed)).unwrap());
    let keys = prover::keys(imported.circuit());
    let [proved, recut] =
        [0, 2].map(|more| prover::prove(&keys, &witnesses, log_chunk + more).unwrap());
    let (proof, mut public) = (proved.verified.proof(), proved.public.concat());
    assert_eq!(proof, recut.verified.proof());
    chain::verifies(std::thread::current().name().unwrap_or_default(), &keys.verifying, &proved);
    let expected = [1, 2].map(|seed| assigned(seed).1.concat()).concat();
    let limbs = |value: Fr| ark_bn254::Fr::from(ark_ff::BigInt(value.into()));
    assert_eq!(public, Vec::from_iter(expected.into_iter().map(limbs)));
    public[0] += ark_bn254::Fr::from(1);
    assert!(verify(&keys.verifying, &public, proof).is_err());

    let mut values = witnesses[1].public(witnesses[1].declared_len() - 1).unwrap();
    values[0] += ark_bn254::Fr::from(1);
    witnesses[1] = Witness::from_values(&values);
    let Err(ProveError::Witness { number: 1, error: SliceError::Unsatisfied(failure) }) =
        prover::prove(&keys, &witnesses, log_chunk)
    else {
        panic!("the second witness was not refused");
    };
    assert!(imported.check(&witnesses[0]).is_ok() && imported.check(&witnesses[1]).is_err());
    assert_eq!(
        Some(failure.row),
        imported.circuit().first_failure(&witnesses[1]).unwrap().map(|it| it.row)
    );
}

#[test]
fn range_checks() {
    is_proved(9, 5, |seed| base::range_checks(9, 8, 40, seed));
}

#[test]
fn poseidon() {
    is_proved(11, 8, |seed| base::poseidon(11, 2, seed));
}

#[test]
fn poseidon_in_a_row() {
    is_proved(5, 3, |seed| wide::poseidon(20, seed));
}

#[test]
fn an_ecdsa_signature() {
    is_proved(15, 14, |seed| base::ecdsa(15, 14, seed));
}

#[test]
fn every_other_feature() {
    is_proved(5, 2, |_| medley::assigned());
}
