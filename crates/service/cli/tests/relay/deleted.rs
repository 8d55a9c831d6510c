//! A relay finds its place though the tenant's first proofs are deleted.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use serde_json::Value;

use crate::let_relays_look;
use crate::rig::{Rig, eventually, said};

/// Batches 0, 2, 3 and 4 have steps 0 to 3, and the contract has so many of them.
async fn with_a_skip(posted: u64) -> Rig {
    let rig = Rig::start().await;
    rig.client.skip(1).await.unwrap();
    for (step, batch) in (0..).zip([0, 2, 3, 4]) {
        rig.submit(batch, &[step]).await;
    }
    rig.client.wait(4).await.unwrap();
    rig.run(0, &format!("--until {posted}")).await;
    rig
}

#[tokio::test]
async fn whether_or_not_the_rollup_has_a_proof_that_is_kept() {
    for posted in [2, 3] {
        let rig = with_a_skip(posted).await;
        rig.client.delete_before(3).await.unwrap();
        assert!(rig.run(0, "--until 4").await.contains("batch 4 accepted as the contract's 3"));
        rig.expect(&[0, 1, 2, 3]).await;
    }
}

#[tokio::test]
async fn or_if_none_is_kept_and_it_then_reads_none_of_their_statements() {
    let rig = with_a_skip(4).await;
    rig.client.delete_before(5).await.unwrap();
    let reads = Arc::<AtomicUsize>::default();
    let counted = reads.clone();
    // Of the relay's reads, only `statementOf` has an argument.
    let count = move |request: &mut Value| {
        let input = request["params"][0]["input"].as_str().unwrap_or_default();
        let is_inner = input.len() == 74 && (input.ends_with("01") || input.ends_with("02"));
        counted.fetch_add(is_inner.into(), SeqCst);
    };
    let node = rig.anvil.meddled(count, |_, _| ()).await;
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1"));
    let_relays_look(&rig).await;
    rig.submit(5, &[4]).await;
    eventually("it goes on", async || said(&relay).contains("batch 5 accepted")).await;
    rig.expect(&[0, 1, 2, 3, 4]).await;
    assert_eq!(reads.load(SeqCst), 0);
}

#[tokio::test]
async fn a_deleted_proof_that_the_rollup_lacks_is_posted_once_it_is_submitted_again() {
    let rig = with_a_skip(1).await;
    rig.client.delete_before(3).await.unwrap();
    let relay = rig.relay("relay", 1, "--confirmations 1");
    eventually("it says so", async || said(&relay).contains("lacks a lost or deleted")).await;
    rig.submit(5, &[1]).await;
    rig.expect(&[0, 1, 2, 3]).await;
}

/// The skip leaves room for it among the deleted ones, and the next batch could follow it.
#[tokio::test]
async fn a_withdrawn_proof_is_not_taken_for_a_deleted_one() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.client.skip(0).await.unwrap();
    rig.submit(1, &[0]).await;
    rig.run(0, "--until 1").await;
    rig.client.rewind(1).await.unwrap();
    rig.client.delete_before(1).await.unwrap();
    for is_replaced in [false, true] {
        if is_replaced {
            rig.submit(1, &[2]).await;
            rig.client.wait(1).await.unwrap();
        }
        let relay = rig.relay(&format!("relay-{is_replaced}"), 1, "--confirmations 1");
        eventually("it says so", async || said(&relay).contains("the tenant has withdrawn")).await;
    }
    assert_eq!(rig.anvil.accepted().await.len(), 1);
}

#[tokio::test]
async fn a_repeat_of_a_deleted_batch_is_passed_over_if_the_relay_has_read_its_statement() {
    let rig = with_a_skip(4).await;
    rig.client.delete_before(3).await.unwrap();
    rig.submit(5, &[0]).await;
    rig.submit(6, &[4]).await;
    rig.run(0, "--until 5").await;
    rig.expect(&[0, 1, 2, 3, 4]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_repeat_of_a_deleted_batch_is_passed_over() {
    let rig = with_a_skip(4).await;
    rig.client.delete_before(5).await.unwrap();
    let relay = rig.relay("relay", 1, "--confirmations 1");
    let_relays_look(&rig).await;
    rig.submit(5, &[0]).await;
    rig.submit(6, &[4]).await;
    let has_decided = async || !relay.is_running() || said(&relay).contains("batch 6 accepted");
    eventually("it decides", has_decided).await;
    assert!(!said(&relay).contains("never take batch 5"), "known issue: the relay has stopped");
}

#[tokio::test]
async fn for_a_registry_it_goes_on_at_the_first_that_is_kept() {
    let mut rig = with_a_skip(0).await;
    let registry = rig.use_registry().await;
    rig.client.delete_before(3).await.unwrap();
    assert!(rig.run(0, "--until 5").await.starts_with("batch 3 recorded"));
    assert_eq!(rig.recorded(&registry).await.len(), 2);
}
