//! Evidence holds a chunk's slices, and a tenant need never send a witness again. So when a trial
//! is put off, its slices get a *spare* copy at once.
//!
//! If they are lost by then, they are *recalled* from the run's workers once the run is over, before
//! those are told to forget it. The signed requests name them by digest, so no worker is trusted.

use std::collections::BTreeMap;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id, Recall};
use shardproof_prover::InputKind;

use super::{
    Event, Proving,
    runs::Live,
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

#[derive(Default)]
pub struct Spares {
    wanted: BTreeMap<Id, Wanted>,
    /// One for each tenant at most, since their bytes are in memory. A sender can be as slow as it likes.
    transfers: BTreeMap<String, Transfer>,
}

/// A run with a spare that is not stored yet.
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
}

/// One chunk's slices, on their way from one worker.
struct Transfer {
    tenant: String,
    run: Id,
    slices: Slices,
    /// The last is the sender.
    asked: Vec<Address>,
    bytes: Vec<u8>,
    /// How many slices are whole, and where the next begins.
    whole: (usize, usize),
    due: Time,
}

impl Transfer {
    /// The next piece and its length, unless all have come.
    fn next(&self) -> Option<(Recall, u64)> {
        let (_, slice) = self.slices.sources.get(self.whole.0)?;
        let offset = (self.bytes.len() - self.whole.1) as u64;
        let length = (slice.bytes - offset).min(Recall::PIECE_BYTES as u64);
        Some((Recall { run: self.run, slice: slice.digest, offset }, length))
    }

    /// Returns false if it completes a slice with another digest.
    fn add(&mut self, piece: &[u8]) -> bool {
        self.bytes.extend(piece);
        let ((_, slice), so_far) =
            (&self.slices.sources[self.whole.0], &self.bytes[self.whole.1..]);
        if (so_far.len() as u64) < slice.bytes {
            return true;
        }
        self.whole = (self.whole.0 + 1, self.bytes.len());
        Digest::of(so_far) == slice.digest
    }

    fn sender(&self) -> Address {
        *self.asked.last().expect("it was asked")
    }
}

impl Proving {
    /// Each chunk is copied once, so junk can at most double what a run stores.
    pub(super) fn make_spares(&mut self, run: Id, chunks: impl IntoIterator<Item = u32>) {
        let Some(Live { places, spares, .. }) = self.runs.get_mut(&run) else { return };
        let slices = |chunk| Slices { chunk, sources: places.sources(chunk, &[InputKind::Slice]) };
        let new = Vec::from_iter(chunks.into_iter().filter(|&it| spares.insert(it)).map(slices));
        if !new.is_empty() {
            self.store_spares(run, Work::MakeSpares(new));
        }
    }

    fn store_spares(&mut self, run: Id, work: Work) {
        self.spares.wanted.entry(run).or_default().copying += 1;
        self.spawn(run, work);
    }

    /// The task lacks a slice. If it is a trial, the audit must hold it, and all that blame had left.
    pub(super) fn put_off_trials(&mut self, task: &Task) {
        if let (Work::Compute(it), Some(live)) = (&task.work, self.runs.get(&task.run))
            && it.computation.may_convict()
        {
            let own = it.computation.reads().map(|it| it.chunk);
            self.make_spares(task.run, live.run.suspects().into_iter().chain(own));
            self.spares.wanted.entry(task.run).or_default().has_lost_any = true;
        }
    }

    pub(super) fn spares_made(&mut self, run: Id, lost: Vec<Slices>) {
        let wanted = self.spares.wanted.get_mut(&run).expect("it waits for its tasks");
        wanted.copying -= 1;
        wanted.has_lost_any |= !lost.is_empty();
        wanted.lost.extend(lost.into_iter().map(|slices| (slices, Vec::new())));
    }

    /// Whether a spare of this run is still worth writing again.
    pub(super) fn may_need_spares(&self, run: Id) -> bool {
        let ended = self.spares.wanted.get(&run).and_then(|it| it.starts_at);
        ended.is_none_or(|at| self.now < at + WRITING)
    }

    /// Whether a trial of this run may yet get the slices that it lacks.
    pub(super) fn awaits_spares(&self, run: Id) -> bool {
        self.spares.wanted.get(&run).is_some_and(|it| it.has_lost_any)
    }

    /// To be called as a run ends.
    pub(super) fn remember_signers(&mut self, run: Id) {
        if let (Some(wanted), Some(live)) = (self.spares.wanted.get_mut(&run), self.runs.get(&run))
        {
            let lines = live.run.journal().lines(false).into_iter();
            wanted.signers = lines.map(|line| (line.chunk, line.worker)).collect();
        }
    }

    /// Whether the worker must keep this run's slices for now. [`Event::Release`] then follows.
    pub(crate) fn withholds_release(&mut self, worker: Address, run: Id) -> bool {
        let wanted = self.spares.wanted.get_mut(&run);
        let wanted = wanted.filter(|it| it.copying > 0 || it.has_lost_any);
        wanted.map(|it| it.holders.push(worker)).is_some()
    }

    /// Takes a worker's answer to a recall.
    pub(crate) fn recalled(&mut self, worker: Address, recall: Recall, piece: Bytes) {
        let is_awaited = |_: &String, it: &mut Transfer| {
            it.sender() == worker && it.next().is_some_and(|next| next.0 == recall)
        };
        let awaited = self.spares.transfers.extract_if(.., is_awaited).next();
        let Some((_, mut transfer)) = awaited else { return };
        let fits = transfer.next().is_some_and(|next| next.1 == piece.len() as u64);
        match fits && transfer.add(&piece) {
            true => self.go_on(transfer),
            false if piece.is_empty() => self.try_another(transfer),
            false => self.give_up_on_sender(transfer),
        }
        self.review_spares();
    }

    fn go_on(&mut self, transfer: Transfer) {
        match transfer.next() {
            Some((recall, _)) => {
                self.emit(Event::Recall(transfer.sender(), recall));
                let transfer = Transfer { due: self.now + PATIENCE, ..transfer };
                self.spares.transfers.insert(transfer.tenant.clone(), transfer);
            }
            None => {
                let Transfer { run, slices: Slices { chunk, sources }, bytes, .. } = transfer;
                tracing::warn!(%run, chunk, "a worker has handed back the chunk's lost slices");
                self.store_spares(run, Work::KeepSpare(keys::spare(&sources), bytes.into()));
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

    fn release_holders(&mut self, run: Id, is_released: impl Fn(Address) -> bool) {
        let holders = &mut self.spares.wanted.entry(run).or_default().holders;
        let released = holders.extract_if(.., |it| is_released(*it));
        self.events.extend(released.map(|worker| Event::Release(worker, run)));
    }

    pub(super) fn review_spares(&mut self) {
        let late = self.spares.transfers.extract_if(.., |_, it| it.due <= self.now);
        for (_, late) in Vec::from_iter(late) {
            self.give_up_on_sender(late);
        }
        let mut over = Vec::new();
        for (&run, wanted) in &mut self.spares.wanted {
            if self.runs.get(&run).is_none_or(|live| live.is_over) {
                over.push((*wanted.starts_at.get_or_insert(self.now + NAMING), run));
            }
        }
        over.retain(|(starts_at, _)| *starts_at <= self.now);
        over.sort_unstable();
        for (_, run) in over {
            self.start_transfer(run);
            self.finish_spares(run);
        }
    }

    /// Slices for which nobody is left to ask are given up.
    fn start_transfer(&mut self, run: Id) {
        let Spares { wanted, transfers } = &mut self.spares;
        let Wanted { lost, holders, signers, .. } = wanted.entry(run).or_default();
        // Nothing would keep the folder of a run that was never acknowledged.
        let Some(tenant) = self.journals.get(&run).map(|it| it.record.tenant.clone()) else {
            return lost.clear();
        };
        while !transfers.contains_key(&tenant)
            && let Some((slices, mut asked)) = lost.pop()
        {
            let likely = signers.iter().filter(|it| it.0 == slices.chunk).map(|it| &it.1);
            let mut all = likely.filter(|it| holders.contains(it)).chain(&*holders);
            if let Some(&worker) = all.find(|it| !asked.contains(it)) {
                asked.push(worker);
                let (bytes, whole, due) = Default::default();
                return self.go_on(Transfer { tenant, run, slices, asked, bytes, whole, due });
            }
        }
    }

    fn finish_spares(&mut self, run: Id) {
        let Wanted { copying, ref lost, has_lost_any, .. } = self.spares.wanted[&run];
        let is_coming = self.spares.transfers.values().any(|it| it.run == run);
        // Its blame's other trials may be about to find their slices lost too.
        let may_lose_more = has_lost_any && self.runs.contains_key(&run) && !self.lacks_a_key(run);
        if copying > 0 || !lost.is_empty() || is_coming || may_lose_more {
            return;
        }
        self.release_holders(run, |_| true);
        // A replay that began before its spare was stored may still fail.
        if !self.awaits_work(run) {
            self.spares.wanted.remove(&run);
            self.retry_sliceless_doubts(run);
            self.start_what_waits();
        }
    }
}
