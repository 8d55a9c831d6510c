//! Long polling.

use std::time::Duration;

use serde::Deserialize;
use shardproof_protocol::api::ApiError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

const MAX_WAIT_MS: u64 = 60_000;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// Hold the call for up to this long, at most a minute, while the answer is not final.
    wait_ms: Option<u64>,
}

impl Wait {
    pub fn is_asked(self) -> bool {
        self.wait_ms.is_some()
    }

    /// Reads again after each change, until the result is final or the time is up.
    pub async fn until<T, F>(
        self,
        mut changes: watch::Receiver<()>,
        read: impl Fn() -> F,
        is_final: impl Fn(&Result<T, ApiError>) -> bool,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>>,
    {
        let end =
            Instant::now() + Duration::from_millis(self.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
        loop {
            changes.mark_unchanged();
            let result = read().await;
            if is_final(&result) || Instant::now() >= end {
                return result;
            }
            // When the term is over, one more read says so.
            if !matches!(timeout_at(end, changes.changed()).await, Ok(Ok(()))) {
                return read().await;
            }
        }
    }
}
