//! What comes back from workers, and what is later learnt of it.

use std::{collections::BTreeSet, time::Duration};

use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Dropped, Id, Reply, api::SpanOutcome};
use shardproof_store::MAX_WRITES;

use super::{
    Event, Scheduler,
    fleet::InFlight,
    runs::{Role, Slot},
};
use crate::{
    records::Convict,
    time::{MILLISECOND, SECOND, Time},
    work::{Gathered, Outlook},
};

/// How long a worker under suspicion is given nothing, if the replay takes that long.
const SUSPICION: Time = 5 * SECOND;
const REST: Time = 250 * MILLISECOND;
/// When this many workers could not get a chunk's inputs, the coordinator looks for itself.
const UNAVAILABLE_LIMIT: u32 = 3;

impl Scheduler {
    /// Returns the request, and when the worker could have begun it.
    fn take_in_flight(&mut self, address: Address, request: Digest) -> Option<(InFlight, Time)> {
        let worker = self.fleet.workers.get_mut(&address)?;
        if let Some(position) = worker.withheld.iter().position(|sent| sent.digest == request) {
            let sent = worker.withheld.swap_remove(position);
            let since = sent.at + worker.performance.round_trip();
            return Some((sent, since));
        }
        let since = worker.busy_since()?;
        let position = worker.in_flight.iter().position(|sent| sent.digest == request)?;
        Some((worker.in_flight.remove(position), since))
    }

    fn slot(&mut self, sent: &InFlight) -> Option<&mut Slot> {
        self.runs.get_mut(&sent.run)?.slot(sent.chunk, sent.digest)
    }

    pub(super) fn replied(&mut self, reply: Reply, worked: Duration) {
        let (address, digest) = (reply.worker(), reply.request());
        let Some((sent, since)) = self.take_in_flight(address, digest) else {
            return self.spare(reply);
        };
        let excused = self.learn(address, &sent, since, worked);
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        worker.in_flight.sort_by_key(InFlight::rank);
        if let Some(first) = worker.in_flight.first_mut().filter(|first| first.at <= since) {
            let excused = if sent.rank() <= first.rank() { excused } else { 0 };
            first.neglected += self.now.saturating_sub(since + excused);
        }
        (worker.progressed, worker.answered) = (self.now, worker.answered + 1);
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
        let is_suspect = worker.is_none_or(|worker| worker.resting > self.now + REST);
        self.events.extend((!is_suspect).then_some(Event::Spare(reply)));
    }

    pub(super) fn dropped(&mut self, address: Address, request: Digest, why: Dropped) {
        let Some((sent, _)) = self.take_in_flight(address, request) else { return };
        if let Some(run) = self.runs.get_mut(&sent.run).filter(|run| run.opening.barrier == 0) {
            run.holders[sent.chunk].retain(|holder| *holder != address);
        }
        let worker = self.fleet.workers.get_mut(&address).expect("it has just reported");
        worker.draining |= why == Dropped::Draining;
        if sent.wanted {
            // Handing work back at once must not make a worker look quick.
            worker.resting = self.now + REST;
            worker.performance.add_stall(self.now, sent.at, REST);
        }
        self.give_up(address, &sent, SpanOutcome::Lost);
        if let Some(slot) = self.slot(&sent).filter(|_| why == Dropped::InputUnavailable) {
            slot.unavailable += 1;
            if slot.unavailable >= UNAVAILABLE_LIMIT {
                self.pass_on(sent.run, sent.chunk);
            }
        }
    }

    /// This worker will not fill the seat.
    pub(super) fn give_up(&mut self, address: Address, sent: &InFlight, outcome: SpanOutcome) {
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
            () if slot.unavailable >= UNAVAILABLE_LIMIT => Outlook::InputsUnavailable,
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

    /// These workers' answers went into a verified proof.
    pub fn vouch_for(&mut self, workers: BTreeSet<Address>) {
        let writes = self.fleet.vouch_for(workers, self.now);
        self.events.extend(writes.chunks(MAX_WRITES).map(|writes| Event::Commit(writes.to_vec())));
    }
}
