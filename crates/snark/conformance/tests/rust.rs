//! The suite, against the Rust verifier.

use shardproof_circuit::{Builder, Circuit, Gate, Variable, Witness};
use shardproof_conformance::{Case, circuits, forged, tampered, vectors};
use shardproof_verifier::opening::{Opening, pst};
use shardproof_verifier::{DecodeError, Fr, G1Affine, G2Affine, Rejection, verify};

fn verdict(case: &Case) -> Result<(), Rejection> {
    match case.decode() {
        Ok((public, proof)) => verify(&case.key, &public, &proof).map(drop),
        Err(DecodeError::ProofLength(_) | DecodeError::Header(_)) => {
            Err(Rejection::Shape { log_rows: case.key.log_rows })
        }
        Err(error) => panic!("{}: {error}", case.name),
    }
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

#[test]
fn a_forger_may_fill_an_unused_cell_so_the_builder_refuses_gates_that_read_one() {
    // Meant as `x = 0`, with an unused cell for the zero.
    let gate = Gate { selectors: [1, -1, 0, 0, 0].map(Fr::from), cells: [1, 0, 0] };
    let five = Fr::from(5);
    let circuit = (Circuit::from_gates(1, 2, [gate]).unwrap(), Witness::from_values(&[five]));
    let mut forger = circuits::instance(&circuit);
    forger.rows[0][forger.layout.cells(0)][1] = five;
    assert_eq!(verdict(&forger.prove("5 = 0")), Ok(()));

    for (selector, unused) in [(0, 0), (1, 1), (2, 2), (3, 0), (3, 1)] {
        let mut builder = Builder::new();
        let (mut selectors, mut cells) = ([Fr::from(0); 5], [builder.input(five); 3]);
        (selectors[selector], cells[unused]) = (five, Variable::UNUSED);
        builder.constrain(selectors, cells);
        assert!(builder.finish().map(drop).unwrap_err().to_string().contains("unused cell"));
    }
}

/// No bytes decode to these, but a caller of the library can build them.
#[test]
fn a_proof_with_a_part_of_the_wrong_length_has_no_layout() {
    let valid = circuits::valid();
    let proofs = valid.iter().map(|case| (&case.key, case.decode().unwrap().1));
    for (key, proof) in proofs.filter(|(_, proof)| !proof.rounds.is_empty()) {
        assert!(
            (1..=key.max_witnesses()).contains(&proof.witnesses(key)) && key.max_witnesses() > 1
        );
        let mut changed = [(); 3].map(|()| proof.clone());
        changed[0].rounds.pop();
        changed[1].rounds[0].pop();
        changed[2].opening = Opening::Pst(Vec::new());
        assert!(changed.iter().all(|proof| proof.shape(key).is_none()));
    }
}

#[test]
fn an_opening_with_too_few_quotients_or_secrets_is_refused() {
    let (zero, one) = (G1Affine::identity(), Fr::from(1));
    let opens = |secrets: &[_], quotients: &[_]| {
        pst::opens(secrets, zero, Fr::from(0), zero, &[one], quotients)
    };
    let tau = [G2Affine::identity()];
    assert_eq!([opens(&tau, &[zero]), opens(&tau, &[]), opens(&[], &[zero])], [true, false, false]);
}
