//! The cores that this cell wants and has, and the workers that an operator has drained.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardproof_capacity::{Forecast, Load, Sizing};
use shardproof_protocol::Address;
use shardproof_protocol::api::{
    ApiError, Capacity, Confidence, Drain, Drained, ErrorCode, ReadyWorker,
};

use super::Fleet;
use crate::{
    ledger::Ledger,
    time::{SECOND, Time},
};

/// None of it outlives the term, so whoever drains workers repeats that.
pub(super) struct Supply {
    forecast: Forecast,
    next_reading: Time,
    /// Until when each is given no work, in this session or any other.
    drained: BTreeMap<Address, Time>,
}

impl Supply {
    pub fn new(now: Time, sizing: Sizing) -> Self {
        let forecast = Forecast::new(Duration::from_micros(now), sizing);
        Self { forecast, next_reading: now, drained: BTreeMap::new() }
    }

    pub fn is_drained(&self, worker: &Address) -> bool {
        self.drained.contains_key(worker)
    }
}

impl Fleet {
    /// Reads the tenants' load and ends drains, if that is due.
    pub(crate) fn follow_demand(&mut self, ledger: &Ledger) {
        if self.now < self.supply.next_reading {
            return;
        }
        self.supply.next_reading = self.now + Forecast::PERIOD.as_micros() as Time;
        for (worker, _) in self.supply.drained.extract_if(.., |_, until| *until <= self.now) {
            self.scheduler.rest(worker, false);
        }
        let span = Duration::from_micros;
        let loads = self.scheduler.outlook().tenants.into_iter().map(|it| Load {
            done: span(it.done),
            queued: span(it.work),
            job: span(it.job),
            target: it.service.target.map(span),
            deadline: ledger.next_deadline(&it.tenant).map(|at| span(at.saturating_sub(self.now))),
            tenant: it.tenant,
        });
        self.supply.forecast.observe(span(self.now), loads);
    }

    /// A worker that claims more threads than most is believed as far as it is faster.
    pub fn capacity(&self) -> Capacity {
        let ready = self.scheduler.workers().filter(|it| it.is_responsive && !it.is_draining);
        let ready = BTreeMap::from_iter(ready.map(|it| (it.address, it)));
        let mut threads =
            Vec::from_iter(ready.values().filter(|it| it.is_proven).map(|it| it.threads));
        threads.sort_unstable();
        let usual = threads.get(threads.len().saturating_sub(1) / 2).map_or(u32::MAX, |it| *it);
        let spared = self.scheduler.sparest().into_iter().filter_map(|it| ready.get(&it.address));
        let workers =
            spared.filter(|it| !self.banned.contains(&it.address)).map(|it| ReadyWorker {
                address: it.address,
                cores: it.threads.min((f64::from(usual) * it.speed.max(1.0)).round() as u32),
                proven: it.is_proven,
            });
        let (workers, forecast) = (Vec::from_iter(workers), &self.supply.forecast);
        Capacity {
            wanted_cores: forecast.wanted_cores(),
            present_cores: workers.iter().map(|it| u64::from(it.cores)).sum(),
            confidence: self.confidence(),
            workers,
            tenants: forecast.tenants().to_vec(),
        }
    }

    /// Gives these workers no new request. What they owe is still wanted of them.
    pub fn drain(&mut self, Drain { workers, seconds }: Drain) -> Result<Drained, ApiError> {
        let new = workers.iter().filter(|it| seconds > 0 && !self.supply.is_drained(it)).count();
        if seconds > Drain::MAX_SECONDS || self.supply.drained.len() + new > Drain::MAX_WORKERS {
            let (workers, seconds) = (Drain::MAX_WORKERS, Drain::MAX_SECONDS);
            let message = format!("drain at most {workers} workers, for at most {seconds} seconds");
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        // A worker that has not found this leader yet may be at work for the last one.
        let has_all = self.confidence() > Confidence::Gathering;
        let mut idle = BTreeSet::new();
        for worker in workers {
            self.scheduler.rest(worker, seconds > 0);
            if seconds == 0 {
                self.supply.drained.remove(&worker);
            } else {
                self.supply.drained.insert(worker, self.now + Time::from(seconds) * SECOND);
                idle.extend((has_all && self.scheduler.is_idle(worker)).then_some(worker));
            }
        }
        Ok(Drained { idle })
    }

    fn confidence(&self) -> Confidence {
        self.supply.forecast.confidence(Duration::from_micros(self.now))
    }
}
