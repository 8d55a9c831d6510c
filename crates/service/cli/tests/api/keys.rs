//! A key that others rely on is never replaced by a new one because a path was mistyped.

use std::fs;

use shardproof_local::process::{Launch, Process, free_port};

use crate::common::Folder;
use crate::service::eventually;

fn start(folder: &Folder, command: &str) -> Process {
    let command = command.replace('@', &folder.path("").display().to_string());
    let launch = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("log"));
    launch.args(command.split_whitespace()).start().unwrap()
}

fn coordinator(folder: &Folder, flags: &str) -> Process {
    let [api, gateway] = [(); 2].map(|()| free_port().unwrap());
    let command = format!(
        "coordinator --srs @srs --allow-insecure-setup --open-admission --advertise http://here \
         --api 127.0.0.1:{api} --gateway 127.0.0.1:{gateway} --tenants @config/tenants.toml \
         --tls-cert @config/coordinator.pem --tls-key @config/coordinator.key {flags}"
    );
    start(folder, &command)
}

fn configured() -> Folder {
    let folder = Folder::new();
    folder.run(0, "setup --gates 2^6 --insecure-seed 1 --out srs");
    folder.run(0, "configure --hosts localhost --out config");
    folder
}

async fn says(process: &Process, words: &str) {
    eventually(words, async || fs::read_to_string(process.log()).unwrap().contains(words)).await;
}

#[tokio::test]
async fn either_rule_of_admission_beats_the_variable_of_the_other() {
    let market = "0x0000000000000000000000000000000000000001";
    for (option, variable, value) in [
        (format!("--market={market}"), "SHARDPROOF_OPEN_ADMISSION", "true"),
        ("--open-admission".into(), "SHARDPROOF_MARKET", market),
    ] {
        let (folder, api) = (configured(), free_port().unwrap());
        let command = format!(
            "coordinator --srs @srs --allow-insecure-setup --advertise http://here --dir @data --found \
             --api 127.0.0.1:{api} --gateway 127.0.0.1:0 --tenants @config/tenants.toml \
             --tls-cert @config/coordinator.pem --tls-key @config/coordinator.key {option}"
        );
        let command = command.replace('@', &folder.path("").display().to_string());
        let launch = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("log"));
        let process = launch.args(command.split_whitespace()).env(variable, value).start().unwrap();
        eventually("it serves", async || {
            assert!(process.is_running(), "{}", fs::read_to_string(process.log()).unwrap());
            let answer = reqwest::get(format!("http://127.0.0.1:{api}/readyz")).await;
            answer.is_ok_and(|it| it.status().is_success())
        })
        .await;
    }
}

#[test]
fn identity_makes_a_key_only_when_asked() {
    let folder = Folder::new();
    folder.run(2, "identity market.key");
    assert!(!folder.path("market.key").exists());
    let made = folder.run(0, "identity --create market.key");
    assert_eq!(folder.run(0, "identity market.key"), made);
    assert_eq!(folder.run(0, "identity --create market.key"), made);
}

#[tokio::test]
async fn a_coordinator_makes_no_key_at_a_path_that_it_was_given() {
    let folder = configured();
    let process = coordinator(&folder, "--dir @data --receipt-key @config/receipt.key");
    says(&process, "there is no key at").await;
    assert!(!folder.path("config/receipt.key").exists());
}

#[tokio::test]
async fn a_coordinator_finds_the_key_that_configure_wrote_and_one_under_the_former_name() {
    let folder = configured();
    for (dir, key) in [("config", "receipts.key"), ("old", "receipt.key")] {
        let signer = folder.run(0, &format!("identity --create {dir}/{key}"))["address"].take();
        says(&coordinator(&folder, &format!("--dir @{dir}")), signer.as_str().unwrap()).await;
    }
}

/// The restore waits for an etcd that is not there, and is killed. Its backup may be the wrong one.
#[tokio::test]
async fn a_restore_gives_no_key_before_it_accepts_the_backup_and_no_coordinator_makes_one() {
    let folder = configured();
    folder.run(0, "identity --create backup/receipts.key");
    let stores =
        "--etcd http://127.0.0.1:1 --s3 http://127.0.0.1:1 --s3-access-key a --s3-secret-key b";
    let restore = start(&folder, &format!("restore --from @backup --dir @data {stores}"));
    let [key, awaited] = ["", ".awaited"].map(|it| folder.path(&format!("data/receipts.key{it}")));
    eventually("it has begun", async || key.exists() || awaited.exists()).await;
    restore.kill();
    assert!(!key.exists());
    // Nor does a restore that fails, or one from no backup, end the wait.
    folder.run(2, "restore --from backup --dir data");
    folder.run(0, "restore --accept-loss --dir data");
    says(&coordinator(&folder, "--dir @data"), "a restore has yet to put").await;
    assert!(!key.exists());

    // A folder that has the key need not be writable.
    fs::copy(folder.path("backup/receipts.key"), key).unwrap();
    fs::remove_file(&awaited).unwrap();
    folder.run(2, "restore --from backup --dir data");
    assert!(!awaited.exists());
}

#[tokio::test]
async fn a_worker_with_a_ticket_makes_no_key() {
    let folder = configured();
    let worker = folder.run(0, "identity --create worker/identity")["address"].take();
    let issue = format!("ticket --key config/receipts.key --worker {}", worker.as_str().unwrap());
    fs::write(folder.path("ticket"), folder.run(0, &issue).to_string()).unwrap();
    let flags = "--coordinators https://localhost:1 --ca @config/ca.pem --ticket @ticket";
    says(&start(&folder, &format!("worker --dir @wroker {flags}")), "there is no key at").await;
    assert!(!folder.path("wroker/identity").exists());
}
