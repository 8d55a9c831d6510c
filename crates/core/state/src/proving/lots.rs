//! What is recorded of each lot as soon as it has been examined. `journal/lots-pay.md` has the reasons.
//!
//! A batch's true lots are its *tab*, which is recorded as a run that is over. This leader does not
//! take that run up while the batch is open, but any later one does, and so pays it. It first gives
//! the workers time to hand in the answers that were not yet on record.
//! A false lot is recorded as a doubt, which any leader judges. Its bytes are on record before the
//! doubt is, so the trial needs nothing of the bucket but the circuit's shards.

use bytes::Bytes;
use rand::RngExt;
use shardproof_protocol::{Address, Id, Lot};
use shardproof_prover::Plan;
use shardproof_writes::Write;

use super::{Event, Move, Proving, tasks::Work};
use crate::records::{Calculated, DoubtRecord, Journal, RunRecord, key, put};
use crate::spec::RunSpec;
use crate::time::{SECOND, Time};

/// A commit has room for one piece of a bundle.
const PIECE_BYTES: usize = 256 << 10;
/// While so much awaits its trial in the metadata store, no worker gets a new lot.
const MOST_BYTES_ON_RECORD: usize = 8 << 20;
/// As long as workers keep their answers, over all terms together. Only a tab's own receipt waits.
pub const HANDING_IN: Time = 300 * SECOND;
/// A change of leader adds at most this to that wait.
const BETWEEN_RECORDS: Time = 5 * SECOND;

/// `None` unless it is a tab with lots still out.
pub(super) fn open_tab(journal: &Journal) -> Option<&Calculated> {
    journal.record.calculated.as_ref().filter(|it| !it.offered.is_empty())
}

impl Proving {
    /// Records the lots so far, in place of any earlier record of this `tab`.
    pub fn record_lots(&mut self, tab: &RunSpec) -> RunRecord {
        let plan = Plan::new(&tab.key, tab.witnesses.into(), self.rules.grouping);
        let record = RunRecord::of_lots(tab, &plan, self.feed_head().count);
        self.emit(Event::Commit(vec![put(key::run(tab.job.run), &record)]));
        record
    }

    /// Gives the `tab` a receipt of its own, at once.
    pub(super) fn pay_lots(&mut self, tab: RunSpec) {
        let record = self.record_lots(&tab);
        self.journals.insert(tab.job.run, Journal { record, entries: Vec::new() });
        self.accept_lots(&tab.job);
        self.once_durable(tab.job.run, Move::Account);
    }

    /// For a tab that no worker has earned anything of.
    pub fn forget_tab(&mut self, tab: Id) {
        self.emit(Event::Commit(vec![Write::Delete(key::run(tab))]));
    }

    /// Those of earlier leaders for which answers may still be handed in.
    pub fn open_tabs(&self) -> Vec<(Id, Calculated)> {
        let tab = |&run| Some((run, open_tab(self.journals.get(&run)?)?.clone()));
        self.open_tabs.keys().filter_map(tab).collect()
    }

    /// Adds a true answer to one of those, unless it has that lot already.
    pub fn hand_in(&mut self, worker: Address, lot: &Lot) {
        let run = lot.job.run;
        if self.open_tabs.contains_key(&run)
            && let Some(Journal { record, .. }) = self.journals.get_mut(&run)
            && let Some(tab) = &mut record.calculated
            && tab.offered.remove(&lot.digest())
        {
            tracing::info!(%run, %worker, "an earlier leader's lot was handed in");
            tab.add((worker, lot.first));
            self.events.push_back(Event::Commit(vec![put(key::run(run), record)]));
        }
    }

    /// Each once all its lots are in, or its time is over.
    pub(super) fn close_tabs(&mut self) {
        let (now, journals) = (self.now, &self.journals);
        let is_over = |run: &Id, until: &mut Time| {
            *until <= now || journals.get(run).and_then(open_tab).is_none()
        };
        for (run, _) in Vec::from_iter(self.open_tabs.extract_if(.., is_over)) {
            match self.journals.get(&run).and_then(|it| it.record.calculated.as_ref()) {
                Some(tab) if tab.lots.is_empty() => self.drop_journal(run, Vec::new()),
                Some(_) => self.once_durable(run, Move::Account),
                None => {}
            }
            self.draw_up_receipts();
        }
        for (run, until) in self.open_tabs.clone() {
            self.record_wait(run, HANDING_IN - (until - now), BETWEEN_RECORDS);
        }
    }

    /// Records a false lot with its `bundle`, under a new run, unless one lie of this worker is
    /// enough already. Its trial goes before other replays, since it is sure to convict.
    pub fn accuse(&mut self, mut lot: DoubtRecord, bundle: &Bytes) {
        let liar = lot.false_lots_signer().filter(|liar| !self.convicts.contains(liar));
        let Some(liar) = liar else { return };
        let mut known = self.doubts.values().map(|it| &it.record);
        // The trial for another circuit may wait for a damaged shard.
        if known.any(|it| it.cut == lot.cut && it.false_lots_signer() == Some(liar)) {
            return;
        }
        let folder = Id(self.rng.random());
        (lot.job.run, lot.upload) = (folder, folder);
        lot.bundle = bundle.chunks(PIECE_BYTES).map(|piece| bundle.slice_ref(piece)).collect();
        let trial = self.task(folder, Work::Judge(Box::new(lot.clone())));
        self.record_doubt(&trial, lot);
        self.later.0.push_front(trial);
        self.start_later();
    }

    /// Whether more lots may go out, any of which may turn out false.
    pub(crate) fn has_room_for_false_lots(&self) -> bool {
        let pieces = self.doubts.values().flat_map(|it| &it.record.bundle);
        pieces.map(Bytes::len).sum::<usize>() < MOST_BYTES_ON_RECORD
    }

    /// Whether a false lot of this run's batch awaits its trial. Like any other, one that lacks a key
    /// counts for a day.
    pub(super) fn has_false_lot(&self, run: Id) -> bool {
        let Some(Journal { record: run, .. }) = self.journals.get(&run) else { return false };
        self.doubts.values().map(|it| &it.record).any(|lot @ DoubtRecord { job, .. }| {
            lot.false_lots_signer().is_some()
                && (&job.tenant, job.batch) == (&run.tenant, run.batch)
                && !self.has_long_lacked_a_key(job.run)
        })
    }
}
