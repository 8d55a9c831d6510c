//! The scheduler as the workers meet it: sessions and bans, reports in and orders out.

mod capacity;
mod recollecting;
mod timeline;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    panic,
};

use shardproof_capacity::Sizing;
use shardproof_digest::Digest;
use shardproof_protocol::{
    Address, Dropped, Hello, Id, Order, Report, Source,
    api::{ApiError, ErrorCode, Overview, Span, SpanOutcome, Timeline, WorkerState, WorkerStatus},
};
use shardproof_scheduler::{Command, HandedBack, Newcomer, Refused, Scheduler, Usage, WorkerView};

use self::{capacity::Supply, timeline::Timelines};
use crate::{
    keys,
    panics::Handling,
    proving::{HeldInputs, Proving},
    records::Convict,
    time::{MILLISECOND, Time},
};

/// One connection of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    /// Whose it is.
    pub worker: Address,
    pub(crate) number: u64,
}

/// What the fleet passes to the core.
pub enum Event {
    /// To be sent at once.
    Order(SessionId, Order),
    /// To be sent once all that has happened so far is durable.
    LaterOrder(SessionId, Order),
    /// The run has left the queue.
    Admitted(Id),
    /// The worker's session has begun.
    Joined(Address),
    /// Its session has ended.
    Left(Address),
    /// The worker has joined with a part in a run that is over.
    Outlasts(Address, Id),
}

/// The workers of one term.
pub struct Fleet {
    /// Decides who is asked for what.
    pub scheduler: Scheduler,
    now: Time,
    sessions: BTreeMap<Address, SessionId>,
    sessions_so_far: u64,
    banned: BTreeSet<Address>,
    /// Convicts who are dismissed once their verdicts are durable.
    condemned: BTreeSet<Address>,
    /// The requests that each worker was sent for [`recollecting`], with their runs.
    recollecting: BTreeMap<Address, BTreeMap<Digest, Id>>,
    pub(crate) timelines: Timelines,
    supply: Supply,
    requests: u64,
    hedges: u64,
    events: VecDeque<Event>,
}

impl Fleet {
    pub(crate) fn new(now: Time, scheduler: Scheduler, sizing: Sizing) -> Self {
        Self {
            scheduler,
            now,
            sessions: BTreeMap::new(),
            sessions_so_far: 0,
            banned: BTreeSet::new(),
            condemned: BTreeSet::new(),
            recollecting: BTreeMap::new(),
            timelines: Timelines::default(),
            supply: Supply::new(now, sizing),
            requests: 0,
            hedges: 0,
            events: VecDeque::new(),
        }
    }

    pub(crate) fn at(&mut self, now: Time) {
        self.now = now;
        self.scheduler.at(now);
    }

    pub(crate) fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The worker is told to forget each run that it has a part in and that is not `is_live`.
    pub(crate) fn join(
        &mut self,
        worker: Address,
        Hello { threads, cache_bytes, keys, mut chunks, begun, .. }: Hello,
        is_live: impl Fn(Id) -> bool,
    ) -> Result<SessionId, ApiError> {
        if self.banned.contains(&worker) {
            let message = format!("worker {worker} was convicted of a lie, and is banned");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        self.dismiss(worker, "replaced by a newer session with the same key");
        let over: BTreeSet<_> =
            chunks.extract_if(.., |(run, _)| !is_live(*run)).map(|c| c.0).collect();
        let newcomer = Newcomer { threads, cache_bytes, keys, chunks };
        self.scheduler.join(worker, newcomer).map_err(|Refused(most)| {
            let message = format!("the fleet is full at {most} workers");
            ApiError::new(ErrorCode::QueueFull, message).retry_after(10_000)
        })?;
        self.scheduler.has_begun(worker, begun);
        self.scheduler.rest(worker, self.supply.is_drained(&worker));
        self.sessions_so_far += 1;
        let session = SessionId { worker, number: self.sessions_so_far };
        self.sessions.insert(worker, session);
        self.events.push_back(Event::Joined(worker));
        self.events.extend(over.into_iter().map(|run| Event::Outlasts(worker, run)));
        Ok(session)
    }

    /// The session is over. Its worker is welcome back.
    pub fn leave(&mut self, session: SessionId) {
        if self.sessions.get(&session.worker) == Some(&session) {
            self.sessions.remove(&session.worker);
            self.recollecting.remove(&session.worker);
            self.scheduler.leave(session.worker);
            self.events.push_back(Event::Left(session.worker));
            self.timelines.close_all(session.worker, self.now);
        }
    }

    /// The only way in which a worker is marked faulty.
    pub fn ban(&mut self, convict: Convict) {
        self.banned.insert(convict.worker());
        self.scheduler.ban(convict.worker());
        self.condemned.extend(self.sessions.get(&convict.worker()).map(|session| session.worker));
    }

    /// Bans a convict of another cell, whose marks hold its verdict. Returns whether that is news.
    pub(crate) fn ban_from_elsewhere(&mut self, convict: Convict) -> bool {
        let is_news = !self.banned.contains(&convict.worker());
        if is_news {
            self.ban(convict);
            self.dismiss(convict.worker(), "convicted of a lie, and banned");
        }
        is_news
    }

    /// Asks the worker to serve another cell, as soon as that welcomes it.
    pub fn invite(&mut self, worker: Address, cell: u32) {
        self.order(worker, Order::Move { cell });
    }

    pub(crate) fn dismiss(&mut self, worker: Address, reason: &str) {
        self.order(worker, Order::Dismiss { reason: reason.into() });
        self.sessions.get(&worker).copied().into_iter().for_each(|session| self.leave(session));
        self.condemned.remove(&worker);
    }

    pub(crate) fn report(&mut self, session: SessionId, report: Report, proving: &mut Proving) {
        let (worker, scheduler) = (session.worker, &mut self.scheduler);
        if self.sessions.get(&worker) != Some(&session) {
            return;
        }
        match report {
            Report::Reply(reply) => {
                let (request, answered) =
                    (reply.request(), scheduler.answered(worker, reply.request()));
                let is_banned = self.banned.contains(&worker);
                let outcome = match answered {
                    None if !is_banned => return self.recollected(reply, proving),
                    Some(answered) if !is_banned => match proving.replied(answered, reply) {
                        true => SpanOutcome::Answered,
                        false => SpanOutcome::Overtaken,
                    },
                    _ => SpanOutcome::Overtaken,
                };
                self.timelines.close(worker, request, self.now, outcome);
            }
            Report::Dropped { request, why } => {
                if why == Dropped::Draining {
                    scheduler.draining(worker);
                }
                let why = match why {
                    Dropped::InputUnavailable => HandedBack::InputUnavailable,
                    Dropped::Cancelled | Dropped::Draining => HandedBack::Otherwise,
                };
                scheduler.handed_back(worker, request, why);
                self.timelines.close(worker, request, self.now, SpanOutcome::Lost);
            }
            Report::Cached { gained, lost } => scheduler.cache_changed(worker, &gained, &lost),
            Report::Prefetched => scheduler.prefetched(worker),
            Report::Recalled(recall, piece) => proving.recalled(worker, recall, piece),
            Report::Pong => scheduler.pong(worker),
            Report::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes } => {
                scheduler.heartbeat(worker, link_bytes_per_s, Usage { cpu_us, peak_memory_bytes })
            }
            Report::Draining => scheduler.draining(worker),
        }
    }

    /// Has the scheduler read the runs that have news, and do what is due.
    pub(crate) fn plan(&mut self, news: &[Id], proving: &Proving) {
        self.scheduler.hold_strangers(proving.is_flooded());
        let suspects = proving.suspects().chain(self.condemned.iter().copied()).collect();
        let plan = || self.scheduler.plan(news, |run| proving.demand(run), suspects);
        if let Err(panic) = panic::catch_unwind(panic::AssertUnwindSafe(plan)) {
            let _handling = self.scheduler.serving().map(Handling);
            panic::resume_unwind(panic);
        }
    }

    /// Carries out the scheduler's commands.
    pub(crate) fn obey(&mut self, proving: &mut Proving) {
        let (mut given_up, mut held) = (Vec::new(), Vec::new());
        while let Some(command) = self.scheduler.next_command() {
            match command {
                Command::Ask {
                    worker,
                    run,
                    chunk,
                    request: digest,
                    priority,
                    is_hedge: hedge,
                    has_keys,
                    has_slices,
                } => {
                    let (request, attempt, barrier) = proving.request(run, chunk);
                    let held = HeldInputs { keys: has_keys, slices: has_slices };
                    let sources =
                        proving.places(run).for_worker(chunk, request.query.reads(), held);
                    let span = Span {
                        worker,
                        chunk,
                        attempt,
                        barrier: barrier as u32,
                        step: request.query.name().into(),
                        hedge,
                        sent_at: self.now / MILLISECOND,
                        ended_at: None,
                        outcome: SpanOutcome::Pending,
                    };
                    self.timelines.open(&request.job, digest, span);
                    (self.requests, self.hedges) =
                        (self.requests + 1, self.hedges + u64::from(hedge));
                    self.order(worker, Order::Assign { request, priority, sources });
                }
                Command::Cancel { worker, request } => {
                    self.timelines.cancel(worker, request, self.now);
                    self.order(worker, Order::Cancel { request });
                }
                Command::Release { worker, run } => {
                    if !proving.withholds_release(worker, run) {
                        self.release(worker, run);
                    }
                }
                Command::Prefetch { worker, keys } => {
                    let sources =
                        keys.into_iter().map(|shardproof_scheduler::Key { digest, bytes }| {
                            Source { digest, key: keys::key(digest), bytes }
                        });
                    self.order(worker, Order::Prefetch { sources: sources.collect() });
                }
                Command::Ping(worker) => self.order(worker, Order::Ping),
                Command::Admitted(run) => self.events.push_back(Event::Admitted(run)),
                Command::CheckInputs { run, chunk } => proving.check_inputs(run, chunk),
                Command::GiveUp { run, chunk } => given_up.push((run, chunk)),
                Command::LastResort { run, chunk } => held.push((run, chunk)),
            }
        }
        // These change what is wanted, so they wait until every request has been sent.
        given_up.into_iter().for_each(|(run, chunk)| proving.give_up(run, chunk));
        held.into_iter().for_each(|(run, chunk)| proving.answer_itself(run, chunk));
    }

    /// Those who are connected, those who have lately gone, and every convict.
    pub fn workers(&self) -> Vec<WorkerStatus> {
        let convict =
            |&address| (address, WorkerView { address, speed: 1.0, ..WorkerView::default() });
        let mut all: BTreeMap<_, _> = self.banned.iter().map(convict).collect();
        all.extend(self.scheduler.workers().map(|worker| (worker.address, worker)));
        let status = |worker: WorkerView| WorkerStatus {
            address: worker.address,
            state: match () {
                () if self.banned.contains(&worker.address) => WorkerState::Faulty,
                () if !worker.is_responsive => WorkerState::Unresponsive,
                () if worker.is_draining => WorkerState::Draining,
                () => WorkerState::Ready,
            },
            connected: worker.is_connected,
            threads: worker.threads,
            proven: worker.is_proven,
            speed: worker.speed,
            outstanding: worker.outstanding as u32,
            cached_keys: worker.cached_keys as u32,
            answered: worker.answered,
            late: worker.late,
            cpu_us: worker.usage.cpu_us,
            peak_memory_bytes: worker.usage.peak_memory_bytes,
        };
        all.into_values().map(status).collect()
    }

    /// Who worked on the batch's latest run.
    pub fn timeline(&self, tenant: &str, batch: u64) -> Timeline {
        self.timelines.of(tenant, batch)
    }

    pub(crate) fn count(&self, overview: &mut Overview) {
        (overview.requests, overview.hedges) = (self.requests, self.hedges);
        let traffic = self.scheduler.traffic();
        overview.cold_requests = traffic.cold_requests;
        overview.backstop_copies = traffic.copies;
        overview.awaited_key_bytes = traffic.awaited_bytes();
        overview.prefetched_key_bytes = traffic.prefetched_bytes();
        overview.fetched_key_bytes = traffic.fetched_bytes;
        overview.slice_bytes = traffic.slice_bytes;
    }

    pub(crate) fn release(&mut self, worker: Address, run: Id) {
        let release = |&session| Event::LaterOrder(session, Order::Release { run });
        self.events.extend(self.sessions.get(&worker).map(release));
    }

    pub(crate) fn order(&mut self, worker: Address, order: Order) {
        self.events.extend(self.sessions.get(&worker).map(|&session| Event::Order(session, order)));
    }
}
