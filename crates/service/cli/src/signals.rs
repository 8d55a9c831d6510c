//! How a command that starts processes is stopped.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` until it ends, or gives `None` on SIGINT or SIGTERM. Its processes die with it.
pub fn until_stopped<T>(work: impl Future<Output = T>) -> Result<Option<T>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            biased;
            signal = stopped() => signal.map(|()| None),
            result = work => Ok(Some(result)),
        }
    })
}

/// Returns on SIGINT or SIGTERM.
pub async fn stopped() -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    Ok(())
}
