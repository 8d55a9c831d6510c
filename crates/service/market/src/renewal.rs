//! A worker's ticket that renews itself. The worker reads the file for each connection.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardproof_protocol::{Address, Ticket};
use shardproof_system::files::{self, PUBLIC};

use crate::{MarketClient, duty, unix_seconds};

const RETRY: Duration = Duration::from_secs(2);
/// So soon a worker whose ticket was revoked is back, once the contract admits it again.
const RENEW_EVERY: Duration = Duration::from_secs(60);

/// Keeps a fresh ticket in `file` for as long as the process lives. Returns once that holds a ticket
/// of this worker, which an earlier life may have left.
pub fn keep_ticket(market: MarketClient, worker: Address, file: PathBuf) -> Result<()> {
    let held = std::fs::read(&file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let is_held = held.is_some_and(|ticket: Ticket| ticket.worker == worker);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (tell, first) = mpsc::sync_channel(1);
    std::thread::Builder::new().name("ticket".into()).spawn(move || {
        runtime.block_on(duty::repeat("ticket", RETRY, async || {
            let left = renew(&market, worker, &file).await?;
            let _ = tell.try_send(());
            tokio::time::sleep((left / 4).min(RENEW_EVERY).saturating_sub(RETRY)).await;
            Ok(())
        }))
    })?;
    if is_held { Ok(()) } else { Ok(first.recv()?) }
}

/// Returns how long the new ticket lasts.
async fn renew(market: &MarketClient, worker: Address, file: &Path) -> Result<Duration> {
    let ticket = market.ticket(worker).await?;
    ensure!(ticket.worker == worker, "the market gave another worker's ticket");
    files::write(file, serde_json::to_vec(&ticket)?, PUBLIC)
        .with_context(|| format!("cannot write {}", file.display()))?;
    Ok(Duration::from_secs(ticket.expires.saturating_sub(unix_seconds())))
}
