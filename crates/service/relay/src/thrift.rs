//! Waiting for cheap gas.
//!
//! The deadline counts from when the service acknowledged the batch, so no restart of the relay puts it off.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use shardproof_client::Client;
use tokio::time::timeout;

const STATUS_WITHIN: Duration = Duration::from_secs(10);

/// When a post is put off.
#[derive(Clone, Copy)]
pub struct CheapGas {
    /// Nothing waits while the base fee is at most this, in wei.
    pub base_fee: u128,
    /// Nor does a batch that was acknowledged so long ago.
    pub max_wait: Duration,
}

/// The batches that wait, and when each was acknowledged.
#[derive(Default)]
pub(crate) struct Thrift(BTreeMap<u64, SystemTime>);

impl Thrift {
    /// How long a post of these batches should wait at most. It does not wait if the service cannot
    /// say how old one of them is, since that may be due.
    pub(crate) async fn holds(
        &mut self,
        client: &Client,
        rule: CheapGas,
        batches: &[u64],
        base_fee: u128,
    ) -> Option<Duration> {
        if base_fee <= rule.base_fee {
            return None;
        }
        self.0.retain(|batch, _| batches.contains(batch));
        let new = Vec::from_iter(batches.iter().filter(|batch| !self.0.contains_key(batch)));
        for &&batch in &new {
            let Ok(Ok(status)) = timeout(STATUS_WITHIN, client.status(batch)).await else {
                return None;
            };
            let acknowledged =
                SystemTime::UNIX_EPOCH + Duration::from_millis(status.acknowledged_at);
            // The service's clock may be ahead.
            self.0.insert(batch, acknowledged.min(SystemTime::now()));
        }
        let waited = self.0.values().min()?.elapsed().unwrap_or_default();
        let left = rule.max_wait.checked_sub(waited).filter(|it| !it.is_zero())?;
        for batch in new {
            tracing::info!(base_fee, "{} {batch} waits for cheaper gas", client.noun());
        }
        Some(left)
    }
}
