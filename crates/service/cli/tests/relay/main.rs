//! `shardproof relay` between a real cluster and anvil, or Hardhat.

mod bad_nodes;
mod circom;
mod circuits;
mod deleted;
mod live;
#[path = "../common/node.rs"]
mod node;
mod nodes;
mod noir;
mod recut;
mod registry;
mod rewinds;
mod rig;
mod signers;
mod specification;
mod stalls;
mod upgrade;
mod waiting;
mod watching;
mod width;

use rig::{Rig, eventually, said};
use serde_json::json;
use shardproof_lab::process::free_port;

const GWEI: u64 = 1_000_000_000;

/// With batch 0 submitted, on a chain that mines only when told to.
async fn by_hand() -> Rig {
    let rig = Rig::start().await;
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    rig.submit(0, &[0]).await;
    rig
}

/// Until the relays have looked at the chain a few more times.
async fn let_relays_look(rig: &Rig) {
    let looks = || rig.anvil.logged("eth_getBlockByNumber");
    let before = looks();
    eventually("the relay looks again", async || looks() > before + 6).await;
}

#[tokio::test]
async fn each_proof_is_posted_once_and_in_order_across_crashes() {
    let rig = Rig::start().await;
    let (anvil, relay) = (&rig.anvil, rig.relay("relay", 1, "--confirmations 1"));
    rig.submit(0, &[0]).await;
    rig.expect(&[0]).await;

    // Killed with a post sent but not mined, and restarted before it is.
    anvil.call("evm_setAutomine", json!([false])).await;
    rig.submit(1, &[1]).await;
    anvil.await_waiting(1).await;
    relay.kill();
    relay.restart().unwrap();
    let_relays_look(&rig).await;
    anvil.call("evm_setAutomine", json!([true])).await;
    anvil.mine(1).await;
    rig.expect(&[0, 1]).await;

    // Down while batches are published, out of order and around one that is skipped.
    relay.kill();
    rig.submit(4, &[3]).await;
    rig.client.skip(2).await.unwrap();
    rig.submit(3, &[2]).await;
    rig.client.wait(4).await.unwrap();
    relay.restart().unwrap();
    rig.expect(&[0, 1, 2, 3]).await;

    // The service goes away under it.
    rig.cluster.coordinators[0].process.restart().unwrap();
    rig.submit(5, &[4]).await;
    rig.expect(&[0, 1, 2, 3, 4]).await;
    // The contract would pass over a second post, but it would still be a transaction.
    let_relays_look(&rig).await;
    assert_eq!(anvil.sent(1).await, 4, "batches 3 and 4 share one");
}

#[tokio::test]
async fn a_backlog_goes_in_as_few_calls_as_are_allowed() {
    let rig = Rig::start().await;
    for (batch, steps) in (0..).zip([&[0][..], &[1, 2], &[3], &[4], &[5], &[6], &[7]]) {
        rig.submit(batch, steps).await;
    }
    rig.client.wait(6).await.unwrap();
    rig.run(0, "--until 4").await;
    rig.expect(&[0, 2, 3, 4]).await;
    assert_eq!(rig.anvil.sent(1).await, 1);
    let said = rig.run(0, "--until 7 --max-batches 2").await;
    assert!(said.starts_with("batch 4 accepted"), "{said}");
    rig.expect(&[0, 2, 3, 4, 5, 6, 7]).await;
    assert_eq!(rig.anvil.sent(1).await, 3);
}

#[tokio::test]
async fn a_dropped_transaction_is_sent_again() {
    let rig = by_hand().await;
    let _relay = rig.relay("relay", 1, "--resend-after 1");
    rig.anvil.await_waiting(1).await;
    rig.anvil.call("anvil_dropAllTransactions", json!([])).await;
    rig.anvil.await_waiting(1).await;
    rig.anvil.mine(1).await;
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn fees_rise_up_to_the_limit_and_a_restarted_relay_outbids_its_old_offer() {
    let rig = by_hand().await;
    let anvil = &rig.anvil;
    let first = rig.relay("first", 1, "--resend-after 0 --max-fee-gwei 5");
    eventually("the limit is reached", async || anvil.waiting().await == [5 * GWEI]).await;
    let_relays_look(&rig).await;
    anvil.call("anvil_setNextBlockBaseFeePerGas", json!([8 * GWEI])).await;
    anvil.mine(1).await;
    let_relays_look(&rig).await;
    assert!(anvil.waiting().await.iter().all(|&fee| fee == 5 * GWEI));
    assert!(anvil.accepted().await.is_empty() && said(&first).contains("--max-fee-gwei"));

    first.kill();
    let _second = rig.relay("second", 1, "--resend-after 0");
    let is_outbid = async || anvil.waiting().await.iter().any(|&fee| fee > 8 * GWEI);
    eventually("a higher offer", is_outbid).await;
    anvil.mine(1).await;
    rig.expect(&[0]).await;
    assert_eq!(anvil.sent(1).await, 1);
}

#[tokio::test]
async fn a_batch_is_accepted_only_with_its_confirmations_and_is_posted_again_if_undone() {
    let rig = by_hand().await;
    let (anvil, relay) = (&rig.anvil, rig.relay("relay", 1, "--confirmations 3"));
    let reports = || said(&relay).matches("batch 0 accepted").count();
    // First a reorganization within the confirmations, and then one that is deeper.
    for (blocks, reported) in [(2, 0), (3, 1)] {
        anvil.await_waiting(1).await;
        anvil.mine(blocks).await;
        rig.expect(&[0]).await;
        let_relays_look(&rig).await;
        assert_eq!(reports(), reported);
        anvil.call("anvil_reorg", json!([blocks, []])).await;
        assert_eq!(anvil.accepted().await, []);
    }
    anvil.await_waiting(1).await;
    anvil.mine(3).await;
    rig.expect(&[0]).await;
    eventually("it is reported again", async || reports() == 2).await;
}

#[tokio::test]
async fn relays_that_race_post_each_batch_once_whether_or_not_they_share_an_account() {
    let rig = by_hand().await;
    let start = |(name, account)| rig.relay(name, account, "--confirmations 1");
    let relays = [("first", 1), ("twin", 1), ("other", 2)].map(start);
    // One that starts late would not report what was accepted before.
    for relay in &relays {
        eventually("each has joined the race", async || said(relay).contains("nonce")).await;
    }
    for batch in 0..3 {
        rig.submit(batch, &[batch]).await;
        rig.anvil.await_waiting(2).await;
        rig.anvil.mine(1).await;
        let block = rig.anvil.call("eth_getBlockReceipts", json!(["latest"])).await;
        assert_eq!([&block[0]["status"], &block[1]["status"]], ["0x1"; 2]);
    }
    rig.expect(&[0, 1, 2]).await;
    for relay in &relays {
        eventually("each sees it", async || said(relay).contains("batch 2 accepted")).await;
    }
    assert_eq!((rig.anvil.sent(1).await, rig.anvil.waiting().await), (3, vec![]));
}

/// Carries out "A batch that the contract will never take" of docs/relay.md, for each cause.
#[tokio::test]
async fn a_batch_from_a_wrong_root_is_explained_and_there_is_a_way_on() {
    let rig = Rig::start().await;
    let mut flags = String::new();
    for (wrong, why, step) in [
        (&[3][..], "but the contract is at", 0),
        (&[4], "but batch 1 ends at", 1),
        (&[2, 4], "witness 1 does not start where witness 0 ends", 2),
    ] {
        let (batch, later) = (2 * step, 2 * step + 1);
        rig.submit(batch, wrong).await;
        let said = rig.run(1, &flags).await;
        assert!(
            said.contains(&format!("never take batch {batch}")) && said.contains(why),
            "{said}"
        );

        rig.submit(later, &[step]).await;
        flags = said.rsplit('`').nth(1).unwrap().replace('N', &later.to_string());
        let said = rig.run(0, &format!("{flags} --until {}", step + 1)).await;
        assert!(said.starts_with(&format!("batch {later} accepted as the contract's {step}")));
    }
    // One that is not told, or is told a wrong number, stops and posts nothing.
    rig.run(1, "").await;
    rig.run(1, "--from 5 --at 3").await;
    rig.expect(&[0, 1, 2]).await;
    assert_eq!(rig.anvil.sent(1).await, 3);
}

#[tokio::test]
async fn a_batch_whose_place_a_stranger_took_is_not_called_accepted() {
    let rig = Rig::start().await;
    for (batch, steps) in (0..).zip([&[0][..], &[0, 1], &[2]]) {
        rig.submit(batch, steps).await;
    }
    rig.post_as_a_stranger(1, 0).await;
    let said = rig.run(1, "").await;
    assert!(said.contains("batch 0: it has taken another") && said.contains("--at 1"), "{said}");
    rig.run(0, "--from 2 --at 1 --until 2").await;
    rig.expect(&[1, 2]).await;
}

#[tokio::test]
async fn an_account_that_is_not_allowed_cannot_post_and_is_told_so() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let stranger = rig.relay("stranger", 4, "");
    eventually("it says why", async || said(&stranger).contains("may not post")).await;
    assert_eq!((rig.anvil.sent(4).await, rig.anvil.accepted().await), (0, vec![]));
}

#[tokio::test]
async fn another_statement_with_the_same_roots_is_not_called_accepted() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.submit(0, &[0]).await;
    rig.submit(1, &[2]).await;
    rig.submit(2, &[1]).await;
    rig.post_as_a_stranger(1, 0).await;
    let said = rig.run(1, "--until 1").await;
    assert!(said.contains("batch 0: it has taken another") && !said.contains("accepted"), "{said}");
}

#[tokio::test]
async fn nothing_is_posted_behind_another_statement_that_is_not_yet_confirmed() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.submit(0, &[0]).await;
    rig.submit(1, &[2]).await;
    rig.client.wait(1).await.unwrap();
    rig.anvil.mine(12).await;
    rig.post_as_a_stranger(1, 0).await;
    let relay = rig.relay("relay", 1, "");
    let has_acted =
        async || said(&relay).contains("in place of batch 0") || rig.anvil.sent(1).await > 0;
    eventually("it sees that batch", has_acted).await;
    assert_eq!(rig.anvil.sent(1).await, 0);

    // The stranger's first batch is confirmed, and its second is not.
    rig.anvil.mine(10).await;
    rig.post_as_a_stranger(1, 1).await;
    eventually("it stops", async || !relay.is_running()).await;
    assert!(said(&relay).contains("--at 2`"), "{}", said(&relay));
}

#[tokio::test]
async fn nor_does_a_post_land_there_after_a_reorganization() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.anvil.mine(12).await;
    let (anvil, before) = (&rig.anvil, rig.anvil.call("evm_snapshot", json!([])).await);
    let relay = rig.relay("relay", 1, "");
    for (batch, step) in [(0, 0), (1, 2)] {
        rig.submit(batch, &[step]).await;
        anvil.await_batches(batch as usize + 1).await;
    }
    relay.kill();
    let block = anvil.call("eth_getBlockByNumber", json!(["latest", true])).await;
    let post = &block["transactions"][0];
    let post = json!({ "from": post["from"], "to": post["to"], "input": post["input"], "gas": post["gas"] });

    anvil.call("evm_revert", json!([before])).await;
    rig.post_as_a_stranger(1, 0).await;
    anvil.call("eth_sendTransaction", json!([post])).await;
    eventually("it is mined", async || anvil.sent(1).await == 1).await;
    assert_eq!(anvil.accepted().await.len(), 1);
}

#[tokio::test]
async fn a_reorganization_that_swaps_an_accepted_batch_stops_the_relay() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    let before = rig.anvil.call("evm_snapshot", json!([])).await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, "--confirmations 1 --until 2");
    eventually("it is accepted", async || said(&relay).contains("batch 0 accepted")).await;
    relay.freeze();
    rig.anvil.call("evm_revert", json!([before])).await;
    rig.submit(1, &[2]).await;
    rig.post_as_a_stranger(1, 0).await;
    relay.thaw();
    eventually("it stops", async || !relay.is_running()).await;
    assert!(said(&relay).contains("batch 0: it has taken another"), "{}", said(&relay));
}

/// With a full queue it reads no page of proofs.
#[tokio::test]
async fn after_a_restore_it_posts_the_batch_that_the_service_has_now() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.submit(0, &[0]).await;
    rig.client.wait(0).await.unwrap();
    rig.maintain("backup --out").await;
    rig.submit(1, &[2]).await;
    rig.client.wait(1).await.unwrap();
    rig.anvil.call("evm_setAutomine", json!([false])).await;
    let relay = rig.relay("relay", 1, "--max-batches 1 --confirmations 1");
    rig.anvil.await_waiting(1).await;

    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(&coordinator.disk).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
    rig.submit(1, &[1]).await;
    eventually("it notices", async || said(&relay).contains("was restored")).await;
    rig.anvil.call("evm_setAutomine", json!([true])).await;
    rig.anvil.mine(1).await;
    rig.expect(&[0, 1]).await;
}

#[tokio::test]
async fn a_post_that_fails_is_named_and_the_next_waits_and_has_more_gas() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let node = rig.anvil.underestimating(80).await;
    let said = rig.run(0, &format!("--rpc-url {node} --resend-after 1 --until 1")).await;
    assert!(said.contains("was mined, and failed") || said.contains("in vain"), "{said}");
    assert_eq!(rig.anvil.sent(1).await, 2);
}

#[tokio::test]
async fn numbers_that_are_too_high_are_named() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let early = rig.relay("early", 1, "--from 70 --at 0");
    eventually("it says why it waits", async || said(&early).contains("--from is 70")).await;
    assert!(rig.run(2, "--from 0 --at 70").await.contains("--at is 70"));
}

#[tokio::test]
async fn a_backlog_that_only_just_fits_a_block_is_posted() {
    let rig = Rig::start().await;
    for batch in 0..2 {
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(1).await.unwrap();
    let before = rig.anvil.call("evm_snapshot", json!([])).await;
    rig.run(0, "--until 2").await;
    let block = rig.anvil.call("eth_getBlockByNumber", json!(["latest", true])).await;
    rig.anvil.call("evm_revert", json!([before])).await;
    let limit = rig::number(&block["transactions"][0]["gas"]) * 95 / 100;
    rig.anvil.call("evm_setBlockGasLimit", json!([limit])).await;
    rig.anvil.mine(1).await;
    rig.run(0, "--until 2").await;
    rig.expect(&[0, 1]).await;
}

/// It takes no witness: the proof is in the chain's calldata.
#[tokio::test]
async fn a_poster_can_post_again_a_batch_that_leaves_the_root_and_that_stops_the_relay() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps().await;
    rig.submit(0, &[0]).await;
    rig.run(0, "--until 1").await;
    rig.post_as_a_stranger(0, 1).await;
    rig.submit(1, &[1]).await;
    let said = rig.run(1, "").await;
    assert!(said.contains("batch 1: it has taken another"), "{said}");
    rig.run(0, "--from 1 --at 2 --until 3").await;
    rig.expect(&[0, 0, 1]).await;
}

#[tokio::test]
async fn a_batch_for_another_key_is_explained_and_costs_no_gas() {
    let mut rig = Rig::start().await;
    rig.deploy(rig.register_another_circuit().await).await;
    for batch in 0..3 {
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(2).await.unwrap();
    let said = rig.run(1, "").await;
    assert!(said.contains("batch 0: it is for another circuit or key"), "{said}");
    assert_eq!(rig.anvil.sent(1).await, 0);
}

#[tokio::test]
async fn a_batch_that_no_transaction_can_hold_is_explained() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let node = rig.anvil.underestimating(10_000).await;
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1"));
    eventually("it has the estimate", async || said(&relay).contains("16777216")).await;
    assert!(said(&relay).contains("never take batch 0: it needs at least"), "{}", said(&relay));
}

#[tokio::test]
async fn so_it_is_if_the_node_gives_no_estimate_beyond_its_limit() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps_with(64).await;
    rig.submit(0, &[0; 64]).await;
    rig.anvil.call("evm_setBlockGasLimit", json!(["0x200000"])).await;
    rig.anvil.mine(1).await;
    let relay = rig.relay("relay", 1, "--confirmations 1");
    let has_tried =
        async || ["would fail", "never take"].iter().any(|it| said(&relay).contains(it));
    eventually("it tries", has_tried).await;
    assert!(said(&relay).contains("never take batch 0: it has over"), "{}", said(&relay));
}

#[tokio::test]
async fn an_account_that_cannot_pay_is_named_and_waited_for() {
    let rig = Rig::start().await;
    let account = rig.anvil.call("eth_accounts", json!([])).await[1].take();
    rig.anvil.call("anvil_setBalance", json!([account, "0x0"])).await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, "");
    eventually("it says why", async || said(&relay).to_lowercase().contains("funds")).await;
    rig.anvil.call("anvil_setBalance", json!([account, "0xde0b6b3a7640000"])).await;
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn a_backlog_that_exceeds_a_block_is_posted_in_parts() {
    let rig = Rig::start().await;
    for batch in 0..4 {
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(3).await.unwrap();
    rig.run(0, "--until 1").await;
    let receipts = rig.anvil.call("eth_getBlockReceipts", json!(["latest"])).await;
    let limit = rig::number(&receipts[0]["gasUsed"]) * 5 / 4;
    rig.anvil.call("evm_setBlockGasLimit", json!([limit])).await;
    rig.anvil.mine(1).await;
    rig.run(0, "--until 4").await;
    rig.expect(&[0, 1, 2, 3]).await;
    assert!(rig.anvil.sent(1).await > 2);
}

#[tokio::test]
async fn a_node_that_is_away_is_waited_for_and_its_url_is_not_logged() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let port = free_port().unwrap();
    let relay = rig.relay("relay", 1, &format!("--rpc-url http://127.0.0.1:{port}/?key=secret"));
    eventually("it says so", async || said(&relay).contains("trying again")).await;
    tokio::spawn(rig.anvil.answer_at(port));
    rig.expect(&[0]).await;
    assert!(!said(&relay).contains("secret"), "{}", said(&relay));
}
