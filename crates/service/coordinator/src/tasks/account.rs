//! What drafting and signing receipts read and store.

use futures::future::try_join_all;
use shardproof_protocol::{Id, SignedReceipt};

use crate::{
    Resources, keys,
    proving::tasks::{Account, Done, Issued, Sign},
    records::{ReceiptRecord, Stored},
    storing::{StoredJournal, StoredValue},
    task_error::TaskError,
};

pub(super) async fn draft(task: &Account, resources: &Resources) -> Result<Done, TaskError> {
    let journal = match &task.in_memory {
        Some(journal) => journal.clone(),
        None => task.journal.load(&resources.blobs).await?,
    };
    let first = match &task.first {
        Some(first) => {
            Some(salvage(first, resources).await?.map(|it| it.receipt).unwrap_or_default())
        }
        None => None,
    };
    Ok(Done::Drafted(task.draft(resources.cell, &journal, first).into()))
}

async fn salvage(
    receipt: &Stored,
    resources: &Resources,
) -> Result<Option<SignedReceipt>, TaskError> {
    Ok(receipt.salvage::<ReceiptRecord>(&resources.blobs).await?.map(Into::into))
}

pub(super) async fn sign(task: &Sign, resources: &Resources) -> Result<Done, TaskError> {
    let mut work = task.clone();
    if let (None, Some(last)) = (task.head.last, &task.last) {
        work.head.last = salvage(last, resources).await?.map(|it| it.digest);
    }
    let save = async |(run, signed): (Id, SignedReceipt)| {
        let (digest, record) = (signed.digest, ReceiptRecord::from(signed));
        let receipt = Stored::save(&resources.blobs, keys::RECEIPTS, &record).await;
        receipt.map(|receipt| Issued { run, receipt, digest })
    };
    let identity = resources.identity.clone();
    let signed = resources.compute(move || work.chain(&identity)).await?;
    let saves = Vec::from_iter(signed.into_iter().map(save));
    Ok(Done::Signed(try_join_all(saves).await?))
}
