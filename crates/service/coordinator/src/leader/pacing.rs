//! Telling those who use the bucket that it is strained.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::Leader;

/// Between two looks.
const PAUSE: Duration = Duration::from_millis(200);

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
}
