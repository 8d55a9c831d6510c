//! A real cluster, and the example rollup on anvil.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use alloy_primitives::keccak256;
use axum::{Json, Router};
use serde_json::{Value, json};
use shardproof_circuit::Builder;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::process::{Launch, Process, free_port};
use shardproof_prover::Scheme;
use shardproof_verifier::encoding::scalar_word;
use shardproof_verifier::{Fr, format_public, solidity_verifier};
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");
const STEPS: u64 = 8;
const GATES: u64 = 1 << 10;
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

pub async fn eventually(what: &str, happened: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !happened().await {
        assert!(start.elapsed() < PATIENCE, "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub struct Anvil {
    pub url: String,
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

    /// Hardhat's node in anvil's place. It has the same accounts, and few of anvil's own calls.
    async fn hardhat(dir: &Path) -> Self {
        let (port, folder) = (free_port().unwrap().to_string(), in_repository(".tools/hardhat"));
        assert!(folder.exists(), "Hardhat is missing: run scripts/install/hardhat");
        let launch = Launch::new("env", dir.join("hardhat.log")).flag("-C", folder);
        let launch = launch.args(["node_modules/.bin/hardhat", "node", "--hostname", "127.0.0.1"]);
        let process = launch.flag("--port", &port).env("CI", "true").start().unwrap();
        let node = Self { url: format!("http://127.0.0.1:{port}"), process };
        eventually("Hardhat listens", async || node.logged("Private Key") > 5).await;
        node
    }

    /// Passes on what arrives at another port.
    pub fn answer_at(&self, port: u16) -> impl Future<Output = ()> + use<> {
        let anvil = self.url.replace("http://", "");
        async move {
            let listener = TcpListener::bind(("127.0.0.1", port)).await.unwrap();
            while let Ok((mut caller, _)) = listener.accept().await {
                let mut node = TcpStream::connect(&anvil).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut caller, &mut node).await });
            }
        }
    }

    /// The URL of a node like this one, whose estimates of gas are only so many percent of the truth.
    pub async fn underestimating(&self, percent: u64) -> String {
        let lower = move |request: &Value, result: &mut Value| {
            if request["method"] == "eth_estimateGas" && result.is_string() {
                *result = format!("{:#x}", number(result) * percent / 100).into();
            }
        };
        self.meddled(|_| (), lower).await
    }

    /// The URL of a proxy that changes each request, and then its result.
    pub async fn meddled(
        &self,
        before: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
        after: impl Fn(&Value, &mut Value) + Clone + Send + Sync + 'static,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, anvil) = (format!("http://{}", listener.local_addr().unwrap()), self.url.clone());
        let answer = move |Json(mut request): Json<Value>| async move {
            before(&mut request);
            let response = reqwest::Client::new().post(anvil).json(&request).send().await.unwrap();
            let mut answer = response.json::<Value>().await.unwrap();
            answer.get_mut("result").into_iter().for_each(|result| after(&request, result));
            Json(answer)
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        url
    }

    /// anvil logs the name of each call.
    pub fn logged(&self, text: &str) -> usize {
        said(&self.process).matches(text).count()
    }

    pub async fn call(&self, method: &str, params: Value) -> Value {
        let request = json!({ "jsonrpc": "2.0", "id": 0, "method": method, "params": params });
        let response = reqwest::Client::new().post(&self.url).json(&request).send().await.unwrap();
        let mut answer = response.json::<Value>().await.unwrap();
        assert!(answer["error"].is_null(), "{method}: {answer}");
        answer["result"].take()
    }

    /// The batch and the root of each `BatchAccepted`.
    pub async fn accepted(&self) -> Vec<(u64, String)> {
        let topics = [keccak256("BatchAccepted(uint256,uint256)").to_string()];
        let logs =
            self.call("eth_getLogs", json!([{ "fromBlock": "0x0", "topics": topics }])).await;
        let digits = |value: &Value| value.as_str().unwrap()[2..].to_owned();
        let event = |log: &Value| {
            (u64::from_str_radix(&digits(&log["topics"][1]), 16).unwrap(), digits(&log["data"]))
        };
        logs.as_array().unwrap().iter().map(event).collect()
    }

    pub async fn await_batches(&self, count: usize) {
        eventually(&format!("{count} batches are in"), async || {
            self.accepted().await.len() >= count
        })
        .await;
    }

    /// The highest fee of each transaction that waits.
    pub async fn waiting(&self) -> Vec<u64> {
        let pool = self.call("txpool_content", json!([])).await;
        let values = |map: &Value| Vec::from_iter(map.as_object().unwrap().values().cloned());
        let waiting =
            values(&pool).into_iter().flat_map(|it| values(&it)).flat_map(|it| values(&it));
        waiting.map(|transaction| number(&transaction["maxFeePerGas"])).collect()
    }

    pub async fn await_waiting(&self, count: usize) {
        eventually("posts are waiting", async || self.waiting().await.len() == count).await;
    }

    pub async fn mine(&self, blocks: u64) {
        self.call("anvil_mine", json!([blocks])).await;
    }

    /// How many transactions of this account are mined.
    pub async fn sent(&self, account: usize) -> u64 {
        let address = self.call("eth_accounts", json!([])).await[account].take();
        number(&self.call("eth_getTransactionCount", json!([address, "latest"])).await)
    }

    /// anvil logs the key of each of its accounts.
    pub fn key(&self, account: usize) -> String {
        let log = said(&self.process);
        let keys = log.split_whitespace().filter(|word| word.len() == 66 && word.starts_with("0x"));
        keys.map(String::from).nth(account).unwrap()
    }
}

pub fn number(value: &Value) -> u64 {
    u64::from_str_radix(&value.as_str().unwrap()[2..], 16).unwrap()
}

pub fn said(process: &Process) -> String {
    fs::read_to_string(process.log()).unwrap()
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

/// Account 0 has deployed the rollup, at the root before step 0. Accounts up to 3 may post.
pub struct Rig {
    pub anvil: Anvil,
    pub cluster: Cluster,
    pub client: Client,
    pub circuit: Digest,
    /// The old and the new root of each step.
    roots: Vec<Vec<Fr>>,
    /// The options that name the contract.
    pub target: String,
    /// Where the next rollup that is deployed starts.
    pub first_batch: u64,
    folder: TempDir,
}

impl Rig {
    pub async fn start() -> Self {
        Self::start_on(Anvil::start, GATES, 2).await
    }

    /// With a setup for so many gates.
    pub async fn start_without_workers(gates: u64) -> Self {
        Self::start_on(Anvil::start, gates, 0).await
    }

    pub async fn start_on_hardhat() -> Self {
        Self::start_on(Anvil::hardhat, GATES, 2).await
    }

    /// With no workers, and two coordinators on etcd and Garage.
    pub async fn start_replicated(gates: u64) -> Self {
        Self::start_with(Anvil::start, (Scheme::Pst, gates), 0, (2, 1)).await
    }

    /// The same with two cells. Another tenant has the first.
    pub async fn start_in_the_second_cell() -> Self {
        Self::start_with(Anvil::start, (Scheme::Pst, 4 * GATES), 0, (2, 2)).await
    }

    /// With no workers, powers of tau for four slots, and so many cells and coordinators.
    pub async fn start_with_slots(cells: u32) -> Self {
        Self::start_with(Anvil::start, (Scheme::Powers, 4 * GATES), 0, (cells as usize, cells))
            .await
    }

    async fn start_on(node: impl AsyncFn(&Path) -> Anvil, gates: u64, workers: usize) -> Self {
        Self::start_with(node, (Scheme::Pst, gates), workers, (1, 1)).await
    }

    async fn start_with(
        node: impl AsyncFn(&Path) -> Anvil,
        (scheme, gates): (Scheme, u64),
        workers: usize,
        (coordinators, cells): (usize, u32),
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (dir, binary) = (folder.path(), Path::new(BINARY));
        let setup = OneMachine::new(binary, dir).setup_under(scheme, gates).unwrap();
        let config = ClusterConfig::new(
            binary,
            dir,
            setup,
            ["tollgate", "staging"].map(String::from).into(),
        );
        let cluster =
            Cluster::start(ClusterConfig { coordinators, cells, ..config }).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; workers]).unwrap();
        let client = Client::new(cluster.tenant("tollgate").unwrap()).unwrap();

        let generator = Generator::new(Kind::Rollup, GATES, 1).unwrap();
        generator.write_circuit(dir.join("circuit")).unwrap();
        if cells > 1 {
            let first = Client::new(cluster.tenant("staging").unwrap()).unwrap();
            first.register(&dir.join("circuit"), None, |_| ()).await.unwrap();
        }
        let circuit = client.register(&dir.join("circuit"), None, |_| ()).await.unwrap().id;
        let witness = |step| generator.write_witness(step, dir.join(format!("{step}.wtns")));
        let roots = (0..STEPS).map(|step| witness(step).unwrap().public(2).unwrap()).collect();
        let (anvil, target) = (node(dir).await, String::new());
        let mut rig =
            Self { anvil, cluster, client, circuit, roots, target, first_batch: 0, folder };
        rig.deploy(circuit).await;
        rig
    }

    /// From now on relays post to a new rollup, whose verifier has this circuit's key.
    pub async fn deploy(&mut self, circuit: Digest) {
        let (key, file) = (self.client.verifying_key(circuit).await, self.path("Verifier.sol"));
        fs::write(&file, solidity_verifier(&key.unwrap())).unwrap();
        let public = self.path("public.json");
        fs::write(&public, json!(format_public(&self.roots[0])).to_string()).unwrap();
        self.deploy_files().await;
    }

    /// The same for the folder's Verifier.sol, at the old root in its public.json.
    pub async fn deploy_files(&mut self) {
        let accounts = self.anvil.call("eth_accounts", json!([])).await;
        let mut arguments = vec!["Verifier.sol", "public.json"];
        arguments.extend((1..=3).map(|poster| accounts[poster].as_str().unwrap()));
        self.target = format!("--rollup {}", self.example("rollup/deploy.mjs", &arguments));
    }

    /// Runs a script of `examples/` in the rig's folder, and returns what it prints.
    pub fn example(&self, script: &str, arguments: &[&str]) -> String {
        let output = Command::new("node")
            .arg(in_repository("examples").join(script))
            .args(arguments)
            .current_dir(&self.folder)
            .env("RPC_URL", &self.anvil.url)
            .envs((self.first_batch > 0).then(|| ("FIRST_BATCH", self.first_batch.to_string())))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    pub async fn register_another_circuit(&self) -> Digest {
        let file = self.path("other");
        Generator::new(Kind::Random, GATES, 1).unwrap().write_circuit(&file).unwrap();
        self.client.register(&file, None, |_| ()).await.unwrap().id
    }

    /// From now on the circuit allows any step. Steps 0 and 2 leave the root as it is, and have
    /// different data. Step 1 moves it.
    pub async fn allow_idle_steps(&mut self) {
        self.allow_idle_steps_with(0).await;
    }

    /// The same, with so many more public inputs.
    pub async fn allow_idle_steps_with(&mut self, inputs: usize) {
        for step in 0..3 {
            let old = self.roots[0][0];
            self.roots[step] = vec![old, old + Fr::from(step as u64 % 2)];
        }
        self.register_loose_circuit(inputs).await;
        self.deploy(self.circuit).await;
    }

    /// From now on the same steps are of another circuit, of which the contract knows nothing.
    pub async fn upgrade_circuit(&mut self) {
        self.register_loose_circuit(1).await;
    }

    /// It allows any roots, and has the step's number and so many more public inputs.
    async fn register_loose_circuit(&mut self, inputs: usize) {
        for step in 0..self.roots.len() {
            let mut builder = Builder::new();
            let [old, new] = [0, 1].map(|at| builder.public_input(self.roots[step][at]));
            let data = builder.public_input(Fr::from(step as u64));
            let more = Vec::from_iter((0..inputs).map(|_| builder.public_input(Fr::from(0))));
            let sum = more.into_iter().fold(builder.add(old, new), |sum, it| builder.add(sum, it));
            builder.add(sum, data);
            let (circuit, witness) = builder.finish().unwrap();
            circuit.write_to(self.path("idle")).unwrap();
            witness.write_to(self.path(&format!("{step}.wtns"))).unwrap();
        }
        self.circuit = self.client.register(&self.path("idle"), None, |_| ()).await.unwrap().id;
    }

    /// Runs `backup` or `restore` on the coordinator's folder. `flags` end in one that takes the backup.
    pub async fn maintain(&self, flags: &str) {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(flags.split(' ')).arg(self.path("backup"));
        let output = command.arg("--dir").arg(&self.cluster.coordinators[0].disk).output().await;
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A batch with one witness for each of these steps.
    pub async fn submit(&self, batch: u64, steps: &[u64]) {
        let files: Vec<_> = steps.iter().map(|step| self.path(&format!("{step}.wtns"))).collect();
        self.client
            .submit_all(self.circuit, batch, &files, SubmitOptions::default())
            .await
            .unwrap();
    }

    fn arguments(&self, account: usize, flags: &str) -> Vec<String> {
        let (service, key) = (self.cluster.tenant("tollgate").unwrap(), self.anvil.key(account));
        let (urls, token, node) = (service.urls.join(","), service.token, &self.anvil.url);
        let has_signer = flags.contains("--keystore") || flags.contains("--signer-url");
        let signer = if has_signer { String::new() } else { format!("--private-key {key}") };
        let node =
            if flags.contains("--rpc-url") { String::new() } else { format!("--rpc-url {node}") };
        let line =
            format!("relay --url {urls} --token={token} {node} {signer} {} {flags}", self.target);
        line.split_whitespace().map(String::from).collect()
    }

    /// Another account that may post posts a published batch, as the contract's number `at`.
    pub async fn post_as_a_stranger(&self, batch: u64, at: u64) {
        let flags = format!("--from {batch} --at {at} --until {} --confirmations 1", at + 1);
        let _stranger = self.relay("stranger", 3, &flags);
        self.anvil.await_batches(at as usize + 1).await;
    }

    /// Starts a relay that pays from this account.
    pub fn relay(&self, name: &str, account: usize, flags: &str) -> Process {
        let launch = Launch::new(BINARY, self.path(&format!("{name}.log")));
        launch.args(self.arguments(account, flags)).start().unwrap()
    }

    /// Runs a relay to its end, with this exit status. Returns all that it said.
    pub async fn run(&self, status: i32, flags: &str) -> String {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(self.arguments(1, flags)).arg("--confirmations=1").kill_on_drop(true);
        let output = tokio::time::timeout(PATIENCE, command.output()).await.unwrap().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(status), "{said}");
        said
    }

    /// Waits for the contract's batches, which must end at the roots after these steps.
    pub async fn expect(&self, steps: &[usize]) {
        self.anvil.await_batches(steps.len()).await;
        let roots = steps.iter().map(|&step| hex::encode(scalar_word(&self.roots[step][1])));
        assert_eq!(self.anvil.accepted().await, (0..).zip(roots).collect::<Vec<_>>());
    }
}
