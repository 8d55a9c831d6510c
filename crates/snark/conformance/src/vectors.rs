//! The known answers in `tests/vectors/`.

use std::fs;
use std::path::{Path, PathBuf};

use ark_ff::PrimeField;
use serde_json::{Value, json};
use shardproof_verifier::{Fr, Proof, Transcript, VerifyingKey, format_public, parse_public};

use crate::Case;

/// Where the vectors are kept.
pub fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/vectors")
}

/// Every vector, in the order of their names.
pub fn all() -> Vec<Case> {
    let entries = fs::read_dir(folder()).unwrap().map(|entry| entry.unwrap());
    let folders = entries.filter(|entry| entry.path().is_dir());
    let mut names: Vec<_> = folders.map(|entry| entry.file_name().into_string().unwrap()).collect();
    names.sort();
    names.iter().map(|name| read(name)).collect()
}

/// The stored vector of this name.
pub fn read(name: &str) -> Case {
    let file = |file| fs::read(folder().join(name).join(file)).unwrap();
    let key = VerifyingKey::from_bytes(&file("verifying.key")).unwrap();
    let public: Vec<String> = serde_json::from_slice(&file("public.json")).unwrap_or_else(|_| {
        serde_json::from_slice::<Vec<Vec<String>>>(&file("public.json")).unwrap().concat()
    });
    let proof = Proof::from_bytes(&key, &file("proof.bin")).unwrap();
    Case::new(name, &key, &parse_public(&public).unwrap(), &proof)
}

/// Stores a vector under its name.
pub fn write(case: &Case) {
    let folder = folder().join(&case.name);
    let pretty = |value: Value| format!("{value:#}\n").into_bytes();
    fs::create_dir_all(&folder).unwrap();
    for (file, bytes) in [
        ("verifying.key", case.key.to_bytes()),
        ("proof.bin", case.proof.clone()),
        (
            "public.json",
            pretty(case.public_json(|word| Fr::from_be_bytes_mod_order(word).to_string())),
        ),
        ("challenges.json", pretty(challenges(case))),
    ] {
        fs::write(folder.join(file), bytes).unwrap();
    }
}

/// What the transcript draws, in decimal.
pub fn challenges(case: &Case) -> Value {
    let (public, proof) = case.decode().unwrap();
    let stacking = case.stacking().unwrap();
    let mut transcript = Transcript::new(&case.key, stacking, &public);
    let (wiring, gates) = transcript.wires(&proof.wires);
    let (of_lanes, later) = proof.rounds.split_at(stacking.log_lanes.into());
    let rho: Vec<_> = of_lanes.iter().map(|values| transcript.round(values)).collect();
    let (alpha, z) = transcript.helpers(&proof.helpers);
    let r: Vec<_> = later.iter().map(|values| transcript.round(values)).collect();
    let (r, u) = r.split_at(case.key.log_rows.into());
    let mut drawn = json!({
        "beta": wiring.beta.to_string(),
        "gamma": wiring.gamma.to_string(),
        "delta": wiring.delta.to_string(),
        "alpha": alpha.to_string(),
        "z": format_public(&z),
        "r": format_public(r),
        "lambda": transcript.evals(&proof.evals).to_string(),
    });
    if let Some(gates) = gates {
        drawn["theta"] = gates.theta.to_string().into();
        drawn["y"] = format_public(&gates.y).into();
        drawn["rho"] = format_public(&rho).into();
    }
    if !u.is_empty() {
        drawn["u"] = format_public(u).into();
    }
    drawn
}
