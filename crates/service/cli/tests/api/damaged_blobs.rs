//! Keys and slices that the blob store has damaged or lost, and how each is mended.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use shardproof_client::Slicing;
use shardproof_coordinator::{keys, records::key};
use shardproof_digest::Digest;
use shardproof_lab::cluster::Role;
use shardproof_lab::damage::make_unreadable;
use shardproof_protocol::api::{ErrorCode, FailureCode};
use shardproof_prover::CutKey;
use shardproof_store::StoreConfig;

use crate::service::{MIXED, SMALL, Service, Shape, by, eventually};

const HARMS: [fn(&Path); 3] = [flip, cut_short, delete];

fn flip(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn cut_short(file: &Path) {
    let bytes = fs::read(file).unwrap();
    fs::write(file, &bytes[..bytes.len() / 2]).unwrap();
}

fn delete(file: &Path) {
    fs::remove_file(file).unwrap();
}

/// Both of its copies.
fn a_pack_in(upload: &Path) -> [PathBuf; 2] {
    let mut files = fs::read_dir(upload).unwrap().map(|file| file.unwrap().path());
    let pack = files.find(|file| file.to_string_lossy().contains("/pack-")).unwrap();
    ["", "copy"].map(|ending| pack.with_extension(ending))
}

impl Service {
    pub async fn cut_key(&self) -> CutKey {
        let path = format!("/v1/circuits/{}/cut-key", self.circuit);
        CutKey::from_bytes(&self.get("alice", &path).await.body).unwrap()
    }

    pub fn blob(&self, key: &str) -> PathBuf {
        self.disk("blobs").join(key)
    }

    /// With no chunk size, so the service is free to choose another.
    pub async fn register_again(&self) -> u8 {
        self.alice.register(&self.folder.path("circuit"), None, |_| {}).await.unwrap().log_chunk
    }

    /// Waits for the batch to fail as the service's own loss of `key`, with nobody blamed.
    pub async fn lost(&self, batch: u64, key: &str) {
        let failure = self.settled(batch).await.failure.expect("it was proved");
        assert!(
            failure.code == FailureCode::WitnessLost && failure.reason.contains(key),
            "{failure:?}"
        );
        assert_eq!(self.get("operator", "/v1/verdicts").await.text(), "[]");
    }
}

#[tokio::test]
async fn a_damaged_shard_is_neither_served_nor_held_against_a_witness_and_registering_mends_it() {
    let service = Service::start(SMALL).await;
    let chunks = service.cut_key().await.chunks;
    let (shard, other) = (keys::key(chunks[3].shard), service.blob(&keys::key(chunks[4].shard)));
    let swap = |file: &Path| fs::write(file, fs::read(&other).unwrap()).unwrap();
    let harms: [&dyn Fn(&Path); 4] = [&flip, &cut_short, &delete, &swap];
    for (harm, batch) in harms.into_iter().zip(0..) {
        harm(&service.blob(&shard));
        let (alice, witness) = (service.impatient("alice"), service.witness(batch));
        for slicing in [Slicing::Coordinator, Slicing::Client] {
            let error =
                alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap_err();
            assert_eq!(error.code(), Some(ErrorCode::Unavailable), "{error}");
            assert!(error.to_string().contains(&shard), "{error}");
        }
        assert_eq!(service.register_again().await, SMALL.log_chunk);
        alice.submit(service.circuit, batch, &witness, by(Slicing::Coordinator)).await.unwrap();
        service.proved(batch, batch).await;
    }
}

#[tokio::test]
async fn a_live_job_whose_key_is_lost_fails_and_is_retried_once_the_key_is_made_again() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let chunks = service.cut_key().await.chunks;
    let lost = [chunks[1].shard, chunks[2].basis].map(keys::key);
    service.submit(0, 0).await.unwrap();
    flip(&service.blob(&lost[0]));
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.lost(0, &lost[0]).await;
    service.register_again().await;
    service.alice.retry(0).await.unwrap();
    service.proved(0, 0).await;

    // No job reads these, and still they are put right.
    let mark = keys::cut(Digest::of(&service.cut_key().await.to_bytes()));
    for key in [&lost[1], &mark, &format!("sources/{}/0", service.circuit)] {
        let sound = fs::read(service.blob(key)).unwrap();
        for harm in HARMS {
            harm(&service.blob(key));
            service.register_again().await;
            assert!(fs::read(service.blob(key)).unwrap() == sound, "{key}");
        }
    }
}

#[tokio::test]
async fn a_lost_cut_key_is_made_again_with_the_same_cut() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let stored = Digest::of(&service.cut_key().await.to_bytes());
    let key = keys::key(stored);
    service.submit(0, 0).await.unwrap();
    service.cluster.coordinators[0].process.kill();
    [&key, &keys::cut_key_copy(stored)].iter().for_each(|key| delete(&service.blob(key)));
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.settled(0).await;

    assert_eq!(service.register_again().await, SMALL.log_chunk);
    service.lost(0, &key).await;
    service.alice.retry(0).await.unwrap();
    service.proved(0, 0).await;
}

/// So many ask that the mending ends in the middle of somebody's call.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_is_told_that_a_cut_key_is_lost_once_it_is_mended() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (stored, http) = (Digest::of(&service.cut_key().await.to_bytes()), reqwest::Client::new());
    let (coordinator, token) = (&service.cluster.coordinators[0], service.token("alice"));
    let url = format!("{}/v1/circuits/{}?check=true", coordinator.api, service.circuit);
    let ask = async |_| loop {
        let reply = http.get(&url).bearer_auth(&token).send().await.unwrap();
        let (status, words) = (reply.status(), reply.text().await.unwrap());
        assert!(status != 503 || !words.contains("has lost"), "{words}");
        if words.contains("\"ready\"") {
            break;
        }
    };
    for _round in 0..6 {
        coordinator.process.kill();
        [keys::key(stored), keys::cut_key_copy(stored)]
            .iter()
            .for_each(|key| delete(&service.blob(key)));
        coordinator.process.restart().unwrap();
        service.cluster.leader().await.unwrap();
        let all = async { tokio::join!(join_all((0..8).map(ask)), service.register_again()) };
        tokio::time::timeout(Duration::from_secs(120), all).await.unwrap();
    }
}

#[tokio::test]
async fn blobs_that_give_errors_keep_nobody_from_leading_and_are_mended_as_others_are() {
    let service = Service::start(Shape { workers: 0, ..MIXED }).await;
    let cut_key = service.cut_key().await;
    let shard = keys::key(cut_key.chunks[1].shard);
    service.submit(0, 0).await.unwrap();
    service.cluster.coordinators[0].process.kill();
    let upload = fs::read_dir(service.blob(keys::UPLOADS)).unwrap().next().unwrap().unwrap();
    let [pack, copy] = a_pack_in(&upload.path());
    let first_copy = service.blob(&keys::key(Digest::of(&cut_key.to_bytes())));
    [&first_copy, &pack, &copy].into_iter().for_each(|file| make_unreadable(file).unwrap());
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.waits_for(0, pack.strip_prefix(service.blob("")).unwrap().to_str().unwrap()).await;
    assert!(fs::read(first_copy).unwrap() == cut_key.to_bytes());

    make_unreadable(&service.blob(&shard)).unwrap();
    service.register_again().await;
    assert_eq!(Digest::of(&fs::read(service.blob(&shard)).unwrap()), cut_key.chunks[1].shard);
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

/// Batch 1 comes before the errors of batch 0's pack, or once they are named. Batch 0 is not sent again.
async fn a_twin_mends_a_pack_that_gives_errors(comes_first: bool) {
    let service = Service::start(Shape { workers: 0, ..MIXED }).await;
    service.submit(0, 0).await.unwrap();
    let upload = fs::read_dir(service.blob(keys::UPLOADS)).unwrap().next().unwrap().unwrap();
    if comes_first {
        service.submit(1, 0).await.unwrap();
    }
    service.cluster.coordinators[0].process.kill();
    let [pack, copy] = a_pack_in(&upload.path());
    [&pack, &copy].into_iter().for_each(|file| make_unreadable(file).unwrap());
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    if !comes_first {
        service.waits_for(0, pack.strip_prefix(service.blob("")).unwrap().to_str().unwrap()).await;
        service.submit(1, 0).await.unwrap();
    }
    assert_eq!(service.proved(1, 0).await, service.proved(0, 0).await);
    assert_eq!(service.alice.status(0).await.unwrap().tries, 1);
    service.await_receipts(1).await;
    let receipts = service.cluster.operator().unwrap().receipts(0).await.unwrap();
    let runs = receipts.iter().map(|it| (it.receipt.receipt.batch, it.receipt.receipt.proved));
    assert_eq!(Vec::from_iter(runs), [(0, true)]);
}

#[tokio::test]
async fn a_twin_that_waits_already_mends_a_pack_that_gives_errors() {
    a_twin_mends_a_pack_that_gives_errors(true).await;
}

#[tokio::test]
async fn a_twin_that_comes_later_mends_a_pack_that_gives_errors() {
    a_twin_mends_a_pack_that_gives_errors(false).await;
}

#[tokio::test]
async fn a_sound_copy_is_served_before_the_errors_of_the_other_are_believed() {
    let service = Service::start(Shape { workers: 0, flags: "--recent-batches 1", ..MIXED }).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    fleet.add(crate::mending::rogue("malformed")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    fleet.add(vec![Role::Worker]).unwrap();
    let proof = service.proved(0, 0).await;
    service.alice.skip(1).await.unwrap();
    let job = shardproof_coordinator::records::key::job("alice", 0);
    service.await_archive(&job).await;

    let evidence = operator.verdicts(0).await.unwrap()[0].evidence;
    let copies = [format!("archive/copy/{job}"), keys::evidence(evidence)];
    copies.iter().for_each(|key| make_unreadable(&service.blob(key)).unwrap());
    operator.evidence(evidence).await.unwrap();
    eventually("the mending", async || {
        assert_eq!(service.proved(0, 0).await, proof);
        copies.iter().all(|key| fs::read(service.blob(key)).is_ok())
    })
    .await;
    let log = crate::lone::log(&service.cluster.coordinators[0]);
    assert!(!log.contains("gives errors, and others do not"), "it waited: {log}");
}

#[tokio::test]
async fn no_one_bad_file_loses_an_acknowledged_witness() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let harms: [fn(&Path); _] = [flip, cut_short, delete, |file| make_unreadable(file).unwrap()];
    let batches = 0..harms.len() as u64;
    service.submit_each(batches.clone()).await;
    service.cluster.coordinators[0].process.kill();
    for (upload, harm) in fs::read_dir(service.blob(keys::UPLOADS)).unwrap().zip(harms) {
        harm(&a_pack_in(&upload.unwrap().path())[0]);
    }
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for batch in batches {
        service.proved(batch, batch).await;
    }
}

#[tokio::test]
async fn a_restore_mends_either_copy_of_a_pack_from_the_other() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    service.submit_each(0..2 * HARMS.len() as u64).await;
    service.cluster.coordinators[0].process.kill();
    let mut harmed = Vec::new();
    for (at, upload) in fs::read_dir(service.blob(keys::UPLOADS)).unwrap().enumerate() {
        let file = a_pack_in(&upload.unwrap().path())[at % 2].clone();
        harmed.push((fs::read(&file).unwrap(), file.clone()));
        HARMS[at / 2](&file);
    }
    service.folder.run(0, "restore --dir cluster/coordinator-0 --from backup");
    for (sound, file) in harmed {
        assert!(fs::read(&file).is_ok_and(|it| it == sound), "{}", file.display());
    }
}

#[tokio::test]
async fn a_proof_in_a_blob_keeps_its_bytes_with_one_bad_file_or_when_it_is_made_again() {
    let service = Service::start(SMALL).await;
    let (files, alice) = (service.wide(), &service.alice);
    let circuit = alice.register(&files[0], None, |_| ()).await.unwrap().id;
    let prove = async |batch| {
        alice.submit(circuit, batch, &files[1], <_>::default()).await.unwrap();
        service.settled(batch).await;
        alice.proof(batch).await.unwrap().proof
    };
    let proof = prove(0).await;
    let copies = fs::read_dir(service.blob(&keys::proofs_of("alice", 0))).unwrap();
    let copies = copies.map(|it| it.unwrap().path());
    let copies = Vec::from_iter(copies);
    let sound = fs::read(&copies[0]).unwrap();
    let served = async || service.impatient("alice").proof(0).await.map(|it| it.proof);
    for (file, harm) in copies.iter().flat_map(|file| HARMS.map(|harm| (file, harm))) {
        harm(file);
        assert!(served().await.unwrap() == proof);
        fs::write(file, &sound).unwrap();
    }
    copies.iter().for_each(|file| flip(file));
    assert_eq!(crate::service::code(served().await), ErrorCode::Unavailable);
    assert!(prove(1).await == proof && served().await.unwrap() == proof);
    assert!(copies.iter().all(|file| fs::read(file).unwrap() == sound));
}

#[tokio::test]
async fn the_same_witness_again_mends_a_pack() {
    for harm in HARMS {
        let service = Service::start(Shape { workers: 0, ..MIXED }).await;
        let uploads =
            || fs::read_dir(service.blob(keys::UPLOADS)).unwrap().map(|d| d.unwrap().path());
        let mut lost: Vec<PathBuf> = Vec::new();
        for (batch, slicing) in [(0, Slicing::Client), (1, Slicing::Coordinator)] {
            let witness = service.witness(batch);
            service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
            let upload = uploads().find(|dir| !lost.iter().any(|file| file.starts_with(dir)));
            let [pack, copy] = a_pack_in(&upload.unwrap());
            [&pack, &copy].into_iter().for_each(|file| harm(file));
            lost.push(pack);
        }
        // The leader that wrote the packs would prove from its memory.
        service.cluster.coordinators[0].process.restart().unwrap();
        service.cluster.fleet.add(vec![Role::Worker]).unwrap();
        for (file, batch) in lost.iter().zip(0..) {
            let key = file.strip_prefix(service.blob("")).unwrap();
            service.lost(batch, key.to_str().unwrap()).await;
            service.submit(batch, batch).await.unwrap();
            service.proved(batch, batch).await;
        }
    }
}

#[tokio::test]
async fn a_slice_that_is_damaged_before_a_new_leader_takes_over_its_upload_is_asked_for_again() {
    let service = Service::start(MIXED).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    let folder = service.blob(keys::UPLOADS).join(upload.rsplit('/').next().unwrap());
    fs::read_dir(folder).unwrap().for_each(|file| cut_short(&file.unwrap().path()));
    service.cluster.coordinators[0].process.restart().unwrap();
    service.put_slices(&upload, &slices).await.ok();
    service.submit_slices(&upload, 0, &slices).await.ok();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_damaged_archive_serves_no_proof_and_gives_none_to_another_batch() {
    let service = Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    for batch in 0..4 {
        service.submit(batch, batch).await.unwrap();
        service.proved(batch, batch).await;
    }
    let archived = |batch| format!("archive/{}", key::job("alice", batch));
    // Shelves are written one after the other, so the first two are then out of the leader's memory.
    eventually("the archive", async || service.blob(&archived(2)).exists()).await;
    let statement = service.settled(0).await.statement.unwrap();
    flip(&service.blob(&format!("archive/{}", key::statement("alice", statement))));
    service.submit(4, 0).await.unwrap();
    service.proved(4, 0).await;

    // Either the proof comes from a sound copy, or the call is refused.
    let proof = service.proved(1, 1).await;
    flip(&service.blob(&archived(1)));
    match service.impatient("alice").proof(1).await {
        Ok(served) => assert_eq!(served.proof, proof),
        Err(error) => assert!(error.to_string().contains(&archived(1)), "{error}"),
    }
}

#[tokio::test]
async fn a_shard_that_s3_has_damaged_is_mended_from_the_leaders_cache() {
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..SMALL }).await;
    let blobs = service.cluster.stores.as_ref().unwrap().config().open().await.unwrap().1;
    let (shard, basis) =
        service.cut_key().await.chunks.first().map(|c| (c.shard, c.basis)).unwrap();
    // The client's slicing reads each shard through the leader.
    service.submit(0, 0).await.unwrap();
    blobs.put(&keys::key(shard), "damaged".into()).await.unwrap();
    // The worker must meet the damage, and not a standby's copy, or that of a node that lags.
    let leader = service.cluster.leader().await.unwrap();
    let standbys = service.cluster.coordinators.iter().filter(|it| it.api != leader.api);
    standbys.for_each(|standby| standby.process.kill());
    for node in service.stores().s3 {
        let own = StoreConfig { s3: vec![node], ..service.stores() }.open().await.unwrap().1;
        let is_damaged = async || own.size(&keys::key(shard)).await.is_ok_and(|it| it == 7);
        eventually("the damage on each node", is_damaged).await;
    }
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    eventually("the shard", async || blobs.get(&keys::key(shard), shard).await.is_ok()).await;

    blobs.put(&keys::key(basis), "damaged".into()).await.unwrap();
    service.register_again().await;
    blobs.get(&keys::key(basis), basis).await.unwrap();
}

/// Sends a batch until it is proved, doing what the service says to.
async fn insist(service: &Service, batch: u64) {
    let (alice, witness) = (service.impatient("alice"), service.witness(batch));
    let slicing = Slicing::ALL[batch as usize % Slicing::ALL.len()];
    eventually("a proof", async || {
        let job = match alice.status(batch).await {
            Ok(job) if job.failure.is_none() => return job.finished_at.is_some(),
            job => job.ok(),
        };
        if let Some(failure) = job.and_then(|job| job.failure) {
            assert_eq!(failure.code, FailureCode::WitnessLost, "{failure:?}");
        }
        // The next blow may have fallen before either call ends.
        drop(alice.register(&service.folder.path("circuit"), None, |_| {}).await);
        drop(alice.submit(service.circuit, batch, &witness, by(slicing)).await);
        false
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_are_proved_while_blobs_are_damaged_and_leaders_and_workers_die() {
    const BATCHES: u64 = 12;
    let service = Service::start(Shape { coordinators: 2, workers: 0, ..MIXED }).await;
    let blobs = service.cluster.stores.as_ref().unwrap().config().open().await.unwrap().1;
    let harm = async |folder, from, step| {
        for key in blobs.list(folder).await.unwrap().iter().skip(from).step_by(step) {
            blobs.put(key, "damaged".into()).await.unwrap();
        }
    };
    service.submit(0, 0).await.unwrap();
    harm(keys::UPLOADS, 0, 1).await;
    // The leader that wrote the packs would prove from its memory.
    service.cluster.leader().await.unwrap().process.restart().unwrap();
    let blows = async {
        for round in 0..6 {
            // New workers have no keys, and must read the store.
            let old = service.cluster.fleet.workers();
            service.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
            harm("keys", round % 3, 3).await;
            harm(keys::UPLOADS, round, 7).await;
            if round % 2 == 1 {
                service.cluster.leader().await.unwrap().process.restart().unwrap();
                old.iter().for_each(|worker| worker.process.kill());
            }
        }
    };
    let tenants = join_all((0..BATCHES).map(|batch| insist(&service, batch)));
    tokio::join!(tenants, blows);
    // The service's own count: a tenant whose leader was down may have sent again without looking.
    assert!(service.settled(0).await.tries > 1, "no damage was met");
    service.register_again().await;
    for batch in 0..BATCHES {
        service.proved(batch, batch).await;
    }
    assert_eq!(service.get("operator", "/v1/verdicts").await.text(), "[]");
}
