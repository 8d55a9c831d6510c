//! The market and the owners behind a node that forgets states, loses answers or takes its time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Instant;

use axum::{Json, Router, http::StatusCode};
use serde_json::{Value, json};
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{STAKE, Stage, until, within};
use shardproof_market::{MarketClient, U256};

use crate::node::hosted;
use crate::pay::{expect_pay, restart_market, without_judges};

async fn stop_mining(stage: &Stage) {
    stage.chain.call("evm_setIntervalMining", json!([0])).await.unwrap();
    stage.chain.call("evm_setAutomine", json!([false])).await.unwrap();
}

#[tokio::test]
async fn a_stake_gets_its_confirmations_though_the_node_keeps_only_recent_states() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let (node, mut old) = (stage.chain.url.clone(), Value::Null);
    let prune = rewriting(node, move |request, answer| {
        if request["method"] == "eth_getBlockByNumber" && request["params"][0] != "latest" {
            old = answer["result"]["hash"].clone();
        }
        let is_pruned = !old.is_null() && request["params"][1]["blockHash"] == old;
        let error = json!({ "code": -32000, "message": "missing trie node" });
        let refusal = json!({ "jsonrpc": "2.0", "id": request["id"], "error": error });
        Some(if is_pruned { refusal } else { answer })
    });
    restart_market(&stage, &format!("--rpc-url {}", prune.await));
    expect_pay(&stage).await;
}

/// The URL of a node that passes each answer through `change`, which may also lose it.
async fn rewriting(
    node: String,
    change: impl FnMut(&Value, Value) -> Option<Value> + Send + 'static,
) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (change, http) = (Arc::new(std::sync::Mutex::new(change)), reqwest::Client::new());
    let answer = move |Json(request): Json<Value>| async move {
        let answer = async { http.post(node).json(&request).send().await?.json().await }.await;
        let answer = answer.ok().and_then(|answer| change.lock().unwrap()(&request, answer));
        answer.map(Json).ok_or(StatusCode::BAD_GATEWAY)
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    url
}

#[tokio::test]
async fn a_call_whose_answer_is_lost_is_known_by_its_hash() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let node = rewriting(stage.chain.url.clone(), |request, answer| {
        (request["method"] != "eth_sendRawTransaction").then_some(answer)
    });
    let contract =
        shardproof_market::Contract::new(node.await.parse().unwrap(), stage.address.0.into());
    let call = shardproof_market::calls::unbondCall { worker: member.address.0.into() };
    let wallet = shardproof_lab::staking::wallet(&member.owner);
    within(wallet.send(&contract.unwrap(), call, U256::ZERO)).await.unwrap();
}

#[tokio::test]
async fn two_deposits_that_have_read_the_same_nonce_both_succeed() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let (owner, mut sent) =
        (stage.chain.account().await.unwrap(), std::collections::HashSet::new());
    let together = move |request: &mut Value| {
        request["method"] != "eth_sendRawTransaction" || {
            sent.insert(request["params"][0].clone());
            sent.len() > 1
        }
    };
    let node = hosted(&stage.chain.url, together).await;
    stop_mining(&stage).await;
    let deposit = async |name| {
        stage
            .run(&format!("stake deposit --dir {name} --ether {STAKE} --rpc-url {node}"), &owner)
            .await
    };
    let mine = async {
        let count = async || {
            stage.chain.call("eth_getTransactionCount", json!([owner.address(), "pending"])).await
        };
        until("both wait", async || Ok(count().await? == "0x2")).await?;
        stage.chain.call("evm_setIntervalMining", json!([1])).await
    };
    tokio::try_join!(deposit("one"), deposit("other"), mine).unwrap();
}

#[tokio::test]
async fn a_post_that_is_mined_while_the_restarted_market_repeats_it_is_funded_once() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    until("it joins", async || Ok(stage.session(&member).await?.is_some())).await.unwrap();
    stop_mining(&stage).await;
    let count = async |block| {
        stage.chain.call("eth_getTransactionCount", json!([stage.payer.address(), block])).await
    };
    let waits = async || Ok(count("pending").await? != count("latest").await?);
    stage.prove(0).await.unwrap();
    until("the post waits", waits).await.unwrap();

    let (is_mined, asks, looks) = <(Arc<AtomicBool>, Arc<AtomicU32>, Arc<AtomicU32>)>::default();
    let shared = (is_mined.clone(), asks.clone(), looks.clone());
    let mut has_nonce = false;
    let hold = move |request: &mut Value| {
        let (is_mined, asks, looks) = &shared;
        looks.fetch_add(has_nonce.into(), SeqCst);
        request["method"] != "eth_getTransactionCount" || {
            asks.fetch_add(1, SeqCst);
            has_nonce = is_mined.load(SeqCst);
            has_nonce
        }
    };
    restart_market(&stage, &format!("--rpc-url {}", hosted(&stage.chain.url, hold).await));
    until("it asks for its nonce", async || Ok(asks.load(SeqCst) > 0)).await.unwrap();
    stage.chain.call("evm_mine", json!([])).await.unwrap();
    is_mined.store(true, SeqCst);
    // A market that has given up asking sends nothing either.
    let (counter, start) =
        (MarketClient::new(&stage.market_url.parse().unwrap()).unwrap(), Instant::now());
    until("it has gone on", async || {
        let has_had_time = looks.load(SeqCst) > 30 || start.elapsed().as_secs() > 20;
        Ok(has_had_time && !counter.pay(member.address).await?.posted.is_zero())
    })
    .await
    .unwrap();
    assert!(!waits().await.unwrap());
}
