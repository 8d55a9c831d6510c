//! Proofs are verified on anvil, by contracts that are deployed as a user would deploy them.
//! `--nocapture` shows the gas.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use ark_bn254::Fr;
use rustix::process::{Pid, Signal, kill_process};
use shardproof_circuit::Builder;
use shardproof_circuit::gadgets::{Poseidon, Sha256};
use shardproof_prover::Proved;
use shardproof_verifier::{VerifyingKey, format_public, solidity_verifier};

use crate::prover;

/// The contract must accept the proof, and refuse it for another first input.
pub fn verifies(name: &str, key: &VerifyingKey, proved: &Proved) {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let (folder, mut public) = (tempfile::tempdir().unwrap(), proved.public.concat());
    let write = |name, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    write("Verifier.sol", solidity_verifier(key).as_bytes());
    write("proof", &proved.verified.proof().to_bytes());
    for name in ["right", "wrong"] {
        write(name, format!("{:?}", format_public(&public)).as_bytes());
        public[0] += Fr::from(1);
    }

    let mut anvil = Command::new(repository.join("node_modules/.bin/anvil"))
        .args(["--port", "0", "--hardfork", "osaka", "--enable-tx-gas-limit"])
        .stdout(Stdio::piped())
        .spawn()
        .expect("anvil is missing: run scripts/install/npm");
    let mut log = BufReader::new(anvil.stdout.take().unwrap()).lines().map_while(Result::ok);
    let address = log.find_map(|line| Some(line.strip_prefix("Listening on ")?.to_owned()));
    std::thread::spawn(|| log.count());
    let output = Command::new("node")
        .arg(repository.join("examples/verifier.mjs"))
        .args(["Verifier.sol", "proof", "right", "proof", "wrong"])
        .current_dir(&folder)
        .env("RPC_URL", format!("http://{}", address.expect("anvil listens")))
        .output();
    // The npm wrapper passes SIGTERM on to anvil, which SIGKILL would leave running.
    kill_process(Pid::from_child(&anvil), Signal::TERM).unwrap();
    anvil.wait().unwrap();

    let output = output.unwrap();
    let [said, complaints] =
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let answers = Vec::from_iter(said.lines().skip(1).filter_map(|line| line.split_once(", ")));
    let [("valid", gas), ("invalid", _)] = answers[..] else { panic!("{said}{complaints}") };
    assert_eq!(complaints, "", "the compiler warns of a contract that is too large");
    println!("{name}: {gas}");
}

fn gadget_verifies(name: &str, builder: Builder) {
    let (circuit, witness) = builder.finish().unwrap();
    let keys = prover::keys(&circuit);
    verifies(name, &keys.verifying, &prover::prove(&keys, &[witness], 14).unwrap());
}

#[test]
fn the_poseidon_gadget() {
    let mut builder = Builder::new();
    let [left, right] = [1, 2].map(|value| builder.input(value.into()));
    let hash = Poseidon::new(&mut builder).hash(&mut builder, left, right);
    builder.publish(hash);
    gadget_verifies("the Poseidon gadget", builder);
}

#[test]
fn the_sha256_gadget() {
    let mut builder = Builder::new();
    let bytes = b"abc".map(|byte| builder.input(byte.into()));
    let digest = Sha256::new(&mut builder).hash(&mut builder, &bytes);
    digest.into_iter().for_each(|word| builder.publish(word));
    gadget_verifies("the SHA-256 gadget", builder);
}
