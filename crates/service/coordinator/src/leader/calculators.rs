//! Storing a circuit's calculator, and reading it back.

use bytes::Bytes;
use futures::future::try_join_all;
use shardproof_digest::Digest;

use super::{Leader, Marked, Result, only, unavailable};
use crate::{ledger::Ledger, records::CalculatorRecord};

impl Leader {
    /// That of a circuit which the tenant has registered.
    pub async fn calculator(&self, tenant: &str, circuit: Digest) -> Result<CalculatorRecord> {
        let found = self.read(tenant, move |l, t| l.calculator(t, circuit)).await;
        found.marked([only(CalculatorRecord::key(tenant, circuit))]).await.map(Marked::into_inner)
    }

    /// See [`Ledger::may_calculate`].
    pub async fn may_calculate(&self, tenant: &str, batch: u64) -> Result<()> {
        self.read(tenant, move |l, t| l.may_calculate(t, batch)).await.provisional()
    }

    /// A calculator's .wasm file. One copy is mended from the other.
    pub async fn calculator_file(&self, record: CalculatorRecord) -> Result<Bytes> {
        let read = self.resources.blobs.get_either(&record.blobs()[0], record.digest).await;
        read.map_err(|error| match error.needs_mending() {
            true => unavailable(anyhow::anyhow!("{error}; register the calculator again")),
            false => unavailable(error),
        })
    }

    /// Makes it durable. Storing the one that the circuit has already only mends its copies.
    pub async fn set_calculator(
        &self,
        tenant: &str,
        circuit: Digest,
        digest: Digest,
        wasm: Bytes,
    ) -> Result<CalculatorRecord> {
        let (blobs, bytes) = (&self.resources.blobs, wasm.len() as u64);
        if let Ok(known) = self.calculator(tenant, circuit).await
            && known.digest == digest
        {
            let copies = known.blobs();
            let mended = try_join_all(copies.iter().map(|key| blobs.ensure(key, wasm.clone())));
            mended.await.map_err(unavailable)?;
            return blobs.has_come_back(&copies[0]).await.map_err(unavailable).and(Ok(known));
        }
        let begin = move |l: &mut Ledger, t: &str| l.begin_calculator(t, bytes);
        let upload = self.change_then(tenant, begin, |_, _, id| Ok(id)).await.provisional()?;
        let record = CalculatorRecord { digest, bytes, upload };
        let copies = record.blobs();
        let stored = try_join_all(copies.iter().map(|key| blobs.put(key, wasm.clone())));
        stored.await.map_err(unavailable)?;
        let set = move |l: &mut Ledger, t: &str| l.set_calculator(t, circuit, record);
        self.apply(tenant, set).await.acknowledged().await.and(Ok(record))
    }
}
