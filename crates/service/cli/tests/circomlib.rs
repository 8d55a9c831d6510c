//! The circuits in `tests/circom`, compiled by circom, then proved and verified. snarkjs is the
//! reference for the number of gates, the public values, and which constraint a bad witness breaks.
//! `--nocapture` shows the numbers of gates.

mod common;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::Folder;
use serde_json::{Value, json};
use shardproof_calculator::{Calculator, Input, Interest};
use shardproof_circuit::Witness;

/// Runs a tool of package.json, and returns all that it printed.
fn npm_tool(tool: &str, folder: &Folder, args: &str) -> String {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let path = |arg: &str| arg.strip_prefix('@').map_or(arg.into(), |name| folder.path(name));
    let mut command = Command::new(root.join("node_modules/.bin").join(tool));
    let output = command.args(args.split_whitespace().map(path)).current_dir(root).output();
    let output = output.expect("scripts/install/npm installs the tool");
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

fn number_after(label: &str, text: &str) -> u64 {
    let (_, rest) = text.split_once(label).unwrap_or_else(|| panic!("no {label:?} in {text}"));
    rest.split(|c: char| !c.is_ascii_digit()).next().unwrap().parse().unwrap()
}

fn read_json(folder: &Folder, name: &str) -> Value {
    serde_json::from_slice(&fs::read(folder.path(name)).unwrap()).unwrap()
}

/// Returns the public values that the proof was verified against.
fn prove(name: &str, optimization: &str, input: &Value) -> Value {
    let folder = Folder::new();
    let snarkjs = |args: String| npm_tool("snarkjs", &folder, &args);
    let compile = format!(
        "tests/circom/{name}.circom --r1cs --sym --wasm {optimization} -l node_modules -o @"
    );
    let compiled = npm_tool("circom2", &folder, &compile);
    assert!(compiled.contains("Everything went okay"), "{compiled}");
    fs::write(folder.path("input"), input.to_string()).unwrap();
    let calculated = snarkjs(format!("wtns calculate @{name}_js/{name}.wasm @input @good.wtns"));
    assert_eq!(calculated, "");

    // snarkjs reports its count before it finds that these powers of tau are too few.
    snarkjs("powersoftau new bn128 1 @tau".into());
    let theirs =
        number_after("Plonk constraints: ", &snarkjs(format!("plonk setup @{name}.r1cs @tau @z")));
    folder.run(0, &format!("setup --gates {theirs} --insecure-seed 1 --out srs"));
    let key = folder.run(0, &format!("keygen --srs srs --circuit {name}.r1cs --out keys"));
    println!("{name} {optimization}: {} gates, snarkjs {theirs}", key["gates"]);
    assert!(key["gates"].as_u64().unwrap() <= theirs);

    let files = "--proof proof --public public";
    folder.run(0, &format!("prove --keys keys --witness good.wtns --chunks 8 {files}"));
    folder.run(0, &format!("verify --key keys/verifying.key {files}"));
    snarkjs("wtns export json @good.wtns @values".into());
    let (public, values) = (read_json(&folder, "public"), read_json(&folder, "values"));
    let info = snarkjs(format!("r1cs info @{name}.r1cs"));
    let count = number_after("Outputs: ", &info) + number_after("Public Inputs: ", &info);
    assert_eq!(public.as_array().unwrap()[..], values.as_array().unwrap()[1..=count as usize]);

    let from_input = format!("--calculator {name}_js/{name}.wasm --input input --cache cache");
    folder.run(0, &format!("prove --keys keys {from_input} --proof same --public public"));
    assert!(fs::read(folder.path("same")).unwrap() == fs::read(folder.path("proof")).unwrap());

    let mut bad = fs::read(folder.path("good.wtns")).unwrap();
    let changed = values.as_array().unwrap().len() * 3 / 4;
    bad[Witness::HEADER_BYTES as usize + 32 * changed] ^= 2;
    fs::write(folder.path("bad.wtns"), bad).unwrap();
    let refusal = folder.run(1, "prove --keys keys --witness bad.wtns --proof none --public none");
    let checked = snarkjs(format!("wtns check @{name}.r1cs @bad.wtns"));
    assert_eq!(refusal["constraint"], number_after("at constraint ", &checked));
    assert!(!folder.path("none").exists());
    let named =
        folder.run(1, &format!("prove --keys keys --witness bad.wtns --sym {name}.sym {files}"));
    let reason = named["reason"].as_str().unwrap();
    assert!(reason.contains("main.") && !reason.contains("wire "), "{reason}");

    for layout in ["plain", "six", "bits", "quintic"] {
        let made =
            folder.run(0, &format!("convert --circuit {name}.r1cs --layout {layout} --out c"));
        println!("{name} {optimization}: {} gates as {layout}", made["gates"]);
        fs::remove_dir_all(folder.path("keys")).unwrap();
        folder.run(0, "keygen --srs srs --circuit c --out keys");
        folder.run(0, &format!("prove --keys keys --witness good.wtns --chunks 8 {files}"));
        assert_eq!(read_json(&folder, "public"), public);
        let again = folder.run(1, &format!("prove --keys keys --witness bad.wtns {files}"));
        assert_eq!(again["constraint"], refusal["constraint"]);
    }
    public
}

#[test]
fn a_poseidon_merkle_path() {
    let input = json!({ "leaf": 77, "siblings": [1, 2, 3, 4], "isRight": [0, 1, 1, 0] });
    let public = prove("membership", "--O1", &input);
    assert_eq!(public[1], "77");
    assert_eq!(prove("membership", "--O2", &input), public);
}

#[test]
fn sha256_of_abc() {
    let bits = |word: u32, count: u32| (0..count).rev().map(move |i| (word >> i & 1).to_string());
    let public = prove("sha256", "--O1", &json!({ "in": bits(0x61_6263, 24).collect::<Vec<_>>() }));
    assert_eq!(public.as_array().unwrap()[..32], bits(0xba78_16bf, 32).collect::<Vec<_>>());
}

#[test]
fn curve_arithmetic() {
    prove("signature", "--O2", &json!({ "secret": "123456789123456789", "message": 5 }));
}

#[test]
fn no_public_input_and_thousands_of_terms() {
    let values: Vec<_> = (0..3000).collect();
    assert_eq!(prove("private_sum", "--O2", &json!({ "values": values })), json!([]));
}

#[test]
fn public_inputs_that_no_constraint_mentions() {
    let input = json!({ "recipient": 11, "secret": 12, "fee": 13, "nonce": 14 });
    assert_eq!(prove("unused_inputs", "--O1", &input), json!(["0", "11", "13", "14"]));
}

#[test]
fn inputs_may_be_buses_and_wrong_ones_get_circoms_message() {
    let folder = Folder::new();
    npm_tool("circom2", &folder, "tests/circom/buses.circom --r1cs --wasm -o @");
    folder.run(0, "setup --gates 16 --insecure-seed 1 --out srs");
    folder.run(0, "keygen --srs srs --circuit buses.r1cs --out keys");
    let prove = |status, second: Value| {
        let input = json!({ "points": [{ "x": 3, "y": [0, 0] }, second] });
        fs::write(folder.path("input"), input.to_string()).unwrap();
        let from = "--calculator buses_js/buses.wasm --input input --cache cache";
        folder.run(status, &format!("prove --keys keys {from} --proof proof --public public"))
    };
    prove(0, json!({ "x": 5, "y": [0, 7] }));
    assert_eq!(read_json(&folder, "public"), json!(["21"]));
    for (second, expected) in [
        (json!({ "x": 6, "y": [0, 7] }), "Assert Failed. Error in template Buses_0 line: 12"),
        (json!({ "x": 5, "y": 7 }), "Not enough values for input signal points[1].y"),
        (json!({ "x": 5, "z": 7 }), "Signal points[1].z not found"),
        (json!({ "x": 5 }), "Not all inputs have been set. Only 4 out of 6"),
    ] {
        let reason = prove(1, second)["reason"].take();
        assert!(reason.as_str().unwrap().starts_with(expected), "{reason}");
    }
}

/// We run circom's WebAssembly with shortcuts in its field functions, and snarkjs runs it as it is.
#[test]
fn every_operator_gives_what_circoms_own_code_gives() {
    let folder = Folder::new();
    npm_tool("circom2", &folder, "tests/circom/operators.circom --wasm -o @");
    let edges = [31, 32, 63, 64].map(|bits| [bits, (1i128 << bits) - 1, 1 << bits]);
    let values = [0, 1, 7, 46_341, -1, -9].iter().chain(edges.as_flattened());
    let input = json!({ "in": Vec::from_iter(values.map(i128::to_string)) }).to_string();
    fs::write(folder.path("input"), &input).unwrap();
    npm_tool("snarkjs", &folder, "wtns calculate @operators_js/operators.wasm @input @theirs");
    let wasm = fs::read(folder.path("operators_js/operators.wasm")).unwrap();
    let (calculator, interest) = (Calculator::compile(&wasm).unwrap(), Interest::default());
    let inputs = Input::parse(input.as_bytes()).unwrap();
    let ours = calculator.calculate(&inputs, 1, &interest.wanted(), || ()).unwrap().remove(0);
    let theirs = Witness::open(folder.path("theirs")).unwrap();
    assert_eq!((0..theirs.words().len()).find(|&at| ours.words()[at] != theirs.words()[at]), None);
}
