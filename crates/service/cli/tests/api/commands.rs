//! The commands that call a service: what they print, and how they exit.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use shardproof_circuit::Witness;
use shardproof_lab::process::Launch;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::service::{SMALL, Service, eventually};

#[tokio::test]
async fn a_tenant_gets_from_a_circuit_to_a_verified_proof() {
    let service = Service::start(SMALL).await;
    let run_as = |who, status, command: &str| {
        let (url, token) = (&service.cluster.urls()[0], service.token(who));
        service.folder.run(status, &format!("{command} --url {url} --token {token} --cache cache"))
    };
    let run = |status, command: &str| run_as("bob", status, command);
    let circuit = run(0, "register --circuit circuit --key key")["id"].as_str().unwrap().to_owned();
    let submit = |status, rest| run(status, &format!("submit --circuit {circuit} {rest}"));

    let mut broken = service.witness_bytes(0);
    broken[Witness::HEADER_BYTES as usize + 32 * 9] ^= 1;
    service.file("broken.wtns", &broken);
    assert_eq!(
        submit(1, "--batch 0 --witness broken.wtns")["failure"]["code"],
        "unsatisfied_witness"
    );
    submit(2, "--batch 1 --witness circuit");

    // Damaged shards in the cache must not make a good witness look wrong.
    for shard in std::fs::read_dir(service.folder.path("cache")).unwrap() {
        let path = shard.unwrap().path();
        if path.file_name().unwrap().to_string_lossy().starts_with("service-") {
            continue;
        }
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[40] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    service.witness(1);
    submit(0, "--batch 1 --witness 1.wtns");
    run(1, "status --batch 0");
    run(1, "proof --batch 1 --proof proof");
    run(2, "retry --batch 0");
    run(0, "cancel --batch 0");
    assert_eq!(run(0, "skip --batch 0")["state"], "skipped");
    run(0, "proof --batch 1 --wait --proof proof --public public");
    service.folder.run(0, "verify --key key --proof proof --public public");
    assert_eq!(
        submit(0, "--batch 2 --witness 1.wtns --slicing coordinator --wait")["state"],
        "published"
    );
    assert_eq!(run(0, "status")["next_batch"], 3);

    run(2, "workers");
    assert!(run_as("operator", 0, "workers")[0]["address"].is_string());
    assert_eq!(run_as("market", 0, "verdicts"), json!([]));
    assert!(run_as("market", 0, "receipts").is_array());
    service.folder.run(2, "status --url http://127.0.0.1:1 --token any --patience 0");
}

#[tokio::test]
async fn waiting_behind_a_missing_or_failed_batch_says_so_and_what_to_do() {
    let service = Service::start(SMALL).await;
    let (url, token) = (&service.cluster.urls()[0], service.token("alice"));
    let circuit = service.circuit.to_string();
    let waiting = Launch::new(env!("CARGO_BIN_EXE_shardproof"), service.folder.path("log"))
        .args(["submit", "--wait", "--batch", "1", "--circuit", &circuit])
        .args(["--url", url, "--token", &token])
        .flag("--witness", service.witness(1))
        .flag("--cache", service.folder.path("cache"))
        .start()
        .unwrap();
    let says = async |words: &str| {
        let has_said = async || std::fs::read_to_string(waiting.log()).unwrap().contains(words);
        eventually(words, has_said).await
    };
    says("because batch 0 has not been submitted").await;

    let mut broken = service.witness_bytes(0);
    broken[Witness::HEADER_BYTES as usize + 32 * 9] ^= 1;
    let broken = service.file("broken.wtns", &broken);
    service.alice.submit(service.circuit, 0, &broken, Default::default()).await.unwrap();
    says("because batch 0 has failed: the witness does not satisfy").await;
    says("shardproof skip --batch 0").await;
    service.alice.skip(0).await.unwrap();
    says("batch 1: published").await;
}

#[tokio::test]
async fn waiting_succeeds_only_if_the_statement_that_was_sent_is_published() {
    let service = Service::start(SMALL).await;
    let (url, token) = (&service.cluster.urls()[0], service.token("alice"));
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.freeze());
    let waiting = [1, 2].map(|batch| {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_shardproof"));
        let words = format!("submit --wait --batch {batch} --circuit {}", service.circuit);
        command.args(words.split(' ')).args(["--url", url, "--token", &token]);
        command
            .arg("--witness")
            .arg(service.witness(batch))
            .arg("--cache")
            .arg(service.folder.path("cache"));
        command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    });
    let mut frozen = Vec::new();
    for mut child in waiting {
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().unwrap().contains("acknowledged") {}
        let pid = Pid::from_raw(child.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        frozen.push((child, pid, lines));
    }
    // No call of theirs may be held when the batches are cancelled.
    service.cluster.coordinators[0].process.restart().unwrap();
    for batch in [1, 2] {
        service.alice.cancel(batch).await.unwrap();
    }
    service.alice.skip(2).await.unwrap();
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.thaw());
    service.submit(1, 7).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(1, 7).await;
    for (mut child, pid, _lines) in frozen {
        kill_process(pid, Signal::CONT).unwrap();
        assert_eq!(child.wait().await.unwrap().code(), Some(1));
    }
}
