//! A worker with the real one's queue, caches and reports, whose steps are only time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::RngExt;
use shardproof_circuit::Digest;
use shardproof_coordinator::{
    scheduler::SessionId,
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_protocol::{Address, Dropped, Hello, Id, Order, Report, Source};

use super::{
    Settings,
    agenda::{Agenda, Event},
    attacks::{Answer, Attack, Intent},
    circuit::{Circuit, Question},
    proving::reply,
    scaled,
};

const HEARTBEAT: Time = 500 * MILLISECOND;
/// One step in so many is interrupted, for about this long.
const HICCUP: (u32, Time) = (200, 20 * MILLISECOND);
/// Chunks whose keys stay decoded.
const DECODED: usize = 4;

pub enum Stimulus {
    Connect,
    Welcome(SessionId),
    Order(SessionId, Order),
    Fetched(Source),
    InputsReady,
    Computed,
    /// A report that is held back may be due.
    Release,
    Heartbeat,
}

struct Accepted {
    question: Question,
    priority: u64,
    ready: Time,
    /// False if only an earlier session asked.
    is_owed: bool,
}

pub struct Worker {
    pub address: Address,
    pub seat: usize,
    pub is_alive: bool,
    pub session: Option<SessionId>,
    /// Its latest session as the leader knows it, which is half a round trip sooner.
    pub admitted: Option<SessionId>,
    pub one_way: Time,
    pub worked: Time,
    number: usize,
    attacks: Vec<Box<dyn Attack>>,
    slowness: f64,
    noise: f64,
    link_bytes_per_s: u64,
    cache_bytes: u64,
    frozen_until: Time,
    is_reconnecting: bool,
    /// When each key or slice is, or will be, on its disk.
    inputs: BTreeMap<Digest, Time>,
    /// The oldest first.
    keys: VecDeque<Source>,
    /// When the link is done with what requests need, and with what is prefetched behind that.
    link_free: (Time, Time),
    decoded: VecDeque<u32>,
    states: BTreeSet<(Id, u32)>,
    replies: BTreeMap<Digest, (Id, bool)>,
    queue: Vec<Accepted>,
    running: Option<(Accepted, Time)>,
    held: Vec<(Time, Report)>,
}

impl Worker {
    pub fn start(
        (number, seat): (usize, usize),
        (speed, attacks): (f64, Vec<Box<dyn Attack>>),
        settings: &Settings,
        agenda: &mut Agenda,
    ) -> Self {
        let rng = &mut agenda.rng;
        let worker = Self {
            address: Address(rng.random()),
            seat,
            is_alive: true,
            session: None,
            admitted: None,
            one_way: scaled(MILLISECOND / 2, settings.round_trip_ms * rng.random_range(0.5..1.5)),
            worked: 0,
            number,
            attacks,
            slowness: rng.random_range(0.95..1.05) / speed,
            noise: settings.noise,
            link_bytes_per_s: (settings.link_mbit_s * 125e3 * rng.random_range(0.5..1.5)) as u64,
            cache_bytes: settings.cache_mib << 20,
            frozen_until: 0,
            is_reconnecting: false,
            inputs: BTreeMap::new(),
            keys: VecDeque::new(),
            link_free: (0, 0),
            decoded: VecDeque::new(),
            states: BTreeSet::new(),
            replies: BTreeMap::new(),
            queue: Vec::new(),
            running: None,
            held: Vec::new(),
        };
        worker.remind(agenda, 0, Stimulus::Connect);
        let phase = agenda.rng.random_range(0..HEARTBEAT);
        worker.remind(agenda, phase, Stimulus::Heartbeat);
        worker
    }

    pub fn handle(&mut self, stimulus: Stimulus, agenda: &mut Agenda, circuit: &Circuit) {
        if !self.is_alive {
            return;
        } else if agenda.now < self.frozen_until {
            return self.remind(agenda, self.frozen_until - agenda.now, stimulus);
        }
        match stimulus {
            Stimulus::Connect => self.connect(agenda),
            Stimulus::Welcome(session) => self.session = Some(session),
            Stimulus::Order(session, order) if self.session == Some(session) => {
                self.obey(order, agenda, circuit)
            }
            Stimulus::Fetched(key) => self.shelve(key, agenda),
            Stimulus::Computed => self.computed(agenda),
            Stimulus::Release => {
                let due: Vec<_> = self.held.extract_if(.., |(at, _)| *at <= agenda.now).collect();
                due.into_iter().for_each(|(_, report)| self.report(agenda, report));
            }
            Stimulus::Heartbeat => {
                let link_bytes_per_s = (!self.inputs.is_empty()).then_some(self.link_bytes_per_s);
                let beat = Report::Heartbeat { link_bytes_per_s, cpu_us: 0, peak_memory_bytes: 0 };
                self.report_after(agenda, 0, beat);
                self.remind(agenda, HEARTBEAT, Stimulus::Heartbeat);
            }
            Stimulus::Order(..) | Stimulus::InputsReady => {}
        }
        self.start_computing(agenda, circuit);
    }

    pub fn convicted(&mut self) {
        self.attacks.iter_mut().for_each(|attack| attack.convicted());
    }

    fn remind(&self, agenda: &mut Agenda, delay: Time, stimulus: Stimulus) {
        agenda.after(delay, Event::AtWorker(self.number, stimulus));
    }

    fn report(&self, agenda: &mut Agenda, report: Report) {
        if let Some(session) = self.session {
            agenda.after(self.one_way, Event::Report(session, report));
        }
    }

    fn report_after(&mut self, agenda: &mut Agenda, mut delay: Time, mut report: Report) {
        self.attacks.iter_mut().for_each(|attack| attack.report(&mut report, &mut delay));
        if delay == 0 {
            return self.report(agenda, report);
        }
        self.held.push((agenda.now + delay, report));
        self.remind(agenda, delay, Stimulus::Release);
    }

    fn in_hand(&mut self) -> impl Iterator<Item = &mut Accepted> {
        self.queue.iter_mut().chain(self.running.as_mut().map(|(accepted, _)| accepted))
    }

    fn connect(&mut self, agenda: &mut Agenda) {
        (self.session, self.is_reconnecting) = (None, false);
        self.held.clear();
        self.in_hand().for_each(|held| held.is_owed = false);
        let in_hand: Vec<_> = self.in_hand().map(|held| held.question).collect();
        let mut chunks = self.states.clone();
        chunks.extend(in_hand.iter().map(|question| (question.run, question.chunk)));
        let mut hello = Hello {
            threads: 1,
            cache_bytes: self.cache_bytes,
            keys: self.keys.iter().map(|key| key.digest).collect(),
            chunks: chunks.into_iter().collect(),
            requests: in_hand
                .iter()
                .map(|q| q.digest)
                .chain(self.replies.keys().copied())
                .collect(),
        };
        self.attacks.iter_mut().for_each(|attack| attack.hello(&mut hello));
        agenda.after(self.one_way, Event::Hello(self.number, hello));
        self.consider_reconnecting(agenda);
    }

    fn consider_reconnecting(&mut self, agenda: &mut Agenda) {
        let delay = self.attacks.iter().filter_map(|attack| attack.reconnects_in()).min();
        if let Some(delay) = delay.filter(|_| !self.is_reconnecting) {
            self.is_reconnecting = true;
            self.remind(agenda, delay + 2 * self.one_way, Stimulus::Connect);
        }
    }

    fn obey(&mut self, order: Order, agenda: &mut Agenda, circuit: &Circuit) {
        self.attacks.iter_mut().for_each(|attack| attack.observe(agenda.now, &order));
        match order {
            Order::Assign { request, priority, sources } => {
                self.assign(circuit.question(request.digest()), priority, sources, agenda)
            }
            Order::Cancel { request } => self.drop_queued(agenda, |asked| asked.digest == request),
            Order::Prefetch { sources } => {
                let mut free = agenda.now.max(self.link_free.0).max(self.link_free.1);
                for key in sources {
                    self.fetch(key, true, &mut free, agenda);
                }
                self.link_free.1 = free;
                self.report_after(agenda, free - agenda.now + 2 * self.one_way, Report::Prefetched);
            }
            Order::Release { run } => {
                self.drop_queued(agenda, |question| question.run == run);
                self.replies.retain(|_, (of, _)| *of != run);
                self.states.retain(|(of, _)| *of != run);
            }
            Order::Dismiss { .. } => self.session = None,
            Order::Ping => self.report_after(agenda, 0, Report::Pong),
        }
    }

    fn drop_queued(&mut self, agenda: &mut Agenda, matches: impl Fn(&Question) -> bool) {
        let gone: Vec<_> = self.queue.extract_if(.., |held| matches(&held.question)).collect();
        for held in gone.into_iter().filter(|held| held.is_owed) {
            let request = held.question.digest;
            self.report(agenda, Report::Dropped { request, why: Dropped::Cancelled });
        }
    }

    fn assign(&mut self, question: Question, priority: u64, reads: Vec<Source>, at: &mut Agenda) {
        let (mut intent, request) = (Intent::Compute, question.digest);
        for attack in self.attacks.iter_mut().filter(|_| !question.is_spared) {
            intent = attack.assigned(&question).unwrap_or(intent);
            attack
                .leaves_in()
                .into_iter()
                .for_each(|delay| at.after(delay, Event::Replace(self.number)));
        }
        self.consider_reconnecting(at);
        match intent {
            Intent::Compute => {}
            Intent::Freeze(pause) => self.frozen_until = at.now + pause,
            Intent::Ignore => return,
            Intent::Invent => return self.answer(&question, 0, false, at),
            Intent::HandBack(after, why) => {
                return self.report_after(at, after, Report::Dropped { request, why });
            }
        }
        if let Some(&(_, is_true)) = self.replies.get(&request) {
            return self.answer(&question, 0, is_true, at);
        } else if let Some(held) = self.in_hand().find(|held| held.question.digest == request) {
            return held.is_owed = true;
        }
        let (mut free, mut ready, keys) = (at.now.max(self.link_free.0), at.now, reads.len() - 1);
        for (position, source) in reads.into_iter().enumerate() {
            ready = ready.max(self.fetch(source, position < keys, &mut free, at));
        }
        self.link_free.0 = free;
        if ready > at.now {
            self.remind(at, ready - at.now, Stimulus::InputsReady);
        }
        self.queue.push(Accepted { question, priority, ready, is_owed: true });
        self.queue.sort_by_key(|held| (held.question.heavy, held.priority));
    }

    /// Returns when the input is on disk. `free` is when the link can begin on it.
    fn fetch(&mut self, input: Source, is_key: bool, free: &mut Time, agenda: &mut Agenda) -> Time {
        let transfer = input.bytes * SECOND / self.link_bytes_per_s;
        let arrival = *free + transfer + 2 * self.one_way;
        if let Some(&sooner) = self.inputs.get(&input.digest).filter(|&&at| at <= arrival) {
            return sooner;
        }
        *free += transfer;
        self.inputs.insert(input.digest, arrival);
        if is_key {
            self.remind(agenda, arrival - agenda.now, Stimulus::Fetched(input));
        }
        arrival
    }

    fn shelve(&mut self, key: Source, agenda: &mut Agenda) {
        if self.keys.contains(&key) {
            return;
        }
        let (gained, mut lost) = (vec![key.digest], Vec::new());
        self.keys.push_back(key);
        while self.keys.iter().map(|key| key.bytes).sum::<u64>() > self.cache_bytes {
            lost.extend(self.keys.pop_front().map(|key| key.digest));
        }
        self.inputs.retain(|input, _| !lost.contains(input));
        self.report(agenda, Report::Cached { gained, lost });
    }

    fn start_computing(&mut self, agenda: &mut Agenda, circuit: &Circuit) {
        let first = self.queue.iter().position(|held| held.ready <= agenda.now);
        let Some(first) = first.filter(|_| self.running.is_none()) else { return };
        let accepted = self.queue.remove(first);
        let Question { run, chunk, barrier, mut cost, .. } = accepted.question;
        if self.states.insert((run, chunk)) {
            cost += if barrier > 0 { circuit.rebuilding() } else { 0 };
            if !self.decoded.contains(&chunk) {
                cost += circuit.decoding();
                self.decoded.push_front(chunk);
                self.decoded.truncate(DECODED);
            }
        }
        let mut took =
            scaled(cost, self.slowness * (1.0 + self.noise * (agenda.exponential() - 1.0)));
        self.worked += took;
        if agenda.rng.random_ratio(1, HICCUP.0) {
            took += scaled(HICCUP.1, agenda.exponential());
        }
        self.running = Some((accepted, agenda.now));
        self.remind(agenda, took, Stimulus::Computed);
    }

    fn computed(&mut self, agenda: &mut Agenda) {
        let (Accepted { question, is_owed, .. }, started) = self.running.take().expect("it began");
        self.replies.insert(question.digest, (question.run, true));
        if is_owed {
            self.answer(&question, agenda.now - started, true, agenda);
        }
    }

    fn answer(&mut self, question: &Question, worked: Time, is_true: bool, agenda: &mut Agenda) {
        let mut answer = Answer { is_true, hold: 0, worked };
        for attack in self.attacks.iter_mut().filter(|_| !question.is_spared) {
            attack.answer(agenda.now, question, &mut answer);
        }
        self.replies.entry(question.digest).and_modify(|kept| kept.1 = answer.is_true);
        let signed = reply(self.address, question.digest, answer.is_true);
        self.report_after(
            agenda,
            answer.hold,
            Report::Reply(signed, Duration::from_micros(answer.worked)),
        );
    }
}
