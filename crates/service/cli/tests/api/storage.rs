//! Acknowledged means durable, a full disk means no acknowledgement, and nothing is left behind.

use std::fs;
use std::process::Command;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::Slicing;
use shardproof_lab::cluster::Role;
use shardproof_lab::process::Process;
use shardproof_protocol::api::ErrorCode;

use crate::service::{MIXED, SMALL, Service, Shape, by, code, eventually};

fn is_empty(service: &Service, folder: &str) -> bool {
    fs::read_dir(service.disk(folder)).map_or(true, |mut files| files.next().is_none())
}

/// A limit on the size of files stands in for a full disk, and needs no privileges.
pub fn limit_files(process: &Process, bytes: &str) {
    let flags = [format!("--pid={}", process.id().unwrap()), format!("--fsize={bytes}:")];
    assert!(Command::new("prlimit").args(flags).status().unwrap().success());
}

async fn nothing_is_acknowledged(service: &Service, batch: u64) {
    let (alice, witness) = (service.impatient("alice"), service.witness(batch));
    for slicing in Slicing::ALL {
        let submitted = alice.submit(service.circuit, batch, &witness, by(slicing)).await;
        assert_eq!(code(submitted), ErrorCode::Unavailable, "{slicing}");
    }
}

#[tokio::test]
async fn a_full_disk_acknowledges_nothing_and_loses_nothing() {
    let service = Service::start(Shape { workers: 0, ..MIXED }).await;
    let coordinator = &service.cluster.coordinators[0].process;

    // Slices cannot be stored, although the metadata store works.
    fs::write(service.disk("blobs/_uploads"), "in the way").unwrap();
    nothing_is_acknowledged(&service, 0).await;
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
    fs::remove_file(service.disk("blobs/_uploads")).unwrap();
    service.submit(0, 0).await.unwrap();

    // Nothing at all can be written.
    limit_files(coordinator, "0");
    nothing_is_acknowledged(&service, 1).await;
    limit_files(coordinator, "unlimited");
    assert_eq!(code(service.alice.status(1).await), ErrorCode::NotFound);
    service
        .alice
        .submit(service.circuit, 1, &service.witness(1), by(Slicing::Coordinator))
        .await
        .unwrap();

    coordinator.kill();
    coordinator.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for batch in 0..2 {
        service.proved(batch, batch).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_with_a_full_disk_makes_way() {
    let service = Service::start(Shape { coordinators: 3, ..SMALL }).await;
    limit_files(&service.cluster.leader().await.unwrap().process, "0");
    let witness = service.witness(0);
    service.alice.submit(service.circuit, 0, &witness, by(Slicing::Coordinator)).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn witnesses_and_abandoned_uploads_are_collected() {
    let service =
        Service::start(Shape { flags: "--upload-expiry 4 --spool-expiry 4", ..SMALL }).await;
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        service
            .alice
            .submit(service.circuit, batch, &service.witness(batch), by(slicing))
            .await
            .unwrap();
    }
    let witness = service.witness_bytes(3);
    let abandoned = service.open(3, 3).await;
    service
        .call("alice", &format!("PUT {abandoned}/witness?offset=0"), &witness[..9000])
        .await
        .ok();
    assert!(!is_empty(&service, "spool") && !is_empty(&service, "blobs/_uploads"));

    let folders = ["spool", "blobs/_uploads", "blobs/_journals"];
    eventually("collection", async || folders.iter().all(|folder| is_empty(&service, folder)))
        .await;
    assert_eq!(service.get("alice", &abandoned).await.refusal(), "404 not_found");

    let coordinator = &service.cluster.coordinators[0].process;
    coordinator.kill();
    fs::write(service.disk("spool/left-by-a-crash"), "").unwrap();
    coordinator.restart().unwrap();
    for batch in 0..3 {
        service.proved(batch, batch).await;
    }
    assert!(is_empty(&service, "spool"));
}

#[tokio::test]
async fn small_slices_share_blobs() {
    let service = Service::start(Shape { log_chunk: 2, workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    let upload = fs::read_dir(service.disk("blobs/_uploads")).unwrap().next().unwrap().unwrap();
    let blobs = fs::read_dir(upload.path()).unwrap().count();
    assert!(blobs < slices.len() / 2, "{blobs} blobs for {} slices", slices.len());
}

#[tokio::test]
async fn no_keys_are_stored_for_a_circuit_beyond_the_quota() {
    let flags = "--storage-quota-mib 3";
    let service = Service::start(Shape { flags, workers: 0, ..MIXED }).await;
    let keys = || fs::read_dir(service.disk("blobs/keys")).unwrap().count();
    let (before, file) = (keys(), service.folder.path("second"));
    Generator::new(Kind::Random, 1 << MIXED.log_gates, 2).unwrap().write_circuit(&file).unwrap();
    assert_eq!(code(service.alice.register(&file, None, |_| {}).await), ErrorCode::Forbidden);
    assert_eq!(keys(), before);
    service.impatient("bob").register(&file, None, |_| {}).await.unwrap();
}
