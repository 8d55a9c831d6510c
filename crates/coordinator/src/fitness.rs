//! A leader that reaches the metadata store keeps its term, though it may reach nothing else.
//! So it watches itself, and makes way for a coordinator that is better connected.

use std::time::Duration;

use shardproof_store::{Blobs, Error};
use tokio::time::{sleep, timeout};

use crate::Leader;

/// Well beyond what a store under load, or with a frozen member, takes to answer.
const PATIENCE: Duration = Duration::from_secs(8);
const PERIOD: Duration = Duration::from_millis(500);

/// Returns once the blob store has answered a question.
pub async fn reach(blobs: &Blobs) {
    while !matches!(
        timeout(PATIENCE / 2, blobs.size("fitness")).await,
        Ok(Ok(_) | Err(Error::NotFound(_)))
    ) {
        sleep(PERIOD).await;
    }
}

/// Returns why this leader should step down.
pub async fn watch(leader: Leader) -> &'static str {
    loop {
        sleep(PERIOD).await;
        if timeout(PATIENCE, reach(&leader.shop.blobs)).await.is_err() {
            return "the blob store is out of reach";
        }
        // A term that never had workers stays, or an empty fleet would keep the leaders turning.
        if leader.call(|core| core.is_deserted(PATIENCE.as_micros() as u64)).await == Ok(true) {
            return "jobs are waiting, and every worker has fallen silent";
        }
    }
}
