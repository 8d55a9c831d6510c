//! For those who size the fleet: how much work waits, and which workers would be missed least.

use alloc::{string::String, vec::Vec};
use core::cmp::Reverse;

use shardproof_accountable::{Address, Id};
use shardproof_digest::Digest;

use crate::{Scheduler, Service, Time, runs::Run, worker::short};

/// The work that there is, and the fleet that there is for it. Work is time on one usual core.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// Each that has been promised something, or has had a run in this term.
    pub tenants: Vec<Queued>,
    /// The threads of the workers who are heard, and whom placement uses.
    pub cores: u64,
    /// Their speed, in usual cores.
    pub speed: f64,
    /// The share of them who have nothing to compute.
    pub idle_share: f64,
}

/// One tenant's acknowledged jobs.
#[derive(Clone, Debug, Default)]
pub struct Queued {
    /// Its name.
    pub tenant: String,
    /// How many are live.
    pub jobs: usize,
    /// What they still need, if no attempt fails.
    pub work: Time,
    /// What has been answered of first attempts in this term, each request counted once.
    pub done: Time,
    /// All that its latest job needs, or needed.
    pub job: Time,
    /// When its oldest live job would miss the target, if it has both.
    pub due: Option<Time>,
    /// What the operator has promised it.
    pub service: Service,
}

/// A worker that could be sent away.
#[derive(Clone, Copy, Debug)]
pub struct Spare {
    /// Its identity.
    pub address: Address,
    /// By its own account.
    pub threads: u32,
    /// For how many proofs it has been proven, if it is.
    pub age: Option<u64>,
    /// Whether it owes no wanted request, and is home to no chunk of a live run.
    pub is_idle: bool,
    /// How many it has, by its own account.
    pub keys: usize,
}

impl Run {
    /// What is left of this attempt, if a request of each barrier costs so much.
    pub fn left(&self, costs: impl Iterator<Item = Time>) -> Time {
        let chunks = self.homes.len();
        let open = match self.is_asking {
            true => self.open() + self.unready(),
            false if self.layout.is_none() => chunks,
            false => 0,
        };
        let mut costs = costs.skip(self.barrier);
        open as Time * costs.next().unwrap_or(0) + chunks as Time * costs.sum::<Time>()
    }
}

impl Scheduler {
    /// It reads each tenant and each live run once.
    pub fn outlook(&self) -> Outlook {
        let tenants = self.queue.tenants.iter().map(|tenant| {
            let (name, service) = (tenant.name.clone(), tenant.claim.service);
            Queued {
                tenant: name,
                done: tenant.done,
                job: tenant.job,
                service,
                ..Queued::default()
            }
        });
        let mut tenants = Vec::from_iter(tenants);
        for (tenant, queued) in self.queue.tenants.iter().zip(&mut tenants) {
            for run in tenant.runs().map(|id| &self.runs[&id]).filter(|run| run.is_acknowledged) {
                let costs = Vec::from_iter(self.core_times(run));
                queued.jobs += 1;
                queued.job = run.homes.len() as Time * costs.iter().sum::<Time>();
                queued.work += run.left(costs.into_iter());
                let due = queued.service.target.map(|target| run.arrived + target);
                queued.due = queued.due.into_iter().chain(due).min();
            }
        }
        let fleet_stats = &self.fleet.fleet_stats;
        let capacity = fleet_stats.whole();
        Outlook {
            tenants,
            cores: capacity.threads,
            speed: capacity.speed * fleet_stats.usual_threads as f64,
            idle_share: fleet_stats.idle_share,
        }
    }

    /// For each barrier, what a request costs one core. Slow workers cannot raise it beyond what the
    /// operator accepts.
    pub(crate) fn core_times(&self, run: &Run) -> impl Iterator<Item = Time> {
        (0..run.costs.len()).map(move |barrier| self.core_time(run, barrier))
    }

    fn core_time(&self, run: &Run, barrier: usize) -> Time {
        let estimate = run.workload.steps[barrier].estimate;
        let most = (estimate as f64 * self.tuning.acceptable.slowness) as Time;
        let threads = self.fleet.fleet_stats.usual_threads.max(1);
        self.measured(run, barrier).map_or(estimate, |usual| most.min(usual * threads))
    }

    /// A request of the run's open barrier has had its first answer.
    pub(crate) fn count_answer(&mut self, id: Id) {
        let run = &self.runs[&id];
        let is_first = run.attempt == 1 && !run.is_repeat;
        let work = if is_first { self.core_time(run, run.barrier) } else { 0 };
        let run = &mut self.runs[&id];
        let usual = run.costs[run.barrier].usual;
        self.reserve.supply += usual;
        self.pace.answered += if run.turn.is_reserved() { 0 } else { usual };
        (run.moved_at, run.is_stalled) = (self.now, false);
        self.answered_at = self.now;
        run.uncounted += work;
        if run.is_acknowledged {
            self.queue.tenants[run.tenant].done += core::mem::take(&mut run.uncounted);
        }
    }

    /// All who are connected and take work, from the one who would be missed least: the idle first,
    /// and then the silent, the strangers, and those who are slow, far or have few keys.
    pub fn sparest(&self) -> Vec<Spare> {
        let takers = self.fleet.workers.iter().filter(|(_, worker)| !worker.takes_no_work());
        let mut all = Vec::from_iter(takers.map(|(&address, worker)| {
            let is_home = |id| self.runs.get(id).is_some_and(|run| run.held_by(&address) > 0);
            let spare = Spare {
                address,
                threads: worker.threads,
                age: worker.proven_since.map(|it| self.fleet.standing.proofs.saturating_sub(it)),
                is_idle: self.is_idle(address) && !worker.parts.keys().any(is_home),
                keys: worker.keys.len(),
            };
            // In steps of a quarter, so that keys decide among workers who are much alike.
            let cost = (4.0 * worker.slowness(self.busy) * self.distance(worker) + 0.5) as u64;
            let worth = (worker.is_heard(self.now), worker.is_proven(), Reverse(cost), spare.keys);
            ((!spare.is_idle, worth, address), spare)
        }));
        all.sort_unstable_by_key(|(rank, _)| *rank);
        all.into_iter().map(|(_, spare)| spare).collect()
    }

    /// Whether it owes no request that is still wanted. So it is, if it is not connected.
    pub fn is_idle(&self, worker: Address) -> bool {
        self.fleet.workers.get(&worker).is_none_or(|it| it.owed.iter().all(|owed| !owed.is_wanted))
    }

    /// How many of these keys the worker says that it has.
    pub fn holds(&self, worker: Address, keys: &[Digest]) -> usize {
        let Some(worker) = self.fleet.workers.get(&worker) else { return 0 };
        keys.iter().filter(|&&key| worker.keys.contains(&short(key))).count()
    }

    /// A worker that rests is sent no request, as if it were draining. It lasts for this session.
    pub fn rest(&mut self, worker: Address, is_resting: bool) {
        self.fleet.workers.entry(worker).and_modify(|it| it.is_resting = is_resting);
        self.fleet.file(worker);
    }

    /// A worker that is leaving is given no new home, hedge or keys, so it is idle once its runs end.
    /// The backstop may still ask it. It lasts for this session.
    pub fn leaving(&mut self, worker: Address, is_leaving: bool) {
        self.fleet.workers.entry(worker).and_modify(|it| {
            (it.is_leaving, it.place) = (is_leaving, it.place.filter(|_| !is_leaving))
        });
    }

    /// A connected stranger has been proven in another cell, for so many proofs. Returns its entry
    /// in [`Standing::proven`](crate::Standing::proven), if that is new.
    pub fn vouch(&mut self, address: Address, age: u64) -> Option<u64> {
        let worker = self.fleet.workers.get_mut(&address).filter(|it| !it.is_proven())?;
        let since = self.fleet.standing.proofs.saturating_sub(age);
        worker.proven_since = Some(since);
        self.fleet.standing.proven.insert(address, since);
        self.fleet.file(address);
        Some(since)
    }
}
