//! A run's journal ends as a receipt. Receipts form a chain, so they are drafted side by side, and
//! then numbered and signed in order.
//!
//! A run that stays unsolved gets a *second receipt* once its trials have been held. That pays the
//! lines which the first left unchecked, and which are cleared by then.

mod drafting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardproof_accountable::{self as accountable, Head};
use shardproof_protocol::{Address, Id, api::Receipt};
use shardproof_writes::{MAX_WRITES, Write};

use super::context::Context;
use super::{
    Event,
    audits::Audits,
    tasks::{Account, Issued, Sign, Work},
};
use crate::records::{
    ArchiveBatch, BatchContents, Due, FeedHead, Journal, Lookup, Stored, encode, key, put,
};
use crate::{ledger::Unpaid, spec::RunSpec};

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

/// The feed, and the runs that are about to enter it.
pub struct Receipts {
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

impl Receipts {
    pub fn new(head: FeedHead, recent: BTreeMap<u64, Stored>) -> Self {
        Self {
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

    /// To be called as a run ends. After a failed attempt, the receipt must rest on the journal that
    /// its audit reads, and an unproved run's last record may never have been committed.
    pub fn remember_journal(&mut self, cx: &Context, run: Id, live: Option<&accountable::Run>) {
        if let (Some(live), Some(stored)) = (live, cx.journals.get(&run))
            && stored.record.is_proved()
            && live.journal().attempt() == 1
            && self.in_memory.values().map(|it| it.1).sum::<usize>() < DRAFTED_CHUNKS
        {
            self.in_memory.insert(run, (live.journal().clone(), weight(stored)));
        }
    }

    pub fn account(&mut self, cx: &mut Context, audits: &mut Audits, run: Id) {
        if cx.journals[&run].record.is_of_unanswered_lots() {
            self.drop_journal(cx, audits, run, Vec::new());
        } else if !audits.audit_first(cx, run) {
            self.due.push_back(run);
        }
        audits.start_audit(cx);
        self.draw_up_receipts(cx, audits);
    }

    pub fn draw_up_receipts(&mut self, cx: &mut Context, audits: &mut Audits) {
        self.sign_drafts(cx, audits);
        self.start_drafts(cx, audits);
    }

    /// A receipt waits for the other tasks of its run, or it might pay a liar.
    fn start_drafts(&mut self, cx: &mut Context, audits: &mut Audits) {
        let mut taken: usize = self.drafting.values().sum();
        if taken >= DRAFTED_CHUNKS || self.due.is_empty() {
            return;
        }
        let (failures, mut ready, mut following) =
            (cx.failures(|_| true), Vec::new(), BTreeSet::new());
        for &run in &self.due {
            if taken >= DRAFTED_CHUNKS {
                break;
            }
            if audits.follows(cx, run, &failures) {
                following.insert(run);
            } else if !audits.awaits_tasks(cx, run) {
                taken += weight(&cx.journals[&run]);
                ready.push(run);
            }
        }
        self.drafting.extend(ready.iter().map(|&run| (run, weight(&cx.journals[&run]))));
        self.due.retain(|it| !self.drafting.contains_key(it) && !following.contains(it));
        self.following.extend(following);
        for run in ready {
            let (clearance, first) = audits.findings(run, cx.doubted_without_key(run));
            let in_memory = self.in_memory.remove(&run).map(|(journal, _)| journal);
            let account =
                Account { run, journal: cx.journals[&run].clone(), in_memory, clearance, first };
            cx.spawn(run, Work::Account(Box::new(account)));
        }
    }

    pub fn review_followers(&mut self, cx: &mut Context, audits: &mut Audits) {
        if !self.following.is_empty() {
            self.due.extend(self.following.drain(..));
            self.start_drafts(cx, audits);
        }
    }

    pub fn drafted(&mut self, cx: &mut Context, audits: &mut Audits, mut draft: Receipt) {
        let (run, weight) = (draft.run, self.drafting.remove(&draft.run));
        if audits.unsolved().contains(&run) {
            draft.workers.retain(|it| !cx.convicts.contains(&it.worker));
            if draft.workers.is_empty() {
                return self.drop_journal(cx, audits, run, Vec::new());
            }
        }
        if draft.workers.iter().any(|it| cx.may_be_an_unread_convict(it.worker)) {
            self.behind_pages.push(draft.run);
        } else {
            self.drafts.push(draft);
            self.drafting.extend(weight.map(|weight| (run, weight)));
        }
    }

    /// A page of verdicts has been read.
    pub fn draft_again_for_a_page(&mut self, cx: &mut Context, audits: &mut Audits) {
        self.due.extend(self.behind_pages.drain(..));
        self.draw_up_receipts(cx, audits);
    }

    /// One task takes all that are ready, so a slow bucket makes the groups larger, and no fewer receipts.
    fn sign_drafts(&mut self, cx: &mut Context, audits: &Audits) {
        let Self { head, recent, drafts, is_signing, room, .. } = self;
        let count = room.saturating_sub(recent.len() as u64).min(drafts.len() as u64) as usize;
        if *is_signing || count == 0 {
            return;
        }
        *is_signing = true;
        let sign = Sign {
            drafts: drafts.drain(..count).collect(),
            seconds: audits.unsolved().clone(),
            liars: cx.convicts.clone(),
            history: cx.history,
            head: *head,
            last: recent.values().next_back().cloned(),
            instruments: cx.rules.instruments.clone(),
        };
        sign.drafts.iter().for_each(|draft| _ = self.drafting.remove(&draft.run));
        cx.spawn(sign.drafts[0].run, Work::Sign(Box::new(sign)));
    }

    pub fn signed(&mut self, cx: &mut Context, audits: &mut Audits, receipts: Vec<Issued>) {
        self.is_signing = false;
        receipts.into_iter().for_each(|receipt| self.issue(cx, audits, receipt));
    }

    /// The receipt replaces the journal in one commit, so no work is credited twice. A journal that
    /// must stay is marked as paid in that commit.
    fn issue(
        &mut self,
        cx: &mut Context,
        audits: &mut Audits,
        Issued { run, receipt, digest }: Issued,
    ) {
        let number = self.head.count;
        self.head = FeedHead { count: number + 1, last: Some(digest) };
        let mut writes =
            vec![put(key::receipt(number), &receipt), put(key::receipt_count(), &self.head)];
        self.recent.insert(number, receipt.clone());
        // Before a fork, a receipt that is lost may have paid the lines that this one leaves unchecked.
        let first = (cx.journals[&run].record.fork == cx.fork).then_some(receipt);
        if !audits.stays_unsolved(run, &first) {
            return self.drop_journal(cx, audits, run, writes);
        }
        writes.push(put(key::unsolved(run), &first));
        cx.emit(Event::Commit(writes));
    }

    /// In one commit with `writes`. Entries that do not fit follow it, or are deleted by the next leader.
    pub fn drop_journal(
        &mut self,
        cx: &mut Context,
        audits: &mut Audits,
        run: Id,
        mut writes: Vec<Write>,
    ) {
        let journal = cx.journals.remove(&run).expect("a journal stays until its receipt");
        cx.explained.remove(&run);
        self.in_memory.remove(&run);
        writes.push(Write::Delete(key::run(run)));
        writes.extend(audits.forget(run));
        writes.extend(cx.drop_sliceless_doubts(run));
        writes.extend((0..journal.entries.len()).map(|n| Write::Delete(key::entry(run, n))));
        cx.events.extend(writes.chunks(MAX_WRITES).map(|writes| Event::Commit(writes.to_vec())));
    }

    /// Bounds what ended runs keep in the metadata store, where `keep` receipts are to stay. Returns
    /// each tenant's runs that wait for their receipts.
    ///
    /// Those that are expected to wait long are not among its `runs`. But nothing else bounds their records
    /// and witnesses, so they count as unproved by their size: from a quarter of a run to a whole one.
    pub fn hold_back<'a>(
        &mut self,
        cx: &Context,
        audits: &Audits,
        keep: u64,
        early: impl Iterator<Item = &'a RunSpec>,
    ) -> BTreeMap<String, Unpaid> {
        self.room = keep.saturating_add(ARCHIVE_LAG);
        let mut unpaid = BTreeMap::<_, (Unpaid, usize)>::new();
        // An unsolved run has its receipt, and may keep its journal for ever.
        let waiting = cx.journals.iter().filter(|(run, _)| !audits.unsolved().contains(run));
        let is_slow = |run| cx.is_replayed_in_turns(run);
        let slow = cx.failures(is_slow);
        for (&run, journal) in waiting.filter(|(_, it)| it.record.proved.is_some()) {
            let (own, slow_chunks) = unpaid.entry(&journal.record.tenant).or_default();
            if is_slow(run) {
                *slow_chunks += weight(journal).max(CHUNKS_A_SLOW_RUN);
            } else if !audits.follows(cx, run, &slow) {
                own.runs += 1;
                own.unproved += usize::from(!journal.record.is_proved());
            }
        }
        for spec in early {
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

    pub fn head(&self) -> FeedHead {
        self.head
    }

    pub fn page(&self, from: u64, limit: usize) -> Vec<(u64, Lookup<Stored>)> {
        let find = |n| self.recent.get(&n).cloned().map_or(Lookup::Archived(n), Lookup::Here);
        (from..self.head.count).take(limit).map(|number| (number, find(number))).collect()
    }

    /// The oldest receipts, if `keep` would be left. One that is lost stays where it can be put
    /// back, so once it is mended it may be far older than the rest.
    pub fn due_receipts(&self, keep: u64) -> Option<Due> {
        let size = ArchiveBatch::size(self.sound_receipts().count() as u64, keep)?;
        let end = self.sound_receipts().next()?.0 + size;
        let records = self.sound_receipts().take_while(|(number, _)| *number < end).count();
        Some(Due { contents: BatchContents::Receipts { end }, records })
    }

    pub fn receipt_records(&self, end: u64) -> Vec<(String, Vec<u8>)> {
        let oldest = self.sound_receipts().take_while(|(number, _)| *number < end);
        oldest.map(|(number, receipt)| (key::receipt(number), encode(receipt))).collect()
    }

    fn sound_receipts(&self) -> impl Iterator<Item = (u64, &Stored)> {
        let all = self.recent.iter().map(|(&number, receipt)| (number, receipt));
        all.filter(|(_, receipt)| !receipt.is_lost())
    }

    pub fn archived(&mut self, cx: &mut Context, audits: &mut Audits, end: u64) {
        let archived = self.recent.extract_if(..end, |_, receipt| !receipt.is_lost());
        let deletes = archived.map(|(number, _)| Write::Delete(key::receipt(number)));
        let deletes = Vec::from_iter(deletes);
        cx.events.extend(deletes.chunks(MAX_WRITES).map(|some| Event::Commit(some.to_vec())));
        self.draw_up_receipts(cx, audits);
    }
}

impl Context {
    fn may_be_an_unread_convict(&self, worker: Address) -> bool {
        self.verdicts.unread_page_of(worker).is_some() && !self.convicts.contains(&worker)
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
