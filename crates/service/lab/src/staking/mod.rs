//! A market on anvil, with real processes: the stage, the demo that plays on it, and a conspiracy.

mod chain;
mod conspiracy;
mod demo;
mod stage;

use std::time::Instant;

use anyhow::{Result, ensure};
use shardproof_local::ready::{PATIENCE, POLL};

pub use chain::{Chain, STAKE, WINDOW_SECONDS, wallet};
pub use conspiracy::{FalseCoordinator, frame};
pub use demo::{Summary, demo};
pub use stage::{Member, Stage};

/// Gives up on work that takes as long as [`until`] would wait.
pub async fn within<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(PATIENCE, work).await?
}

/// Waits until it has happened. An error counts as "not yet", since any process may be restarting.
pub async fn until(what: &str, happened: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    loop {
        let last = happened().await;
        if matches!(last, Ok(true)) {
            return Ok(());
        }
        ensure!(start.elapsed() < PATIENCE, "it never happened that {what}: {last:?}");
        tokio::time::sleep(POLL).await;
    }
}
