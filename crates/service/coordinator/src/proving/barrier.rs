//! One step of one run, asked of every chunk.
//!
//! A chunk is settled when all its replies are in and agree.

use std::sync::Arc;

use shardproof_protocol::{Address, Id};
use shardproof_prover::{Answer, Combiner};

use super::{
    Event, Proving,
    entry::{Entry, Settled},
    run::Run,
    tasks::{Combine, Passed, Task},
};
use crate::{
    time::Time,
    work::{Gathered, Opening, Outlook},
};

pub struct Barrier {
    pub combiner: Arc<Combiner>,
    pub chunks: Vec<(State, Settled)>,
    /// If it has been passed, and is being repeated for blame: when that ends at the latest.
    pub until: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Open,
    /// It waits for the end of another trial of one of its workers.
    Doubted,
    /// A task is deciding it.
    Replayed,
    /// Its workers agree.
    Agreed,
    /// By a ruling or an earlier attempt. The scheduler is done with it.
    Settled,
}

impl State {
    pub fn is_decided(self) -> bool {
        matches!(self, Self::Agreed | Self::Settled)
    }
}

impl Barrier {
    /// What a convict had answered is asked again, rather than spend an attempt on it.
    pub fn strike(&mut self, liar: Address) {
        for (state, chunk) in &mut self.chunks {
            let is_tainted = chunk.replies.iter().any(|reply| reply.worker() == liar);
            if is_tainted && !matches!(state, State::Replayed | State::Settled) {
                chunk.replies.retain(|reply| reply.worker() != liar);
                *state = State::Open;
            }
        }
    }
}

impl Run {
    pub fn ask(&mut self, chunk: u32) -> Option<Event> {
        let barrier = self.barrier.as_ref().filter(|_| self.assignment.has_slices(chunk))?;
        let request = self.assignment.chunk_request(chunk, &barrier.combiner);
        self.asked.insert(request.digest, (barrier.combiner.barrier(), chunk));
        Some(Event::Ask { run: self.assignment.job.run, chunk, request })
    }
}

impl Proving {
    pub(super) fn open_barrier(&mut self, id: Id, combiner: Arc<Combiner>) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let (barrier, attempt, chunks) = (combiner.barrier(), run.attempt, run.assignment.chunks());
        // If no challenge depends on a step, blame repairs it without a rerun, and it needs none.
        let replicas = match run.assignment.plan.barriers()[barrier].feeds_challenge {
            true => 2 * attempt.saturating_sub(self.rules.optimistic_attempts) as usize,
            false => 0,
        };
        let opening = Opening { barrier, attempt, replicas, resumed: run.resumed };
        let mut kept = run.kept.take(barrier, combiner.query()).into_iter();
        let open = (0..chunks).map(|_| match kept.next().flatten() {
            Some(settled) => (State::Settled, settled),
            None => (State::Open, Settled::default()),
        });
        let open: Vec<_> = open.collect();
        let is_kept: Vec<_> = open.iter().map(|(state, _)| *state == State::Settled).collect();
        run.barrier = Some(Barrier { combiner, chunks: open, until: None });
        self.events.push_back(Event::Opened(id, opening));
        for (chunk, is_kept) in (0..).zip(is_kept) {
            self.events.extend(run.ask(chunk));
            self.events.extend(is_kept.then_some(Event::Withdrawn { run: id, chunk }));
        }
        self.close_if_settled(id);
    }

    pub fn gathered(&mut self, Gathered { run: id, chunk, replies, mut late, outlook }: Gathered) {
        let Some(Run { barrier: Some(barrier), assignment, .. }) = self.runs.get_mut(&id) else {
            return;
        };
        let (state @ (State::Open | State::Doubted), settled) = &mut barrier.chunks[chunk as usize]
        else {
            return;
        };
        let (place, query) = (assignment.key.place(chunk), barrier.combiner.query());
        let is_doubtful = outlook == Outlook::InputsUnavailable
            || replies.first().is_some_and(|first| {
                !Answer::is_share(place, barrier.combiner.layout(), query, first.answer())
            })
            || replies.windows(2).any(|pair| pair[0].answer() != pair[1].answer());
        late.retain(|&worker| replies.iter().all(|reply| reply.worker() != worker));
        *settled = Settled { replies, recomputed: None, hedged: !late.is_empty(), late };
        *state = match outlook {
            _ if is_doubtful => State::Doubted,
            Outlook::Complete => State::Agreed,
            _ => State::Open,
        };
        self.doubt(id, chunk);
        self.close_if_settled(id);
    }

    /// Hands a barrier that has all its answers to a task, which adds them and saves them.
    pub(super) fn close_if_settled(&mut self, id: Id) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| run.acknowledged) else { return };
        let is_settled = |open: &mut Barrier| open.chunks.iter().all(|c| c.0.is_decided());
        let (combiner, chunks) = match run.barrier.take_if(is_settled) {
            Some(Barrier { combiner, chunks, until: None }) => (combiner, chunks),
            Some(repeated) => return self.repeated(id, repeated),
            None => return,
        };
        run.resumed = false;
        let entry =
            Arc::new(Entry { chunks: chunks.into_iter().map(|(_, chunk)| chunk).collect() });
        let combine =
            Combine { assignment: run.assignment.clone(), passed: Passed { combiner, entry } };
        self.emit(Event::Closed(id));
        self.spawn(Task::Combine(combine));
    }
}
