//! Sending requests: each empty seat gets a worker, and each slow one gets a second.

use shardproof_protocol::{
    Address, Id, Order,
    api::{Span, SpanOutcome},
};

use super::{
    Action, Core, MILLISECOND, SECOND, Time,
    barrier::{Role, Seat, Slot},
    fleet::Errand,
    placement::{Market, Offer},
    run::Run,
};
use crate::panics::Handling;

/// A hedge must promise to win by this much, by half of its work, and by all that it takes to set up.
const MARGIN: Time = 10 * MILLISECOND;

enum Move {
    Stay,
    Ask(Offer),
    /// Nobody else can take the seat.
    Waive,
}

/// What those who were asked for a seat promise.
#[derive(Clone, Copy)]
struct Outlook {
    eta: Time,
    /// All of them are late with it.
    late: bool,
    /// All of them are overdue altogether.
    abandoned: bool,
}

/// Names a seat of an open barrier.
#[derive(Clone, Copy)]
struct At {
    run: Id,
    chunk: usize,
    seat: usize,
}

impl Core {
    pub(super) fn has_enough_workers(&self) -> bool {
        let mut workers = self.fleet.workers.iter().filter(|(a, w)| self.can_work(a, w));
        let last_needed = self.policy.min_workers.saturating_sub(1);
        self.fleet.has_gathered(self.now) && workers.nth(last_needed).is_some()
    }

    pub(super) fn dispatch(&mut self) {
        if !self.has_enough_workers() {
            return;
        }
        let asking = self.runs.iter().filter(|(_, run)| run.is_asking());
        let mut asking: Vec<_> = asking.map(|(&id, run)| (run.priority, id)).collect();
        asking.sort_unstable();
        for (_, id) in asking {
            let _handling = Handling(id);
            self.lay_seats(id);
            self.fill_seats(id);
        }
    }

    fn lay_seats(&mut self, id: Id) {
        let run = self.runs.get_mut(&id).expect("it is asking");
        let barrier = run.barrier.as_mut().expect("it is asking");
        for (slot, chunk) in barrier.slots.iter_mut().zip(0..) {
            if slot.is_open() && slot.seats.is_empty() && run.assignment.has_slice(chunk) {
                let request = run.assignment.request(chunk, barrier.combiner.query().clone());
                let drawn =
                    (0..barrier.witnesses).map(|i| Seat::new(Role::Drawn(i), request.clone()));
                slot.seats = std::iter::once(Seat::new(Role::Placed, request.clone()))
                    .chain(drawn)
                    .collect();
            }
        }
    }

    fn fill_seats(&mut self, id: Id) {
        let run = &self.runs[&id];
        let barrier = run.barrier.as_ref().expect("it is asking");
        let open = barrier.slots.iter().enumerate().filter(|(_, slot)| slot.is_open());
        let mut empty: Vec<_> = open
            .flat_map(|(chunk, slot)| {
                slot.seats.iter().enumerate().map(move |(i, seat)| (chunk, i, seat))
            })
            .filter(|(_, _, seat)| seat.reply.is_none())
            .map(|(chunk, index, seat)| (self.outlook(seat), At { run: id, chunk, seat: index }))
            .collect();
        // Most looks find everything on time and less than a step away, and need no market.
        let soon = self.now + MARGIN + self.costs.of(run.kind()).usual;
        if empty
            .iter()
            .all(|(outlook, _)| outlook.eta <= soon && !outlook.late && !outlook.abandoned)
        {
            return;
        }
        let mut market = self.market(run);
        let unasked = empty.iter().filter(|(outlook, _)| outlook.eta == Time::MAX).count();
        if unasked > 0 {
            market.expect(
                unasked + barrier.slots.iter().filter(|slot| slot.seats.is_empty()).count(),
            );
        }
        // The barrier waits for its last answer, so that one has first pick.
        empty.sort_by_key(|(outlook, at)| (std::cmp::Reverse(outlook.eta), at.seat));

        // Nothing is gained by hurrying a seat that is due before one that cannot be hurried.
        let (mut waived, mut end) = (Vec::new(), self.now);
        for (outlook @ Outlook { eta, .. }, at) in empty {
            match self.choose(&market, at, outlook, end) {
                Move::Stay if eta == Time::MAX => {}
                Move::Stay => end = end.max(eta),
                Move::Waive => waived.push(at),
                Move::Ask(offer) => {
                    end = end.max(offer.eta);
                    market.book(&offer);
                    self.ask(at, offer);
                }
            }
        }
        waived.sort_by_key(|at| std::cmp::Reverse(at.seat));
        for at in waived {
            if let Some(barrier) = self.runs.get_mut(&id).and_then(|run| run.barrier.as_mut()) {
                barrier.slots[at.chunk].seats.remove(at.seat);
                self.review(id, at.chunk as u32);
            }
        }
    }

    fn errands<'a>(&'a self, seat: &'a Seat) -> impl Iterator<Item = (Address, usize, &'a Errand)> {
        seat.asked.iter().filter_map(|address| {
            let mut errands = self.fleet.workers.get(address)?.errands.iter().enumerate();
            let (position, errand) = errands.find(|(_, errand)| errand.digest == seat.digest)?;
            Some((*address, position, errand))
        })
    }

    fn outlook(&self, seat: &Seat) -> Outlook {
        let nobody = Outlook { eta: Time::MAX, late: true, abandoned: true };
        self.errands(seat).fold(nobody, |rest, (worker, _, errand)| Outlook {
            eta: rest.eta.min(errand.eta),
            late: rest.late && errand.lateness > 0,
            abandoned: rest.abandoned && self.fleet.workers[&worker].overdue,
        })
    }

    fn seat(&self, at: At) -> (&Run, &Slot, &Seat) {
        let run = &self.runs[&at.run];
        let slot = &run.barrier.as_ref().expect("it is asking").slots[at.chunk];
        (run, slot, &slot.seats[at.seat])
    }

    fn choose(&mut self, market: &Market, at: At, outlook: Outlook, end: Time) -> Move {
        let Outlook { eta, late, abandoned } = outlook;
        let (run, slot, seat) = self.seat(at);
        let cost = self.costs.of(run.kind());
        let unasked = seat.asked.is_empty();
        let could_gain = market.healthy
            && (late || cost.measured && !run.resumed)
            && eta > MARGIN + if abandoned { self.now } else { end };
        let spare = slot.replies().next().is_some();

        let offer = match seat.role {
            _ if self.policy.no_hedging && !unasked => return Move::Stay,
            Role::Drawn(_) if !abandoned => return Move::Stay,
            Role::Drawn(index) => self.draw(market, at, index),
            _ if !unasked && !could_gain => return Move::Stay,
            _ => match self.best_offer(market, run, slot, seat) {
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

    /// A chunk keeps its witnesses through an attempt, so that each builds the table once.
    fn draw(&mut self, market: &Market, at: At, index: usize) -> Option<Offer> {
        let mut rng = self.rng.clone();
        let (run, slot, seat) = self.seat(at);
        let allowed = |worker: Address| self.may_ask(worker, slot, seat);
        let kept = run.drawn[at.chunk].get(index).copied().filter(|&worker| allowed(worker));
        let offer = |worker| self.offer(market, run, seat, worker);
        let offer = kept.and_then(offer).or_else(|| offer(market.draw(&mut rng, allowed)?))?;
        self.rng = rng;
        let drawn = &mut self.runs.get_mut(&at.run).expect("it is asking").drawn[at.chunk];
        match drawn.get_mut(index) {
            Some(kept) => *kept = offer.worker,
            None => drawn.push(offer.worker),
        }
        Some(offer)
    }

    fn ask(&mut self, at: At, offer: Offer) {
        let (run, _, seat) = self.seat(at);
        let (request, digest, role) = (seat.request.clone(), seat.digest, seat.role);
        let before: Vec<_> =
            self.errands(seat).map(|(worker, i, e)| (worker, i > 0, e.lateness > 0)).collect();
        let (now, kind) = (self.now, run.kind());
        let (barrier, priority) = (run.passed.len(), run.priority.expect("it is asking"));
        let sources = run.assignment.sources(at.chunk as u32, kind.planned.reads);
        let sources = sources.into_iter().map(|(_, source)| source).collect();
        let span = Span {
            worker: offer.worker,
            chunk: at.chunk as u32,
            attempt: run.attempt,
            barrier: barrier as u32,
            step: kind.planned.name.into(),
            hedge: !before.is_empty(),
            sent_at: now / MILLISECOND,
            ended_at: None,
            outcome: SpanOutcome::Pending,
        };
        self.counts.requests += 1;
        self.counts.hedges += u64::from(span.hedge);
        let span = self.timelines.open(&request.job, span);

        let run = self.runs.get_mut(&at.run).expect("it is asking");
        run.sent.insert(digest, (barrier, at.chunk as u32));
        let slot = &mut run.barrier.as_mut().expect("it is asking").slots[at.chunk];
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
            self.call_off(worker, digest);
        }

        let worker = self.fleet.workers.get_mut(&offer.worker).expect("it made an offer");
        // Field work waits for one MSM at most. An MSM can also be overtaken by more urgent runs.
        let wait = self.costs.of(kind).allow(offer.eta - now);
        let grace = match kind.planned.has_msm {
            true => 2 * wait + SECOND,
            false => wait / 2 + worker.longest_errand(&self.costs, 1.0),
        };
        let errand = Errand {
            request: request.clone(),
            digest,
            kind,
            priority,
            sent: now,
            role,
            setup: offer.setup,
            due: now + wait + grace,
            neglected: 0,
            typical: offer.typical,
            wanted: true,
            eta: offer.eta,
            lateness: 0,
            span,
        };
        let behind =
            worker.errands.iter().rposition(|other| other.rank() <= errand.rank()).unwrap_or(0);
        let position = (behind + 1).min(worker.errands.len());
        // Those that it overtakes are not late for that.
        let delay = errand.duration(&self.costs, 1.0).max(offer.work);
        worker.errands[position..].iter_mut().for_each(|overtaken| overtaken.due += delay);
        worker.errands.insert(position, errand);
        worker.runs.insert(at.run);
        let session = worker.session.expect("it made an offer");
        self.actions.push(Action::Order(session, Order::Assign { request, priority, sources }));
    }

    /// Tells a worker that a request is no longer wanted. It may be too late for that.
    pub(super) fn call_off(&mut self, address: Address, request: shardproof_circuit::Digest) {
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        let errand =
            worker.errands.iter_mut().find(|errand| errand.digest == request && errand.wanted);
        if let (Some(errand), Some(session)) = (errand, worker.session) {
            errand.wanted = false;
            self.timelines.close(errand, self.now, SpanOutcome::Overtaken);
            self.actions.push(Action::Order(session, Order::Cancel { request }));
        }
    }
}
