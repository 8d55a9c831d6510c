//! Starting at a later batch, rewinding, and deleting.

mod deletion;
mod restores;
mod spans;

use serde_json::json;
use shardproof_client::Client;
use shardproof_coordinator::records::{Place, key};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{ErrorCode, GENERATION, JobState, Withdrawn};

use crate::service::{SMALL, Service, Shape, code, eventually};

const FIRST: u64 = 1_204_331;
const ARCHIVING: Shape = Shape { flags: "--recent-batches 1", ..SMALL };

impl Service {
    /// Has these statements proved as the batches from `first` on, and returns their proofs.
    async fn prove_from(&self, first: u64, statements: &[u64]) -> Vec<Vec<u8>> {
        let mut proofs = Vec::new();
        for (batch, &statement) in (first..).zip(statements) {
            self.submit(batch, statement).await.unwrap();
            proofs.push(self.proved(batch, statement).await);
        }
        proofs
    }

    async fn await_place(&self, tenant: &str, batch: u64, generation: u64) {
        self.await_archive(&Place { batch, generation }.key(tenant)).await;
    }

    async fn submit_as(&self, client: &Client, batch: u64, statement: u64) -> Option<ErrorCode> {
        let witness = self.witness(statement);
        client.submit(self.circuit, batch, &witness, <_>::default()).await.err()?.code()
    }

    #[track_caller]
    fn command(&self, status: i32, command: &str) -> serde_json::Value {
        let (url, token) = (&self.cluster.urls()[0], self.token("alice"));
        self.folder.run(status, &format!("{command} --url {url} --token {token} --cache cache"))
    }

    async fn restart(&self) {
        self.stop().await.start().await;
    }
}

#[tokio::test]
async fn a_live_chain_starts_at_its_own_number() {
    let service = Service::start(ARCHIVING).await;
    let early = service.impatient("alice");
    let refusal = early.skip(FIRST).await.unwrap_err().to_string();
    assert!(refusal.contains("shardproof start --batch 1204331"), "{refusal}");
    let mut follower = early.follow(0);
    for _ in 0..2 {
        let begun = service.command(0, &format!("start --batch {FIRST}"));
        assert_eq!(begun, json!({ "number": 1, "first_batch": FIRST }));
    }
    // Neither a call that names no generation, nor one that names the first, is from before a rewind.
    let unnamed = format!("PUT /v1/batches/{FIRST}/witness?circuit={}", service.circuit);
    service.call("alice", &unnamed, service.witness_bytes(0)).await.ok();
    assert_eq!(service.submit_as(&early, FIRST + 1, 1).await, None);
    service.prove_from(FIRST, &[0, 1, 2]).await;
    service.await_archive(&Place { batch: FIRST + 1, generation: 1 }.key("alice")).await;
    service.restart().await;

    assert_eq!(service.alice.start(FIRST).await.unwrap().number, 1);
    for other in [FIRST - 1, FIRST + 9] {
        assert_eq!(code(service.alice.start(other).await), ErrorCode::Conflict);
    }
    assert_eq!(code(service.submit(FIRST - 1, 5).await), ErrorCode::Conflict);
    assert_eq!(code(service.alice.skip(0).await), ErrorCode::Conflict);
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
    let listed = service.alice.jobs(Some(0), 9).await.unwrap();
    assert!(listed.jobs.iter().map(|it| it.batch).eq(FIRST..FIRST + 3));
    assert_eq!(follower.next_page().await.unwrap().next, FIRST);
    assert!(
        follower.next_page().await.unwrap().proofs.iter().map(|it| it.batch).eq(FIRST..FIRST + 3)
    );
    assert_eq!(code(service.alice.rewind(1 << 53).await), ErrorCode::BadRequest);
    assert_eq!(service.get("bob", "/v1/generation").await.ok()["first_batch"], 0);
}

/// Batch 1 is archived, 3 is published, 4 is missing and 5 is held.
#[tokio::test]
async fn proved_batches_are_replaced_and_their_proofs_can_still_be_read() {
    let service = Service::start(ARCHIVING).await;
    let mut old = service.prove_from(0, &[0, 1, 2, 3]).await;
    service.submit(5, 5).await.unwrap();
    let is_held = async || service.alice.status(5).await.unwrap().state == JobState::Proved;
    eventually("it is proved", is_held).await;
    service.await_place("alice", 2, 0).await;
    let mut follower = service.alice.follow(0);
    follower.next_page().await.unwrap();

    let begun = service.alice.rewind(1).await.unwrap();
    assert_eq!(begun.withdrawn, Some(Withdrawn { from_batch: 1, from_span: 0 }));
    assert_eq!(code(follower.next_page().await), ErrorCode::Forked);
    assert_eq!(service.alice.jobs(Some(0), 9).await.unwrap().jobs.len(), 1);
    assert_eq!(code(service.alice.proof(1).await), ErrorCode::NotFound);
    old.push(service.alice.proof_in(0, 5).await.unwrap().proof);
    // The second and the fourth were proved before, one of them under another number.
    let new = service.prove_from(1, &[11, 2, 13, 5]).await;
    assert_eq!([&new[1], &new[3]], [&old[2], &old[4]]);
    for batch in [2, 4] {
        assert_eq!(service.settled(batch).await.attempts, 0, "it was proved again");
    }
    service.await_place("alice", 3, 1).await;
    service.restart().await;

    for (batch, proof) in [0, 1, 2, 3, 5].into_iter().zip(&old) {
        assert_eq!(service.alice.proof_in(0, batch).await.unwrap().proof, *proof);
    }
    assert_eq!(code(service.alice.proof_in(0, 4).await), ErrorCode::NotFound);
    assert_eq!(code(service.alice.proof_in(2, 0).await), ErrorCode::NotFound);
    let withdrawn = service.command(0, "proof --batch 1 --generation 0");
    assert_eq!(
        [&withdrawn["public"], &withdrawn["withdrawn_by"]],
        [&json!(service.public(1)), &json!(1)]
    );
    assert!(service.command(0, "proof --batch 0 --generation 0")["withdrawn_by"].is_null());
    let page = service.alice.proofs(0).await.unwrap();
    assert!(page.proofs.iter().map(|it| &it.proof).eq([&old[0]].into_iter().chain(&new)));
    service.await_receipts(7).await;

    // A later rewind to a lower number, which resets the tenant, keeps both.
    service.command(0, "rewind --from 0");
    assert_eq!(service.alice.jobs(None, 9).await.unwrap().next_batch, 0);
    assert_eq!(service.alice.proof_in(1, 0).await.unwrap().proof, old[0]);
    assert_eq!(service.alice.proof_in(1, 3).await.unwrap().proof, new[2]);
    assert_eq!(service.command(0, "generations").as_array().unwrap().len(), 3);
    let is_clean = async || {
        let stopped = service.stop().await;
        let is_clean = stopped.records().await.range(key::jobs("alice", u64::MAX)).count() == 0;
        stopped.start().await;
        service.alice.generation().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        is_clean
    };
    eventually("withdrawn jobs have left the metadata store", is_clean).await;
}

#[tokio::test]
async fn a_late_or_repeated_call_from_before_a_rewind_changes_nothing() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.submit_each(0..3).await;
    let upload = service.open(3, 3).await;
    let old = service.alice.in_generation(0);
    service.alice.rewind(2).await.unwrap();

    assert_eq!(service.submit_as(&old, 2, 2).await, Some(ErrorCode::Forked));
    let rest = format!("PUT {upload}/witness?offset=0");
    let rest = service.call("alice", &rest, service.witness_bytes(3)).await;
    assert_eq!(rest.refusal(), "404 not_found");
    assert_eq!(code(old.skip(3).await), ErrorCode::Forked);
    let unnamed = service.call("alice", "POST /v1/batches/3/skip", "").await;
    assert!(unnamed.refusal() == "409 forked" && unnamed.text().contains("which is now 1"));
    let url = format!("{}/v1/batches/3/skip", service.cluster.urls()[0]);
    let malformed = reqwest::Client::new().post(url).header(GENERATION, "one");
    assert_eq!(malformed.bearer_auth(service.token("alice")).send().await.unwrap().status(), 400);
    assert_eq!(service.alice.jobs(Some(0), 9).await.unwrap().jobs.len(), 2);

    // The job that takes the number stands just as the withdrawn one did.
    service.submit(2, 12).await.unwrap();
    assert_eq!(code(old.cancel(2).await), ErrorCode::Forked);
    assert_eq!(code(old.retry(2).await), ErrorCode::Forked);
    assert_eq!(code(old.rewind(1).await), ErrorCode::Forked);
    service.command(2, "rewind --from 0 --generation 0");
    service.command(2, "rewind --from 0 --generation 4294967295");
    assert_eq!(service.command(0, "rewind --from 2 --generation 0")["number"], 1);
    // A batch that the generations share is still its to send.
    assert_eq!(service.submit_as(&old, 1, 1).await, None);
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(2, 12).await;
    assert_eq!(service.alice.generations().await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_stream_of_events_ends_at_a_rewind_and_is_not_resumed() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    service.alice.skip(0).await.unwrap();
    let url = format!("{}/v1/events", service.cluster.urls()[0]);
    let events = || reqwest::Client::new().get(&url).bearer_auth(service.token("alice"));
    let stream = events().send().await.unwrap();
    service.alice.rewind(0).await.unwrap();
    let heard = stream.text().await.unwrap();
    assert!(heard.starts_with("id: 1\n") && heard.contains("forked"), "{heard}");
    assert_eq!(events().header("Last-Event-ID", "1").send().await.unwrap().status(), 409);
}
