//! Receipts form a chain, so they are drawn up one at a time. One that stalls goes to the back.

use std::collections::VecDeque;

use shardproof_circuit::Digest;
use shardproof_protocol::Id;
use shardproof_store::Write;

use super::Core;
use crate::{
    records::{FeedHead, Stored, key, put},
    tasks::{Account, Task},
};

pub struct Feed {
    history: Id,
    pub head: FeedHead,
    /// Runs that are over. The first one's receipt is being drawn up.
    due: VecDeque<Id>,
}

impl Feed {
    pub fn new(history: Id, head: FeedHead) -> Self {
        Self { history, head, due: VecDeque::new() }
    }
}

impl Core {
    pub fn feed_head(&self) -> FeedHead {
        self.feed.head
    }

    pub(super) fn account(&mut self, run: Id) {
        if let Some(hearings) = self.hearings.get_mut(&run) {
            hearings.receipt_due = true;
            return;
        }
        self.feed.due.push_back(run);
        if self.feed.due.len() == 1 {
            self.draw_up(run);
        }
    }

    /// The receipt replaces the journal in one commit, so no work is credited twice.
    pub(super) fn accounted(&mut self, run: Id, receipt: Stored, digest: Digest) {
        let journal = self.journals.remove(&run).expect("a journal stays until its receipt");
        let number = self.feed.head.count;
        self.feed.head = FeedHead { count: number + 1, last: Some(digest) };
        let mut writes = vec![
            put(key::receipt(number), &receipt),
            put(key::receipt_count(), &self.feed.head),
            Write::Delete(key::run(run)),
        ];
        writes.extend((0..journal.entries.len()).map(|n| Write::Delete(key::entry(run, n))));
        self.receipts.insert(number, receipt);
        self.commit(writes);
        self.draw_up_next();
    }

    pub(super) fn draw_up_next(&mut self) {
        self.feed.due.pop_front();
        if let Some(&run) = self.feed.due.front() {
            self.draw_up(run);
        }
    }

    fn draw_up(&mut self, run: Id) {
        self.spawn(Task::Account(Box::new(Account {
            run,
            journal: self.journals[&run].clone(),
            liars: self.fleet.banned.clone(),
            history: self.feed.history,
            head: self.feed.head,
            last: self.receipts.values().next_back().cloned(),
        })));
    }
}
