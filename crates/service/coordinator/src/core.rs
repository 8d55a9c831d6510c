//! The leader's decisions: three state machines, and the wiring between them. It has no sockets, no
//! disk and no clock. Calls and the time go in, and [`Action`]s come out.
//!
//! Whoever drives it owes it three things.
//! - Commits are applied in order, and reported by [`Core::committed`]. If one fails, the core is
//!   thrown away, and a new one recovers from the store.
//! - What a call returned is shown to nobody until a commit issued after the call has succeeded,
//!   if need be an empty one. So no answer is stale, or ahead of the disk.
//! - [`Core::actions`] is called after each batch of calls, and at [`Core::next_wake`].

use std::{collections::BTreeSet, mem::take};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use shardproof_protocol::{
    Address, Hello, Id, Order,
    api::{ApiError, Overview},
};
use shardproof_store::Write;

use crate::{
    commits::Commits,
    ledger::{self, Circuits, Ledger, Limits},
    panics::{Handling, Panic},
    proving::{self, Next, Proving, Rules, Task},
    records::{Records, Shelf, Shelved},
    scheduler::{self, Scheduler, SessionId, Tuning},
    setback,
    time::{MILLISECOND, Time},
};

const TICK: Time = 100 * MILLISECOND;

/// The choices that an operator may change.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    pub limits: Limits,
    pub tuning: Tuning,
    pub rules: Rules,
}

pub enum Action {
    /// Apply these atomically, after all earlier commits, and only if still the leader.
    Commit {
        number: u64,
        writes: Vec<Write>,
    },
    Order(SessionId, Order),
    /// Run this, and pass the result to [`Proving::finished`].
    Run(Task),
    /// Put these in the archive, and then call [`Core::archived`].
    Archive(Shelf),
    /// One of this tenant's jobs changed its state.
    Changed(String),
}

/// The folders of the blob store that are in use. An id that is missing here, but had a folder
/// before this was asked for, will never be in use again.
pub struct Keep {
    pub uploads: BTreeSet<Id>,
    pub journals: BTreeSet<Id>,
    /// A record that could not be read may name any other folder that the term began with.
    pub is_doubtful: bool,
}

/// What waits for a commit, apart from the next moves of runs.
enum Effect {
    Act(Action),
    Dismiss(Address),
}

pub struct Core {
    ledger: Ledger,
    scheduler: Scheduler,
    proving: Proving,
    moves: Commits<Next>,
    effects: Commits<Effect>,
    actions: Vec<Action>,
    now: Time,
    next_tick: Time,
    archiving: bool,
    unarchivable: Vec<Shelved>,
    unreadable_records: u64,
    unreadable_may_name_blobs: bool,
}

impl Core {
    pub fn recover(
        now: Time,
        Policy { limits, tuning, rules }: Policy,
        seed: [u8; 32],
        records: Records,
        circuits: Circuits,
    ) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let mut scheduler = Scheduler::new(now, tuning, rng.random(), records.proven);
        records.proving.convicts.iter().for_each(|&convict| scheduler.ban(convict));
        let mut core = Self {
            ledger: Ledger::recover(now, limits, rng.random(), records.ledger, circuits),
            scheduler,
            proving: Proving::recover(now, rules, rng.random(), records.proving),
            moves: Commits::default(),
            effects: Commits::default(),
            actions: Vec::new(),
            now,
            next_tick: now,
            archiving: false,
            unarchivable: Vec::new(),
            unreadable_records: records.unreadable,
            unreadable_may_name_blobs: records.may_name_blobs,
        };
        for run in core.ledger.live_runs() {
            let _handling = Handling(run);
            match core.proving.has_struck_out(run) {
                true => core.ledger.fail(run, setback::internal("leader after leader panicked")),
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
        self.scheduler.at(self.now);
        self.proving.at(self.now);
        self
    }

    /// Calls the ledger, and carries out all that follows from that.
    pub fn ledger<T>(&mut self, call: impl FnOnce(&mut Ledger) -> T) -> T {
        self.ledger.set_short_of_workers(self.scheduler.is_short_of_workers());
        let answer = call(&mut self.ledger);
        self.route();
        answer
    }

    pub fn scheduler<T>(&mut self, call: impl FnOnce(&mut Scheduler) -> T) -> T {
        let answer = call(&mut self.scheduler);
        self.route();
        answer
    }

    pub fn proving<T>(&mut self, call: impl FnOnce(&mut Proving) -> T) -> T {
        let answer = call(&mut self.proving);
        self.route();
        answer
    }

    pub fn join(&mut self, address: Address, hello: Hello) -> Result<SessionId, ApiError> {
        let session = self.scheduler.join(address, hello, |run| self.ledger.wants(run));
        self.route();
        session
    }

    /// Does whatever is due, and hands over all that is to be done.
    pub fn actions(&mut self) -> Vec<Action> {
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            self.ledger(Ledger::tick);
            self.proving(Proving::tick);
            self.scheduler(Scheduler::tick);
            self.archive();
        }
        self.scheduler(Scheduler::plan);
        take(&mut self.actions)
    }

    pub fn next_wake(&self) -> Time {
        self.scheduler.next_plan().min(self.next_tick)
    }

    /// All commits up to this one are durable.
    pub fn committed(&mut self, number: u64) {
        self.moves.confirm(number);
        self.effects.confirm(number);
        self.route();
    }

    /// Final records move to the blob store, so that the metadata store does not grow with time.
    /// A deposed leader may still write them there, as they never change.
    fn archive(&mut self) {
        let recent = self.ledger.limits().recent_batches;
        let batches = || self.ledger.shelves().find(|shelf| self.may_archive(shelf));
        let receipts = || self.proving.shelf(recent).filter(|shelf| self.may_archive(shelf));
        if !self.archiving
            && let Some(shelf) = batches().or_else(receipts)
        {
            self.archiving = true;
            self.effects.once_durable(Effect::Act(Action::Archive(shelf)));
        }
    }

    fn may_archive(&self, shelf: &Shelf) -> bool {
        !self.unarchivable.contains(&shelf.shelved)
    }

    /// After an error they are archived again, unless it was a panic, which would only come again.
    pub fn archived(&mut self, shelved: Shelved, outcome: anyhow::Result<()>) {
        self.archiving = false;
        match (shelved, outcome) {
            (Shelved::Batches { tenant, end }, Ok(())) => self.ledger(|l| l.archived(&tenant, end)),
            (Shelved::Receipts { end }, Ok(())) => self.proving(|proving| proving.archived(end)),
            (shelved, Err(error)) if error.is::<Panic>() => {
                tracing::error!("{shelved:?} stay out of the archive for this term: {error:#}");
                self.unarchivable.push(shelved);
            }
            (_, Err(error)) => tracing::warn!("cannot archive: {error:#}"),
        }
    }

    pub fn keep(&self) -> Keep {
        Keep {
            uploads: self.proving.uploads_in_use().chain(self.ledger.uploads_in_use()).collect(),
            journals: self.proving.journals(),
            is_doubtful: self.unreadable_may_name_blobs,
        }
    }

    pub fn overview(&self) -> Overview {
        let mut overview =
            Overview { unreadable_records: self.unreadable_records, ..self.ledger.overview() };
        self.scheduler.count(&mut overview);
        self.proving.count(&mut overview);
        overview
    }

    /// Passes events on until none is left.
    fn route(&mut self) {
        loop {
            if let Some(event) = self.ledger.next_event() {
                self.ledger_said(event);
            } else if let Some(event) = self.proving.next_event() {
                self.proving_said(event);
            } else if let Some(event) = self.scheduler.next_event() {
                self.scheduler_said(event);
            } else if let Some(next) = self.moves.next_durable() {
                self.proving.proceed(next);
            } else {
                match self.effects.next_durable().map(|effect| effect.into_inner()) {
                    Some(Effect::Act(action)) => self.actions.push(action),
                    Some(Effect::Dismiss(worker)) => {
                        self.scheduler.dismiss(worker, "convicted of a lie, and banned")
                    }
                    None => return,
                }
            }
        }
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
            Opened(spec, public) => self.proving.start_early(spec, public),
            SliceStored { upload, number, slice } => self.proving.add_slice(upload, number, slice),
            Abandoned(upload) => self.proving.release(upload),
            Registered { cut, key } => self.scheduler.expect(&proving::chunk_keys(cut, &key)),
            Changed(tenant) => self.actions.push(Action::Changed(tenant)),
        }
    }

    fn proving_said(&mut self, event: proving::Event) {
        use proving::Event::*;
        let scheduler = &mut self.scheduler;
        match event {
            Commit(writes) => self.commit(writes),
            OnceDurable(next) => self.moves.once_durable(next),
            Run(task) => self.actions.push(Action::Run(task)),
            Progress(run, effort) => self.ledger.progress(run, effort),
            Proved(run, proved) => self.ledger.prove(run, &proved),
            Failed(run, failure) => self.ledger.fail(run, failure),
            JournalLost(run) => self.ledger.rerun(run),
            Begun { workload, acknowledged } => scheduler.add_run(workload, acknowledged),
            Expected(workers) => scheduler.await_workers(workers),
            Acknowledged(run) => scheduler.acknowledge(run),
            Opened(run, opening) => scheduler.open_barrier(run, opening),
            Ask { run, chunk, request } => scheduler.ask(run, chunk, request),
            Filled { run, chunk, reply } => scheduler.fill(run, chunk, reply),
            Withdrawn { run, chunk } => scheduler.withdraw(run, chunk),
            Closed(run) => scheduler.close_barrier(run),
            Released(run) => scheduler.remove_run(run),
            Suspected(worker, is_suspect) => scheduler.suspect(worker, is_suspect),
            Lied { run, worker, request } => scheduler.lied(run, worker, request),
            Vouched(workers) => scheduler.vouch_for(workers),
            Convicted(verdict) => {
                scheduler.ban(&verdict);
                self.effects.once_durable(Effect::Dismiss(verdict.worker()));
            }
        }
    }

    fn scheduler_said(&mut self, event: scheduler::Event) {
        use scheduler::Event::*;
        match event {
            Commit(writes) => self.commit(writes),
            Order(session, order) => self.actions.push(Action::Order(session, order)),
            LaterOrder(session, order) => {
                self.effects.once_durable(Effect::Act(Action::Order(session, order)))
            }
            Admitted(run) => self.ledger.admitted(run),
            Gathered(gathered) => self.proving.gathered(gathered),
            Spare(reply) => self.proving.compare(reply),
        }
    }

    fn commit(&mut self, writes: Vec<Write>) {
        self.effects.issue();
        self.actions.push(Action::Commit { number: self.moves.issue(), writes });
    }
}
