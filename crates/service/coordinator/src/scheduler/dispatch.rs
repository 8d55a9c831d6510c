//! Sending requests: each empty seat gets a worker, and each slow one gets a second.

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, Order,
    api::{Span, SpanOutcome},
};

use super::{
    Scheduler,
    backlog::InFlight,
    placement::{Candidates, Offer, Pool},
    runs::{Role, SeatId},
    tuning::{MARGIN, MISS, MOST_DOUBLINGS},
};
use crate::{
    panics::Handling,
    time::{MILLISECOND, Time},
};

enum Move {
    Stay,
    Ask(Offer),
    /// Nobody else is worth asking for the seat.
    Waive,
}

/// What those who were asked for a seat promise.
#[derive(Clone, Copy)]
struct Prospect {
    eta: Time,
    /// That of the least late of them.
    lateness: Time,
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
        if empty.iter().all(|(seat, _)| seat.eta <= soon && seat.lateness == 0) {
            return;
        }
        let mut candidates = self.candidates(run);
        let unasked = empty.iter().filter(|(seat, _)| seat.eta == Time::MAX).count();
        if unasked > 0 {
            candidates.expect(unasked + run.unready);
        }
        // The barrier waits for its last answer, so that one has first pick.
        empty.sort_by_key(|(prospect, at)| (std::cmp::Reverse(prospect.eta), at.seat));

        let mut waived = Vec::new();
        for (prospect, at) in empty {
            match self.choose(&candidates, at, prospect) {
                Move::Stay => {}
                Move::Waive => waived.push(at),
                Move::Ask(offer) => {
                    self.send(&mut candidates, at, offer);
                    self.double(&mut candidates, at);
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
            let mut queue = self.fleet.workers.get(address)?.backlog.queue.iter().enumerate();
            let (position, sent) = queue.find(|(_, sent)| sent.digest == slot.request.digest)?;
            Some((*address, position, sent))
        })
    }

    fn prospect(&self, at: SeatId) -> Prospect {
        let nobody = Prospect { eta: Time::MAX, lateness: Time::MAX };
        self.asked(at).fold(nobody, |rest, (worker, _, sent)| {
            let penalty = self.fleet.workers[&worker].penalty(self.now, at.run);
            Prospect {
                eta: rest.eta.min(sent.eta.max(self.now + penalty)),
                lateness: rest.lateness.min(sent.lateness),
            }
        })
    }

    fn choose(&mut self, candidates: &Candidates, at: SeatId, now: Prospect) -> Move {
        let Prospect { eta, lateness } = now;
        let (run, slot, seat) = self.seat(at);
        let (unasked, late) = (seat.asked.is_empty(), lateness > 0);
        if !unasked && !self.tuning.hedging {
            return Move::Stay;
        }
        let cost = self.costs.of(run.kind(run.opening.barrier));
        let is_abandoned = lateness > cost.usual.max(MISS);
        // If nobody else is worth asking, the chunk makes do with the replies that it has.
        let nobody =
            if is_abandoned && slot.replies().next().is_some() { Move::Waive } else { Move::Stay };
        match seat.role {
            Role::Replica(_) if !is_abandoned => return Move::Stay,
            Role::Replica(index) => {
                return self.draw(candidates, at, index).map_or(nobody, Move::Ask);
            }
            Role::Placed => {}
        }
        let could_gain = (late || cost.timed && !run.opening.resumed) && eta > self.now + MARGIN;
        if !could_gain {
            return Move::Stay;
        }
        let is_rescue = seat.failed.len() + usize::from(!unasked && late) > 1;
        let pools = [Pool::Proven, Pool::Fresh, Pool::LastResort];
        let pools = &pools[usize::from(!is_rescue)..2 + usize::from(is_abandoned)];
        let offers = pools.iter().filter_map(|&pool| self.best_offer(candidates, at, pool));
        // An offer that is not worth taking must not keep an abandoned seat from its other ways out.
        let looked_at = if is_abandoned { pools.len() } else { 1 };
        let gains = |offer: &Offer| offer.eta + offer.price + MARGIN < eta;
        offers.take(looked_at).find(gains).map_or(nobody, Move::Ask)
    }

    /// However many workers would sit on a seat in turn, it gets past them in a few rounds.
    fn double(&mut self, candidates: &mut Candidates, at: SeatId) {
        let (_, _, seat) = self.seat(at);
        if seat.role != Role::Placed || !self.tuning.hedging {
            return;
        }
        for _ in 1..1 << seat.failed.len().saturating_sub(1).min(MOST_DOUBLINGS) {
            let mut pools = [Pool::Proven, Pool::Fresh].into_iter();
            if let Some(offer) = pools.find_map(|pool| self.best_offer(candidates, at, pool)) {
                self.send(candidates, at, offer);
            }
        }
    }

    /// A chunk keeps its replicas through an attempt, so that each builds the chunk's state once.
    fn draw(&mut self, candidates: &Candidates, at: SeatId, index: usize) -> Option<Offer> {
        let mut rng = self.rng.clone();
        let (run, slot, seat) = self.seat(at);
        let may_ask = |worker: &Address| self.may_ask(worker, slot);
        let allowed = |worker: &Address| may_ask(worker) && !seat.failed.contains(worker);
        let kept = run.replicas[at.chunk].get(index).copied().filter(allowed);
        let offer = |worker| self.offer(candidates, at, worker);
        let mut drawn =
            || candidates.draw(&mut rng, allowed).or_else(|| candidates.draw(&mut rng, may_ask));
        let offer = kept.and_then(offer).or_else(|| offer(drawn()?))?;
        self.rng = rng;
        let replicas = &mut self.runs.get_mut(&at.run).expect("it is asking").replicas[at.chunk];
        match replicas.get_mut(index) {
            Some(kept) => *kept = offer.worker,
            None => replicas.push(offer.worker),
        }
        Some(offer)
    }

    fn send(&mut self, candidates: &mut Candidates, at: SeatId, offer: Offer) {
        candidates.book(&offer);
        let earlier = |(worker, position, sent): (_, _, &InFlight)| {
            (worker, position > 0 && sent.at < self.now, sent.lateness > 0)
        };
        let before: Vec<_> = self.asked(at).map(earlier).collect();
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
                slot.seats[at.seat].fail(worker);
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
        let sent = InFlight {
            run: at.run,
            chunk: at.chunk,
            role,
            digest: asked.digest,
            kind,
            priority,
            booking: offer.booking,
            at: now,
            start: now + offer.booking.round_trip,
            wanted: true,
            eta: offer.eta,
            lateness: 0,
            span,
        };
        worker.backlog.push(sent);
        if offer.booking.typical && !offer.booking.cached {
            self.costs.asked(kind, offer.worker);
        }
        worker.runs.insert(at.run);
        let session = worker.session.expect("it made an offer");
        let sources = asked.reads.iter().map(|read| read.source.clone()).collect();
        self.order(session, Order::Assign { request: asked.request.clone(), priority, sources });
    }

    /// Tells a worker that a request is no longer wanted. It may be too late for that.
    pub(super) fn call_off(&mut self, address: Address, request: Digest) {
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        let sent =
            worker.backlog.queue.iter_mut().find(|sent| sent.digest == request && sent.wanted);
        if let (Some(sent), Some(session)) = (sent, worker.session) {
            sent.wanted = false;
            self.timelines.close(sent, self.now, SpanOutcome::Overtaken);
            self.order(session, Order::Cancel { request });
        }
    }
}
