//! Pay and admission with old books, payments by hand, and a node that is limited or behind.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use axum::http::{HeaderMap, Uri};
use serde_json::{Value, json};
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{STAKE, Stage, until};
use shardproof_market::{MarketClient, U256};

use crate::node::{hosted, limit};

pub async fn without_judges(dir: &Scratch) -> Stage {
    let stage = crate::stage(dir, &[]).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    stage
}

pub fn restart_market(stage: &Stage, flags: &str) {
    stage.market.restart_once_with(|launch| launch.args(flags.split(' '))).unwrap();
}

/// A new worker must collect all that it earns in cell 0.
pub async fn expect_pay(stage: &Stage) {
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.prove(0).await.unwrap();
    let earned = stage.tally().await.unwrap()[&member.address];
    assert_eq!(stage.collect(&member, earned).await.unwrap(), earned);
}

#[tokio::test]
async fn rebuilt_books_keep_the_price_that_each_receipt_was_paid_at() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    until("it joins", async || Ok(stage.session(&member).await?.is_some())).await.unwrap();
    // The node has dropped its first 100 blocks.
    stage.chain.call("anvil_mine", json!([100, 0])).await.unwrap();
    let prune = |request: &mut Value| {
        let height = serde_json::from_value::<U256>(request["params"][0].clone());
        if request["method"] == "eth_getBlockByNumber"
            && height.is_ok_and(|it| it < U256::from(100))
        {
            request["params"][0] = "0xffffff".into();
        }
        true
    };
    let node = hosted(&stage.chain.url, prune).await;
    let (mut at_five, mut owed) = (U256::ZERO, U256::ZERO);
    for (cell, price, loses_books) in
        [(0, 5, false), (1, 10, false), (0, 10, true), (1, 5, false), (0, 5, true)]
    {
        stage.market.kill();
        if loses_books {
            fs::remove_dir_all(dir.path().join("market")).unwrap();
        }
        // A new price must be there first. Books that are lost come back only after the work.
        let start = || restart_market(&stage, &format!("--price-gwei {price} --rpc-url {node}"));
        if !loses_books {
            start();
            if !owed.is_zero() {
                crate::prices::await_price(&stage, price).await;
            }
        }
        stage.prove(cell).await.unwrap();
        start();
        let before = std::mem::replace(&mut at_five, stage.tally().await.unwrap()[&member.address]);
        let due = (at_five - before) * U256::from(price / 5);
        owed += due;
        assert_eq!(stage.collect(&member, owed).await.unwrap(), due);
        stage.chain.call("anvil_mine", json!([if price == 10 { 70 } else { 1 }, 0])).await.unwrap();
    }
}

#[tokio::test]
async fn receipts_that_are_paid_by_hand_after_the_market_has_read_them_are_not_posted() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.chain.call("anvil_setBalance", json!([stage.payer.address(), "0x0"])).await.unwrap();
    stage.prove(0).await.unwrap();
    stage.prove(1).await.unwrap();
    let by_hand = stage.tally().await.unwrap()[&member.address];
    let counter = MarketClient::new(&stage.market_url.parse().unwrap()).unwrap();
    let is_read = async || Ok(counter.pay(member.address).await?.earned == by_hand);
    until("the market has read it", is_read).await.unwrap();

    let paid = dir.path().join("paid.json");
    fs::rename(dir.path().join("receipts.json"), &paid).unwrap();
    restart_market(&stage, &format!("--paid {}", paid.display()));
    stage.chain.fund(stage.payer.clone()).await.unwrap();
    stage.prove(0).await.unwrap();
    let rest = stage.tally().await.unwrap()[&member.address] - by_hand;
    assert_eq!(stage.collect(&member, rest).await.unwrap(), rest);
}

#[tokio::test]
async fn pay_is_posted_for_more_keys_than_the_node_allows_calls_in_a_second() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    stage.market.kill();
    for idle in 0..10 {
        stage.enrol(&format!("idle-{idle}")).await.unwrap();
    }
    restart_market(
        &stage,
        &format!("--poll-every 2 --rpc-url {}", hosted(&stage.chain.url, limit(5)).await),
    );
    expect_pay(&stage).await;
}

#[tokio::test]
async fn a_node_that_falls_behind_a_stake_costs_its_worker_nothing() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let old = stage.chain.call("eth_blockNumber", json!([])).await.unwrap();
    let (member, stale) = (stage.enrol("worker").await.unwrap(), Arc::new(AtomicU32::new(0)));
    let left = stale.clone();
    let lag = move |request: &mut Value| {
        if request["params"][0] == "latest" && left.load(SeqCst) > 0 {
            request["params"][0] = old.clone();
            left.fetch_sub(1, SeqCst);
        }
        true
    };
    restart_market(&stage, &format!("--rpc-url {}", hosted(&stage.chain.url, lag).await));
    let _worker = stage.start(&member, None).unwrap();
    until("it joins", async || Ok(stage.session(&member).await?.is_some())).await.unwrap();
    stage.prove(0).await.unwrap();
    stale.store(8, SeqCst);
    until("the node has caught up", async || Ok(stale.load(SeqCst) == 0)).await.unwrap();
    assert!(!fs::read_to_string(stage.market.log()).unwrap().contains("revoked"));
}

#[tokio::test]
async fn a_cell_that_does_not_answer_holds_up_no_others_pay() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let service = stage.cluster.urls()[0].clone();
    let pass = move |uri: Uri, headers: HeaderMap| async move {
        if uri.path() == "/v1/receipts" && uri.query().unwrap().contains("cell=1") {
            std::future::pending::<()>().await;
        }
        let call = reqwest::Client::new().get(format!("{service}{uri}")).headers(headers);
        let answer = call.send().await.unwrap();
        (answer.status(), answer.headers().clone(), answer.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass)).into_future());
    restart_market(&stage, &format!("--url {url} --patience 3600"));
    expect_pay(&stage).await;
}

#[tokio::test]
async fn sends_that_the_node_refuses_do_not_raise_the_fee() {
    let dir = Scratch::new();
    let (stage, mut sends) = (without_judges(&dir).await, 0);
    let spoil = move |request: &mut Value| {
        if request["method"] == "eth_sendRawTransaction" && sends < 10 {
            (request["params"][0], sends) = ("0x00".into(), sends + 1);
        }
        true
    };
    restart_market(&stage, &format!("--rpc-url {}", hosted(&stage.chain.url, spoil).await));
    let before = stage.chain.balance(stage.payer.address()).await.unwrap();
    expect_pay(&stage).await;
    // A post takes 112,000 gas, and anvil asks for less than 2 gwei.
    let spent = before - stage.chain.balance(stage.payer.address()).await.unwrap();
    assert!(spent < U256::from(300_000 * 10u64.pow(9)), "{spent}");
}

#[tokio::test]
async fn a_deposit_that_is_killed_and_repeated_does_not_wait_behind_itself() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let (owner, sends) = (stage.chain.account().await.unwrap(), Arc::new(AtomicU32::new(0)));
    let seen = sends.clone();
    let count = move |request: &mut Value| {
        seen.fetch_add((request["method"] == "eth_sendRawTransaction").into(), SeqCst);
        true
    };
    let node = hosted(&stage.chain.url, count).await;
    stage.chain.call("evm_setIntervalMining", json!([0])).await.unwrap();
    stage.chain.call("evm_setAutomine", json!([false])).await.unwrap();
    let words = format!("stake deposit --dir worker --ether {STAKE} --rpc-url {node}");
    let nonce = async || {
        stage.chain.call("eth_getTransactionCount", json!([owner.address(), "pending"])).await
    };
    tokio::select! {
        ended = stage.run(&words, &owner) => panic!("{ended:?}"),
        waits = until("it waits", async || Ok(nonce().await? == "0x1")) => waits.unwrap(),
    }
    let mine = async {
        until("it sends again", async || Ok(sends.load(SeqCst) > 1)).await?;
        stage.chain.call("evm_setIntervalMining", json!([1])).await
    };
    tokio::try_join!(stage.run(&words, &owner), mine).unwrap();
    assert_eq!(nonce().await.unwrap(), "0x1");
}
