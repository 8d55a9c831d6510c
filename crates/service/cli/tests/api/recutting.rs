//! A circuit's cut follows the fleet, while batches of its old cut are under way.

use shardproof_client::Slicing;
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, JobState};

use crate::service::{SMALL, Service, Shape, by, code};

#[tokio::test]
async fn another_chunk_size_gives_another_id_with_the_same_key_and_the_same_proofs() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let Service { alice, folder, circuit: first, .. } = &service;
    service.submit(0, 0).await.unwrap();
    let (upload, slices) = (service.open(1, 1).await, service.slices(&service.witness(1)).await);

    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("alice"));
    let register = |flags: &str| {
        folder.run(0, &format!("register --circuit circuit --cache cache {flags} {at}"))
    };
    let (recut, small) = (register("--recut"), register("--chunk-size 16"));
    assert_eq!([&recut["chunks"], &small["chunks"]], [1, 32]);
    // Each size keeps its id, and one beyond the whole circuit is the whole circuit.
    assert_eq!(
        [register("--recut"), register("--chunk-size 2^20")],
        [recut.clone(), recut.clone()]
    );
    assert_eq!([&register("")["id"], &register("--chunk-size 64")["id"]], [&first.to_string(); 2]);
    assert_eq!(alice.circuits().await.unwrap().len(), 3);

    service.put_slices(&upload, &slices).await.ok();
    service.submit_slices(&upload, 1, &slices).await.ok();
    let others = [recut, small].map(|info| info["id"].as_str().unwrap().parse().unwrap());
    for ((batch, id), slicing) in (2..).zip(others).zip([Slicing::Client, Slicing::Coordinator]) {
        alice.submit(id, batch, &service.witness(0), by(slicing)).await.unwrap();
    }
    service.cluster.coordinators[0].process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    let (proof, key) = (service.proved(0, 0).await, alice.verifying_key(*first).await.unwrap());
    service.proved(1, 1).await;
    for (batch, id) in (2..).zip(others) {
        let job = service.settled(batch).await;
        assert_eq!((job.state, job.attempts), (JobState::Published, 1));
        assert_eq!(alice.proof(batch).await.unwrap().proof, proof);
        assert_eq!(alice.verifying_key(id).await.unwrap(), key);
    }
}

/// A recut's id is the hash of a short text, and a file's id is its hash.
#[tokio::test]
async fn the_text_that_names_a_recut_does_not_pass_for_its_file() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let file = service.folder.path("circuit");
    let recut = service.alice.register(&file, Some(16), |_| ()).await.unwrap().id;

    let text = service.file("text", format!("{} in chunks of 16", service.circuit).as_bytes());
    let bob = service.impatient("bob");
    let registered = bob.register(&text, None, |_| ()).await;
    let shard = service.get("bob", &format!("/v1/circuits/{recut}/shards/0")).await;
    assert_ne!(shard.status, 200, "Bob has read {} bytes of Alice's circuit", shard.body.len());
    assert_eq!(code(registered), ErrorCode::BadRequest);
    assert_eq!(bob.circuits().await.unwrap(), []);
}
