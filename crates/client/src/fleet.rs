//! What operators and markets read.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{NumberedReceipt, Overview, VerdictSummary, WorkerStatus};

use crate::{Client, Error};

impl Client {
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>, Error> {
        self.transport.get("/v1/workers").await
    }

    pub async fn overview(&self) -> Result<Overview, Error> {
        self.transport.get("/v1/overview").await
    }

    /// Every verdict from number `from` on.
    pub async fn verdicts(&self, from: u64) -> Result<Vec<VerdictSummary>, Error> {
        self.feed("/v1/verdicts", from, |verdict: &VerdictSummary| verdict.number).await
    }

    /// Every receipt from number `from` on.
    pub async fn receipts(&self, from: u64) -> Result<Vec<NumberedReceipt>, Error> {
        self.feed("/v1/receipts", from, |receipt: &NumberedReceipt| receipt.number).await
    }

    /// The verdicts from number `from` on, as CSV.
    pub async fn verdicts_csv(&self, from: u64) -> Result<Bytes, Error> {
        self.transport.get_bytes(&format!("/v1/verdicts.csv?from={from}")).await
    }

    /// The lines of the receipts from number `from` on, as CSV.
    pub async fn receipts_csv(&self, from: u64) -> Result<Bytes, Error> {
        self.transport.get_bytes(&format!("/v1/receipts.csv?from={from}")).await
    }

    /// The bundle that a verdict names, checked against that name.
    pub async fn evidence(&self, digest: Digest) -> Result<Bytes, Error> {
        self.named_bytes(&format!("/v1/evidence/{digest}"), digest).await
    }

    pub(crate) async fn named_bytes(&self, path: &str, digest: Digest) -> Result<Bytes, Error> {
        let bytes = self.transport.get_bytes(path).await?;
        if Digest::of(&bytes) != digest {
            return Err(Error::Protocol(format!("{path} does not have the hash {digest}")));
        }
        Ok(bytes)
    }

    async fn feed<T: DeserializeOwned>(
        &self,
        path: &str,
        mut from: u64,
        number: impl Fn(&T) -> u64,
    ) -> Result<Vec<T>, Error> {
        let mut all = Vec::new();
        loop {
            let page: Vec<T> = self.transport.get(&format!("{path}?from={from}")).await?;
            let Some(last) = page.last() else { return Ok(all) };
            from = number(last) + 1;
            all.extend(page);
        }
    }
}
