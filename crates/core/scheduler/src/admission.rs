//! Which waiting runs are let in: enough to keep the fleet busy, and no more than it has memory for,
//! or than the leader can advance.
//!
//! Only a tenant's lowest job and its lowest upload can be next, and whoever has room leaves room
//! for all earlier turns. So four runs at most are looked at, however many wait.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    vec::Vec,
};
use core::ops::{AddAssign, SubAssign};

use shardproof_accountable::Id;

use crate::{
    Command, Scheduler, Time,
    fleet_stats::Capacity,
    runs::Run,
    tenant::{Backlog, Head, LINE},
    tuning::{
        CHUNKS_A_TENANT, CHUNKS_A_WORKER, EARLY_RUNS, HIGH_WATER, IDLE_SHARE, LONGEST_REQUEST,
        LOW_WATER, MISS, MOST_CHUNKS, ROWS_A_THREAD, RUNS_A_TENANT,
    },
};

#[derive(Default)]
pub struct Admission {
    /// In the order in which workers serve them.
    admitted: BTreeMap<(u64, Id), Load>,
    total: Load,
    /// The runs that their own tenants have room for, by [`Head::kind`].
    heads: [BTreeSet<(u64, Id)>; 4],
    pub waiting_jobs: usize,
    /// How far above [`LOW_WATER`] the work in hand may be, and when that was last adjusted.
    tide: (Time, Time),
    has_changed: bool,
    /// How many jobs the leader can advance at once, if it has lately been the limit.
    window: Option<usize>,
}

/// What admitted runs ask of the fleet. Uploads count only by their work, as they may stall.
#[derive(Clone, Copy, Default)]
struct Load {
    work: Time,
    jobs: usize,
    rows: u64,
    chunks: usize,
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        (self.work, self.jobs) = (self.work + other.work, self.jobs + other.jobs);
        (self.rows, self.chunks) = (self.rows + other.rows, self.chunks + other.chunks);
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        (self.work, self.jobs) = (self.work - other.work, self.jobs - other.jobs);
        (self.rows, self.chunks) = (self.rows - other.rows, self.chunks - other.chunks);
    }
}

impl Admission {
    pub fn has_heads(&self) -> bool {
        self.heads.iter().any(|heads| !heads.is_empty())
    }

    /// Where the first job in the line starts that waits only for the fleet.
    pub fn first_in_line(&self) -> Option<u64> {
        let heads = self.heads[..2].iter().flat_map(|it| it.range((LINE, Id([0; 16]))..).next());
        heads.map(|(turn, _)| *turn).min()
    }

    /// Whether it has the earliest turn of all that are under way.
    pub fn is_first(&self, run: Id) -> bool {
        self.admitted.first_key_value().is_some_and(|((_, first), _)| *first == run)
    }

    /// Whether several jobs are under way.
    pub fn is_shared(&self) -> bool {
        self.total.jobs > 1
    }
}

impl Run {
    /// Its work is what its open barrier, or else its next one, still costs the usual worker.
    fn load(&self) -> Load {
        let (requests, barrier) = match self.is_asking {
            true => (self.open(), self.barrier),
            false => (self.homes.len(), self.barrier + 1),
        };
        let cost = self.costs.get(barrier).filter(|_| !self.is_stalled);
        let work = cost.map_or(0, |cost| requests as Time * cost.usual.min(LONGEST_REQUEST));
        match self.is_acknowledged {
            true => Load { work, jobs: 1, rows: self.workload.rows(), chunks: self.homes.len() },
            false => Load { work, ..Load::default() },
        }
    }
}

impl Scheduler {
    /// Enters the run in the books. It must be [struck](Self::strike) before its turn, its
    /// acknowledgement or its admission changes.
    pub(crate) fn enter(&mut self, id: Id) {
        let (run, books) = (&self.runs[&id], &mut self.admission);
        let (own, batch) = (&mut self.queue.tenants[run.tenant].backlog, run.workload.job.batch);
        self.queue.starts.extend(
            (run.is_acknowledged && !run.turn.is_reserved()).then_some((run.turn.start, id)),
        );
        if run.is_admitted {
            own.admitted.insert((batch, id));
            books.admitted.insert((run.turn.end, id), run.load());
            books.total += run.load();
        } else {
            own.waiting[usize::from(!run.is_acknowledged)].insert((batch, id));
            books.waiting_jobs += usize::from(run.is_acknowledged);
        }
    }

    pub(crate) fn strike(&mut self, id: Id) {
        let (run, books) = (&self.runs[&id], &mut self.admission);
        let (own, batch) = (&mut self.queue.tenants[run.tenant].backlog, run.workload.job.batch);
        self.queue.starts.remove(&(run.turn.start, id));
        if let Some(load) = books.admitted.remove(&(run.turn.end, id)) {
            own.admitted.remove(&(batch, id));
            books.total -= load;
        } else {
            own.waiting[usize::from(!run.is_acknowledged)].remove(&(batch, id));
            books.waiting_jobs -= usize::from(run.is_acknowledged);
        }
    }

    /// What the run wants has changed.
    pub(crate) fn reweigh(&mut self, id: Id) {
        let (run, books) = (&self.runs[&id], &mut self.admission);
        if let Some(load) = books.admitted.get_mut(&(run.turn.end, id)) {
            books.total -= core::mem::replace(load, run.load());
            books.total += *load;
        }
    }

    /// To be called once runs of this tenant have been entered or struck.
    pub(crate) fn find_heads(&mut self, tenant: usize) {
        let heads = [false, true].map(|it| self.head(&self.queue.tenants[tenant].backlog, it));
        let before = core::mem::replace(&mut self.queue.tenants[tenant].backlog.heads, heads);
        let all = &mut self.admission.heads;
        before.into_iter().flatten().for_each(|it| _ = all[it.kind].remove(&it.place));
        heads.into_iter().flatten().for_each(|it| _ = all[it.kind].insert(it.place));
        self.admission.has_changed = true;
    }

    fn head(&self, own: &Backlog, is_upload: bool) -> Option<Head> {
        let &(batch, id) = own.waiting[usize::from(is_upload)].first()?;
        // An upload may stall, so it keeps no job out.
        let admitted = own.admitted.iter().map(|(_, id)| &self.runs[id]);
        let admitted = admitted.filter(|other| is_upload || other.is_acknowledged);
        // A large batch that waits must not be passed for ever by smaller ones after it.
        let before = own.waiting[0].iter().take_while(|(other, _)| *other < batch);
        let held = admitted.clone().chain(before.map(|(_, id)| &self.runs[id]));
        let held: usize = held.map(|other| other.homes.len()).sum();
        // Batches that arrive from the highest down must not all get in as the lowest.
        let is_lowest = own.admitted.len() < RUNS_A_TENANT
            && admitted.clone().all(|other| other.workload.job.batch >= batch);
        let has_place = admitted.count() < if is_upload { EARLY_RUNS } else { RUNS_A_TENANT };
        let (run, kind) = (&self.runs[&id], 2 * usize::from(is_upload) + usize::from(is_lowest));
        let turn = if is_lowest { run.turn.end } else { run.turn.start };
        ((held == 0 || held + run.homes.len() <= CHUNKS_A_TENANT) && (is_lowest || has_place))
            .then_some(Head { kind, place: (turn, id) })
    }

    /// Lets waiting runs in, and returns them.
    pub(crate) fn admit(&mut self, is_look: bool) -> Vec<Id> {
        let mut admitted = Vec::new();
        while (is_look || self.admission.has_changed)
            && let Some(id) = self.next_to_admit()
        {
            self.strike(id);
            (self.runs[&id].is_admitted, self.runs[&id].moved_at) = (true, self.now);
            self.enter(id);
            self.find_heads(self.runs[&id].tenant);
            self.count_votes(id);
            self.reweigh(id);
            self.commands.push_back(Command::Admitted(id));
            admitted.push(id);
        }
        self.admission.has_changed = false;
        self.adjust_tide();
        admitted
    }

    /// How much work in hand keeps a fleet busy depends on its distances and on how uneven it is. So
    /// the mark rises while jobs wait beside idle workers, and falls otherwise.
    fn adjust_tide(&mut self) {
        let (tide, since) = self.admission.tide;
        let idle =
            if self.admission.waiting_jobs > 0 { self.fleet.fleet_stats.idle_share } else { 0.0 };
        let tide = tide as f64 + (idle - IDLE_SHARE) * (self.now - since) as f64;
        self.admission.tide = ((tide as Time).min(HIGH_WATER - LOW_WATER), self.now);
    }

    /// To be called four times a second, with whether the leader has had no time to spare. More jobs
    /// would then only make each one slower, so the window closes until it has some again.
    pub fn note_leader(&mut self, is_full: bool) {
        let Admission { window, total: Load { jobs, .. }, .. } = &mut self.admission;
        *window = match *window {
            _ if is_full => Some(RUNS_A_TENANT.max(window.unwrap_or(*jobs).min(*jobs) * 31 / 32)),
            Some(window) if *jobs > window / 2 => Some(window + window / 16),
            _ => None,
        };
    }

    /// Whether there is such a window, since the leader has lately been the limit.
    pub fn has_window(&self) -> bool {
        self.admission.window.is_some()
    }

    /// Work that nobody is doing must not keep other jobs from an idle fleet.
    pub(crate) fn overlook_stalled_runs(&mut self) {
        if self.fleet.fleet_stats.idle_share > 0.5 && self.admission.has_heads() {
            let admitted = self.admission.admitted.iter().filter(|(_, load)| load.work > 0);
            let admitted = admitted.map(|((_, id), _)| *id);
            let stalled = admitted.filter(|id| self.now > self.runs[id].moved_at + HIGH_WATER);
            for id in Vec::from_iter(stalled) {
                self.runs[&id].is_stalled = true;
                self.reweigh(id);
            }
        }
    }

    fn next_to_admit(&self) -> Option<Id> {
        let heads = self.admission.heads.iter().enumerate();
        let heads = heads.filter_map(|(kind, heads)| Some(Head { kind, place: *heads.first()? }));
        let ready = heads.filter(|head| self.has_room_for(head));
        ready.min_by_key(|head| (head.kind / 2, head.place)).map(|head| head.place.1)
    }

    fn has_room_for(&self, &Head { kind, place: (_, id) }: &Head) -> bool {
        let turn = self.runs[&id].turn.end;
        let (books, fleet_stats) = (&self.admission, &self.fleet.fleet_stats);
        let Capacity { speed, threads } = fleet_stats.capacity(self.runs[&id].homes.len());
        // Those who were let in ahead of their turn do not take its place.
        let mut ahead = books.total;
        let later = books.admitted.iter().rev().take_while(|((other, _), _)| *other > turn);
        later.for_each(|(_, load)| ahead -= *load);
        let is_within = |water: Time| ahead.work as f64 <= water as f64 * speed;
        let all = if turn < LINE { ahead } else { books.total };
        if books.window.is_some_and(|window| all.jobs >= window) {
            return false;
        } else if kind % 2 == 1 {
            // Behind more than this, it would only wait at the workers until the backstop copied it.
            return is_within(HIGH_WATER) || speed == 0.0;
        }
        let is_behind = self.slack.lag(self.now) > MISS;
        let most_chunks = MOST_CHUNKS.min(CHUNKS_A_WORKER * fleet_stats.pool_size(0));
        let is_full = all.jobs >= RUNS_A_TENANT && (is_behind || all.chunks >= most_chunks);
        let has_memory = ahead.rows < threads * ROWS_A_THREAD || ahead.jobs < 2;
        !is_full && has_memory && is_within(LOW_WATER + books.tide.0)
    }
}
