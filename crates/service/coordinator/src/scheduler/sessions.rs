//! Workers joining, reporting and leaving.

use std::collections::BTreeSet;

use shardproof_protocol::{
    Address, Hello, Id, Order, Report,
    api::{ApiError, ErrorCode, WorkerStatus},
};

use super::{
    Event, Scheduler,
    fleet::SessionId,
    tuning::{MAX_CLAIMS, MAX_THREADS, MAX_WORKERS, PING_PERIOD, SLOWEST_LINK},
};
use crate::time::Time;

impl Scheduler {
    /// A new leader may not have added every run that `is_live` yet. The worker forgets the others.
    pub fn join(
        &mut self,
        address: Address,
        mut hello: Hello,
        is_live: impl Fn(Id) -> bool,
    ) -> Result<SessionId, ApiError> {
        if self.fleet.is_banned(&address) {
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

        let (session, worker) = self.fleet.start_session(address, self.now);
        worker.threads = hello.threads.clamp(1, MAX_THREADS);
        worker.cache_bytes = hello.cache_bytes;
        hello.chunks.truncate(MAX_CLAIMS);
        for run in hello.chunks.iter().map(|&(run, _)| run).collect::<BTreeSet<_>>() {
            if is_live(run) {
                worker.runs.insert(run);
            } else {
                self.events.push_back(Event::Order(session, Order::Release { run }));
            }
        }
        hello.chunks.retain(|(run, _)| worker.runs.contains(run));
        for &(run, chunk) in &hello.chunks {
            // This leader knows who holds the chunks of a barrier that it alone has asked.
            let resumed = self.runs.get_mut(&run).filter(|run| run.takes_claims);
            let holders = resumed.and_then(|run| run.holders.get_mut(chunk as usize));
            if let Some(holders) = holders.filter(|holders| !holders.contains(&address)) {
                holders.push(address);
            }
        }
        worker.claims = hello.chunks;
        worker.head_start = hello.requests.into_iter().take(MAX_CLAIMS).collect();
        self.fleet.cache_changed(address, hello.keys, Vec::new());
        self.ping(session);
        self.plan_soon();
        self.next_prefetch = self.now;
        Ok(session)
    }

    pub fn report(&mut self, session: SessionId, report: Report) {
        let (now, address) = (self.now, session.worker);
        let worker = self.fleet.workers.get_mut(&address);
        let Some(worker) = worker.filter(|worker| worker.session == Some(session)) else { return };
        worker.heard = now;
        match report {
            Report::Reply(reply, _) => self.replied(reply),
            Report::Dropped { request, why } => self.dropped(address, request, why),
            Report::Cached { gained, lost } => self.fleet.cache_changed(address, gained, lost),
            Report::Prefetched => self.prefetched(address),
            Report::Pong => {
                if let Some(sent) = worker.pinged.take() {
                    worker.reputation.pinged(now - sent);
                }
            }
            Report::Heartbeat { link_bytes_per_s, cpu_us, peak_memory_bytes } => {
                worker.link_bytes_per_s = link_bytes_per_s.map(|link| link.max(SLOWEST_LINK));
                (worker.cpu_us, worker.peak_memory_bytes) = (cpu_us, peak_memory_bytes);
                self.ping(session);
            }
            Report::Draining => worker.draining = true,
        }
    }

    /// The session is over. Its worker loses its chunks, and is welcome back with the record that it has.
    pub fn leave(&mut self, session: SessionId) {
        let address = session.worker;
        let Some(worker) = self.fleet.workers.get_mut(&address) else { return };
        if worker.session.take_if(|current| *current == session).is_none() {
            return;
        }
        worker.draining = false;
        (worker.pinged, worker.prefetching) = (None, None);
        self.next_prefetch = self.now;
        worker.claims.clear();
        worker.head_start.clear();
        let keys = worker.keys.iter().copied().collect();
        let (backlog, runs) =
            (std::mem::take(&mut worker.backlog), std::mem::take(&mut worker.runs));
        self.fleet.cache_changed(address, Vec::new(), keys);
        for sent in backlog.all() {
            self.lost(address, sent);
        }
        for id in runs {
            for holders in self.runs.get_mut(&id).into_iter().flat_map(|run| &mut run.holders) {
                holders.retain(|holder| *holder != address);
            }
        }
    }

    /// A new leader waits a little longer for these than for the rest, so that no work is repeated.
    pub fn await_workers(&mut self, workers: BTreeSet<Address>) {
        self.fleet.await_workers(workers);
    }

    pub fn dismiss(&mut self, worker: Address, reason: &str) {
        if let Some(session) = self.fleet.workers.get(&worker).and_then(|worker| worker.session) {
            self.order(session, Order::Dismiss { reason: reason.into() });
            self.leave(session);
        }
    }

    pub fn workers(&self) -> Vec<WorkerStatus> {
        self.fleet.statuses(self.now)
    }

    /// Whether a job would have to wait for workers.
    pub fn is_short_of_workers(&self) -> bool {
        !self.has_enough_workers() || !self.fleet.connected().any(|w| w.is_responsive(self.now))
    }

    /// Whether there is work, and there were workers, and none has been heard for `silence`.
    pub fn is_deserted(&self, silence: Time) -> bool {
        let workers = self.fleet.workers.values().chain(self.fleet.gone.values());
        let heard = workers.map(|worker| worker.heard).max();
        heard.is_some_and(|heard| self.now > heard + silence)
            && self.runs.values().any(|run| run.acknowledged)
    }

    fn ping(&mut self, session: SessionId) {
        let worker = self.fleet.workers.get_mut(&session.worker).expect("it has just been heard");
        if worker.pinged.is_none() && self.now >= worker.next_ping {
            (worker.pinged, worker.next_ping) = (Some(self.now), self.now + PING_PERIOD);
            self.order(session, Order::Ping);
        }
    }
}
