//! Work that is repeated for ever, whatever is down.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

const WARN_EVERY: Duration = Duration::from_secs(60);

/// Pauses for `period` after each round. An error is logged when it is new, and then once a minute.
pub(crate) async fn repeat(
    name: &str,
    period: Duration,
    mut round: impl AsyncFnMut() -> Result<()>,
) -> Infallible {
    let mut warned: Option<(String, Instant)> = None;
    loop {
        match round().await.map_err(|error| format!("{error:#}")) {
            Ok(()) => warned = None,
            Err(text) => {
                if warned.as_ref().is_none_or(|(it, at)| *it != text || at.elapsed() > WARN_EVERY) {
                    tracing::warn!("{name}: trying again: {text}");
                    warned = Some((text, Instant::now()));
                }
            }
        }
        sleep(period).await;
    }
}

/// Does the work for every item, though some fail, and returns the first error.
pub(crate) async fn each<T>(
    items: impl IntoIterator<Item = T>,
    mut work: impl AsyncFnMut(T) -> Result<()>,
) -> Result<()> {
    let mut outcome = Ok(());
    for item in items {
        outcome = outcome.and(work(item).await);
    }
    outcome
}
