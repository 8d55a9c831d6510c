//! A circuit's id keeps its key, and its published proofs, whatever is lost.

use std::fs;
use std::time::Duration;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::SubmitOptions;
use shardproof_coordinator::{keys, records::key};
use shardproof_digest::Digest;
use shardproof_lab::damage::Meddling;
use shardproof_protocol::api::{CircuitInfo, ErrorCode, JobState};
use shardproof_store::Blobs;

use crate::lone::{OnS3, run_on};
use crate::restoring::{restore, restore_with_loss, restore_with_loss_and};
use crate::service::{MIXED, Reply, SMALL, Service, Shape, code, eventually};
use crate::stopped::Contents;

const ARCHIVING: Shape = Shape { flags: "--recent-batches 1", ..SMALL };

impl Service {
    async fn replace_setup(&self, flags: &str) {
        let stopped = self.stop().await;
        std::fs::remove_file(self.folder.path("srs")).unwrap();
        self.folder.run(0, &format!("setup --gates 2^9 {flags} --out srs"));
        stopped.start().await;
    }

    async fn register(&self, chunk_size: Option<u64>) -> CircuitInfo {
        self.alice.register(&self.folder.path("circuit"), chunk_size, |_| {}).await.unwrap()
    }

    async fn publish(&self, circuit: Digest, batch: u64) -> Vec<u8> {
        let witness = self.witness(0);
        self.alice.submit(circuit, batch, &witness, SubmitOptions::default()).await.unwrap();
        assert_eq!(self.settled(batch).await.state, JobState::Published);
        self.alice.proof(batch).await.unwrap().proof
    }

    pub async fn await_archive(&self, record: &str) {
        await_archive(&self.stores().open().await.unwrap().1, record).await;
    }
}

pub async fn await_archive(blobs: &Blobs, record: &str) {
    for name in [format!("archive/{record}"), format!("archive/copy/{record}")] {
        eventually(&name, async || blobs.size(&name).await.is_ok()).await;
    }
}

/// One file has a first id, a recut, and a successor under another scheme, each with a proof.
async fn every_id_outlasts(shape: Shape, harm: fn(Contents) -> Contents) {
    let service = Service::start(shape).await;
    let recut = service.register(Some(16)).await.id;
    let mut proofs =
        vec![service.publish(service.circuit, 0).await, service.publish(recut, 1).await];
    service.replace_setup("--insecure-seed 2 --scheme powers").await;
    let successor = service.register(None).await;
    proofs.push(service.publish(successor.id, 2).await);
    service.alice.skip(3).await.unwrap();
    service.await_archive(&key::job("alice", 2)).await;
    let circuits = service.alice.circuits().await.unwrap();

    let stopped = service.stop().await;
    stopped.set_all(&harm(stopped.records().await)).await;
    assert_eq!(restore(&service, stopped).await["given_up"], serde_json::json!([]));
    assert_eq!(service.alice.circuits().await.unwrap(), circuits);
    assert_eq!(service.register(None).await, successor);
    for (proof, batch) in proofs.iter().zip(0..) {
        assert!(service.alice.proof(batch).await.unwrap().proof == *proof, "batch {batch}");
    }
    assert_eq!(service.impatient("bob").circuits().await.unwrap(), []);
    service.alice.skip(3).await.unwrap();
    assert!(service.publish(successor.id, 4).await == proofs[2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_id_outlasts_the_loss_of_etcd() {
    every_id_outlasts(Shape { coordinators: 2, ..ARCHIVING }, |_| Contents::new()).await;
}

#[tokio::test]
async fn every_id_outlasts_damage_to_both_copies_of_its_record() {
    every_id_outlasts(ARCHIVING, |mut records| {
        let circuits = records.iter_mut().filter(|(key, _)| key.contains("circuit/"));
        circuits.for_each(|(_, value)| value.truncate(9));
        records
    })
    .await;
}

/// As one is that an earlier version registered.
#[tokio::test]
async fn a_circuit_that_the_bucket_has_only_once_is_made_safe_by_the_next_leader() {
    let service = Service::start(SMALL).await;
    let (record, stored) = (key::circuit("alice", service.circuit), service.cut_key().await);
    let copy = service.blob(&keys::cut_key_copy(Digest::of(&stored.to_bytes())));
    service.await_archive(&record).await;
    let stopped = service.stop().await;
    fs::remove_dir_all(service.blob("archive")).unwrap();
    fs::remove_file(&copy).unwrap();
    stopped.start().await;
    service.await_archive(&record).await;
    assert!(fs::read(copy).unwrap() == stored.to_bytes());
}

#[tokio::test]
async fn a_restore_does_not_give_an_id_the_key_of_another_history() {
    let service = Service::start(SMALL).await;
    service.await_archive(&key::circuit("alice", service.circuit)).await;
    let stopped = service.stop().await;
    let ours = stopped.records().await;
    stopped.set_all(&[("deployment".into(), ours["deployment"].clone())].into()).await;
    for folder in ["archive", "deployment"] {
        stopped.blobs.delete_prefix(folder).await.unwrap();
    }
    restore_with_loss_and(&["--replace"], &service, stopped).await;
    assert_eq!(service.register(Some(16)).await.id, service.circuit);
    let theirs = key::circuit("alice", service.circuit);
    service.await_archive(&theirs).await;

    let stopped = service.stop().await;
    stopped.set_all(&ours).await;
    stopped.blobs.delete_prefix("deployment").await.unwrap();
    stopped.release().await;
    let output = run_on(&service.stores(), &["restore"]).await;
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(&theirs), "{said}");
    for folder in ["archive", "archive/copy"] {
        fs::remove_file(service.blob(folder).join(&theirs)).unwrap();
    }
    restore_with_loss(&service, service.stop().await).await;
    assert_eq!(service.register(None).await.log_chunk, SMALL.log_chunk);
}

#[tokio::test]
async fn nobody_gives_a_tenants_id_another_key_while_its_record_cannot_be_read() {
    let service = Service::start(SMALL).await;
    let (bob, file) = (service.impatient("bob"), service.folder.path("circuit"));
    let record = key::circuit("alice", service.circuit);
    let stopped = service.stop().await;
    let sound = stopped.forge(&record, "wrong".into()).await.unwrap();
    stopped.start().await;
    service.cluster.leader().await.unwrap();
    let refused = service.impatient("alice").register(&file, Some(16), |_| {}).await;
    assert_eq!(code(refused), ErrorCode::Unavailable);
    assert_eq!(bob.register(&file, Some(16), |_| {}).await.unwrap().chunks, 32);

    let stopped = service.stop().await;
    stopped.forge(&record, sound).await;
    stopped.start().await;
    service.cluster.leader().await.unwrap();
    let own = service.register(None).await;
    assert_eq!((own.id, own.log_chunk), (service.circuit, SMALL.log_chunk));
    assert_ne!(service.register(Some(16)).await.id, service.circuit);
    service.publish(service.circuit, 0).await;
}

/// With its setup replaced, as with shards that an earlier version made, nothing can make it again.
#[tokio::test]
async fn a_damaged_cut_key_that_cannot_be_made_again_is_mended_from_its_copy() {
    let service = Service::start(SMALL).await;
    let proof = service.publish(service.circuit, 0).await;
    let sound = service.cut_key().await.to_bytes();
    service.replace_setup("--insecure-seed 2").await;
    for name in [keys::key, keys::cut_key_copy].map(|name| name(Digest::of(&sound))) {
        let stopped = service.stop().await;
        fs::write(service.blob(&name), "damaged").unwrap();
        stopped.start().await;
        service.cluster.leader().await.unwrap();
        assert!(service.impatient("alice").proof(0).await.unwrap().proof == proof);
        eventually(&name, async || fs::read(service.blob(&name)).unwrap() == sound).await;
    }
}

#[tokio::test]
async fn a_circuit_stays_ready_while_it_is_mended() {
    let service = Service::start(MIXED).await;
    let (path, file) =
        (format!("/v1/circuits/{}", service.circuit), service.folder.path("circuit"));
    let shard = service.blob(&keys::key(service.cut_key().await.chunks[0].shard));
    fs::remove_file(&shard).unwrap();
    let sent = service.call("alice", "POST /v1/circuits", fs::read(file).unwrap()).await.ok();
    assert_eq!(sent["state"], "queued");
    assert_eq!(service.get("alice", &path).await.ok()["state"], "ready");
    let waiting = format!("{path}?wait_ms=60000");
    eventually("it is mended", async || {
        service.get("alice", &waiting).await.ok()["state"] == "ready"
    })
    .await;
    assert!(shard.exists());
}

/// Bob sends a circuit whose keys the bucket never takes, and the leader is killed.
async fn cut_short() -> (OnS3, String) {
    let site = OnS3::start(Shape { workers: 0, ..SMALL }).await;
    let (service, file) = (&site.service, site.service.folder.path("other"));
    Generator::new(Kind::Bits, 1 << 9, 2).unwrap().write_circuit(&file).unwrap();
    site.bucket.meddle(|request| {
        request
            .starts_with("PUT /shardproof/keys/")
            .then_some(Meddling::GiveUp(Duration::from_secs(600)))
    });
    let sent =
        service.call("bob", "POST /v1/circuits?chunk_size=32", fs::read(file).unwrap()).await;
    eventually("its copy", async || waiting(&site).await.iter().any(|it| it.ends_with("note")))
        .await;
    site.coordinator().process.kill();
    site.bucket.meddle(|_| None);
    (site, format!("/v1/circuits/{}?wait_ms=1000", sent.ok()["id"].as_str().unwrap()))
}

async fn waiting(site: &OnS3) -> Vec<String> {
    site.config.open().await.unwrap().1.list("_waiting").await.unwrap()
}

/// Starts the next leader, and follows the registration to its end without sending anything.
async fn outcome(site: &OnS3, path: &str) -> Reply {
    site.coordinator().process.restart().unwrap();
    site.service.cluster.leader().await.unwrap();
    let has_ended = async || {
        let reply = site.service.get("bob", path).await;
        reply.status != 200 || reply.ok()["state"] == "ready"
    };
    eventually("its end", has_ended).await;
    assert_eq!(waiting(site).await, [""; 0]);
    site.service.get("bob", path).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_leader_finishes_a_registration_with_the_cut_that_was_asked_for() {
    let (site, path) = cut_short().await;
    assert_eq!(outcome(&site, &path).await.ok()["log_chunk"], 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_asks_for_the_file_again_if_the_copy_is_damaged() {
    let (site, path) = cut_short().await;
    let part = waiting(&site).await.into_iter().find(|it| it.ends_with("part-0")).unwrap();
    let another = fs::read(site.service.folder.path("circuit")).unwrap();
    site.config.open().await.unwrap().1.put(&part, another.into()).await.unwrap();
    assert_eq!(outcome(&site, &path).await.refusal(), "404 not_found");
}
