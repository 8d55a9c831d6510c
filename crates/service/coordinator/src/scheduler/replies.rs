//! What comes back from workers, and what is later learnt of it.

use std::collections::BTreeSet;

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Dropped, Id, Reply, api::SpanOutcome};
use shardproof_store::MAX_WRITES;

use super::{
    Event, Scheduler,
    backlog::InFlight,
    runs::{Role, Slot},
    tuning::{LEAST_BUSY, LOSS, SUSPICION},
};
use crate::{
    records::Convict,
    time::Time,
    work::{Gathered, Outlook},
};

impl Scheduler {
    fn take_in_flight(&mut self, address: Address, request: Digest) -> Option<InFlight> {
        let worker = self.fleet.workers.get_mut(&address)?;
        worker.backlog.take(request, self.now, &self.costs)
    }

    fn slot(&mut self, sent: &InFlight) -> Option<&mut Slot> {
        self.runs.get_mut(&sent.run)?.slot(sent.chunk, sent.digest)
    }

    /// Only the leader's clock counts. What a worker says of its own time is ignored.
    fn learn(&mut self, address: Address, sent: &InFlight) {
        let (now, cost, booking) = (self.now, self.costs.of(sent.kind), sent.booking);
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        let since = worker.answered_at.max(sent.at + worker.reputation.round_trip());
        (worker.answered_at, worker.answered) = (now, worker.answered + 1);
        worker.last_answered = sent.digest;
        if booking.cached {
            return;
        }
        let took = now.saturating_sub(since);
        let worked = took.saturating_sub(booking.fetch).max(took / 2);
        if booking.typical {
            self.costs.answered(sent.kind, address, worked);
        }
        // Only a heavy step is long enough to tell speed by.
        if sent.kind.heavy && cost.timed {
            worker.reputation.timed(now, worked as f64 / (cost.usual + booking.rebuild) as f64);
        }
        if sent.kind.heavy && sent.lateness == 0 {
            worker.reputation.kept_its_word();
        }
        if sent.kind.heavy {
            // One that is wrongly thought slow must not be booked for time that it never needed.
            let least = (cost.usual as f64 * booking.slowness.min(1.0) * LEAST_BUSY) as Time;
            worker.booked_until = worker.booked_until.max(sent.at) + least;
        }
    }

    pub(super) fn replied(&mut self, reply: Reply) {
        let (address, digest) = (reply.worker(), reply.request());
        let Some(sent) = self.take_in_flight(address, digest) else {
            // Only a second answer is looked at. Anybody could send a first one, and cost us a replay.
            if self.fleet.workers.get(&address).is_some_and(|worker| worker.last_answered == digest)
            {
                self.spare(reply);
            }
            return;
        };
        self.learn(address, &sent);
        if self.fleet.is_banned(&address) {
            return self.give_up(address, &sent, SpanOutcome::Lost);
        }

        let mut seats = self.slot(&sent).into_iter().flat_map(|slot| &mut slot.seats);
        let Some(seat) = seats.find(|seat| seat.role == sent.role && seat.reply.is_none()) else {
            self.give_up(address, &sent, SpanOutcome::Overtaken);
            return self.spare(reply);
        };
        seat.reply = Some(reply);
        for rival in std::mem::take(&mut seat.asked) {
            self.call_off(rival, digest);
        }
        self.timelines.close(&sent, self.now, SpanOutcome::Answered);
        if sent.role == Role::Placed && sent.kind.heavy {
            let cut = self.cuts.get_mut(&sent.kind.cut).expect("cuts are kept");
            cut.last_hands[sent.chunk] = Some(address);
        }
        self.pass_on(sent.run, sent.chunk);
    }

    fn spare(&mut self, reply: Reply) {
        let worker = self.fleet.workers.get(&reply.worker());
        let is_suspect = worker.is_none_or(|worker| worker.resting > self.now + LOSS);
        self.events.extend((!is_suspect).then_some(Event::Spare(reply)));
    }

    pub(super) fn dropped(&mut self, address: Address, request: Digest, why: Dropped) {
        let Some(sent) = self.take_in_flight(address, request) else { return };
        if let Some(run) = self.runs.get_mut(&sent.run).filter(|run| run.opening.barrier == 0) {
            run.holders[sent.chunk].retain(|holder| *holder != address);
        }
        let worker = self.fleet.workers.get_mut(&address).expect("it has just reported");
        worker.draining |= why == Dropped::Draining;
        if sent.wanted {
            worker.resting = worker.resting.max(self.now + LOSS);
        }
        self.lost(address, &sent);
        // A replay costs the leader, so strangers alone cannot call for one.
        let mut others = self.fleet.usable().filter(|(other, _)| self.fleet.is_proven(other));
        let is_believed = self.fleet.is_proven(&address) || others.next().is_none();
        drop(others);
        if let Some(slot) = self.slot(&sent).filter(|_| why == Dropped::InputUnavailable) {
            slot.unavailable += 1;
            slot.is_unavailable |= is_believed;
            if slot.lacks_inputs() {
                self.pass_on(sent.run, sent.chunk);
            }
        }
    }

    /// The worker handed a request back, or left with it. That is no quicker than being late.
    pub(super) fn lost(&mut self, address: Address, sent: &InFlight) {
        self.give_up(address, sent, SpanOutcome::Lost);
        if !sent.wanted {
            return;
        }
        let mut seats = self.slot(sent).into_iter().flat_map(|slot| &mut slot.seats);
        seats.find(|seat| seat.role == sent.role).into_iter().for_each(|seat| seat.fail(address));
        let worker = self.fleet.workers.get_mut(&address).expect("it had the request");
        worker.missed(self.now, sent.run, sent.at, LOSS.max(self.now.saturating_sub(sent.start)));
    }

    /// This worker will not fill the seat.
    fn give_up(&mut self, address: Address, sent: &InFlight, outcome: SpanOutcome) {
        self.timelines.close(sent, self.now, outcome);
        if let Some(slot) = self.slot(sent) {
            slot.seats.iter_mut().for_each(|seat| seat.asked.retain(|asked| *asked != address));
            if sent.wanted {
                self.plan_soon();
            }
        }
    }

    /// Says what a chunk has, now that one of its seats has changed.
    pub(super) fn pass_on(&mut self, run: Id, chunk: usize) {
        let slot = self.runs[&run].slots[chunk].as_ref().expect("it has seats");
        let replies: Vec<_> = slot.replies().cloned().collect();
        let outlook = match () {
            () if replies.len() == slot.seats.len() => Outlook::Complete,
            () if slot.lacks_inputs() => Outlook::InputsUnavailable,
            () => Outlook::MoreToCome,
        };
        let (chunk, late) = (chunk as u32, slot.late.clone());
        self.events.push_back(Event::Gathered(Gathered { run, chunk, replies, late, outlook }));
    }

    /// Whether the worker's reply is being replayed. It is given nothing meanwhile.
    pub fn suspect(&mut self, address: Address, is_suspect: bool) {
        let resting = if is_suspect { self.now + SUSPICION } else { 0 };
        self.fleet.workers.entry(address).and_modify(|worker| worker.resting = resting);
        if !is_suspect {
            self.replan();
        }
    }

    /// The convict's seats in open barriers are filled again.
    pub fn ban(&mut self, convict: impl Into<Convict>) {
        let convict = convict.into();
        self.fleet.ban(convict);
        let slots = self.runs.values_mut().flat_map(|run| &mut run.slots).flatten();
        for seat in slots.flat_map(|slot| &mut slot.seats) {
            seat.reply.take_if(|reply| reply.worker() == convict.worker());
        }
        self.replan();
    }

    /// A lie was found in this run. That shuts strangers out of it, even if it cost no attempt.
    pub fn lied(&mut self, run: Id, worker: Address, request: Digest) {
        self.runs.entry(run).and_modify(|run| run.is_spoiled = true);
        self.timelines.mark_lie(run, worker, request);
    }

    /// These workers' answers went into a verified proof.
    pub fn vouch_for(&mut self, workers: BTreeSet<Address>) {
        let writes = self.fleet.vouch_for(workers, self.now);
        self.events.extend(writes.chunks(MAX_WRITES).map(|writes| Event::Commit(writes.to_vec())));
    }
}
