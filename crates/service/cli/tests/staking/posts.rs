//! Pay in the contract, and contracts that keep only its roots.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use serde_json::json;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Stage, until};
use shardproof_market::MarketClient;

use crate::faults::let_lie;
use crate::pay::{expect_pay, without_judges};
use crate::repository;

#[tokio::test]
async fn an_owner_collects_though_the_market_is_gone() {
    let dir = Scratch::new();
    let stage = without_judges(&dir).await;
    let member = stage.enrol("worker").await.unwrap();
    let _worker = stage.start(&member, None).unwrap();
    stage.prove(0).await.unwrap();
    let earned = stage.tally().await.unwrap()[&member.address];
    let counter = MarketClient::new(&stage.market_url.parse().unwrap()).unwrap();
    let is_posted = async || Ok(counter.pay(member.address).await?.posted == earned);
    until("it is posted", is_posted).await.unwrap();
    stage.market.kill();
    let status = stage.run("stake status --dir worker", &member.owner).await.unwrap();
    assert_eq!((&status["earned"], &status["due"]), (&json!(null), &json!(earned.to_string())));
    let said = stage.run("stake collect --dir worker", &member.owner).await.unwrap();
    assert_eq!(said["collected"], json!(earned.to_string()));
}

/// `old` is for the contract's sources.
pub async fn of_the_first_version(dir: &Scratch, old: &Scratch) -> Stage {
    let mut untar = Command::new("tar");
    untar.arg("-xf").arg(repository().join("tests/stored/market-1.tar.gz")).current_dir(old.path());
    assert!(untar.status().unwrap().success());
    symlink(repository().join("node_modules"), old.path().join("node_modules")).unwrap();
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    let stage = Stage::set(binary, dir.path(), old.path(), &[]).await.unwrap();
    assert!(stage.contract.terms().await.unwrap().is_first_version);
    stage
}

#[tokio::test]
async fn a_contract_of_the_first_version_still_slashes_pays_and_rebuilds_books() {
    let (dir, old) = (Scratch::new(), Scratch::new());
    let stage = of_the_first_version(&dir, &old).await;
    let liar = stage.enrol("liar").await.unwrap();
    let _liar = let_lie(&stage, &dir, &liar).await;
    stage.await_slashing(&liar).await.unwrap();
    let (counter, lost) =
        (MarketClient::new(&stage.market_url.parse().unwrap()).unwrap(), Default::default());
    let counted = counter.counted(liar.address, &[lost]).await.unwrap();
    assert_eq!(counted, [(lost, Some(0))].into(), "its unchecked answers give no claim");
    expect_pay(&stage).await;

    stage.market.kill();
    fs::remove_dir_all(dir.path().join("market")).unwrap();
    fs::remove_dir_all(dir.path().join("worker")).unwrap();
    stage.market.restart().unwrap();
    expect_pay(&stage).await;
}
