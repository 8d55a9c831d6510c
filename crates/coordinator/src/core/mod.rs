//! The leader's decisions. It has no sockets, no disk and no clock: calls and the time go in, and
//! [`Action`]s come out.
//!
//! Whoever drives it owes it three things.
//! - Commits are applied in order, and reported by [`Core::committed`]. If one fails, the core is
//!   thrown away, and a new one recovers from the store.
//! - What a call returned is shown to nobody until a commit issued after the call has succeeded,
//!   if need be an empty one. So no answer is stale, or ahead of the disk.
//! - [`Core::actions`] is called after each batch of calls, and at [`Core::next_wake`].

mod barrier;
mod blame;
mod dispatch;
mod fleet;
mod forecast;
mod housekeeping;
mod ledger;
mod placement;
mod policy;
mod queue;
mod quota;
mod receipts;
mod replies;
mod rerun;
mod run;
mod submission;
mod timing;
mod views;
mod warming;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use shardproof_circuit::Digest;
use shardproof_protocol::{
    Address, Id, Order,
    api::{Overview, VerdictSummary},
};
use shardproof_prover::CutKey;
use shardproof_store::Write;

use self::{
    blame::Hearings, fleet::Fleet, ledger::Tenant, queue::Queue, receipts::Feed, run::Run,
    submission::Upload, timing::Costs, views::Timelines, warming::Circuit,
};
pub use self::{
    fleet::SessionId,
    housekeeping::Keep,
    policy::{Policy, Rounds},
    submission::{Opened, Prior, Submission, UploadInfo},
    views::{Lookup, status_of},
};
use crate::{
    records::{Journal, Records, Stored},
    tasks::{Archive, Outcome, Repair, Stand, Task},
};

/// Microseconds since the Unix epoch, or a span of them. It never goes back within one core.
pub type Time = u64;

pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000_000;

/// How often late requests are looked for, while there are any requests.
const PLANNING_PERIOD: Time = 8 * MILLISECOND;
/// For each worker and request, since each costs every plan a little. It is many times that cost.
const REST_AFTER_PLANNING: Time = 20;
const HOUSEKEEPING_PERIOD: Time = 100 * MILLISECOND;
const TASK_RETRY_DELAY: Time = 250 * MILLISECOND;

pub enum Action {
    /// Apply these atomically, after all earlier commits, and only if still the leader.
    Commit {
        number: u64,
        writes: Vec<Write>,
    },
    Order(SessionId, Order),
    /// Run this, and pass the result to [`Core::finished`] or [`Core::stalled`].
    Run(Task),
    /// One of this tenant's jobs changed its state.
    Changed(String),
}

/// What must wait for a commit.
enum Effect {
    /// The try is on record, so it may have a journal.
    TakeUp(Id),
    /// The only way in which new challenges reach a run.
    Advance {
        run: Id,
        stand: Stand,
    },
    /// The verdicts that allow this rewind are on record.
    Repair {
        run: Id,
        repair: Repair,
    },
    Dismiss(Address),
    /// Until the end of a try is on record, a new leader may ask for its last replies again.
    Release {
        session: SessionId,
        run: Id,
    },
    /// The try is on record as over, so its receipt can be drawn up.
    Account(Id),
    Archive(Archive),
}

pub struct Core {
    policy: Policy,
    now: Time,
    rng: ChaCha12Rng,

    tenants: BTreeMap<String, Tenant>,
    circuits: BTreeMap<Digest, Circuit>,
    uploads: BTreeMap<Id, Upload>,
    journals: BTreeMap<Id, Journal>,
    runs: BTreeMap<Id, Run>,
    verdicts: Vec<VerdictSummary>,
    verdict_count: u64,
    receipts: BTreeMap<u64, Stored>,
    feed: Feed,
    hearings: BTreeMap<Id, Hearings>,
    proven: BTreeSet<Address>,

    fleet: Fleet,
    costs: Costs,
    timelines: Timelines,
    counts: Overview,
    queue: Queue,
    archiving: bool,

    actions: Vec<Action>,
    commits: u64,
    durable: u64,
    effects: VecDeque<(u64, Effect)>,
    stalled: VecDeque<(Time, Task)>,
    next_plan: Time,
    /// No plan is made before this, except for a barrier that has just opened.
    rested: Time,
    next_warming: Time,
    next_housekeeping: Time,
    next_noting: Time,
}

impl Core {
    /// Takes over from `records`. `keys` holds, for each circuit, its key's digest and its key.
    pub fn recover(
        now: Time,
        policy: Policy,
        seed: [u8; 32],
        records: Records,
        keys: BTreeMap<Digest, (Digest, Arc<CutKey>)>,
    ) -> Self {
        let tenants = records.tenants.into_iter().map(|(name, t)| (name, Tenant::recover(now, t)));
        let uploads = records.uploads.into_iter().map(|(id, u)| (id, Upload::new(now, u)));
        let banned = records.verdicts.iter().map(|verdict| verdict.worker).collect();
        let mut core = Self {
            policy,
            now,
            rng: ChaCha12Rng::from_seed(seed),
            tenants: tenants.collect(),
            circuits: keys.into_iter().map(|(id, (at, key))| (id, Circuit::new(at, key))).collect(),
            uploads: uploads.collect(),
            journals: records.journals,
            runs: BTreeMap::new(),
            verdicts: records.verdicts,
            verdict_count: records.verdict_count,
            receipts: records.receipts,
            feed: Feed::new(records.history, records.feed),
            hearings: BTreeMap::new(),
            proven: records.proven,
            fleet: Fleet::new(banned),
            costs: Costs::default(),
            timelines: Timelines::default(),
            queue: Queue::default(),
            counts: Overview { unreadable_records: records.unreadable, ..Overview::default() },
            archiving: false,
            actions: Vec::new(),
            commits: 0,
            durable: 0,
            effects: VecDeque::new(),
            stalled: VecDeque::new(),
            next_plan: now,
            rested: now,
            next_warming: now,
            next_housekeeping: now,
            next_noting: now + housekeeping::NOTING_PERIOD,
        };
        let ended = |(&run, journal): (&Id, &Journal)| (run, journal.record.proved.is_some());
        for (run, ended) in core.journals.iter().map(ended).collect::<Vec<_>>() {
            core.apply(if ended { Effect::Account(run) } else { Effect::TakeUp(run) });
        }
        core.rerun_unjournaled();
        core
    }

    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Time) -> &mut Self {
        self.now = self.now.max(now);
        self
    }

    /// Does whatever is due, and hands over all that is to be done.
    pub fn actions(&mut self) -> Vec<Action> {
        if self.now >= self.next_housekeeping {
            self.next_housekeeping = self.now + HOUSEKEEPING_PERIOD;
            self.keep_house();
            self.plan_soon();
        }
        if self.now >= self.next_plan {
            self.admit();
            let requests = self.forecast();
            self.dispatch();
            let size = (self.fleet.workers.len() + requests) as Time;
            self.rested = self.now + MILLISECOND + size * REST_AFTER_PLANNING;
            let busy = self.runs.values().any(Run::is_asking);
            self.next_plan = if busy { self.rested + PLANNING_PERIOD } else { Time::MAX };
        }
        std::mem::take(&mut self.actions)
    }

    pub fn next_wake(&self) -> Time {
        self.next_plan.min(self.next_housekeeping)
    }

    /// All commits up to this one are durable.
    pub fn committed(&mut self, number: u64) {
        self.durable = number;
        while let Some((_, effect)) = self.effects.pop_front_if(|(after, _)| *after <= number) {
            self.apply(effect);
        }
    }

    pub fn finished(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Resumed(resumed) => self.resumed(resumed),
            Outcome::JournalLost(run) => self.journal_lost(run),
            Outcome::Combined(combined) => self.combined(combined),
            Outcome::Blamed(blamed) => {
                let run = blamed.run;
                self.blamed(blamed);
                self.heard(run);
            }
            Outcome::Ruled(ruling) => {
                let run = ruling.request.job.run;
                self.ruled(ruling);
                self.heard(run);
            }
            Outcome::Accounted { run, receipt, digest } => self.accounted(run, receipt, digest),
            Outcome::Archived(shelf) => self.archived(shelf),
            Outcome::Failed { run, was_hearing, failure } => {
                self.fail_run(run, failure);
                if was_hearing {
                    self.heard(run);
                }
            }
        }
    }

    /// A task could not reach the blob store. It is tried again for as long as it matters.
    pub fn stalled(&mut self, task: Task) {
        if let Some(run) = task.may_convict_in() {
            self.heard(run);
        }
        if let Task::Account(_) = task {
            self.draw_up_next();
        }
        self.stalled.push_back((self.now + TASK_RETRY_DELAY, task));
    }

    fn replan(&mut self) {
        self.next_plan = self.now;
    }

    /// For changes that come by the hundred, such as slices and workers arriving.
    fn plan_soon(&mut self) {
        self.next_plan = self.next_plan.min(self.rested);
    }

    fn fresh_id(&mut self) -> Id {
        Id(self.rng.random())
    }

    fn spawn(&mut self, task: Task) {
        if let Some(run) = task.may_convict_in() {
            self.hearings.entry(run).or_default().open += 1;
        }
        self.actions.push(Action::Run(task));
    }

    fn commit(&mut self, writes: Vec<Write>) {
        self.commits += 1;
        self.actions.push(Action::Commit { number: self.commits, writes });
    }

    /// Holds `effect` back until every commit issued so far is durable.
    fn once_durable(&mut self, effect: Effect) {
        if self.durable == self.commits {
            self.apply(effect);
        } else {
            self.effects.push_back((self.commits, effect));
        }
    }

    fn apply(&mut self, effect: Effect) {
        match effect {
            Effect::TakeUp(run) => self.take_up(run),
            Effect::Advance { run, stand } => self.advance(run, stand),
            Effect::Repair { run, repair } => self.repair(run, repair),
            Effect::Dismiss(worker) => self.dismiss(worker, "convicted of a lie, and banned"),
            Effect::Release { session, run } => {
                self.actions.push(Action::Order(session, Order::Release { run }))
            }
            Effect::Account(run) => self.account(run),
            Effect::Archive(archive) => self.spawn(Task::Archive(archive)),
        }
    }
}
