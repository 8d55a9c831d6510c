//! How a command that starts processes is stopped.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` until it ends, or gives `None` on SIGINT or SIGTERM. Its processes die with it.
pub fn until_stopped<T>(work: impl Future<Output = T>) -> Result<Option<T>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            result = work => Ok(Some(result)),
        }
    })
}
