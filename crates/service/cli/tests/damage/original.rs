//! The sound stores that every case starts from, and what clients were told about them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};
use shardproof_circuit::Witness;
use shardproof_client::{Client, ClientConfig};
use shardproof_digest::Digest;
use shardproof_lab::cluster::{Cluster, Role};
use shardproof_lab::damage::Place;
use shardproof_lab::one_machine::OneMachine;
use shardproof_protocol::api::{JobState, JobStatus, NumberedReceipt, SliceName, VerdictSummary};
use shardproof_prover::{Carried, CutKey, Shard, slice};

use crate::batches::{self, *};
use crate::site::{BINARY, Backend, Site, stop};
use crate::until;

/// The first seats of the fleet. The others are honest.
pub const CONVICTS: usize = 2;
pub const WORKERS: usize = CONVICTS + 2;

pub struct Original {
    pub backend: Backend,
    pub contents: BTreeMap<Place, Vec<u8>>,
    pub jobs: BTreeMap<(&'static str, u64), JobStatus>,
    /// By circuit and statement.
    pub proofs: BTreeMap<(Shape, u64), Vec<u8>>,
    pub keys: BTreeMap<Shape, CutKey>,
    pub verdicts: Vec<VerdictSummary>,
    pub receipts: Vec<NumberedReceipt>,
    pub setup: PathBuf,
    site: Site,
}

impl Original {
    pub async fn make(backend: Backend) -> Result<Self> {
        let site = Site::empty(backend).await?;
        let dir = site.dir.path();
        batches::write_files(dir)?;
        let setup = OneMachine::new(Path::new(BINARY), dir).setup(Shape::MOST_GATES)?;
        // The raw stores made this folder, empty. A cluster is founded only where there is none.
        drop(fs::remove_dir_all(site.path("coordinator-0")));
        let cluster = site.serve(&setup).await?;
        let client = |shape: Shape| anyhow::Ok(Client::new(cluster.tenant(shape.tenant())?)?);
        let mut keys = BTreeMap::new();
        for shape in Shape::ALL {
            shape.register(&client(shape)?, dir).await?;
            let path = format!("/v1/circuits/{}/cut-key", shape.id(dir));
            let key = call(&cluster.tenant(shape.tenant())?, Method::GET, &path, vec![]).await?;
            keys.insert(shape, CutKey::from_bytes(&key)?);
        }
        // It leaves a kind of record of its own.
        let coordinator = &cluster.coordinators[0].process;
        stop(coordinator).await?;
        site.restore()?;
        coordinator.restart()?;
        live(&cluster, dir).await?;

        let (mut jobs, mut proofs) = (BTreeMap::new(), BTreeMap::new());
        for batch in batches::all() {
            let client = client(batch.shape)?;
            if batch != UPLOADING && !LATER.contains(&batch) {
                jobs.insert(batch.name(), client.status(batch.number).await?);
            }
            if PUBLISHED.contains(&batch) {
                let proof = client.proof(batch.number).await?.proof;
                proofs.insert((batch.shape, batch.statement), proof);
            }
        }
        let operator = cluster.operator()?;
        let (verdicts, receipts) = (operator.verdicts(0).await?, operator.receipts(0).await?);
        stop(coordinator).await?;
        let mut contents = site.raw.records().await?;
        for place in site.raw.blobs().await? {
            contents.insert(place.clone(), site.raw.get(&place).await?.context("it was listed")?);
        }
        Ok(Self { backend, contents, jobs, proofs, keys, verdicts, receipts, setup, site })
    }

    /// Where the circuits and witnesses are.
    pub fn files(&self) -> &Path {
        self.site.dir.path()
    }

    /// With the same credentials and workers' keys, and with empty stores and caches.
    pub async fn blank_copy(&self) -> Result<Site> {
        let copy = Site::empty(self.backend).await?;
        std::os::unix::fs::symlink(self.site.path("config"), copy.path("config"))?;
        for home in (0..WORKERS).map(|seat| format!("workers/{seat}")) {
            fs::create_dir_all(copy.path(&home))?;
            fs::copy(self.site.path(&home).join("identity"), copy.path(&home).join("identity"))?;
        }
        Ok(copy)
    }

    /// The circuit that a blob of `keys/` or `cuts/` belongs to, and what it is to that circuit.
    pub fn role_of(&self, digest: Digest) -> Option<(Shape, &'static str)> {
        self.keys.iter().find_map(|(&shape, key)| {
            let chunks = key.chunks.iter();
            let parts = chunks.flat_map(|chunk| [(chunk.shard, "shard"), (chunk.basis, "basis")]);
            let mut parts = parts.chain([(Digest::of(&key.to_bytes()), "cut key")]);
            parts.find(|part| part.0 == digest).map(|(_, role)| (shape, role))
        })
    }
}

/// Takes each batch to the state that it is named after, and leaves no worker running.
async fn live(cluster: &Cluster, dir: &Path) -> Result<()> {
    let operator = cluster.operator()?;
    let (alice, bob) =
        (Client::new(cluster.tenant("alice")?)?, Client::new(cluster.tenant("bob")?)?);
    let of = |batch: Batch| if batch.shape == Shape::Tiny { &bob } else { &alice };
    let reaches = async |batch: Batch, holds: &dyn Fn(JobStatus) -> bool| {
        until(&format!("{batch:?}"), async || of(batch).status(batch.number).await.is_ok_and(holds))
            .await
    };
    CANCELLED.submit(&alice, dir).await?;
    alice.cancel(CANCELLED.number).await?;
    for batch in SKIPPED {
        alice.skip(batch.number).await?;
    }
    for batch in PUBLISHED.into_iter().chain([HELD]) {
        batch.submit(of(batch), dir).await?;
    }
    let rogue = |flag: &str, value: &str| Role::Rogue(vec![flag.into(), value.into()]);
    for convicted in 1..=CONVICTS {
        cluster.fleet.add(vec![rogue("--behaviour", "malformed")])?;
        let has_verdict =
            async || operator.verdicts(0).await.is_ok_and(|all| all.len() >= convicted);
        until("a verdict", has_verdict).await?;
    }
    let control = dir.join("control");
    let honest = rogue("--control", &control.to_string_lossy());
    cluster.fleet.add(vec![honest; WORKERS - CONVICTS])?;
    for batch in PUBLISHED {
        reaches(batch, &|job| job.state == JobState::Published).await?;
    }
    reaches(HELD, &|job| job.state == JobState::Proved).await?;

    fs::write(control, "wait:1500")?;
    NEARLY_PROVED.submit(&alice, dir).await?;
    reaches(NEARLY_PROVED, &|job| job.barriers_passed + 1 >= job.barriers).await?;
    cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    let job = alice.status(NEARLY_PROVED.number).await?;
    ensure!(job.barriers_passed < job.barriers, "the workers were stopped too late: {job:?}");
    QUEUED.submit(&alice, dir).await?;
    begin_upload(&cluster.tenant("alice")?, dir).await
}

async fn begin_upload(alice: &ClientConfig, dir: &Path) -> Result<()> {
    let (circuit, public) = (UPLOADING.shape.id(dir), UPLOADING.public(dir)?);
    let new = json!({ "batch": UPLOADING.number, "circuit": circuit, "public": public });
    let opened = call(alice, Method::POST, "/v1/uploads", new.to_string().into()).await?;
    let opened: Value = serde_json::from_slice(&opened)?;
    let id = opened["upload"]["id"].as_str().context("no upload was opened")?;
    let shard =
        call(alice, Method::GET, &format!("/v1/circuits/{circuit}/shards/0"), vec![]).await?;
    let witness = Witness::open(UPLOADING.witness(dir))?;
    let bytes = slice(&Shard::from_bytes(&shard)?, &witness, &Carried::default())?;
    let framed = [&SliceName::of(0, 0, &bytes).header().to_bytes(), &bytes[..]].concat();
    call(alice, Method::PUT, &format!("/v1/uploads/{id}/slices"), framed).await.map(drop)
}

async fn call(who: &ClientConfig, method: Method, path: &str, body: Vec<u8>) -> Result<Vec<u8>> {
    let request = reqwest::Client::new().request(method, format!("{}{path}", who.urls[0]));
    let response = request.bearer_auth(&who.token).body(body).send().await?;
    Ok(response.error_for_status()?.bytes().await?.into())
}
