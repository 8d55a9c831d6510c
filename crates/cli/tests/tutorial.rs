//! Runs the `sh` blocks of docs/tutorial.md as one script, in a stand-in for the repository's top.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

use shardproof_lab::process::free_port;

const TUTORIAL: &str = include_str!("../../../docs/tutorial.md");

#[test]
fn the_tutorial_ends_with_its_proofs_on_the_chain() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let top = tempfile::tempdir().unwrap();
    for name in ["examples", "node_modules"] {
        symlink(repository.join(name), top.path().join(name)).unwrap();
    }
    fs::create_dir_all(top.path().join("target/release")).unwrap();
    symlink(env!("CARGO_BIN_EXE_shardproof"), top.path().join("target/release/shardproof"))
        .unwrap();

    let blocks = TUTORIAL.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let commands = blocks.collect::<String>().replace("8545", &free_port().unwrap().to_string());
    let script = format!("trap 'jobs -p | xargs -r kill' EXIT\n{commands}");
    // The page's waiting loops would otherwise wait for ever on a program that failed to start.
    let output = Command::new("timeout")
        .args(["300", "bash", "-euxc", &script])
        .current_dir(&top)
        .stdin(Stdio::null())
        .output()
        .unwrap();

    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let accepted = stdout.lines().filter_map(|line| line.split_once(" accepted for "));
    let batches: Vec<_> = accepted.map(|(batch, _)| batch).collect();
    assert_eq!(batches, ["batch 0", "batch 1", "batch 2"], "{stdout}");
}
