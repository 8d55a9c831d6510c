//! The ways of deploying in `deploy/`. Their tools are Python's, so `tests/packaging/` has the tests.

use std::env;
use std::path::Path;
use std::process::Command;

use shardproof_lab::process::free_port;

#[test]
fn each_way_of_deploying_is_valid_and_its_commands_prove_a_batch() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let bin = Path::new(env!("CARGO_BIN_EXE_shardproof")).parent().unwrap();
    let mut python = Command::new(root.join(".tools/packaging/bin/python"));
    python.arg(root.join("tests/packaging/test_packaging.py")).arg("--verbose");
    python.env("PATH", format!("{}:{}", bin.display(), env::var("PATH").unwrap()));
    python.envs(
        ["PORT_7400", "PORT_7401", "PORT_7402"]
            .map(|name| (name, free_port().unwrap().to_string())),
    );
    let output = python.output().expect("scripts/install/packaging installs its tools");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    assert!(!said.contains(" ... skipped"), "{said}");
}
