//! What operators and markets read.

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{
    NumberedReceipt, Overview, ReceiptCursor, Revocation, VerdictSummary, WorkerStatus,
};

use crate::{Client, Error};

impl Client {
    /// Those who are connected, those who have lately gone, and every convict.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>, Error> {
        self.transport.get("/v1/workers").await
    }

    /// Returns once the revocation is durable.
    pub async fn revoke(&self, revocation: Revocation) -> Result<(), Error> {
        self.transport.post::<Revocation>("/v1/revocations", &revocation).await.map(drop)
    }

    /// The service's counts of jobs, workers and verdicts.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.transport.get("/v1/overview").await
    }

    /// Every verdict from number `from` on.
    pub async fn verdicts(&self, from: u64) -> Result<Vec<VerdictSummary>, Error> {
        let page =
            |from| async move { self.transport.get(&format!("/v1/verdicts?from={from}")).await };
        feed(from, page, |verdict: &VerdictSummary| verdict.number + 1).await
    }

    /// Every receipt from a number or a cursor on. They are of one history, or the error is `forked`.
    pub async fn receipts(
        &self,
        from: impl Into<ReceiptCursor>,
    ) -> Result<Vec<NumberedReceipt>, Error> {
        feed(from.into(), |cursor| self.receipt_page(cursor), NumberedReceipt::cursor).await
    }

    /// One page of the feed of receipts, from this place on.
    pub async fn receipt_page(&self, from: ReceiptCursor) -> Result<Vec<NumberedReceipt>, Error> {
        self.transport.get(&format!("/v1/receipts?{}", query(from))).await
    }

    /// The verdicts from number `from` on, as CSV.
    pub async fn verdicts_csv(&self, from: u64) -> Result<Bytes, Error> {
        self.transport.get_bytes(&format!("/v1/verdicts.csv?from={from}")).await
    }

    /// The lines of the receipts from number `from` on, as CSV.
    pub async fn receipts_csv(&self, from: impl Into<ReceiptCursor>) -> Result<Bytes, Error> {
        self.transport.get_bytes(&format!("/v1/receipts.csv?{}", query(from.into()))).await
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
}

fn query(ReceiptCursor { from, after }: ReceiptCursor) -> String {
    format!("from={from}{}", after.map(|digest| format!("&after={digest}")).unwrap_or_default())
}

async fn feed<Cursor, T, F: Future<Output = Result<Vec<T>, Error>>>(
    mut cursor: Cursor,
    page: impl Fn(Cursor) -> F,
    next: fn(&T) -> Cursor,
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    loop {
        let page = page(cursor).await?;
        let Some(last) = page.last() else { return Ok(all) };
        cursor = next(last);
        all.extend(page);
    }
}
