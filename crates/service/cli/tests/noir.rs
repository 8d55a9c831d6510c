//! The commands on programs that Noir's own compiler makes of `tests/noir/`.

mod common;
#[path = "common/says.rs"]
mod says;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::Folder;
use serde_json::{Value, json};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const INPUTS: &str = include_str!("../../../../tests/noir/medley/Prover.toml");
const PROVE: &str = "prove --keys keys --program program.json --proof proof --public public.json";

fn node(script: &str, first: &str, out: &Path, flags: &str) {
    let mut node = Command::new("node");
    node.args([script, first]).arg(out).args(flags.split_whitespace()).current_dir(ROOT);
    let output = node.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn compiled(name: &str) -> Folder {
    let (folder, package) = (Folder::new(), format!("tests/noir/{name}"));
    node("circuits/noir/compile.mjs", &package, &folder.path("program.json"), "");
    folder
}

impl Folder {
    fn make_keys(&self) {
        self.run(0, "setup --insecure-seed 1 --scheme powers --gates 2^16 --out srs");
        self.run(0, "keygen --srs srs --circuit program.json --out keys");
    }

    /// The public inputs of a proof that verifies.
    #[track_caller]
    fn prove(&self, files: &str) -> Value {
        self.run(0, &format!("{PROVE} {files}"));
        self.run(0, "verify --key keys/verifying.key --proof proof --public public.json");
        serde_json::from_slice(&fs::read(self.path("public.json")).unwrap()).unwrap()
    }

    fn write_inputs(&self, changes: &[(&str, &str)]) {
        let text = changes.iter().fold(INPUTS.to_owned(), |text, it| text.replacen(it.0, it.1, 1));
        fs::write(self.path("Prover.toml"), text).unwrap();
    }
}

#[test]
fn a_program_is_proved_from_its_prover_toml_and_fails_in_noirs_words() {
    let folder = compiled("medley");
    folder.make_keys();
    folder.write_inputs(&[("twice", "\u{feff}return = [125, -6, 99]\r\ntwice")]);
    assert_eq!(
        folder.prove("--input Prover.toml"),
        json!(["3", "5", "7", "15", "125", "250", "99"])
    );
    // The call that would fail is not made.
    folder.write_inputs(&[("\"2\"", "0"), ("true", "false"), ("\"0x05\"", "-5")]);
    assert_eq!(folder.prove("--input Prover.toml")[4], "26");

    let fails = |status, from, to: &str, parts: &[&str]| {
        folder.write_inputs(&[(from, to)]);
        let parts = [&["Prover.toml"], parts].concat();
        folder.says(status, &format!("{PROVE} --input Prover.toml"), &parts);
    };
    fails(1, "\"2\"", "3", &["Assertion failed: it is odd", "main.nr:26:5: assert(index * 2"]);
    fails(1, "\"2\"", "0", &["0x03 may not be squared", "main.nr:10:", "main.nr:34:"]);
    fails(1, "\"2\"", "8", &["eight has no half", "main.nr:19:", "main.nr:25:"]);
    fails(1, "\"2\"", "6", &["Index out of bounds", "main.nr:28:"]);
    fails(1, "-3", "-1", &["Order { change: -1, tag: ab, choice: (true, 0x0a) }", "main.nr:30:"]);
    fails(1, "-3", "-128", &["attempt to multiply with overflow", "main.nr:35:"]);
    fails(1, "twice", "return = [124, -6, 99]\ntwice", &["returns [125,", "says [124,"]);
    fails(2, "\"2\"", "10", &["the oracle `price`"]);
    fails(2, "-3", "128", &["`order.change` must be from -128 to 127"]);
    fails(2, "15", "256", &["`mask` must be from 0 to 255"]);
    fails(2, "15", "1.5", &["`mask` must be a whole number"]);
    fails(2, "0x05", &format!("0x{}", "f".repeat(64)), &["`items[1]` must be from"]);
    fails(2, "3, ", "", &["`items` must be a list of 3"]);
    fails(2, "\"ab\"", "\"abc\"", &["`order.tag` must be a string of 2 bytes"]);
    fails(2, "tag", "label", &["`order.tag` is missing"]);
    fails(2, "mask =", "mask", &["line 3"]);
    folder.says(2, &format!("{PROVE} --witness proof"), &["neither a witness"]);
}

#[test]
fn nargos_witnesses_give_the_proof_that_their_inputs_give() {
    let folder = Folder::new();
    node("circuits/noir/make.mjs", "poseidon2", folder.0.path(), "--size 2 --batches 2");
    node("circuits/noir/make.mjs", "poseidon2", &folder.path("other"), "--size 3");
    let report = folder.run(0, "inspect --circuit program.json --witness 0.gz");
    assert_eq!([&report["sampled"], &report["public_inputs"]], [&json!(true), &json!(1)]);
    assert_eq!(report["other_layouts"][3]["layout"], "lookups");
    folder.make_keys();
    let prove = |files| (folder.prove(files), fs::read(folder.path("proof")).unwrap());
    assert_eq!(prove("--witness 0.gz --witness 1.gz"), prove("--input 0.json 1.json"));

    let says = |status, file, parts: &[&str]| {
        folder.says(status, &format!("{PROVE} --witness {file}"), parts)
    };
    says(1, "other/0.gz", &["Cannot satisfy constraint", "main.nr:5:"]);
    fs::write(folder.path("cut.gz"), &fs::read(folder.path("0.gz")).unwrap()[..100]).unwrap();
    says(2, "cut.gz", &["cut.gz", "is cut off"]);
    folder.says(
        2,
        "prove --keys keys --witness 0.gz --proof p --public q",
        &["give its --program"],
    );
}

#[test]
fn a_program_of_hashes_gets_lookups_unless_a_layout_is_named() {
    let folder = Folder::new();
    node("circuits/noir/make.mjs", "keccak", folder.0.path(), "--size 2");
    folder.make_keys();
    assert_eq!(folder.prove("--input 0.json").as_array().unwrap().len(), 4);
    let rows = |flags| {
        folder.run(0, &format!("convert --circuit program.json --out rows {flags}"))["gates"]
            .as_u64()
            .unwrap()
    };
    assert!(rows("--layout plain") > 8 * rows(""));
    assert_eq!(folder.run(0, "inspect --circuit rows")["layout"], "lookups");
    folder.says(2, "inspect --circuit rows --layout lookups", &["only a Noir program"]);
}

#[test]
fn what_cannot_be_proved_is_refused_by_name() {
    let (folder, inspect) = (compiled("ecdsa"), "inspect --circuit program.json");
    folder.says(2, inspect, &["`ecdsa_secp256k1` is not supported", "main.nr:2:"]);
    let program = fs::read_to_string(folder.path("program.json")).unwrap();
    for (damaged, reason) in [
        (&program[..program.len() / 2], "it is not a program of `nargo compile`"),
        (&program.replace("\"H4sI", "\"AAAA"), "its bytecode, from Noir 1.0.0-beta.26"),
    ] {
        fs::write(folder.path("program.json"), damaged).unwrap();
        folder.says(2, inspect, &["program.json", reason]);
    }
}
