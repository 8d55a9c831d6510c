//! A tenant's calls on batches that it has submitted.

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobList, JobState, JobStatus, PublishedProof, Waiting,
};
use shardproof_store::Sealed;

use super::{Job, Leader, Result, earlier::searching};
use crate::{
    ledger::{Ledger, status_of},
    records::{JobRecord, Lookup, ProofRecord, Statement, key},
};

fn statement_of(job: &JobStatus) -> Option<Statement> {
    Some(Statement { circuit: job.circuit?, witnesses: job.witnesses?, digest: job.statement? })
}

impl Leader {
    async fn show_jobs<T: Send + 'static>(
        &self,
        tenant: &str,
        call: impl FnOnce(&Ledger, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let jobs = self.read(tenant, call).await?;
        self.marked(Sealed::await_mark_if_possible).await.and(Ok(jobs))
    }

    async fn shelved_job(&self, tenant: &str, batch: u64) -> Result<Job> {
        let job: JobRecord = self.shelved(key::job(tenant, batch)).await?;
        Ok((status_of(tenant, batch, &job, u64::MAX), job.proof().cloned()))
    }

    pub(super) async fn found(&self, tenant: &str, job: Lookup<Job>) -> Result<Job> {
        match job {
            Lookup::Here(found) => Ok(found),
            Lookup::Archived(batch) => self.shelved_job(tenant, batch).await,
        }
    }

    /// Where a batch stands, archived or not.
    pub async fn job(&self, tenant: &str, batch: u64) -> Result<JobStatus> {
        Ok(self.found(tenant, self.show_jobs(tenant, move |l, t| l.job(t, batch)).await?).await?.0)
    }

    /// Jobs from batch `from` on, or else the unpublished ones and the latest before them.
    pub async fn jobs(&self, tenant: &str, from: Option<u64>, limit: usize) -> Result<JobList> {
        let list = move |l: &Ledger, t: &str| Ok((l.next_batch(t), l.jobs(t, from, limit)));
        let (next_batch, jobs) = self.show_jobs(tenant, list).await?;
        let jobs = stream::iter(jobs).map(|job| async move {
            match job {
                Lookup::Here(status) => Ok(status),
                Lookup::Archived(batch) => {
                    self.shelved_job(tenant, batch).await.map(|(status, _)| status)
                }
            }
        });
        Ok(JobList { next_batch, jobs: jobs.buffered(16).try_collect().await? })
    }

    /// A published proof, verified again.
    pub async fn proof(&self, tenant: &str, batch: u64) -> Result<PublishedProof> {
        let job = self.show_jobs(tenant, move |ledger, tenant| ledger.job(tenant, batch)).await?;
        let (status, proof) = self.found(tenant, job).await?;
        if let (Some(proof), Some(statement)) = (proof, statement_of(&status)) {
            let ProofRecord { public, proof } =
                self.published(tenant, batch, statement, &proof).await?.into_record();
            let Statement { circuit, witnesses, .. } = statement;
            return Ok(PublishedProof { batch, circuit, witnesses, public, proof });
        }
        let (code, why) = match (status.state, status.failure, status.waiting) {
            (JobState::Skipped, ..) => (ErrorCode::Conflict, "was skipped".into()),
            (_, Some(failure), _) => (ErrorCode::Conflict, format!("failed: {}", failure.reason)),
            (.., Some(Waiting::Batch { batch })) => {
                (ErrorCode::NotPublished, format!("waits for batch {batch}"))
            }
            _ => (ErrorCode::NotPublished, "is not proved yet".into()),
        };
        Err(ApiError::new(code, format!("batch {batch} {why}")))
    }

    /// Fails a live job.
    pub async fn cancel(&self, tenant: &str, batch: u64) -> Result<JobStatus> {
        self.change(tenant, move |l, t| l.cancel(t, batch).and(Ok(batch))).await
    }

    /// Starts a failed job again, on the witness that it has.
    pub async fn retry(&self, tenant: &str, batch: u64) -> Result<JobStatus> {
        let retry = || async {
            let prior =
                self.prior(tenant, batch, statement_of(&self.job(tenant, batch).await?)).await?;
            self.change(tenant, move |l, t| l.retry(t, batch, &prior).and(Ok(batch))).await
        };
        searching(retry).await
    }

    /// Lets later batches be published without this one. That is final.
    pub async fn skip(&self, tenant: &str, batch: u64) -> Result<JobStatus> {
        self.change(tenant, move |l, t| l.skip(t, batch).and(Ok(batch))).await
    }
}
