//! The circuits in `circuits/`, through circom, the benchmark and the service.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use shardproof_circuit::{Circuit, R1csChoice, R1csLayout, Witness};
use shardproof_prover::fixture::Fixture;
use tempfile::TempDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// The smallest size of a circuit with two witnesses, where `--compiled` looks for it.
fn make(name: &str, kept: &TempDir) -> PathBuf {
    make_with(name, kept.path().join(format!("{name}-O1")), "--witnesses 2")
}

fn make_with(name: &str, folder: PathBuf, flags: &str) -> PathBuf {
    let mut make = Command::new(Path::new(ROOT).join("circuits/make.mjs"));
    let made = make.arg(name).arg(&folder).args(["--size", "1"]).args(flags.split(' ')).output();
    let made = made.expect("scripts/install/npm asks for Node.js");
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    folder
}

fn bench(args: &str) -> Output {
    let small = "bench --json --workers 2 --warmups 1 --yardstick-runs 0";
    let mut lab = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    lab.args(small.split(' ').chain(args.split(' '))).output().unwrap()
}

fn report(args: &str) -> Value {
    let output = bench(args);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn own_files(folder: &Path) -> String {
    format!("--circuit {0}/circuit.r1cs --witness-dir {0}/witnesses", folder.display())
}

#[test]
fn every_circuit_is_proved_from_its_files() {
    for name in ["sha256", "curve", "bigint", "poseidon"] {
        let kept = TempDir::new().unwrap();
        assert_eq!(report(&format!("{} --jobs 1", own_files(&make(name, &kept))))["verified"], 1);
    }
}

/// In the smallest chunks that the service chooses. The file has 32 bytes a constraint.
#[test]
fn little_of_a_witness_travels() {
    for (name, most) in [("payments", 1.5), ("curve", 2.0)] {
        let kept = TempDir::new().unwrap();
        let folder = make(name, &kept);
        let circuit = Circuit::open(folder.join("circuit.r1cs")).unwrap();
        let witness = Witness::open(folder.join("witnesses/0000.wtns")).unwrap();
        let plain = R1csChoice::Given(R1csLayout::Plain);
        let plain = Circuit::open_with(folder.join("circuit.r1cs"), plain).unwrap();
        let constraints = plain.source_constraints(0..plain.gates()).unwrap().into_iter().max();
        let bytes = Fixture::new(&circuit, &witness, 13).slices.concat().len();
        assert!(bytes as f64 <= most * f64::from(constraints.unwrap()), "{name}: {bytes} bytes");
    }
}

#[test]
fn a_folder_with_too_few_witnesses_is_refused() {
    let kept = TempDir::new().unwrap();
    let output = bench(&format!("{} --jobs 2", own_files(&make("poseidon", &kept))));
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("all 2 witnesses are used"));
}

#[test]
fn copies_fill_the_size_and_two_witnesses_serve_more_jobs() {
    let kept = TempDir::new().unwrap();
    make("poseidon", &kept);
    let kind = format!("--kind poseidon --compiled {}", kept.path().display());
    let report = report(&format!("{kind} --gates 2^13 --jobs 4 --check-local"));
    assert_eq!((&report["verified"], &report["equal_to_local"]), (&4.into(), &4.into()));
    assert!((1 << 12..=1 << 13).contains(&report["gates"].as_u64().unwrap()), "{report}");
}

#[test]
fn tenants_start_from_inputs_by_the_library_and_by_commands() {
    let kept = TempDir::new().unwrap();
    make("poseidon", &kept);
    make_with("poseidon", kept.path().join("poseidon-O1-x1"), "--serial --witnesses 61");
    let kind = format!("--kind poseidon --compiled {} --from-inputs", kept.path().display());
    let batches = format!("{kind} --gates 8 --witnesses 8 --scheme powers --width 2 --jobs 2");
    let binaries = Path::new(env!("CARGO_BIN_EXE_shardproof")).parent().unwrap().display();
    for way in [String::new(), format!(" --binaries {binaries}")] {
        assert_eq!(report(&format!("{batches}{way}"))["verified"], 2);
    }
}

#[test]
fn payments_chain_and_cannot_be_altered() {
    let kept = TempDir::new().unwrap();
    let folder = make("payments", &kept);
    let public = |stem| Witness::open(folder.join(format!("witnesses/{stem}.wtns")))?.public(3);
    let [first, second] = ["0000", "0001"].map(|stem| public(stem).unwrap());
    assert!(first[0] != first[1] && first[1] == second[0]);
    assert_eq!(report(&format!("{} --jobs 1", own_files(&folder)))["verified"], 1);

    let honest: Value =
        serde_json::from_slice(&fs::read(folder.join("inputs/0000.json")).unwrap()).unwrap();
    let is_accepted = |input: &Value| {
        fs::write(folder.join("input.json"), input.to_string()).unwrap();
        let mut snarkjs = Command::new(Path::new(ROOT).join("node_modules/.bin/snarkjs"));
        snarkjs.args(["wtns", "calculate", "circuit_js/circuit.wasm", "input.json", "out.wtns"]);
        snarkjs.current_dir(&folder).output().unwrap().status.success()
    };
    assert!(is_accepted(&honest));
    for part in ["/signature/0/2", "/oldRoot", "/newRoot", "/dataHash", "/amount/0"] {
        let mut altered = honest.clone();
        *altered.pointer_mut(part).unwrap() = "1".into();
        assert!(!is_accepted(&altered), "{part}");
    }
}
