//! When each run is next visited. A run is visited soon after something has happened to it, or at
//! its next deadline. One that waits in the queue, or is between barriers, costs nothing.

use alloc::vec::Vec;

use shardproof_accountable::Id;

use crate::{
    Scheduler, Time,
    runs::{Run, Slot},
    tuning::{
        BACKSTOP_PERIOD, LONE_PERIOD_FOR_EACH, QUIET_PERIODS, VISIT_PERIOD, VISIT_PERIOD_FOR_EACH,
    },
};

impl Scheduler {
    /// A visit reads each wanted request, so the end of a barrier is watched most closely.
    pub(crate) fn period(&self, run: &Run) -> Time {
        let each =
            if self.admission.is_shared() { VISIT_PERIOD_FOR_EACH } else { LONE_PERIOD_FOR_EACH };
        VISIT_PERIOD + run.slots.len() as Time * each
    }

    /// The run is visited by then.
    pub(crate) fn wake(&mut self, id: Id, at: Time) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| at < run.wake) else { return };
        self.agenda.remove(&(run.wake, id));
        self.agenda.insert((at, id));
        run.wake = at;
    }

    /// One of the run's requests has been answered.
    pub(crate) fn touch(&mut self, id: Id) {
        let run = &self.runs[&id];
        self.wake(id, run.visited + self.period(run));
    }

    /// Takes the runs that are due off the agenda.
    pub(crate) fn due_runs(&mut self) -> Vec<Id> {
        let mut due = Vec::new();
        while let Some(&(_, id)) = self.agenda.first().filter(|(at, _)| *at <= self.now) {
            self.agenda.pop_first();
            (self.runs[&id].wake, self.runs[&id].visited) = (Time::MAX, self.now);
            due.push(id);
        }
        due
    }

    /// Puts a run that has just been served back, at its next deadline.
    pub(crate) fn schedule(&mut self, id: Id) {
        let (run, patience) = (&self.runs[&id], self.patience(&self.runs[&id]));
        let soon = self.now + self.period(run);
        // Overdue runs are visited together, so that they take turns for the idle workers.
        let next_draw = (self.now + 1).next_multiple_of(BACKSTOP_PERIOD);
        // A stretch can end at any time, and only a visit finds that out.
        let overdue = |slot: &Slot| slot.since + slot.allowance / run.stretch;
        let draws = run.slots.values().map(|slot| overdue(slot).max(next_draw));
        let mut wake = draws.fold(self.now + QUIET_PERIODS * self.period(run), Time::min);
        for slot in run.slots.values() {
            if wake <= soon {
                break;
            }
            let late = self.placed(run, slot).map(|at| self.fleet.workers[at].deadline()).max();
            wake = wake.min(late.map_or(0, |deadline| deadline.saturating_add(patience)).max(soon));
        }
        self.wake(id, wake);
    }
}
