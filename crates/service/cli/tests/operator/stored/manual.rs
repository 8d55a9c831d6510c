//! Each loss in the table of docs/recovery.md, and the command that stands beside it there.

use std::fs;
use std::path::Path;
use std::process::Command;

use shardproof_lab::cluster::Coordinator;
use shardproof_lab::process::{Launch, Process};
use shardproof_lab::staking::{Member, Stage};
use shardproof_verifier::{VerifyingKey, solidity_verifier};

use super::{Reopened, reopen, unpacked};
use crate::rig::{in_repository, until};

const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");
const MANUAL: &str = include_str!("../../../../../../docs/recovery.md");

fn exit_code(coordinator: &Coordinator, command: &str, backup: &Path) -> (Option<i32>, String) {
    let words = command.split(' ').skip(1);
    let output = Command::new(BINARY)
        .args(words.map(|word| if word == "BACKUP" { backup } else { Path::new(word) }))
        .arg("--dir")
        .arg(&coordinator.disk)
        .output()
        .unwrap();
    (output.status.code(), format!("{command}: {output:?}"))
}

/// It must lack nothing.
fn back_up(coordinator: &Coordinator, backup: &Path) {
    let (code, said) = exit_code(coordinator, "shardproof backup --out BACKUP", backup);
    assert_eq!(code, Some(0), "{said}");
}

/// Backs a single coordinator up, inflicts the loss on all its cells, and follows the manual's steps.
pub async fn lose_and_restore(coordinator: &Coordinator, loss: &str) {
    let backup = coordinator.disk.with_file_name(format!("before the loss of {loss}"));
    back_up(coordinator, &backup);
    coordinator.process.kill();
    let others = fs::read_dir(coordinator.disk.join("cells")).into_iter().flatten();
    for cell in others.map(|it| it.unwrap().path()).chain([coordinator.disk.clone()]) {
        if loss != "the bucket" {
            fs::remove_file(cell.join("metadata.redb")).unwrap();
            fs::remove_file(cell.join("metadata.copy.redb")).unwrap();
        }
        if loss != "the metadata store" {
            fs::remove_dir_all(cell.join("blobs")).unwrap();
        }
    }

    let rows = MANUAL.lines().map(str::trim).skip_while(|row| !row.starts_with("| what is lost"));
    let rows = Vec::from_iter(rows);
    let own = rows.iter().position(|row| row.starts_with(&format!("| {loss}"))).unwrap();
    let command = rows[..=own].iter().rev().find_map(|row| row.split('`').nth(1)).unwrap();
    let mut outcome = exit_code(coordinator, command, &backup);
    // The coordinator has seen later marks than the backup has.
    if outcome.0 == Some(1) && loss != "the metadata store" {
        outcome = exit_code(coordinator, &format!("{command} --accept-loss"), &backup);
    }
    assert_eq!(outcome.0, Some(0), "{}", outcome.1);

    coordinator.process.restart().unwrap();
    let ready = async {
        let url = format!("{}/readyz", coordinator.api);
        while !reqwest::get(&url).await.is_ok_and(|it| it.status() == 200) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), ready).await.unwrap();
}

/// It posts Alice's proofs to a new registry.
async fn start_relay(stage: &Stage, service: &Reopened<'_>) -> Process {
    let circuit = service.run("alice", 0, "circuits")[0]["id"].take();
    let path = format!("/v1/circuits/{}/verifying-key", circuit.as_str().unwrap());
    let key = VerifyingKey::from_bytes(&service.get("alice", &path).await).unwrap();
    fs::write(service.folder.path("Verifier.sol"), solidity_verifier(&key)).unwrap();
    let deploy = |script: &str, words: &[&str]| {
        let mut node = Command::new("node");
        node.arg(in_repository(script)).args(words).current_dir(&service.folder.0);
        let output = node.env("RPC_URL", &stage.chain.url).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let relay = Launch::new(BINARY, service.folder.path("logs/relay.log"))
        .args(["relay", "--confirmations", "1", "--rpc-url", &stage.chain.url])
        .args(["--url", &service.cluster.urls()[0], "--token", &service.token("alice")])
        .flag("--registry", deploy("examples/registry.mjs", &[]))
        .flag("--verifier", deploy("examples/verifier.mjs", &["Verifier.sol"]))
        .env("PRIVATE_KEY", hex::encode(stage.chain.account().await.unwrap().secret()));
    relay.start().unwrap()
}

async fn await_posts(relay: &Process, batches: [u64; 3]) {
    for line in batches.map(|batch| format!("batch {batch} recorded")) {
        until(&line, async || fs::read_to_string(relay.log()).unwrap().contains(&line)).await;
    }
}

/// The worker has earned more since the last call, and the contract pays just what `tally` says.
async fn collect(stage: &Stage, worker: &Member) {
    let paid = async || stage.contract.paid(worker.address).await.unwrap();
    let before = paid().await;
    until("exact pay", async || {
        let earned = stage.tally().await.unwrap()[&worker.address];
        stage.collect(worker, earned).await.unwrap();
        earned > before && paid().await == earned
    })
    .await;
}

/// These stores have two cells, and every kind of data. Only the coordinator is ever restarted.
async fn all_goes_on_after_the_loss_of(loss: &str) {
    let folder = &unpacked("507f417b");
    fs::rename(folder.path("stores"), folder.path("coordinator-0")).unwrap();
    let (cluster, dir, repository) = (reopen(folder).await, folder.path(""), in_repository(""));
    let stage = &Stage::around(cluster, Path::new(BINARY), &dir, &repository, &[]).await.unwrap();
    let (service, coordinator) =
        (Reopened { cluster: &stage.cluster, folder }, &stage.cluster.coordinators[0]);
    let (worker, liar) =
        (stage.enrol("workers/0").await.unwrap(), stage.enrol("liar").await.unwrap());
    let relay = start_relay(stage, &service).await;
    await_posts(&relay, [0, 1, 2]).await;
    collect(stage, &worker).await;

    lose_and_restore(coordinator, loss).await;
    service.answers_as_it_did(loss != "the metadata store").await;
    service.carries_on().await;
    await_posts(&relay, [4, 6, 7]).await;
    collect(stage, &worker).await;

    stage.cluster.fleet.workers()[0].process.kill();
    let _lying = stage.start(&liar, Some("lie:wires,insist")).unwrap();
    let circuit = service.run("bob", 0, "status --batch 0")["circuit"].take();
    fs::write(folder.path("last.json"), r#"{"x": 100}"#).unwrap();
    let input = format!("--circuit {} --input last.json", circuit.as_str().unwrap());
    service.run("bob", 0, &format!("submit --batch 5 {input}"));
    stage.await_slashing(&liar).await.unwrap();

    back_up(coordinator, &folder.path("next"));
    let records = fs::read(folder.path("next/records")).unwrap();
    assert!(String::from_utf8_lossy(&records).contains("revoked/"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_manual_recovers_every_kind_of_data_from_a_lost_metadata_store() {
    all_goes_on_after_the_loss_of("the metadata store").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn and_from_a_lost_bucket() {
    all_goes_on_after_the_loss_of("the bucket").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn and_from_the_loss_of_both() {
    all_goes_on_after_the_loss_of("both").await;
}
