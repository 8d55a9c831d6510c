//! What each step costs, by the leader's own clock.
//!
//! We record each worker's latest time for each step, and take the median. So neither the first
//! replies nor the last can move the cost, and nor can answering often.

use alloc::vec::Vec;

use shardproof_accountable::{Address, Id};

use crate::{
    Key, SECOND, Scheduler, Time,
    fleet::Fleet,
    runs::{Cost, Run},
    table::Table,
    tuning::{HALVING_TRIP, JITTER, REBUILDING, USUAL_LINK},
    worker::{Owed, Worker},
};

/// The times of one barrier of one cut.
#[derive(Default)]
pub struct Votes {
    times: Table<Address, Time>,
    /// How many have been cast since the last count.
    uncounted: usize,
    median: Option<Time>,
}

/// In place of a barrier's number: the votes on what rebuilding a chunk costs.
const REBUILT: usize = usize::MAX;

impl Votes {
    fn cast(&mut self, worker: Address, time: Time) {
        self.times.insert(worker, time);
        self.uncounted += 1;
    }

    /// A count reads every vote, so it waits until an eighth of them are new.
    fn count(&mut self, fleet: &Fleet) {
        if self.uncounted <= self.times.len() / 8 {
            return;
        }
        self.uncounted = 0;
        let (mut times, mut strangers) = (Vec::new(), Vec::new());
        self.times.retain(|address, time| {
            let Some(worker) = fleet.workers.get(address) else { return false };
            if worker.is_proven() { &mut times } else { &mut strangers }.push(1.max(*time));
            true
        });
        // Strangers have no bound on their number, so they vote only if they must.
        if times.len() < 3 {
            times.append(&mut strangers);
        }
        times.sort_unstable();
        self.median = times.get(times.len().saturating_sub(1) / 2).copied().or(self.median);
    }
}

impl Run {
    /// The computing that one request takes on a worker of this slowness.
    pub fn work(&self, barrier: usize, rebuilds: bool, slowness: f64) -> Time {
        let rebuilding = if rebuilds { self.rebuilding() } else { 0 };
        ((self.costs[barrier].usual + rebuilding) as f64 * slowness) as Time
    }

    /// What the usual worker spends on a chunk whose state it lacks.
    pub fn rebuilding(&self) -> Time {
        self.rebuilding.unwrap_or((REBUILDING * self.costs[0].usual as f64) as Time)
    }

    /// What one chunk costs the usual worker from this barrier on.
    pub fn cost_from(&self, barrier: usize) -> Time {
        self.costs.iter().skip(barrier).map(|cost| cost.usual).sum()
    }
}

impl Scheduler {
    /// No deadline allows for a worse round trip or link than the operator accepts.
    pub(crate) fn round_trip(&self, worker: &Worker) -> Time {
        worker.measured.round_trip().unwrap_or(Time::MAX).min(self.tuning.acceptable.round_trip)
    }

    /// How much less a worker is worth for its round trip: 1 next door, and 2 at [`HALVING_TRIP`].
    pub(crate) fn distance(&self, worker: &Worker) -> f64 {
        1.0 + self.round_trip(worker) as f64 / HALVING_TRIP as f64
    }

    /// The usual time of a step, if any run of the cut has timed it. A run that waits may not know.
    pub(crate) fn measured(&self, run: &Run, barrier: usize) -> Option<Time> {
        let votes = &self.cuts[&run.workload.keys.cut].votes;
        votes.get(&(barrier, run.workload.steps[barrier].estimate))?.median
    }

    /// By barrier. A step that nobody has timed has the plan's estimate.
    pub(crate) fn usual_times(&self, run: &Run) -> impl Iterator<Item = Time> {
        let costs = run.costs.iter().enumerate();
        costs.map(move |(barrier, cost)| self.measured(run, barrier).unwrap_or(cost.usual))
    }

    pub(crate) fn download(&self, worker: &Worker, bytes: u64) -> Time {
        let link = worker.link_bytes_per_s.unwrap_or(USUAL_LINK);
        let link = link.max(self.tuning.acceptable.link_bytes_per_s);
        if bytes == 0 { 0 } else { self.round_trip(worker) + bytes * SECOND / link }
    }

    /// The charge for giving a chunk to a worker who lacks its keys, on top of the wait. The store is
    /// shared, so a download slows all others, and those that are slow then cause more downloads.
    /// The smallest costs a request, and room on the worker.
    pub(crate) fn toll(&self, run: &Run, chunk: u32, address: &Address, worker: &Worker) -> Time {
        self.tolls(&run.workload.keys.chunks[chunk as usize], address, worker).sum()
    }

    /// The same, key by key.
    pub(crate) fn tolls(
        &self,
        keys: &[Key],
        address: &Address,
        worker: &Worker,
    ) -> impl Iterator<Item = Time> {
        let is_paid = move |key| self.is_thrifty() && self.downloads.awaits(address, key);
        let lacking = keys.iter().filter(move |it| !worker.holds(it) && !is_paid(it));
        let link = self.tuning.acceptable.link_bytes_per_s;
        lacking.map(move |key| JITTER.max(key.bytes * SECOND / link))
    }

    /// The worker has just answered, after `took` of computing.
    pub(crate) fn learn(&mut self, address: Address, owed: &Owed, took: Time) {
        let Some(run) = self.runs.get(&owed.run) else { return };
        let cut = self.cuts.get_mut(&run.workload.keys.cut).expect("a run's cut is kept");
        let (steps, cost) = (&run.workload.steps, run.costs[owed.barrier]);
        let worker = self.fleet.workers.get_mut(&address).expect("it has just answered");
        // The first barrier defines the usual worker. Later ones may have other voters, so their
        // times are scaled to that one.
        let slowness =
            if owed.barrier == 0 { 1.0 } else { worker.measured.slowness(self.busy, true) };
        let scaled = (took as f64 / slowness) as Time;
        if owed.is_typical {
            let votes = cut.votes.entry((owed.barrier, steps[owed.barrier].estimate)).or_default();
            votes.cast(address, scaled);
            if let Some(usual) = votes.median.filter(|_| steps[owed.barrier].is_heavy) {
                worker.measured.timed(self.busy, took as f64 / usual as f64);
            }
        } else if owed.rebuilds() && !owed.downloads && !run.is_resumed && cost.is_timed {
            let votes = cut.votes.entry((REBUILT, steps[0].estimate)).or_default();
            votes.cast(address, scaled.saturating_sub(cost.usual));
        }
    }

    /// Brings the run's costs up to date.
    pub(crate) fn count_votes(&mut self, id: Id) {
        let run = &mut self.runs[&id];
        let cut = self.cuts.get_mut(&run.workload.keys.cut).expect("a run's cut is kept");
        let before = run.costs[run.barrier];
        // The first few replies are the quickest, and may be garbage.
        let is_early = run.is_asking && 2 * (run.slots.len() + run.unready()) > run.homes.len();
        for (barrier, step) in run.workload.steps.iter().enumerate() {
            let Some(votes) = cut.votes.get_mut(&(barrier, step.estimate)) else { continue };
            let is_first_count = step.is_heavy && votes.median.is_none();
            if !(is_early && barrier == run.barrier) {
                votes.count(&self.fleet);
            }
            let Some(usual) = votes.median else { continue };
            run.costs[barrier] = Cost { usual, is_timed: true };
            // These answered before there was anything to compare them with.
            for (address, &time) in votes.times.iter().take_while(|_| is_first_count) {
                let measured = &mut self.fleet.workers[address].measured;
                if barrier == 0 || !measured.is_timed() {
                    measured.timed(self.busy, time as f64 / usual as f64);
                }
            }
        }
        if let Some(votes) = cut.votes.get_mut(&(REBUILT, run.workload.steps[0].estimate)) {
            votes.count(&self.fleet);
            run.rebuilding = votes.median;
        }
        let cost = run.costs[run.barrier];
        if cost.is_timed != before.is_timed || cost.usual.abs_diff(before.usual) > before.usual / 8
        {
            let asked = run.slots.values().flat_map(|slot| &slot.asked);
            asked.for_each(|(worker, _)| self.fleet.outdate(*worker));
        }
    }

    /// Works out again when requests should be answered, for the workers whose books have changed.
    pub(crate) fn forecast(&mut self) {
        for address in core::mem::take(&mut self.fleet.stale) {
            let Some(worker) = self.fleet.workers.get_mut(&address) else { continue };
            let slowness = worker.slowness(self.busy);
            for owed in &mut worker.owed {
                // Nobody waits for a run that is over, but a worker that sits on it is still late.
                let Some(run) = self.runs.get(&owed.run) else { continue };
                owed.work = run.work(owed.barrier, owed.rebuilds(), slowness);
                owed.is_timed = run.costs[owed.barrier].is_timed;
            }
            worker.forecast();
            worker.is_stale = false;
            self.work += worker.owed.len() as u64;
            self.set_alarm(address);
        }
    }
}
