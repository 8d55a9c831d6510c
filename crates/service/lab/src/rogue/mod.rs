//! A worker that misbehaves as told. It wraps the real [`Core`], and is a [`Logic`] itself, so the
//! same rogue runs in a process and in the simulator.

mod anchor;
mod behaviour;
mod insistence;
mod just_late;
mod lies;
mod log;
mod mute;
mod pretence;
mod script;
mod spoiler;
mod staircase;
mod swarm;
mod troupe;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Hello, Id, Order, Reply, Report, Request, WrongInput};
use shardproof_prover::Step;
use shardproof_verifier::Relation;
use shardproof_worker::{self as worker, Action, Computed, Core, Logic, Task, Work};

use crate::faults::Seat;
use crate::tape::{Player, is_spoilable};
pub use anchor::ACCOMPLICE;
pub use behaviour::Behaviour;
use lies::{
    Forgery, cancelling, false_refusal, false_selectors, fitted_helper, garbage, malformed,
    one_value, other_witness, stale, two_answers, zero_helper,
};
pub use log::{Event, Log, Record, read_log, read_logs};
pub use script::{Control, Script};
pub use spoiler::Pact;
use staircase::Climber;
pub use swarm::{Swarm, Tactic};
pub use troupe::Troupe;

/// A sleeper is honest in so many runs.
const RUNS_ASLEEP: u32 = 2;

/// Chooses the bytes that are signed.
pub(crate) type Encode = Box<dyn FnOnce(&mut Work) -> Result<Bytes, WrongInput> + Send>;

/// The real worker, with a script of misbehaviour around it.
pub struct Rogue {
    core: Core,
    script: Box<dyn Script>,
    pact: Pact,
    log: Log,
    relation: Relation,
    /// By request, until its run is released.
    plans: BTreeMap<Digest, Intent>,
    /// Requests that were in hand when their run was released. Their answers still leave.
    released: BTreeMap<Digest, Arc<Request>>,
    /// When each task in hand started, by what factor it is slowed, and whether an MSM waits for it.
    tasks: BTreeMap<Digest, (Duration, f64, bool)>,
    /// Those that are done, each with when a slow machine would be, and when it started.
    slowed: Vec<(Duration, Duration, Computed)>,
    /// Replies that wait for their time.
    held: Vec<(Duration, Reply)>,
    /// When each pong that is held back will leave.
    pongs: Vec<Duration>,
    anchor: anchor::Anchor,
    mute: mute::Mute,
    insistence: insistence::Insistence,
    silent: bool,
    past: stale::Past,
    doubles: other_witness::Doubles,
    cancelled_in: BTreeSet<Id>,
    nerve: just_late::Nerve,
    climber: Option<Climber>,
    pretence: pretence::Pretence,
    runs_served: u32,
    /// If its true answers come from a tape.
    player: Option<Player>,
}

#[derive(Clone)]
struct Intent {
    request: Arc<Request>,
    behaviours: Vec<Behaviour>,
    assigned: Duration,
}

impl Intent {
    fn has(&self, behaviour: Behaviour) -> bool {
        self.behaviours.contains(&behaviour)
    }
}

impl Logic for Rogue {
    fn hello(&self) -> Hello {
        self.pretence.pad(self.core.hello())
    }

    fn handle(&mut self, now: Duration, event: worker::Event) -> Vec<Action> {
        let (mut out, due) = (Vec::new(), self.player.as_ref().and_then(|_| self.wake_at()));
        self.player.iter_mut().for_each(|player| player.woken(now, due));
        let for_core = match event {
            worker::Event::Order(order) if self.insistence.withholds(&order) => None,
            worker::Event::Order(order) => {
                self.observe(now, &order, &mut out).then_some(worker::Event::Order(order))
            }
            worker::Event::Computed(computed) => {
                let (started, factor, holds_msm) =
                    self.tasks.remove(&computed.request()).expect("it began");
                let played = self.player.as_mut().and_then(|it| it.played(computed.request()));
                let mut took = played.unwrap_or(now - started).mul_f64(factor);
                // A slow machine would still be at work on the other, and the two would share it.
                if let Some((other, ..)) = self.slowed.first_mut() {
                    let shared = took.min(other.saturating_sub(started));
                    match holds_msm && *other > started {
                        true => *other += took,
                        false => (*other, took) = (*other + shared, took + shared),
                    }
                }
                self.slowed.push((started + took, started, computed));
                None
            }
            worker::Event::Joined => {
                self.held.clear();
                self.pongs.clear();
                self.anchor = Default::default();
                self.mute.joined();
                self.pretence.joined(now);
                Some(event)
            }
            _ => Some(event),
        };
        let arrivals = self.player.iter_mut().flat_map(|player| player.arrivals(now));
        let events = for_core.into_iter().chain(arrivals);
        let mut events = Vec::from_iter(events.map(|event| (event, Duration::ZERO)));
        let done = self.slowed.extract_if(.., |(due, ..)| *due <= now);
        let done = done.inspect(|(.., it)| self.insistence.computed(it.request()));
        events.extend(done.map(|(_, started, it)| (worker::Event::Computed(it), now - started)));
        for (event, worked) in events {
            if let (Some(player), worker::Event::Fetched { item, .. }) = (&mut self.player, &event)
            {
                player.fetched(now, *item);
            }
            for action in self.core.handle(now, event) {
                if self.player.as_mut().is_some_and(|player| player.takes_over(now, &action)) {
                    continue;
                }
                match action {
                    Action::Compute(task) => out.push(Action::Compute(self.rig(now, task))),
                    Action::Report(Report::Reply(reply)) => self.deliver(now, reply, worked),
                    Action::Report(Report::Pong) => {
                        let delay = self.pong_delay();
                        self.pongs.push(now + delay);
                    }
                    other => out.push(other),
                }
            }
        }
        // Replies leave first, or they would be lost with the session.
        let mut out = self.send_what_is_due(now, out);
        out.extend(self.pretence.renewal.take_if(|due| *due <= now).map(|_| Action::Renew));
        for release in self.insistence.releases(&self.core) {
            out.extend(self.handle(now, worker::Event::Order(release)));
        }
        out
    }

    fn wake_at(&self) -> Option<Duration> {
        let slowed = self.slowed.iter().map(|(due, ..)| *due).min();
        let fetched = self.player.as_ref().and_then(Player::wake_at);
        let others =
            [slowed, fetched, self.pretence.renewal, self.anchor.wake_at()].into_iter().flatten();
        self.held.iter().map(|(due, _)| *due).chain(self.pongs.iter().copied()).chain(others).min()
    }
}

impl Rogue {
    /// Those who share a `pact` can collude.
    pub fn new(core: Core, script: impl Script + 'static, pact: Pact, log: Log) -> Self {
        Self {
            core,
            script: Box::new(script),
            pact,
            log,
            relation: Relation::plain(),
            plans: BTreeMap::new(),
            released: BTreeMap::new(),
            tasks: BTreeMap::new(),
            slowed: Vec::new(),
            held: Vec::new(),
            pongs: Vec::new(),
            anchor: Default::default(),
            mute: Default::default(),
            insistence: Default::default(),
            silent: false,
            past: Default::default(),
            doubles: Default::default(),
            cancelled_in: BTreeSet::new(),
            nerve: Default::default(),
            climber: None,
            pretence: Default::default(),
            runs_served: 0,
            player: None,
        }
    }

    /// A request does not say what shape its answer has, so lies that are made without the shard
    /// take it from this relation. It is that of plain gates otherwise.
    pub fn expecting(self, relation: Relation) -> Self {
        Self { relation, ..self }
    }

    fn me(&self) -> Address {
        self.core.identity().address()
    }

    fn pong_delay(&mut self) -> Duration {
        let delays = self.script.standing().into_iter().map(|behaviour| match behaviour {
            Behaviour::Far(delay) => delay,
            Behaviour::Anchor => anchor::PONG_DELAY,
            _ => Duration::ZERO,
        });
        delays.sum()
    }

    /// Returns whether the core gets the order too.
    fn observe(&mut self, now: Duration, order: &Order, out: &mut Vec<Action>) -> bool {
        match order {
            Order::Assign { request, .. } => {
                let ignored = self.silent || self.mute.ignores(request.job.run);
                return !ignored && self.plan(now, request, out);
            }
            Order::Cancel { request } => match self.plans.get(request) {
                Some(plan) if plan.has(Behaviour::Spoiler) => {
                    self.pact.cancelled(self.me(), &plan.request)
                }
                Some(plan) if plan.has(Behaviour::JustLate) => {
                    self.nerve.overdid_it(plan.request.query.step(), now - plan.assigned);
                }
                _ => {
                    self.anchor.cancel(*request);
                    self.climber.iter_mut().for_each(|climber| climber.cancelled(now, *request));
                }
            },
            Order::Release { run } => {
                self.runs_served +=
                    u32::from(self.plans.values().any(|plan| plan.request.job.run == *run));
                self.pretence.release(*run);
                self.anchor.release(*run);
                self.mute.release(*run);
                self.player.iter_mut().for_each(|player| player.release(*run));
                let is_in_hand = |digest: &Digest| {
                    self.tasks.contains_key(digest)
                        || self.slowed.iter().any(|(.., done)| done.request() == *digest)
                };
                let over = self.plans.extract_if(.., |_, plan| plan.request.job.run == *run);
                let over = over.filter(|(digest, _)| is_in_hand(digest));
                self.released.extend(over.map(|(digest, plan)| (digest, plan.request)));
                self.doubles.release(*run);
                self.cancelled_in.remove(run);
            }
            Order::Dismiss { .. } => {
                let spoiling = self.plans.values().filter(|plan| plan.has(Behaviour::Spoiler));
                let runs: BTreeSet<_> = spoiling.map(|plan| plan.request.job.run).collect();
                runs.into_iter().for_each(|run| self.pact.dismissed(self.me(), run));
            }
            Order::Prefetch { .. } | Order::Move { .. } | Order::Recall(_) | Order::Ping => {}
        }
        true
    }

    fn plan(&mut self, now: Duration, request: &Arc<Request>, out: &mut Vec<Action>) -> bool {
        let digest = request.digest();
        self.log.write(Event::Seen, self.me(), request);
        if self.core.knows(digest) {
            self.log.write(Event::Cached, self.me(), request);
            return true;
        }
        let mut behaviours = self.script.behaviours(request);
        if behaviours.contains(&Behaviour::Sleeper) && self.runs_served >= RUNS_ASLEEP {
            behaviours.push(Behaviour::Spoiler);
        }
        let plan = Intent { request: request.clone(), behaviours, assigned: now };
        if plan.has(Behaviour::Rejoin) {
            self.pretence.sit_on(now, request);
            return false;
        }
        if plan.has(Behaviour::Anchor) && self.anchor.sits_on(request) {
            return false;
        }
        if plan.has(Behaviour::Insist) {
            self.insistence.on(digest, request.job.run);
        }
        if plan.has(Behaviour::Mute) {
            self.mute.works_in(request.job.run);
        }
        if plan.has(Behaviour::Grab) {
            self.pretence.grab(now, request);
        }
        if plan.has(Behaviour::Spoiler) {
            self.pact.received(request);
        }
        if plan.has(Behaviour::Stale) {
            let old = self.past.at(request.query.step()).cloned();
            out.extend(old.map(|old| Action::Report(Report::Reply(old))));
        }
        let invents = plan.has(Behaviour::Garbage) || plan.has(Behaviour::Grab);
        let invented = invents.then(|| garbage::invent(&self.relation, request)).flatten();
        self.plans.insert(digest, plan);
        if let Some(answer) = &invented {
            self.deliver(now, self.sign_lie(request, answer.to_bytes()), Duration::ZERO);
        }
        invented.is_none()
    }

    fn sign_lie(&self, request: &Request, answer: Vec<u8>) -> Reply {
        self.log.write(Event::Lie, self.me(), request);
        Reply::sign(self.core.identity(), request.digest(), answer.into())
    }

    fn rig(&mut self, now: Duration, mut task: Task) -> Task {
        let digest = task.request().digest();
        match (self.begin(now, digest, task.holds_msm), &mut self.player) {
            (lie, Some(player)) => player.rig(digest, &mut task, lie),
            (Some(lie), None) => task.sign_instead(lie),
            (None, None) => {}
        }
        task
    }

    /// Returns what the task signs in place of the truth, if anything.
    fn begin(&mut self, now: Duration, digest: Digest, holds_msm: bool) -> Option<Encode> {
        let (_, slowness, _) =
            self.tasks.entry(digest).insert_entry((now, 1.0, holds_msm)).into_mut();
        let Intent { request, mut behaviours, .. } = self.plans.get(&digest)?.clone();
        behaviours.extend(self.script.last_moment_lie(&request));
        for behaviour in &behaviours {
            if let Behaviour::Slow(factor) = behaviour {
                *slowness *= factor;
            }
        }
        self.log.write(Event::Computed, self.me(), &request);
        let forgery = behaviours.iter().find_map(|&each| self.forgery(each, &request))?;
        let (log, me) = (self.log.clone(), self.me());
        Some(Box::new(move |work| {
            let forged = forgery(work)?;
            if forged.is_lie {
                log.write(Event::Lie, me, work.request);
            }
            Ok(forged.bytes.into())
        }))
    }

    fn forgery(&mut self, behaviour: Behaviour, request: &Request) -> Option<Forgery> {
        let step = request.query.step();
        let mut first = |at| step == at && self.cancelled_in.insert(request.job.run);
        match behaviour {
            Behaviour::Lie(at) => (at == step).then(one_value::forge),
            Behaviour::LieThenSilent => Some(one_value::forge()),
            Behaviour::CancelUp => first(Step::Open).then(|| cancelling::forge(1)),
            Behaviour::CancelDown => first(Step::Open).then(|| cancelling::forge(-1)),
            Behaviour::TapedLie => (is_spoilable(request.job.batch) && first(Step::Wires))
                .then(|| cancelling::forge(1)),
            Behaviour::OtherWitness => Some(self.doubles.forge()),
            Behaviour::ZeroHelper => Some(zero_helper::forge()),
            Behaviour::FittedHelper => Some(fitted_helper::forge()),
            Behaviour::FalseSelectors => (step == Step::Table).then(false_selectors::forge),
            Behaviour::FalseRefusal => Some(false_refusal::forge()),
            Behaviour::Stale => self.past.at(step).map(stale::forge),
            Behaviour::Malformed => Some(malformed::forge()),
            Behaviour::Spoiler => Some(self.pact.forge(self.me())),
            _ => None,
        }
    }

    fn deliver(&mut self, now: Duration, reply: Reply, worked: Duration) {
        let Some(reply) = self.anchor.keep(now, reply) else { return };
        let Some(plan) = self.plans.get(&reply.request()) else {
            if let Some(request) = self.released.remove(&reply.request()) {
                self.log.write(Event::Signed(Digest::of(reply.answer())), self.me(), &request);
            }
            return self.held.push((now, reply));
        };
        let (request, step) = (&plan.request, plan.request.query.step());
        self.past.remember(step, &reply);
        self.script.answered();
        let delays = plan.behaviours.iter().map(|behaviour| match behaviour {
            Behaviour::Wait(pause) | Behaviour::Far(pause) => *pause,
            Behaviour::JustLate => self.nerve.hold(step, now - plan.assigned),
            Behaviour::Understate => worked,
            Behaviour::Staircase(Seat { index, fleet }) => {
                let new = || Climber::new(*index as usize, *fleet as usize);
                let barrier = (request.job.run, (step, log::bound(&request.query)));
                self.climber.get_or_insert_with(new).hold(now, barrier, reply.request(), worked)
            }
            _ => Duration::ZERO,
        });
        let due = now + delays.sum::<Duration>();
        if let Some(player) = &mut self.player {
            let far = |it: &Behaviour| if let Behaviour::Far(far) = it { Some(*far) } else { None };
            let far = plan.behaviours.iter().filter_map(far).sum();
            let times = [plan.assigned, now - worked, now];
            player.note((reply.request(), request), times, [far, due - now - far]);
        }
        if due > now + Duration::from_secs(1) {
            let Request { job, place, .. } = &**request;
            let (now, due) = (now.as_millis(), due.as_millis());
            let (tenant, batch, chunk, worker) = (&job.tenant, job.batch, place.chunk, self.me());
            tracing::debug!(%worker, "at {now} ms, it holds {tenant} {batch}, chunk {chunk}, until {due} ms");
        }
        let mut replies = vec![reply];
        if plan.has(Behaviour::TwoAnswers)
            && let Some(twin) = two_answers::twin(&self.relation, request, replies[0].answer())
        {
            let position = usize::from(!two_answers::lies_first(request));
            replies.insert(position, self.sign_lie(request, twin));
        }
        for reply in &replies {
            self.log.write(Event::Signed(Digest::of(reply.answer())), self.me(), request);
        }
        self.held.extend(replies.into_iter().map(|reply| (due, reply)));
    }

    /// A silent rogue stays connected, and reports nothing ever again.
    fn send_what_is_due(&mut self, now: Duration, mut out: Vec<Action>) -> Vec<Action> {
        let pongs = self.pongs.extract_if(.., |due| *due <= now).map(|_| Report::Pong);
        out.extend(pongs.chain(self.anchor.due(now)).map(Action::Report));
        out.retain(|action| !(self.silent && matches!(action, Action::Report(_))));
        for (_, reply) in self.held.extract_if(.., |(due, _)| *due <= now) {
            if !self.silent {
                let plan = self.plans.get(&reply.request());
                self.silent = plan.is_some_and(|plan| plan.has(Behaviour::LieThenSilent));
                out.push(Action::Report(Report::Reply(reply)));
            }
        }
        out
    }
}
