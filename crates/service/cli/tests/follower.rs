//! examples/rollup/follow.mjs between a real cluster and anvil, killed at its worst moments.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::process::{Launch, Process, free_port};
use shardproof_verifier::solidity_verifier;

const GATES: u64 = 1 << 10;
const PATIENCE: Duration = Duration::from_secs(120);

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

async fn eventually(what: &str, happened: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !happened().await {
        assert!(start.elapsed() < PATIENCE, "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

struct Anvil {
    url: String,
    process: Process,
}

impl Anvil {
    async fn start(dir: &Path) -> Self {
        let port = free_port().unwrap().to_string();
        let launch = Launch::new(in_repository("node_modules/.bin/anvil"), dir.join("anvil.log"));
        let process = launch.flag("--port", &port).start().unwrap();
        let anvil = Self { url: format!("http://127.0.0.1:{port}"), process };
        eventually("anvil listens", async || anvil.logged("Listening") > 0).await;
        anvil
    }

    /// anvil logs the name of each call.
    fn logged(&self, text: &str) -> usize {
        fs::read_to_string(self.process.log()).unwrap().matches(text).count()
    }

    async fn call(&self, method: &str, params: Value) -> Value {
        let request = json!({ "jsonrpc": "2.0", "id": 0, "method": method, "params": params });
        let response = reqwest::Client::new().post(&self.url).json(&request).send().await.unwrap();
        response.json::<Value>().await.unwrap()["result"].take()
    }

    /// The batch and the root of each `BatchAccepted`.
    async fn accepted(&self) -> Vec<(u64, String)> {
        let logs = self.call("eth_getLogs", json!([{ "fromBlock": "0x0" }])).await;
        let digits = |value: &Value| value.as_str().unwrap()[2..].to_owned();
        let event = |log: &Value| {
            (u64::from_str_radix(&digits(&log["topics"][1]), 16).unwrap(), digits(&log["data"]))
        };
        logs.as_array().unwrap().iter().map(event).collect()
    }

    async fn await_batches(&self, count: usize) {
        eventually(&format!("{count} batches are in"), async || {
            self.accepted().await.len() >= count
        })
        .await;
    }

    async fn has_pending(&self) -> bool {
        self.call("txpool_status", json!([])).await["pending"] != "0x0"
    }
}

impl Drop for Anvil {
    /// The npm wrapper passes SIGTERM on to anvil, which SIGKILL would leave running.
    fn drop(&mut self) {
        self.process.terminate();
        while self.process.is_running() {
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[tokio::test]
async fn each_proof_is_posted_once_and_in_order_across_crashes() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, binary) = (folder.path(), Path::new(env!("CARGO_BIN_EXE_shardproof")));
    let setup = OneMachine::new(binary, dir).setup(GATES).unwrap();
    let cluster = Cluster::start(ClusterConfig::new(binary, dir, setup, vec!["tollgate".into()]));
    let cluster = cluster.await.unwrap();
    cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    let config = cluster.tenant("tollgate").unwrap();
    let client = Client::new(config.clone()).unwrap();

    let generator = Generator::new(Kind::Rollup, GATES, 1).unwrap();
    generator.write_circuit(dir.join("circuit")).unwrap();
    let circuit = client.register(&dir.join("circuit"), None, |_| ()).await.unwrap().id;
    let file = |step: usize| dir.join(format!("{step}.wtns"));
    let roots = |step| generator.write_witness(step as u64, file(step)).unwrap().public(2).unwrap();
    let roots = [0, 1, 2, 3, 4].map(roots);
    let submit = async |batch, step| {
        client.submit(circuit, batch, &file(step), SubmitOptions::default()).await.unwrap();
    };

    let anvil = Anvil::start(dir).await;
    let key = client.verifying_key(circuit).await.unwrap();
    fs::write(dir.join("Verifier.sol"), solidity_verifier(&key)).unwrap();
    let deployed = Command::new("node")
        .args([in_repository("examples/rollup/deploy.mjs"), dir.join("Verifier.sol")])
        .arg(roots[0][0].to_string())
        .env("RPC_URL", &anvil.url)
        .output()
        .unwrap();
    assert!(deployed.status.success(), "{deployed:?}");
    let follower = Launch::new("node", dir.join("follower.log"))
        .args([in_repository("examples/rollup/follow.mjs")])
        .args([String::from_utf8(deployed.stdout).unwrap().trim()])
        .env("RPC_URL", &anvil.url)
        .env("SHARDPROOF_URL", config.urls.join(","))
        .env("SHARDPROOF_TOKEN", config.token)
        .start()
        .unwrap();
    submit(0, 0).await;
    anvil.await_batches(1).await;

    // Killed with a post sent but not mined, and restarted before it is.
    anvil.call("evm_setAutomine", json!([false])).await;
    submit(1, 1).await;
    eventually("a post is pending", async || anvil.has_pending().await).await;
    follower.kill();
    let asked = anvil.logged("eth_getTransactionCount");
    follower.restart().unwrap();
    let looked_often = async || anvil.logged("eth_getTransactionCount") > asked + 6;
    eventually("the follower is back", looked_often).await;
    anvil.call("evm_setAutomine", json!([true])).await;
    anvil.call("evm_mine", json!([])).await;
    anvil.await_batches(2).await;

    // Down while batches are published, out of order and around one that is skipped.
    follower.kill();
    submit(4, 3).await;
    client.skip(2).await.unwrap();
    submit(3, 2).await;
    client.wait(4).await.unwrap();
    follower.restart().unwrap();
    anvil.await_batches(4).await;

    // The service goes away under it.
    cluster.coordinators[0].process.restart().unwrap();
    submit(5, 4).await;
    anvil.await_batches(5).await;

    let word = |root| hex::encode(shardproof_verifier::encoding::scalar_word(root));
    let expected: Vec<_> = (0..).zip(roots.iter().map(|roots| word(&roots[1]))).collect();
    assert_eq!(anvil.accepted().await, expected);
    // The contract would refuse a second post, but it would still be a transaction.
    let poster = anvil.call("eth_accounts", json!([])).await[0].take();
    let sent = anvil.call("eth_getTransactionCount", json!([poster, "pending"])).await;
    assert_eq!(sent, "0x7", "two deployments and five posts");
}
