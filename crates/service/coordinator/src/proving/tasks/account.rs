//! What is left to do once a run is over: its receipt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shardproof_accountable::{Line, Part};
use shardproof_protocol::{
    Address, Id, SignedReceipt,
    api::{Credit, Receipt, ReceiptLine, WorkerReceipt},
};

use super::{Clearance, Done};
use crate::{
    Workshop,
    host::Instruments,
    keys,
    records::{FeedHead, Journal, ReceiptRecord, Stored},
    setback::Setback,
};

/// Work that draws up one receipt.
pub struct Account {
    pub run: Id,
    pub journal: Journal,
    pub liars: BTreeSet<Address>,
    /// What the run's audit found.
    pub clearance: Clearance,
    pub history: Id,
    pub head: FeedHead,
    /// The last receipt, which gives its digest if the head's record was lost.
    pub last: Option<Stored>,
    pub instruments: Option<Arc<dyn Instruments>>,
}

impl Account {
    /// It needs only the journal and the verdicts, so any later leader can draw it up as well.
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Done, Setback> {
        let (record, journal) = (&self.journal.record, self.journal.load(&shop.blobs).await?);
        let mut lines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for line @ Line { worker, chunk, barrier, part, .. } in journal.lines(record.is_proved()) {
            let credit = match part {
                _ if self.liars.contains(&worker) => Credit::Forfeited,
                Part::Late => Credit::Late,
                _ if !self.clearance.covers(&line) => Credit::Unchecked,
                Part::Used => Credit::Used,
                Part::UsedHedge => Credit::UsedHedge,
                Part::Redone => Credit::Redone,
            };
            lines.entry(worker).or_default().push(ReceiptLine {
                chunk,
                barrier: barrier as u32,
                credit,
            });
        }
        let previous = match (self.head.last, &self.last) {
            (None, Some(last)) => {
                let last = last.salvage::<ReceiptRecord>(&shop.blobs).await?;
                last.map(|last| SignedReceipt::from(last).digest)
            }
            (digest, _) => digest,
        };
        let mut receipt = Receipt {
            number: self.head.count,
            previous,
            history: self.history,
            tenant: record.tenant.clone(),
            batch: record.batch,
            run: self.run,
            proved: record.is_proved(),
            chunk_rows: (record.outline.witnesses as u64) << record.outline.log_chunk,
            steps: record.plan().barriers().iter().map(|barrier| barrier.name.into()).collect(),
            costs: record.plan().usual_costs(),
            workers: lines
                .into_iter()
                .map(|(worker, lines)| WorkerReceipt { worker, lines })
                .collect(),
        };
        self.instruments.iter().for_each(|instruments| instruments.amend(&mut receipt));
        let signed = SignedReceipt::sign(&shop.identity, receipt);
        let (digest, record) = (signed.digest, ReceiptRecord::from(signed));
        let receipt = Stored::save(&shop.blobs, keys::RECEIPTS, &record).await?;
        Ok(Done::Accounted { receipt, digest })
    }
}
