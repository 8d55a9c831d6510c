//! Waiting for cheap gas.
//!
//! The deadline counts from when the service acknowledged the batch, so no restart of the relay puts it off.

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

/// The batch that waits, and when it was acknowledged.
#[derive(Default)]
pub(crate) struct Thrift(Option<(u64, SystemTime)>);

impl Thrift {
    /// Whether a post that starts with this batch should wait. It does not if the service cannot say
    /// how old the batch is, since it may be due.
    pub(crate) async fn holds(
        &mut self,
        client: &Client,
        rule: CheapGas,
        batch: u64,
        base_fee: u128,
    ) -> bool {
        if base_fee <= rule.base_fee {
            return false;
        }
        let is_early = |since: SystemTime| since.elapsed().unwrap_or_default() < rule.max_wait;
        if let Some((_, since)) = self.0.filter(|(known, _)| *known == batch) {
            return is_early(since);
        }
        let Ok(Ok(status)) = timeout(STATUS_WITHIN, client.status(batch)).await else {
            return false;
        };
        let acknowledged = SystemTime::UNIX_EPOCH + Duration::from_millis(status.acknowledged_at);
        // The service's clock may be ahead.
        let since = acknowledged.min(SystemTime::now());
        self.0 = Some((batch, since));
        if is_early(since) {
            tracing::info!(base_fee, "batch {batch} waits for cheaper gas");
        }
        is_early(since)
    }
}
