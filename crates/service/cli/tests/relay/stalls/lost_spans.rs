//! A lost bucket takes spans or their batches with it, and the tenant sends some of those again.

use shardproof_protocol::api::{NextSpan, SpanMode, SpanRange, SpanSettings};

use crate::rig::{Rig, eventually, said};

/// Only span 0 is in the backup. It has batch 0.
async fn backed_up() -> Rig {
    let rig = Rig::start().await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.restart_once_with(|it| it.flag("--recent-batches", "1")).unwrap();
    rig.client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    span(&rig, 0, &[0]).await;
    rig.maintain("backup --out").await;
    rig
}

/// Makes the next span, of one batch for each step.
async fn span(rig: &Rig, first: u64, steps: &[u64]) {
    let range = SpanRange { first, last: first + steps.len() as u64 - 1 };
    for (batch, &step) in (first..).zip(steps) {
        rig.submit(batch, &[step]).await;
    }
    rig.client.wait(range.last).await.unwrap();
    let state = rig.client.spanning().await.unwrap();
    assert!(matches!(state.next, NextSpan::Ready { batches, .. } if batches.first == first));
    rig.client.submit_span(state.next_span, range).await.unwrap();
    rig.client.spans().wait(state.next_span).await.unwrap();
}

/// Jobs up to this one are lost with it, and the next may be.
async fn lose_the_bucket(rig: &Rig, tenant: &str, job: u64) {
    // A job leaves the metadata store before a later one is archived.
    await_archived(rig, tenant, job + 1).await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(coordinator.disk.join("blobs")).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
}

async fn await_archived(rig: &Rig, tenant: &str, job: u64) {
    let record = format!("blobs/archive/job/{tenant}/{job:020}");
    eventually("it is archived", async || rig.cluster.coordinators[0].disk.join(&record).exists())
        .await;
}

/// Spans 1 to 3 have had steps 1 and 2, step 3, and step 4. The contract has the first `posted`.
async fn without_span_1(posted: u64) -> Rig {
    let rig = backed_up().await;
    span(&rig, 1, &[1, 2]).await;
    span(&rig, 3, &[3]).await;
    await_archived(&rig, "tollgate", 2).await;
    await_archived(&rig, "tollgate.spans", 1).await;
    span(&rig, 4, &[4]).await;
    rig.run(0, &format!("--spans --until {posted}")).await;
    await_archived(&rig, "tollgate", 3).await;
    lose_the_bucket(&rig, "tollgate.spans", 1).await;
    rig
}

/// The contract must come to end at the roots after these steps.
async fn goes_on(rig: &Rig, steps: &[usize]) {
    let relay = rig.relay("relay", 1, "--spans --confirmations 1");
    let is_stuck =
        || ["never take span", "lacks a lost"].iter().any(|it| said(&relay).contains(it));
    let is_there = async || rig.anvil.accepted().await.len() >= steps.len();
    eventually("it is stuck or done", async || is_stuck() || is_there().await).await;
    assert!(is_there().await, "known issue: {}", said(&relay));
    rig.expect(steps).await;
}

#[tokio::test]
async fn a_lost_span_is_replaced_by_one_that_has_just_its_batches() {
    let rig = without_span_1(1).await;
    let refusal = rig.client.spans().status(1).await.unwrap_err();
    assert!(refusal.to_string().contains("gave up spans 1 to"), "{refusal}");
    span(&rig, 5, &[1, 2]).await;
    rig.run(0, "--spans --until 2").await;
    rig.expect(&[0, 2]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_lost_span_is_replaced_by_batches_that_share_their_spans_with_new_ones() {
    let rig = without_span_1(1).await;
    span(&rig, 5, &[5, 1]).await;
    span(&rig, 7, &[2, 6]).await;
    span(&rig, 9, &[3]).await;
    goes_on(&rig, &[0, 1, 2, 3, 4, 5, 6]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_repeat_of_a_lost_spans_batch_is_passed_over() {
    let rig = without_span_1(4).await;
    span(&rig, 5, &[1]).await;
    span(&rig, 6, &[5, 6]).await;
    goes_on(&rig, &[0, 2, 3, 4, 6]).await;
}

/// Span 1 had steps 1 and 2, and was deleted before it was posted. Span 2 has step 3.
async fn behind_a_deletion() -> Rig {
    let rig = Rig::start().await;
    rig.client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    span(&rig, 0, &[0]).await;
    rig.run(0, "--spans --until 1").await;
    span(&rig, 1, &[1, 2]).await;
    span(&rig, 3, &[3]).await;
    rig.client.delete_before(3).await.unwrap();
    rig
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_deleted_span_is_replaced_by_its_batches_under_new_numbers() {
    let rig = behind_a_deletion().await;
    span(&rig, 4, &[1]).await;
    span(&rig, 5, &[2]).await;
    goes_on(&rig, &[0, 1, 2, 3]).await;
}

#[tokio::test]
async fn or_after_a_rewind_to_the_first_batch_that_is_kept() {
    let rig = behind_a_deletion().await;
    rig.client.rewind(3).await.unwrap();
    for step in 1..4 {
        span(&rig, step + 2, &[step]).await;
    }
    rig.run(0, "--spans --until 4").await;
    rig.expect(&[0, 1, 2, 3]).await;
}

/// Batches 1 to 3 had no span yet.
async fn without_batch_1() -> Rig {
    let rig = backed_up().await;
    for batch in 1..4 {
        rig.submit(batch, &[batch]).await;
        await_archived(&rig, "tollgate", batch - 1).await;
    }
    lose_the_bucket(&rig, "tollgate", 1).await;
    rig
}

#[tokio::test]
async fn a_rewind_to_the_first_lost_batch_lets_them_share_their_spans_with_new_ones() {
    let rig = without_span_1(1).await;
    let refusal = rig.client.rewind(2).await.unwrap_err();
    assert!(refusal.to_string().ends_with("or to batch 1"), "{refusal}");
    assert_eq!(rig.client.rewind(1).await.unwrap().withdrawn.unwrap().from_span, 1);
    span(&rig, 1, &[1]).await;
    span(&rig, 2, &[2, 3, 4, 5]).await;
    goes_on(&rig, &[0, 1, 5]).await;
}

#[tokio::test]
async fn so_it_does_if_the_rollup_has_the_lost_span() {
    let rig = without_span_1(4).await;
    rig.client.rewind(1).await.unwrap();
    span(&rig, 1, &[1, 2, 3, 4]).await;
    span(&rig, 5, &[5, 6]).await;
    goes_on(&rig, &[0, 2, 3, 4, 6]).await;
}

#[tokio::test]
async fn or_if_they_were_lost_before_their_span() {
    let rig = without_batch_1().await;
    crate::noir::run(&rig, 0, "span --size 1 --until 4").await;
    rig.client.rewind(1).await.unwrap();
    span(&rig, 1, &[1, 2, 3]).await;
    goes_on(&rig, &[0, 3]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_batch_that_was_lost_before_its_span_is_replaced() {
    let rig = without_batch_1().await;
    crate::noir::run(&rig, 0, "span --size 1 --until 4").await;
    span(&rig, 4, &[1]).await;
    span(&rig, 5, &[2]).await;
    goes_on(&rig, &[0, 1, 2, 3]).await;
}
