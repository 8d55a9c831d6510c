//! `shardproof span`, and what the service keeps for it.

mod full_bucket;
mod going_on;
mod lost_jobs;

use std::fs;
use std::time::Duration;

use serde_json::json;
use shardproof_client::{Client, Slicing};
use shardproof_lab::cluster::Role;
use shardproof_lab::process::{Launch, Process};
use shardproof_protocol::api::{
    ErrorCode, FailureCode, JobState, SpanMode, SpanRange, SpanSettings, Waiting,
};
use shardproof_verifier::{Proof, parse_public, verify};

use crate::service::{OURS, SMALL, Service, Shape, code, eventually};

/// Its setup has 16 slots for the circuit. Batches and spans are archived almost at once.
const SHAPE: Shape = Shape { log_gates: 12, log_chunk: 10, flags: "--recent-batches 1", ..SMALL };

impl Service {
    pub async fn spanning(shape: Shape, mode: SpanMode) -> Self {
        let (service, _) = Self::stacked(shape, 16).await;
        service.alice.set_spans(SpanSettings { mode, from: None }).await.unwrap();
        service
    }

    fn span(&self, name: &str, flags: &str) -> Process {
        let launch = Launch::new(OURS, self.folder.path(&format!("{name}.log")));
        let launch = launch.args(["span"]).args(flags.split_whitespace());
        let launch = launch.flag("--url", self.cluster.urls().join(","));
        let launch = launch.flag("--cache", self.folder.path("cache"));
        launch.flag("--token", self.token("alice")).start().unwrap()
    }

    /// Batch N has the witness of statement N.
    pub async fn submit_each(&self, batches: impl IntoIterator<Item = u64>) {
        for batch in batches {
            self.submit(batch, batch).await.unwrap();
        }
    }

    async fn await_spans_until(&self, batch: u64) {
        let has_passed = async || self.alice.spanning().await.unwrap().next_batch >= batch;
        eventually("the spans are proved", has_passed).await;
    }

    /// The statements of each published span, whose proof must verify.
    pub async fn spans_of(&self, client: &Client) -> Vec<Vec<u64>> {
        let known = Vec::from_iter((0..64).map(|statement| self.public(statement)));
        let mut all = Vec::new();
        for span in 0..client.spanning().await.unwrap().next_span {
            let published = client.spans().proof(span).await.unwrap();
            let key = client.verifying_key(published.circuit).await.unwrap();
            let proof = Proof::from_bytes(&key, &published.proof).unwrap();
            verify(&key, &parse_public(&published.public).unwrap(), &proof).unwrap();
            let number = |public| known.iter().position(|it| it == public).unwrap() as u64;
            all.push(published.public_by_witness().into_iter().map(number).collect());
        }
        all
    }

    async fn await_collection(&self) {
        let uploads = self.blob("_uploads");
        eventually("collection", async || fs::read_dir(&uploads).map_or(0, Iterator::count) == 0)
            .await;
    }

    /// Only proving shows that its slices are those of another statement.
    async fn submit_inconsistent(&self, batch: u64) {
        let (upload, slices) =
            (self.open(batch, batch).await, self.slices(&self.witness(63)).await);
        self.put_slices(&upload, &slices).await.ok();
        self.submit_slices(&upload, batch, &slices).await.ok();
    }
}

#[tokio::test]
async fn a_bad_batch_a_skipped_one_and_another_circuit_each_end_a_span() {
    let (mut service, _) = Service::stacked(SHAPE, 16).await;
    // It has its proof before anything is kept.
    service.submit_each([0]).await;
    service.proved(0, 0).await;
    let span = service.span("span", "--size 3 --from 0");
    service.await_spans_until(1).await;

    for ((batch, statements), slicing) in
        (1..).zip([&[1, 2][..], &[3], &[4, 5, 6]]).zip(Slicing::ALL)
    {
        service.submit_all(batch, &service.witnesses(statements), slicing).await;
        service.proved_all(batch, statements).await;
    }
    for (batch, statement) in [(4, 7), (5, 8)] {
        service.submit(batch, statement).await.unwrap();
    }
    service.submit_inconsistent(6).await;
    service.await_spans_until(6).await;
    service.submit(6, 9).await.unwrap();
    service.submit(7, 10).await.unwrap();
    service.alice.skip(8).await.unwrap();
    service.await_spans_until(8).await;
    for (batch, statement) in [(9, 11), (10, 12)] {
        service.submit(batch, statement).await.unwrap();
    }
    service.circuit = service.register_for(8, 1 << 7).await.unwrap().id;
    service.submit(11, 13).await.unwrap();
    service.await_spans_until(11).await;
    service.submit(12, 14).await.unwrap();
    service.proved(12, 14).await;

    // Only their age ends the last two, and they are in use until then.
    assert_eq!(code(service.alice.retire(service.circuit).await), ErrorCode::Conflict);
    span.kill();
    let late = service.span("late", "--max-wait 1 --until 99");
    service.await_spans_until(13).await;
    let spans = [&[0][..], &[1, 2, 3, 4, 5, 6], &[7, 8], &[9, 10], &[11, 12], &[13, 14]];
    assert_eq!(service.spans_of(&service.alice).await, spans);
    let said = || fs::read_to_string(late.log()).unwrap();
    eventually("it says so", async || said().contains("span 5 proves batches 11 to 12")).await;
    service.await_collection().await;
    service.alice.retire(service.circuit).await.unwrap();

    assert_eq!(service.get("bob", "/v1/batches/0?spans=true").await.refusal(), "404 not_found");
    let seen = service.get("operator", "/v1/batches/5/proof?tenant=alice&spans=true").await.ok();
    assert_eq!(seen["public"], json!(service.publics(&[13, 14])));
    service.folder.run(
        0,
        &format!(
            "span --off --url {} --token {}",
            service.cluster.urls()[0],
            service.token("alice")
        ),
    );
    eventually("it stops", async || !late.is_running()).await;
}

/// Two rivals of different sizes are killed again and again, and so is the coordinator.
async fn survives_kills(mode: SpanMode, flag: &str) {
    let service = Service::spanning(SHAPE, mode).await;
    let rivals = [3, 5]
        .map(|size| service.span(&format!("{size}"), &format!("--size {size} --until 40 {flag}")));
    for batch in 0..40 {
        service.submit_each([batch]).await;
        tokio::time::sleep(Duration::from_millis(batch * 37 % 150)).await;
        if batch % 3 == 0 {
            rivals[batch as usize % 2].restart().unwrap();
        }
        if batch % 13 == 12 {
            service.cluster.coordinators[0].process.restart().unwrap();
        }
    }
    service.await_spans_until(40).await;
    let spans = service.spans_of(&service.alice).await;
    assert_eq!(spans.concat(), Vec::from_iter(0..40), "{spans:?}");
    assert!(spans.iter().rev().skip(1).all(|span| (3..=5).contains(&span.len())), "{spans:?}");
    for (span, batches) in (0..).zip(&spans) {
        for &batch in batches {
            let job = service.settled(batch).await;
            match mode {
                SpanMode::Only if batches.len() > 1 => {
                    assert_eq!(
                        (job.state, job.span, job.attempts),
                        (JobState::Spanned, Some(span), 0)
                    );
                }
                _ => drop(service.proved(batch, batch).await),
            }
        }
    }
    eventually("both stop", async || !rivals.iter().any(Process::is_running)).await;
}

#[tokio::test]
async fn each_batch_is_in_one_span_whatever_is_killed() {
    survives_kills(SpanMode::Both, "").await;
}

#[tokio::test]
async fn so_it_is_if_the_tenant_wants_only_spans() {
    survives_kills(SpanMode::Only, "--only").await;
}

#[tokio::test]
async fn a_batch_that_spoils_its_span_fails_by_itself_and_can_be_mended() {
    let service = Service::spanning(SHAPE, SpanMode::Only).await;
    service.submit_each([0, 1, 3]).await;
    service.submit_inconsistent(2).await;
    assert_eq!(service.alice.status(2).await.unwrap().waiting, Some(Waiting::Span));
    let _span = service.span("span", "--only --size 4 --until 4");
    assert_eq!(service.settled(2).await.failure.unwrap().code, FailureCode::InconsistentWitness);
    service.submit_each([2]).await;
    service.await_spans_until(4).await;
    assert_eq!(service.spans_of(&service.alice).await.concat(), [0, 1, 2, 3]);

    assert_eq!(service.submit(0, 0).await.unwrap().span, Some(0));
    assert_eq!(code(service.submit(0, 1).await), ErrorCode::Conflict);
    assert_eq!(code(service.alice.proof(0).await), ErrorCode::Conflict);
    assert_eq!(code(service.alice.skip(0).await), ErrorCode::Conflict);
    assert_eq!(service.get("operator", "/v1/verdicts").await.text(), "[]");
}

#[tokio::test]
async fn a_span_must_be_the_next_and_ends_with_its_batches_or_when_spans_are_off() {
    let service = Service::spanning(Shape { workers: 0, ..SHAPE }, SpanMode::Only).await;
    let alice = &service.alice;
    let submit = async |span, first, last| alice.submit_span(span, SpanRange { first, last }).await;
    service.submit_each(0..18).await;
    for (span, first, last) in [(1, 0, 1), (0, 1, 2), (0, 0, 18), (0, 1, 1)] {
        assert_eq!(code(submit(span, first, last).await), ErrorCode::Conflict);
    }
    for (first, last) in [(1, 0), (0, 256), (0, u64::MAX)] {
        assert_eq!(code(submit(0, first, last).await), ErrorCode::BadRequest);
    }
    for _ in 0..2 {
        assert_eq!(submit(0, 0, 2).await.unwrap().latest.unwrap().job.unwrap().tries, 1);
    }
    assert_eq!(code(submit(0, 0, 1).await), ErrorCode::Conflict);

    alice.cancel(2).await.unwrap();
    assert_eq!(alice.spans().wait(0).await.unwrap().state, JobState::Failed);
    alice.retry(2).await.unwrap();
    submit(0, 0, 1).await.unwrap();
    alice.set_spans(SpanSettings { mode: SpanMode::Off, from: None }).await.unwrap();
    assert_eq!(alice.spans().wait(0).await.unwrap().state, JobState::Skipped);
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    for batch in 0..18 {
        service.proved(batch, batch).await;
    }
    service.await_collection().await;
}

#[tokio::test]
async fn a_batch_whose_kept_witness_is_lost_is_a_span_by_itself() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit_each([0, 1]).await;
    let (upload, slices) = (service.open(2, 2).await, service.slices(&service.witness(2)).await);
    service.put_slices(&upload, &slices).await.ok();
    service.submit_slices(&upload, 2, &slices).await.ok();
    service.submit_each([3, 4]).await;
    service.proved(4, 4).await;
    let market = service.impatient("market");
    eventually("five receipts", async || market.receipts(0).await.unwrap().len() == 5).await;
    for pack in fs::read_dir(service.blob(&upload.replace("/v1/", "_"))).unwrap() {
        fs::write(pack.unwrap().path(), "damaged").unwrap();
    }
    // It forgets what it has held in memory.
    service.cluster.coordinators[0].process.restart().unwrap();
    let _span = service.span("span", "--until 5");
    service.await_spans_until(5).await;
    assert_eq!(service.spans_of(&service.alice).await, [&[0, 1][..], &[2], &[3, 4]]);
}

#[tokio::test]
async fn so_is_each_batch_of_a_setup_that_has_been_replaced() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit_each([0, 1]).await;
    service.proved(1, 1).await;
    service.folder.run(0, "setup --gates 2^12 --scheme powers --insecure-seed 2 --out other");
    fs::rename(service.folder.path("other"), service.folder.path("srs")).unwrap();
    service.cluster.coordinators[0].process.restart().unwrap();
    let _span = service.span("span", "--until 2");
    service.await_spans_until(2).await;
    assert_eq!(service.spans_of(&service.alice).await, [[0], [1]]);
}

#[tokio::test]
async fn kept_witnesses_stay_within_the_quota_and_keep_no_batch_out() {
    let shape = Shape { log_gates: 10, flags: "--storage-quota-mib 1", ..SHAPE };
    let service = Service::spanning(shape, SpanMode::Both).await;
    for batch in 0..30 {
        service.submit_each([batch]).await;
        service.proved(batch, batch).await;
    }
    let state = service.alice.spanning().await.unwrap();
    assert!(state.is_full && (2..30).contains(&state.ready.len()), "{state:?}");
    let _span = service.span("span", "--until 30");
    service.await_spans_until(30).await;
    let spans = service.spans_of(&service.alice).await;
    assert_eq!((spans[0].len(), spans.concat()), (state.ready.len(), Vec::from_iter(0..30)));
}
