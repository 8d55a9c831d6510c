//! A receipt waits a day for damaged data, however often the leader changes.
//!
//! Leaders' clocks may differ, so the record has the time that has passed, and not when it began.

use std::collections::BTreeMap;

use shardproof_protocol::Id;

use super::Audits;
use crate::proving::Event;
use crate::proving::context::Context;
use crate::records::{key, put};
use crate::time::{SECOND, Time};

/// A change of leader adds at most this to the wait.
const BETWEEN_RECORDS: Time = 300 * SECOND;

impl Audits {
    /// How much of this `patience` earlier waits have left to the run.
    pub fn patience_left(&self, run: Id, patience: Time) -> Time {
        patience.saturating_sub(self.waited.get(&run).copied().unwrap_or(0))
    }

    /// To be called when one of its slices gives errors. The first call after the run's end starts the day.
    pub fn has_long_been_unread(&mut self, cx: &Context, run: Id) -> bool {
        let left = self.patience_left(run, cx.rules.wait_for_witness);
        let has_ended = cx.journals.contains_key(&run) && !cx.is_live(run);
        has_ended && *self.unread_until.entry(run).or_insert(cx.now + left) <= cx.now
    }

    pub fn record_waits(&mut self, cx: &mut Context) {
        let mut longest = BTreeMap::new();
        let passed = |end: &Time| cx.rules.wait_for_witness - end.saturating_sub(cx.now);
        let unread = self.unread_until.iter().map(|(&run, end)| (run, passed(end)));
        for (run, waited) in cx.waits_for_keys().chain(self.waits_for_slices(cx)).chain(unread) {
            longest.entry(run).and_modify(|it: &mut Time| *it = waited.max(*it)).or_insert(waited);
        }
        longest.into_iter().for_each(|(run, it)| self.record_wait(cx, run, it));
    }

    fn record_wait(&mut self, cx: &mut Context, run: Id, waited: Time) {
        let is_owed = cx.journals.contains_key(&run) && !self.unsolved.contains(&run);
        if is_owed && waited >= self.waited.get(&run).unwrap_or(&0) + BETWEEN_RECORDS {
            self.waited.insert(run, waited);
            cx.emit(Event::Commit(vec![put(key::waited(run), &waited)]));
        }
    }
}
