//! Sending requests: each empty seat gets a worker, and each slow one gets a second.

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, Order,
    api::{Span, SpanOutcome},
};

use super::{
    Scheduler,
    fleet::InFlight,
    placement::{Candidates, Offer},
    runs::{Role, SeatId},
};
use crate::{
    panics::Handling,
    time::{MILLISECOND, SECOND, Time},
};

/// A hedge must promise to win by this much, by half of its work, and by all that it takes to prepare.
const MARGIN: Time = 10 * MILLISECOND;

enum Move {
    Stay,
    Ask(Offer),
    /// Nobody else can take the seat.
    Waive,
}

/// What those who were asked for a seat promise.
#[derive(Clone, Copy)]
struct Prospect {
    eta: Time,
    /// All of them are late with it.
    late: bool,
    /// All of them are overdue altogether.
    abandoned: bool,
}

impl Scheduler {
    pub fn has_enough_workers(&self) -> bool {
        let last_needed = self.tuning.min_workers.saturating_sub(1);
        self.fleet.has_gathered(self.now) && self.fleet.usable().nth(last_needed).is_some()
    }

    pub(super) fn dispatch(&mut self) {
        if !self.has_enough_workers() {
            return;
        }
        let asking = self.runs.iter().filter(|(_, run)| run.is_asking());
        let mut asking: Vec<_> = asking.map(|(&id, run)| (run.priority, id)).collect();
        asking.sort_unstable();
        asking.into_iter().for_each(|(_, id)| self.fill_seats(id));
    }

    fn fill_seats(&mut self, id: Id) {
        let _handling = Handling(id);
        let run = &self.runs[&id];
        let seats = run.slots.iter().enumerate().flat_map(|(chunk, slot)| {
            let seats = slot.iter().flat_map(|slot| slot.seats.iter().enumerate());
            let empty = seats.filter(|(_, seat)| seat.reply.is_none());
            empty.map(move |(seat, _)| SeatId { run: id, chunk, seat })
        });
        let mut empty: Vec<_> = seats.map(|at| (self.prospect(at), at)).collect();
        // Most looks find everything on time and less than a step away, and need no candidates.
        let soon = self.now + MARGIN + self.costs.of(run.kind(run.opening.barrier)).usual;
        if empty.iter().all(|(seat, _)| seat.eta <= soon && !seat.late && !seat.abandoned) {
            return;
        }
        let mut candidates = self.candidates(run);
        let unasked = empty.iter().filter(|(seat, _)| seat.eta == Time::MAX).count();
        if unasked > 0 {
            candidates.expect(unasked + run.unready);
        }
        // The barrier waits for its last answer, so that one has first pick.
        empty.sort_by_key(|(prospect, at)| (std::cmp::Reverse(prospect.eta), at.seat));

        // Nothing is gained by hurrying a seat that is due before one that cannot be hurried.
        let (mut waived, mut end) = (Vec::new(), self.now);
        for (prospect @ Prospect { eta, .. }, at) in empty {
            match self.choose(&candidates, at, prospect, end) {
                Move::Stay if eta == Time::MAX => {}
                Move::Stay => end = end.max(eta),
                Move::Waive => waived.push(at),
                Move::Ask(offer) => {
                    end = end.max(offer.eta);
                    candidates.book(&offer);
                    self.send(at, offer);
                }
            }
        }
        waived.sort_by_key(|at| std::cmp::Reverse(at.seat));
        for at in waived {
            let slots = &mut self.runs.get_mut(&id).expect("it is asking").slots;
            slots[at.chunk].as_mut().expect("it has the seat").seats.remove(at.seat);
            self.pass_on(id, at.chunk);
        }
    }

    /// Those who were asked for a seat, each with the request's place in its queue.
    fn asked(&self, at: SeatId) -> impl Iterator<Item = (Address, usize, &InFlight)> {
        let (_, slot, seat) = self.seat(at);
        seat.asked.iter().filter_map(|address| {
            let mut queue = self.fleet.workers.get(address)?.in_flight.iter().enumerate();
            let (position, sent) = queue.find(|(_, sent)| sent.digest == slot.request.digest)?;
            Some((*address, position, sent))
        })
    }

    fn prospect(&self, at: SeatId) -> Prospect {
        let nobody = Prospect { eta: Time::MAX, late: true, abandoned: true };
        self.asked(at).fold(nobody, |rest, (worker, _, sent)| Prospect {
            eta: rest.eta.min(sent.eta),
            late: rest.late && sent.lateness > 0,
            abandoned: rest.abandoned && self.fleet.workers[&worker].overdue,
        })
    }

    fn choose(&mut self, candidates: &Candidates, at: SeatId, now: Prospect, end: Time) -> Move {
        let Prospect { eta, late, abandoned } = now;
        let (run, slot, seat) = self.seat(at);
        let cost = self.costs.of(run.kind(run.opening.barrier));
        let unasked = seat.asked.is_empty();
        let could_gain = candidates.healthy
            && (late || cost.measured && !run.opening.resumed)
            && eta > MARGIN + if abandoned { self.now } else { end };
        let spare = slot.replies().next().is_some();

        let offer = match seat.role {
            _ if !self.tuning.hedging && !unasked => return Move::Stay,
            Role::Replica(_) if !abandoned => return Move::Stay,
            Role::Replica(index) => self.draw(candidates, at, index),
            _ if !unasked && !could_gain => return Move::Stay,
            _ => match self.best_offer(candidates, at) {
                Some(offer)
                    if !unasked && offer.eta + offer.price + offer.work / 2 + MARGIN >= eta =>
                {
                    return Move::Stay;
                }
                // Among busy workers, moving what is not late only shuffles it.
                Some(offer) if !unasked && !late && !offer.idle => return Move::Stay,
                offer => offer,
            },
        };
        match offer {
            Some(offer) => Move::Ask(offer),
            None if abandoned && spare => Move::Waive,
            None => Move::Stay,
        }
    }

    /// A chunk keeps its replicas through an attempt, so that each builds the chunk's state once.
    fn draw(&mut self, candidates: &Candidates, at: SeatId, index: usize) -> Option<Offer> {
        let mut rng = self.rng.clone();
        let (run, slot, _) = self.seat(at);
        let allowed = |worker: Address| self.may_ask(worker, slot);
        let kept = run.replicas[at.chunk].get(index).copied().filter(|&worker| allowed(worker));
        let offer = |worker| self.offer(candidates, at, worker);
        let offer = kept.and_then(offer).or_else(|| offer(candidates.draw(&mut rng, allowed)?))?;
        self.rng = rng;
        let replicas = &mut self.runs.get_mut(&at.run).expect("it is asking").replicas[at.chunk];
        match replicas.get_mut(index) {
            Some(kept) => *kept = offer.worker,
            None => replicas.push(offer.worker),
        }
        Some(offer)
    }

    fn send(&mut self, at: SeatId, offer: Offer) {
        let before: Vec<_> =
            self.asked(at).map(|(worker, i, sent)| (worker, i > 0, sent.lateness > 0)).collect();
        let run = self.runs.get_mut(&at.run).expect("it is asking");
        let (now, kind) = (self.now, run.kind(run.opening.barrier));
        let priority = run.priority.expect("it is asking");
        let span = Span {
            worker: offer.worker,
            chunk: at.chunk as u32,
            attempt: run.opening.attempt,
            barrier: kind.barrier as u32,
            step: run.workload.barriers[kind.barrier].name.into(),
            hedge: !before.is_empty(),
            sent_at: now / MILLISECOND,
            ended_at: None,
            outcome: SpanOutcome::Pending,
        };
        self.requests += 1;
        self.hedges += u64::from(span.hedge);

        let slot = run.slots[at.chunk].as_mut().expect("it has the seat");
        let (asked, role) = (slot.request.clone(), slot.seats[at.seat].role);
        let span = self.timelines.open(&run.workload.job, asked.digest, span);
        slot.seats[at.seat].asked.push(offer.worker);
        for &(worker, queued, late) in &before {
            if late && !slot.late.contains(&worker) {
                slot.late.push(worker);
            }
            if queued {
                slot.seats[at.seat].asked.retain(|asked| *asked != worker);
            }
        }
        run.holders[at.chunk].retain(|holder| *holder != offer.worker);
        run.holders[at.chunk].push(offer.worker);
        // A request that is still queued is moved rather than doubled.
        for (worker, _, _) in before.into_iter().filter(|(_, queued, _)| *queued) {
            self.call_off(worker, asked.digest);
        }

        let worker = self.fleet.workers.get_mut(&offer.worker).expect("it made an offer");
        // A light step waits for one heavy one at most. That can also be overtaken by more urgent runs.
        let wait = self.costs.of(kind).allow(offer.eta - now);
        let grace = match kind.heavy {
            true => 2 * wait + SECOND,
            false => wait / 2 + worker.longest_request(&self.costs, 1.0),
        };
        let sent = InFlight {
            run: at.run,
            chunk: at.chunk,
            digest: asked.digest,
            kind,
            priority,
            at: now,
            role,
            preparation: offer.preparation,
            due: now + wait + grace,
            neglected: 0,
            typical: offer.typical,
            wanted: true,
            eta: offer.eta,
            lateness: 0,
            span,
        };
        let behind = worker.in_flight.iter().rposition(|other| other.rank() <= sent.rank());
        let position = (behind.unwrap_or(0) + 1).min(worker.in_flight.len());
        // Those that it overtakes are not late for that.
        let delay = sent.duration(&self.costs, 1.0).max(offer.work);
        worker.in_flight[position..].iter_mut().for_each(|overtaken| overtaken.due += delay);
        worker.in_flight.insert(position, sent);
        worker.runs.insert(at.run);
        let session = worker.session.expect("it made an offer");
        let sources = asked.reads.iter().map(|read| read.source.clone()).collect();
        self.order(session, Order::Assign { request: asked.request.clone(), priority, sources });
    }

    /// Tells a worker that a request is no longer wanted. It may be too late for that.
    pub(super) fn call_off(&mut self, address: Address, request: Digest) {
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        let sent = worker.in_flight.iter_mut().find(|sent| sent.digest == request && sent.wanted);
        if let (Some(sent), Some(session)) = (sent, worker.session) {
            sent.wanted = false;
            self.timelines.close(sent, self.now, SpanOutcome::Overtaken);
            self.order(session, Order::Cancel { request });
        }
    }
}
