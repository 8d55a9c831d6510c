//! Who is in the pool that placement uses.
//!
//! This is the only regular pass over all workers. A larger fleet is counted less often, so the
//! census takes the same small share of the leader's time whatever the fleet's size.

use alloc::vec::Vec;

use shardproof_accountable::Address;

use crate::{
    Scheduler, Time,
    fleet::Fleet,
    fleet_stats::{Capacity, FleetStats},
    table::shuffled,
    tuning::{CENSUS_PERIOD_FOR_EACH, RETENTION, SMALL_POOL, VISIT_PERIOD},
    worker::Worker,
};

impl Worker {
    /// A stranger who has answered, and left nothing to others, stays in the pool until a proof or a
    /// verdict settles it. At the back of the line, its keys would serve no other job until then.
    fn is_on_probation(&self) -> bool {
        self.measured.answered > 0 && self.measured.arrears == 0
    }
}

impl Fleet {
    /// Those whom placement considers for a run of so many chunks.
    pub fn pool(&self, chunks: usize) -> impl Iterator<Item = Address> {
        self.fleet_stats.pool[..self.fleet_stats.pool_size(chunks)]
            .iter()
            .map(|(worker, _)| *worker)
    }

    pub fn draw_from_pool(&self, chunks: usize, lot: u64) -> impl Iterator<Item = Address> {
        shuffled(self.fleet_stats.pool_size(chunks), lot).map(|at| self.fleet_stats.pool[at].0)
    }

    /// The strangers who are not on probation, from the one who has waited longest.
    pub fn line(&self) -> impl Iterator<Item = Address> {
        self.fleet_stats.pool[self.fleet_stats.known..].iter().map(|(worker, _)| *worker)
    }

    /// The same, after those who are.
    pub fn whole_line(&self) -> impl Iterator<Item = Address> {
        self.fleet_stats.pool[self.fleet_stats.proven..].iter().map(|(worker, _)| *worker)
    }

    pub fn is_in_pool(&self, chunks: usize, address: &Address) -> bool {
        let place = self.usable(address).and_then(|worker| worker.place);
        place.is_some_and(|place| place < self.fleet_stats.pool_size(chunks))
    }

    /// Those of `named` who are usable and in the pool, once each and in the pool's order.
    pub fn in_pool(
        &self,
        chunks: usize,
        named: impl Iterator<Item = Address>,
    ) -> Vec<(Address, &Worker)> {
        let size = self.fleet_stats.pool_size(chunks);
        let found = named.filter_map(|address| {
            let worker = self.usable(&address)?;
            Some((worker.place.filter(|&place| place < size)?, worker))
        });
        let mut placed = Vec::with_capacity(SMALL_POOL);
        placed.extend(found);
        placed.sort_unstable_by_key(|(place, _)| *place);
        placed.dedup_by_key(|(place, _)| *place);
        placed.into_iter().map(|(place, worker)| (self.fleet_stats.pool[place].0, worker)).collect()
    }
}

impl Scheduler {
    /// Workers whom placement does not use, however many, make only the census itself rarer.
    pub(crate) fn watch_fleet(&mut self) {
        if self.now >= self.fleet.fleet_stats.expires {
            self.take_fleet_stats();
        } else if self.now >= self.fleet.fleet_stats.next {
            self.count_idle();
        }
    }

    pub(crate) fn take_fleet_stats(&mut self) {
        let (now, fleet) = (self.now, &mut self.fleet);
        self.work += fleet.workers.len() as u64;
        let is_any_heard = fleet.all_usable().any(|(_, worker)| worker.is_heard(now));
        let mut order = Vec::new();
        for (at, (address, worker)) in fleet.workers.iter_mut().enumerate() {
            worker.place = None;
            if !worker.owed.is_empty() {
                worker.waiting_since = now;
            }
            let stays = worker.is_usable(fleet.holds_strangers) && !worker.is_leaving;
            if stays && worker.is_heard(now) == is_any_heard {
                let since = worker.proven_since.unwrap_or(worker.waiting_since);
                let is_in_line = !worker.is_proven() && !worker.is_on_probation();
                order.push((!worker.is_proven(), is_in_line, since, *address, at));
            }
        }
        order.sort_unstable();

        let fleet_stats = &mut fleet.fleet_stats;
        fleet_stats.proven = order.partition_point(|(is_stranger, ..)| !is_stranger);
        fleet_stats.known = order.partition_point(|(_, is_in_line, ..)| !is_in_line);
        let median = order[..fleet_stats.proven].get(fleet_stats.proven / 2);
        fleet_stats.seniority = median.map_or(0, |it| fleet.standing.proofs.saturating_sub(it.2));
        fleet_stats.pool.clear();
        fleet_stats.has_missed_some = false;
        let counted = if fleet_stats.proven > 0 { fleet_stats.proven } else { order.len() };
        let (mut sum, mut idle, mut threads) = (Capacity::default(), 0, Vec::new());
        for (place, (.., address, at)) in order.into_iter().enumerate() {
            let worker = &mut fleet.workers[at];
            worker.place = Some(place);
            sum.speed += 1.0 / worker.slowness(self.busy);
            sum.threads += u64::from(worker.threads);
            threads.extend((place < counted).then_some(worker.threads));
            idle += usize::from(place < counted && worker.has_run_dry(now));
            fleet_stats.pool.push((address, sum));
        }
        if counted > 0 {
            fleet_stats.usual_threads = (*threads.select_nth_unstable((counted - 1) / 2).1).into();
        }
        fleet_stats.expires = now + period(fleet.workers.len());
        if now >= fleet_stats.next_clearing {
            fleet.gone.retain(|_, worker| now < worker.heard + RETENTION);
            fleet_stats.next_clearing = now + RETENTION / 100;
        }
        self.note_idle(idle, counted);
    }

    fn count_idle(&mut self) {
        let FleetStats { pool, proven, .. } = &self.fleet.fleet_stats;
        let counted = if *proven > 0 { &pool[..*proven] } else { pool };
        let workers = counted.iter().filter_map(|(address, _)| self.fleet.usable(address));
        self.work += counted.len() as u64;
        self.note_idle(workers.filter(|it| it.has_run_dry(self.now)).count(), counted.len());
    }

    fn note_idle(&mut self, idle: usize, counted: usize) {
        let (now, fleet) = (self.now, &mut self.fleet);
        let mut stretches = fleet.proven.all.iter().map(|it| fleet.workers[it].stretch(now));
        let least = stretches.try_fold(u64::MAX, |least, it| (it > 1).then(|| it.min(least)));
        let fleet_stats = &mut fleet.fleet_stats;
        fleet_stats.stretch = least.filter(|_| !fleet.proven.all.is_empty()).unwrap_or(1);
        let (time, speed) = (now - fleet_stats.counted_at, fleet_stats.whole().speed);
        self.reserve.supply += (fleet_stats.idle_share * speed * time as f64) as Time;
        self.pace.note_fleet_stats(time, speed, self.admission.waiting_jobs > 0);
        (fleet_stats.idle_share, fleet_stats.counted_at) =
            (idle as f64 / counted.max(1) as f64, now);
        let is_crowded = fleet_stats.expires > now + 2 * period(counted);
        fleet_stats.next = if is_crowded { now + period(counted) } else { fleet_stats.expires };
        self.overlook_stalled_runs();
    }
}

/// Between two passes over so many workers.
fn period(workers: usize) -> Time {
    VISIT_PERIOD.max(workers as Time * CENSUS_PERIOD_FOR_EACH)
}
