//! Following and steering a tenant's batches.

use shardproof_protocol::api::{JobList, JobStatus, ProofPage, PublishedProof, Timeline};

use crate::{Client, Error};

/// How long the service is asked to hold a call while nothing happens.
pub(crate) const POLL_MS: u64 = 20_000;

impl Client {
    /// Where a batch stands now.
    pub async fn status(&self, batch: u64) -> Result<JobStatus, Error> {
        self.transport.get(&format!("/v1/batches/{batch}")).await
    }

    /// Waits until the batch is published, failed or skipped.
    pub async fn wait(&self, batch: u64) -> Result<JobStatus, Error> {
        let path = format!("/v1/batches/{batch}?wait_ms={POLL_MS}");
        loop {
            let status: JobStatus = self.transport.get(&path).await?;
            if status.state.is_settled() {
                return Ok(status);
            }
        }
    }

    /// The batch's proof, if it is published.
    pub async fn proof(&self, batch: u64) -> Result<PublishedProof, Error> {
        self.transport.get(&format!("/v1/batches/{batch}/proof")).await
    }

    /// The published proofs from batch `from` on, in order. Waits until there is something new.
    pub async fn proofs(&self, from: u64) -> Result<ProofPage, Error> {
        let path = format!("/v1/proofs?from={from}&wait_ms={POLL_MS}");
        loop {
            let page: ProofPage = self.transport.get(&path).await?;
            if page.next > from {
                return Ok(page);
            }
        }
    }

    /// Jobs from batch `from` on, or else the recent ones.
    pub async fn jobs(&self, from: Option<u64>, limit: usize) -> Result<JobList, Error> {
        let from = from.map(|from| format!("&from={from}")).unwrap_or_default();
        self.transport.get(&format!("/v1/batches?limit={limit}{from}")).await
    }

    /// Who worked on the batch's latest run, and when.
    pub async fn timeline(&self, batch: u64) -> Result<Timeline, Error> {
        self.transport.get(&format!("/v1/batches/{batch}/timeline")).await
    }

    /// Stops proving the batch. It counts as failed, and holds later batches.
    pub async fn cancel(&self, batch: u64) -> Result<JobStatus, Error> {
        self.transport.post(&format!("/v1/batches/{batch}/cancel"), &()).await
    }

    /// Starts a new run of a failed batch, with the witness that it has.
    pub async fn retry(&self, batch: u64) -> Result<JobStatus, Error> {
        self.transport.post(&format!("/v1/batches/{batch}/retry"), &()).await
    }

    /// Gives the batch up for good, so that later ones can be published.
    pub async fn skip(&self, batch: u64) -> Result<JobStatus, Error> {
        self.transport.post(&format!("/v1/batches/{batch}/skip"), &()).await
    }
}
