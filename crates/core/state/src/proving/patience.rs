//! A receipt waits a day for damaged data, however often the leader changes.
//!
//! Leaders' clocks may differ, so the record has the time that has passed, and not when it began.

use std::collections::BTreeMap;

use shardproof_protocol::Id;

use super::{Event, Proving, TASK_RETRY_DELAY, Task, Work};
use crate::records::{key, put};
use crate::task_error::TaskError;
use crate::time::{SECOND, Time};

/// A change of leader adds at most this to the wait.
const BETWEEN_RECORDS: Time = 300 * SECOND;
/// Audits run one at a time, so one that cannot end must leave the others room.
const BETWEEN_AUDITS: Time = 10 * SECOND;

impl Proving {
    /// How much of this `patience` earlier waits have left to the run.
    pub(super) fn patience_left(&self, run: Id, patience: Time) -> Time {
        patience.saturating_sub(self.waited.get(&run).copied().unwrap_or(0))
    }

    /// A slice of the task only gives errors. The task is tried again, and holds up no other run's.
    /// A day after its run has ended, it does without the slice.
    pub(super) fn cannot_read(&mut self, mut task: Task, what: String) {
        let (run, is_overdue) = (task.run, self.has_long_been_unread(task.run));
        tracing::warn!(%run, "a slice cannot be read: {what}");
        match &mut task.work {
            Work::Audit(audit) => {
                audit.is_overdue = is_overdue;
                self.audits.end(audit);
                self.try_again(BETWEEN_AUDITS, task, false);
                self.start_what_waits();
            }
            _ if is_overdue => self.finished(task, Err(TaskError::Lost(what))),
            _ => self.stall(task, TASK_RETRY_DELAY),
        }
    }

    /// To be called when one of its slices gives errors. The first call after the run's end starts the day.
    pub(super) fn has_long_been_unread(&mut self, run: Id) -> bool {
        let left = self.patience_left(run, self.rules.wait_for_witness);
        let has_ended = self.journals.contains_key(&run) && !self.is_live(run);
        has_ended && *self.unread_until.entry(run).or_insert(self.now + left) <= self.now
    }

    pub(super) fn record_waits(&mut self) {
        let mut longest = BTreeMap::new();
        let passed = |end: &Time| self.rules.wait_for_witness - end.saturating_sub(self.now);
        let unread = self.unread_until.iter().map(|(&run, end)| (run, passed(end)));
        for (run, waited) in self.waits_for_keys().chain(self.waits_for_slices()).chain(unread) {
            longest.entry(run).and_modify(|it: &mut Time| *it = waited.max(*it)).or_insert(waited);
        }
        longest.into_iter().for_each(|(run, it)| self.record_wait(run, it));
    }

    fn record_wait(&mut self, run: Id, waited: Time) {
        let is_owed = self.journals.contains_key(&run) && !self.audits.unsolved.contains(&run);
        if is_owed && waited >= self.waited.get(&run).unwrap_or(&0) + BETWEEN_RECORDS {
            self.waited.insert(run, waited);
            self.emit(Event::Commit(vec![put(key::waited(run), &waited)]));
        }
    }
}
