//! The leader, the fleet and the tenants, and the events that pass among them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use rand::{RngExt, seq::IndexedRandom};
use shardproof_coordinator::{
    scheduler::{self, Scheduler, Tuning},
    time::{MILLISECOND, SECOND, Time},
};
use shardproof_protocol::{
    Address, Id, JobName,
    api::{Overview, WorkerState},
};

use super::{
    Settings,
    agenda::{Agenda, Event},
    circuit::Circuit,
    proving::{Proving, Surroundings},
    report::{Job, Marks, Phase},
    scaled,
    scenario::Cast,
    worker::{Stimulus, Worker},
};
use crate::{
    bench::arrivals::{Arrivals, senders},
    faults::SPARED,
};

const TICK: Time = 100 * MILLISECOND;
/// Until a killed or convicted worker's successor has started.
const REPLACEMENT: Time = 200 * MILLISECOND;
const ELECTION: Time = SECOND;
/// Between jobs that follow each other, and between phases.
const PAUSES: (Time, Time) = (200 * MILLISECOND, 3 * SECOND);
const CALM_DEADLINE: Time = 3600 * SECOND;
const MARKET_TENANTS: usize = 8;

pub struct World {
    settings: Settings,
    cast: Cast,
    agenda: Agenda,
    circuit: Circuit,
    scheduler: Scheduler,
    proving: Proving,
    /// While there is none, what is meant for the leader waits here or is lost.
    leaderless: Option<Vec<Event>>,
    workers: Vec<Worker>,
    numbers: BTreeMap<Address, usize>,
    dismissed: usize,
    batches: BTreeMap<String, u64>,
    phase: Phase,
    /// Requests and hedges of the leaders that have died.
    counted: (u64, u64),
    marked: BTreeSet<Address>,
}

impl World {
    pub fn new(cast: Cast, settings: Settings) -> Self {
        let mut agenda = Agenda::new(settings.seed);
        let mut scheduler = new_scheduler(&settings, &mut agenda, BTreeSet::new());
        let circuit = Circuit::new(settings.gates, scheduler.log_chunk_for(settings.gates));
        scheduler.expect(&circuit.keys());
        (0..settings.workers).for_each(|seat| agenda.after(0, Event::Start { seat }));
        agenda.after(0, Event::Tick);
        let (proving, leaderless, workers, numbers, dismissed, batches, phase, counted, marked) =
            Default::default();
        Self {
            settings,
            cast,
            agenda,
            circuit,
            scheduler,
            proving,
            leaderless,
            workers,
            numbers,
            dismissed,
            batches,
            phase,
            counted,
            marked,
        }
    }

    /// `strike_within` is T, if the cast is to play in this phase.
    pub fn run(&mut self, jobs: usize, arrivals: Arrivals, strike_within: Option<Time>) -> Phase {
        let rested = self.agenda.now + PAUSES.1;
        while self.agenda.now < rested {
            self.step();
        }
        let (start, before) = (self.agenda.now, self.totals());
        self.phase = Phase::default();
        self.marked.clear();
        let times = arrivals.times(jobs, self.settings.seed);
        for (number, due) in times.clone().unwrap_or(vec![Default::default()]).iter().enumerate() {
            self.agenda.after(due.as_micros() as Time, Event::Submit(number));
        }
        let has_tenants = self.cast.is_market && strike_within.is_some();
        let senders = senders(jobs, if has_tenants { MARKET_TENANTS } else { 1 }, Some(0.5));
        let (mut live, mut ended) = (BTreeMap::new(), 0);
        while ended < jobs {
            if let Some(number) = self.step() {
                let run = self.submit(senders[number], strike_within);
                live.insert(run, number);
                self.phase.jobs.push(Job::due_at(self.agenda.now - start));
            }
            let now = self.agenda.now - start;
            for end in std::mem::take(&mut self.proving.ended) {
                self.phase.jobs[live.remove(&end.run).expect("it was sent")].end(now, &end);
                ended += 1;
                if times.is_none() && ended < jobs {
                    self.agenda.after(PAUSES.0, Event::Submit(ended));
                }
            }
            let deadline =
                strike_within.map_or(CALM_DEADLINE, |_| self.settings.deadline_s * SECOND);
            if live.values().any(|&number| now > self.phase.jobs[number].due + deadline) {
                assert!(strike_within.is_some(), "a job without faults has not ended in an hour");
                live.values().for_each(|&number| self.phase.jobs[number].give_up(now));
                break;
            }
        }
        let after = self.totals();
        let [worked, requests, hedges] = std::array::from_fn(|i| after[i] - before[i]);
        let (elapsed, marks) = (self.agenda.now - start, self.marks());
        Phase { elapsed, worked, requests, hedges, marks, ..std::mem::take(&mut self.phase) }
    }

    fn totals(&self) -> [u64; 3] {
        let mut overview = Overview::default();
        self.scheduler.count(&mut overview);
        let worked = self.workers.iter().map(|worker| worker.worked).sum();
        [worked, self.counted.0 + overview.requests, self.counted.1 + overview.hedges]
    }

    fn marks(&self) -> Marks {
        let attacks =
            |address: &&Address| self.cast.attacks(self.workers[self.numbers[*address]].seat);
        let unresponsive = self.marked.iter().filter(attacks).count();
        Marks {
            attackers: self.numbers.keys().filter(attacks).count(),
            unresponsive,
            faulty: self.proving.convicts.len(),
            others_unresponsive: self.marked.len() - unresponsive,
        }
    }

    fn submit(&mut self, sender: usize, strike_within: Option<Time>) -> Id {
        let tenant = strike_within.map_or(SPARED.into(), |_| format!("tenant-{sender}"));
        let batch = *self.batches.entry(tenant.clone()).and_modify(|n| *n += 1).or_default();
        let run = Id(self.agenda.rng.random());
        if let Some(within) = strike_within {
            let blows = [
                (self.cast.has_churn, Event::KillATenth),
                (self.settings.failover, Event::KillLeader),
            ];
            for (_, blow) in blows.into_iter().filter(|(falls, _)| *falls) {
                let moment = scaled(within, self.agenda.rng.random_range(0.0..0.9));
                self.agenda.after(moment, blow);
            }
        }
        self.prove(|proving, at| proving.submit(JobName { tenant, batch, run }, at));
        run
    }

    fn prove(&mut self, call: impl FnOnce(&mut Proving, &mut Surroundings)) {
        let Self { scheduler, agenda, circuit, proving, .. } = self;
        call(proving, &mut Surroundings { scheduler, agenda, circuit });
    }

    /// Lets the next thing happen. If that is a job falling due, returns its number.
    fn step(&mut self) -> Option<usize> {
        let plan = if self.leaderless.is_none() { self.scheduler.next_plan() } else { Time::MAX };
        let event = self.agenda.next_by(plan.max(self.agenda.now));
        self.scheduler.at(self.agenda.now);
        match (event, &mut self.leaderless) {
            (Some(Event::AtWorker(number, stimulus)), _) => {
                self.workers[number].handle(stimulus, &mut self.agenda, &self.circuit)
            }
            (Some(Event::Start { seat }), _) => self.start(seat),
            (Some(Event::Replace(number)), _) => self.replace(number),
            (Some(Event::KillATenth), _) => self.kill_a_tenth(),
            (Some(Event::ElectLeader), _) => self.elect(),
            (Some(Event::Hello(..) | Event::Report(..) | Event::KillLeader), Some(_)) => {}
            (event, Some(waiting)) => waiting.extend(event),
            (Some(Event::KillLeader), None) => {
                self.leaderless = Some(Vec::new());
                self.agenda.after(ELECTION, Event::ElectLeader);
            }
            (Some(Event::Submit(number)), None) => return Some(number),
            (Some(Event::Proving(run, due)), None) => self.prove(|p, at| p.due(run, due, at)),
            (Some(Event::Hello(number, hello)), None) => {
                let (worker, is_live) = (&self.workers[number], |run| self.proving.is_live(run));
                if worker.is_alive
                    && let Ok(session) = self.scheduler.join(worker.address, hello, is_live)
                {
                    self.agenda
                        .after(worker.one_way, Event::AtWorker(number, Stimulus::Welcome(session)));
                    self.workers[number].admitted = Some(session);
                }
            }
            (Some(Event::Report(session, report)), None) => {
                self.timed(|s| s.report(session, report))
            }
            (Some(Event::Tick), None) => self.tick(),
            (None, None) => self.timed(Scheduler::plan),
        }
        self.route();
        None
    }

    fn timed(&mut self, call: impl FnOnce(&mut Scheduler)) {
        let start = Instant::now();
        call(&mut self.scheduler);
        self.phase.scheduling += start.elapsed();
    }

    fn tick(&mut self) {
        self.timed(Scheduler::tick);
        let statuses = self.scheduler.workers().into_iter();
        let late = statuses.filter(|w| w.connected && w.state == WorkerState::Unresponsive);
        self.marked.extend(late.map(|status| status.address));
        self.agenda.after(TICK, Event::Tick);
    }

    fn route(&mut self) {
        use scheduler::Event::*;
        while let Some(event) = self.scheduler.next_event() {
            match event {
                Order(session, order) | LaterOrder(session, order) if self.leaderless.is_none() => {
                    let number = self.numbers[&session.worker];
                    let arrival = Event::AtWorker(number, Stimulus::Order(session, order));
                    self.agenda.after(self.workers[number].one_way, arrival);
                }
                Gathered(gathered) => self.prove(|proving, at| proving.gathered(gathered, at)),
                Spare(reply) => self.prove(|proving, at| proving.compare(reply, at)),
                _ => {}
            }
        }
        while let Some(convict) = self.proving.convicts.get(self.dismissed) {
            let number = self.numbers[convict];
            self.dismissed += 1;
            self.workers[number].convicted();
            self.replace(number);
        }
    }

    fn start(&mut self, seat: usize) {
        let number = self.workers.len();
        let worker =
            Worker::start((number, seat), self.cast.part(seat), &self.settings, &mut self.agenda);
        self.numbers.insert(worker.address, number);
        self.workers.push(worker);
    }

    fn replace(&mut self, number: usize) {
        let worker = &mut self.workers[number];
        if std::mem::take(&mut worker.is_alive) {
            worker.admitted.take().into_iter().for_each(|session| self.scheduler.leave(session));
            self.agenda.after(REPLACEMENT, Event::Start { seat: worker.seat });
        }
    }

    fn kill_a_tenth(&mut self) {
        let alive: Vec<_> = (0..self.workers.len()).filter(|&n| self.workers[n].is_alive).collect();
        let share = self.settings.workers as f64 / 10.0 + self.agenda.rng.random::<f64>();
        let victims: Vec<_> = alive.sample(&mut self.agenda.rng, share as usize).copied().collect();
        victims.into_iter().for_each(|victim| self.replace(victim));
    }

    fn elect(&mut self) {
        let [_, requests, hedges] = self.totals();
        self.counted = (requests, hedges);
        self.scheduler =
            new_scheduler(&self.settings, &mut self.agenda, self.proving.proven.clone());
        self.prove(Proving::take_over);
        for event in self.leaderless.take().into_iter().flatten() {
            self.agenda.after(0, event);
        }
        for (number, worker) in self.workers.iter_mut().enumerate() {
            (worker.session, worker.admitted) = (None, None);
            self.agenda.after(worker.one_way, Event::AtWorker(number, Stimulus::Connect));
        }
    }
}

fn new_scheduler(settings: &Settings, agenda: &mut Agenda, proven: BTreeSet<Address>) -> Scheduler {
    let tuning = Tuning { expected_workers: settings.workers, ..Tuning::default() };
    Scheduler::new(agenda.now, tuning, agenda.rng.random(), proven)
}
