//! One coordinator, with workers that answer at once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::keys::{self, SliceRef};
use shardproof_coordinator::records::Statement;
use shardproof_coordinator::{Leader, Node, Opened, Policy, Resources, Witness, opening};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_protocol::{Address, Hello, Identity, Order, Reply, Report, Request};
use shardproof_prover::fixture::Fixture;
use shardproof_store::{DurableLog, MAX_WRITES, Metadata, StoreConfig, Term, Write};
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::bucket::Bucket;

pub const TENANT: &str = "tenant";
pub const CIRCUIT: Digest = Digest([1; 32]);

/// The chunk whose true answer a worker sends for a request, if it answers.
pub type Script = fn(&Request) -> Option<u32>;
pub type Orders = Arc<Mutex<Vec<Order>>>;

pub fn truth(request: &Request) -> Option<u32> {
    Some(request.place.chunk)
}

pub fn identity(worker: u64) -> Identity {
    Identity::from_seed(Digest::of(&worker.to_le_bytes()).0)
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), poll).await.expect("it never came to hold");
}

/// What a worker that dials is told.
pub async fn knock(leader: &Leader, worker: Address) -> Result<(), ErrorCode> {
    let session = leader.join(worker, Hello::default(), mpsc::channel(64).0).await;
    session.map(drop).map_err(|refusal| refusal.code)
}

pub async fn published(leader: &Leader, batch: u64) {
    let state = async || leader.job(TENANT, batch).await.map(|job| job.state);
    eventually(async || state().await == Ok(JobState::Published)).await;
}

pub struct Site {
    pub bucket: Bucket,
    pub metadata: Arc<dyn Metadata>,
    pub policy: Policy,
    pub cut: Arc<Fixture>,
    _dir: TempDir,
}

impl Site {
    pub async fn new() -> Self {
        Self::proving(Fixture::generated(Kind::Random, 256, 0, 5)).await
    }

    pub async fn proving(cut: Fixture) -> Self {
        let dir = TempDir::new().unwrap();
        let (metadata, _) = StoreConfig::embedded(dir.path()).open().await.unwrap();
        Self {
            bucket: Bucket::default(),
            metadata,
            policy: Policy::default(),
            cut: cut.into(),
            _dir: dir,
        }
    }

    /// A term with no coordinator.
    pub async fn open(&self) -> Arc<DurableLog> {
        let (term, blobs) = (self.metadata.lead("").await.unwrap(), self.bucket.blobs());
        opening::open(term, blobs, rand::random(), <_>::default()).await.unwrap().0
    }

    /// As an earlier leader would have.
    pub async fn commit(&self, writes: Vec<Write>) {
        let term = self.open().await;
        for writes in writes.chunks(MAX_WRITES) {
            term.commit(writes.to_vec()).await.unwrap();
        }
        term.resign().await;
    }

    /// Runs a coordinator until `test` is over.
    pub async fn lead(&self, test: impl AsyncFnOnce(Leader)) {
        let blobs = self.bucket.blobs();
        let resources = Resources::new(blobs.clone(), blobs, Identity::from_seed([99; 32]));
        let node = Node::new(self.metadata.clone(), resources);
        let term = async {
            eventually(async || node.leader().is_ok()).await;
            test(node.leader().unwrap()).await;
        };
        node.run("", self.policy.clone(), term).await;
    }

    /// Returns all that the worker is told.
    pub async fn add_worker(&self, leader: &Leader, worker: u64, script: Script) -> Orders {
        let (identity, (sender, mut orders)) = (identity(worker), mpsc::channel(1024));
        let session = leader.join(identity.address(), Hello::default(), sender).await.unwrap();
        let (told, cut) = (Orders::default(), self.cut.clone());
        let log = told.clone();
        tokio::spawn(async move {
            while let Some(order) = orders.recv().await {
                session.report(Report::Pong).await;
                if let Order::Assign { request, .. } = &order
                    && let Some(chunk) = script(request)
                {
                    let answer = cut.chunk(chunk).answer(&request.query, Some(&cut.basis(chunk)));
                    let reply = Reply::sign(&identity, request.digest(), answer.to_bytes().into());
                    session.report(Report::Reply(reply)).await;
                }
                log.lock().unwrap().push(order);
            }
        });
        told
    }

    /// Registers the circuit, and has batch 0 acknowledged.
    pub async fn submit(&self, leader: &Leader) {
        self.submit_as(leader, TENANT).await;
    }

    pub async fn submit_as(&self, leader: &Leader, tenant: &str) {
        self.register(leader, tenant, CIRCUIT).await;
        let put = async |key: &str, pack| self.bucket.contents().put(key, pack).await.unwrap();
        self.upload(leader, (tenant, 0), CIRCUIT, put).await;
    }

    pub async fn register(&self, leader: &Leader, tenant: &str, circuit: Digest) {
        let (blobs, cut) = (self.bucket.contents(), &self.cut);
        for key in cut.shards.iter().chain(&cut.bases) {
            blobs.put(&keys::key(Digest::of(key)), key.clone().into()).await.unwrap();
        }
        leader.add_circuit(tenant, circuit, cut.key.clone()).await.unwrap();
    }

    pub async fn upload(
        &self,
        leader: &Leader,
        job: (&str, u64),
        circuit: Digest,
        put: impl AsyncFn(&str, Bytes),
    ) {
        let (cut, (tenant, batch)) = (&self.cut, job);
        let statement = Statement::new(circuit, 1, &cut.public);
        let opened = leader.open(tenant, batch, statement, cut.public.clone(), None).await;
        let Ok(Opened::Upload(id)) = opened else { panic!("no upload is opened") };
        let mut slices = Vec::new();
        for slice in &cut.slices {
            let digest = Digest::of(slice);
            put(&keys::pack(id, digest), slice.clone().into()).await;
            slices.push(SliceRef { digest, bytes: slice.len() as u64, pack: digest, offset: 0 });
        }
        leader.submit(tenant, id, cut.public.clone(), Witness::Slices(slices)).await.unwrap();
    }
}
