//! The workers: who is here, what each holds, and what each still owes.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id,
    api::{WorkerState, WorkerStatus},
};
use shardproof_store::Write;

use super::{
    prefetch::Prefetch,
    runs::Role,
    timing::{Kind, Performance, Preparation},
};
use crate::{
    records::{Convict, key, put},
    time::{MILLISECOND, SECOND, Time},
};

pub const MAX_WORKERS: usize = 16_384;
/// Bounds what one worker can make the coordinator remember.
pub const MAX_CLAIMS: usize = 16_384;
/// How long a worker that has gone is still listed.
pub const RETENTION: Time = 600 * SECOND;
/// Beyond this many identities with verified work, a new leader does not wait to forget those that have gone.
const MAX_PROVEN: usize = 32_768;
/// Three missed heartbeats. No longer round trip is allowed for, either.
pub const SILENCE: Time = 1500 * MILLISECOND;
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
pub struct InFlight {
    pub run: Id,
    pub chunk: usize,
    pub digest: Digest,
    pub kind: Kind,
    pub priority: u64,
    /// When it was sent.
    pub at: Time,
    pub role: Role,
    pub preparation: Preparation,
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

impl InFlight {
    /// Workers take requests in this order.
    pub fn rank(&self) -> (bool, u64) {
        (self.kind.heavy, self.priority)
    }
}

#[derive(Default)]
pub struct Worker {
    pub session: Option<SessionId>,
    pub threads: u32,
    pub cache_bytes: u64,
    pub keys: BTreeSet<Digest>,
    /// The chunks that it held when it joined.
    pub claims: Vec<(Id, u32)>,
    /// The requests that it had in hand or had answered when it joined.
    pub head_start: BTreeSet<Digest>,
    /// The runs that it must be told to forget.
    pub runs: BTreeSet<Id>,
    /// In the order in which it is expected to answer.
    pub in_flight: Vec<InFlight>,
    /// Requests that it was overdue with, and that nobody waits for any more.
    pub withheld: Vec<InFlight>,
    pub performance: Performance,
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
    fn is_on_time(&self, now: Time) -> bool {
        self.session.is_some() && !self.overdue && now < self.heard + SILENCE
    }

    pub fn is_responsive(&self, now: Time) -> bool {
        self.is_on_time(now) && self.withheld.is_empty()
    }

    /// Whether it has let down no run but one, and that not `run`.
    pub fn deserves_a_chance(&self, now: Time, run: Id) -> bool {
        let mut runs = self.withheld.iter().map(|sent| sent.run);
        self.is_on_time(now)
            && runs.next().is_none_or(|first| first != run && runs.all(|other| other == first))
    }

    /// Every request that it has yet to answer or hand back.
    pub fn owed(&self) -> impl Iterator<Item = &InFlight> {
        self.in_flight.iter().chain(&self.withheld)
    }

    /// When it could first have begun on what it is doing now, as seen from here.
    pub fn busy_since(&self) -> Option<Time> {
        let first = self.in_flight.iter().map(|sent| sent.at).min()?;
        Some(self.progressed.max(first + self.performance.round_trip()))
    }
}

#[derive(Default)]
pub struct Fleet {
    pub workers: BTreeMap<Address, Worker>,
    /// Those who have left are kept apart, as under churn they far outnumber the rest.
    pub gone: BTreeMap<Address, Worker>,
    banned: BTreeSet<Address>,
    /// Those whose answers have gone into a verified proof.
    pub proven: BTreeSet<Address>,
    /// Who has each key in its cache.
    pub holders: BTreeMap<Digest, BTreeSet<Address>>,
    sessions: u64,
    first_join: Option<Time>,
    gathered_at: Time,
}

impl Fleet {
    pub fn new(proven: BTreeSet<Address>) -> Self {
        Self { proven, gathered_at: Time::MAX, ..Self::default() }
    }

    /// The only way in which a worker is marked faulty.
    pub fn ban(&mut self, convict: Convict) {
        self.banned.insert(convict.worker());
    }

    pub fn is_banned(&self, worker: &Address) -> bool {
        self.banned.contains(worker)
    }

    /// Those who may be given requests.
    pub fn usable(&self) -> impl Iterator<Item = (&Address, &Worker)> + Clone {
        let workers = self.workers.iter();
        workers.filter(|(a, w)| w.session.is_some() && !w.draining && !self.is_banned(a))
    }

    pub fn start_session(&mut self, address: Address, now: Time) -> (SessionId, &mut Worker) {
        if !self.has_gathered(now) {
            let first = *self.first_join.get_or_insert(now);
            self.gathered_at = (now + QUIET).min(first + LONGEST_GATHERING);
        }
        self.sessions += 1;
        let session = SessionId { worker: address, number: self.sessions };
        let returning = || self.gone.remove(&address).unwrap_or_default();
        let worker = self.workers.entry(address).or_insert_with(returning);
        (worker.session, worker.heard, worker.next_ping) = (Some(session), now, now);
        (session, worker)
    }

    pub fn connected(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().filter(|worker| worker.session.is_some())
    }

    fn knows(&self, worker: &Address) -> bool {
        self.workers.contains_key(worker) || self.gone.contains_key(worker)
    }

    pub fn set_aside_the_gone(&mut self) {
        self.gone.extend(self.workers.extract_if(.., |_, worker| worker.session.is_none()));
        if self.gone.len() > MAX_WORKERS {
            self.gone.clear();
        }
    }

    pub fn forget_the_gone(&mut self, now: Time) {
        self.set_aside_the_gone();
        self.gone.retain(|_, worker| now < worker.heard + RETENTION);
    }

    /// These workers' answers went into a verified proof. Those no longer listed are forgotten only
    /// here, so an outage of the whole fleet costs nobody its standing.
    pub fn vouch_for(&mut self, workers: BTreeSet<Address>, now: Time) -> Vec<Write> {
        let new = workers.into_iter().filter(|worker| self.proven.insert(*worker));
        let mut writes: Vec<_> = new.map(|worker| put(key::proven(worker), &())).collect();
        let all_had_time_to_return = self.has_gathered(now.saturating_sub(RETENTION));
        if all_had_time_to_return || self.proven.len() > MAX_PROVEN {
            let is_gone = |w: &Address| !self.workers.contains_key(w) && !self.gone.contains_key(w);
            let gone = self.proven.extract_if(.., is_gone);
            writes.extend(gone.map(|worker| Write::Delete(key::proven(worker))));
        }
        writes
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
            let in_flight = worker.in_flight.iter_mut();
            in_flight.filter(|sent| sent.run == run).for_each(|e| e.wanted = false);
            worker.session
        });
        involved.collect()
    }

    pub fn cache_changed(&mut self, address: Address, gained: Vec<Digest>, lost: Vec<Digest>) {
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

    pub fn statuses(&self, now: Time) -> Vec<WorkerStatus> {
        let gone = Worker::default();
        let convicts = self.banned.iter().filter(|address| !self.knows(address));
        let workers =
            self.workers.iter().chain(&self.gone).chain(convicts.map(|address| (address, &gone)));
        let status = |(&address, worker): (_, &Worker)| {
            let proven = self.proven.contains(&address);
            let state = match () {
                () if self.banned.contains(&address) => WorkerState::Faulty,
                () if !worker.is_responsive(now) => WorkerState::Unresponsive,
                () if worker.draining => WorkerState::Draining,
                () => WorkerState::Ready,
            };
            WorkerStatus {
                address,
                state,
                connected: worker.session.is_some(),
                threads: worker.threads,
                proven,
                speed: 1.0 / worker.performance.slowness(now, proven),
                outstanding: worker.owed().count() as u32,
                cached_keys: worker.keys.len() as u32,
                answered: worker.answered,
                late: worker.late,
                cpu_us: worker.cpu_us,
                peak_memory_bytes: worker.peak_memory_bytes,
            }
        };
        workers.map(status).collect()
    }
}
