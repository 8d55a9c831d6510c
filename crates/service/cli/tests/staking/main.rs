//! `contracts/Market.sol`, `market`, `judge` and `stake` on anvil.

mod bad_nodes;
mod contract;
mod faults;
mod many_keys;
#[path = "../common/node.rs"]
mod node;
mod owners;
mod pay;
mod posts;
mod prices;
mod restores;

use std::path::{Path, PathBuf};

use serde_json::Value;
use shardproof_lab::scratch::Scratch;
use shardproof_lab::staking::{Stage, within};
use tokio::process::Command;

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

async fn stage(dir: &Scratch, terms: &[&str]) -> Stage {
    let binary = Path::new(env!("CARGO_BIN_EXE_shardproof"));
    Stage::set(binary, dir.path(), &repository(), terms).await.unwrap()
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: anyhow::Result<T>, reason: &str) {
    let error = format!("{:#}", outcome.expect_err(reason));
    assert!(error.contains(reason), "{error}");
}

/// The demo checks each of its steps itself.
#[tokio::test]
async fn only_the_liar_loses_its_stake_and_the_honest_collect_what_tally_says() {
    let mut demo = Command::new(env!("CARGO_BIN_EXE_shardproof-lab"));
    demo.args(["demo-market", "--json"]).current_dir(repository()).kill_on_drop(true);
    let output = within(async { Ok(demo.output().await?) }).await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    let withdrawn = summary["withdrawn"].as_array().unwrap();
    assert!(withdrawn.len() == 4 && !withdrawn.contains(&summary["slashed"]), "{summary}");
}
