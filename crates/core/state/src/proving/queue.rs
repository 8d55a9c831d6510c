//! The tasks that are not over: under way, waiting for their turn, or waiting to be tried again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use shardproof_protocol::{Address, Id};

use super::tasks::{Task, Work};
use crate::time::Time;

#[derive(Default)]
pub struct TaskQueue {
    /// Each with its run, and the worker whom it probably convicts.
    open: BTreeMap<u64, (Id, Option<Address>)>,
    so_far: u64,
    /// Replays that no run waits for. They run one at a time.
    later: VecDeque<Task>,
    /// The one of those that does.
    running_later: Option<u64>,
    /// When each is tried again, and whether it is one of those replays.
    stalled: VecDeque<(Time, Task, bool)>,
}

impl TaskQueue {
    pub fn add(&mut self, run: Id, work: Work) -> Task {
        let suspect = match &work {
            Work::Compute(it) => it.computation.suspect(),
            Work::Judge(doubt) => doubt.false_lots_signer(),
            _ => None,
        };
        self.add_against(suspect, run, work)
    }

    pub fn add_against(&mut self, suspect: Option<Address>, run: Id, work: Work) -> Task {
        self.so_far += 1;
        self.open.insert(self.so_far, (run, suspect));
        Task { number: self.so_far, run, work }
    }

    /// Returns its run, unless it was over already.
    pub fn close(&mut self, task: u64) -> Option<Id> {
        self.open.remove(&task).map(|(run, _)| run)
    }

    pub fn next_number(&self) -> u64 {
        self.so_far + 1
    }

    pub fn is_open(&self, task: u64) -> bool {
        self.open.contains_key(&task)
    }

    pub fn among(&self, numbers: Range<u64>) -> impl Iterator<Item = u64> {
        self.open.range(numbers).map(|(&task, _)| task)
    }

    pub fn of(&self, run: Id) -> impl Iterator<Item = u64> {
        self.open.iter().filter(move |(_, (of, _))| *of == run).map(|(&task, _)| task)
    }

    pub fn suspects(&self) -> impl Iterator<Item = Address> {
        self.open.values().filter_map(|(_, suspect)| *suspect)
    }

    pub fn take_suspect(&mut self, task: u64) -> Option<Address> {
        self.open.get_mut(&task)?.1.take()
    }

    pub fn push_later(&mut self, task: Task) {
        self.later.push_back(task);
    }

    pub fn waiting_later(&self) -> usize {
        self.later.len()
    }

    /// The next of those, unless one runs. It does from now on.
    pub fn begin_later(&mut self) -> Option<Task> {
        let task = self.later.pop_front_if(|_| self.running_later.is_none())?;
        self.running_later = Some(task.number);
        Some(task)
    }

    /// Returns whether this was the one that ran.
    pub fn end_later(&mut self, task: u64) -> bool {
        self.running_later.take_if(|running| *running == task).is_some()
    }

    pub fn stall(&mut self, until: Time, task: Task, is_later: bool) {
        let place = self.stalled.partition_point(|it| it.0 <= until);
        self.stalled.insert(place, (until, task, is_later));
    }

    /// These tasks, if they are stalled, need wait no longer.
    pub fn wake(&mut self, now: Time, tasks: &BTreeSet<u64>) {
        if !tasks.is_empty() {
            let woken = self.stalled.iter_mut().filter(|(_, it, _)| tasks.contains(&it.number));
            woken.for_each(|(at, ..)| *at = now);
            self.stalled.make_contiguous().sort_by_key(|(at, ..)| *at);
        }
    }

    /// One whose stall is over, with its `is_later`.
    pub fn next_due(&mut self, now: Time) -> Option<(Task, bool)> {
        self.stalled.pop_front_if(|it| it.0 <= now).map(|(_, task, is_later)| (task, is_later))
    }
}
