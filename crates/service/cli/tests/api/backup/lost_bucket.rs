//! What `backup`, `restore` and the service say once the bucket has been lost.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::{Value, json};
use shardproof_coordinator::records::{Stored, encode, key};
use shardproof_coordinator::{backup, keys, opening::worth};
use shardproof_lab::cluster::Role;
use shardproof_lab::damage::{Meddling, make_unreadable};
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_store::{Archive, Blobs, StoreConfig};

use crate::lone::{OnS3, run_on};
use crate::service::{SMALL, Service, Shape, code, eventually};

pub const NO_WORKERS: Shape = Shape { workers: 0, ..SMALL };

/// The last word of `command` is a folder of the service's.
pub async fn run(service: &Service, stores: &StoreConfig, status: i32, command: &str) -> Value {
    let (words, folder) = command.rsplit_once(' ').unwrap();
    let folder = service.folder.path(folder);
    let words = Vec::from_iter(words.split(' ').chain([folder.to_str().unwrap(), "--json"]));
    let output = run_on(stores, &words).await;
    assert_eq!(output.status.code(), Some(status), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

pub fn lose_all_records(service: &Service) {
    service.cluster.coordinators[0].process.kill();
    fs::remove_dir_all(service.blob(shardproof_store::MARKS)).unwrap();
    for file in ["metadata.redb", "metadata.copy.redb"] {
        fs::remove_file(service.disk(file)).unwrap();
    }
}

pub fn lose_the_bucket(service: &Service) {
    service.cluster.coordinators[0].process.kill();
    fs::remove_dir_all(service.blob("")).unwrap();
}

#[tokio::test]
async fn a_restore_lists_the_witness_of_a_failed_job_that_only_a_later_backup_has() {
    let service = &Service::start(NO_WORKERS).await;
    let stores = &service.stores();
    run(service, stores, 0, "backup --out earlier").await;
    service.submit(0, 0).await.unwrap();
    service.alice.cancel(0).await.unwrap();
    run(service, stores, 0, "backup --out later").await;
    lose_the_bucket(service);

    let lacking = &run(service, stores, 1, "restore --replace --from earlier").await["lacking"];
    assert!(lacking[0].as_str().unwrap().starts_with(keys::UPLOADS), "{lacking}");
    run(service, stores, 0, "restore --replace --from later").await;
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.alice.retry(0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn what_a_restore_gave_up_fails_no_backup_and_keeps_no_caller_waiting() {
    let service = &Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let stores = &service.stores();
    run(service, stores, 0, "backup --out backup").await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    for batch in 1..3 {
        service.alice.skip(batch).await.unwrap();
        service.await_archive(&key::job("alice", batch - 1)).await;
    }
    let file = service.folder.path("circuit");
    let recut = service.alice.register(&file, Some(32), |_| {}).await.unwrap();
    let cut_key = service.blob(&keys::key(recut.cut_key.unwrap()));
    let cached = fs::read(&cut_key).unwrap();
    lose_the_bucket(service);
    run(service, stores, 0, "restore --replace --accept-loss --from backup").await;

    // As a leader on S3 does from its cache.
    fs::write(cut_key, cached).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    service.alice.skip(3).await.unwrap();
    for day in ["monday", "tuesday"] {
        run(service, stores, 0, &format!("backup --out {day}")).await;
    }
    assert_eq!(code(service.impatient("alice").proof(0).await), ErrorCode::Conflict);
    assert!(service.get("alice", "/v1/proofs?from=0").await.text().contains("Go on from batch"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_a_retired_circuits_keys_while_a_run_awaits_its_audit() {
    let site = OnS3::start(NO_WORKERS).await;
    let (service, alice) = (&site.service, &site.service.alice);
    let shard = keys::key(service.cut_key().await.chunks[0].shard);
    service.cluster.fleet.add(crate::mending::rogue("wait:500")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("an answer", async || alice.status(0).await.unwrap().barriers_passed > 1).await;
    service.cluster.fleet.workers()[0].process.kill();
    site.bucket.meddle(|request| request.contains("/pack-").then_some(Meddling::Answer(503)));
    site.coordinator().process.restart().unwrap();
    alice.cancel(0).await.unwrap();
    alice.skip(0).await.unwrap();
    alice.retire(service.circuit).await.unwrap();
    site.coordinator().process.kill();
    site.bucket.meddle(|_| None);

    run(service, &site.config, 0, "backup --out backup").await;
    assert!(service.folder.path("backup").join(shard).exists());
}

#[tokio::test]
async fn a_restore_from_the_archive_alone_revives_no_retired_circuit() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, shard) = (&service.stores(), keys::key(service.cut_key().await.chunks[0].shard));
    service.alice.retire(service.circuit).await.unwrap();
    eventually("the deletion", async || !service.blob(&shard).exists()).await;
    lose_all_records(service);
    assert!(run_on(stores, &["restore", "--replace", "--accept-loss"]).await.status.success());
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(service.alice.circuits().await.unwrap(), []);
    run(service, stores, 0, "backup --out backup").await;
}

#[tokio::test]
async fn a_restore_goes_round_a_copy_of_the_records_or_of_evidence_that_gives_errors() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, operator) = (&service.stores(), service.cluster.operator().unwrap());
    service.cluster.fleet.add(crate::mending::rogue("malformed")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    let evidence = operator.verdicts(0).await.unwrap()[0].evidence;
    run(service, stores, 0, "backup --out backup").await;
    lose_the_bucket(service);
    for file in ["records".into(), keys::evidence(evidence)] {
        make_unreadable(&service.folder.path("backup").join(file)).unwrap();
    }
    run(service, stores, 0, "restore --replace --from backup").await;
    service.cluster.coordinators[0].process.restart().unwrap();
    operator.evidence(evidence).await.unwrap();
}

#[tokio::test]
async fn what_a_restore_from_the_archive_alone_gave_up_fails_no_backup_either() {
    let service = &Service::start(Shape { flags: "--recent-batches 1", ..NO_WORKERS }).await;
    for batch in 0..4 {
        service.alice.skip(batch).await.unwrap();
    }
    service.await_archive(&key::job("alice", 2)).await;
    lose_all_records(service);
    for folder in ["archive", "archive/copy"] {
        fs::remove_file(service.blob(&format!("{folder}/{}", key::job("alice", 0)))).unwrap();
    }
    let stores = &service.stores();
    assert!(run_on(stores, &["restore", "--replace", "--accept-loss"]).await.status.success());
    service.cluster.coordinators[0].process.restart().unwrap();
    service.alice.skip(3).await.unwrap();
    run(service, stores, 0, "backup --out backup").await;
    assert_eq!(code(service.impatient("alice").status(0).await), ErrorCode::Conflict);
}

/// A backup of format 8 deleted the only note that a circuit was given up, and left just this.
#[tokio::test]
async fn shards_that_no_note_gives_up_fail_each_backup_until_a_restore_accepts_that() {
    let service = &Service::start(NO_WORKERS).await;
    let stores = &service.stores();
    for chunk in service.cut_key().await.chunks {
        fs::remove_file(service.blob(&keys::key(chunk.shard))).unwrap();
    }
    run(service, stores, 1, "backup --out monday").await;
    service.cluster.coordinators[0].process.kill();
    run(service, stores, 0, "restore --accept-loss --from monday").await;
    run(service, stores, 0, "backup --out tuesday").await;
}

#[tokio::test]
async fn what_was_given_up_and_made_again_is_missed_when_it_goes_again() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, process) = (&service.stores(), &service.cluster.coordinators[0].process);
    let shard = keys::key(service.cut_key().await.chunks[0].shard);
    fs::remove_file(service.blob(&shard)).unwrap();
    run(service, stores, 1, "backup --out monday").await;
    lose_the_bucket(service);
    run(service, stores, 0, "restore --replace --accept-loss --from monday").await;
    run(service, stores, 0, "backup --out tuesday").await;
    process.restart().unwrap();
    service.register_again().await;

    fs::remove_file(service.blob(&shard)).unwrap();
    assert_eq!(run(service, stores, 1, "backup --out wednesday").await["lacking"][0], shard);
    lose_the_bucket(service);
    assert_eq!(
        run(service, stores, 1, "restore --replace --from tuesday").await["lacking"][0],
        shard
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_the_leader_mends_from_its_cache_is_missed_when_it_goes_again() {
    let site = OnS3::start(NO_WORKERS).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    let digest = service.cut_key().await.chunks[0].shard;
    let (shard, process) = (keys::key(digest), &site.coordinator().process);
    // The client's slicing reads each shard through the leader.
    service.submit(0, 0).await.unwrap();
    blobs.delete(&shard).await.unwrap();
    run(service, &site.config, 1, "backup --out monday").await;
    process.kill();
    run(service, &site.config, 0, "restore --accept-loss --from monday").await;
    assert!(blobs.is_given_up(&shard).await);
    process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
    eventually("the note ends", async || !blobs.is_given_up(&shard).await).await;

    blobs.get(&shard, digest).await.unwrap();
    blobs.delete(&shard).await.unwrap();
    assert_eq!(run(service, &site.config, 1, "backup --out tuesday").await["lacking"][0], shard);
}

#[tokio::test]
async fn so_is_a_cut_key_that_has_come_back_and_each_shard_that_it_stood_for() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, blobs) = (&service.stores(), Blobs::in_folder(service.blob("")).unwrap());
    let key = service.cut_key().await;
    let cut = keys::key(shardproof_digest::Digest::of(&key.to_bytes()));
    let [kept, lost] = [0, 1].map(|chunk| keys::key(key.chunks[chunk].shard));
    let remove = |name: &str| fs::remove_file(service.blob(name)).unwrap();
    service.cluster.coordinators[0].process.kill();
    [&cut, &format!("{cut}.copy"), &lost].into_iter().for_each(|name| remove(name));
    run(service, stores, 1, "backup --out monday").await;
    run(service, stores, 0, "restore --accept-loss --from monday").await;
    assert!(blobs.is_given_up(&cut).await);

    // As a leader on S3 does from its cache.
    fs::write(service.blob(&cut), key.to_bytes()).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    eventually("the note ends", async || !blobs.is_given_up(&cut).await).await;
    remove(&kept);
    let report = run(service, stores, 1, "backup --out tuesday").await;
    assert_eq!([&report["lacking"], &report["given_up"]], [&json!([kept]), &json!([lost])]);
}

#[tokio::test]
async fn nobody_is_told_to_wait_for_evidence_that_a_restore_gave_up() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, operator) = (&service.stores(), service.cluster.operator().unwrap());
    let process = &service.cluster.coordinators[0].process;
    run(service, stores, 0, "backup --out earlier").await;
    service.cluster.fleet.add(crate::mending::rogue("malformed")).unwrap();
    service.submit(0, 0).await.unwrap();
    eventually("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
    let evidence = operator.verdicts(0).await.unwrap()[0].evidence;
    let refusal = async || {
        operator.verdicts(0).await.unwrap();
        service.get("operator", &format!("/v1/evidence/{evidence}")).await.refusal()
    };
    run(service, stores, 0, "backup --out later").await;
    fs::remove_dir_all(service.blob(keys::EVIDENCE)).unwrap();
    assert_eq!(refusal().await, "503 unavailable", "a restore may yet bring it back");

    process.kill();
    run(service, stores, 0, "restore --accept-loss --from earlier").await;
    process.restart().unwrap();
    assert_eq!(refusal().await, "409 conflict");

    process.kill();
    run(service, stores, 0, "restore --from later").await;
    process.restart().unwrap();
    operator.evidence(evidence).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_a_restore_gave_up_is_not_looked_for_again_and_again() {
    let site = OnS3::start(Shape { flags: "--recent-batches 1", ..NO_WORKERS }).await;
    let (service, process) = (&site.service, &site.coordinator().process);
    let (blobs, job) = (site.config.open().await.unwrap().1, key::job("alice", 0));
    let copies = ["archive", "archive/copy"].map(|folder| format!("{folder}/{job}"));
    run(service, &site.config, 0, "backup --out backup").await;
    for batch in 0..4 {
        service.alice.skip(batch).await.unwrap();
    }
    let last = format!("archive/{}", key::job("alice", 2));
    eventually("the archive", async || blobs.size(&last).await.is_ok()).await;
    service.alice.skip(4).await.unwrap();
    process.kill();
    for copy in &copies {
        blobs.delete(copy).await.unwrap();
    }
    run(service, &site.config, 0, "restore --accept-loss --from backup").await;
    process.restart().unwrap();
    service.alice.status(4).await.unwrap();

    let looks = Arc::new(AtomicUsize::new(0));
    let counted = looks.clone();
    site.bucket.meddle(move |request| {
        let is_look = copies.iter().any(|copy| request.contains(&format!("/shardproof/{copy} ")));
        counted.fetch_add(is_look.into(), Relaxed);
        None
    });
    assert_eq!(service.get("alice", "/v1/batches/0").await.refusal(), "409 conflict");
    assert!((2..=4).contains(&looks.load(Relaxed)), "{looks:?} looks at two copies");
}

#[tokio::test]
async fn a_witness_that_a_restore_gave_up_is_taken_again_before_anybody_misses_it() {
    let service = &Service::start(NO_WORKERS).await;
    let stores = &service.stores();
    service.submit(0, 0).await.unwrap();
    run(service, stores, 0, "backup --out backup").await;
    service.submit(1, 1).await.unwrap();
    lose_the_bucket(service);
    run(service, stores, 0, "restore --replace --accept-loss --from backup").await;
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(code(service.submit(1, 11).await), ErrorCode::Conflict, "another statement");
    for batch in [0, 1, 1] {
        service.submit(batch, batch).await.unwrap();
    }
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for (batch, tries) in [(0, 1), (1, 2)] {
        let job = service.settled(batch).await;
        assert_eq!((job.state, job.tries), (JobState::Published, tries), "{job:?}");
    }
}

/// The record is as a spanned batch of that statement leaves it.
#[tokio::test]
async fn a_restore_gives_a_statement_the_proof_that_any_of_its_batches_has() {
    let service = &Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    let stores = &service.stores();
    service.submit(0, 0).await.unwrap();
    let record = key::statement("alice", service.settled(0).await.statement.unwrap());
    for batch in 1..4 {
        service.alice.skip(batch).await.unwrap();
        service.await_archive(&key::job("alice", batch - 1)).await;
    }
    run(service, stores, 0, "backup --out backup").await;
    let copied = Blobs::in_folder(service.folder.path("backup")).unwrap();
    let archive =
        Archive::new(copied.clone(), backup::owner(&copied).await.unwrap().unwrap(), worth);
    archive.replace(&record, &encode(&Stored::NO_PROOF)).await.unwrap();
    service.cluster.fleet.workers().iter().for_each(|worker| worker.process.kill());
    lose_the_bucket(service);
    run(service, stores, 0, "restore --replace --accept-loss --from backup").await;
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(service.submit(4, 0).await.unwrap().state, JobState::Published);
}
