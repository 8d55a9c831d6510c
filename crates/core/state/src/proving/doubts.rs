//! A doubted reply is in no journal, so it has a record of its own until it has been replayed.
//!
//! Nothing waits for that record. The next leader replays it by itself, whatever has become of its run.

use shardproof_accountable::Computation;
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_writes::Write;

use super::{
    Event, Proving,
    tasks::{Task, Work},
};
use crate::records::{DoubtRecord, Journal, encode, key};

/// Identities can be made faster than they are judged. So while this many replays wait, strangers
/// get no new request, and only what they owe already can add to the queue.
const MOST_LATER: usize = 256;
/// Nor while this many are on record, as when the store fails each replay. Those that wait for a
/// damaged key do not count: they may stay for good, and pause their own circuit instead.
const MOST_ON_RECORD: usize = 2048;

/// A record, as the task that replays it holds it.
pub struct Doubt {
    key: String,
    pub record: DoubtRecord,
}

impl Proving {
    /// Whether strangers must wait until more junk has been judged.
    pub(crate) fn is_flooded(&self) -> bool {
        self.later.0.len() >= MOST_LATER
            || self.doubts.len() >= MOST_ON_RECORD + self.key_waits.len()
    }

    /// Queues a computation that its run does not wait for. One that may convict is never dropped.
    pub(super) fn compute_later(&mut self, run: Id, computation: Computation) {
        if self.is_flooded() && computation.is_optional() && !computation.may_convict() {
            return;
        }
        let task = self.computing(run, computation);
        self.later.0.push_back(task);
        self.start_later();
    }

    pub(super) fn record_doubt(&mut self, task: &Task, record: DoubtRecord) {
        // A reply that differs from a convict's is no sign of a new lie.
        let is_explained = record.replies.iter().any(|it| self.convicts.contains(&it.worker));
        if !is_explained {
            let value = encode(&record);
            let key = key::doubt(Digest::of(&value));
            self.emit(Event::Commit(vec![Write::Put(key.clone(), value)]));
            self.doubts.insert(task.number, Doubt { key, record });
        }
    }

    /// An earlier leader has recorded it.
    pub(super) fn take_over_doubt(&mut self, key: String, record: DoubtRecord) {
        let task = self.task(record.job.run, Work::Judge(Box::new(record.clone())));
        self.doubts.insert(task.number, Doubt { key, record });
        self.later.0.push_back(task);
    }

    /// The task is over, and its verdicts have been committed.
    pub(super) fn close_doubt(&mut self, task: u64) {
        if let Some(Doubt { key, record }) = self.doubts.remove(&task) {
            let pieces = (0..record.bundle.len()).map(|it| key::false_lot(record.job.run, it));
            self.emit(Event::Commit(pieces.chain([key]).map(Write::Delete).collect()));
        }
    }

    /// The task lacks a slice. Its record stays with the run's journal, in case the witness is sent again.
    pub(super) fn leave_doubt_to_audit(&mut self, task: &Task) {
        if self.journals.contains_key(&task.run)
            && let Some(doubt) = self.doubts.remove(&task.number)
        {
            self.sliceless_doubts.entry(task.run).or_default().push(doubt);
        }
    }

    /// Their slices may have spares by now.
    pub(super) fn retry_sliceless_doubts(&mut self, run: Id) {
        let doubts = self.sliceless_doubts.remove(&run).into_iter().flatten();
        doubts.for_each(|Doubt { key, record }| self.take_over_doubt(key, record));
    }

    pub(super) fn sliceless_doubts_of(&self, run: Id) -> Vec<DoubtRecord> {
        self.sliceless_doubts.get(&run).into_iter().flatten().map(|it| it.record.clone()).collect()
    }

    /// Forgets those of a run whose journal is dropped. Returns what deletes their records.
    pub(super) fn drop_sliceless_doubts(&mut self, run: Id) -> Vec<Write> {
        let doubts = self.sliceless_doubts.remove(&run).into_iter().flatten();
        doubts.map(|doubt| Write::Delete(doubt.key)).collect()
    }

    pub(super) fn has_doubts(&self, run: Id) -> bool {
        self.sliceless_doubts.contains_key(&run)
            || self.doubts.values().any(|it| it.record.job.run == run)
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

    /// Those whose slices a replay has yet to read.
    pub(super) fn doubted_uploads(&self) -> impl Iterator<Item = Id> {
        self.doubts.values().map(|it| it.record.upload)
    }
}
