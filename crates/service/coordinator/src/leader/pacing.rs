//! While the bucket is strained, it takes a batch only shortly before that can be proved.

use std::convert::Infallible;
use std::time::Duration;

use shardproof_protocol::api::{ApiError, ErrorCode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Leader, Result};
use crate::driver::Driver;

/// Neither a proxy nor a client gives a call up so soon.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// Between two looks, for each batch that must go first.
const PAUSE: Duration = Duration::from_millis(200);
/// Of each tenant. Its later batches are refused at once.
const MOST_WAITING: u64 = 16;

impl Leader {
    /// Whether marks have lately taken too long.
    pub async fn is_bucket_strained(&self) -> bool {
        self.peek(|it| it.core.fleet(|fleet| fleet.scheduler.is_strained())).await == Ok(true)
    }

    /// Keeps up to date whether workers should get no keys from the bucket.
    pub(crate) async fn follow_strain(&self, spares_bucket: watch::Sender<bool>) -> Infallible {
        loop {
            let now = self.peek(|it| it.core.fleet(|fleet| fleet.scheduler.spares_bucket())).await;
            spares_bucket.send_replace(now == Ok(true));
            sleep(PAUSE).await;
        }
    }

    /// Comes before a tenant's batch is opened, while its call holds nothing that others need.
    pub async fn await_bucket(&self, tenant: &str, batch: u64) -> Result<()> {
        let began = Instant::now();
        loop {
            let tenant = tenant.to_owned();
            let excess = move |Driver { core, .. }: &mut Driver| {
                let allowed = core.fleet(|fleet| fleet.scheduler.uploads_ahead(&tenant))?;
                core.ledger(|ledger| ledger.unbegun_before(&tenant, batch)).checked_sub(allowed)
            };
            let Some(excess) = self.peek(excess).await? else { return Ok(()) };
            let pause = PAUSE * MOST_WAITING.min(excess + 1) as u32;
            if excess >= MOST_WAITING || began.elapsed() >= LONGEST_WAIT {
                let message = format!("the blob store is busy, so batch {batch} must wait");
                let refusal = ApiError::new(ErrorCode::QueueFull, message);
                return Err(refusal.retry_after(pause.as_millis() as u64));
            }
            sleep(pause).await;
        }
    }
}
