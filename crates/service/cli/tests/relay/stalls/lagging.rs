//! A node that is behind makes the relay wait, and nothing more.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::{Value, json};

use crate::node::hosted;
use crate::rig::{Rig, eventually, said};

/// While the flag is set, its latest block is the one that is latest now.
async fn node_of_now(rig: &Rig) -> (String, Arc<AtomicBool>) {
    let (old, flag) =
        (rig.anvil.call("eth_blockNumber", json!([])).await, Arc::<AtomicBool>::default());
    let is_behind = flag.clone();
    let lag = move |request: &mut Value| {
        if request["params"][0] == "latest" && is_behind.load(SeqCst) {
            request["params"][0] = old.clone();
        }
        true
    };
    (hosted(&rig.anvil.url, lag).await, flag)
}

#[tokio::test]
async fn a_node_that_falls_behind_an_accepted_batch_is_not_taken_for_a_reorganization() {
    let rig = Rig::start().await;
    let (node, is_behind) = node_of_now(&rig).await;
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1"));
    rig.submit(0, &[0]).await;
    eventually("it is accepted", async || said(&relay).contains("batch 0 accepted")).await;
    is_behind.store(true, SeqCst);
    let first = || {
        let (said, words) = (said(&relay), ["fallen behind", "reorganized"]);
        words.into_iter().filter_map(|it| Some((said.find(it)?, it))).min()
    };
    eventually("it notices", async || first().is_some()).await;
    assert_eq!(first().unwrap().1, "fallen behind");
}

/// The same, and that block is a day old.
async fn node_of_yesterday(rig: &Rig) -> (String, Arc<AtomicBool>) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    rig.anvil.call("evm_setTime", json!([now - 86_400])).await;
    rig.anvil.mine(1).await;
    let node = node_of_now(rig).await;
    rig.anvil.call("evm_setTime", json!([now])).await;
    node
}

#[tokio::test]
async fn a_relay_waits_for_a_node_that_has_yet_to_reach_its_starting_point() {
    let rig = Rig::start().await;
    let (node, is_behind) = node_of_yesterday(&rig).await;
    for batch in 0..2 {
        rig.submit(batch, &[batch]).await;
    }
    rig.run(0, "--until 1").await;
    is_behind.store(true, SeqCst);
    let relay =
        rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1 --from 1 --at 1"));
    eventually("it says why it waits", async || said(&relay).contains("--at is 1")).await;
    assert!(said(&relay).contains("trying again"), "{}", said(&relay));
    is_behind.store(false, SeqCst);
    rig.expect(&[0, 1]).await;
}

#[tokio::test]
async fn so_it_does_for_one_that_has_the_registry_and_not_yet_the_verifier() {
    let mut rig = Rig::start().await;
    let registry = rig.example("registry.mjs", &[]);
    let (node, is_behind) = node_of_yesterday(&rig).await;
    rig.target = format!("--registry {registry} --verifier {}", rig.verifier().await);
    rig.submit(0, &[0]).await;
    is_behind.store(true, SeqCst);
    let relay = rig.relay("relay", 1, &format!("--rpc-url {node} --confirmations 1"));
    eventually("it says why it waits", async || said(&relay).contains("check --verifier")).await;
    assert!(said(&relay).contains("trying again"), "{}", said(&relay));
    is_behind.store(false, SeqCst);
    eventually("it is recorded", async || rig.recorded(&registry).await.len() == 1).await;
}
