//! What each new mark builds on, and which old ones may be deleted.
//!
//! A mark's [bases](super::log) are the two latest marks that are known to be in the bucket. So it
//! repeats the changes of the later one, and of every mark that is still on its way. It depends on no
//! write that may yet fail, and on no single earlier mark but a term's first.
//!
//! A checkpoint is written beside later marks, and is a base too until both others lead to it. The
//! chain also goes on past it, to the checkpoint before.

use std::collections::BTreeMap;

use prost::Message;

use super::Pairs;
use super::log::Page;
use super::marks::LogSegment;

/// A checkpoint is due once the pages since the last weigh so many times as much as it did.
const PAGES_A_CHECKPOINT: usize = 4;
/// It is also due after some number of marks in this range, since a reader fetches every second one.
const INTERVAL: [u64; 2] = [128, 1024];
/// Within that range, a checkpoint lasts one mark for each so many of its bytes.
const BYTES_A_MARK: u64 = 4 << 10;

/// A mark, and the number of the latest checkpoint that it leads to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link {
    pub(super) mark: LogSegment,
    root: u64,
}

impl Link {
    pub(super) fn is_checkpoint(self) -> bool {
        self.root == self.mark.number
    }
}

/// The marks of one term.
#[derive(Default)]
pub(super) struct Chain {
    /// The two latest that are confirmed, in order.
    latest: Vec<Link>,
    /// The latest that is confirmed.
    checkpoint: Option<LogSegment>,
    /// The number of the latest checkpoint that was begun.
    begun: u64,
    /// Whether that one is still on its way.
    is_checkpointing: bool,
    /// How many more bytes of pages make the next one due.
    credit: usize,
    /// The number at which the next one is due in any case.
    due: u64,
    /// For each record that has changed since mark `forgotten`, the first mark to hold it as it is.
    changed: BTreeMap<String, u64>,
    forgotten: u64,
    /// For each of the last two checkpoints, the oldest mark that is needed if it is damaged.
    fallbacks: [u64; 2],
    /// The oldest mark that the latest one needs if none is damaged, or 0 if that is not known.
    pub(super) needed: u64,
}

impl Chain {
    /// The record has changed, and the mark with this number will be the first to hold that.
    pub(super) fn note(&mut self, key: &str, number: u64) {
        self.changed.insert(key.into(), number);
    }

    /// What this mark is to hold: the latest changes, or all records if a checkpoint is due.
    pub(super) fn page(&mut self, mark: LogSegment, records: &Pairs) -> (Link, Page) {
        let is_due = !self.is_checkpointing && (self.credit == 0 || mark.number >= self.due);
        let Some(checkpoint) = self.checkpoint.filter(|_| !is_due) else {
            let page = Page::checkpoint(records.clone());
            let size = page.encoded_len();
            (self.begun, self.is_checkpointing) = (mark.number, true);
            // Every mark needs a term's first checkpoint, so the second comes soon.
            let (pages, marks) = match self.checkpoint {
                None => (1, 0),
                Some(_) => (PAGES_A_CHECKPOINT, size as u64 / BYTES_A_MARK),
            };
            self.credit = pages * size;
            self.due = mark.number + marks.clamp(INTERVAL[0], INTERVAL[1]);
            return (Link { mark, root: mark.number }, page);
        };
        let mut bases = Vec::from_iter(self.latest.iter().map(|link| link.mark));
        let root = checkpoint.number;
        if self.latest.iter().any(|link| link.root < root || link.mark == checkpoint) {
            bases.retain(|&base| base != checkpoint);
            bases.insert(0, checkpoint);
        }
        let since = bases.iter().map(|base| base.number).fold(mark.number, u64::min);
        let pending = if self.is_checkpointing { self.begun } else { since };
        self.forgotten = self.forgotten.max(since.min(pending));
        self.changed.retain(|_, first| *first > self.forgotten);
        let keys = self.changed.iter().filter(|(_, first)| **first > since).map(|(key, _)| key);
        let page = Page::changes(&bases, keys, records);
        self.credit = self.credit.saturating_sub(page.encoded_len());
        (Link { mark, root }, page)
    }

    /// The attempt to write this mark is over. Attempts end in any order.
    pub(super) fn ended(&mut self, link: Link, is_confirmed: bool) {
        self.is_checkpointing &= link.mark.number != self.begun;
        if !is_confirmed || link.mark.number < self.forgotten {
            return;
        }
        if link.is_checkpoint() && self.checkpoint < Some(link.mark) {
            self.fallbacks = match self.oldest_root() {
                Some(root) => [self.fallbacks[1], root],
                // The last marks of the term before stay readable for a while.
                None => [link.root.saturating_sub(2 * INTERVAL[0]); 2],
            };
            self.checkpoint = Some(link.mark);
        }
        self.latest.push(link);
        self.latest.sort();
        self.latest.drain(..self.latest.len().saturating_sub(2));
        self.needed = self.oldest_root().unwrap_or(0);
    }

    /// The oldest mark that the latest one needs, whichever other one is damaged.
    pub(super) fn kept(&self) -> u64 {
        self.fallbacks[0].min(self.fallbacks[1])
    }

    fn oldest_root(&self) -> Option<u64> {
        self.latest.iter().map(|link| link.root).min()
    }
}
