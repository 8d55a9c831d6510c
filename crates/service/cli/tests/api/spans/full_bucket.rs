//! Kept witnesses fill a bucket that is smaller than their tenant's quota.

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
async fn they_are_deleted_though_no_span_runs_and_the_bucket_takes_not_even_a_mark() {
    let site = OnS3::start(SMALL).await;
    let (service, blobs) = (&site.service, site.config.open().await.unwrap().1);
    service.alice.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    service.submit_each(0..4).await;
    let market = service.impatient("market");
    eventually("four receipts", async || market.receipts(0).await.is_ok_and(|it| it.len() == 4))
        .await;

    site.bucket.meddle(|request| request.starts_with("PUT").then(no_room));
    let (hasty, witness) = (service.impatient("alice"), service.witness(4));
    eventually("room", async || {
        hasty.submit(service.circuit, 4, &witness, <_>::default()).await.unwrap_err();
        blobs.folders(keys::UPLOADS).await.unwrap().len() < 4
    })
    .await;
    site.bucket.meddle(|_| None);

    service.submit_each([4]).await;
    let _span = service.span("span", "--until 5");
    service.await_spans_until(5).await;
    assert_eq!(service.spans_of(&service.alice).await.concat(), [0, 1, 2, 3, 4]);
}
