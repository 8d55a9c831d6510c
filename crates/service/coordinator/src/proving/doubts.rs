//! Replies that are settled by replay at once: a malformed answer, a refusal, and two answers to
//! one request.
//!
//! One false reply convicts, so a worker is on trial for one chunk of a run at a time. Its other
//! doubtful chunks wait for the ruling, and go back to the fleet if that is a conviction.

use std::sync::Arc;

use shardproof_protocol::{Id, Reply};

use super::{
    Event, Proving,
    barrier::State,
    run::Run,
    tasks::{Ruling, Settle, Task},
};

impl Run {
    fn is_on_trial(&self, replies: &[Reply]) -> bool {
        replies.iter().any(|reply| self.on_trial.contains(&reply.worker()))
    }
}

impl Proving {
    /// Starts the replay of a doubtful chunk of the open barrier, unless it must wait.
    pub(super) fn doubt(&mut self, id: Id, chunk: u32) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let Some(open) = &run.barrier else { return };
        let (State::Doubted, settled) = &open.chunks[chunk as usize] else { return };
        if run.is_on_trial(&settled.replies) {
            return;
        }
        let request = Arc::new(run.assignment.request(chunk, open.combiner.query().clone()));
        let (assignment, replies) = (run.assignment.clone(), settled.replies.clone());
        run.barrier.iter_mut().for_each(|open| open.chunks[chunk as usize].0 = State::Replayed);
        self.emit(Event::Withdrawn { run: id, chunk });
        self.events.extend(replies.iter().map(|reply| Event::Suspected(reply.worker(), true)));
        self.settle(Settle { assignment, request, replies });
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
        let (is_same_request, challenger) = (request.digest() == reply.request(), reply.worker());
        let replies: Vec<_> = taken.replies.iter().cloned().chain([reply]).collect();
        let is_explained = replies.iter().any(|reply| self.convicts.contains(&reply.worker()));
        if is_same_request && !is_explained && !run.is_on_trial(&replies) {
            self.settle(Settle { assignment: run.assignment.clone(), request, replies });
            // Not the other side, or any loser of a race could have an honest worker rested.
            self.emit(Event::Suspected(challenger, true));
        }
    }

    fn settle(&mut self, task: Settle) {
        let tried = task.replies.iter().map(Reply::worker);
        self.runs.entry(task.request.job.run).and_modify(|run| run.on_trial.extend(tried));
        self.spawn(Task::Settle(task));
    }

    pub(super) fn ruled(&mut self, Ruling { request, tried, convictions, truth }: Ruling) {
        let (id, chunk) = (request.job.run, request.place.chunk);
        self.events.extend(tried.iter().map(|&worker| Event::Suspected(worker, false)));
        let truth = match truth {
            Ok(truth) => truth,
            Err(failure) => {
                self.emit(Event::Failed(id, failure));
                return self.convict(convictions);
            }
        };
        let Some(run) = self.runs.get_mut(&id) else { return self.convict(convictions) };
        run.on_trial.retain(|worker| !tried.contains(worker));
        let chunks = run.assignment.chunks();
        // If its barrier has passed with a lie in it, the proof will fail and blame will rewind.
        if let Some(open) = run.barrier.as_mut().filter(|b| *b.combiner.query() == request.query) {
            let (state, settled) = &mut open.chunks[chunk as usize];
            *state = State::Settled;
            settled.correct(truth);
            self.emit(Event::Withdrawn { run: id, chunk });
        }
        self.convict(convictions);
        (0..chunks).for_each(|waiting| self.doubt(id, waiting));
        self.close_if_settled(id);
    }
}
