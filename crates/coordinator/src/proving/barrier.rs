//! One step of one run, asked of every chunk.
//!
//! A chunk is settled when all its replies are in and agree. Three doubts are settled by replay at
//! once: a malformed answer, a refusal, and two answers to one request.

use std::sync::Arc;

use shardproof_protocol::{Address, Id, Reply};
use shardproof_prover::{Answer, Combiner};

use super::{
    Event, Proving,
    entry::{Entry, Settled},
    run::Run,
    tasks::{Combine, Passed, Ruling, Settle, Task},
};
use crate::work::{Gathered, Opening, Outlook};

pub struct Barrier {
    combiner: Arc<Combiner>,
    chunks: Vec<(State, Settled)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    /// A task is deciding it.
    Doubted,
    Settled,
}

impl Barrier {
    /// What a convict had answered is asked again, rather than spend an attempt on it.
    pub fn strike(&mut self, liar: Address) {
        for (state, chunk) in &mut self.chunks {
            let is_tainted = chunk.replies.iter().any(|reply| reply.worker() == liar);
            if is_tainted && *state != State::Doubted && chunk.recomputed.is_none() {
                chunk.replies.retain(|reply| reply.worker() != liar);
                *state = State::Open;
            }
        }
    }
}

impl Run {
    pub fn ask(&mut self, chunk: u32) -> Option<Event> {
        let barrier = self.barrier.as_ref().filter(|_| self.assignment.has_slice(chunk))?;
        let request = self.assignment.chunk_request(chunk, &barrier.combiner);
        self.asked.insert(request.digest, (self.passed.len(), chunk));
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
        let open = vec![(State::Open, Settled::default()); chunks as usize];
        run.barrier = Some(Barrier { combiner, chunks: open });
        self.events.push_back(Event::Opened(id, opening));
        self.events.extend((0..chunks).filter_map(|chunk| run.ask(chunk)));
    }

    pub fn gathered(&mut self, Gathered { run: id, chunk, replies, mut late, outlook }: Gathered) {
        let Some(Run { barrier: Some(barrier), assignment, .. }) = self.runs.get_mut(&id) else {
            return;
        };
        let (state @ State::Open, settled) = &mut barrier.chunks[chunk as usize] else { return };
        let (place, query) = (assignment.key.place(chunk), barrier.combiner.query());
        let is_doubtful = outlook == Outlook::InputsUnavailable
            || replies.first().is_some_and(|first| !Answer::is_share(place, query, first.answer()))
            || replies.windows(2).any(|pair| pair[0].answer() != pair[1].answer());
        late.retain(|&worker| replies.iter().all(|reply| reply.worker() != worker));
        *settled = Settled { replies, recomputed: None, hedged: !late.is_empty(), late };
        if is_doubtful {
            *state = State::Doubted;
            let request = Arc::new(assignment.request(chunk, query.clone()));
            let (assignment, replies) = (assignment.clone(), settled.replies.clone());
            self.emit(Event::Withdrawn { run: id, chunk });
            self.settle(Settle { assignment, request, replies });
        } else if outlook == Outlook::Complete {
            *state = State::Settled;
            self.close_if_settled(id);
        }
    }

    /// Checks a reply that was not wanted against the answer that was taken.
    pub fn compare(&mut self, reply: Reply) {
        let asked =
            self.runs.values().find_map(|run| Some((run, run.asked.get(&reply.request())?)));
        let Some((run, &(barrier, chunk))) = asked else { return };
        let (combiner, taken) = match (run.passed.get(barrier), &run.barrier) {
            (Some(passed), _) => (&passed.combiner, &passed.entry.chunks[chunk as usize]),
            (None, Some(open)) => (&open.combiner, &open.chunks[chunk as usize].1),
            (None, None) => return,
        };
        if taken.replies.iter().all(|other| other.answer() == reply.answer()) {
            return;
        }
        let request = Arc::new(run.assignment.request(chunk, combiner.query().clone()));
        if request.digest() == reply.request() {
            let replies = taken.replies.iter().cloned().chain([reply]).collect();
            self.settle(Settle { assignment: run.assignment.clone(), request, replies });
        }
    }

    fn settle(&mut self, task: Settle) {
        self.events.extend(task.replies.iter().map(|reply| Event::Suspected(reply.worker(), true)));
        self.spawn(Task::Settle(task));
    }

    pub(super) fn ruled(&mut self, Ruling { request, tried, convictions, truth }: Ruling) {
        self.events.extend(tried.into_iter().map(|worker| Event::Suspected(worker, false)));
        let (id, chunk) = (request.job.run, request.place.chunk);
        let barrier = self.runs.get_mut(&id).and_then(|run| run.barrier.as_mut());
        match (truth, barrier.filter(|open| *open.combiner.query() == request.query)) {
            (Err(failure), _) => self.emit(Event::Failed(id, failure)),
            (Ok(truth), Some(barrier)) => {
                let (state, settled) = &mut barrier.chunks[chunk as usize];
                *state = State::Settled;
                settled.correct(truth);
                self.emit(Event::Withdrawn { run: id, chunk });
            }
            // If its barrier has passed with a lie in it, the proof will fail and blame will rewind.
            (Ok(_), None) => {}
        }
        self.convict(convictions);
        self.close_if_settled(id);
    }

    /// Hands a barrier that has all its answers to a task, which adds them and saves them.
    pub(super) fn close_if_settled(&mut self, id: Id) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| run.acknowledged) else { return };
        let is_settled = |open: &mut Barrier| open.chunks.iter().all(|c| c.0 == State::Settled);
        let Some(Barrier { combiner, chunks }) = run.barrier.take_if(is_settled) else { return };
        run.resumed = false;
        let entry =
            Arc::new(Entry { chunks: chunks.into_iter().map(|(_, chunk)| chunk).collect() });
        let combine =
            Combine { assignment: run.assignment.clone(), passed: Passed { combiner, entry } };
        self.emit(Event::Closed(id));
        self.spawn(Task::Combine(combine));
    }
}
