//! What is left to do once a run is over: its receipt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join_all;
use shardproof_accountable::{self as accountable, Line, Part};
use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, Identity, SignedReceipt,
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

/// Work that drafts one receipt: all but its place in the feed, and what convicts forfeit.
pub struct Account {
    pub run: Id,
    pub journal: Journal,
    /// The same with its bodies, if the leader still has them.
    pub in_memory: Option<accountable::Journal>,
    /// What the run's audit found.
    pub clearance: Clearance,
}

impl Account {
    /// It needs only the journal and its audit, so any later leader can draw it up as well.
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Done, Setback> {
        let record = &self.journal.record;
        let journal = match &self.in_memory {
            Some(journal) => journal.clone(),
            None => self.journal.load(&shop.blobs).await?,
        };
        let mut lines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for line @ Line { worker, chunk, barrier, part, .. } in journal.lines(record.is_proved()) {
            let credit = match part {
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
        Ok(Done::Drafted(Box::new(Receipt {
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
            ..Receipt::default()
        })))
    }
}

/// Work that gives drafts their places at the end of the feed, and signs and stores them.
#[derive(Clone)]
pub struct Sign {
    pub drafts: Vec<Receipt>,
    pub liars: BTreeSet<Address>,
    pub history: Id,
    pub head: FeedHead,
    /// The last receipt, which gives its digest if the head's record was lost.
    pub last: Option<Stored>,
    pub instruments: Option<Arc<dyn Instruments>>,
}

/// A receipt that is ready to be committed.
pub struct Issued {
    pub run: Id,
    pub receipt: Stored,
    pub digest: Digest,
}

impl Sign {
    pub(super) async fn run(&self, shop: &Workshop) -> Result<Done, Setback> {
        let mut work = self.clone();
        if let (None, Some(last)) = (self.head.last, &self.last) {
            let last = last.salvage::<ReceiptRecord>(&shop.blobs).await?;
            work.head.last = last.map(|last| SignedReceipt::from(last).digest);
        }
        let save = async |signed: SignedReceipt| {
            let (run, digest, record) =
                (signed.receipt.run, signed.digest, ReceiptRecord::from(signed));
            let receipt = Stored::save(&shop.blobs, keys::RECEIPTS, &record).await;
            receipt.map(|receipt| Issued { run, receipt, digest })
        };
        let identity = shop.identity.clone();
        let signed = shop.compute(move || work.chain(&identity)).await?;
        let saves = Vec::from_iter(signed.into_iter().map(save));
        Ok(Done::Signed(try_join_all(saves).await?))
    }

    fn chain(self, identity: &Identity) -> Vec<SignedReceipt> {
        let mut previous = self.head.last;
        let sign = |(draft, number)| {
            let mut receipt = Receipt { number, previous, history: self.history, ..draft };
            let convicts = receipt.workers.iter_mut().filter(|it| self.liars.contains(&it.worker));
            convicts.flat_map(|it| &mut it.lines).for_each(|line| line.credit = Credit::Forfeited);
            self.instruments.iter().for_each(|instruments| instruments.amend(&mut receipt));
            let signed = SignedReceipt::sign(identity, receipt);
            previous = Some(signed.digest);
            signed
        };
        self.drafts.into_iter().zip(self.head.count..).map(sign).collect()
    }
}
