//! What the lab waits for and checks through the operator's side of the API.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardproof_client::Client;
use shardproof_local::ready::{PATIENCE, POLL};
use shardproof_protocol::api::VerdictSummary;
use shardproof_protocol::{Evidence, Verdict};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use shardproof_local::ready::{await_workers, is_ready};

/// Longer than the time between a worker's heartbeats.
const QUIET: Duration = Duration::from_millis(700);

/// Waits until no worker has had work in hand, or gained a key, for a while. The figures that
/// workers report about themselves are then up to date as well.
pub async fn await_quiet(operator: &Client) -> Result<()> {
    let (start, mut since, mut keys) = (Instant::now(), Instant::now(), 0);
    while since.elapsed() < QUIET {
        ensure!(start.elapsed() < PATIENCE, "the workers never fell idle");
        sleep(POLL).await;
        let workers: Vec<_> = operator.workers().await?.into_iter().filter(is_ready).collect();
        let held: u64 = workers.iter().map(|worker| u64::from(worker.cached_keys)).sum();
        if held != keys || workers.iter().any(|worker| worker.outstanding > 0) {
            (since, keys) = (Instant::now(), held);
        }
    }
    Ok(())
}

/// Fetches the verdict's evidence and replays it here, with no trust in the coordinator.
pub async fn check_evidence(operator: &Client, verdict: &VerdictSummary) -> Result<()> {
    let bundle = operator.evidence(verdict.evidence).await?;
    let replayed = spawn_blocking(move || anyhow::Ok(Evidence::from_bytes(&bundle)?.verify()?));
    let replayed = replayed
        .await?
        .with_context(|| format!("the evidence against {} is invalid", verdict.worker))?;
    check_names(&replayed, verdict)
}

/// Whether the lie that was replayed is the one that the verdict names.
pub fn check_names(replayed: &Verdict, verdict: &VerdictSummary) -> Result<()> {
    let job = replayed.job();
    ensure!(
        (replayed.worker(), &job.tenant, job.batch, replayed.chunk())
            == (verdict.worker, &verdict.tenant, verdict.batch, verdict.chunk),
        "the evidence against {} shows another lie than its verdict names",
        verdict.worker
    );
    Ok(())
}
