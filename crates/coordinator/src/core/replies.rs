//! What comes back from workers, and the doubts that are settled by replay at once: a malformed
//! answer, a refusal, or two answers to one request.

use std::{sync::Arc, time::Duration};

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Dropped, Id, Reply, Request, api::SpanOutcome};
use shardproof_prover::Answer;

use super::{
    Core, MILLISECOND, SECOND, Time,
    barrier::{Role, Slot, State},
    fleet::Errand,
};
use crate::tasks::{Ruling, Settle, Task};

/// How long a worker under suspicion is given nothing, if the replay takes that long.
const SUSPICION: Time = 5 * SECOND;
const REST: Time = 250 * MILLISECOND;
/// When this many workers could not get a chunk's inputs, the coordinator looks for itself.
const UNAVAILABLE_LIMIT: u32 = 3;

impl Core {
    fn take_errand(&mut self, address: Address, request: Digest) -> Option<(Errand, Time)> {
        let worker = self.fleet.workers.get_mut(&address)?;
        if let Some(position) = worker.withheld.iter().position(|errand| errand.digest == request) {
            let errand = worker.withheld.swap_remove(position);
            let since = errand.sent + worker.pace.round_trip();
            return Some((errand, since));
        }
        let since = worker.busy_since()?;
        let position = worker.errands.iter().position(|errand| errand.digest == request)?;
        Some((worker.errands.remove(position), since))
    }

    /// The slot of the open barrier that `request` was sent for.
    fn slot(&mut self, request: &Request, digest: Digest) -> Option<&mut Slot> {
        let barrier = self.runs.get_mut(&request.job.run)?.barrier.as_mut()?;
        let slot = barrier.slots.get_mut(request.place.chunk as usize)?;
        slot.seats.iter().any(|seat| seat.digest == digest).then_some(slot)
    }

    pub(super) fn replied(&mut self, reply: Reply, worked: Duration) {
        let (address, digest) = (reply.worker(), reply.request());
        let Some((errand, since)) = self.take_errand(address, digest) else {
            return self.compare(reply);
        };
        let excused = self.learn(address, &errand, since, worked);
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        worker.errands.sort_by_key(Errand::rank);
        if let Some(first) = worker.errands.first_mut().filter(|first| first.sent <= since) {
            let excused = if errand.rank() <= first.rank() { excused } else { 0 };
            first.neglected += self.now.saturating_sub(since + excused);
        }
        (worker.progressed, worker.answered) = (self.now, worker.answered + 1);
        if self.fleet.banned.contains(&address) {
            return self.give_up(address, &errand, SpanOutcome::Lost);
        }

        let slot = self.slot(&errand.request, digest).filter(|slot| slot.is_open());
        let mut seats = slot.into_iter().flat_map(|slot| &mut slot.seats);
        let seat = seats
            .find(|seat| (seat.role, seat.digest) == (errand.role, digest) && seat.reply.is_none());
        let Some(seat) = seat else {
            self.give_up(address, &errand, SpanOutcome::Overtaken);
            return self.compare(reply);
        };
        seat.reply = Some(reply);
        for rival in std::mem::take(&mut seat.asked) {
            self.call_off(rival, digest);
        }
        self.timelines.close(&errand, self.now, SpanOutcome::Answered);
        if errand.role == Role::Placed && errand.kind.planned.has_msm {
            let circuit = self.circuits.get_mut(&errand.kind.circuit).expect("circuits are kept");
            circuit.last_hands[errand.request.place.chunk as usize] = Some(address);
        }
        self.review(errand.request.job.run, errand.request.place.chunk);
    }

    pub(super) fn dropped(&mut self, address: Address, request: Digest, why: Dropped) {
        let Some((errand, _)) = self.take_errand(address, request) else { return };
        let chunk = errand.request.place.chunk;
        if let Some(run) =
            self.runs.get_mut(&errand.request.job.run).filter(|run| run.passed.is_empty())
        {
            run.holders[chunk as usize].retain(|holder| *holder != address);
        }
        let worker = self.fleet.workers.get_mut(&address).expect("it has just reported");
        worker.draining |= why == Dropped::Draining;
        if errand.wanted {
            // Handing work back at once must not make a worker look quick.
            worker.resting = self.now + REST;
            worker.pace.add_stall(self.now, errand.sent, REST);
        }
        self.give_up(address, &errand, SpanOutcome::Lost);
        if let Some(slot) = self.slot(&errand.request, request).filter(|slot| slot.is_open()) {
            slot.unavailable += u32::from(why == Dropped::InputUnavailable);
            if slot.unavailable >= UNAVAILABLE_LIMIT {
                self.doubt(errand.request.job.run, chunk);
            }
        }
    }

    /// This worker will not fill the seat.
    pub(super) fn give_up(&mut self, address: Address, errand: &Errand, outcome: SpanOutcome) {
        self.timelines.close(errand, self.now, outcome);
        if let Some(slot) = self.slot(&errand.request, errand.digest) {
            for seat in slot.seats.iter_mut().filter(|seat| seat.digest == errand.digest) {
                seat.asked.retain(|asked| *asked != address);
            }
            if errand.wanted {
                self.plan_soon();
            }
        }
    }

    /// Decides what a chunk needs next, now that one of its seats has changed.
    pub(super) fn review(&mut self, id: Id, chunk: u32) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        let Some(barrier) = &mut run.barrier else { return };
        let (slot, query) = (&mut barrier.slots[chunk as usize], barrier.combiner.query());
        let Some(answer) =
            slot.replies().next().filter(|_| slot.is_open()).map(|r| r.answer().clone())
        else {
            return;
        };
        let place = run.assignment.key.place(chunk);
        let usable = Answer::is_share(place, query, &answer);
        if !usable || slot.replies().any(|reply| *reply.answer() != answer) {
            return self.doubt(id, chunk);
        }
        if slot.seats.iter().all(|seat| seat.reply.is_some()) {
            barrier.settle(chunk, None);
            self.close_if_settled(id);
        }
    }

    /// Has a task decide a chunk by replay.
    fn doubt(&mut self, id: Id, chunk: u32) {
        let run = self.runs.get_mut(&id).expect("the chunk is open");
        let barrier = run.barrier.as_mut().expect("the chunk is open");
        let request = Arc::new(run.assignment.request(chunk, barrier.combiner.query().clone()));
        let slot = &mut barrier.slots[chunk as usize];
        slot.state = State::Doubted;
        let (replies, assignment) = (slot.replies().cloned().collect(), run.assignment.clone());
        self.settle(Settle { assignment, request, replies });
    }

    /// Checks a reply that no seat wants against the answer that was taken.
    fn compare(&mut self, reply: Reply) {
        let digest = reply.request();
        let suspect =
            self.fleet.workers.get(&reply.worker()).is_none_or(|w| w.resting > self.now + REST);
        let sent = self.runs.values().find_map(|run| Some((run, *run.sent.get(&digest)?)));
        let Some((run, (barrier, chunk))) = sent.filter(|_| !suspect) else { return };
        let (combiner, mut taken): (_, Vec<_>) = match (run.passed.get(barrier), &run.barrier) {
            (Some(passed), _) => {
                (&passed.combiner, passed.entry.chunks[chunk as usize].replies.clone())
            }
            (None, Some(open)) => {
                (&open.combiner, open.slots[chunk as usize].replies().cloned().collect())
            }
            (None, None) => return,
        };
        if taken.iter().all(|other| other.answer() == reply.answer()) {
            return;
        }
        let request = Arc::new(run.assignment.request(chunk, combiner.query().clone()));
        if request.digest() == digest {
            taken.push(reply);

            self.settle(Settle { assignment: run.assignment.clone(), request, replies: taken });
        }
    }

    fn settle(&mut self, task: Settle) {
        for reply in &task.replies {
            if let Some(worker) = self.fleet.workers.get_mut(&reply.worker()) {
                worker.resting = self.now + SUSPICION;
            }
        }
        self.spawn(Task::Settle(task));
    }

    pub(super) fn ruled(&mut self, Ruling { request, tried, convictions, truth }: Ruling) {
        for address in tried {
            if let Some(worker) = self.fleet.workers.get_mut(&address) {
                worker.resting = 0;
            }
        }
        let (id, chunk) = (request.job.run, request.place.chunk);
        match truth {
            Err(failure) => self.fail_run(id, failure),
            // If its barrier has passed with a lie in it, the proof will fail and blame will rewind.
            Ok(truth) => {
                if self.slot(&request, request.digest()).is_some() {
                    let barrier = self.runs.get_mut(&id).and_then(|run| run.barrier.as_mut());
                    barrier.expect("it has the slot").settle(chunk, Some(truth));
                }
            }
        }
        self.convict(convictions);
        self.close_if_settled(id);
        self.replan();
    }
}
