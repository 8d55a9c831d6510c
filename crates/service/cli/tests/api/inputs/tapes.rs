//! circom's own calculators, which get a tape wherever they run.

#[path = "../../../../../frontends/calculator/tests/circom/mod.rs"]
mod circom;

use std::fs;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use serde_json::{Value, json};
use shardproof_client::{Input, Slicing, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_protocol::api::{FailureCode, JobState};
use shardproof_verifier::parse_public;

use self::circom::squares;
use crate::common::Folder;
use crate::lone::log;
use crate::service::{OURS, SMALL, Service, by, eventually};

fn batch(all: impl IntoIterator<Item = i64>) -> Vec<Input> {
    let all = Value::from_iter(all.into_iter().map(|x| json!({ "x": x })));
    Input::parse(all.to_string().as_bytes()).unwrap()
}

/// Alice registers `good.r1cs` with a calculator.
async fn register(service: &Service, calculator: &str) -> Digest {
    let id = service.alice.register(&service.folder.path("good.r1cs"), Some(64), |_| {}).await;
    let id = id.unwrap().id;
    service.alice.set_calculator(id, &service.folder.path(calculator)).await.unwrap();
    id
}

/// Has `prove` leave the tapes of `good.wasm` and `other.wasm` in the cache, and swaps the first's.
fn prove_and_swap(folder: &Folder) -> String {
    let [good, other] = [("good", 0), ("other", 5)]
        .map(|(name, error)| circom::compile(folder.0.path(), name, &squares(error)));
    folder.run(0, "setup --gates 512 --insecure-seed 1 --out own.srs");
    folder.run(0, "keygen --srs own.srs --circuit good.r1cs --out keys");
    fs::write(folder.path("input"), r#"{"x": -1}"#).unwrap();
    let prove =
        "prove --keys keys --input input --cache cache --proof proof --public public --calculator";
    folder.run(0, &format!("{prove} good.wasm"));
    folder.run(1, &format!("{prove} other.wasm"));
    circom::swap_tape(&folder.path("cache"), &good, &other);
    format!("{prove} good.wasm")
}

/// Its status, and its standard error.
fn run(folder: &Folder, args: &str) -> (i32, String) {
    let output = Command::new(OURS).args(args.split(' ')).current_dir(&folder.0).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn prove_says_which_input_of_a_file_failed() {
    let folder = Folder::new();
    circom::compile(folder.0.path(), "good", &squares(0));
    folder.run(0, "setup --gates 512 --insecure-seed 1 --out srs");
    folder.run(0, "keygen --srs srs --circuit good.r1cs --out keys");
    fs::write(folder.path("both"), r#"[{"x": 1}, {"y": 1}]"#).unwrap();
    let files = "--calculator good.wasm --input both --cache cache --proof proof --public public";
    let (status, said) = run(&folder, &format!("prove --keys keys {files}"));
    assert!(status == 1 && said.contains("input 1 (both) gives no witness"), "{said}");
}

#[tokio::test]
async fn a_command_leaves_a_tape_for_the_next_and_a_wrong_one_fails_no_proof_or_job() {
    let service = Service::start(SMALL).await;
    let (folder, prove) = (&service.folder, prove_and_swap(&service.folder));
    let (circuit, proof) = (register(&service, "good.wasm").await, fs::read(folder.path("proof")));
    let (url, token) = (&service.cluster.urls()[0], service.token("alice"));
    let submit = format!(
        "submit --circuit {circuit} --batch 0 --input input --slicing client --wait --url {url} --token {token} --cache cache"
    );
    for command in [&prove, &submit] {
        let (status, said) = run(folder, command);
        assert!(status == 0 && said.contains("a tape gave a wrong witness"), "{said}");
    }
    assert!(fs::read(folder.path("proof")).unwrap() == proof.unwrap());
    let job = service.settled(0).await;
    assert_eq!((job.state, job.tries), (JobState::Published, 1));
    assert_eq!(service.alice.proof(0).await.unwrap().public, ["1"]);
    assert_eq!(service.alice.open_uploads().await.unwrap(), []);

    fs::write(folder.path("input"), r#"{"x": 13}"#).unwrap();
    for command in [prove, submit.replace("--batch 0", "--batch 1")] {
        let (status, said) = run(folder, &command);
        assert!(status == 1 && said.contains("input 0 logs: the square of 13 is 169"), "{said}");
    }
    assert!(!service.settled(1).await.failure.unwrap().reason.contains("169"));
}

#[tokio::test]
async fn a_leader_gives_the_same_jobs_with_a_tape_as_without() {
    let service = Service::start(SMALL).await;
    for (name, error) in [("good", 0), ("other", 5)] {
        circom::compile(service.folder.0.path(), name, &squares(error));
    }
    let (circuit, alice) = (register(&service, "good.wasm").await, &service.alice);
    let send = async |number, inputs| {
        alice
            .submit_inputs(circuit, number, inputs, by(Slicing::Coordinator), || ())
            .await
            .unwrap();
        service.settled(number).await
    };
    let tapes =
        || log(&service.cluster.coordinators[0]).matches("a calculator has its tape").count();
    let failed = send(0, batch([13, 2])).await.failure.unwrap();
    assert_eq!(failed.code, FailureCode::CalculatorFailed);
    let first = send(0, batch(0..8)).await;
    eventually("the tape", async || tapes() == 1).await;
    assert_eq!(send(1, batch([13, 2])).await.failure.unwrap(), failed);
    assert_eq!(send(0, batch(0..8)).await.statement, first.statement);
    assert_eq!(send(1, batch(20..28)).await.state, JobState::Published);

    let public = parse_public(&alice.proof(1).await.unwrap().public).unwrap();
    let (mut inputs, mut public, options) = (batch(20..28), public, SubmitOptions::default());
    inputs.rotate_left(1);
    public.rotate_left(1);
    alice.submit_stated_inputs(circuit, 2, &inputs, &public, options).await.unwrap();
    assert_eq!(service.settled(2).await.state, JobState::Published);

    // Its witnesses break the circuit, by the tape too.
    alice.set_calculator(circuit, &service.folder.path("other.wasm")).await.unwrap();
    let without = send(3, batch([3, 4])).await.failure.unwrap();
    eventually("the other tape", async || tapes() == 2).await;
    assert_eq!(without.code, FailureCode::UnsatisfiedWitness);
    assert_eq!(send(4, batch([3, 5])).await.failure.unwrap().reason, without.reason);
}

#[test]
fn the_tracer_holds_nothing_that_its_command_has_inherited() {
    let folder = Folder::new();
    // Its trace takes about a second of CPU at the lowest priority, and its proof some milliseconds.
    let source = "function busy(a) { var n = 0; while (n != a) { n++; } return n; }
        template T() { signal input a; signal output b; signal c <-- busy(a); b <== c * a; }
        component main = T();";
    let wasm = circom::compile(folder.0.path(), "busy", source);
    fs::write(folder.path("input"), r#"{"a": 6000000}"#).unwrap();
    folder.run(0, "setup --gates 1024 --insecure-seed 1 --out srs");
    folder.run(0, "keygen --srs srs --circuit busy.r1cs --out keys");
    let prove = "exec \"$0\" prove --keys keys --calculator busy.wasm --input input --cache cache \
                 --proof proof --public public 3>&1 >/dev/null";
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", prove, OURS]).current_dir(&folder.0).stdout(OwnedFd::from(theirs));
    assert!(shell.status().unwrap().success());
    drop(shell);
    ours.set_nonblocking(true).unwrap();
    let read = ours.read(&mut [0]);
    assert!(circom::traced(&folder.path("cache"), &wasm).metadata().unwrap().len() > 0);
    assert_eq!(read.ok(), Some(0), "the descriptor is still open");
}
