//! The test that reads every chunk, done by the fleet.
//!
//! A flawless run on another witness passes every check of its answers alone. What shows it up is
//! field work, so a randomly drawn worker repeats one barrier for each chunk, and disagreements are
//! settled like any other doubt. This only points at chunks. If it leads to no lie in the journal,
//! because colluders agreed or nobody answered, the leader tests every chunk itself.

use shardproof_protocol::Id;

use super::{
    Event, Proving,
    barrier::{Barrier, State},
    entry::Settled,
    tasks::Depth,
};
use crate::{
    time::{SECOND, Time},
    work::Opening,
};

/// The fleet has as long as the attempt took, in which it did far more, and at least this.
const LEAST_PATIENCE: Time = SECOND;

impl Proving {
    pub(super) fn repeat(&mut self, id: Id, barrier: usize) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let (passed, attempt) = (run.passed[barrier].clone(), run.attempt);
        // What the leader computed needs no repeating.
        let chunks = passed.entry.chunks.iter().map(|settled| match settled.recomputed {
            Some(_) => (State::Settled, settled.clone()),
            None => (State::Open, Settled::default()),
        });
        let until = Some(self.now + (run.failed_at - run.attempted_at).max(LEAST_PATIENCE));
        run.barrier = Some(Barrier { combiner: passed.combiner, chunks: chunks.collect(), until });
        let opening = Opening { barrier, attempt, replicas: 1, resumed: false };
        self.events.push_back(Event::Opened(id, opening));
        for (chunk, Settled { replies, recomputed, .. }) in (0..).zip(&passed.entry.chunks) {
            self.events.extend(run.ask(chunk));
            self.events.push_back(match recomputed {
                Some(_) => Event::Withdrawn { run: id, chunk },
                None => Event::Filled { run: id, chunk, reply: replies[0].clone() },
            });
        }
        self.close_if_settled(id);
    }

    pub(super) fn end_overdue_repeats(&mut self) {
        let is_overdue = |open: &mut Barrier| open.until.is_some_and(|until| self.now > until);
        let overdue = self
            .runs
            .iter_mut()
            .filter_map(|(&id, run)| Some((id, run.barrier.take_if(is_overdue)?)));
        for (id, barrier) in overdue.collect::<Vec<_>>() {
            self.repeated(id, barrier);
        }
    }

    pub(super) fn repeated(&mut self, id: Id, Barrier { combiner, chunks, .. }: Barrier) {
        let journal = &self.runs[&id].passed[combiner.barrier()].entry.chunks;
        let disputed =
            (0..).zip(chunks.iter().zip(journal)).filter(|(_, ((state, again), first))| {
                state.is_decided() && again.answer() != first.answer()
            });
        let disputed = disputed.map(|(chunk, _)| chunk).collect();
        self.emit(Event::Closed(id));
        self.blame(id, Depth::Repeated { disputed });
    }
}
