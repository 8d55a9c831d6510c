//! What the core and its driver ask of runs, audits and receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardproof_accountable::Lost;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Reply, Request, api::Overview};
use shardproof_scheduler::{Answered, Demand};
use shardproof_verifier::Fr;
use shardproof_writes::Write;

use super::{Acceptance, Event, Next, Places, Proving};
use crate::{
    keys::SliceRef,
    ledger::Unpaid,
    panics::STRIKES_ALLOWED,
    records::{Due, FeedHead, Lookup, Stored},
    spec::RunSpec,
    time::Time,
};

impl Proving {
    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Time) {
        self.cx.now = now;
    }

    /// The oldest event that has not been taken.
    pub fn next_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    /// Workers who alone answered for a chunk that failed a check, and await their trials.
    pub(crate) fn suspects(&self) -> impl Iterator<Item = Address> {
        self.cx.tasks.suspects()
    }

    /// Whether too many terms have ended in a panic while this run was handled.
    pub(crate) fn has_struck_out(&self, run: Id) -> bool {
        self.cx.journals.get(&run).is_some_and(|journal| journal.record.strikes > STRIKES_ALLOWED)
    }

    pub(crate) fn journals(&self) -> BTreeSet<Id> {
        self.cx.journals.keys().copied().collect()
    }

    /// Fills in its counts.
    pub fn count(&self, overview: &mut Overview) {
        (overview.verdicts, overview.failed_attempts) =
            (self.cx.verdicts.count, self.runs.failed_attempts());
        overview.unreadable_records += self.cx.verdicts.lost_pages;
    }

    /// Whether none of these tasks is left.
    pub fn are_done(&self, tasks: &[u64]) -> bool {
        !tasks.iter().any(|task| self.cx.tasks.is_open(*task))
    }

    /// Whether this run may still get a receipt.
    pub fn owes_receipt(&self, run: Id) -> bool {
        self.cx.journals.contains_key(&run)
    }

    /// The cuts whose keys a run, an audit or a trial may yet read.
    pub fn cuts_in_use(&self) -> BTreeSet<Digest> {
        let doubts = self.cx.doubts.records();
        let recorded = crate::needs::cuts(self.cx.journals.values(), doubts);
        recorded.into_iter().chain(self.runs.early_specs().map(|it| it.cut)).collect()
    }

    /// What new receipts name as their `history`.
    pub fn history(&self) -> Id {
        self.cx.history
    }

    /// The history of the latest restore which may have lost something.
    pub fn fork(&self) -> Option<Id> {
        self.cx.fork
    }

    /// Returns what must be committed with the job's own record.
    pub fn start(&mut self, spec: RunSpec, manifest: Stored) -> Write {
        self.runs.start(&mut self.cx, spec, manifest, self.receipts.head().count)
    }

    /// Returns what must be committed with the job's own record. A proof's last entry is among it.
    pub fn end(&mut self, id: Id) -> Vec<Write> {
        self.receipts.remember_journal(&self.cx, id, self.runs.run(id));
        self.runs.end(&mut self.cx, id)
    }

    /// The witnesses that outlive their jobs, since an audit or a trial may need them.
    pub fn uploads_in_use(&self) -> impl Iterator<Item = Id> {
        let doubted = self.cx.doubts.records().map(|it| it.upload);
        self.audits
            .audited_uploads(&self.cx)
            .chain(doubted)
            .chain(self.runs.early_specs().map(|it| it.upload))
    }

    /// Repeats the audits that have a stand-in, and lets the receipts go that can expect none.
    pub fn review_lost_slices(&mut self, is_final: impl Fn(&str, u64) -> bool) {
        for run in self.audits.without_slices() {
            if self.audits.seek_stand_in(&self.cx, run, &is_final) {
                self.receipts.account(&mut self.cx, &mut self.audits, run);
            }
        }
    }

    /// Bounds what ended runs keep in the metadata store. Returns each tenant's that are unpaid.
    pub fn hold_back(&mut self, keep: u64) -> BTreeMap<String, Unpaid> {
        self.receipts.hold_back(&self.cx, &self.audits, keep, self.runs.early_specs())
    }

    /// Whether strangers must wait until more junk has been judged.
    pub(crate) fn is_flooded(&self) -> bool {
        self.cx.is_flooded()
    }

    /// Where the feed of receipts ends.
    pub fn feed_head(&self) -> FeedHead {
        self.receipts.head()
    }

    /// At most `limit` entries of the feed, from this number on, each with its number.
    pub fn receipts(&self, from: u64, limit: usize) -> Vec<(u64, Lookup<Stored>)> {
        self.receipts.page(from, limit)
    }

    /// The oldest receipts, if `keep` would be left. One that is lost stays where it can be put
    /// back, so once it is mended it may be far older than the rest.
    pub fn due_receipts(&self, keep: u64) -> Option<Due> {
        self.receipts.due_receipts(keep)
    }

    /// What the archive keeps of the receipts below `end`.
    pub fn receipt_records(&self, end: u64) -> Vec<(String, Vec<u8>)> {
        self.receipts.receipt_records(end)
    }

    /// The receipts below `end` are in the archive.
    pub fn archived(&mut self, end: u64) {
        self.receipts.archived(&mut self.cx, &mut self.audits, end)
    }

    /// Nobody may be told of them until a commit that is issued after this call has succeeded.
    pub fn take_acceptances(&mut self) -> Vec<Acceptance> {
        self.runs.take_acceptances()
    }

    /// Whether there are any to take.
    pub fn has_acceptances(&self) -> bool {
        self.runs.has_acceptances()
    }

    pub(crate) fn joined(&mut self, worker: Address) {
        self.runs.joined(worker);
        self.runs.recollect(&mut self.cx, worker)
    }

    pub(crate) fn left(&mut self, worker: Address) {
        self.runs.left(&mut self.cx, worker)
    }

    /// This leader is about to stop, and has no standby. Returns the tasks to wait for.
    pub fn store_all_bodies(&mut self) -> Vec<u64> {
        self.runs.store_all_bodies(&mut self.cx)
    }

    /// An upload has been opened.
    pub fn start_early(&mut self, spec: RunSpec, public: Vec<Fr>) {
        self.runs.start_early(&self.cx, spec, public)
    }

    /// Once for each slice of an early run.
    pub fn add_slice(&mut self, id: Id, number: u32, slice: SliceRef) {
        self.runs.add_slice(&mut self.cx, id, number, slice)
    }

    /// Asks for no more of this upload, and keeps its answers for `pay_apart`.
    pub fn stop_early(&mut self, id: Id) {
        self.runs.stop_early(&mut self.cx, id)
    }

    /// No job's run will have this upload's id, so its early answers get a receipt of their own.
    pub(crate) fn pay_apart(&mut self, upload: Id) {
        self.runs.pay_apart(&mut self.cx, upload)
    }

    /// Whether this challenge may leave before a mark holds its cause. A later leader goes by the
    /// run's record, so that must allow it, whatever this leader's rules are.
    pub(crate) fn may_be_ahead(&self, next: &Next) -> bool {
        self.cx.may_be_ahead(next)
    }

    pub(crate) fn take_news(&mut self) -> Vec<Id> {
        self.runs.take_news()
    }

    /// Carries on with a run that is, or is about to be, on record.
    pub fn take_over(&mut self, spec: RunSpec, manifest: Stored) {
        self.runs.take_over(&mut self.cx, spec, manifest)
    }

    /// A run that cannot be taken over yet must still show the barriers that it has passed.
    pub fn recall_progress(&mut self, id: Id) {
        self.runs.recall_progress(&mut self.cx, id)
    }

    /// What a run wants of the workers, unless their part in it is over.
    pub fn demand(&self, id: Id) -> Option<Demand<'_>> {
        self.runs.demand(id)
    }

    /// The same for every run.
    pub fn demands(&self) -> Vec<Demand<'_>> {
        self.runs.demands()
    }

    /// A wanted request, with its attempt and barrier.
    pub fn request(&self, id: Id, chunk: u32) -> (Arc<Request>, u32, usize) {
        self.runs.request(id, chunk)
    }

    pub(crate) fn places(&self, id: Id) -> &Places {
        self.runs.places(id)
    }

    /// Returns whether it was the first reply to a wanted request.
    pub fn replied(&mut self, answered: Answered, reply: Reply) -> bool {
        self.runs.replied(&mut self.cx, answered, reply)
    }

    pub(crate) fn lost_with(
        &self,
        id: Id,
        worker: Address,
    ) -> impl Iterator<Item = (Digest, &Lost)> {
        let run = self.runs.run(id).filter(|_| self.runs.is_asking(id));
        run.into_iter().flat_map(move |run| run.lost_with(worker))
    }

    pub(crate) fn recollected(&mut self, id: Id, reply: Reply) {
        self.runs.with_run(&mut self.cx, id, |run| run.recollected(reply));
    }

    /// The workers cannot answer this chunk's request.
    pub fn give_up(&mut self, id: Id, chunk: u32) {
        self.runs.give_up(&mut self.cx, id, chunk)
    }

    /// The same if they are only holding it back. They cannot make the leader compute two at once.
    pub fn answer_itself(&mut self, id: Id, chunk: u32) {
        self.runs.answer_itself(&mut self.cx, id, chunk)
    }

    /// Some workers say that they cannot get this chunk's inputs.
    pub fn check_inputs(&mut self, id: Id, chunk: u32) {
        self.runs.check_inputs(&mut self.cx, id, chunk)
    }
}
