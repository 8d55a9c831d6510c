//! The workers: who is here, what each holds, and what each still owes.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id,
    api::{WorkerState, WorkerStatus},
};
use shardproof_store::Write;

use super::{
    backlog::Backlog,
    costs::Costs,
    prefetch::Prefetch,
    reputation::Reputation,
    tuning::{
        HOLDERS_GRACE, LONGEST_GATHERING, MAX_CLAIMS, MAX_PROVEN, MAX_WORKERS, MISS, QUIET,
        RETENTION, SILENCE,
    },
};
use crate::{
    records::{Convict, key, put},
    time::Time,
};

/// One connection of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    pub worker: Address,
    number: u64,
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
    pub backlog: Backlog,
    pub reputation: Reputation,
    pub link_bytes_per_s: Option<u64>,
    pub heard: Time,
    /// When it last answered, and which request.
    pub answered_at: Time,
    pub last_answered: Digest,
    /// When it would have finished what it has answered, at the speed that it is credited with.
    /// It is not taken for free before, or instant garbage would win all the work.
    pub booked_until: Time,
    pub pinged: Option<Time>,
    pub next_ping: Time,
    pub prefetching: Option<Prefetch>,
    pub next_prefetch: Time,
    /// It is given nothing until then, because it could not get inputs or is under suspicion.
    pub resting: Time,
    pub draining: bool,
    pub answered: u64,
    pub late: u64,
    pub cpu_us: u64,
    pub peak_memory_bytes: u64,
}

impl Worker {
    pub fn is_heard(&self, now: Time) -> bool {
        self.session.is_some() && now < self.heard + SILENCE
    }

    pub fn is_responsive(&self, now: Time) -> bool {
        self.is_heard(now) && !self.reputation.is_penalized(now)
    }

    /// While it still withholds an answer, it is expected to take as long again.
    pub fn penalty(&self, now: Time, run: Id) -> Time {
        let withheld = self.backlog.withheld.iter().map(|sent| now.saturating_sub(sent.eta));
        match self.reputation.penalty(now, run) {
            0 => 0,
            penalty => withheld.fold(penalty, Time::max),
        }
    }

    pub fn missed(&mut self, now: Time, run: Id, sent: Time, lateness: Time) {
        self.late += u64::from(!self.reputation.is_penalized(now));
        self.reputation.missed(now, run, sent, lateness);
    }

    /// Returns how many requests it has in hand.
    pub fn forecast(&mut self, now: Time, costs: &Costs) -> usize {
        self.backlog.forecast(now, costs);
        let late = self.backlog.queue.iter().filter(|sent| sent.lateness > MISS);
        let late = late.chain(self.backlog.withheld.iter().filter(|sent| now > sent.eta + MISS));
        for (run, at, lateness) in
            late.map(|s| (s.run, s.at, s.lateness.max(MISS))).collect::<Vec<_>>()
        {
            self.missed(now, run, at, lateness);
        }
        self.backlog.queue.len()
    }
}

#[derive(Default)]
pub struct Fleet {
    pub workers: BTreeMap<Address, Worker>,
    /// Those who have left are kept apart, as under churn they far outnumber the rest.
    pub gone: BTreeMap<Address, Worker>,
    banned: BTreeSet<Address>,
    /// Those whose answers have gone into a verified proof.
    proven: BTreeSet<Address>,
    /// Who has each key in its cache.
    pub holders: BTreeMap<Digest, BTreeSet<Address>>,
    sessions: u64,
    first_join: Option<Time>,
    gathered_at: Time,
    awaited: BTreeSet<Address>,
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

    pub fn is_proven(&self, worker: &Address) -> bool {
        self.proven.contains(worker)
    }

    /// Whether it is proven, if it is here.
    pub fn standing(&self, worker: &Address) -> Option<bool> {
        self.workers.get(worker)?.session.map(|_| self.is_proven(worker))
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
        self.awaited.remove(&address);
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
        for address in &workers {
            self.workers.entry(*address).and_modify(|worker| worker.reputation.verified());
        }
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
        let is_too_late = self.first_join.is_some_and(|first| now >= first + HOLDERS_GRACE);
        now >= self.gathered_at && (self.awaited.is_empty() || is_too_late)
    }

    pub fn await_workers(&mut self, mut workers: BTreeSet<Address>) {
        if workers.is_empty() {
            workers.clone_from(&self.proven);
        }
        workers.retain(|worker| !self.knows(worker) && !self.is_banned(worker));
        self.awaited.extend(workers);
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
            worker
                .backlog
                .queue
                .iter_mut()
                .filter(|sent| sent.run == run)
                .for_each(|e| e.wanted = false);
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
                speed: 1.0 / worker.reputation.slowness(now),
                outstanding: worker.backlog.all().count() as u32,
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
