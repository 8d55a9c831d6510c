//! Waiting for cheap gas, and for the finalized block.

use serde_json::json;

use crate::rig::{Rig, eventually, number, said};
use crate::{GWEI, let_relays_look};

async fn set_base_fee(rig: &Rig, gwei: u64) {
    rig.anvil.call("anvil_setNextBlockBaseFeePerGas", json!([gwei * GWEI])).await;
    rig.anvil.mine(1).await;
}

#[tokio::test]
async fn a_post_waits_until_gas_is_cheap() {
    let rig = Rig::start().await;
    set_base_fee(&rig, 4).await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, "--cheap-gwei 3 --max-wait 86400");
    eventually("it waits", async || said(&relay).contains("batch 0 waits for cheaper gas")).await;
    let_relays_look(&rig).await;
    assert_eq!(rig.anvil.sent(1).await, 0);
    set_base_fee(&rig, 3).await;
    rig.expect(&[0]).await;
}

/// Each relay is killed as soon as it has decided to wait.
#[tokio::test]
async fn or_until_its_deadline_which_no_restart_puts_off() {
    let rig = Rig::start().await;
    set_base_fee(&rig, 40).await;
    rig.submit(0, &[0]).await;
    let posts_at_once = async || {
        drop(std::fs::remove_file(rig.path("relay.log")));
        let relay = rig.relay("relay", 1, "--cheap-gwei 3 --max-wait 5");
        let has_sent = async || rig.anvil.sent(1).await > 0;
        eventually("it decides", async || said(&relay).contains("cheaper") || has_sent().await)
            .await;
        has_sent().await
    };
    eventually("the deadline passes", posts_at_once).await;
    rig.expect(&[0]).await;
}

#[tokio::test]
async fn a_batch_is_accepted_once_its_block_is_finalized() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let relay = rig.relay("relay", 1, "--confirmations finalized");
    rig.expect(&[0]).await;
    let height = async |tag| {
        number(&rig.anvil.call("eth_getBlockByNumber", json!([tag, false])).await["number"])
    };
    // anvil finalizes a block two epochs of 32 later.
    let own = height("latest").await;
    rig.anvil.mine(63).await;
    let_relays_look(&rig).await;
    assert!(height("finalized").await == own - 1 && !said(&relay).contains("accepted"));
    rig.anvil.mine(1).await;
    eventually("it is accepted", async || said(&relay).contains("batch 0 accepted")).await;
}
