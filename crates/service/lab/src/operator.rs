//! What the lab waits for and checks through the operator's side of the API.

use anyhow::{Context, Result, ensure};
use shardproof_client::Client;
use shardproof_protocol::api::VerdictSummary;
use shardproof_protocol::{Verdict, try_bundle};
use tokio::task::spawn_blocking;

pub use shardproof_local::ready::{await_workers, is_ready};

/// Fetches the verdict's evidence and replays it here, with no trust in the coordinator.
pub async fn check_evidence(operator: &Client, verdict: &VerdictSummary) -> Result<()> {
    let bundle = operator.evidence(verdict.evidence).await?;
    let replayed = spawn_blocking(move || anyhow::Ok(try_bundle(&bundle)??));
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
