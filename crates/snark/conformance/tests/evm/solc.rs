//! The Solidity compiler of package.json.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::thread;

use serde_json::{Value, json};

const SOLC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../node_modules/.bin/solcjs");
/// Each has one thread, and some hundred megabytes.
const MOST_PROCESSES: usize = 8;
/// For each process, since starting the compiler takes longer than compiling a source.
const FEWEST_SOURCES: usize = 4;

/// Compiles each source, and gives the creation code of its contract called `contract`.
pub fn compile(contract: &str, sources: &[String]) -> Vec<Vec<u8>> {
    compile_all(sources).into_iter().map(|mut all| all.remove(contract).unwrap()).collect()
}

/// The creation code of every contract of each source, by name.
pub fn compile_all(sources: &[String]) -> Vec<BTreeMap<String, Vec<u8>>> {
    let shares = sources.chunks(sources.len().div_ceil(MOST_PROCESSES).max(FEWEST_SOURCES));
    thread::scope(|scope| {
        let running: Vec<_> = shares.map(|share| scope.spawn(|| in_one_process(share))).collect();
        running.into_iter().flat_map(|share| share.join().unwrap()).collect()
    })
}

/// The same for one source, from the compiler's other pipeline.
pub fn compile_via_ir(source: &str) -> BTreeMap<String, Vec<u8>> {
    let outputs = json!({ "*": { "*": ["evm.bytecode.object"] } });
    let settings =
        json!({ "viaIR": true, "optimizer": { "enabled": true }, "outputSelection": outputs });
    let sources = json!({ "it": { "content": source } });
    let file = tempfile::NamedTempFile::new().unwrap();
    let input = json!({ "language": "Solidity", "sources": sources, "settings": settings });
    fs::write(&file, input.to_string()).unwrap();
    // It exits before it has written all to a pipe.
    let (answer, mut solc) = (tempfile::NamedTempFile::new().unwrap(), Command::new(SOLC));
    solc.arg("--standard-json").stdin(file.reopen().unwrap()).stdout(answer.reopen().unwrap());
    solc.status().unwrap();
    let text = fs::read_to_string(answer).unwrap();
    let output: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    let code = |it: &Value| hex::decode(it["evm"]["bytecode"]["object"].as_str().expect(&text));
    let contracts = output["contracts"]["it"].as_object().expect(&text);
    contracts.iter().map(|(name, contract)| (name.clone(), code(contract).unwrap())).collect()
}

fn in_one_process(sources: &[String]) -> Vec<BTreeMap<String, Vec<u8>>> {
    let folder = tempfile::tempdir().unwrap();
    let files: BTreeMap<_, _> = (0..).map(|i| format!("{i}.sol")).zip(sources).collect();
    for (name, source) in &files {
        fs::write(folder.path().join(name), source).unwrap();
    }
    let output = Command::new(SOLC)
        .args(["--optimize", "--bin", "--output-dir", "."])
        .args(files.keys())
        .current_dir(&folder)
        .output()
        .expect("solcjs is missing: run scripts/install/npm");
    let complaints = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && complaints.is_empty(), "{complaints}");
    let mut all = vec![BTreeMap::new(); sources.len()];
    for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        if let Some((i, contract)) = name.strip_suffix(".bin").and_then(|it| it.split_once("_sol_"))
        {
            let code = hex::decode(fs::read(file.path()).unwrap()).unwrap();
            all[i.parse::<usize>().unwrap()].insert(contract.to_owned(), code);
        }
    }
    all
}
