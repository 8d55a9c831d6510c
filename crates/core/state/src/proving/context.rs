//! What runs, audits and receipts all work with: the time, the records, the tasks, and what trials wait for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand_chacha::ChaCha12Rng;
use shardproof_protocol::{Address, Id};

use super::{
    Event, Move, Next, Rules,
    damaged_keys::KeyWaits,
    doubts::Doubts,
    key_recalls::KeyRecalls,
    queue::TaskQueue,
    spares::Spares,
    tasks::{Task, Work},
};
use crate::{
    records::{Journal, Verdicts},
    task_error::TaskError,
    time::Time,
};

pub struct Context {
    pub rules: Rules,
    pub now: Time,
    pub rng: ChaCha12Rng,
    /// What new receipts name as their `history`.
    pub history: Id,
    /// The history of the latest restore which may have lost something.
    pub fork: Option<Id>,
    /// Of every run that is live or waits for its receipt, as they are on record.
    pub journals: BTreeMap<Id, Journal>,
    /// The runs that have failed in this term with nobody to blame.
    pub explained: BTreeSet<Id>,
    pub verdicts: Verdicts,
    pub convicts: BTreeSet<Address>,
    pub tasks: TaskQueue,
    pub doubts: Doubts,
    pub key_waits: KeyWaits,
    pub key_recalls: KeyRecalls,
    pub spares: Spares,
    pub events: VecDeque<Event>,
}

impl Context {
    pub fn is_live(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|journal| journal.record.proved.is_none())
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn once_durable(&mut self, run: Id, next: Move) {
        self.emit(Event::OnceDurable(Next(run, next)));
    }

    pub fn spawn(&mut self, run: Id, work: Work) {
        let task = self.tasks.add(run, work);
        self.emit(Event::Run(task));
    }

    pub fn fail_unless_spared(&mut self, task: &Task, error: TaskError) {
        let is_spared = match &task.work {
            Work::Compute(it) => it.computation.is_only_for_evidence(),
            work => matches!(work, Work::AwaitKey(_) | Work::Judge(_)),
        };
        match is_spared {
            true => {
                tracing::error!(run = %task.run, "some of its answers cannot be checked: {error}")
            }
            false => self.emit(Event::Failed(task.run, error.failure())),
        }
    }

    pub fn is_proved(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|it| it.record.is_proved())
    }

    pub fn has_tasks(&self, run: Id) -> bool {
        self.tasks.of(run).next().is_some()
    }

    pub fn try_again(&mut self, delay: Time, task: Task, is_later: bool) {
        self.tasks.stall(self.now + delay, task, is_later);
    }

    /// Starts the next replay that no run waits for. Returns the runs of those that have become needless.
    pub fn start_next_replay(&mut self) -> Vec<Id> {
        let mut needless = Vec::new();
        while let Some(mut task) = self.tasks.begin_later() {
            if matches!(&task.work, Work::Compute(it) if it.computation.is_needless(&self.convicts))
            {
                self.tasks.close(task.number);
                self.tasks.end_later(task.number);
                self.key_waits.remove(task.number);
                needless.push(task.run);
            } else {
                if let Work::Judge(doubt) = &mut task.work {
                    // One bundle for each liar is enough.
                    doubt.replies.retain(|it| !self.convicts.contains(&it.worker));
                }
                self.emit(Event::Run(task));
            }
        }
        needless
    }
}
