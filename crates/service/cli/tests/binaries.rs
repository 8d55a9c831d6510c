//! The binary that people deploy holds nothing of the lab, and the lab runs no other build of it.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use shardproof_local::binaries::LAB_COMMANDS;

const SHARDPROOF: &str = env!("CARGO_BIN_EXE_shardproof");
const LAB: &str = env!("CARGO_BIN_EXE_shardproof-lab");

/// Everything that the command printed.
#[track_caller]
fn run(status: i32, command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

/// A line for each crate that is linked, with its features.
fn dependencies(args: &str) -> String {
    let tree = "tree --frozen --edges normal --prefix none --format {lib}:{f}";
    run(0, Command::new(env!("CARGO")).args(tree.split(' ')).args(args.split(' ')))
}

#[test]
fn shardproof_depends_on_no_lab_and_no_fixture() {
    let deployed = dependencies("-p shardproof --no-default-features");
    let both = dependencies("-p shardproof");
    for name in ["shardproof_lab", "fixture"] {
        assert!(both.contains(name) && !deployed.contains(name), "{name} in\n{deployed}");
    }
}

#[test]
fn the_http_client_depends_on_no_grpc() {
    let (client, worker) =
        (dependencies("-p shardproof-client"), dependencies("-p shardproof-worker"));
    for name in ["tonic", "prost"] {
        assert!(worker.contains(name) && !client.contains(name), "{name} in\n{client}");
    }
}

/// A build of both binaries compiles the lab and the fixtures, so this looks at what was linked.
#[test]
fn shardproof_holds_no_symbol_of_the_lab_or_of_a_fixture() {
    let [deployed, lab] =
        [SHARDPROOF, LAB].map(|binary| run(0, Command::new("nm").args(["-C", binary])));
    for name in ["shardproof_lab::", "::rogue::", "::fuse::", "::simulator::", "::fixture::"] {
        let ours = |line: &&str| line.contains("shardproof_") && line.contains(name);
        let find = |symbols: &str| {
            // These have a module called `fuse` too.
            let is_foreign = |line: &str| {
                ["futures", "adapters::fuse", "stream_ext::fuse"].iter().any(|it| line.contains(it))
            };
            symbols.lines().filter(|line| !is_foreign(line)).find(ours).map(String::from)
        };
        assert!(find(&lab).is_some(), "the lab has no {name}");
        assert_eq!(find(&deployed), None);
    }
}

#[test]
fn a_command_of_the_lab_says_where_it_went() {
    for command in LAB_COMMANDS {
        let said = run(2, Command::new(SHARDPROOF).args(["--json", command, "--seed", "1"]));
        assert!(said.contains(&format!("shardproof-lab {command}")), "{said}");
        run(0, Command::new(LAB).args([command, "--help"]));
    }
}

#[test]
fn the_lab_refuses_a_missing_or_a_stale_shardproof() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let lab = dir.path().join("shardproof-lab");
    fs::hard_link(LAB, &lab).unwrap();
    let demo = || run(2, Command::new(&lab).arg("demo").env_remove("CARGO"));
    assert!(demo().contains("makes both: cannot run"), "{}", demo());
    symlink("/bin/echo", dir.path().join("shardproof")).unwrap();
    assert!(demo().contains(&format!("not {}", shardproof::VERSION)), "{}", demo());
}
