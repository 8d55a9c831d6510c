//! A cluster with one registered circuit, and calls to it that are checked against its document.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use serde_json::{Value, json};
use shardproof_circuit::Witness;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, ClientConfig, Error, Slicing, SubmitOptions};
use shardproof_digest::Digest;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role, credentials::TOKENS};
use shardproof_protocol::api::{ErrorCode, JobState, JobStatus, Pack, SliceName, Tokens};
use shardproof_prover::{Carried, CutKey, Scheme, Shard, slice};
use shardproof_verifier::{Proof, format_public, parse_public, verify};

use crate::common::Folder;
use crate::document::Document;

/// Only there to end a test that would hang.
const FOR_EVER: Duration = Duration::from_secs(120);

pub const OURS: &str = env!("CARGO_BIN_EXE_shardproof");

pub struct Shape {
    pub log_gates: u8,
    pub log_chunk: u8,
    pub scheme: Scheme,
    pub coordinators: usize,
    pub workers: usize,
    pub flags: &'static str,
    pub cuttable: bool,
    pub cuttable_api: bool,
}

pub const SMALL: Shape = Shape {
    log_gates: 9,
    log_chunk: 6,
    scheme: Scheme::Pst,
    coordinators: 1,
    workers: 2,
    flags: "",
    cuttable: false,
    cuttable_api: false,
};
/// Its slices grow from a few kilobytes to over 64.
pub const MIXED: Shape = Shape { log_gates: 13, log_chunk: 11, ..SMALL };

pub struct Service {
    pub cluster: Cluster,
    pub alice: Client,
    pub circuit: Digest,
    pub document: Document,
    /// The operations that have succeeded through [`Self::call`].
    pub exercised: Mutex<BTreeSet<String>>,
    pub generator: Generator,
    pub folder: Folder,
}

/// Clients are upgraded last, so an earlier service is called by its own.
fn register_with(binary: &Path, tenant: ClientConfig, circuit: &Path, chunk_size: u64) -> Digest {
    let flags = format!(
        "--url {} --token {} --chunk-size {chunk_size}",
        tenant.urls.join(","),
        tenant.token
    );
    let mut command = std::process::Command::new(binary);
    let output =
        command.arg("register").args(flags.split(' ')).arg("--circuit").arg(circuit).output();
    let output = output.unwrap();
    String::from_utf8_lossy(&output.stdout).trim().parse().unwrap_or_else(|_| panic!("{output:?}"))
}

impl Service {
    /// Alice and Bob are tenants, and Alice has registered a `random` circuit.
    pub async fn start(shape: Shape) -> Self {
        Self::of(Path::new(OURS), shape).await
    }

    /// With another binary for the coordinators and the workers.
    pub async fn of(binary: &Path, shape: Shape) -> Self {
        let mut folder = Folder::new();
        if shape.coordinators > 1 {
            folder.0.await_room_for_stores().await;
        }
        let Shape { log_gates, scheme, .. } = shape;
        folder.run(
            0,
            &format!("setup --gates 2^{log_gates} --scheme {scheme} --insecure-seed 1 --out srs"),
        );
        let generator = Generator::new(Kind::Random, 1 << shape.log_gates, 1).unwrap();
        generator.write_circuit(folder.path("circuit")).unwrap();
        let tenants = ["alice", "bob"].map(String::from);
        let mut plan =
            ClusterConfig::new(binary, &folder.path("cluster"), folder.path("srs"), tenants.into());
        plan.coordinators = shape.coordinators;
        plan.cuttable = shape.cuttable;
        plan.cuttable_api = shape.cuttable_api;
        plan.coordinator_command.extend(shape.flags.split_whitespace().map(String::from));
        plan.worker_flags.extend(["--threads", "1"].map(String::from));
        let cluster = Cluster::start(plan).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; shape.workers]).unwrap();
        let alice = Client::new(cluster.tenant("alice").unwrap()).unwrap();
        let (file, size) = (folder.path("circuit"), 1 << shape.log_chunk);
        let circuit =
            match binary.canonicalize().unwrap() == Path::new(OURS).canonicalize().unwrap() {
                true => alice.register(&file, Some(size), |_| {}).await.unwrap().id,
                false => register_with(binary, cluster.tenant("alice").unwrap(), &file, size),
            };
        let document = Document::fetch(&cluster.urls()[0]).await;
        Self { cluster, alice, circuit, document, exercised: Mutex::default(), generator, folder }
    }

    /// The token of a tenant, the "operator" or the "market". Any other name is its own token.
    pub fn token(&self, who: &str) -> String {
        let file = std::fs::read_to_string(self.cluster.credentials.file(TOKENS)).unwrap();
        let tokens: Tokens = toml::from_str(&file).unwrap();
        match who {
            "operator" => tokens.operators[0].clone(),
            "market" => tokens.markets[0].clone(),
            _ => tokens.tenants.get(who).map_or(who.into(), |tokens| tokens[0].clone()),
        }
    }

    /// A client that tries each call once.
    pub fn impatient(&self, who: &str) -> Client {
        let config = ClientConfig::new(self.cluster.urls(), self.token(who));
        Client::new(ClientConfig { patience: Duration::ZERO, ..config }).unwrap()
    }

    /// The file of the witness for statement number `statement`.
    pub fn witness(&self, statement: u64) -> PathBuf {
        let path = self.folder.path(&format!("{statement}.wtns"));
        if !path.exists() {
            self.generator.write_witness(statement, &path).unwrap();
        }
        path
    }

    pub fn witness_bytes(&self, statement: u64) -> Vec<u8> {
        std::fs::read(self.witness(statement)).unwrap()
    }

    pub fn public(&self, statement: u64) -> Vec<String> {
        format_public(&Witness::open(self.witness(statement)).unwrap().public(2).unwrap())
    }

    pub fn file(&self, name: &str, bytes: &[u8]) -> PathBuf {
        std::fs::write(self.folder.path(name), bytes).unwrap();
        self.folder.path(name)
    }

    /// A folder of the first coordinator.
    pub fn disk(&self, folder: &str) -> PathBuf {
        self.folder.path("cluster/coordinator-0").join(folder)
    }

    pub async fn submit(&self, batch: u64, statement: u64) -> Result<JobStatus, Error> {
        self.alice
            .submit(self.circuit, batch, &self.witness(statement), SubmitOptions::default())
            .await
    }

    pub async fn settled(&self, batch: u64) -> JobStatus {
        tokio::time::timeout(FOR_EVER, self.alice.wait(batch)).await.unwrap().unwrap()
    }

    /// Waits for the batch, and checks that its proof is of that statement. Returns the proof.
    pub async fn proved(&self, batch: u64, statement: u64) -> Vec<u8> {
        let job = self.settled(batch).await;
        assert_eq!(job.state, JobState::Published, "{job:?}");
        let published = self.alice.proof(batch).await.unwrap();
        assert_eq!(published.public, self.public(statement));
        let key = self.alice.verifying_key(self.circuit).await.unwrap();
        let public = parse_public(&published.public).unwrap();
        verify(&key, &public, &Proof::from_bytes(&key, &published.proof).unwrap()).unwrap();
        published.proof
    }

    /// Sends `request`, such as "GET /v1/batches", to the leader.
    pub async fn call(&self, who: &str, request: &str, body: impl Into<Vec<u8>>) -> Reply {
        let (method, path) = request.split_once(' ').unwrap();
        let url = format!("{}{path}", self.alice.leader().await.unwrap());
        let call = reqwest::Client::new().request(method.parse().unwrap(), url);
        let response = call.bearer_auth(self.token(who)).body(body.into()).send().await.unwrap();
        let (status, headers) = (response.status(), response.headers().clone());
        let reply = Reply {
            status: status.as_u16(),
            headers,
            body: response.bytes().await.unwrap().into(),
        };
        let operation = self.document.check(method, path, &reply);
        self.exercised.lock().unwrap().extend(operation.filter(|_| status.is_success()));
        reply
    }

    pub async fn get(&self, who: &str, path: &str) -> Reply {
        self.call(who, &format!("GET {path}"), "").await
    }

    /// Opens an upload of Alice's, and returns its path.
    pub async fn open(&self, batch: u64, statement: u64) -> String {
        let new =
            json!({ "batch": batch, "circuit": self.circuit, "public": self.public(statement) });
        let opened = self.call("alice", "POST /v1/uploads", new.to_string()).await.ok();
        format!("/v1/uploads/{}", opened["upload"]["id"].as_str().unwrap())
    }

    /// Slices a witness as a client in another language would, from what the API serves.
    pub async fn slices(&self, witness: &Path) -> Vec<(SliceName, Vec<u8>)> {
        let circuit = format!("/v1/circuits/{}", self.circuit);
        let key = CutKey::from_bytes(&self.get("alice", &format!("{circuit}/cut-key")).await.body);
        let (witness, mut slices) = (Witness::open(witness).unwrap(), Vec::new());
        for chunk in 0..key.unwrap().chunks.len() as u32 {
            let shard = self.get("alice", &format!("{circuit}/shards/{chunk}")).await.body;
            let bytes =
                slice(&Shard::from_bytes(&shard).unwrap(), &witness, &Carried::default()).unwrap();
            slices.push((SliceName::of(chunk, 0, &bytes), bytes));
        }
        slices
    }

    pub async fn put_slices(&self, upload: &str, slices: &[(SliceName, Vec<u8>)]) -> Reply {
        let framed =
            slices.iter().map(|(name, bytes)| [&name.header().to_bytes(), &bytes[..]].concat());
        self.call("alice", &format!("PUT {upload}/slices"), framed.flatten().collect::<Vec<_>>())
            .await
    }

    pub async fn submit_slices(
        &self,
        upload: &str,
        statement: u64,
        slices: &[(SliceName, Vec<u8>)],
    ) -> Reply {
        let body =
            json!({ "public": self.public(statement), "witness": { "slices": names(slices) } });
        self.call("alice", &format!("POST {upload}/submit"), body.to_string()).await
    }
}

pub fn names(slices: &[(SliceName, Vec<u8>)]) -> Value {
    json!(slices.iter().map(|(name, _)| name).collect::<Vec<_>>())
}

/// How the API names a pack of these slices, and its blob.
pub fn pack(slices: &[(SliceName, Vec<u8>)]) -> (String, Vec<u8>) {
    let (pack, blob) = Pack::of(slices.iter().map(|(name, bytes)| (*name, &bytes[..])));
    (json!(pack).to_string(), blob.into())
}

pub fn by(slicing: Slicing) -> SubmitOptions {
    SubmitOptions { slicing, deadline: None }
}

#[track_caller]
pub fn code<T: std::fmt::Debug>(result: Result<T, Error>) -> ErrorCode {
    let error = result.unwrap_err();
    error.code().unwrap_or_else(|| panic!("{error}"))
}

pub struct Reply {
    pub status: u16,
    pub headers: reqwest::header::HeaderMap,
    pub body: Vec<u8>,
}

impl Reply {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text());
        serde_json::from_slice(&self.body).unwrap_or(Value::Null)
    }

    /// The status and the code, as in "404 not_found".
    #[track_caller]
    pub fn refusal(&self) -> String {
        let error: Value =
            serde_json::from_slice(&self.body).unwrap_or_else(|_| panic!("{}", self.text()));
        format!("{} {}", self.status, error["code"].as_str().unwrap_or("and no code"))
    }
}

/// The test harness would hide `eprintln!` in a test that passes.
pub fn skipped(what: &str) {
    std::io::stderr().write_all(format!("SKIPPED: {what}\n").as_bytes()).unwrap();
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    assert!(tokio::time::timeout(FOR_EVER, wait).await.is_ok(), "never happened: {what}");
}
