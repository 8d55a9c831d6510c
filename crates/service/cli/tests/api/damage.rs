//! A record of the metadata store that cannot be read.

use std::collections::BTreeSet;

use shardproof_coordinator::records::key;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::JobState;
use shardproof_store::Envelope;

use crate::service::{SMALL, Service, Shape, by, eventually};

/// Stops the coordinator to read a record.
pub async fn read(service: &Service, key: &str) -> Vec<u8> {
    Envelope::open(key, &service.stop().await.records().await[key]).unwrap().value.into()
}

/// Writes a record as a leader with a bug would, and returns what it held.
pub async fn swap(service: &Service, key: &str, value: Vec<u8>) -> Vec<u8> {
    let stopped = service.stop().await;
    let old = stopped.forge(key, value).await;
    stopped.start().await;
    service.cluster.leader().await.unwrap();
    old.unwrap_or_default()
}

#[tokio::test]
async fn a_damaged_job_stops_its_tenant_alone_and_goes_on_once_mended() {
    let service =
        Service::start(Shape { workers: 0, flags: "--recent-batches 9999", ..SMALL }).await;
    service.submit(0, 0).await.unwrap();
    let uploads = || {
        let folders = std::fs::read_dir(service.disk("blobs/_uploads")).unwrap();
        folders.map(|folder| folder.unwrap().path()).collect::<BTreeSet<_>>()
    };
    let hers = uploads().pop_first().unwrap();
    let record = swap(&service, &key::job("alice", 0), vec![1]).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();

    for request in ["GET /v1/batches/0", "POST /v1/batches/0/skip", "GET /v1/proofs?from=0"] {
        let reply = service.call("alice", request, "").await;
        assert_eq!(reply.refusal(), "503 unavailable");
        assert!(reply.text().contains("job/alice/"), "{}", reply.text());
    }
    let bob = service.impatient("bob");
    bob.register(&service.folder.path("circuit"), None, |_| {}).await.unwrap();
    // The first sweep spares all that it finds, so Bob goes on until a later one takes a witness.
    let mut proved = 0;
    eventually("the collection of a witness of Bob's", async || {
        let (batch, options) = (proved as u64, by(Default::default()));
        bob.submit(service.circuit, batch, &service.witness(batch), options).await.unwrap();
        assert_eq!(bob.wait(batch).await.unwrap().state, JobState::Published);
        proved += 1;
        uploads().iter().filter(|folder| **folder != hers).count() < proved
    })
    .await;
    assert!(hers.exists(), "the witness of the damaged job was collected");

    swap(&service, &key::job("alice", 0), record).await;
    service.proved(0, 0).await;
    let operator = service.impatient("operator");
    eventually("receipts", async || operator.receipts(0).await.unwrap().len() == proved + 1).await;
    swap(&service, &key::receipt(1), vec![1]).await;
    assert_eq!(service.get("operator", "/v1/receipts").await.ok()[0]["number"], 0);
    assert_eq!(service.get("operator", "/v1/receipts?from=1").await.refusal(), "503 unavailable");
}
