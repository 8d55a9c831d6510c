//! What is left to do once a run is over: its receipt.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_protocol::{
    Address, Id, SignedReceipt,
    api::{Credit, Receipt, ReceiptLine, WorkerReceipt},
};

use super::{Outcome, Workshop};
use crate::{
    keys,
    proving::{
        entry::Work,
        worklog::{Line, Worklog},
    },
    records::{FeedHead, Journal, Stored},
};

pub struct Account {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// Those who passed the run's audit.
    pub audited: BTreeSet<Address>,
    pub history: Id,
    pub head: FeedHead,
    /// The last receipt, which gives its digest if the head's record was lost.
    pub last: Option<Stored>,
}

impl Account {
    /// It needs only the journal and the verdicts, so any later leader can draw it up as well.
    pub(super) async fn run(&self, shop: &Workshop) -> anyhow::Result<Outcome> {
        let (record, log) =
            (&self.journal.record, Worklog::load(&self.journal, &shop.blobs).await?);
        let mut lines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for Line { work: Work { worker, chunk, barrier, credit, .. }, is_unvouched, .. } in
            log.lines()
        {
            let credit = match credit {
                _ if self.liars.contains(&worker) => Credit::Forfeited,
                _ if is_unvouched && !self.audited.contains(&worker) => Credit::Unchecked,
                credit => credit,
            };
            lines.entry(worker).or_default().push(ReceiptLine { chunk, barrier, credit });
        }
        let previous = match (self.head.last, &self.last) {
            (None, Some(last)) => {
                last.salvage::<SignedReceipt>(&shop.blobs).await?.map(|last| last.digest)
            }
            (digest, _) => digest,
        };
        let receipt = Receipt {
            number: self.head.count,
            previous,
            history: self.history,
            tenant: record.tenant.clone(),
            batch: record.batch,
            run: self.run,
            proved: record.proved == Some(true),
            chunk_rows: (record.outline.witnesses as u64) << record.outline.log_chunk,
            steps: record.plan().barriers().iter().map(|barrier| barrier.name.into()).collect(),
            workers: lines
                .into_iter()
                .map(|(worker, lines)| WorkerReceipt { worker, lines })
                .collect(),
        };
        let signed = SignedReceipt::sign(&shop.identity, receipt);
        let receipt = Stored::save(&shop.blobs, keys::RECEIPTS, &signed).await?;
        Ok(Outcome::Accounted { receipt, digest: signed.digest })
    }
}
