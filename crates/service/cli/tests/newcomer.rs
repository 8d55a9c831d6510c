//! Does what the documents tell a newcomer to do, and makes a newcomer's mistakes.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

use shardproof_lab::process::free_port;

/// The `sh` blocks of a page, with free ports in place of these.
fn commands(page: &str, ports: &[&str]) -> String {
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let variable = |text: String, port: &&str| text.replace(port, &format!("$PORT_{port}"));
    let values = ports.iter().map(|port| format!("PORT_{port}={}\n", free_port().unwrap()));
    values.collect::<String>() + &ports.iter().fold(blocks.collect(), variable)
}

/// Runs a script in a stand-in for the repository's top, and returns what it printed.
fn run(commands: &str) -> String {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let top = tempfile::tempdir().unwrap();
    for name in ["circuits", "examples", "node_modules"] {
        symlink(repository.join(name), top.path().join(name)).unwrap();
    }
    fs::create_dir_all(top.path().join("target/release")).unwrap();
    symlink(env!("CARGO_BIN_EXE_shardproof"), top.path().join("target/release/shardproof"))
        .unwrap();

    let script = format!(
        "trap 'jobs -p | xargs -r kill || true; wait' EXIT\nPATH=$PWD/target/release:$PATH\n{commands}"
    );
    // The waiting loops would otherwise wait for ever on a program that failed to start.
    let output = Command::new("timeout")
        .args(["400", "bash", "-euxc", &script])
        .current_dir(&top)
        .env("SHARDPROOF_CACHE", top.path().join("cache"))
        .stdin(Stdio::null())
        .output()
        .unwrap();

    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout.into()
}

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

#[test]
fn the_tutorial_ends_with_its_proof_on_the_chain() {
    // A reader waits for a program in the background to start, and a script has to be told to.
    let waits = [
        ("--workers 4 &", " until [ -e tutorial/cluster/tenant.env ]; do sleep 1; done"),
        ("--size 2 &", "> span.log & until grep -qs 'spans go on' span.log; do sleep 1; done"),
        ("anvil.log &", " until grep -qs Listening tutorial/anvil.log; do sleep 1; done"),
    ];
    let wait = |script: String, (start, wait): (&str, &str)| {
        script.replace(start, &format!("{start}{wait}"))
    };
    let script = waits.into_iter().fold(commands(TUTORIAL, &["8545"]), wait).replace(
        "compile tutorial\n",
        "compile tutorial\nexport RPC_URL=http://127.0.0.1:$PORT_8545\n",
    );
    let stdout = run(&(script + ANOTHER_VERIFIER));
    let said = stdout.lines().filter(|it| it.starts_with("settled") || it.contains("no proof yet"));
    let said = Vec::from_iter(said.map(|line| line.split(',').next().unwrap()));
    let waits = "the registry has no proof yet that starts at batch 2";
    assert_eq!(said, ["settled batches 0 to 1", waits, "settled batches 2 to 2"], "{stdout}");
    for news in ["span 0 recorded", "span 1 recorded"] {
        assert!(stdout.contains(news), "{stdout}");
    }
}

/// After the tutorial, the rollup changes its verifier. A proof under the old one no longer counts.
const ANOTHER_VERIFIER: &str = r#"
sequencer() { node examples/committed-rollup/sequencer.mjs "$@"; }
NEXT=$(sequencer change tutorial/Verifier.sol 2)
sequencer commit 1 more
shardproof submit --circuit "$CIRCUIT" --batch 2 --input more --wait
shardproof span --until 3
for verifier in "$SHARDPROOF_VERIFIER" "$NEXT"; do
  shardproof relay --spans --verifier "$verifier" --confirmations 1 --from 1 --until 2 \
    --signer-url "$RPC_URL" --account 0x70997970C51812dc3A010C7d01b50e0d17dc79C8
  sequencer settle
done
"#;

#[test]
fn the_tutorial_has_as_few_commands_as_it_says() {
    let blocks = TUTORIAL.split("```").skip(1).step_by(2);
    let lines: Vec<_> = blocks.flat_map(|block| block.lines().skip(1)).collect();
    assert!(!lines.iter().any(|line| line.contains("&&") || line.contains([';', '|'])));
    let count = lines.iter().filter(|line| !line.ends_with('\\')).count();
    assert!(count < 15 && TUTORIAL.contains(&format!("In {count} commands")), "{count}");
}

const FIRST_DAY: &str = r#"
says() { # runs a command until it has said the text
  "${@:2}" > said 2>&1 & until grep -qF -e "$1" said; do sleep 0.1; done
  kill $! || true; wait $! || true; rm said
}
export SHARDPROOF_URL=https://localhost:$PORT_7400
export SHARDPROOF_TOKEN=$(sed -n 's/^tollgate = \["\(.*\)"\]/\1/p' config/tenants.toml)
export SHARDPROOF_CA=config/ca.pem
shardproof generate --kind rollup --gates 2^12 --seed 1 --batches 2 --out .
CIRCUIT=$(shardproof register --circuit circuit)
says "64 hexadecimal digits" shardproof submit --circuit circuit --batch 0 --witness 0.wtns
says "waiting for batch 0" shardproof submit --circuit $CIRCUIT --batch 1 --witness 1.wtns --wait
shardproof submit --circuit $CIRCUIT --batch 0 --witness 0.wtns --wait

shardproof up --dir other --workers 1 --gates 2^4 > other.txt &
until [ -s other.txt ]; do sleep 0.1; done
says "already" shardproof up --dir other
says "ticket" shardproof worker --coordinators https://localhost:$PORT_7401
says "check that --ca" shardproof worker --coordinators https://localhost:$PORT_7401 --ca other/config/ca.pem
says "the gateway's port" shardproof worker --coordinators "$(sed -n 's/.*URL=http\([^ ]*\).*/https\1/p' other/tenant.env)"
"#;

#[test]
fn a_service_started_by_hand_proves_and_mistakes_are_explained() {
    let page = include_str!("../../../../docs/operations.md");
    let section = page.split("\n## ").find(|section| section.starts_with("A coordinator")).unwrap();
    let start = commands(section, &["7400", "7401"]);
    let stdout = run(&format!("{start}{FIRST_DAY}"));
    assert!(stdout.contains("batch 0: published"), "{stdout}");
}
