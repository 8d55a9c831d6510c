//! Spans that do not simply follow those which the rollup has.

use shardproof_protocol::api::{SpanMode, SpanRange, SpanSettings};

use crate::rig::{Rig, eventually, said};

/// Has a batch proved for each step, and a span for each list of them.
async fn prove(rig: &Rig, spans: &[&[u64]]) {
    rig.client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    let mut batches = 0..;
    for (span, steps) in (0..).zip(spans) {
        let first = batches.start;
        for (&step, batch) in steps.iter().zip(&mut batches) {
            rig.submit(batch, &[step]).await;
        }
        let range = SpanRange { first, last: batches.start - 1 };
        rig.client.wait(range.last).await.unwrap();
        if span + 1 < rig.client.spanning().await.unwrap().next_span {
            continue;
        }
        eventually("the span is taken", async || rig.client.submit_span(span, range).await.is_ok())
            .await;
        rig.client.spans().wait(span).await.unwrap();
    }
}

async fn restore(rig: &Rig) {
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
}

#[tokio::test]
async fn a_repeated_batch_is_passed_over_as_a_span_of_its_own() {
    let rig = Rig::start().await;
    prove(&rig, &[&[0, 1], &[0], &[2, 3]]).await;
    rig.run(0, "--spans --until 2").await;
    rig.expect(&[1, 3]).await;
}

#[tokio::test]
async fn a_refusal_and_its_remedy_give_the_numbers_of_spans_as_such() {
    let rig = Rig::start().await;
    prove(&rig, &[&[0, 1], &[0], &[3, 4]]).await;
    let said = rig.run(1, "--spans").await;
    for words in ["span 1 repeats", "never take span 2", "but span 0 ends", "a later span N"] {
        assert!(said.contains(words), "{said}");
    }
}

#[tokio::test]
async fn a_start_that_was_shortened_goes_on_after_a_restore_has_cut_the_spans_anew() {
    let rig = Rig::start().await;
    rig.maintain("backup --out").await;
    prove(&rig, &[&[0], &[1]]).await;
    rig.run(0, "--spans --until 2").await;
    restore(&rig).await;
    prove(&rig, &[&[0, 1], &[2], &[3]]).await;
    rig.run(0, "--spans --from 2 --at 2 --until 3").await;
    rig.run(0, "--spans --from 1 --at 1 --until 4").await;
    rig.expect(&[0, 1, 2, 3]).await;
}

#[tokio::test]
async fn so_does_a_running_relay_whose_two_numbers_differ() {
    let rig = Rig::start().await;
    prove(&rig, &[&[0], &[0]]).await;
    rig.maintain("backup --out").await;
    prove(&rig, &[&[0], &[0], &[1], &[2], &[3]]).await;
    rig.run(0, "--spans --until 3").await;
    let relay = rig.relay("relay", 1, "--spans --confirmations 1 --from 4 --at 3");
    eventually("it has begun", async || said(&relay).contains("span 4 accepted")).await;
    relay.freeze();
    restore(&rig).await;
    prove(&rig, &[&[0], &[0], &[1, 2, 3], &[4], &[5]]).await;
    relay.thaw();
    rig.expect(&[0, 1, 2, 3, 4, 5]).await;
}

/// A registry gets `count` statements from a relay of spans that outlives a restore to after span 0.
async fn records_from(from: u64, count: usize) {
    let mut rig = Rig::start().await;
    let registry = rig.use_registry().await;
    prove(&rig, &[&[0]]).await;
    rig.maintain("backup --out").await;
    prove(&rig, &[&[0], &[1], &[2]]).await;
    let relay = rig.relay("relay", 1, &format!("--spans --confirmations 1 --from {from}"));
    eventually("it has begun", async || said(&relay).contains("span 2 recorded")).await;
    relay.freeze();
    restore(&rig).await;
    prove(&rig, &[&[0], &[1, 2], &[3], &[4]]).await;
    relay.thaw();
    let recorded = async || rig.recorded(&registry).await.len();
    eventually("it has gone on", async || said(&relay).contains("span 3 recorded")).await;
    eventually("none is missing", async || recorded().await >= count).await;
    assert_eq!(recorded().await, count);
}

#[tokio::test]
async fn a_registry_gets_the_spans_that_were_cut_anew_before_a_shortened_start() {
    records_from(2, 1 + 4).await;
}

#[tokio::test]
async fn but_a_span_that_was_passed_over_stays_so_if_the_restore_keeps_it() {
    records_from(1, 2 + 3).await;
}
