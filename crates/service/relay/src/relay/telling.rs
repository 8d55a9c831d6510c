//! What the relay tells of itself: each accepted batch, and how it stands.

use std::time::{Duration, SystemTime};

use alloy_primitives::{B256, TxHash, U256};
use alloy_rpc_types_eth::{BlockId, Log};
use serde::Serialize;
use shardproof_protocol::api::SpanRange;
use tokio::time::{Instant, timeout};

use super::Relay;
use crate::chain::Block;
use crate::contract::Contract;

/// No post waits longer for a call that only informs.
const WITHIN: Duration = Duration::from_secs(2);
const STANDING_EVERY: Duration = Duration::from_secs(2);
const BALANCE_EVERY: Duration = Duration::from_secs(30);
/// Hosted nodes search few blocks in one call.
const MOST_BLOCKS: u64 = 500;

/// A batch that is in the contract, with all its confirmations.
#[derive(Debug, Serialize)]
pub struct Accepted {
    /// The service's number.
    pub batch: u64,
    /// The contract's number. A registry has none, so the relay counts for it.
    pub position: u64,
    /// The hash of its public inputs.
    pub statement: B256,
    /// If it is a span, those that it covers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batches: Option<SpanRange>,
    /// The one that brought it, if that was mined while this relay ran and the node has its event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction: Option<TxHash>,
    /// That transaction's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<u64>,
}

pub(super) fn ether(wei: U256) -> f64 {
    f64::from(wei) / 1e18
}

impl<C: Contract> Relay<'_, C> {
    /// The contract's events in the blocks that may have batches which are not reported.
    pub(super) async fn new_events(&self, confirmed: Block) -> Vec<Log> {
        let Some(first) = self.unsearched.filter(|it| *it <= confirmed.height) else {
            return Vec::new();
        };
        let blocks = first.max(confirmed.height.saturating_sub(MOST_BLOCKS - 1))..=confirmed.height;
        let events = timeout(WITHIN, self.chain.events(blocks)).await;
        events.ok().and_then(Result::ok).unwrap_or_default()
    }

    pub(super) async fn accepted(
        &self,
        (batch, position, statement): (u64, u64, B256),
        events: &[Log],
    ) -> Accepted {
        let event = events.iter().find(|it| C::announces(it.topics(), position, statement));
        let (transaction, block) =
            event.map_or((None, None), |it| (it.transaction_hash, it.block_number));
        let mut batches = None;
        if self.config.spans
            && let Ok(Ok(job)) = timeout(WITHIN, self.client.status(batch)).await
        {
            batches = job.batches;
        }
        Accepted { batch, position, statement, batches, transaction, block }
    }

    /// Brings `--metrics` up to date.
    pub(super) async fn tell_standing(&mut self, is_stopped: bool) {
        let Some(metrics) = &self.metrics else { return };
        let standing = &mut self.standing;
        if standing.told.is_some_and(|it| it.elapsed() < STANDING_EVERY) {
            return;
        }
        let unposted = self.queue.since(self.mined).next().map(|it| it.number);
        let lag = async {
            let published = self.client.jobs(None, 1).await?.next_batch;
            let Some(first) = unposted else { return anyhow::Ok((0, None)) };
            // It may have been deleted since it was queued.
            let job = self.client.status(first).await.ok();
            let since =
                job.map(|it| SystemTime::UNIX_EPOCH + Duration::from_millis(it.acknowledged_at));
            Ok((published.saturating_sub(first), since.or(standing.oldest)))
        };
        let lag = timeout(WITHIN, lag).await.ok().and_then(Result::ok);
        standing.has_service = lag.is_some();
        // Before the chain is read, every proof seems to be missing there.
        if let Some(lag) = lag.filter(|_| self.has_read_chain) {
            (standing.unposted, standing.oldest) = lag;
        }
        let is_fresh =
            |(mined, at): (u64, Instant)| mined == self.mined && at.elapsed() < BALANCE_EVERY;
        if self.has_read_chain
            && !self.balance_read.is_some_and(is_fresh)
            && let Ok(Ok(wei)) = timeout(WITHIN, self.chain.balance(BlockId::latest())).await
        {
            standing.balance = Some(ether(wei));
            self.balance_read = Some((self.mined, Instant::now()));
        }
        standing.is_stopped = is_stopped || !self.has_read_chain;
        (standing.next, standing.nodes) = (self.next_number, self.chain.nodes.are_up());
        standing.told = Some(std::time::Instant::now());
        metrics.send_replace(standing.clone());
    }
}
