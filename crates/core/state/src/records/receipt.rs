//! A receipt as it is stored.

use serde::{Deserialize, Deserializer, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Id, Signature, SignedReceipt,
    api::{Receipt, WorkerReceipt},
};

/// The fields of a [`SignedReceipt`]. The first receipts in this format ended at the signature, and
/// receipts are kept for good, so later fields come after it.
#[derive(Serialize, Deserialize)]
pub struct ReceiptRecord {
    number: u64,
    previous: Option<Digest>,
    history: Id,
    tenant: String,
    batch: u64,
    run: Id,
    proved: bool,
    chunk_rows: u64,
    steps: Vec<String>,
    workers: Vec<WorkerReceipt>,
    digest: Digest,
    signer: Address,
    signature: Signature,
    #[serde(deserialize_with = "none_at_the_end")]
    costs: Vec<u64>,
    #[serde(deserialize_with = "none_at_the_end")]
    cell: u32,
    #[serde(deserialize_with = "none_at_the_end")]
    began: Option<u64>,
}

/// Reads a last field that earlier versions did not write.
pub(super) fn none_at_the_end<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl From<SignedReceipt> for ReceiptRecord {
    #[rustfmt::skip]
    fn from(SignedReceipt { receipt, digest, signer, signature }: SignedReceipt) -> Self {
        let Receipt { cell, number, previous, history, tenant, batch, run, began, proved, chunk_rows, steps, costs, workers } = receipt;
        Self { number, previous, history, tenant, batch, run, proved, chunk_rows, steps, workers, digest, signer, signature, costs, cell, began }
    }
}

impl From<ReceiptRecord> for SignedReceipt {
    #[rustfmt::skip]
    fn from(record: ReceiptRecord) -> Self {
        let ReceiptRecord { number, previous, history, tenant, batch, run, proved, chunk_rows, steps, workers, digest, signer, signature, costs, cell, began } = record;
        let receipt = Receipt { cell, number, previous, history, tenant, batch, run, began, proved, chunk_rows, steps, costs, workers };
        Self { receipt, digest, signer, signature }
    }
}
