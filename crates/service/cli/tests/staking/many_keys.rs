//! Pay for more keys than one post can hold.

use std::fs;
use std::future::ready;
use std::sync::{Arc, Mutex};

use alloy_primitives::Bytes;
use alloy_sol_types::{SolCall, SolValue};
use axum::extract::Query;
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use shardproof_accountable::Domain;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Stage, until};
use shardproof_market::U256;
use shardproof_market::calls::{earnedCall, stakeCall};
use shardproof_protocol::api::{
    Credit, NumberedReceipt, Receipt, ReceiptCursor, ReceiptLine, WorkerReceipt,
};
use shardproof_protocol::{Address, Id, Identity, SignedReceipt, VERSION_HEADER};
use shardproof_system::KeyFile;

use crate::pay::{restart_market, without_judges};

const KEYS: usize = 450;
/// What a receipt pays each key, at the stage's price.
const WEI: u64 = 5000;

/// One cell's receipts. While it is busy, each look at its end adds one that pays every key.
struct Feed {
    signer: Identity,
    keys: Vec<Address>,
    receipts: Vec<NumberedReceipt>,
    is_busy: bool,
}

impl Feed {
    fn page(&mut self, from: u64) -> Vec<NumberedReceipt> {
        let page = self.receipts[from as usize..].to_vec();
        if page.is_empty() && self.is_busy {
            let line = |chunk| ReceiptLine { chunk, barrier: 0, credit: Credit::Used };
            let account = |(chunk, &worker)| WorkerReceipt { worker, lines: vec![line(chunk)] };
            let receipt = Receipt {
                number: from,
                previous: self.receipts.last().map(|it| it.receipt.digest),
                run: Id(u128::from(from).to_le_bytes()),
                costs: vec![1],
                workers: (0..).zip(&self.keys).map(account).collect(),
                ..Receipt::default()
            };
            self.receipts.push(SignedReceipt::sign(&self.signer, receipt).into());
        }
        page
    }
}

/// Returns the URL of a service with that one cell.
async fn serve(stage: &Stage, feed: Arc<Mutex<Feed>>) -> String {
    let cells = json!(stage.operator.cells().await.unwrap()[..1]);
    let real = reqwest::get(format!("{}/v1/cells", stage.cluster.urls()[0])).await.unwrap();
    let version = [(VERSION_HEADER, real.headers()[VERSION_HEADER].clone())];
    let page =
        async move |Query(at): Query<ReceiptCursor>| Json(feed.lock().unwrap().page(at.from));
    let routes =
        Router::new().route("/v1/cells", get(Json(cells))).route("/v1/receipts", get(page));
    let routes = routes.layer(map_response(move |it: Response| ready((version.clone(), it))));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

/// Returns the keys, in order.
async fn stake_all(stage: &Stage) -> Vec<Address> {
    let (terms, owner) = (stage.contract.terms().await.unwrap(), stage.chain.account().await);
    let (owner, mut keys) = (owner.unwrap().address(), Vec::new());
    stage.chain.call("anvil_impersonateAccount", json!([owner])).await.unwrap();
    let body = (U256::from(terms.chain), terms.address, alloy_primitives::Address::from(owner.0));
    for key in (0..KEYS).map(|_| Identity::generate()) {
        let consent = key.sign(Domain::Stake, &body.abi_encode()).0.into();
        let data = Bytes::from(stakeCall { worker: key.address().0.into(), consent }.abi_encode());
        let call = json!({
            "from": owner, "to": stage.address, "value": terms.stake, "data": data,
            "gas": "0x40000", "nonce": U256::from(keys.len()),
        });
        stage.chain.call("eth_sendTransaction", json!([call])).await.unwrap();
        keys.push(key.address());
    }
    let is_staked = async || Ok(sent_by(stage, owner).await == U256::from(KEYS));
    until("all are staked", is_staked).await.unwrap();
    keys.sort();
    keys
}

async fn sent_by(stage: &Stage, account: Address) -> U256 {
    let count = stage.chain.call("eth_getTransactionCount", json!([account, "latest"])).await;
    serde_json::from_value(count.unwrap()).unwrap()
}

async fn posted(stage: &Stage, key: Address) -> U256 {
    let data = Bytes::from(earnedCall { worker: key.0.into() }.abi_encode());
    let call = json!([{ "to": stage.address, "data": data }, "latest"]);
    serde_json::from_value(stage.chain.call("eth_call", call).await.unwrap()).unwrap()
}

#[tokio::test]
async fn a_busy_fleet_that_needs_two_posts_gets_two_and_every_key_is_paid() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    stage.market.kill();
    let (keys, payer) = (stake_all(&stage).await, stage.payer.address());
    let signer = Identity::load(stage.cluster.credentials.file(RECEIPT_KEY)).unwrap();
    let feed = Feed { signer, keys: keys.clone(), receipts: Vec::new(), is_busy: true };
    let (feed, last) = (Arc::new(Mutex::new(feed)), keys[KEYS - 1]);
    let (url, before) = (serve(&stage, feed.clone()).await, sent_by(&stage, payer).await);
    let posts = async || (sent_by(&stage, payer).await - before).to::<u64>();
    let receipts = || feed.lock().unwrap().receipts.len() as u64;

    restart_market(&stage, &format!("--url {url} --pay-every 3600"));
    until("it has posted twice", async || Ok(posts().await >= 2)).await.unwrap();
    assert!(!posted(&stage, last).await.is_zero(), "the second post left the last keys out");
    let later = receipts() + 6;
    until("more is earned", async || Ok(receipts() >= later)).await.unwrap();
    assert_eq!(posts().await, 2, "the next post is due in an hour");

    // The last post's sheet was only a part, and the books are rebuilt from that.
    feed.lock().unwrap().is_busy = false;
    stage.market.kill();
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    restart_market(&stage, &format!("--url {url}"));
    let earned = U256::from(receipts() * WEI);
    until("all is posted", async || Ok(posted(&stage, last).await >= earned)).await.unwrap();
    for key in keys {
        assert_eq!(posted(&stage, key).await, earned);
    }
}
