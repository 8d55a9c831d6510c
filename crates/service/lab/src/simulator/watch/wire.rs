//! What has passed between leaders and workers. The backstop's excuses must be borne out by this.

use std::collections::BTreeMap;

use shardproof_digest::Digest;
use shardproof_protocol::{Address, Report};
use shardproof_scheduler::Acceptable;

use crate::simulator::{SECOND, Time};

/// For so long, a worker that has overrun a limit counts as slow.
const MEMORY: Time = 31 * SECOND;

#[derive(Debug, Default)]
pub struct Wire {
    /// When the latest message was sent.
    now: Time,
    workers: BTreeMap<Address, Record>,
}

#[derive(Debug, Default)]
struct Record {
    asked: BTreeMap<Digest, Asked>,
    slow_until: Time,
    lags_until: Time,
}

#[derive(Debug)]
struct Asked {
    /// No allowance is shorter.
    answer_due: Time,
    /// The keys that the worker's disk lacked, and that it has not reported since.
    lacking: Vec<Digest>,
    keys_due: Time,
    /// Which of the worker's connections it took, and by when the leader knows that to be broken.
    connection: u32,
    lost_at: Time,
}

impl Record {
    /// Until when it counts as a laggard, by the downloads that it has overrun so far.
    fn lags_until(&self, now: Time) -> Time {
        let waiting = self.asked.values().filter(|it| !it.lacking.is_empty());
        let overrun = waiting.filter(|it| now.min(it.lost_at) > it.keys_due);
        overrun.map(|it| now.min(it.lost_at) + MEMORY).fold(self.lags_until, Time::max)
    }
}

impl Wire {
    /// A request leaves for a worker who is `lacking` keys of so many bytes each.
    pub fn ask(
        &mut self,
        now: Time,
        (worker, connection, request): (Address, u32, Digest),
        (lacking, bytes): (Vec<Digest>, u64),
        limits: Acceptable,
    ) {
        let answer_due = now + limits.round_trip;
        let keys_due = answer_due + bytes * SECOND / limits.link_bytes_per_s;
        let asked = Asked { answer_due, lacking, keys_due, connection, lost_at: Time::MAX };
        self.workers.entry(worker).or_default().asked.insert(request, asked);
    }

    /// The leader knows by then that this connection has broken, and its requests with it.
    pub fn lose(&mut self, by: Time, worker: Address, connection: u32) {
        let asked = self.workers.entry(worker).or_default().asked.values_mut();
        for it in asked.filter(|it| it.connection == connection) {
            it.lost_at = it.lost_at.min(by);
        }
    }

    /// A report leaves the worker, and `arrives` then.
    pub fn hear(&mut self, now: Time, arrives: Time, worker: Address, report: &Report) {
        self.now = now;
        let Some(record) = self.workers.get_mut(&worker) else { return };
        record.lags_until = record.lags_until(arrives);
        match report {
            Report::Reply(reply) => {
                let asked = record.asked.remove(&reply.request());
                if asked.is_some_and(|it| arrives > it.answer_due) {
                    record.slow_until = arrives + MEMORY;
                }
            }
            Report::Dropped { request, .. } => drop(record.asked.remove(request)),
            Report::Cached { gained, .. } => record
                .asked
                .values_mut()
                .for_each(|it| it.lacking.retain(|key| !gained.contains(key))),
            _ => {}
        }
    }

    /// Whether one of its answers may lately have been beyond the operator's limits.
    pub fn is_slow(&self, worker: &Address) -> bool {
        self.workers.get(worker).is_some_and(|it| self.now < it.slow_until)
    }

    /// Whether it has lately overrun a download.
    pub fn lags(&self, worker: &Address) -> bool {
        self.workers.get(worker).is_some_and(|it| self.now < it.lags_until(self.now))
    }
}
