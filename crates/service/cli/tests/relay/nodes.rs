//! What a public network asks of a relay: several nodes, the right chain, a tip, and few calls.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use shardproof_lab::process::free_port;
use tokio::net::TcpListener;

use crate::rig::{Anvil, Rig, eventually, number, said};
use crate::{GWEI, by_hand};

#[tokio::test]
async fn a_node_that_is_down_or_silent_is_passed_over_wherever_it_stands() {
    let rig = Rig::start().await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent = format!("http://{}/v3/first-secret", silent.local_addr().unwrap());
    let down = format!("http://127.0.0.1:{}/v3/second-secret", free_port().unwrap());
    let node = &rig.anvil.url;
    let lists = [
        format!("{down},{node}"),
        format!("{node} --rpc-url {down}"),
        format!("{silent},{down},{node}"),
    ];
    for (batch, list) in (0..).zip(lists) {
        rig.submit(batch, &[batch]).await;
        let said = rig.run(0, &format!("--rpc-url {list} --until {}", batch + 1)).await;
        assert!(!said.contains("secret"), "{said}");
    }
    rig.expect(&[0, 1, 2]).await;
}

#[tokio::test]
async fn so_is_one_that_is_behind_or_begins_to_fail() {
    let rig = Rig::start().await;
    let genesis = |request: &mut Value| {
        if request["params"][0] == "latest" {
            request["params"][0] = "0x0".into();
        }
    };
    let no_height = |request: &Value, result: &mut Value| {
        if request["method"] == "eth_blockNumber" {
            *result = "0x0".into();
        }
    };
    let (behind, fails) =
        (rig.anvil.meddled(genesis, no_height).await, Arc::<AtomicBool>::default());
    let flag = fails.clone();
    let spoil = move |request: &mut Value| {
        if request["method"] == "eth_call" && flag.load(SeqCst) {
            request["method"] = "eth_nothing".into();
        }
    };
    let failing = rig.anvil.meddled(spoil, |_, _| ()).await;
    let flags = format!("--rpc-url {behind},{failing},{} --confirmations 1", rig.anvil.url);
    let relay = rig.relay("relay", 1, &flags);
    rig.submit(0, &[0]).await;
    eventually("it is accepted", async || said(&relay).contains("batch 0 accepted")).await;
    assert!(!said(&relay).contains("trying again"), "{}", said(&relay));
    fails.store(true, SeqCst);
    rig.submit(1, &[1]).await;
    rig.expect(&[0, 1]).await;
}

/// The first node takes any transaction, and passes none on.
#[tokio::test]
async fn a_post_goes_to_every_node_and_is_outbid_at_every_node() {
    let rig = by_hand().await;
    let swallow = |request: &mut Value| {
        if request["method"] == "eth_sendRawTransaction" {
            request["method"] = "web3_sha3".into();
        } else if request["params"][1] == "pending" {
            request["params"][1] = "latest".into();
        }
    };
    let nodes = format!("{},{}", rig.anvil.meddled(swallow, |_, _| ()).await, rig.anvil.url);
    let first = rig.relay("first", 1, &format!("--rpc-url {nodes} --min-tip-gwei 20"));
    rig.anvil.await_waiting(1).await;
    first.kill();
    rig.client.rewind(0).await.unwrap();
    let relay = rig.relay("relay", 1, &format!("--rpc-url {nodes}"));
    eventually("it is outbid", async || said(&relay).contains("replaces it")).await;
    rig.anvil.mine(1).await;
    assert_eq!((rig.anvil.sent(1).await, rig.anvil.accepted().await.len()), (1, 0));
}

/// While the flag is set, it is on chain 1, and far ahead.
async fn of_another_chain(anvil: &Anvil, is_other: Arc<AtomicBool>) -> String {
    let change = move |request: &Value, result: &mut Value| match request["method"].as_str() {
        Some("eth_chainId") if is_other.load(SeqCst) => *result = "0x1".into(),
        Some("eth_blockNumber") if is_other.load(SeqCst) => *result = "0xffffff".into(),
        _ => {}
    };
    anvil.meddled(|_| (), change).await
}

#[tokio::test]
async fn a_node_of_another_chain_is_refused_at_the_start() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let said = rig.run(2, "--chain-id 1").await;
    assert!(said.contains("node 1 is on chain 31337, and not on chain 1"), "{said}");
    let other = of_another_chain(&rig.anvil, Arc::new(true.into())).await;
    let said = rig.run(2, &format!("--rpc-url {},{other}", rig.anvil.url)).await;
    assert!(said.contains("node 2 is on chain 1"), "{said}");
    assert!(rig.run(2, "--rpc-url ws://127.0.0.1:1").await.contains("WebSockets"));
    assert_eq!(rig.anvil.sent(1).await, 0);
    rig.run(0, "--chain-id 31337 --until 1").await;
}

#[tokio::test]
async fn and_is_not_used_if_it_turns_up_later() {
    let rig = Rig::start().await;
    let is_other = Arc::<AtomicBool>::default();
    let node = of_another_chain(&rig.anvil, is_other.clone()).await;
    let account = rig.anvil.call("eth_accounts", json!([])).await[1].take();
    rig.anvil.call("anvil_setBalance", json!([account, "0x0"])).await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node}"));
    eventually("it has tried", async || said(&relay).contains("trying again")).await;
    is_other.store(true, SeqCst);
    eventually("it says so", async || said(&relay).contains("node 1 is on chain 1")).await;
    is_other.store(false, SeqCst);
    rig.anvil.call("anvil_setBalance", json!([account, "0xde0b6b3a7640000"])).await;
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn when_blocks_show_no_tips_it_offers_what_the_node_advises_and_never_next_to_nothing() {
    let rig = Rig::start().await;
    let cases =
        [(GWEI / 50, "", GWEI / 50), (0, "", GWEI / 1000), (1, "--min-tip-gwei 2", 2 * GWEI)];
    for (batch, (advice, flags, tip)) in (0..).zip(cases) {
        let quiet = move |request: &Value, result: &mut Value| match request["method"].as_str() {
            Some("eth_feeHistory") => result["reward"] = json!([["0x0"]]),
            Some("eth_maxPriorityFeePerGas") => *result = format!("{advice:#x}").into(),
            _ => {}
        };
        let node = rig.anvil.meddled(|_| (), quiet).await;
        rig.submit(batch, &[batch]).await;
        rig.run(0, &format!("--rpc-url {node} --until {} {flags}", batch + 1)).await;
        let block = rig.anvil.call("eth_getBlockByNumber", json!(["latest", true])).await;
        assert_eq!(number(&block["transactions"][0]["maxPriorityFeePerGas"]), tip);
    }
}

#[tokio::test]
async fn a_look_at_a_block_that_it_has_seen_is_one_call() {
    let rig = Rig::start().await;
    let calls = Arc::<Mutex<Vec<Value>>>::default();
    let noted = calls.clone();
    let note = move |request: &mut Value| noted.lock().unwrap().push(request["method"].clone());
    let node = rig.anvil.meddled(note, |_, _| ()).await;
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1"));
    rig.submit(0, &[0]).await;
    eventually("it is accepted", async || said(&relay).contains("batch 0 accepted")).await;
    let only_looks =
        async || calls.lock().unwrap().iter().rev().take(4).all(|it| it == "eth_getBlockByNumber");
    eventually("it asks for nothing else", only_looks).await;
    rig.submit(1, &[1]).await;
    rig.expect(&[0, 1]).await;
}
