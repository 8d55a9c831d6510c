//! What must not stall the relay: limits of its node, a chain that stands still, and lost batches.

mod lagging;
mod lost_spans;
mod spans;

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

/// The URL of a node that refuses a transaction of more bytes.
async fn taking_at_most(rig: &Rig, bytes: usize) -> String {
    let spoil = move |request: &mut Value| {
        if request["params"][0].as_str().is_some_and(|raw| raw.len() > 2 * bytes) {
            request["params"][0] = "0x00".into();
        }
    };
    rig.anvil.meddled(spoil, |_, _| ()).await
}

#[tokio::test]
async fn a_backlog_that_the_node_refuses_is_posted_in_parts() {
    let rig = Rig::start().await;
    for batch in 0..4 {
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(3).await.unwrap();
    let node = taking_at_most(&rig, 3 * rig.client.proof(0).await.unwrap().proof.len()).await;
    rig.run(0, &format!("--rpc-url {node} --until 4")).await;
}

#[tokio::test]
async fn a_batch_that_the_node_estimates_and_refuses_for_its_size_is_explained() {
    let mut rig = Rig::start().await;
    rig.allow_idle_steps_with(64).await;
    rig.submit(0, &[0; 64]).await;
    let said = rig.run(1, &format!("--rpc-url {}", taking_at_most(&rig, 128 << 10).await)).await;
    assert!(said.contains("batch 0: it has over 128 KiB, and the node says"), "{said}");
}

#[tokio::test]
async fn a_batch_that_only_repeats_an_earlier_statement_is_passed_over() {
    let rig = Rig::start().await;
    for (batch, step) in (0..).zip([0, 1, 0, 2]) {
        rig.submit(batch, &[step]).await;
    }
    rig.run(0, "--until 3").await;
    rig.expect(&[0, 1, 2]).await;
}

#[tokio::test]
async fn so_is_one_that_repeats_a_batch_from_before_a_shortened_start() {
    let rig = Rig::start().await;
    for (batch, step) in (0..).zip([0, 1, 0, 2, 4]) {
        rig.submit(batch, &[step]).await;
    }
    rig.run(0, "--until 2").await;
    assert!(rig.run(1, "--from 1 --at 1").await.contains("never take batch 4"));
    rig.expect(&[0, 1, 2]).await;
}

#[tokio::test]
async fn even_if_another_batch_from_before_it_cannot_be_read() {
    let rig = archived(5).await;
    let coordinator = &rig.cluster.coordinators[0];
    rig.submit(7, &[3]).await;
    rig.submit(8, &[7]).await;
    let record = |kind: &str, batch: u64| {
        coordinator.disk.join(format!("blobs/archive/{kind}/tollgate/{batch:020}"))
    };
    // A batch leaves the metadata store before the next ones are archived.
    eventually("batch 0 is in the archive alone", async || record("job", 7).exists()).await;
    for kind in ["job", "copy/job"] {
        std::fs::write(record(kind, 0), "damaged").unwrap();
    }
    coordinator.process.restart().unwrap();
    let said = rig.run(0, "--from 4 --at 4 --until 8 --patience 5").await;
    assert!(said.contains("going on without batch 0"), "{said}");
}

/// Of seven batches, the contract has the first few, and some are archived.
async fn archived(posted: u64) -> Rig {
    let rig = Rig::start().await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.restart_once_with(|it| it.flag("--recent-batches", "1")).unwrap();
    rig.submit(0, &[0]).await;
    rig.maintain("backup --out").await;
    for batch in 1..7 {
        rig.submit(batch, &[batch]).await;
    }
    rig.client.wait(6).await.unwrap();
    rig.run(0, &format!("--until {posted}")).await;
    let blobs = coordinator.disk.join("blobs");
    let archived =
        || std::fs::read_dir(blobs.join("archive/job/tollgate")).map_or(0, Iterator::count);
    eventually("some are archived", async || archived() >= 4).await;
    rig
}

/// The same, and a restore has given up some from 1 on.
async fn given_up(posted: u64) -> Rig {
    let rig = archived(posted).await;
    let coordinator = &rig.cluster.coordinators[0];
    coordinator.process.kill();
    std::fs::remove_dir_all(coordinator.disk.join("blobs")).unwrap();
    rig.maintain("restore --replace --accept-loss --from").await;
    coordinator.process.restart().unwrap();
    rig
}

#[tokio::test]
async fn so_are_batches_that_a_restore_gave_up_if_the_contract_has_them() {
    let rig = given_up(7).await;
    // The first of these repeats a lost one.
    rig.submit(7, &[2]).await;
    rig.submit(8, &[7]).await;
    rig.client.wait(8).await.unwrap();
    assert!(rig.run(0, "--until 8").await.contains("going on without batch"));
}

#[tokio::test]
async fn those_that_it_lacks_are_posted_once_they_are_proved_as_later_batches() {
    let rig = given_up(2).await;
    for step in 2..8 {
        rig.submit(5 + step, &[step]).await;
    }
    rig.client.wait(12).await.unwrap();
    rig.run(0, "--until 3").await;
    rig.run(0, "--until 8").await;
    rig.expect(&[0, 1, 2, 3, 4, 5, 6, 7]).await;
}

#[tokio::test]
async fn a_verifier_may_be_named_twice() {
    let mut rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    rig.use_registry().await;
    let again = &rig.target[rig.target.find("--verifier").unwrap()..];
    rig.run(0, &format!("{again} --until 1")).await;
}

#[tokio::test]
async fn an_overdue_batch_does_not_wait_for_cheap_gas_behind_a_younger_one() {
    let rig = Rig::start().await;
    rig.submit(1, &[1]).await;
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    rig.submit(0, &[0]).await;
    rig.client.wait(1).await.unwrap();
    let said = rig.run(0, "--cheap-gwei 0.001 --max-wait 8 --until 2").await;
    assert!(!said.contains("waits for cheaper gas"), "{said}");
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
