//! What a market's files show of the feeds. It may have dropped its oldest files, and a run that
//! those paid for must not pass for a lost one.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{Closed, Id, SignedReceipt};

/// The receipts that a market holds, those of abandoned histories too.
#[derive(Default)]
pub(crate) struct Chain {
    cells: BTreeMap<u32, Feed>,
}

/// Those of one cell.
#[derive(Default)]
pub(crate) struct Feed {
    /// By number, each one's digest and `previous`.
    links: BTreeMap<u64, BTreeMap<Digest, Option<Digest>>>,
    /// The numbers of stand-ins, with their digests.
    lost: BTreeMap<u64, Digest>,
    histories: BTreeSet<Id>,
}

impl Chain {
    pub(crate) fn add(&mut self, SignedReceipt { receipt, digest, .. }: &SignedReceipt) {
        let feed = self.cells.entry(receipt.cell).or_default();
        if receipt.is_stand_in() {
            feed.lost.insert(receipt.number, *digest);
        } else {
            feed.links.entry(receipt.number).or_default().insert(*digest, receipt.previous);
            feed.histories.insert(receipt.history);
        }
    }

    /// Whether it has a receipt with this number, and reaches back before the histories `since`.
    pub(crate) fn has(&self, cell: u32, number: u64, since: &BTreeSet<Id>) -> bool {
        self.cells.get(&cell).is_some_and(|feed| feed.has(number) && feed.predates(since))
    }

    /// Whether it has every receipt from number `first` to the end that `closed` names, and reaches
    /// back before the histories `since`. Notes of earlier versions need not tell the `cell`.
    pub(crate) fn covers(
        &self,
        cell: Option<u32>,
        first: u64,
        closed: &Closed,
        since: &BTreeSet<Id>,
    ) -> bool {
        let own = self.cells.iter().filter(|it| cell.is_none_or(|cell| cell == *it.0));
        let mut feeds = own.map(|it| it.1);
        match closed.last {
            None => closed.receipts == 0 && feeds.all(|feed| feed.has(0)),
            Some(_) => feeds.any(|feed| feed.leads_to(first, closed) && feed.predates(since)),
        }
    }
}

impl Feed {
    fn has(&self, number: u64) -> bool {
        self.links.contains_key(&number) || self.lost.contains_key(&number)
    }

    fn predates(&self, histories: &BTreeSet<Id>) -> bool {
        self.has(0) || !self.histories.is_subset(histories)
    }

    /// Whether the feed had this receipt before `number`.
    fn knows(&self, number: u64, last: Option<Digest>) -> bool {
        let is_held =
            |before| self.link(before, last).is_some() || self.lost.get(&before).copied() == last;
        number.checked_sub(1).is_some_and(is_held)
            || self.links.get(&number).is_some_and(|all| all.values().any(|it| *it == last))
    }

    fn link(&self, number: u64, digest: Option<Digest>) -> Option<Option<Digest>> {
        self.links.get(&number)?.get(&digest?).copied()
    }

    fn leads_to(&self, first: u64, closed: &Closed) -> bool {
        // Behind a stand-in only the numbers are known.
        let back = |wanted: Option<Digest>, number| match wanted {
            Some(_) => self.link(number, wanted).or(self.lost.get(&number).map(|_| None)),
            None => self.has(number).then_some(None),
        };
        self.knows(closed.receipts, closed.last)
            && (first..closed.receipts).rev().try_fold(closed.last, back).is_some()
    }
}
