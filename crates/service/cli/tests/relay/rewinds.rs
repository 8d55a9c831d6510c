//! The relay follows a start at a later batch, and posts no withdrawn proof.

use serde_json::json;
use shardproof_lab::process::Process;
use shardproof_protocol::api::{SpanMode, SpanRange, SpanSettings};

use crate::rig::{Rig, eventually, said};
use crate::{GWEI, let_relays_look};

const FIRST: u64 = 1_204_331;

/// Steps 0 and 2 can take each other's place, and 1 follows either.
async fn with_rival_steps() -> Rig {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig
}

async fn prove(rig: &Rig, batch: u64, step: u64) {
    rig.submit(batch, &[step]).await;
    rig.client.wait(batch).await.unwrap();
}

#[tokio::test]
async fn a_rollup_and_its_tenant_start_at_the_same_later_number() {
    let mut rig = Rig::start().await;
    rig.first_batch = FIRST;
    rig.client.start(FIRST).await.unwrap();
    rig.client.set_spans(SpanSettings { mode: SpanMode::Both, from: None }).await.unwrap();
    for step in 0..4 {
        prove(&rig, FIRST + step, step).await;
    }
    for (span, first) in [(0, FIRST), (1, FIRST + 2)] {
        rig.client.submit_span(span, SpanRange { first, last: first + 1 }).await.unwrap();
        rig.client.spans().wait(span).await.unwrap();
    }
    for (flags, count, last) in [("", 4, "batch 1204334"), ("--spans", 2, "span 1")] {
        rig.deploy(rig.circuit).await;
        let said = rig.run(0, &format!("{flags} --until {}", FIRST + count)).await;
        let position = FIRST + count - 1;
        assert!(said.contains(&format!("{last} accepted as the contract's {position}")), "{said}");
    }
}

/// The relay has the proof in its queue, and the service is away when it may post.
#[tokio::test]
async fn a_queued_proof_is_not_posted_once_it_is_withdrawn() {
    let rig = with_rival_steps().await;
    let account = rig.anvil.call("eth_accounts", json!([])).await[1].take();
    rig.anvil.call("anvil_setBalance", json!([account, "0x0"])).await;
    prove(&rig, 0, 0).await;
    // With a full queue it has no call open, whose answer would tell it of the rewind.
    let relay = rig.relay("relay", 1, "--confirmations 1 --max-batches 1");
    eventually("it has tried", async || said(&relay).contains("trying again")).await;
    relay.freeze();
    rig.client.rewind(0).await.unwrap();
    let coordinator = &rig.cluster.coordinators[0].process;
    coordinator.kill();
    rig.anvil.call("anvil_setBalance", json!([account, "0x8ac7230489e80000"])).await;
    relay.thaw();
    let has_decided = async || {
        let reasons = ["whether the proofs still stand", "has rewound"];
        reasons.iter().any(|it| said(&relay).contains(it)) || rig.anvil.sent(1).await > 0
    };
    eventually("it decides", has_decided).await;
    assert_eq!(rig.anvil.sent(1).await, 0);

    coordinator.restart().unwrap();
    prove(&rig, 0, 1).await;
    rig.expect(&[1]).await;
}

/// The waiting post is never mined, and the batch that replaces its own is.
async fn expect_outbid(rig: &Rig, relay: &Process) {
    eventually("it is outbid", async || said(relay).contains("replaces it")).await;
    rig.anvil.mine(1).await;
    assert_eq!((rig.anvil.sent(1).await, rig.anvil.accepted().await.len()), (1, 0));

    rig.anvil.call("evm_setAutomine", json!([true])).await;
    prove(rig, 0, 1).await;
    rig.expect(&[1]).await;
}

#[tokio::test]
async fn a_post_that_waits_to_be_mined_is_replaced() {
    let rig = with_rival_steps().await;
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    prove(&rig, 0, 0).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    rig.anvil.await_waiting(1).await;
    rig.client.rewind(0).await.unwrap();
    expect_outbid(&rig, &relay).await;
}

/// A post of batch 0 waits, its relay is dead, and the batch is withdrawn.
async fn with_an_orphaned_post(flags: &str, least_fee: u64) -> Rig {
    let rig = with_rival_steps().await;
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    prove(&rig, 0, 0).await;
    let first = rig.relay("first", 1, flags);
    let waits = async || rig.anvil.waiting().await.iter().any(|&fee| fee >= least_fee);
    eventually("it waits", waits).await;
    first.kill();
    rig.client.rewind(0).await.unwrap();
    rig
}

#[tokio::test]
async fn so_is_one_that_was_sent_before_the_relay_restarted() {
    let rig = with_an_orphaned_post("--confirmations 1", 0).await;
    expect_outbid(&rig, &rig.relay("relay", 1, "--confirmations 1")).await;
}

#[tokio::test]
async fn even_if_its_fees_had_risen_and_the_next_batch_is_there_already() {
    let rig = with_an_orphaned_post("--resend-after 0 --max-fee-gwei 8", 8 * GWEI).await;
    prove(&rig, 0, 1).await;
    expect_outbid(&rig, &rig.relay("relay", 1, "--confirmations 1")).await;
}

#[tokio::test]
async fn or_if_the_node_shows_it_only_later() {
    let rig = with_an_orphaned_post("", 0).await;
    let pool = rig.anvil.call("txpool_content", json!([])).await;
    let own = pool["pending"].as_object().unwrap().values().next().unwrap();
    let post = rig.anvil.call("eth_getRawTransactionByHash", json!([own["0"]["hash"]])).await;
    rig.anvil.call("anvil_dropAllTransactions", json!([])).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    let_relays_look(&rig).await;
    assert_eq!(rig.anvil.waiting().await, [0; 0], "a start by itself costs no gas");
    rig.anvil.call("eth_sendRawTransaction", json!([post])).await;
    expect_outbid(&rig, &relay).await;
}

/// The first answer about proofs that it gets is from after the rewind.
#[tokio::test]
async fn or_if_the_relay_has_yet_to_read_any_proof() {
    let rig = with_rival_steps().await;
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    prove(&rig, 0, 0).await;
    let first = rig.relay("first", 1, "");
    rig.anvil.await_waiting(1).await;
    first.kill();
    let relay = rig.relay("relay", 1, "--from 1 --at 0");
    let_relays_look(&rig).await;
    rig.client.rewind(0).await.unwrap();
    eventually("it is outbid", async || said(&relay).contains("replaces it")).await;
    rig.anvil.mine(1).await;
    assert_eq!((rig.anvil.sent(1).await, rig.anvil.accepted().await.len()), (1, 0));
}

#[tokio::test]
async fn two_relays_of_one_account_do_not_go_on_outbidding_each_other() {
    let rig = with_an_orphaned_post("", 0).await;
    let relays = ["one", "other"].map(|name| rig.relay(name, 1, "--confirmations 1"));
    for relay in &relays {
        eventually("it is outbid", async || said(relay).contains("replaces it")).await;
    }
    prove(&rig, 0, 1).await;
    rig.anvil.mine(1).await;
    rig.anvil.await_waiting(1).await;
    let_relays_look(&rig).await;
    rig.anvil.mine(1).await;
    rig.expect(&[1]).await;
    assert_eq!(rig.anvil.sent(1).await, 2);
}

#[tokio::test]
async fn so_is_one_that_a_reorganization_has_undone() {
    outbid_after_a_reorganization(false).await;
}

#[tokio::test]
async fn even_if_the_relay_has_restarted_since_it_was_mined() {
    outbid_after_a_reorganization(true).await;
}

/// A node puts the transactions of a dropped block back in its pool.
async fn outbid_after_a_reorganization(restarts: bool) {
    let rig = with_rival_steps().await;
    let before = rig.anvil.call("evm_snapshot", json!([])).await;
    prove(&rig, 0, 0).await;
    let mut relay = rig.relay("relay", 1, "--confirmations 1");
    eventually("it is mined", async || said(&relay).contains("batch 0 accepted")).await;
    let block = rig.anvil.call("eth_getBlockByNumber", json!(["latest", false])).await;
    let hash = &block["transactions"][0];
    let post = rig.anvil.call("eth_getRawTransactionByHash", json!([hash])).await;
    rig.client.rewind(0).await.unwrap();
    if restarts {
        relay.kill();
        relay = rig.relay("second", 1, "--confirmations 1");
    }
    eventually("it says so", async || said(&relay).contains("the tenant has withdrawn")).await;

    relay.freeze();
    rig.anvil.call("evm_revert", json!([before])).await;
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    rig.anvil.mine(2).await;
    rig.anvil.call("eth_sendRawTransaction", json!([post])).await;
    relay.thaw();
    expect_outbid(&rig, &relay).await;
}

#[tokio::test]
async fn nothing_follows_a_withdrawn_proof_until_the_chain_drops_it() {
    let rig = with_rival_steps().await;
    let before = rig.anvil.call("evm_snapshot", json!([])).await;
    prove(&rig, 0, 0).await;
    let first = rig.relay("first", 1, "--confirmations 1");
    rig.expect(&[0]).await;
    rig.client.rewind(0).await.unwrap();
    let says = "the contract has batch 0 of generation 0, which the tenant has withdrawn";
    eventually("it says so", async || said(&first).contains(says)).await;

    // The contract would take the second of these behind the withdrawn one.
    prove(&rig, 0, 2).await;
    prove(&rig, 1, 1).await;
    let second = rig.relay("second", 2, "--confirmations 1");
    eventually("a new relay says so too", async || said(&second).contains(says)).await;
    let_relays_look(&rig).await;
    assert_eq!(rig.anvil.accepted().await.len(), 1);
    assert!(first.is_running() && second.is_running());

    second.kill();
    rig.anvil.call("evm_revert", json!([before])).await;
    rig.anvil.mine(2).await;
    rig.expect(&[2, 1]).await;
}

#[tokio::test]
async fn nor_is_a_proof_posted_that_a_restore_has_brought_back() {
    let rig = with_rival_steps().await;
    prove(&rig, 0, 0).await;
    rig.maintain("backup --out").await;
    rig.client.rewind(0).await.unwrap();
    prove(&rig, 0, 2).await;
    let before = rig.anvil.call("evm_snapshot", json!([])).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    eventually("it has begun", async || said(&relay).contains("batch 0 accepted")).await;

    relay.freeze();
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
    rig.anvil.call("evm_revert", json!([before])).await;
    rig.anvil.mine(2).await;
    relay.thaw();
    eventually("it says so", async || said(&relay).contains("back from generation 1 to 0")).await;
    let_relays_look(&rig).await;
    assert_eq!(rig.anvil.accepted().await, []);

    // This one leaves batch 0 standing.
    assert_eq!(rig.client.rewind(1).await.unwrap().number, 2);
    let has_decided = async || {
        said(&relay).contains("lost a rewind to batch 0") || !rig.anvil.accepted().await.is_empty()
    };
    eventually("it decides", has_decided).await;
    let_relays_look(&rig).await;
    assert_eq!(rig.anvil.accepted().await, []);

    rig.client.rewind(0).await.unwrap();
    prove(&rig, 0, 1).await;
    rig.expect(&[1]).await;
}
