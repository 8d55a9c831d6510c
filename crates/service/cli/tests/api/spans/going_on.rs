//! Spans go on from the right batch, whatever has become of earlier calls and records.

use std::{collections::BTreeSet, fs, path::PathBuf};

use shardproof_coordinator::records::encode;
use shardproof_lab::{cluster::Role, damage::make_unreadable};
use shardproof_protocol::api::{ErrorCode, JobState, SpanMode, SpanRange};

use super::SHAPE;
use crate::service::{Service, Shape, code, eventually};

impl Service {
    pub async fn await_archived(&self, tenant: &str, number: u64) {
        let is_archived = async || {
            let stopped = self.stop().await;
            let record = format!("job/{tenant}/{number:020}");
            let is_archived = !stopped.records().await.contains_key(&record);
            stopped.start().await;
            self.cluster.leader().await.unwrap();
            eventually("the archive", async || self.blob(&format!("archive/{record}")).exists())
                .await;
            is_archived
        };
        eventually("it has left the records", is_archived).await;
    }

    pub(super) async fn span_until(&self, batch: u64, flags: &str) {
        let span = self.span("span", &format!("--until {batch} {flags}"));
        eventually("`span` ends", async || !span.is_running()).await;
    }
}

#[tokio::test]
async fn a_span_passes_over_an_archived_batch_only_if_that_was_skipped() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit_each([0]).await;
    service.span_until(1, "").await;
    service.alice.skip(1).await.unwrap();
    // It takes the proof of batch 0, and so is not kept.
    service.submit(2, 0).await.unwrap();
    service.submit_each(3..8).await;
    service.proved(7, 7).await;
    service.await_archived("alice", 2).await;
    let leaving_out = service.alice.submit_span(1, SpanRange { first: 3, last: 4 }).await;
    assert_eq!(code(leaving_out), ErrorCode::Conflict);
    service.span_until(8, "").await;
    assert_eq!(service.spans_of(&service.alice).await, [&[0][..], &[0], &[3, 4, 5, 6, 7]]);
}

#[tokio::test]
async fn a_failed_span_is_made_again_and_a_call_that_is_out_of_date_is_a_conflict() {
    let mut service = Service::spanning(Shape { workers: 0, ..SHAPE }, SpanMode::Only).await;
    let alice = service.alice.clone();
    let submit = async || alice.submit_span(0, SpanRange { first: 0, last: 1 }).await;
    service.submit_each([0]).await;
    for (tries, statement) in [(1, 1), (2, 9), (3, 9)] {
        service.submit(1, statement).await.unwrap();
        alice.retry(1).await.unwrap();
        let job = submit().await.unwrap().latest.unwrap().job.unwrap();
        assert_eq!((job.failure, job.tries), (None, tries));
        alice.cancel(1).await.unwrap();
        assert_eq!(alice.spans().status(0).await.unwrap().state, JobState::Failed);
    }
    service.circuit = service.register_for(8, 1 << 7).await.unwrap().id;
    service.submit_each([1]).await;
    assert_eq!(code(submit().await), ErrorCode::Conflict);
}

/// A restore that catches up with the archive leaves the record as the backup had it.
#[tokio::test]
async fn spans_that_only_the_archive_knows_of_are_not_made_again() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit_each(0..2).await;
    service.span_until(2, "").await;
    service.submit_each([2, 3, 4, 6, 7, 8, 9, 10, 11]).await;
    service.alice.skip(5).await.unwrap();
    service.span_until(12, "--size 2").await;
    service.await_archived("alice.spans", 2).await;
    let stopped = service.stop().await;
    let before_any_span = (SpanMode::Both, 0u64, None::<()>);
    stopped.forge("spanning/alice", encode(&before_any_span)).await;
    stopped.start().await;
    service.submit_each(12..14).await;
    service.span_until(14, "").await;
    let covered = service.spans_of(&service.alice).await.concat();
    assert_eq!(covered, Vec::from_iter((0..14).filter(|&it| it != 5)));
}

#[tokio::test]
async fn spans_wait_for_a_lost_batch_until_the_operator_gives_it_up() {
    passes_over_a_lost_batch(SpanMode::Off).await;
}

#[tokio::test]
async fn so_they_do_if_its_witness_is_kept_and_no_other_can_join_it() {
    passes_over_a_lost_batch(SpanMode::Both).await;
}

async fn passes_over_a_lost_batch(at_first: SpanMode) {
    let service = Service::spanning(SHAPE, at_first).await;
    service.alice.skip(1).await.unwrap();
    service.alice.skip(2).await.unwrap();
    service.submit_each([0, 3]).await;
    service.proved(3, 3).await;
    service.await_archived("alice", 0).await;
    let (stopped, record) = (service.stop().await, format!("job/alice/{:020}", 0));
    for copy in ["", "copy/"] {
        fs::write(service.blob(&format!("archive/{copy}{record}")), "damaged").unwrap();
    }
    let blobs = stopped.blobs.clone();
    stopped.start().await;
    service.cluster.leader().await.unwrap();
    let on = service.call("alice", "PUT /v1/spans", r#"{"mode": "both", "from": 0}"#).await;
    let alone = service.call("alice", "PUT /v1/spans/0", r#"{"first": 0, "last": 0}"#).await;
    assert_eq!((on.status, alone.refusal()), (200, "503 unavailable".into()));
    blobs.put(&format!("given-up/archive/{record}/note"), "".into()).await.unwrap();
    service.span_until(4, "").await;
    assert_eq!(service.spans_of(&service.alice).await, [[3]]);
}

#[tokio::test]
async fn a_proof_can_be_awaited_before_its_span_has_begun() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    let mut proof = tokio::process::Command::new(crate::service::OURS);
    proof.args("proof --spans --batch 0 --wait --json".split(' ')).kill_on_drop(true);
    proof.args(["--url", &service.cluster.urls()[0], "--token", &service.token("alice")]);
    let span = async {
        service.submit_each(0..2).await;
        service.span_until(2, "").await;
    };
    let output = tokio::join!(proof.output(), span).0.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_batch_that_repeats_a_statement_is_a_span_by_itself() {
    let service = Service::spanning(SHAPE, SpanMode::Only).await;
    let submit = async |first: u64, statements: &[u64]| {
        for (batch, &statement) in (first..).zip(statements) {
            service.submit(batch, statement).await.unwrap();
        }
    };
    // Batch 5 comes before the one that it repeats is archived, and batch 8 afterwards.
    submit(0, &[0, 1, 2, 3, 4, 1, 5, 6]).await;
    service.span_until(4, "--only").await;
    service.await_archived("alice", 2).await;
    // The one that batch 11 repeats is still waiting.
    submit(8, &[2, 7, 8, 7, 9, 10]).await;
    service.stop().await.start().await;
    service.span_until(14, "--only").await;
    let spans = [&[0, 1, 2, 3][..], &[4], &[1], &[5, 6], &[2], &[7, 8], &[7], &[9, 10]];
    assert_eq!(service.spans_of(&service.alice).await, spans);
    // Its own proof takes the place of the archive's note, and serves the next repeat.
    service.await_archived("alice", 8).await;
    assert_eq!(service.submit(14, 2).await.unwrap().state, JobState::Published);
    assert!(!crate::lone::log(&service.cluster.coordinators[0]).contains("without a value"));
}

#[tokio::test]
async fn even_if_it_replaces_a_batch_while_the_call_for_the_span_is_on_its_way() {
    let service = Service::spanning(Shape { workers: 0, ..SHAPE }, SpanMode::Only).await;
    service.submit_each(0..3).await;
    service.alice.cancel(1).await.unwrap();
    service.submit(1, 2).await.unwrap();
    let submit = async |last| service.alice.submit_span(0, SpanRange { first: 0, last }).await;
    assert_eq!(code(submit(2).await), ErrorCode::Conflict);
    submit(1).await.unwrap();
}

#[tokio::test]
async fn or_if_the_caller_does_not_heed_where_the_next_span_should_end() {
    let service = Service::spanning(Shape { workers: 0, ..SHAPE }, SpanMode::Only).await;
    service.submit_each([0]).await;
    service.submit(1, 0).await.unwrap();
    let span = service.alice.submit_span(0, SpanRange { first: 0, last: 1 }).await;
    assert_eq!(code(span), ErrorCode::Conflict);
}

/// Makes every blob unreadable of the uploads that `work` adds, also to a leader that has read it.
async fn spoil_uploads_of(service: &Service, work: impl Future<Output = ()>) {
    let list = |folder: &PathBuf| {
        BTreeSet::from_iter(fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path()))
    };
    let before = list(&service.blob("_uploads"));
    work.await;
    let stopped = service.stop().await;
    for blob in list(&service.blob("_uploads")).difference(&before).flat_map(list) {
        make_unreadable(&blob).unwrap();
    }
    stopped.start().await;
}

#[tokio::test]
async fn a_batch_whose_kept_witness_keeps_giving_errors_is_a_span_by_itself() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    let first = async {
        service.submit_each([0]).await;
        service.proved(0, 0).await;
    };
    spoil_uploads_of(&service, first).await;
    service.submit_each(1..3).await;
    service.span_until(3, "").await;
    assert_eq!(service.spans_of(&service.alice).await, [&[0][..], &[1, 2]]);
}

#[tokio::test]
async fn a_span_whose_copy_keeps_giving_errors_is_mended_from_its_batches() {
    let service = Service::spanning(Shape { workers: 0, ..SHAPE }, SpanMode::Only).await;
    service.submit_each(0..4).await;
    let span = async {
        service.call("alice", "PUT /v1/spans/0", r#"{"first": 0, "last": 3}"#).await.ok();
    };
    spoil_uploads_of(&service, span).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.span_until(4, "--only").await;
    assert_eq!(service.spans_of(&service.alice).await, [[0, 1, 2, 3]]);
    assert_eq!(service.alice.spans().status(0).await.unwrap().tries, 1);
}

#[tokio::test]
async fn it_is_made_again_if_a_kept_witness_gives_errors_too() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    let span = async {
        service.submit_each(0..2).await;
        service.proved(1, 1).await;
        service.cluster.fleet.workers().iter().for_each(|it| it.process.kill());
        service.call("alice", "PUT /v1/spans/0", r#"{"first": 0, "last": 1}"#).await.ok();
    };
    spoil_uploads_of(&service, span).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.span_until(2, "").await;
    assert_eq!(service.spans_of(&service.alice).await, [[0], [1]]);
}
