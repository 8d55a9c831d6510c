//! How many cores one cell's tenants want. A core that is asked for now arrives only after
//! [`Sizing::worker_start`], so that is also the span over which load is averaged and a peak is held.
//!
//! A tenant needs its load, with headroom, and more for its queue: at least what clears that in
//! time. It is granted at most a multiple of the work that it has lately had done, and so has paid for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardproof_protocol::api::{Confidence, TenantDemand, owner_of};

/// Cores for each core of steady load. No fleet is busy all the time.
const HEADROOM: f64 = 1.1;
/// The share of a queue that is worked off beside the load, in the time allowed for it. This also
/// finds the headroom that a wasteful fleet needs.
const CATCHING_UP: f64 = 0.5;
/// The same for tenants with a target. Their jobs cannot wait, even if half of the fleet dies.
const PROMPT_HEADROOM: f64 = 2.0;
/// The share of a target in which the cores must get through one job. The rest is for round trips.
const COMPUTING: f64 = 0.5;
/// Cores are kept for a tenant with a target until it has been idle for so many starts.
const STANDING: u32 = 12;
/// Any tenant with work is granted so many cores,
const FIRST_GRANT: f64 = 8.0;
/// and so many more for each core that its jobs have lately kept busy.
const GROWTH: f64 = 6.0;
/// A new leader's workers have found it by then.
const GATHERING: Duration = Duration::from_secs(10);

/// What an operator may change.
#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    /// From asking for a worker until it joins.
    pub worker_start: Duration,
    /// The time in which to clear the queue of a tenant that has no target or earlier deadline.
    pub queue_time: Duration,
    /// The most that is wanted for any one tenant.
    pub tenant_cores: u32,
}

impl Default for Sizing {
    fn default() -> Self {
        let [worker_start, queue_time] = [45, 60].map(Duration::from_secs);
        Self { worker_start, queue_time, tenant_cores: 256 }
    }
}

/// One tenant's work at one moment, in the time of one core.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Whose it is.
    pub tenant: String,
    /// All that has been done for it so far.
    pub done: Duration,
    /// What its live jobs still need.
    pub queued: Duration,
    /// The whole of its latest job.
    pub job: Duration,
    /// The time in which the operator has promised each proof.
    pub target: Option<Duration>,
    /// What is left until the earliest deadline of its live jobs.
    pub deadline: Option<Duration>,
}

/// One term's readings.
pub struct Forecast {
    sizing: Sizing,
    began: Duration,
    accounts: BTreeMap<String, Account>,
    /// Those of the latest needs that no later one exceeds, each with its time.
    peaks: VecDeque<(Duration, f64)>,
    tenants: Vec<TenantDemand>,
}

#[derive(Default)]
struct Account {
    /// Those of the last start, and the one before them.
    samples: VecDeque<Sample>,
    /// When it last had work.
    active: Option<Duration>,
}

/// Totals in core-seconds. A job that is cancelled takes its work back out of `arrived`.
#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    done: f64,
    arrived: f64,
}

impl Account {
    /// Returns the cores that its new work would keep busy, and those that it has kept busy.
    fn rates(&mut self, latest: Sample, span: Duration) -> (f64, f64) {
        self.samples.push_back(latest);
        while self.samples.get(1).is_some_and(|next| next.at + span <= latest.at) {
            self.samples.pop_front();
        }
        let first = self.samples[0];
        let seconds = (latest.at - first.at).max(span).as_secs_f64();
        ((latest.arrived - first.arrived).max(0.0) / seconds, (latest.done - first.done) / seconds)
    }
}

impl Forecast {
    /// How often it should [observe](Self::observe).
    pub const PERIOD: Duration = Duration::from_secs(1);

    /// Times count from any fixed moment.
    pub fn new(now: Duration, sizing: Sizing) -> Self {
        let sizing = Sizing { worker_start: sizing.worker_start.max(Self::PERIOD), ..sizing };
        let (accounts, peaks, tenants) = Default::default();
        Self { sizing, began: now, accounts, peaks, tenants }
    }

    /// Takes the load of every tenant that has had a job in this term.
    pub fn observe(&mut self, now: Duration, loads: impl IntoIterator<Item = Load>) {
        let Sizing { worker_start: start, queue_time, tenant_cores } = self.sizing;
        let (mut all, mut prompt, mut widest) = (0.0, 0.0, 0.0f64);
        self.tenants.clear();
        // A tenant sorts before its spans, which get the cores that it leaves.
        let (mut loads, mut unused) = (Vec::from_iter(loads), BTreeMap::new());
        loads.sort_by(|a, b| a.tenant.cmp(&b.tenant));
        for Load { tenant, done, queued, job, target, deadline } in loads {
            let most =
                unused.entry(owner_of(&tenant).to_owned()).or_insert(f64::from(tenant_cores));
            let [done, queued, job] = [done, queued, job].map(|it| it.as_secs_f64());
            let account = self.accounts.entry(tenant.clone()).or_default();
            if account.samples.is_empty() {
                account.samples.push_back(Sample { at: now, done: 0.0, arrived: 0.0 });
            }
            let (load, used) =
                account.rates(Sample { at: now, done, arrived: done + queued }, start);
            if load + used + queued > 0.0 {
                account.active = Some(now);
            }
            let is_active = account.active.is_some_and(|at| now < at + STANDING * start);

            // Asking for less time than a start would rent cores that arrive too late.
            let left = deadline.map_or(Duration::MAX, |left| left.saturating_sub(start));
            let horizon = target.unwrap_or(queue_time).min(left).max(start).as_secs_f64();
            let clearing = queued / horizon;
            let need = clearing.max(load * HEADROOM + clearing * CATCHING_UP);
            let grant = (FIRST_GRANT + GROWTH * used).min(*most);
            // Only the operator's word keeps cores waiting, and never a tenant's own deadline.
            let width = target
                .filter(|_| is_active)
                .map_or(0.0, |target| job / (COMPUTING * target.max(Self::PERIOD).as_secs_f64()));
            let standing = width.min(*most);
            let steady = if target.is_some() { (load * PROMPT_HEADROOM).min(grant) } else { 0.0 };
            let steady = steady.min(*most - standing);
            let wanted_cores = need.min(grant).max(steady + standing);
            *most = (*most - wanted_cores).max(0.0);
            all += need.min(grant);
            (prompt, widest) = (prompt + steady, widest.max(standing));
            self.tenants.push(TenantDemand {
                tenant,
                wanted_cores,
                load_cores: load,
                queued_core_seconds: queued,
                target_ms: target.map(|target| target.as_millis() as u64),
                limited: need > grant || width > standing,
            });
        }
        // Jobs with a target go first, so they share their standing cores with all other work.
        let need = all.max(prompt + widest);
        self.peaks.retain(|&(at, peak)| peak > need && now < at + start);
        self.peaks.push_back((now, need));
    }

    /// The highest need of the last start. A core costs as much to start again as to keep that long.
    pub fn wanted_cores(&self) -> u64 {
        self.peaks.front().map_or(0, |(_, peak)| peak.ceil() as u64)
    }

    /// As last observed.
    pub fn tenants(&self) -> &[TenantDemand] {
        &self.tenants
    }

    /// A new leader knows nothing of earlier load.
    pub fn confidence(&self, now: Duration) -> Confidence {
        match now.saturating_sub(self.began) {
            age if age < GATHERING => Confidence::Gathering,
            age if age < 2 * self.sizing.worker_start => Confidence::Learning,
            _ => Confidence::Settled,
        }
    }
}
