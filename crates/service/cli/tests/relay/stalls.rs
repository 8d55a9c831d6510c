//! A node that limits its calls, and a chain that stands still, cost only time.

use serde_json::{Value, json};

use crate::by_hand;
use crate::node::{hosted, limit};
use crate::rig::{Rig, eventually, said};
use crate::signers::remote_signer;

#[tokio::test]
async fn a_relay_that_must_read_more_statements_than_its_node_allows_at_once_goes_on() {
    let rig = Rig::start().await;
    for batch in 0..8 {
        rig.submit(batch, &[batch]).await;
    }
    rig.run(0, "--until 7").await;
    rig.run(0, &format!("--rpc-url {} --until 8", hosted(&rig.anvil.url, limit(5)).await)).await;
}

#[tokio::test]
async fn after_a_long_stall_it_offers_no_more_than_its_account_has() {
    let rig = by_hand().await;
    let account = rig.anvil.call("eth_accounts", json!([])).await[1].take();
    rig.anvil.call("anvil_setBalance", json!([account, format!("{:#x}", 10u64.pow(16))])).await;
    let relay = rig.relay("relay", 1, "--resend-after 0 --confirmations 1");
    let is_refused =
        async || said(&relay).contains("another transaction of this account is waiting");
    eventually("it can raise its offer no more", is_refused).await;
    rig.anvil.call("anvil_dropAllTransactions", json!([])).await;
    rig.anvil.await_waiting(1).await;
    rig.anvil.mine(1).await;
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn a_signer_that_reads_only_data_signs_the_whole_call() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let overlook =
        |request: &mut Value| _ = request["params"][0].as_object_mut().unwrap().remove("input");
    let signer = remote_signer(&rig, &rig.anvil.meddled(overlook, |_, _| ()).await).await;
    rig.run(0, &format!("{signer} --until 1")).await;
}
