//! Which worker calculates which lot. `journal/calculators-on-the-fleet.md` has the reasons.
//!
//! A lot goes to one worker at most, and only to one that has compiled its calculator. If no answer
//! comes in time, it goes back to its caller. Nothing here is durable: a lot is put on record once
//! its answer has been examined.

mod record;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Commission, Lot, Order, Reply, Report};

use self::record::Record;
use crate::fleet::SessionId;
use crate::time::{SECOND, Time};

/// A lot waits at most this long for a worker to be free.
const MAX_WAIT: Time = 30 * SECOND;
/// For downloading and compiling a calculator. No batch waits for that.
const COMPILING: Time = 120 * SECOND;
/// A worker that has it compiled from an earlier term says so within this, and lots wait so long.
const RECALLING: Time = SECOND;
/// The calculators that one worker is known to have.
const MAX_COMPILED: usize = 1024;

/// A worker that may be given work.
pub struct Candidate {
    /// Its connection.
    pub session: SessionId,
    /// How many it says that it has.
    pub threads: u32,
    /// Whether a verified proof has had answers of it.
    pub is_proven: bool,
    /// False if it is silent, leaving, or awaits its trial.
    pub is_ready: bool,
}

/// What the lots pass to the core.
#[derive(Debug, PartialEq)]
pub enum Event {
    /// To be sent at once.
    Order(SessionId, Order),
    /// The lot with this digest is over. Its reply has not been examined.
    Ended(Digest, Option<Reply>),
}

/// A tenant and one of its calculators.
type Line = (String, Digest);

/// Those with whom a tenant has a record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Fleet,
    /// Identities are free, so all who are not proven share their misses.
    Strangers,
    Worker(Address),
}

struct Waiting {
    digest: Digest,
    /// It lasts as long as its caller waits.
    commission: Weak<Commission>,
    patience: Time,
    since: Time,
}

struct Out {
    line: Line,
    is_compiling: bool,
    sent: Time,
    due: Time,
}

struct Hand {
    worker: Candidate,
    compiled: BTreeSet<Line>,
    out: BTreeMap<Digest, Out>,
    /// Each lets it have one more lot at a time, up to its threads.
    answers: u32,
}

/// The lots of one term.
#[derive(Default)]
pub struct Lots {
    now: Time,
    waiting: BTreeMap<Line, VecDeque<Waiting>>,
    hands: BTreeMap<Address, Hand>,
    /// By tenant.
    records: BTreeMap<String, BTreeMap<Party, Record>>,
    /// How many of each line's lots are out, and how many workers compile for it.
    out: BTreeMap<(Line, bool), usize>,
    events: VecDeque<Event>,
}

impl Candidate {
    fn party(&self) -> Party {
        if self.is_proven { Party::Worker(self.session.worker) } else { Party::Strangers }
    }
}

impl Lots {
    pub(crate) fn at(&mut self, now: Time) {
        self.now = now;
    }

    pub(crate) fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.out.is_empty()
    }

    /// Whether the worker owes one.
    pub(crate) fn are_with(&self, worker: &Address) -> bool {
        self.hands.get(worker).is_some_and(|hand| !hand.out.is_empty())
    }

    /// Each lot ends in an [`Event::Ended`], at most `patience` after it is given to a worker.
    pub(crate) fn offer(&mut self, lots: &[Arc<Commission>], patience: Time) {
        for commission in lots {
            let (lot, since) = (&commission.lot, self.now);
            let (digest, commission) = (lot.digest(), Arc::downgrade(commission));
            let line = self.waiting.entry((lot.job.tenant.clone(), lot.calculator)).or_default();
            line.push_back(Waiting { digest, commission, patience, since });
        }
    }

    /// Whether lots of its tenant and calculator are with workers, or wait for one.
    pub(crate) fn has_any_like(&self, lot: &Lot) -> bool {
        let line = (lot.job.tenant.clone(), lot.calculator);
        self.waiting.contains_key(&line) || self.count(&line, false) > 0
    }

    /// So many of a batch's lots have gone into its run. `None` if it gets no run.
    pub(crate) fn settled(&mut self, tenant: String, paid: Option<usize>) {
        let record = self.records.entry(tenant).or_default().entry(Party::Fleet).or_default();
        match paid {
            Some(lots) => record.answered(lots as u32),
            None => record.missed(self.now),
        }
    }

    /// Ends what is overdue, and hands out what waits. To be called several times a second.
    pub(crate) fn review(&mut self, fleet: Vec<Candidate>) {
        let (now, mut before) = (self.now, std::mem::take(&mut self.hands));
        for worker in fleet {
            let address = worker.session.worker;
            let same =
                before.extract_if(address..=address, |_, it| it.worker.session == worker.session);
            let hand = match same.last() {
                Some((_, hand)) => Hand { worker, ..hand },
                None => Hand { worker, compiled: [].into(), out: [].into(), answers: 0 },
            };
            self.hands.insert(address, hand);
        }
        for Hand { worker, out, .. } in before.into_values() {
            out.into_iter().for_each(|(lot, out)| self.close(&worker, lot, out, None));
        }
        let mut all = Vec::from_iter(self.hands.keys().copied());
        all.sort_by_key(|worker| !self.hands[worker].worker.is_proven);
        for &worker in &all {
            let (hand, is_due) = (&self.hands[&worker], |(_, out): &(_, &Out)| now >= out.due);
            let session = hand.worker.session;
            for request in Vec::from_iter(hand.out.iter().filter(is_due).map(|(&lot, _)| lot)) {
                self.events.push_back(Event::Order(session, Order::Cancel { request }));
                self.end(worker, request, None);
            }
            self.feed(worker);
        }
        all.into_iter().for_each(|worker| self.warm(worker));
        for (line, mut lots) in std::mem::take(&mut self.waiting) {
            let has_worker = self.hands.values().any(|hand| self.serves(hand, &line));
            let wait = match has_worker {
                true => MAX_WAIT,
                false if self.may_be_recalled(&line) => RECALLING,
                false => 0,
            };
            let is_over = |it: &mut Waiting| now >= it.since + wait;
            while let Some(Waiting { digest, .. }) = lots.pop_front_if(is_over) {
                self.events.push_back(Event::Ended(digest, None));
            }
            self.waiting.extend((!lots.is_empty()).then_some((line, lots)));
        }
        self.records.retain(|_, own| {
            own.retain(|_, record| !record.is_forgotten(now));
            !own.is_empty()
        });
    }

    /// Takes a report that is about a lot, and gives back any other.
    pub(crate) fn report(&mut self, session: SessionId, report: Report) -> Option<Report> {
        let hand = self.hands.get(&session.worker).filter(|it| it.worker.session == session);
        let Some(Hand { out, .. }) = hand.filter(|it| !it.out.is_empty()) else {
            return Some(report);
        };
        let (lot, reply) = match &report {
            Report::Reply(reply) => {
                let answer = Digest::of(reply.answer());
                (out.keys().find(|&&lot| Lot::claim(lot, answer) == reply.request()), Some(reply))
            }
            Report::Dropped { request, .. } => (out.keys().find(|&lot| lot == request), None),
            _ => (None, None),
        };
        let Some(&lot) = lot else { return Some(report) };
        self.end(session.worker, lot, reply.cloned());
        self.feed(session.worker);
        None
    }

    fn record(&self, tenant: &str, party: Party) -> Record {
        self.records.get(tenant).and_then(|own| own.get(&party)).copied().unwrap_or_default()
    }

    fn is_open_to(&self, worker: &Candidate, tenant: &str) -> bool {
        let agrees = |party| self.record(tenant, party).takes_lots(self.now);
        worker.is_ready && agrees(worker.party()) && agrees(Party::Fleet)
    }

    fn serves(&self, hand: &Hand, line: &Line) -> bool {
        hand.compiled.contains(line) && self.is_open_to(&hand.worker, &line.0)
    }

    /// Whether some worker has only just been asked to compile for this line.
    fn may_be_recalled(&self, line: &Line) -> bool {
        let mut all = self.hands.values().flat_map(|hand| hand.out.values());
        all.any(|out| out.is_compiling && out.line == *line && self.now < out.sent + RECALLING)
    }

    fn count(&self, line: &Line, is_compiling: bool) -> usize {
        self.out.get(&(line.clone(), is_compiling)).copied().unwrap_or(0)
    }

    /// The tenant with the fewest lots out goes first.
    fn feed(&mut self, worker: Address) {
        loop {
            let hand = &self.hands[&worker];
            let busy = hand.out.values().filter(|out| !out.is_compiling).count() as u32;
            if busy >= hand.worker.threads.min(hand.answers.saturating_add(1)) {
                return;
            }
            let share = |(tenant, _): &&Line| {
                let own = self.out.range(((tenant.clone(), Digest([0; 32])), false)..);
                own.take_while(|(((of, _), _), _)| of == tenant).map(|it| it.1).sum::<usize>()
            };
            let lines = self.waiting.keys().filter(|line| self.serves(hand, line));
            let Some(line) = lines.min_by_key(share).cloned() else { return };
            let lots = self.waiting.get_mut(&line).expect("it was just found");
            let Waiting { digest, commission, patience, .. } =
                lots.pop_front().expect("no line is empty");
            if lots.is_empty() {
                self.waiting.remove(&line);
            }
            match commission.upgrade() {
                Some(commission) => self.send(worker, line, (*commission).clone(), patience),
                None => self.events.push_back(Event::Ended(digest, None)),
            }
        }
    }

    /// One worker compiles a calculator for each of its lots that no worker is free for.
    fn warm(&mut self, worker: Address) {
        let hand = &self.hands[&worker];
        if hand.out.values().any(|out| out.is_compiling) {
            return;
        }
        let lines = self.waiting.iter().filter(|&(line, lots)| {
            !hand.compiled.contains(line)
                && self.count(line, true) < lots.len()
                && self.is_open_to(&hand.worker, &line.0)
                && self.record(&line.0, Party::Worker(worker)).may_compile(self.now)
        });
        let least = lines.min_by_key(|(line, _)| self.count(line, true));
        let Some((line, Some(model))) = least.map(|(line, it)| (line, it[0].commission.upgrade()))
        else {
            return;
        };
        let inputs = Bytes::from("[]");
        let lot =
            Lot { witnesses: 0, inputs: Digest::of(&inputs), public: vec![], ..model.lot.clone() };
        let commission = Commission { lot, inputs, sources: model.sources.clone() };
        self.send(worker, line.clone(), commission, COMPILING);
    }

    fn send(&mut self, worker: Address, line: Line, commission: Commission, patience: Time) {
        let hand = self.hands.get_mut(&worker).expect("it is here");
        let (sent, is_compiling) = (self.now, commission.lot.witnesses == 0);
        *self.out.entry((line.clone(), is_compiling)).or_default() += 1;
        let out = Out { line, is_compiling, sent, due: sent + patience };
        hand.out.insert(commission.lot.digest(), out);
        self.events
            .push_back(Event::Order(hand.worker.session, Order::Calculate(commission.into())));
    }

    fn end(&mut self, worker: Address, lot: Digest, reply: Option<Reply>) {
        let mut hand = self.hands.remove(&worker).expect("it is here");
        let out = hand.out.remove(&lot).expect("it has the lot");
        if reply.is_none() {
            hand.compiled.remove(&out.line);
        } else if !out.is_compiling {
            hand.answers = hand.answers.saturating_add(1);
        } else {
            if hand.compiled.len() >= MAX_COMPILED {
                hand.compiled.clear();
            }
            hand.compiled.insert(out.line.clone());
        }
        self.close(&hand.worker, lot, out, reply);
        self.hands.insert(worker, hand);
    }

    fn close(&mut self, worker: &Candidate, lot: Digest, out: Out, reply: Option<Reply>) {
        let Out { line, is_compiling, sent, .. } = out;
        let (now, records) = (self.now, self.records.entry(line.0.clone()).or_default());
        match (&reply, is_compiling) {
            (None, _) => records.entry(worker.party()).or_default().missed(now),
            (Some(_), false) => records.entry(worker.party()).or_default().answered(1),
            (Some(_), true) => {}
        }
        match is_compiling {
            true => records
                .entry(Party::Worker(worker.session.worker))
                .or_default()
                .compiled(now, now - sent),
            false => self.events.push_back(Event::Ended(lot, reply)),
        }
        let key = (line, is_compiling);
        let left = self.out.remove(&key).expect("it was counted") - 1;
        self.out.extend((left > 0).then_some((key, left)));
    }
}
