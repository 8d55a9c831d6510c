//! Evidence holds a chunk's slices, and a tenant need never send a witness again. So when a trial
//! is put off, its slices get a *spare* copy at once.
//!
//! If they are lost by then, they are *recalled* from the run's workers once the run is over, before
//! those are told to forget it. So they are told only after the run's audit, by any leader.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shardproof_accountable::{Request, Run};
use shardproof_protocol::{Address, Id, Recall};

use super::context::Context;
use super::{
    Event, Proving,
    pieces::Pieces,
    slice_source,
    tasks::{Slices, Task, Work},
};
use crate::{
    keys,
    time::{MILLISECOND, SECOND, Time},
};

/// By then the scheduler has named the workers of a run that is over.
const NAMING: Time = 100 * MILLISECOND;
/// For each piece. A worker that takes longer is asked for nothing more of that run.
const PATIENCE: Time = 5 * SECOND;
/// A write is tried again for so long after its run has ended, or a full bucket would keep the run's
/// witness for good.
const WRITING: Time = 30 * SECOND;
/// Workers keep a run's slices for at most so long, for an audit that has yet to miss any.
const HOLDING: Time = 30 * SECOND;
/// A new leader gives an earlier one's workers so long to come back with slices or keys.
pub const RETURNING: Time = 10 * SECOND;

#[derive(Default)]
pub struct Spares {
    wanted: BTreeMap<Id, Wanted>,
    /// One for each tenant at most, since their bytes are in memory. A sender can be as slow as it likes.
    transfers: BTreeMap<String, Transfer>,
}

/// A run with a spare that is not stored yet, or with an audit that may find slices lost.
#[derive(Default)]
struct Wanted {
    /// The tasks that are storing some.
    copying: usize,
    /// Each with the workers who have been asked for it.
    lost: Vec<(Slices, Vec<Address>)>,
    has_lost_any: bool,
    /// Those who are yet to be told that the run is over.
    holders: Vec<Address>,
    /// Who answered for which chunk. They are asked first.
    signers: Vec<(u32, Address)>,
    starts_at: Option<Time>,
    /// The chunks that have been among the lost. None is recalled twice.
    sought: BTreeSet<u32>,
    has_recalled_any: bool,
    /// If it ended under an earlier leader: until when more holders may join.
    returning_until: Time,
}

/// One chunk's slices, on their way from one worker.
struct Transfer {
    tenant: String,
    run: Id,
    slices: Slices,
    /// The last is the sender.
    asked: Vec<Address>,
    pieces: Pieces,
    due: Time,
}

impl Wanted {
    /// Returns whether any of them is new.
    fn lose(&mut self, mut lost: Vec<Slices>) -> bool {
        lost.retain(|it| self.sought.insert(it.chunk));
        let has_new = !lost.is_empty();
        self.lost.extend(lost.into_iter().map(|slices| (slices, Vec::new())));
        has_new
    }
}

impl Transfer {
    fn sender(&self) -> Address {
        *self.asked.last().expect("it was asked")
    }
}

impl Context {
    pub fn store_spares(&mut self, run: Id, work: Work) {
        self.spares.wanted.entry(run).or_default().copying += 1;
        self.spawn(run, work);
    }

    /// An ended run has turned out to lack these. Returns whether its audit must wait for them. That
    /// of an unproved run waits for its tenant anyway, and is repeated if any comes.
    pub fn recall_slices(&mut self, run: Id, lost: Vec<Slices>) -> bool {
        let is_proved = self.is_proved(run);
        let Some(wanted) = self.spares.wanted.get_mut(&run) else { return false };
        let must_wait = wanted.lose(lost) && (is_proved || !wanted.holders.is_empty());
        wanted.has_lost_any |= must_wait;
        must_wait
    }

    pub fn spares_made(&mut self, run: Id, lost: Vec<Slices>) {
        let wanted = self.spares.wanted.get_mut(&run).expect("it waits for its tasks");
        wanted.copying -= 1;
        wanted.has_lost_any |= wanted.lose(lost);
    }

    /// Whether a spare of this run is still worth writing again.
    pub fn may_need_spares(&self, run: Id) -> bool {
        let ended = self.spares.wanted.get(&run).and_then(|it| it.starts_at);
        ended.is_none_or(|at| self.now < at + WRITING)
    }

    /// Whether a trial of this run may yet get the slices that it lacks.
    pub fn awaits_spares(&self, run: Id) -> bool {
        self.spares.wanted.get(&run).is_some_and(|it| it.has_lost_any)
    }

    /// To be called as a run ends.
    pub fn remember_signers(&mut self, id: Id, run: Option<&Run>) {
        if let (Some(wanted), Some(run)) = (self.spares.wanted.get_mut(&id), run) {
            let lines = run.journal().lines(false).into_iter();
            wanted.signers = lines.map(|line| (line.chunk, line.worker)).collect();
        }
    }

    fn go_on(&mut self, transfer: Transfer) {
        match transfer.pieces.next() {
            Some(recall) => {
                self.emit(Event::Recall(transfer.sender(), recall));
                let transfer = Transfer { due: self.now + PATIENCE, ..transfer };
                self.spares.transfers.insert(transfer.tenant.clone(), transfer);
            }
            None => {
                let Transfer { run, slices: Slices { chunk, sources }, pieces, .. } = transfer;
                tracing::warn!(%run, chunk, "a worker has handed back the chunk's lost slices");
                self.store_spares(run, Work::KeepSpare(keys::spare(&sources), pieces.into_bytes()));
                self.spares.wanted.entry(run).or_default().has_recalled_any = true;
            }
        }
    }

    fn give_up_on_sender(&mut self, transfer: Transfer) {
        self.release_holders(transfer.run, |it| it == transfer.sender());
        self.try_another(transfer);
    }

    fn try_another(&mut self, Transfer { run, slices, asked, .. }: Transfer) {
        self.spares.wanted.entry(run).or_default().lost.push((slices, asked));
    }

    /// It is about to be dismissed, and should keep no witness.
    pub fn release_convict(&mut self, convict: Address) {
        for run in Vec::from_iter(self.spares.wanted.keys().copied()) {
            self.release_holders(run, |it| it == convict);
        }
    }

    fn release_holders(&mut self, run: Id, is_released: impl Fn(Address) -> bool) {
        let holders = &mut self.spares.wanted.entry(run).or_default().holders;
        let released = holders.extract_if(.., |it| is_released(*it));
        self.events.extend(released.map(|worker| Event::Release(worker, run)));
    }

    /// Slices for which nobody is left to ask are given up.
    fn start_transfer(&mut self, run: Id) {
        let Spares { wanted, transfers } = &mut self.spares;
        let Wanted { lost, holders, signers, returning_until, .. } = wanted.entry(run).or_default();
        // Nothing would keep the folder of a run that was never acknowledged.
        let Some(tenant) = self.journals.get(&run).map(|it| it.record.tenant.clone()) else {
            return lost.clear();
        };
        let next_holder = |(slices, asked): &(Slices, Vec<Address>)| {
            let likely = signers.iter().filter(|it| it.0 == slices.chunk).map(|it| &it.1);
            let mut all = likely.filter(|it| holders.contains(it)).chain(&*holders);
            all.find(|it| !asked.contains(it)).copied()
        };
        if transfers.contains_key(&tenant) {
            return;
        }
        lost.retain(|it| self.now < *returning_until || next_holder(it).is_some());
        let next = lost.iter().enumerate().rev().find_map(|(at, it)| Some((at, next_holder(it)?)));
        if let Some((at, worker)) = next {
            let (slices, mut asked) = lost.remove(at);
            asked.push(worker);
            let inputs = slices.sources.iter().map(|(_, it)| (it.digest, it.bytes));
            let pieces = Pieces::new(run, inputs);
            self.go_on(Transfer { tenant, run, slices, asked, pieces, due: 0 });
        }
    }
}

impl Proving {
    /// The task lacks a slice. If it is a trial, the audit must hold it, and all that blame had left.
    pub(super) fn put_off_trials(&mut self, task: &Task) {
        if let (Work::Compute(it), Some(run)) = (&task.work, self.runs.run(task.run))
            && it.computation.may_convict()
        {
            let own = it.computation.reads().map(|it| it.chunk);
            self.runs.make_spares(&mut self.cx, task.run, run.suspects().into_iter().chain(own));
            self.cx.spares.wanted.entry(task.run).or_default().has_lost_any = true;
        } else if let Work::Judge(doubt) = &task.work
            && let Ok(request) = Request::from_bytes(&doubt.request)
        {
            let sources = doubt.slices.iter().map(|&it| slice_source(doubt.upload, it)).collect();
            self.cx.recall_slices(task.run, vec![Slices { chunk: request.place.chunk, sources }]);
        }
    }

    /// To be called as a term begins. Workers may still have the slices of runs that have ended.
    pub(super) fn await_holders(&mut self) {
        let is_open = |&run: &Id| {
            self.audits.awaits_audit(&self.cx, run)
                || !self.cx.is_live(run) && self.cx.has_doubts(run)
        };
        for run in Vec::from_iter(self.cx.journals.keys().copied().filter(is_open)) {
            self.cx.spares.wanted.entry(run).or_default().returning_until = self.cx.now + RETURNING;
        }
    }

    /// Whether the worker must keep this run's slices for now. [`Event::Release`] then follows.
    pub(crate) fn withholds_release(&mut self, worker: Address, run: Id) -> bool {
        let awaits_audit = self.audits.awaits_audit(&self.cx, run) && !self.cx.lacks_a_key(run);
        if awaits_audit {
            self.cx.spares.wanted.entry(run).or_default();
        }
        let wanted = self.cx.spares.wanted.get_mut(&run).filter(|it| {
            awaits_audit || it.copying > 0 || it.has_lost_any || self.cx.now < it.returning_until
        });
        let hold =
            |it: &mut Wanted| it.holders.extend((!it.holders.contains(&worker)).then_some(worker));
        wanted.map(hold).is_some()
    }

    /// Takes a worker's answer to a recall.
    pub(crate) fn recalled(&mut self, worker: Address, recall: Recall, piece: Bytes) {
        self.cx.key_recalled(worker, recall, &piece);
        let is_awaited = |_: &String, it: &mut Transfer| {
            it.sender() == worker && it.pieces.next() == Some(recall)
        };
        let awaited = self.cx.spares.transfers.extract_if(.., is_awaited).next();
        let Some((_, mut transfer)) = awaited else { return };
        match transfer.pieces.add(&piece) {
            true => self.cx.go_on(transfer),
            false if piece.is_empty() => self.cx.try_another(transfer),
            false => self.cx.give_up_on_sender(transfer),
        }
        self.review_spares();
    }

    pub(super) fn review_spares(&mut self) {
        let late = self.cx.spares.transfers.extract_if(.., |_, it| it.due <= self.cx.now);
        for (_, late) in Vec::from_iter(late) {
            self.cx.give_up_on_sender(late);
        }
        let mut over = Vec::new();
        for (&run, wanted) in &mut self.cx.spares.wanted {
            if !self.runs.is_asking(run) {
                over.push((*wanted.starts_at.get_or_insert(self.cx.now + NAMING), run));
            }
        }
        over.retain(|(starts_at, _)| *starts_at <= self.cx.now);
        over.sort_unstable();
        for (_, run) in over {
            self.cx.start_transfer(run);
            self.finish_spares(run);
        }
    }

    fn finish_spares(&mut self, run: Id) {
        let Wanted { copying, ref lost, has_lost_any, starts_at, returning_until, .. } =
            self.cx.spares.wanted[&run];
        let is_coming = self.cx.spares.transfers.values().any(|it| it.run == run);
        // Its blame's other trials may be about to find their slices lost too.
        let may_lose_more =
            has_lost_any && self.runs.run(run).is_some() && !self.cx.lacks_a_key(run);
        let holders = &self.cx.spares.wanted[&run].holders;
        let may_come = |(_, asked): &(_, Vec<_>)| {
            self.cx.is_proved(run) || holders.iter().any(|it| !asked.contains(it))
        };
        if copying > 0 || lost.iter().any(may_come) || is_coming || may_lose_more {
            return;
        }
        let is_recent = starts_at.is_some_and(|at| self.cx.now < at + HOLDING);
        let may_miss_some =
            is_recent && self.audits.awaits_audit(&self.cx, run) && !self.cx.lacks_a_key(run)
                || self.cx.now < returning_until && (self.cx.has_doubts(run) || !lost.is_empty());
        if !may_miss_some {
            self.cx.release_holders(run, |_| true);
        }
        // A replay that began before its spare was stored may still fail.
        if self.audits.awaits_work(&self.cx, run) {
            return;
        }
        let wanted = self.cx.spares.wanted.get_mut(&run).expect("it was just read");
        let has_recalled_any = std::mem::take(&mut wanted.has_recalled_any);
        wanted.has_lost_any = false;
        if has_recalled_any {
            self.audits.repeat_audit(run);
        }
        if !may_miss_some {
            self.cx.spares.wanted.remove(&run);
        }
        if has_lost_any || has_recalled_any || !may_miss_some {
            self.cx.retry_sliceless_doubts(run);
            self.start_what_waits();
        }
    }
}
