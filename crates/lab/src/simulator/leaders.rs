//! Terms of leadership, and the metadata store that fences them. A deposed term runs on, and is
//! called by tenants and workers, until one of its commits fails.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IteratorRandom;
use shardproof_coordinator::core::{Action, Core, Keep, MILLISECOND, SECOND, SessionId, Time};
use shardproof_coordinator::tasks::Task;
use shardproof_coordinator::{keys, recover};
use shardproof_protocol::{Order, Report};
use shardproof_store::{MAX_COMMIT_BYTES, MAX_WRITES, Write};

use super::World;
use super::tenants::Response;

/// Each coordinator's clock is off by up to this much.
const SKEW: Time = 86_400 * SECOND;

pub type Epoch = u64;

pub enum Event {
    Elect,
    Thaw(Epoch),
    /// A commit reaches the store. Its sender may be dead by now.
    Arrive(Epoch, Vec<Write>),
    Delete(Vec<String>),
    To(Epoch, Message),
}

pub enum Message {
    Wake,
    Committed(bool),
    Run(Box<Task>),
    Report(SessionId, Report),
    Leave(SessionId),
    List,
    Sweep(Vec<String>),
}

/// What waits for a commit.
pub enum Pending {
    Commit(u64, Vec<Write>),
    Tenant(Box<Response>),
    Sweep(Vec<String>, Keep),
}

pub struct Term {
    pub core: Core,
    pub sessions: BTreeMap<SessionId, usize>,
    clock: Time,
    waiting: VecDeque<Pending>,
    in_flight: Vec<Pending>,
    wake: Time,
    frozen: bool,
    /// What came while it was frozen.
    backlog: Vec<Message>,
    cut_until: Time,
}

#[derive(Default)]
pub struct Leaders {
    pub terms: BTreeMap<Epoch, Term>,
    pub epoch: Epoch,
    pub store: BTreeMap<String, Vec<u8>>,
    electing: bool,
}

impl World<'_> {
    pub(super) fn tell(&mut self, epoch: Epoch, at: Time, message: Message) {
        self.at(at, super::Event::Leader(Event::To(epoch, message)));
    }

    /// The term's core, unless it is dead or frozen. [`Self::flush`] must follow its use.
    pub(super) fn core(&mut self, epoch: Epoch) -> Option<&mut Core> {
        let term = self.leaders.terms.get_mut(&epoch).filter(|term| !term.frozen)?;
        Some(term.core.at(term.clock + self.now))
    }

    pub(super) fn any_term(&mut self) -> Option<Epoch> {
        self.leaders.terms.keys().copied().choose(&mut self.rng)
    }

    pub(super) fn leader_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Elect => self.elect(),
            Event::Thaw(epoch) => {
                let Some(term) = self.leaders.terms.get_mut(&epoch) else { return Ok(()) };
                term.frozen = false;
                let backlog = std::mem::take(&mut term.backlog);
                backlog.into_iter().try_for_each(|message| self.receive(epoch, message))
            }
            Event::Arrive(epoch, writes) => self.arrive(epoch, writes),
            Event::Delete(folders) => folders.iter().try_for_each(|folder| {
                Ok(self.runtime.block_on(self.shop.blobs.delete_prefix(folder))?)
            }),
            Event::To(epoch, message) => self.receive(epoch, message),
        }
    }

    fn elect(&mut self) -> Result<()> {
        self.leaders.electing = false;
        self.leaders.epoch += 1;
        self.tally.terms += 1;
        let (epoch, clock) = (self.leaders.epoch, self.rng.random_range(0..SKEW));
        let records = self.leaders.store.clone().into_iter().collect();
        let core =
            recover(records, &self.shop, self.policy.clone(), self.rng.random(), clock + self.now);
        let term = Term {
            core: self.runtime.block_on(core)?,
            sessions: BTreeMap::new(),
            clock,
            waiting: VecDeque::new(),
            in_flight: Vec::new(),
            wake: 0,
            frozen: false,
            backlog: Vec::new(),
            cut_until: 0,
        };
        self.leaders.terms.insert(epoch, term);
        self.tell(epoch, self.now, Message::List);
        self.flush(epoch, None)
    }

    fn arrive(&mut self, epoch: Epoch, writes: Vec<Write>) -> Result<()> {
        let applied = epoch == self.leaders.epoch && !self.mishap();
        self.tally.fenced += u64::from(epoch != self.leaders.epoch);
        for write in writes.into_iter().filter(|_| applied) {
            self.check_write(&write)?;
            match write {
                Write::Put(key, value) => self.leaders.store.insert(key, value),
                Write::Delete(key) => self.leaders.store.remove(&key),
            };
        }
        let (told, at) = (applied && !self.mishap(), self.now + self.delay());
        self.tell(epoch, at, Message::Committed(told));
        Ok(())
    }

    fn receive(&mut self, epoch: Epoch, message: Message) -> Result<()> {
        let (now, store_fails) = (self.now, self.mishap());
        let Some(term) = self.leaders.terms.get_mut(&epoch) else {
            // A task that outlived its leader may still have written its blobs.
            if let (Message::Run(task), true) = (message, self.rng.random()) {
                drop(self.runtime.block_on(task.run(&self.shop)));
            }
            return Ok(());
        };
        if term.frozen {
            term.backlog.push(message);
            return Ok(());
        }
        let (core, mut caller) = (term.core.at(term.clock + now), None);
        match message {
            Message::Wake => {}
            Message::Committed(false) => {
                self.end_term(epoch);
                return Ok(());
            }
            Message::Committed(true) => {
                for pending in std::mem::take(&mut term.in_flight) {
                    self.confirmed(epoch, pending)?;
                }
            }
            Message::Run(task) if store_fails => core.stalled(*task),
            Message::Run(task) => match self.runtime.block_on(task.run(&self.shop)) {
                Ok(outcome) => core.finished(outcome),
                Err(_) => core.stalled(*task),
            },
            Message::Report(session, report) => core.report(session, report),
            Message::Leave(session) => {
                term.sessions.remove(&session);
                core.leave(session);
            }
            Message::List => {
                let (folders, at) = (self.collectable()?, now + self.delay());
                self.tell(epoch, at, Message::Sweep(folders));
                self.tell(epoch, now + SECOND, Message::List);
            }
            Message::Sweep(folders) => caller = Some(Pending::Sweep(folders, core.keep())),
        }
        self.flush(epoch, caller)
    }

    pub(super) fn collectable(&self) -> Result<Vec<String>> {
        let mut all = Vec::new();
        for parent in [keys::UPLOADS, keys::JOURNALS] {
            let folders = self.runtime.block_on(self.shop.blobs.folders(parent))?;
            all.extend(folders.iter().map(|folder| format!("{parent}/{folder}")));
        }
        Ok(all)
    }

    fn confirmed(&mut self, epoch: Epoch, pending: Pending) -> Result<()> {
        match pending {
            Pending::Commit(number, _) => {
                self.core(epoch).expect("it is running").committed(number)
            }
            Pending::Tenant(response) => self.tenant_hears(*response)?,
            Pending::Sweep(mut folders, Keep { uploads, journals }) => {
                let kept = uploads
                    .into_iter()
                    .map(keys::upload)
                    .chain(journals.into_iter().map(keys::journal));
                kept.for_each(|kept| folders.retain(|folder| *folder != kept));
                // Nothing fences a delete, however late it comes.
                let delay = if self.mishap() { 3 * SECOND } else { self.delay() };
                self.after(delay, super::Event::Leader(Event::Delete(folders)));
            }
        }
        Ok(())
    }

    /// Carries out the core's actions. `caller` waits behind all its commits.
    pub(super) fn flush(&mut self, epoch: Epoch, caller: Option<Pending>) -> Result<()> {
        let Some(core) = self.core(epoch) else { return Ok(()) };
        let mut waiting = Vec::new();
        for action in core.actions() {
            match action {
                Action::Commit { number, writes } => {
                    let bytes: usize = writes.iter().map(Write::bytes).sum();
                    ensure!(
                        writes.len() <= MAX_WRITES && bytes <= MAX_COMMIT_BYTES,
                        "a commit is too large"
                    );
                    waiting.push(Pending::Commit(number, writes));
                }
                Action::Order(session, order) => {
                    if let Order::Assign { request, .. } = &order {
                        self.check_request(request)?;
                    }
                    self.send_order(epoch, session, order);
                }
                Action::Run(task) => {
                    let at = self.now + self.delay();
                    self.tell(epoch, at, Message::Run(Box::new(task)));
                }
                Action::Changed(_) => {}
            }
        }

        // The real driver commits as one all that waits and fits. Smaller groups put crashes
        // between them, but cannot keep up with the tenants for ever.
        let group = if self.is_calm() { usize::MAX } else { self.rng.random_range(1..8) };
        let (now, delay) = (self.now, self.delay());
        let term = self.leaders.terms.get_mut(&epoch).expect("it is running");
        term.waiting.extend(waiting.into_iter().chain(caller));
        let wake = term.core.next_wake() - term.clock;
        let sooner = (term.wake <= now || wake < term.wake).then(|| term.wake = wake).is_some();
        if term.in_flight.is_empty() && !term.waiting.is_empty() {
            let mut writes = 0;
            let fitting = term.waiting.iter().take(group).take_while(|pending| {
                writes += if let Pending::Commit(_, own) = pending { own.len() } else { 0 };
                writes <= MAX_WRITES
            });
            term.in_flight.extend(term.waiting.drain(..fitting.count()));
            let writes = term.in_flight.iter_mut().flat_map(|pending| match pending {
                Pending::Commit(_, writes) => std::mem::take(writes),
                _ => Vec::new(),
            });
            let (arrive, at) =
                (Event::Arrive(epoch, writes.collect()), now.max(term.cut_until) + delay);
            self.at(at, super::Event::Leader(arrive));
        }
        if sooner {
            self.tell(epoch, wake, Message::Wake);
        }
        Ok(())
    }

    fn end_term(&mut self, epoch: Epoch) {
        self.leaders.terms.remove(&epoch);
        if epoch == self.leaders.epoch {
            self.call_election();
        }
    }

    fn call_election(&mut self) {
        if !std::mem::replace(&mut self.leaders.electing, true) {
            let delay = self.rng.random_range(MILLISECOND..500 * MILLISECOND);
            self.after(delay, super::Event::Leader(Event::Elect));
        }
    }

    /// What it had not yet sent to the store is lost.
    pub(super) fn crash_leader(&mut self) {
        self.end_term(self.leaders.epoch);
    }

    pub(super) fn freeze_leader(&mut self, spell: Time) {
        self.isolate(|term, _| term.frozen = true);
        self.after(spell, super::Event::Leader(Event::Thaw(self.leaders.epoch)));
    }

    /// It still hears workers and tenants.
    pub(super) fn cut_leader_from_store(&mut self, spell: Time) {
        self.isolate(|term, now| term.cut_until = now + spell);
    }

    /// Whether its lease runs out meanwhile is a matter of chance: safety must not depend on it.
    fn isolate(&mut self, isolate: impl FnOnce(&mut Term, Time)) {
        if let Some(term) = self.leaders.terms.get_mut(&self.leaders.epoch) {
            isolate(term, self.now);
            if self.rng.random_bool(0.7) {
                self.call_election();
            }
        }
    }
}
