//! The suite, against the verifier in `tests/python`, which was written from the specification.

use std::fs;
use std::process::Command;

use revm::primitives::U256;
use shardproof_conformance::{Case, circuits, forged, tampered, vectors};
use shardproof_verifier::Rejection;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// Each case's outcome must start with the text beside it. They go to one run, which uses all cores.
fn check(cases: impl IntoIterator<Item = (Case, impl AsRef<str>)>) {
    let cases: Vec<_> = cases.into_iter().collect();
    let scratch = tempfile::tempdir().unwrap();
    let mut python = Command::new(format!("{ROOT}/.tools/python/bin/python"));
    python.arg(format!("{ROOT}/tests/python/verifier.py"));
    for (index, (case, _)) in cases.iter().enumerate() {
        let folder = scratch.path().join(index.to_string());
        let decimal = |word: &_| U256::from_be_bytes::<32>(*word).to_string();
        let public = case.public_json(decimal);
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("verifying.key"), case.key.to_bytes()).unwrap();
        fs::write(folder.join("public.json"), serde_json::to_vec(&public).unwrap()).unwrap();
        fs::write(folder.join("proof.bin"), &case.proof).unwrap();
        python.arg(folder);
    }
    let output = python.output().expect("py_ecc is missing: run scripts/install/python");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let outcomes = String::from_utf8(output.stdout).unwrap();
    assert_eq!(outcomes.lines().count(), cases.len());
    for (outcome, (case, expected)) in outcomes.lines().zip(&cases) {
        assert!(outcome.starts_with(expected.as_ref()), "{}: {outcome}", case.name);
    }
}

#[test]
fn honest_proofs_are_accepted() {
    check(vectors::all().into_iter().map(|case| (case, "accepted")));
}

#[test]
fn any_change_to_a_proof_its_inputs_or_its_key_is_rejected() {
    let changes = |valid| [tampered::fields(&valid), tampered::keys(&valid)].concat();
    check(circuits::valid().into_iter().flat_map(changes).map(|case| (case, "rejected")));
}

#[test]
fn each_forgery_is_stopped_by_the_step_meant_for_it() {
    check(forged::all().into_iter().map(|(case, rejection)| match rejection {
        Rejection::PublicCount { .. } | Rejection::Shape { .. } => {
            (case, "rejected: step 1".into())
        }
        Rejection::Round(round) => (case, format!("rejected: step 4: round {round} ")),
        Rejection::Relation => (case, "rejected: step 5".into()),
        Rejection::Opening => (case, "rejected: step 6".into()),
        other => panic!("say which step of the specification gives {other:?}"),
    }));
}

#[test]
fn malformed_bytes_are_refused_when_they_are_decoded() {
    let malformed = circuits::valid().into_iter().flat_map(|valid| tampered::malformed(&valid));
    check(malformed.map(|(case, _)| (case, "rejected: step 1")));
}
