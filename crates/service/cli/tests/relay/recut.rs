//! A restored service cuts the same batches into other spans than the rollup has.

use shardproof_protocol::api::{SpanMode, SpanRange, SpanSettings};

use crate::rig::{Rig, eventually};

/// Has batches from 0 on proved in spans that end at these.
async fn span(rig: &Rig, lasts: &[u64]) {
    let mut first = 0;
    for (span, &last) in (0..).zip(lasts) {
        for batch in first..=last {
            rig.submit(batch, &[batch]).await;
        }
        let is_taken =
            async || rig.client.submit_span(span, SpanRange { first, last }).await.is_ok();
        eventually("the span is taken", is_taken).await;
        rig.client.spans().wait(span).await.unwrap();
        first = last + 1;
    }
}

/// The rollup has the spans `before`, and the service has none.
async fn restored(mode: SpanMode, before: &[u64]) -> Rig {
    let rig = Rig::start().await;
    rig.client.set_spans(SpanSettings { mode, from: None }).await.unwrap();
    rig.maintain("backup --out").await;
    span(&rig, before).await;
    rig.run(0, &format!("--spans --until {}", before.len())).await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
    rig
}

#[tokio::test]
async fn the_rest_of_a_span_is_posted_batch_by_batch_and_then_spans_go_on() {
    let rig = restored(SpanMode::Both, &[2]).await;
    span(&rig, &[1, 4, 7]).await;
    rig.run(0, "--spans --max-batches 1 --until 2").await;
    rig.run(0, "--spans --until 4").await;
    rig.expect(&[2, 3, 4, 7]).await;
}

#[tokio::test]
async fn so_it_is_if_batches_have_no_proofs_of_their_own() {
    let rig = restored(SpanMode::Only, &[1]).await;
    span(&rig, &[3, 7]).await;
    rig.run(0, "--spans --until 4").await;
    rig.expect(&[1, 2, 3, 7]).await;
}

#[tokio::test]
async fn a_span_that_was_skipped_is_passed_over_and_its_batches_come_in_later_ones() {
    let rig = Rig::start_without_workers(1 << 10).await;
    let set = async |mode| rig.client.set_spans(SpanSettings { mode, from: None }).await.unwrap();
    set(SpanMode::Only).await;
    tokio::join!(rig.submit(0, &[0]), rig.submit(1, &[1]));
    rig.client.submit_span(0, SpanRange { first: 0, last: 1 }).await.unwrap();
    set(SpanMode::Off).await;
    assert_eq!(set(SpanMode::Both).await.next_span, 1);
    rig.cluster.fleet.add(vec![shardproof_lab::cluster::Role::Worker]).unwrap();
    tokio::join!(crate::noir::run(&rig, 0, "span --until 2"), rig.run(0, "--spans --until 1"));
    rig.expect(&[1]).await;
}
