//! What users of any command line expect.

use std::process::Command;

use shardproof_lab::scratch::Scratch;

/// Runs a script in a folder with a circuit, its keys and a witness. Returns all that it said.
fn run(script: &str) -> String {
    let folder = Scratch::new();
    let start = "{ $SP generate --kind random --gates 64 --seed 1 --batches 1 --out .
        $SP setup --insecure-seed 1 --gates 64 --out srs
        $SP keygen --srs srs --circuit circuit --out keys; } >/dev/null 2>&1
        exec 2>&1";
    let mut shell = Command::new("bash");
    shell.args(["-ec", &format!("{start}\n{script}")]).current_dir(&folder);
    shell.env("SP", env!("CARGO_BIN_EXE_shardproof"));
    let output =
        shell.env("TOP", concat!(env!("CARGO_MANIFEST_DIR"), "/../../..")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn no_output_takes_the_place_of_an_input() {
    let said = run(r#"
        here=$PWD
        (cd $TOP && node_modules/.bin/circom2 tests/circom/unused_inputs.circom --r1cs -l node_modules -o $here)
        ln -s unused_inputs.r1cs link
        sha256sum unused_inputs.r1cs 0.wtns keys/verifying.key > sums
        $SP convert --circuit unused_inputs.r1cs --out unused_inputs.r1cs || true
        $SP convert --circuit unused_inputs.r1cs --out link || true
        $SP contract --key keys/verifying.key --out keys/../keys/verifying.key || true
        $SP prove --keys keys --witness 0.wtns --proof 0.wtns --public public.json || true
        sha256sum --check sums
        for again in 1 2; do $SP convert --circuit link --out converted; done
    "#);
    assert_eq!(said.matches("another option names the same file").count(), 4, "{said}");
}

#[test]
fn a_dash_is_standard_input_or_output() {
    run("set -o pipefail
        $SP prove --keys keys --witness 0.wtns --proof proof --public public.json
        $SP prove --keys keys --witness 0.wtns --proof - --public again.json |
            $SP verify --key keys/verifying.key --proof - --public public.json
        cat circuit | $SP inspect --circuit -
        [ ! -e ./- ]");
}

/// The pipe has lost its reader before the command starts.
#[test]
fn a_reader_that_has_had_enough_is_no_error_to_speak_of() {
    let said = run("mkfifo pipe; exec 3<>pipe 4>pipe 3<&-
        $SP inspect --circuit circuit >&4 || echo $?
        $SP inspect --circuit missing 2>&4 || echo $?");
    assert_eq!(said, "141\n2\n");
}

#[test]
fn each_command_tells_the_version() {
    assert!(run("$SP relay --version").contains(env!("CARGO_PKG_VERSION")));
}
