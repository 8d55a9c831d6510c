//! A receipt waits a day for damaged data, however often the leader changes.
//!
//! Leaders' clocks may differ, so the record has the time that has passed, and not when it began.

use std::collections::BTreeMap;

use shardproof_protocol::Id;

use super::{Event, Proving};
use crate::records::{key, put};
use crate::time::{SECOND, Time};

/// A change of leader adds at most this to the wait.
const BETWEEN_RECORDS: Time = 300 * SECOND;

impl Proving {
    /// How much of this `patience` earlier waits have left to the run.
    pub(super) fn patience_left(&self, run: Id, patience: Time) -> Time {
        patience.saturating_sub(self.waited.get(&run).copied().unwrap_or(0))
    }

    pub(super) fn record_waits(&mut self) {
        let mut longest = BTreeMap::new();
        for (run, waited) in self.waits_for_keys().chain(self.waits_for_slices()) {
            longest.entry(run).and_modify(|it: &mut Time| *it = waited.max(*it)).or_insert(waited);
        }
        for (run, waited) in longest {
            let is_owed = self.journals.contains_key(&run) && !self.audits.unsolved.contains(&run);
            if is_owed && waited >= self.waited.get(&run).unwrap_or(&0) + BETWEEN_RECORDS {
                self.waited.insert(run, waited);
                self.emit(Event::Commit(vec![put(key::waited(run), &waited)]));
            }
        }
    }
}
