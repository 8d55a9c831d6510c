//! A doubted reply is in no journal, so it has a record of its own until it has been replayed.
//!
//! Nothing waits for that record. The next leader replays it by itself, whatever has become of its run.

use std::collections::BTreeMap;

use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_writes::Write;

use super::context::Context;
use super::{
    Event,
    tasks::{Task, Work},
};
use crate::records::{DoubtRecord, Journal, encode, key};

/// Identities can be made faster than they are judged. So while this many replays wait, strangers
/// get no new request, and only what they owe already can add to the queue.
const MOST_LATER: usize = 256;
/// Nor while this many are on record, as when the store fails each replay. Those that wait for a
/// damaged key do not count: they may stay for good, and pause their own circuit instead.
const MOST_ON_RECORD: usize = 2048;

#[derive(Default)]
pub struct Doubts {
    /// By the task that replays it.
    by_task: BTreeMap<u64, Doubt>,
    /// Those whose slices are lost, by run. Its audit replays them.
    sliceless: BTreeMap<Id, Vec<Doubt>>,
}

/// A record, as the task that replays it holds it.
struct Doubt {
    key: String,
    record: DoubtRecord,
}

impl Doubts {
    pub fn of_task(&self, task: u64) -> Option<&DoubtRecord> {
        self.by_task.get(&task).map(|it| &it.record)
    }

    /// Those that tasks hold.
    pub fn records(&self) -> impl Iterator<Item = &DoubtRecord> {
        self.by_task.values().map(|it| &it.record)
    }
}

impl Context {
    pub fn is_flooded(&self) -> bool {
        self.tasks.waiting_later() >= MOST_LATER
            || self.doubts.by_task.len() >= MOST_ON_RECORD + self.key_waits.len()
    }

    pub fn record_doubt(&mut self, task: &Task, record: DoubtRecord) {
        // A reply that differs from a convict's is no sign of a new lie.
        let is_explained = record.replies.iter().any(|it| self.convicts.contains(&it.worker));
        if !is_explained {
            let value = encode(&record);
            let key = key::doubt(Digest::of(&value));
            self.emit(Event::Commit(vec![Write::Put(key.clone(), value)]));
            self.doubts.by_task.insert(task.number, Doubt { key, record });
        }
    }

    /// An earlier leader has recorded it.
    pub fn take_over_doubt(&mut self, key: String, record: DoubtRecord) {
        let task = self.tasks.add(record.job.run, Work::Judge(Box::new(record.clone())));
        self.doubts.by_task.insert(task.number, Doubt { key, record });
        self.tasks.push_later(task);
    }

    /// The task is over, and its verdicts have been committed.
    pub fn close_doubt(&mut self, task: u64) {
        if let Some(Doubt { key, record }) = self.doubts.by_task.remove(&task) {
            let pieces = (0..record.bundle.len()).map(|it| key::false_lot(record.job.run, it));
            self.emit(Event::Commit(pieces.chain([key]).map(Write::Delete).collect()));
        }
    }

    /// The task lacks a slice. Its record stays with the run's journal, in case the witness is sent again.
    pub fn leave_doubt_to_audit(&mut self, task: &Task) {
        if self.journals.contains_key(&task.run)
            && let Some(doubt) = self.doubts.by_task.remove(&task.number)
        {
            self.doubts.sliceless.entry(task.run).or_default().push(doubt);
        }
    }

    /// Their slices may have spares by now.
    pub fn retry_sliceless_doubts(&mut self, run: Id) {
        let doubts = self.doubts.sliceless.remove(&run).into_iter().flatten();
        doubts.for_each(|Doubt { key, record }| self.take_over_doubt(key, record));
    }

    pub fn sliceless_doubts_of(&self, run: Id) -> Vec<DoubtRecord> {
        self.doubts.sliceless.get(&run).into_iter().flatten().map(|it| it.record.clone()).collect()
    }

    /// Forgets those of a run whose journal is dropped. Returns what deletes their records.
    pub fn drop_sliceless_doubts(&mut self, run: Id) -> Vec<Write> {
        let doubts = self.doubts.sliceless.remove(&run).into_iter().flatten();
        doubts.map(|doubt| Write::Delete(doubt.key)).collect()
    }

    pub fn has_doubts(&self, run: Id) -> bool {
        self.doubts.sliceless.contains_key(&run)
            || self.doubts.records().any(|it| it.job.run == run)
    }

    /// Whether a false lot of this run's batch awaits its trial. Like any other, one that lacks a key
    /// counts for a day.
    pub fn has_false_lot(&self, run: Id) -> bool {
        let Some(Journal { record: run, .. }) = self.journals.get(&run) else { return false };
        self.doubts.records().any(|lot @ DoubtRecord { job, .. }| {
            lot.false_lots_signer().is_some()
                && (&job.tenant, job.batch) == (&run.tenant, run.batch)
                && !self.has_long_lacked_a_key(job.run)
        })
    }
}
