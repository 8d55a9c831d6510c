//! The suite, against the Rust verifier.

use shardproof_conformance::{Case, circuits, forged, tampered, vectors};
use shardproof_verifier::{Rejection, verify};

fn verdict(case: &Case) -> Result<(), Rejection> {
    let (public, proof) = case.decode().unwrap_or_else(|error| panic!("{}: {error}", case.name));
    verify(&case.key, &public, &proof).map(drop)
}

#[test]
fn honest_proofs_are_accepted() {
    for case in vectors::all() {
        assert_eq!(verdict(&case), Ok(()), "{}", case.name);
    }
}

#[test]
fn any_change_to_a_proof_its_inputs_or_its_key_is_rejected() {
    for valid in circuits::valid() {
        for case in [tampered::fields(&valid), tampered::keys(&valid)].concat() {
            assert!(verdict(&case).is_err(), "{}", case.name);
        }
    }
}

#[test]
fn each_forgery_is_stopped_by_the_check_meant_for_it() {
    for (case, rejection) in forged::all() {
        assert_eq!(verdict(&case), Err(rejection), "{}", case.name);
    }
}

#[test]
fn malformed_bytes_are_refused_with_their_reason() {
    for (case, error) in circuits::valid().iter().flat_map(tampered::malformed) {
        assert_eq!(case.decode().err(), Some(error), "{}", case.name);
    }
}
