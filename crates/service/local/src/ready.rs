//! Waiting for workers to join.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use shardproof_client::Client;
use shardproof_protocol::api::{WorkerState, WorkerStatus};
use tokio::time::sleep;

/// How often a wait looks again.
pub const POLL: Duration = Duration::from_millis(100);
/// How long a wait lasts at most.
pub const PATIENCE: Duration = Duration::from_secs(300);

/// Whether the worker can be given requests now.
pub fn is_ready(worker: &WorkerStatus) -> bool {
    worker.connected && worker.state == WorkerState::Ready
}

/// Waits until so many are ready.
pub async fn await_workers(operator: &Client, wanted: usize) -> Result<()> {
    let start = Instant::now();
    loop {
        let ready = operator.workers().await?.into_iter().filter(is_ready).count();
        if ready >= wanted {
            return Ok(());
        }
        ensure!(
            start.elapsed() < PATIENCE,
            "only {ready} of {wanted} workers joined; see their logs"
        );
        sleep(POLL).await;
    }
}
