//! A drill's mistake: production is stopped, and a copy of its metadata store is restored on its
//! bucket. Going back must lose nothing that either of them acknowledged.

use shardproof_coordinator::records::key;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::ErrorCode;

use crate::service::{SMALL, Service, Shape, code, eventually};
use crate::wrong_stores::refused;

const ARCHIVING: Shape = Shape { workers: 0, flags: "--recent-batches 1", ..SMALL };

/// Runs a command on the service's stores, which must succeed.
pub async fn succeeds(service: &Service, words: &str) {
    let mut command = std::process::Command::new(crate::service::OURS);
    command.args(words.split(' ')).arg("--dir").arg(service.disk(""));
    command.envs(service.cluster.stores.iter().flat_map(|stores| stores.environment()));
    let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// In production batch 0 is published, and batches 2 and 3 are live. The copy knows only batch 3,
/// and its tenant tries to give the numbers 1 and 2 to other statements.
async fn going_back_loses_nothing(shape: Shape) {
    let service = Service::start(shape).await;
    let (fleet, operator) = (&service.cluster.fleet, service.cluster.operator().unwrap());
    let (_, blobs) = service.stores().open().await.unwrap();
    service.submit(0, 0).await.unwrap();
    fleet.add(vec![Role::Worker]).unwrap();
    let proof = service.proved(0, 0).await;
    service.await_receipts(1).await;
    fleet.workers().iter().for_each(|worker| worker.process.kill());
    service.submit(3, 3).await.unwrap();
    let stopped = service.stop().await;
    let copy = stopped.records().await;
    stopped.start().await;
    service.submit(2, 2).await.unwrap();

    let stopped = service.stop().await;
    let production = stopped.records().await;
    stopped.set_all(&copy).await;
    stopped.release().await;
    succeeds(&service, "restore").await;
    service.stop().await.start().await;
    assert_eq!(code(service.submit(2, 12).await), ErrorCode::Conflict);
    fleet.add(vec![Role::Worker]).unwrap();
    service.submit(1, 11).await.unwrap();
    service.proved(3, 3).await;
    service.await_archive(&key::job("alice", 2)).await;
    eventually("collection", async || blobs.list("_uploads").await.unwrap().is_empty()).await;
    let receipts = operator.receipts(0).await.unwrap();

    let stopped = service.stop().await;
    stopped.set_all(&production).await;
    refused(&service, stopped, "older than the bucket").await.release().await;
    succeeds(&service, "restore").await;
    service.stop().await.start().await;
    assert_eq!(service.proved(0, 0).await, proof);
    for (batch, statement) in [(1, 11), (2, 2), (3, 3)] {
        service.proved(batch, statement).await;
    }
    assert!(operator.receipts(0).await.unwrap().starts_with(&receipts));
}

#[tokio::test]
async fn going_back_to_productions_files_loses_nothing() {
    going_back_loses_nothing(ARCHIVING).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_going_back_to_its_etcd() {
    going_back_loses_nothing(Shape { coordinators: 2, ..ARCHIVING }).await;
}
