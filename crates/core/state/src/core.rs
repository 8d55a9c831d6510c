//! The leader's decisions: three state machines, and the wiring between them. It has no sockets, no
//! disk and no clock. Calls and the time go in, and [`Action`]s come out.
//!
//! Whoever drives it owes it three things.
//! - Commits are applied in order, and reported by [`Core::applied`]. If one fails, the core is
//!   thrown away, and a new one recovers from the store. Once a mark in the bucket holds the commit
//!   that is [`Core::awaited`], that is reported by [`Core::marked`].
//! - What a call returned is shown to nobody until a commit issued after the call has succeeded,
//!   if need be an empty one. So no answer is stale, or ahead of the disk.
//! - [`Core::actions`] is called after each batch of calls, and at [`Core::next_wake`].

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{Commits, Durable};
use shardproof_capacity::Sizing;
use shardproof_protocol::{
    Address, Hello, Id, Order, Report,
    api::{ApiError, Overview},
};
use shardproof_scheduler::{Presence, Scheduler, Standing, Tuning, Vouched};
use shardproof_writes::{MAX_WRITES, Write};

use crate::{
    archiving::Archiving,
    fleet::{self, Fleet, SessionId},
    instruments::Instruments,
    ledger::{self, Circuits, Ledger, Limits},
    panics::{Handling, Panic},
    proving::{self, Next, Proving, Rules, Task},
    records::{ArchiveBatch, BatchContents, Convict, Due, ProvenRecord, Records, key, put},
    task_error::TaskError,
    time::{MILLISECOND, Time},
    trail::Trail,
};

const TICK: Time = 100 * MILLISECOND;
/// Expected ends are worked out at each tick, or after so long for each live job.
const EXPECTING_PERIOD_FOR_EACH: Time = MILLISECOND / 2;

/// The choices that an operator may change.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// On tenants.
    pub limits: Limits,
    /// Of the scheduler.
    pub tuning: Tuning,
    /// Of proving.
    pub rules: Rules,
    /// Of the fleet that is wanted.
    pub sizing: Sizing,
}

/// What the driver must do.
pub enum Action {
    /// Apply these atomically, after all earlier commits, and only if still the leader.
    Commit {
        /// For [`Core::committed`].
        number: u64,
        /// All or none of them are applied.
        writes: Vec<Write>,
    },
    /// Send this to a worker.
    Order(SessionId, Order),
    /// Run this, and pass the result to [`Proving::finished`].
    Run(Task),
    /// Put these in the archive, and then call [`Core::archived`].
    Archive(ArchiveBatch),
    /// One of this tenant's jobs changed its state.
    Changed(String),
}

/// The folders of the blob store that are in use. An id that is missing here, but had a folder
/// before this was asked for, will never be in use again.
#[derive(Default)]
pub struct GcRoots {
    /// Those that hold a witness or a calculator.
    pub uploads: BTreeSet<Id>,
    /// Those that hold a run's replies.
    pub journals: BTreeSet<Id>,
    /// A record that could not be read may name any other folder that the term began with.
    pub is_doubtful: bool,
}

impl GcRoots {
    /// What the jobs and runs of these records need. An open upload is not acknowledged.
    pub fn of_jobs(records: &Records) -> Self {
        Self {
            uploads: crate::needs::of_records(records).map(|(upload, ..)| upload).collect(),
            journals: records.proving.journals.keys().copied().collect(),
            is_doubtful: records.may_name_blobs,
        }
    }
}

/// All that one leader knows.
pub struct Core {
    ledger: Ledger,
    fleet: Fleet,
    proving: Proving,
    instruments: Option<Arc<dyn Instruments>>,
    /// Each with the commit that a mark must hold by then. Only a new challenge needs one.
    moves: Commits<(u64, Next)>,
    /// Those that lack only their marks.
    challenges: VecDeque<Durable<(u64, Next)>>,
    trail: Trail,
    /// Convicts who are yet to be told. A ban is never shown before a mark holds its verdict.
    dismissals: Commits<Address>,
    /// The convicts of other cells.
    adopted_bans: Vec<Convict>,
    effects: Commits<Action>,
    actions: Vec<Action>,
    now: Time,
    next_tick: Time,
    next_expecting: Time,
    archiving: Archiving,
    unreadable_records: u64,
    unreadable_may_name_blobs: bool,
}

fn put_presence(Presence { worker, since, has_left }: Presence) -> Write {
    put(key::proven(worker), &ProvenRecord { since, has_left })
}

impl Core {
    /// Goes on from what earlier leaders recorded.
    pub fn recover(
        now: Time,
        Policy { limits, tuning, rules, sizing }: Policy,
        seed: [u8; 32],
        records: Records,
        circuits: Circuits,
    ) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let proven = BTreeMap::from_iter(records.proven.iter().map(|(&at, it)| (at, it.since)));
        let left = records.proven.iter().filter(|(_, it)| it.has_left).map(|(&at, _)| at).collect();
        let proofs = proven.values().copied().fold(records.proving.feed.count, u64::max);
        let standing = Standing { proven, left, proofs };
        let mut fleet =
            Fleet::new(now, Scheduler::new(now, tuning, rng.random(), standing), sizing);
        records.proving.verdicts.convicts.iter().for_each(|&convict| fleet.ban(convict));
        records.banned.iter().for_each(|&convict| fleet.ban(convict));
        let mut core = Self {
            ledger: Ledger::recover(now, limits, rng.random(), records.ledger, circuits),
            fleet,
            instruments: rules.instruments.clone(),
            trail: Trail::new(rules.mark_lag),
            proving: Proving::recover(now, rules, rng.random(), records.proving),
            moves: Commits::default(),
            challenges: VecDeque::new(),
            dismissals: Commits::default(),
            adopted_bans: records.banned,
            effects: Commits::default(),
            actions: Vec::new(),
            now,
            next_tick: now,
            next_expecting: now,
            archiving: Archiving::default(),
            unreadable_records: records.unreadable,
            unreadable_may_name_blobs: records.may_name_blobs,
        };
        for run in core.ledger.live_runs() {
            let _handling = Handling(run);
            match core.proving.has_struck_out(run) {
                true => core
                    .ledger
                    .fail(run, TaskError::Bug("leader after leader panicked".into()).failure()),
                false => core.ledger.hand_over(run),
            }
        }
        core.route();
        core
    }

    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Time) -> &mut Self {
        self.now = self.now.max(now);
        self.ledger.at(self.now);
        self.fleet.at(self.now);
        self.proving.at(self.now);
        self
    }

    /// The next call reached this leader at that time, and has waited for the core since.
    pub fn heard_at(&mut self, time: Time) {
        self.fleet.scheduler.heard_at(time);
    }

    /// See [`Scheduler::note_leader`]. While the leader is the limit, it returns
    /// [`Ledger::first_held_batches`].
    pub fn note_load(&mut self, is_full: bool) -> BTreeMap<String, u64> {
        self.fleet.scheduler.note_leader(is_full);
        match self.fleet.scheduler.has_window() {
            true => self.ledger.first_held_batches(),
            false => BTreeMap::new(),
        }
    }

    /// Calls the ledger, and carries out all that follows from that.
    pub fn ledger<T>(&mut self, call: impl FnOnce(&mut Ledger) -> T) -> T {
        self.ledger.set_short_of_workers(self.fleet.scheduler.is_short_of_workers());
        let answer = call(&mut self.ledger);
        self.route();
        answer
    }

    /// Calls the fleet, likewise.
    pub fn fleet<T>(&mut self, call: impl FnOnce(&mut Fleet) -> T) -> T {
        let answer = call(&mut self.fleet);
        self.route();
        answer
    }

    /// Calls proving, likewise.
    pub fn proving<T>(&mut self, call: impl FnOnce(&mut Proving) -> T) -> T {
        let answer = call(&mut self.proving);
        self.route();
        answer
    }

    /// Starts a worker's session, in place of any that it has.
    pub fn join(&mut self, address: Address, hello: Hello) -> Result<SessionId, ApiError> {
        let session = self.fleet.join(address, hello, |run| self.ledger.wants(run));
        self.route();
        session
    }

    /// Takes what a worker says. That of a session which is over is ignored.
    pub fn report(&mut self, session: SessionId, report: Report) {
        self.fleet.report(session, report, &mut self.proving);
        self.route();
    }

    /// These workers have moved to other cells, so neither this leader nor the next waits for them.
    pub fn forget_workers(&mut self, mut workers: Vec<Address>) {
        workers.retain(|&worker| self.fleet.scheduler.forget(worker));
        self.record_standing(Vouched { added: Vec::new(), forgotten: workers });
    }

    /// Bans another cell's convicts. They go on record here, since that cell may be away in a later term.
    pub fn adopt_bans(&mut self, mut convicts: Vec<Convict>) {
        convicts.retain(|&convict| self.fleet.ban_from_elsewhere(convict));
        self.commit_apart(convicts.iter().map(|it| put(key::banned(it.worker()), &())).collect());
        self.adopted_bans.extend(convicts);
        self.route();
    }

    /// This cell's convicts, and those that it has adopted.
    pub fn convicts(&self) -> Vec<Convict> {
        [&self.proving.verdict_feed().convicts[..], &self.adopted_bans].concat()
    }

    /// These have been proven in other cells, each for so many proofs. Those that are here are so now.
    pub fn adopt_workers(&mut self, workers: Vec<(Address, u64)>) {
        let vouch = |(worker, age)| Some((worker, self.fleet.scheduler.vouch(worker, age)?));
        let added = workers.into_iter().filter_map(vouch).collect();
        self.record_standing(Vouched { added, forgotten: Vec::new() });
    }

    /// Does whatever is due, and hands over all that is to be done.
    pub fn actions(&mut self) -> Vec<Action> {
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            self.trail.tick(self.now);
            self.ledger(Ledger::tick);
            self.proving.review_lost_slices(|tenant, batch| self.ledger.gets_no_run(tenant, batch));
            self.ledger.pause(self.proving.pauses());
            self.proving.review_key_recalls(|key| self.fleet.scheduler.holders_of(key));
            self.proving(Proving::tick);
            self.archive();
            self.fleet.follow_demand(&self.ledger);
            let changes = self.fleet.scheduler.note_presence();
            self.commit_apart(changes.into_iter().map(put_presence).collect());
            let held = self.proving.hold_back(self.ledger.limits().recent_batches);
            self.ledger.hold_back(held);
            if self.now >= self.next_expecting {
                let ends = self.fleet.scheduler.expected_ends();
                self.next_expecting = self.now + ends.len() as Time * EXPECTING_PERIOD_FOR_EACH;
                self.ledger.set_expected_ends(ends.into_iter().collect());
            }
        }
        while let news = self.proving.take_news()
            && (!news.is_empty() || self.now >= self.fleet.scheduler.next_plan())
        {
            self.fleet.plan(&news, &self.proving);
            self.route();
        }
        self.instruments.iter().for_each(|it| it.observe(self.now, &self.fleet.scheduler));
        take(&mut self.actions)
    }

    /// When [`Self::actions`] is next due, if no call comes first.
    pub fn next_wake(&self) -> Time {
        self.fleet.scheduler.next_plan().min(self.next_tick)
    }

    /// All commits up to this one are in the metadata store, and a mark in the bucket holds them.
    pub fn committed(&mut self, number: u64) {
        self.applied(number);
        self.marked(number);
    }

    /// The first half of [`Self::committed`].
    pub fn applied(&mut self, number: u64) {
        self.moves.confirm(number);
        self.effects.confirm(number);
        self.route();
    }

    /// The second half.
    pub fn marked(&mut self, number: u64) {
        self.trail.confirm(number);
        self.dismissals.confirm(number);
        self.route();
    }

    /// The latest commit for which a mark is wanted.
    pub fn awaited(&self) -> u64 {
        self.trail.asked()
    }

    /// Final records move to the blob store, so that the metadata store does not grow with time.
    /// A deposed leader may still write them there, as they never change.
    fn archive(&mut self) {
        let recent = self.ledger.limits().recent_batches;
        let due = || {
            let verdicts = self.proving.verdicts_to_archive();
            let verdicts =
                verdicts.map(|it| Due { records: it.records.len(), contents: it.contents });
            self.ledger.due_shelves().chain(verdicts).chain(self.proving.due_receipts(recent))
        };
        let in_turn = self.archiving.next_in_turn(due());
        for Due { contents, .. } in in_turn.into_iter().chain(self.archiving.out_of_turn(due())) {
            let records = match &contents {
                BatchContents::Circuits { tenant, ids } => self.ledger.circuit_records(tenant, ids),
                BatchContents::Generations { tenant, last } => {
                    self.ledger.generation_records(tenant, *last)
                }
                BatchContents::Batches { tenant, end, .. } => {
                    self.ledger.batch_records(tenant, *end)
                }
                BatchContents::Withdrawn { tenant, places, .. } => {
                    self.ledger.withdrawn_records(tenant, places)
                }
                BatchContents::Receipts { end } => self.proving.receipt_records(*end),
                BatchContents::Verdicts { .. } => {
                    self.proving.verdicts_to_archive().expect("it is due").records
                }
            };
            self.effects.once_durable(Action::Archive(ArchiveBatch { contents, records }));
        }
        self.route();
    }

    /// After an error they are archived again, unless it was a panic, which would only come again.
    pub fn archived(&mut self, contents: BatchContents, outcome: anyhow::Result<()>) {
        self.archiving.ended(&contents, outcome.is_ok());
        match (contents, outcome) {
            (BatchContents::Circuits { tenant, ids }, Ok(())) => {
                self.ledger(|l| l.circuits_archived(&tenant, &ids));
                // Each term begins with these, and even a short one should get further.
                self.archive();
            }
            (BatchContents::Generations { tenant, last }, Ok(())) => {
                self.ledger(|l| l.generations_archived(&tenant, last));
            }
            // After a rewind these numbers may be those of other jobs.
            (BatchContents::Batches { tenant, lineage, end }, Ok(())) => {
                if lineage.current() == self.ledger.lineage(&tenant).current() {
                    self.ledger(|l| l.archived(&tenant, end));
                }
            }
            (BatchContents::Withdrawn { tenant, places, .. }, Ok(())) => {
                self.ledger(|l| l.withdrawn_archived(&tenant, &places));
            }
            (BatchContents::Receipts { end }, Ok(())) => {
                self.proving(|proving| proving.archived(end))
            }
            (BatchContents::Verdicts { page }, Ok(())) => {
                self.proving(|it| it.verdicts_archived(page))
            }
            (contents, Err(error)) if error.is::<Panic>() => {
                tracing::error!("{contents:?} stay out of the archive for this term: {error:#}");
                self.archiving.give_up(contents);
            }
            (_, Err(error)) => tracing::warn!("cannot archive: {error:#}"),
        }
    }

    /// What the collector must spare.
    pub fn keep(&self) -> GcRoots {
        GcRoots {
            uploads: self.proving.uploads_in_use().chain(self.ledger.uploads_in_use()).collect(),
            journals: self.proving.journals(),
            is_doubtful: self.unreadable_may_name_blobs,
        }
    }

    /// The counts that an operator is shown.
    pub fn overview(&self) -> Overview {
        let mut overview =
            Overview { unreadable_records: self.unreadable_records, ..self.ledger.overview() };
        self.fleet.count(&mut overview);
        self.proving.count(&mut overview);
        overview
    }

    /// Passes events on until none is left.
    fn route(&mut self) {
        loop {
            self.fleet.obey(&mut self.proving);
            if let Some(event) = self.ledger.next_event() {
                self.ledger_said(event);
            } else if let Some(event) = self.proving.next_event() {
                self.proving_said(event);
            } else if let Some(event) = self.fleet.next_event() {
                self.fleet_said(event);
            } else if let Some(next) = self.next_move() {
                self.proving.proceed(next);
            } else if let Some(convict) = self.dismissals.next_durable() {
                self.fleet.dismiss(*convict, "convicted of a lie, and banned");
            } else if let Some(action) = self.effects.next_durable() {
                self.actions.push(action.into_inner());
            } else {
                return;
            }
        }
    }

    fn next_move(&mut self) -> Option<Durable<Next>> {
        let next = loop {
            match self.moves.next_durable() {
                Some(next) if !self.trail.is_marked(next.0) => self.challenges.push_back(next),
                Some(next) => break next,
                None => break self.challenges.pop_front_if(|it| self.trail.is_marked(it.0))?,
            }
        };
        next.narrow(|(_, next)| Ok::<_, ()>(next)).ok()
    }

    fn ledger_said(&mut self, event: ledger::Event) {
        use ledger::Event::*;
        match event {
            Commit { mut writes, ends, starts } => {
                writes.extend(ends.into_iter().flat_map(|run| self.proving.end(run)));
                writes.extend(starts.map(|(spec, manifest)| self.proving.start(spec, manifest)));
                self.commit(writes);
            }
            Recovered(spec, manifest) => self.proving.take_over(spec, manifest),
            AwaitsKey(run) => self.proving.recall_progress(run),
            PaidApart(upload) => self.proving.pay_apart(upload),
            Opened(spec, public) => self.proving.start_early(spec, public),
            SliceStored { upload, number, slice } => self.proving.add_slice(upload, number, slice),
            Abandoned(upload) => self.proving.stop_early(upload),
            Registered { cut, key } => {
                self.proving.keys_stored(cut);
                self.fleet.scheduler.expect(&proving::chunk_keys(cut, &key))
            }
            Changed(tenant) => self.actions.push(Action::Changed(tenant)),
        }
    }

    fn proving_said(&mut self, event: proving::Event) {
        use proving::Event::*;
        match event {
            Commit(writes) => self.commit(writes),
            OnceDurable(next) if next.is_challenge() => {
                let needed = self.trail.need(self.now, self.proving.may_be_ahead(&next));
                self.moves.once_durable((needed, next))
            }
            OnceDurable(next) => self.moves.once_durable((0, next)),
            Run(task) => self.actions.push(Action::Run(task)),
            Progress(run, effort) => self.ledger.progress(run, effort),
            Proved(run, proved, signers) => {
                self.ledger.prove(run, &proved);
                let vouched = self.fleet.scheduler.vouch_for(signers);
                self.record_standing(vouched);
            }
            Failed(run, failure) => self.ledger.fail(run, failure),
            Stuck(run) => self.ledger.rerun(run),
            Lied { run, worker, request } => self.fleet.timelines.mark_lie(run, worker, request),
            Recall(worker, recall) => self.fleet.order(worker, Order::Recall(recall)),
            Recollect(worker, run) => self.fleet.recollect(worker, run, &self.proving),
            Release(worker, run) => self.fleet.release(worker, run),
            Convicted(verdict) => {
                self.fleet.ban((&verdict).into());
                // A verdict is what allows a second challenge, so it must outlast the metadata store.
                self.trail.catch_up();
                self.dismissals.once_durable(verdict.worker());
            }
        }
    }

    fn fleet_said(&mut self, event: fleet::Event) {
        use fleet::Event::*;
        match event {
            Order(session, order) => self.actions.push(Action::Order(session, order)),
            LaterOrder(session, order) => self.effects.once_durable(Action::Order(session, order)),
            Admitted(run) => self.ledger.admitted(run),
            Joined(worker) => self.proving.joined(worker),
            Left(worker) => self.proving.left(worker),
            Outlasts(worker, run) => {
                if !self.proving.withholds_release(worker, run) {
                    self.fleet.order(worker, shardproof_protocol::Order::Release { run });
                }
            }
        }
    }

    fn record_standing(&mut self, Vouched { added, forgotten }: Vouched) {
        let added =
            added.into_iter().map(|(worker, since)| Presence { worker, since, has_left: false });
        let forgotten = forgotten.into_iter().map(key::proven).map(Write::Delete);
        self.commit_apart(added.map(put_presence).chain(forgotten).collect());
    }

    /// For writes that need not be committed together.
    fn commit_apart(&mut self, writes: Vec<Write>) {
        writes.chunks(MAX_WRITES).for_each(|some| self.commit(some.to_vec()));
    }

    /// Queues these writes behind all earlier ones.
    pub fn commit(&mut self, writes: Vec<Write>) {
        self.effects.issue();
        self.dismissals.issue();
        let number = self.moves.issue();
        self.trail.issue(number, self.now);
        self.actions.push(Action::Commit { number, writes });
    }
}
