//! The workers: who is here, what each holds, and what each still owes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Hello, Id, Order, Report, Request,
    api::{ApiError, ErrorCode, SpanOutcome},
};

use super::{
    Action, Core, MILLISECOND, SECOND, Time,
    barrier::Role,
    timing::{Kind, Pace, Setup},
    warming::Prefetch,
};

const MAX_WORKERS: usize = 16_384;
/// Bounds what one worker can make the coordinator remember.
const MAX_CLAIMS: usize = 16_384;
const MAX_THREADS: u32 = 256;
/// Bytes a second. Deadlines allow for the link that a worker claims, but for none slower.
const SLOWEST_LINK: u64 = 1_000_000;
/// Three missed heartbeats. No longer round trip is allowed for, either.
const SILENCE: Time = 1500 * MILLISECOND;
/// A new leader assigns nothing until workers have stopped arriving for this long, so that chunks
/// go back to those who hold them.
const QUIET: Time = 300 * MILLISECOND;
const LONGEST_GATHERING: Time = 3 * SECOND;

/// One connection of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    pub worker: Address,
    number: u64,
}

/// A request that a worker has been sent and has not answered.
pub struct Errand {
    pub request: Arc<Request>,
    pub digest: Digest,
    pub kind: Kind,
    pub priority: u64,
    pub sent: Time,
    pub role: Role,
    pub setup: Setup,
    /// It is late from then on, even if the worker keeps answering other requests.
    pub due: Time,
    /// Time for which it was first in line, and the worker answered other requests or did nothing.
    pub neglected: Time,
    /// Whether its time says something of the step's cost.
    pub typical: bool,
    /// False once it has been called off.
    pub wanted: bool,
    /// When it was last expected to be answered.
    pub eta: Time,
    pub lateness: Time,
    pub span: usize,
}

impl Errand {
    /// Workers take requests in this order.
    pub fn rank(&self) -> (bool, u64) {
        (self.kind.planned.has_msm, self.priority)
    }
}

pub struct Worker {
    pub session: Option<SessionId>,
    pub threads: u32,
    pub cache_bytes: u64,
    pub keys: BTreeSet<Digest>,
    /// The chunks that it held when it joined.
    claims: Vec<(Id, u32)>,
    /// The requests that it had in hand or had answered when it joined.
    pub head_start: BTreeSet<Digest>,
    /// The runs that it must be told to forget.
    pub runs: BTreeSet<Id>,
    /// In the order in which it is expected to answer.
    pub errands: Vec<Errand>,
    /// Requests that it was overdue with, and that nobody waits for any more.
    pub withheld: Vec<Errand>,
    pub pace: Pace,
    pub heard: Time,
    /// When it last answered, or was last found with nothing to do.
    pub progressed: Time,
    pub pinged: Option<Time>,
    pub next_ping: Time,
    pub prefetching: Option<Prefetch>,
    pub next_prefetch: Time,
    /// It is given nothing until then, because it could not get inputs or is under suspicion.
    pub resting: Time,
    pub draining: bool,
    pub overdue: bool,
    pub answered: u64,
    pub late: u64,
    pub cpu_us: u64,
    pub peak_memory_bytes: u64,
}

impl Worker {
    pub fn new(now: Time) -> Self {
        Self {
            session: None,
            threads: 1,
            cache_bytes: 0,
            keys: BTreeSet::new(),
            claims: Vec::new(),
            head_start: BTreeSet::new(),
            runs: BTreeSet::new(),
            errands: Vec::new(),
            withheld: Vec::new(),
            pace: Pace::new(now),
            heard: now,
            progressed: now,
            pinged: None,
            next_ping: now,
            prefetching: None,
            next_prefetch: now,
            resting: 0,
            draining: false,
            overdue: false,
            answered: 0,
            late: 0,
            cpu_us: 0,
            peak_memory_bytes: 0,
        }
    }

    fn is_on_time(&self, now: Time) -> bool {
        self.session.is_some() && !self.overdue && now < self.heard + SILENCE
    }

    pub fn is_responsive(&self, now: Time) -> bool {
        self.is_on_time(now) && self.withheld.is_empty()
    }

    /// Whether it has let down no run but one, and that not `run`.
    pub fn deserves_a_chance(&self, now: Time, run: Id) -> bool {
        let mut runs = self.withheld.iter().map(|errand| errand.request.job.run);
        self.is_on_time(now)
            && runs.next().is_none_or(|first| first != run && runs.all(|other| other == first))
    }

    /// Every request that it has yet to answer or hand back.
    pub fn owed(&self) -> impl Iterator<Item = &Errand> {
        self.errands.iter().chain(&self.withheld)
    }

    /// When it could first have begun on what it is doing now, as seen from here.
    pub fn busy_since(&self) -> Option<Time> {
        let first = self.errands.iter().map(|errand| errand.sent).min()?;
        Some(self.progressed.max(first + self.pace.round_trip()))
    }
}

pub struct Fleet {
    pub workers: BTreeMap<Address, Worker>,
    /// Those who have left are kept apart, as under churn they far outnumber the rest.
    pub gone: BTreeMap<Address, Worker>,
    pub banned: BTreeSet<Address>,
    /// Who has each shard or basis in its cache.
    pub holders: BTreeMap<Digest, BTreeSet<Address>>,
    sessions: u64,
    first_join: Option<Time>,
    gathered_at: Time,
}

impl Fleet {
    pub fn new(banned: BTreeSet<Address>) -> Self {
        let (workers, gone, holders) = Default::default();
        Self {
            workers,
            gone,
            banned,
            holders,
            sessions: 0,
            first_join: None,
            gathered_at: Time::MAX,
        }
    }

    pub fn connected(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().filter(|worker| worker.session.is_some())
    }

    pub fn knows(&self, worker: &Address) -> bool {
        self.workers.contains_key(worker) || self.gone.contains_key(worker)
    }

    pub fn set_aside_the_gone(&mut self) {
        self.gone.extend(self.workers.extract_if(.., |_, worker| worker.session.is_none()));
        if self.gone.len() > MAX_WORKERS {
            self.gone.clear();
        }
    }

    pub fn has_gathered(&self, now: Time) -> bool {
        now >= self.gathered_at
    }

    pub fn claims_on(&self, run: Id) -> impl Iterator<Item = (Address, u32)> {
        self.workers.iter().flat_map(move |(&address, worker)| {
            let claims = worker.claims.iter().filter(move |(id, _)| *id == run);
            claims.map(move |&(_, chunk)| (address, chunk))
        })
    }

    /// Returns the sessions that had a part in `run`.
    pub fn forget_run(&mut self, run: Id) -> Vec<SessionId> {
        let involved = self.workers.values_mut().filter_map(|worker| {
            worker.runs.take(&run)?;
            worker.claims.retain(|(id, _)| *id != run);
            let errands = worker.errands.iter_mut();
            errands.filter(|errand| errand.request.job.run == run).for_each(|e| e.wanted = false);
            worker.session
        });
        involved.collect()
    }

    fn cache_changed(&mut self, address: Address, gained: Vec<Digest>, lost: Vec<Digest>) {
        let Some(worker) = self.workers.get_mut(&address) else { return };
        for key in lost.into_iter().filter(|key| worker.keys.remove(key)) {
            let holders = self.holders.entry(key).or_default();
            holders.remove(&address);
            if holders.is_empty() {
                self.holders.remove(&key);
            }
        }
        for key in gained.into_iter().take(MAX_CLAIMS - worker.keys.len()) {
            worker.keys.insert(key);
            self.holders.entry(key).or_default().insert(address);
        }
    }
}

impl Core {
    pub fn join(&mut self, address: Address, mut hello: Hello) -> Result<SessionId, ApiError> {
        if self.fleet.banned.contains(&address) {
            let message = format!("worker {address} was convicted of a lie, and is banned");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        if self.fleet.workers.len() >= MAX_WORKERS {
            // Those who have gone are only listed, and must not keep newcomers out.
            self.fleet.set_aside_the_gone();
        }
        if self.fleet.workers.len() >= MAX_WORKERS && !self.fleet.workers.contains_key(&address) {
            let message = format!("the fleet is full at {MAX_WORKERS} workers");
            return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(10_000));
        }
        self.dismiss(address, "replaced by a newer session with the same key");

        let (now, fleet) = (self.now, &mut self.fleet);
        if !fleet.has_gathered(now) {
            fleet.gathered_at =
                (now + QUIET).min(*fleet.first_join.get_or_insert(now) + LONGEST_GATHERING);
        }
        fleet.sessions += 1;
        let session = SessionId { worker: address, number: fleet.sessions };
        let returning = || fleet.gone.remove(&address).unwrap_or_else(|| Worker::new(now));
        let worker = fleet.workers.entry(address).or_insert_with(returning);
        (worker.session, worker.heard, worker.next_ping) = (Some(session), now, now);
        worker.threads = hello.threads.clamp(1, MAX_THREADS);
        worker.cache_bytes = hello.cache_bytes;

        hello.chunks.truncate(MAX_CLAIMS);
        let claimed: BTreeSet<_> = hello.chunks.iter().map(|&(run, _)| run).collect();
        for run in claimed {
            let live =
                self.journals.get(&run).is_some_and(|journal| journal.record.proved.is_none());
            if live || self.uploads.contains_key(&run) {
                worker.runs.insert(run);
            } else {
                self.actions.push(Action::Order(session, Order::Release { run }));
            }
        }
        hello.chunks.retain(|(run, _)| worker.runs.contains(run));
        for &(run, chunk) in &hello.chunks {
            let holders =
                self.runs.get_mut(&run).and_then(|run| run.holders.get_mut(chunk as usize));
            if let Some(holders) = holders.filter(|holders| !holders.contains(&address)) {
                holders.push(address);
            }
        }
        worker.claims = hello.chunks;
        worker.head_start = hello.requests.into_iter().take(MAX_CLAIMS).collect();
        fleet.cache_changed(address, hello.keys, Vec::new());
        self.ping(address);
        self.plan_soon();
        self.next_warming = now;
        Ok(session)
    }

    pub fn report(&mut self, session: SessionId, report: Report) {
        let (now, address) = (self.now, session.worker);
        let worker = self.fleet.workers.get_mut(&address);
        let Some(worker) = worker.filter(|worker| worker.session == Some(session)) else { return };
        worker.heard = now;
        match report {
            Report::Reply(reply, worked) => self.replied(reply, worked),
            Report::Dropped { request, why } => self.dropped(address, request, why),
            Report::Cached { gained, lost } => self.fleet.cache_changed(address, gained, lost),
            Report::Prefetched => self.prefetched(address),
            Report::Pong => {
                if let Some(sent) = worker.pinged.take() {
                    worker.pace.add_round_trip((now - sent).min(SILENCE));
                }
            }
            Report::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes } => {
                worker.pace.link_bytes_per_s = link_bytes_per_s.map(|link| link.max(SLOWEST_LINK));
                (worker.cpu_us, worker.peak_memory_bytes) = (cpu_us, peak_memory_bytes);
                self.ping(address);
            }
            Report::Draining => worker.draining = true,
        }
    }

    /// Whether there is work, and there were workers, and none has been heard for `silence`.
    pub fn is_deserted(&self, silence: Time) -> bool {
        let workers = self.fleet.workers.values().chain(self.fleet.gone.values());
        let heard = workers.map(|worker| worker.heard).max();
        heard.is_some_and(|heard| self.now > heard + silence)
            && self.runs.values().any(|run| run.acknowledged)
    }

    /// The session is over. Its worker loses its chunks, and is welcome back.
    pub fn leave(&mut self, session: SessionId) {
        let address = session.worker;
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        if worker.session.take_if(|current| *current == session).is_none() {
            return;
        }
        (worker.draining, worker.overdue) = (false, false);
        (worker.pinged, worker.prefetching) = (None, None);
        self.next_warming = self.now;
        worker.withheld.clear();
        worker.claims.clear();
        worker.head_start.clear();
        let keys = worker.keys.iter().copied().collect();
        let (errands, runs) =
            (std::mem::take(&mut worker.errands), std::mem::take(&mut worker.runs));
        self.fleet.cache_changed(address, Vec::new(), keys);
        for errand in errands {
            self.give_up(address, &errand, SpanOutcome::Lost);
        }
        for id in runs {
            for holders in self.runs.get_mut(&id).into_iter().flat_map(|run| &mut run.holders) {
                holders.retain(|holder| *holder != address);
            }
        }
    }

    pub(super) fn dismiss(&mut self, worker: Address, reason: &str) {
        if let Some(session) = self.fleet.workers.get(&worker).and_then(|worker| worker.session) {
            self.actions.push(Action::Order(session, Order::Dismiss { reason: reason.into() }));
            self.leave(session);
        }
    }

    fn ping(&mut self, address: Address) {
        let worker = self.fleet.workers.get_mut(&address).expect("it has just been heard from");
        if let (Some(session), None, true) =
            (worker.session, worker.pinged, self.now >= worker.next_ping)
        {
            (worker.pinged, worker.next_ping) = (Some(self.now), self.now + 2 * SECOND);
            self.actions.push(Action::Order(session, Order::Ping));
        }
    }
}
