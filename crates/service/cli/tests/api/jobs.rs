//! What a tenant can rely on: order, resubmission, steering, and a queue that says no.

use std::time::Duration;

use serde_json::Value;
use shardproof_client::{Slicing, SubmitOptions};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, FailureCode, JobState, Waiting};

use crate::service::{MIXED, SMALL, Service, Shape, by, code, eventually};

#[tokio::test]
async fn every_way_of_sending_gives_the_proof_of_one_machine() {
    let service = Service::start(MIXED).await;
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        service
            .alice
            .submit(service.circuit, batch, &service.witness(batch), by(slicing))
            .await
            .unwrap();
    }
    let whole = format!("PUT /v1/batches/3/witness?circuit={}", service.circuit);
    service.call("alice", &whole, service.witness_bytes(3)).await.ok();
    service.folder.run(0, "keygen --srs srs --circuit circuit --out keys");
    for batch in 0..4 {
        service
            .folder
            .run(0, &format!("prove --keys keys --witness {batch}.wtns --proof p --public q"));
        assert_eq!(
            service.proved(batch, batch).await,
            std::fs::read(service.folder.path("p")).unwrap()
        );
    }
}

#[tokio::test]
async fn a_statement_sent_again_gives_the_same_bytes_and_no_work() {
    let service = Service::start(Shape { flags: "--recent-batches 1", ..SMALL }).await;
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    for (batch, slicing) in (1..).zip(Slicing::ALL) {
        for batch in [0, batch] {
            let job = service
                .alice
                .submit(service.circuit, batch, &service.witness(0), by(slicing))
                .await
                .unwrap();
            assert_eq!((job.state, job.attempts), (JobState::Published, u32::from(batch == 0)));
            assert_eq!(service.proved(batch, 0).await, proof);
        }
    }
    assert_eq!(code(service.submit(0, 1).await), ErrorCode::Conflict);
    assert_eq!(service.impatient("operator").overview().await.unwrap().proofs, 1);

    service.cluster.coordinators[0].process.kill();
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(service.submit(4, 0).await.unwrap().attempts, 0);
    assert_eq!(service.proved(4, 0).await, proof);
}

#[tokio::test]
async fn proofs_and_events_come_in_batch_order() {
    let service = Service::start(SMALL).await;
    let mut events = Events::follow(&service, None).await;
    service.alice.skip(2).await.unwrap();
    for batch in [3, 1] {
        service.submit(batch, batch).await.unwrap();
        eventually("a proof", async || {
            service.alice.status(batch).await.unwrap().state == JobState::Proved
        })
        .await;
        assert_eq!(
            service.alice.status(batch).await.unwrap().waiting,
            Some(Waiting::Batch { batch: 0 })
        );
        assert_eq!(code(service.alice.proof(batch).await), ErrorCode::NotPublished);
    }
    let held = service.get("alice", "/v1/proofs?from=0&wait_ms=50").await.ok();
    assert_eq!((held["proofs"].as_array().unwrap().len(), &held["next"]), (0, &0.into()));

    let (page, _) = tokio::join!(service.alice.proofs(0), service.submit(0, 0));
    let page = page.unwrap();
    assert_eq!(page.proofs.iter().map(|proof| proof.batch).collect::<Vec<_>>(), [0, 1, 3]);
    assert_eq!(page.next, 4);
    assert_eq!(code(service.submit(2, 2).await), ErrorCode::Conflict);

    let expected = ["0 published, 1", "1 published, 2", "2 skipped, 3", "3 published, 4"];
    assert_eq!(events.final_ones(4).await, expected);
    assert_eq!(Events::follow(&service, Some("2")).await.final_ones(2).await, expected[2..]);
}

struct Events(reqwest::Response);

impl Events {
    async fn follow(service: &Service, last_id: Option<&str>) -> Self {
        let url = format!("{}/v1/events", service.cluster.urls()[0]);
        let request = reqwest::Client::new().get(url).bearer_auth(service.token("alice"));
        let request =
            last_id.into_iter().fold(request, |request, id| request.header("Last-Event-ID", id));
        Self(request.timeout(Duration::from_secs(120)).send().await.unwrap())
    }

    /// The first events that publish or skip a batch, as "BATCH STATE, ID".
    async fn final_ones(&mut self, count: usize) -> Vec<String> {
        let (mut text, mut seen) = (String::new(), Vec::new());
        while seen.len() < count {
            text += std::str::from_utf8(&self.0.chunk().await.unwrap().unwrap()).unwrap();
            while let Some((event, rest)) = text.split_once("\n\n") {
                let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
                let job: Value = serde_json::from_str(field("data: ").unwrap_or("{}")).unwrap();
                if let Some(state @ ("published" | "skipped")) = job["state"].as_str() {
                    seen.push(format!("{} {state}, {}", job["batch"], field("id: ").unwrap()));
                }
                text = rest.to_owned();
            }
        }
        seen
    }
}

#[tokio::test]
async fn a_batch_can_be_cancelled_retried_and_skipped() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let alice = &service.alice;
    assert_eq!(service.submit(0, 0).await.unwrap().waiting, Some(Waiting::Workers));
    assert_eq!(code(alice.skip(0).await), ErrorCode::Conflict);
    let cancelled = alice.cancel(0).await.unwrap();
    assert_eq!(cancelled.failure.as_ref().unwrap().code, FailureCode::Cancelled);
    let again =
        alice.submit(service.circuit, 0, &service.witness(0), by(Slicing::Coordinator)).await;
    assert_eq!(again.unwrap(), cancelled);

    let hurried = SubmitOptions { deadline: Some(Duration::from_secs(1)), ..Default::default() };
    alice.submit(service.circuit, 1, &service.witness(1), hurried).await.unwrap();
    assert_eq!(service.settled(1).await.failure.unwrap().code, FailureCode::DeadlinePassed);
    service.submit(2, 2).await.unwrap();

    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    assert_eq!(alice.retry(0).await.unwrap().tries, 2);
    service.proved(0, 0).await;
    assert_eq!(alice.jobs(None, 10).await.unwrap().next_batch, 1);
    assert_eq!(alice.skip(1).await.unwrap().state, JobState::Skipped);
    service.proved(2, 2).await;
    assert_eq!(code(alice.retry(1).await), ErrorCode::Conflict);
    assert_eq!(code(alice.cancel(0).await), ErrorCode::Conflict);
    assert_eq!(code(alice.retry(9).await), ErrorCode::NotFound);
}

#[tokio::test]
async fn a_full_queue_says_when_to_come_back() {
    let service = Service::start(Shape { workers: 0, flags: "--queue-limit 2", ..SMALL }).await;
    for batch in 0..2 {
        service.submit(batch, batch).await.unwrap();
    }
    let whole = format!("PUT /v1/batches/2/witness?circuit={}", service.circuit);
    let refused = service.call("alice", &whole, service.witness_bytes(2)).await;
    assert_eq!(refused.refusal(), "429 queue_full");
    assert!(refused.headers.contains_key("retry-after"));
    assert_eq!(code(service.alice.status(2).await), ErrorCode::NotFound);

    let hire = async { service.cluster.fleet.add(vec![Role::Worker]).unwrap() };
    tokio::join!(service.submit(2, 2), hire).0.unwrap();
    service.proved(2, 2).await;
}

#[tokio::test]
async fn many_batches_at_once_are_all_published() {
    let service = Service::start(SMALL).await;
    let submit = async |batch: u64| {
        let (witness, slicing) = (service.witness(batch), Slicing::ALL[batch as usize % 3]);
        service.alice.submit(service.circuit, batch, &witness, by(slicing)).await.unwrap();
        service.proved(batch, batch).await
    };
    // More than the queue takes, and more plain uploads than may be spooled.
    futures::future::join_all((0..80).rev().map(submit)).await;
}
