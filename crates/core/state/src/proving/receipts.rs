//! A run's journal ends as a receipt. Receipts form a chain, so they are drafted side by side, and
//! then numbered and signed in order.

use std::collections::{BTreeMap, VecDeque};

use shardproof_accountable as accountable;
use shardproof_protocol::{Address, Id, api::Receipt};
use shardproof_writes::{MAX_WRITES, Write};

use super::{
    Event, Proving,
    tasks::{Account, Issued, Sign, Work},
};
use crate::ledger::Unpaid;
use crate::records::{FeedHead, Lookup, Shelf, Shelved, Stored, encode, key, put};

/// By how many receipts the archive may lag, before no more are drawn up.
const ARCHIVE_LAG: u64 = 1024;
/// So many receipts are being drafted, or wait to be signed. Drafting holds a journal in memory.
const DRAFTS: usize = 32;

pub struct Feed {
    history: Id,
    fork: Option<Id>,
    head: FeedHead,
    /// Those not yet archived.
    recent: BTreeMap<u64, Stored>,
    /// Runs that are over, and wait for their turn.
    due: VecDeque<Id>,
    /// Some of their journals, with the replies, which then need not be read back from the bucket.
    in_memory: BTreeMap<Id, accountable::Journal>,
    /// How many runs have left that queue, and have no draft yet.
    drafting: usize,
    /// Receipts that lack only their numbers and signatures.
    drafts: Vec<Receipt>,
    is_signing: bool,
    /// Runs with a worker whom an unread page of verdicts may convict.
    behind_pages: Vec<Id>,
    /// The most that `recent` may have.
    room: u64,
}

impl Feed {
    pub fn new(
        history: Id,
        fork: Option<Id>,
        head: FeedHead,
        recent: BTreeMap<u64, Stored>,
    ) -> Self {
        Self {
            history,
            fork,
            head,
            recent,
            due: VecDeque::new(),
            in_memory: BTreeMap::new(),
            drafting: 0,
            drafts: Vec::new(),
            is_signing: false,
            behind_pages: Vec::new(),
            room: u64::MAX,
        }
    }

    /// A receipt that has stalled holds up no other.
    pub fn put_off(&mut self, work: &Work) {
        match work {
            Work::Sign(_) => self.is_signing = false,
            _ => self.drafting -= 1,
        }
    }
}

impl Proving {
    /// To be called as a run ends. After a failed attempt, the receipt must rest on the journal that
    /// its audit reads, and an unproved run's last record may never have been committed.
    pub(super) fn remember_journal(&mut self, run: Id) {
        if let (Some(live), Some(stored)) = (self.runs.get(&run), self.journals.get(&run))
            && stored.record.is_proved()
            && live.run.journal().attempt() == 1
            && self.feed.in_memory.len() < DRAFTS
        {
            self.feed.in_memory.insert(run, live.run.journal().clone());
        }
    }

    pub(super) fn account(&mut self, run: Id) {
        if !self.audit_first(run) {
            self.feed.due.push_back(run);
        }
        self.start_audit();
        self.draw_up_receipts();
    }

    pub(super) fn draw_up_receipts(&mut self) {
        self.sign_drafts();
        self.start_drafts();
    }

    /// A receipt waits for the other tasks of its run, or it might pay a liar.
    fn start_drafts(&mut self) {
        let free = DRAFTS - self.feed.drafting - self.feed.drafts.len();
        if free == 0 || self.feed.due.is_empty() {
            return;
        }
        let failures = self.failures();
        let is_ready = |&run: &Id| !self.awaits_tasks(run) && !self.follows(run, &failures);
        let ready = Vec::from_iter(self.feed.due.iter().copied().filter(is_ready).take(free));
        self.feed.due.retain(|run| !ready.contains(run));
        self.feed.drafting += ready.len();
        for run in ready {
            for suspect in self.doubted_without_key(run) {
                self.audits.cleared.entry(run).or_default().untried.insert(suspect);
            }
            let clearance = self.audits.cleared.get(&run).cloned().unwrap_or_default();
            let in_memory = self.feed.in_memory.remove(&run);
            let account =
                Account { run, journal: self.journals[&run].clone(), in_memory, clearance };
            self.spawn(run, Work::Account(Box::new(account)));
        }
    }

    pub(super) fn drafted(&mut self, draft: Receipt) {
        self.feed.drafting -= 1;
        if draft.workers.iter().any(|it| self.may_be_an_unread_convict(it.worker)) {
            self.feed.behind_pages.push(draft.run);
        } else if !self.waits_again(&draft) {
            self.feed.drafts.push(draft);
        }
    }

    fn may_be_an_unread_convict(&self, worker: Address) -> bool {
        self.verdicts.unread_page_of(worker).is_some() && !self.convicts.contains(&worker)
    }

    /// A page of verdicts has been read.
    pub(super) fn draft_again_for_a_page(&mut self) {
        self.feed.due.extend(self.feed.behind_pages.drain(..));
        self.draw_up_receipts();
    }

    /// One task takes all that are ready, so a slow bucket makes the groups larger, and no fewer receipts.
    fn sign_drafts(&mut self) {
        let Feed { history, head, recent, drafts, is_signing, room, .. } = &mut self.feed;
        let count = room.saturating_sub(recent.len() as u64).min(drafts.len() as u64) as usize;
        if *is_signing || count == 0 {
            return;
        }
        *is_signing = true;
        let sign = Sign {
            drafts: drafts.drain(..count).collect(),
            liars: self.convicts.clone(),
            history: *history,
            head: *head,
            last: recent.values().next_back().cloned(),
            instruments: self.rules.instruments.clone(),
        };
        self.spawn(sign.drafts[0].run, Work::Sign(Box::new(sign)));
    }

    pub(super) fn signed(&mut self, receipts: Vec<Issued>) {
        self.feed.is_signing = false;
        receipts.into_iter().for_each(|receipt| self.issue(receipt));
    }

    /// The receipt replaces the journal in one commit, so no work is credited twice. A journal that
    /// must stay is marked as paid in that commit.
    fn issue(&mut self, Issued { run, receipt, digest }: Issued) {
        let (number, feed) = (self.feed.head.count, &mut self.feed);
        feed.head = FeedHead { count: number + 1, last: Some(digest) };
        let mut writes =
            vec![put(key::receipt(number), &receipt), put(key::receipt_count(), &feed.head)];
        feed.recent.insert(number, receipt);
        let was_overdue = self.overdue.remove(&run);
        if self.audits.cleared.remove(&run).is_none_or(|it| it.untried.is_empty()) {
            return self.drop_journal(run, writes);
        }
        writes.push(put(key::unsolved(run), &()));
        self.emit(Event::Commit(writes));
        self.audits.unsolved.insert(run);
        if was_overdue {
            self.audits.enqueue(run);
        }
    }

    /// In one commit with `writes`. Entries that do not fit follow it, or are deleted by the next leader.
    pub(super) fn drop_journal(&mut self, run: Id, mut writes: Vec<Write>) {
        let journal = self.journals.remove(&run).expect("a journal stays until its receipt");
        self.audits.explained.remove(&run);
        self.feed.in_memory.remove(&run);
        self.slice_waits.remove(&run);
        writes.push(Write::Delete(key::run(run)));
        writes.extend(self.drop_sliceless_doubts(run));
        writes.extend((0..journal.entries.len()).map(|n| Write::Delete(key::entry(run, n))));
        self.events.extend(writes.chunks(MAX_WRITES).map(|writes| Event::Commit(writes.to_vec())));
    }

    /// What new receipts name as their `history`.
    pub fn history(&self) -> Id {
        self.feed.history
    }

    /// The history of the latest restore which may have lost something.
    pub fn fork(&self) -> Option<Id> {
        self.feed.fork
    }

    /// Bounds what ended runs keep in the metadata store, where `keep` receipts are to stay. Returns
    /// each tenant's runs that wait for their receipts.
    pub fn hold_back(&mut self, keep: u64) -> BTreeMap<String, Unpaid> {
        self.feed.room = keep.saturating_add(ARCHIVE_LAG);
        let mut unpaid = BTreeMap::<_, Unpaid>::new();
        // An unsolved run has its receipt, and may keep its journal for ever.
        let waiting = self.journals.iter().filter(|(run, _)| !self.audits.unsolved.contains(run));
        for run in waiting.map(|(_, it)| &it.record).filter(|it| it.proved.is_some()) {
            let own = unpaid.entry(&run.tenant).or_default();
            own.runs += 1;
            own.unproved += usize::from(!run.is_proved());
        }
        unpaid.into_iter().map(|(tenant, own)| (tenant.clone(), own)).collect()
    }

    /// Where the feed of receipts ends.
    pub fn feed_head(&self) -> FeedHead {
        self.feed.head
    }

    /// At most `limit` entries of the feed, from this number on, each with its number.
    pub fn receipts(&self, from: u64, limit: usize) -> Vec<(u64, Lookup<Stored>)> {
        let find = |n| self.feed.recent.get(&n).cloned().map_or(Lookup::Archived(n), Lookup::Here);
        (from..self.feed.head.count).take(limit).map(|number| (number, find(number))).collect()
    }

    /// The oldest receipts, if `keep` would be left. One that is lost stays where it can be put
    /// back, so once it is mended it may be far older than the rest.
    pub fn shelf(&self, keep: u64) -> Option<Shelf> {
        let sound = || self.feed.recent.iter().filter(|(_, receipt)| !receipt.is_lost());
        let end = sound().next()?.0 + Shelf::size(sound().count() as u64, keep)?;
        let oldest = sound().take_while(|&(&number, _)| number < end);
        let records = oldest.map(|(&n, r)| (key::receipt(n), encode(r))).collect();
        Some(Shelf { shelved: Shelved::Receipts { end }, records })
    }

    /// The receipts below `end` are in the archive.
    pub fn archived(&mut self, end: u64) {
        let archived = self.feed.recent.extract_if(..end, |_, receipt| !receipt.is_lost());
        let deletes = archived.map(|(number, _)| Write::Delete(key::receipt(number))).collect();
        self.emit(Event::Commit(deletes));
        self.draw_up_receipts();
    }
}
