//! When each run is next visited. A run is visited soon after something has happened to it, or at
//! its next deadline. One that waits in the queue, or is between barriers, costs nothing.
//!
//! A lone job, or a small fleet, is watched closely. Otherwise visits must not multiply with the runs
//! and their lateness. So an answer that nobody else was asked for causes none, and neither does a deadline
//! that is kept: each worker has an *alarm*, which wakes its runs only once it is late.

use alloc::vec::Vec;
use core::cmp::Reverse;

use shardproof_accountable::{Address, Id};

use crate::{
    Scheduler, Time,
    runs::{Run, Slot},
    tuning::{
        BACKSTOP_PERIOD, LONE_PERIOD_FOR_EACH, QUIET_PERIODS, SMALL_POOL, STALL, VISIT_PERIOD,
        VISIT_PERIOD_FOR_EACH,
    },
};

impl Scheduler {
    /// Whether several jobs share so many workers that the leader's own time may be the limit.
    pub(crate) fn saves_time(&self) -> bool {
        self.admission.is_shared() && self.fleet.workers.len() > SMALL_POOL
    }

    /// A visit reads each wanted request, so the end of a barrier is watched most closely.
    pub(crate) fn period(&self, run: &Run) -> Time {
        let each =
            if self.admission.is_shared() { VISIT_PERIOD_FOR_EACH } else { LONE_PERIOD_FOR_EACH };
        VISIT_PERIOD + run.slots.len() as Time * each
    }

    /// The run is visited by then.
    pub(crate) fn wake(&mut self, id: Id, at: Time) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| at < run.wake) else { return };
        self.timer_queue.remove(&(run.wake, id));
        self.timer_queue.insert((at, id));
        run.wake = at;
    }

    /// One of the run's requests has been answered. That `is_plain` if no other worker had it.
    pub(crate) fn touch(&mut self, id: Id, is_plain: bool) {
        let run = &self.runs[&id];
        let is_routine = run.costs[run.barrier].is_timed && !run.lacks_room && run.open() > 1;
        if is_plain && is_routine && self.saves_time() {
            self.runs[&id].answered += 1;
            return self.reweigh(id);
        }
        self.wake(id, run.visited + self.period(run));
    }

    /// The worker's forecast has been made.
    pub(crate) fn set_alarm(&mut self, address: Address) {
        let worker = &mut self.fleet.workers[&address];
        let deadline = worker.deadline();
        if deadline < worker.alarm.unwrap_or(Time::MAX) {
            worker.alarm = Some(deadline);
            self.alarms.push(Reverse((deadline, address)));
        }
    }

    /// When [`Self::ring_alarms`] is next due.
    pub(crate) fn next_alarm(&self) -> Option<Time> {
        let first = self.alarms.peek().filter(|_| self.saves_time());
        first.map(|Reverse((deadline, _))| deadline + self.slack.at(self.now))
    }

    /// Wakes the runs that wait for a worker who has just become late.
    fn ring_alarms(&mut self) {
        let (passed, saves_time) = (self.passed(), self.saves_time());
        while let Some(&Reverse((at, address))) = self.alarms.peek().filter(|it| it.0.0 <= passed) {
            self.alarms.pop();
            let worker = self.fleet.workers.get_mut(&address);
            let Some(worker) = worker.filter(|it| it.alarm == Some(at)) else { continue };
            worker.alarm = None;
            if worker.deadline() > passed {
                self.set_alarm(address);
            } else if saves_time {
                let owed = worker.owed.iter().filter(|it| it.is_wanted);
                for id in Vec::from_iter(owed.map(|it| it.run)) {
                    self.wake(id, self.runs.get(&id).map_or(0, |run| run.next_hedging));
                }
            }
        }
    }

    /// Takes the runs that are due off the agenda.
    pub(crate) fn due_runs(&mut self) -> Vec<Id> {
        self.ring_alarms();
        let mut due = Vec::new();
        while let Some(&(_, id)) = self.timer_queue.first().filter(|(at, _)| *at <= self.now) {
            self.timer_queue.pop_first();
            (self.runs[&id].wake, self.runs[&id].visited) = (Time::MAX, self.now);
            due.push(id);
        }
        due
    }

    /// Puts a run that has just been served back, at its next deadline.
    pub(crate) fn schedule(&mut self, id: Id) {
        let (run, saves_time) = (&self.runs[&id], self.saves_time());
        let (soon, patience) = (self.now + self.period(run), self.patience(run));
        // Overdue runs are visited together, so that they take turns for the idle workers.
        let next_draw = (self.now + 1).next_multiple_of(BACKSTOP_PERIOD);
        let overdue = |slot: &Slot| {
            let allowances = self.now.saturating_sub(slot.since) / slot.allowance;
            // A stretch can end at any time, and only a visit finds that out.
            let after = |allowances| slot.since + allowances * slot.allowance / run.stretch;
            match saves_time && allowances > 0 && !slot.has_vacancy(allowances) {
                // The last resort counts no more than a stall between two visits.
                true => after(allowances + 1).min(self.now + STALL),
                false => after(1),
            }
        };
        let draws = run.slots.values().map(|slot| overdue(slot).max(next_draw));
        let mut wake = draws.fold(self.now + QUIET_PERIODS * self.period(run), Time::min);
        let passed = self.passed();
        for slot in run.slots.values() {
            if wake <= soon {
                break;
            }
            let late = self.placed(run, slot).map(|at| self.fleet.workers[at].deadline()).max();
            let offer = match late {
                None => 0,
                Some(at) if !saves_time => at.saturating_add(patience),
                Some(at) if at <= passed => (at + patience).max(slot.next_offer[1]),
                // Its worker's alarm will ring.
                Some(_) => continue,
            };
            wake = wake.min(offer.max(soon));
        }
        self.wake(id, wake);
    }

    /// Deadlines up to this have passed.
    fn passed(&self) -> Time {
        self.now.saturating_sub(self.slack.at(self.now))
    }
}
