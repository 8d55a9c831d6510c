//! The leader is the worker of last resort.
//!
//! The [backstop](crate::backstop) needs one honest worker within the operator's limits. Without
//! one, a job would wait for as long as the quickest truthful worker chose. So once a run has been
//! *held* for long in all, the leader computes its overdue requests itself, one at a time.
//!
//! A run is held while connected workers owe it an answer, and none comes. A later turn may rightly
//! wait behind others, so it is held only while the whole fleet gives no answer. Overload therefore
//! puts no work on the leader.

use shardproof_accountable::Id;

use crate::{
    Command, SECOND, Scheduler, Time,
    runs::Slot,
    tuning::{PRESSING, STALL},
};

/// For how long a run may be held,
const PATIENCE: Time = 10 * SECOND;
/// or one that has had no answer at all, whose inputs are more likely slow to come.
const PATIENCE_AT_FIRST: Time = 60 * SECOND;

impl Scheduler {
    pub(crate) fn review_hold(&mut self, id: Id) {
        let run = &self.runs[&id];
        let others = if self.admission.is_first(id) { 0 } else { self.answered_at };
        let quiet_since = run.moved_at.max(others);
        // A lone worker can stretch the allowances by holding its answers back.
        let is_held = |slot: &Slot| {
            self.now >= quiet_since.max(slot.since) + PRESSING * slot.allowance / run.stretch
                && slot.asked.iter().any(|(it, _)| self.fleet.workers[it].is_heard(self.now))
        };
        // Workers take a run's chunks in order, so the last is the least likely to be under way.
        let held = run.slots.iter().rfind(|(_, slot)| is_held(slot)).map(|(&chunk, _)| chunk);
        let is_unanswered = run.barrier == 0 && run.slots.len() + run.unready() == run.homes.len();
        let patience = if is_unanswered && run.attempt == 1 { PATIENCE_AT_FIRST } else { PATIENCE };
        let run = &mut self.runs[&id];
        let passed = self.now - core::mem::replace(&mut run.hold.counted_at, self.now);
        let Some(chunk) = held.filter(|_| run.is_acknowledged && !run.is_repeat) else { return };
        run.hold.sum += passed.min(STALL);
        if run.hold.sum >= patience {
            self.commands.push_back(Command::LastResort { run: id, chunk });
        }
    }
}
