//! Spans beside a bucket that takes no writes.

use shardproof_coordinator::keys;
use shardproof_lab::damage::Meddling;
use shardproof_protocol::api::{SpanMode, SpanSettings};

use crate::lone::OnS3;
use crate::service::{SMALL, eventually};

fn no_room() -> Meddling {
    let body =
        "<Error><Code>AccessDenied</Code><Message>Bucket size quota is reached</Message></Error>";
    let head = format!("connection: close\r\ncontent-length: {}", body.len());
    Meddling::Say(format!("HTTP/1.1 403 Forbidden\r\n{head}\r\n\r\n{body}"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kept_witnesses_are_deleted_though_no_span_runs_and_the_bucket_takes_not_even_a_mark() {
    let site = OnS3::start(SMALL).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.alice.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    service.submit_each(0..4).await;
    let market = service.impatient("market");
    eventually("four receipts", async || market.receipts(0).await.is_ok_and(|it| it.len() == 4))
        .await;

    site.bucket.meddle(|request| request.starts_with("PUT").then(no_room));
    let (allow_missing, witness) = (service.impatient("alice"), service.witness(4));
    eventually("room", async || {
        allow_missing.submit(service.circuit, 4, &witness, <_>::default()).await.unwrap_err();
        blobs.folders(keys::UPLOADS).await.unwrap().len() < 4
    })
    .await;
    site.bucket.meddle(|_| None);

    service.submit_each([4]).await;
    let _span = service.span("span", "--until 5");
    service.await_spans_until(5).await;
    assert_eq!(service.spans_of(&service.alice).await.concat(), [0, 1, 2, 3, 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_waits_for_its_span_keeps_nobody_out_once_there_is_room() {
    let site = OnS3::start(SMALL).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.alice.set_spans(SpanSettings { mode: SpanMode::Only, from: None }).await.unwrap();
    service.submit_each([0]).await;
    eventually("the reserve", async || blobs.size("_reserve/made").await.is_ok()).await;

    let (tried, tries) = tokio::sync::watch::channel(0);
    site.bucket.meddle(move |request| {
        tried.send_modify(|it| *it += u32::from(request.starts_with("PUT /shardproof/_reserve")));
        request.starts_with("PUT").then(no_room)
    });
    drop(service.impatient("bob").skip(0).await);
    eventually("the reserve is tried again", async || *tries.borrow() > 0).await;
    site.bucket.meddle(|_| None);
    service.submit_each([1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_span_is_shown_until_a_mark_holds_it() {
    let site = OnS3::start(SMALL).await;
    let service = &site.service;
    service.alice.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    service.submit_each([0]).await;
    service.proved(0, 0).await;
    let is_mark = |request: &str| request.starts_with("PUT /shardproof/deployment/");
    site.bucket.meddle(move |request| is_mark(request).then_some(Meddling::Answer(403)));
    let asked = service.call("alice", "PUT /v1/spans/0", r#"{"first": 0, "last": 0}"#).await;
    assert_eq!([asked.status, service.get("alice", "/v1/spans").await.status], [503; 2]);
    site.bucket.meddle(|_| None);
    service.await_spans_until(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_the_record_of_how_far_they_have_come() {
    let site = OnS3::start(SMALL).await;
    let service = &site.service;
    service.get("alice", "/v1/spans").await.ok();
    let is_mark = |request: &str| request.starts_with("PUT /shardproof/deployment/");
    site.bucket.meddle(move |request| is_mark(request).then_some(Meddling::Answer(403)));
    let set = service.call("alice", "PUT /v1/spans", r#"{"mode": "both", "from": 5}"#).await;
    assert_eq!([set.status, service.get("alice", "/v1/spans").await.status], [503; 2]);
    site.bucket.meddle(|_| None);
    service.await_spans_until(5).await;
}
