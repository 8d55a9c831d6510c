//! The Solidity compiler of package.json.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

/// Compiles each source, and gives the creation code of its contract called `contract`.
/// They go to one process, since starting the compiler takes longer than compiling.
pub fn compile(contract: &str, sources: &[String]) -> Vec<Vec<u8>> {
    let solc = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../node_modules/.bin/solcjs");
    let folder = tempfile::tempdir().unwrap();
    let files: BTreeMap<_, _> = (0..).map(|i| format!("{i}.sol")).zip(sources).collect();
    for (name, source) in &files {
        fs::write(folder.path().join(name), source).unwrap();
    }
    let output = Command::new(solc)
        .args(["--optimize", "--bin", "--output-dir", "."])
        .args(files.keys())
        .current_dir(&folder)
        .output()
        .expect("solcjs is missing: run scripts/install/npm");
    let complaints = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && complaints.is_empty(), "{complaints}");
    let code = |i| fs::read(folder.path().join(format!("{i}_sol_{contract}.bin"))).unwrap();
    (0..sources.len()).map(|i| hex::decode(code(i)).unwrap()).collect()
}
