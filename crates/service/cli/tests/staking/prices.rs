//! A run is paid at the price that held when it began, whichever books read its receipt, and when.

use std::fs;
use std::process::Command;

use serde_json::json;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Member, Stage, until};
use shardproof_market::{MarketClient, U256};

use crate::faults::maintain;
use crate::pay::{restart_market, without_judges};
use crate::restores::await_notes;

pub async fn await_price(stage: &Stage, gwei: u64) {
    let is_posted = async || Ok(stage.contract.price().await? == u128::from(gwei) * 1000);
    until("the contract has the price", is_posted).await.unwrap();
}

/// No post is due, so only the change itself brings one about.
async fn change_price(stage: &Stage, gwei: u64) {
    restart_market(stage, &format!("--price-gwei {gwei} --pay-every 3600"));
    await_price(stage, gwei).await;
}

/// Once the market has caught up with the contract, and has read that receipt of cell 0.
async fn earned_with(stage: &Stage, member: &Member, receipt: u64) -> U256 {
    let counter = MarketClient::new(&stage.market_url.parse().unwrap()).unwrap();
    let run = stage.operator.in_cell(0).receipts(receipt).await.unwrap()[0].receipt.receipt.run;
    let has_read = async || {
        counter.pay(member.address).await?;
        Ok(!counter.counted(member.address, &[run]).await?.is_empty())
    };
    until("the market has read it", has_read).await.unwrap();
    counter.pay(member.address).await.unwrap().earned
}

#[tokio::test]
async fn after_a_restore_new_work_has_the_new_price_and_lost_work_its_own() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let (_worker, coordinator) = (stage.start(&member, None), &stage.cluster.coordinators[0]);
    until("it joins", async || Ok(stage.session(&member).await?.is_some())).await.unwrap();
    change_price(&stage, 10).await;
    stage.prove(0).await.unwrap();
    let at_five = stage.tally().await.unwrap()[&member.address];
    let times = |count: u64| at_five * U256::from(count);
    coordinator.process.kill();
    maintain(&stage, "backup --out").await;

    // This run's receipt is read only once the price has been cut.
    stage.market.kill();
    stage.prove(0).await.unwrap();
    await_notes(&member, "\"receipt\":1", 1).await;
    stage.market.restart().unwrap();
    assert_eq!(stage.collect(&member, times(3)).await.unwrap(), times(4));

    stage.market.kill();
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    coordinator.process.kill();
    fs::remove_dir_all(&coordinator.disk).unwrap();
    maintain(&stage, "restore --replace --accept-loss --from").await;
    let tenant = &stage.tenants[0];
    let batch = tenant.batches.numbered(1, 1, dir.path()).unwrap();
    tenant.prove(&batch, Default::default(), std::time::Instant::now()).await.unwrap();
    let has_receipt = async || Ok(stage.operator.in_cell(0).receipts(0).await?.len() == 2);
    until("it has the lost receipt's number", has_receipt).await.unwrap();
    stage.market.restart().unwrap();
    assert_eq!(earned_with(&stage, &member, 1).await, times(3));
    let said = stage.run("stake collect --dir worker", &member.owner).await.unwrap();
    assert_eq!(said["collected"], json!(at_five.to_string()));
}

/// The sums are as they were, so only the root's seal tells the books that they lack two posts.
async fn old_books_learn_of_prices_that_came_and_went(stage: &Stage, dir: &Scratch) {
    let member = stage.enrol("steady").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.prove(0).await.unwrap();
    let each = stage.tally().await.unwrap()[&member.address];
    assert_eq!(stage.collect(&member, each).await.unwrap(), each);
    stage.market.kill();
    let [books, backup] = ["market", "old books"].map(|it| dir.path().join(it));
    assert!(Command::new("cp").arg("-r").args([&books, &backup]).status().unwrap().success());

    change_price(stage, 15).await;
    stage.market.kill();
    stage.prove(0).await.unwrap();
    // It cannot read that receipt.
    let nobody = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    restart_market(stage, &format!("--url http://{}", nobody.local_addr().unwrap()));
    await_price(stage, 5).await;

    stage.market.kill();
    fs::remove_dir_all(&books).unwrap();
    fs::rename(backup, books).unwrap();
    stage.market.restart().unwrap();
    assert_eq!(stage.collect(&member, each + each).await.unwrap(), each * U256::from(3));
}

#[tokio::test]
async fn old_books_learn_of_a_price_under_which_nothing_was_posted() {
    let dir = Scratch::new();
    old_books_learn_of_prices_that_came_and_went(&without_judges(&dir).await, &dir).await;
}

#[tokio::test]
async fn so_they_do_under_a_contract_of_the_first_version() {
    let (dir, old) = (Scratch::new(), Scratch::new());
    let stage = crate::posts::of_the_first_version(&dir, &old).await;
    stage.judges.iter().for_each(|(judge, _)| judge.kill());
    old_books_learn_of_prices_that_came_and_went(&stage, &dir).await;
}
