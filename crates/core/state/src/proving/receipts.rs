//! A run's journal ends as a receipt. Receipts form a chain, so they are drafted side by side, and
//! then numbered and signed in order.
//!
//! A run that stays unsolved gets a *second receipt* once its trials have been held. That pays the
//! lines which the first left unchecked, and which are cleared by then.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardproof_accountable::{self as accountable, Head};
use shardproof_protocol::{Address, Id, api::Receipt};
use shardproof_writes::{MAX_WRITES, Write};

use super::{
    Event, Proving,
    tasks::{Account, Issued, Sign, Work},
};
use crate::ledger::Unpaid;
use crate::records::{
    ArchiveBatch, BatchContents, Due, FeedHead, Journal, Lookup, Stored, encode, key, put,
};

/// By how many receipts the archive may lag, before no more are drawn up.
const ARCHIVE_LAG: u64 = 1024;
/// Drafting holds a journal in memory, so the receipts that are being drafted or wait to be signed
/// have about so many chunks together. Each takes two turns of the core, and in an overloaded core
/// one turn can end a hundred small runs.
const DRAFTED_CHUNKS: usize = 8192;
/// The least and the most that one run counts as.
const CHUNKS_A_RUN: (usize, usize) = (16, 256);
/// The least that a run counts as while it waits for idle cores, or for its upload's end.
const CHUNKS_A_SLOW_RUN: usize = 64;

pub struct Feed {
    history: Id,
    fork: Option<Id>,
    head: FeedHead,
    /// Those not yet archived.
    recent: BTreeMap<u64, Stored>,
    /// Runs that are over, and wait for their turn.
    due: VecDeque<Id>,
    /// Those that last followed another run's audit. That can take long, so they are not looked at as often.
    following: Vec<Id>,
    /// Some of their journals, with the replies, which then need not be read back from the bucket.
    in_memory: BTreeMap<Id, (accountable::Journal, usize)>,
    /// The runs that have left that queue and are not being signed yet, each with its [`weight`].
    drafting: BTreeMap<Id, usize>,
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
            following: Vec::new(),
            in_memory: BTreeMap::new(),
            drafting: BTreeMap::new(),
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
            Work::Account(account) => drop(self.drafting.remove(&account.run)),
            _ => {}
        }
    }
}

/// The chunks that a run counts as.
fn weight(journal: &Journal) -> usize {
    let chunks = journal.readable().find_map(|entry| match &entry.head {
        Head::Passed { answers, .. } => Some(answers.len()),
        _ => None,
    });
    chunks.unwrap_or(0).clamp(CHUNKS_A_RUN.0, CHUNKS_A_RUN.1)
}

impl Proving {
    /// To be called as a run ends. After a failed attempt, the receipt must rest on the journal that
    /// its audit reads, and an unproved run's last record may never have been committed.
    pub(super) fn remember_journal(&mut self, run: Id) {
        if let (Some(live), Some(stored)) = (self.runs.get(&run), self.journals.get(&run))
            && stored.record.is_proved()
            && live.run.journal().attempt() == 1
            && self.feed.in_memory.values().map(|it| it.1).sum::<usize>() < DRAFTED_CHUNKS
        {
            self.feed.in_memory.insert(run, (live.run.journal().clone(), weight(stored)));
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
        let mut taken: usize = self.feed.drafting.values().sum();
        if taken >= DRAFTED_CHUNKS || self.feed.due.is_empty() {
            return;
        }
        let (failures, mut ready, mut following) =
            (self.failures(|_| true), Vec::new(), BTreeSet::new());
        for &run in &self.feed.due {
            if taken >= DRAFTED_CHUNKS {
                break;
            }
            if self.follows(run, &failures) {
                following.insert(run);
            } else if !self.awaits_tasks(run) {
                taken += weight(&self.journals[&run]);
                ready.push(run);
            }
        }
        self.feed.drafting.extend(ready.iter().map(|&run| (run, weight(&self.journals[&run]))));
        self.feed.due.retain(|it| !self.feed.drafting.contains_key(it) && !following.contains(it));
        self.feed.following.extend(following);
        for run in ready {
            for suspect in self.doubted_without_key(run) {
                self.audits.cleared.entry(run).or_default().untried.insert(suspect);
            }
            let clearance = self.audits.cleared.get(&run).cloned().unwrap_or_default();
            let in_memory = self.feed.in_memory.remove(&run).map(|(journal, _)| journal);
            let first = self.audits.first_receipts.get(&run).cloned();
            let account =
                Account { run, journal: self.journals[&run].clone(), in_memory, clearance, first };
            self.spawn(run, Work::Account(Box::new(account)));
        }
    }

    pub(super) fn review_followers(&mut self) {
        if !self.feed.following.is_empty() {
            self.feed.due.extend(self.feed.following.drain(..));
            self.start_drafts();
        }
    }

    pub(super) fn drafted(&mut self, mut draft: Receipt) {
        let (run, weight) = (draft.run, self.feed.drafting.remove(&draft.run));
        if self.audits.unsolved.contains(&run) {
            draft.workers.retain(|it| !self.convicts.contains(&it.worker));
            if draft.workers.is_empty() {
                return self.drop_journal(run, Vec::new());
            }
        }
        if draft.workers.iter().any(|it| self.may_be_an_unread_convict(it.worker)) {
            self.feed.behind_pages.push(draft.run);
        } else {
            self.feed.drafts.push(draft);
            self.feed.drafting.extend(weight.map(|weight| (run, weight)));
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
            seconds: self.audits.unsolved.clone(),
            liars: self.convicts.clone(),
            history: *history,
            head: *head,
            last: recent.values().next_back().cloned(),
            instruments: self.rules.instruments.clone(),
        };
        sign.drafts.iter().for_each(|draft| _ = self.feed.drafting.remove(&draft.run));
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
        feed.recent.insert(number, receipt.clone());
        let was_overdue = self.overdue.remove(&run);
        let has_trial = self.audits.cleared.remove(&run).is_some_and(|it| !it.untried.is_empty());
        if !(has_trial || was_overdue) || self.audits.unsolved.contains(&run) {
            return self.drop_journal(run, writes);
        }
        // Before a fork, a receipt that is lost may have paid the lines that this one leaves unchecked.
        let first = (self.journals[&run].record.fork == self.feed.fork).then_some(receipt);
        writes.push(put(key::unsolved(run), &first));
        self.audits.first_receipts.extend(first.map(|first| (run, first)));
        self.emit(Event::Commit(writes));
        self.audits.unsolved.insert(run);
        if was_overdue {
            // A wait for its witness would queue the same audit again.
            self.slice_waits.entry(run).and_modify(|wait| wait.is_resumed = true);
            self.audits.enqueue(run);
        }
    }

    /// In one commit with `writes`. Entries that do not fit follow it, or are deleted by the next leader.
    pub(super) fn drop_journal(&mut self, run: Id, mut writes: Vec<Write>) {
        let journal = self.journals.remove(&run).expect("a journal stays until its receipt");
        self.audits.explained.remove(&run);
        self.audits.cleared.remove(&run);
        self.audits.first_receipts.remove(&run);
        self.feed.in_memory.remove(&run);
        self.slice_waits.remove(&run);
        self.unread_until.remove(&run);
        writes.push(Write::Delete(key::run(run)));
        writes.extend(self.audits.unsolved.remove(&run).then(|| Write::Delete(key::unsolved(run))));
        writes.extend(self.waited.remove(&run).map(|_| Write::Delete(key::waited(run))));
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
    ///
    /// Those that are expected to wait long are not among its `runs`. But nothing else bounds their records
    /// and witnesses, so they count as unproved by their size: from a quarter of a run to a whole one.
    pub fn hold_back(&mut self, keep: u64) -> BTreeMap<String, Unpaid> {
        self.feed.room = keep.saturating_add(ARCHIVE_LAG);
        let mut unpaid = BTreeMap::<_, (Unpaid, usize)>::new();
        // An unsolved run has its receipt, and may keep its journal for ever.
        let waiting = self.journals.iter().filter(|(run, _)| !self.audits.unsolved.contains(run));
        let is_slow = |run| self.is_replayed_in_turns(run);
        let slow = self.failures(is_slow);
        for (&run, journal) in waiting.filter(|(_, it)| it.record.proved.is_some()) {
            let (own, slow_chunks) = unpaid.entry(&journal.record.tenant).or_default();
            if is_slow(run) {
                *slow_chunks += weight(journal).max(CHUNKS_A_SLOW_RUN);
            } else if !self.follows(run, &slow) {
                own.runs += 1;
                own.unproved += usize::from(!journal.record.is_proved());
            }
        }
        for spec in self.early.specs() {
            unpaid.entry(&spec.job.tenant).or_default().1 += CHUNKS_A_SLOW_RUN;
        }
        let sum = |(tenant, (own, slow_chunks)): (&String, (Unpaid, usize))| {
            (
                tenant.clone(),
                Unpaid { unproved: own.unproved + slow_chunks / CHUNKS_A_RUN.1, ..own },
            )
        };
        unpaid.into_iter().map(sum).collect()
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
    pub fn due_receipts(&self, keep: u64) -> Option<Due> {
        let size = ArchiveBatch::size(self.sound_receipts().count() as u64, keep)?;
        let end = self.sound_receipts().next()?.0 + size;
        let records = self.sound_receipts().take_while(|(number, _)| *number < end).count();
        Some(Due { contents: BatchContents::Receipts { end }, records })
    }

    /// What the archive keeps of the receipts below `end`.
    pub fn receipt_records(&self, end: u64) -> Vec<(String, Vec<u8>)> {
        let oldest = self.sound_receipts().take_while(|(number, _)| *number < end);
        oldest.map(|(number, receipt)| (key::receipt(number), encode(receipt))).collect()
    }

    fn sound_receipts(&self) -> impl Iterator<Item = (u64, &Stored)> {
        let all = self.feed.recent.iter().map(|(&number, receipt)| (number, receipt));
        all.filter(|(_, receipt)| !receipt.is_lost())
    }

    /// The receipts below `end` are in the archive.
    pub fn archived(&mut self, end: u64) {
        let archived = self.feed.recent.extract_if(..end, |_, receipt| !receipt.is_lost());
        let deletes = archived.map(|(number, _)| Write::Delete(key::receipt(number)));
        let deletes = Vec::from_iter(deletes);
        self.events.extend(deletes.chunks(MAX_WRITES).map(|some| Event::Commit(some.to_vec())));
        self.draw_up_receipts();
    }
}
