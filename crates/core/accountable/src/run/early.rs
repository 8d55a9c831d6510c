//! Blame that begins before the proof is whole.
//!
//! The combiner makes the verifier's checks as the proof grows. Most lies that are not in a commitment
//! fail one at their own barrier or the next. That barrier is then held back, and the chunks that do
//! not fit their own earlier answers are replayed, with the other chunks of their latest signers.
//! Their replies at that barrier are doubted, so a crash frees nobody.
//!
//! If no lie is older than the last barrier on record, the attempt is *cut short*. The next one keeps
//! every other answer on record, so its proof or its blame judges them all. An older lie would
//! discard answers that only their openings can check, so the attempt then goes on to its end.
//!
//! A verdict in another run holds the next barrier back too, while the convict's chunks are replayed.
//! Any lie of its own then cuts the attempt short, or one key would cost each of its jobs a whole
//! attempt. The answers that this discards follow a false challenge, so they can spoil nothing, and
//! the audit samples them.

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use bytes::Bytes;
use shardproof_prover::Combiner;

use super::{
    Finding, Next, Onward, Record, Run,
    blame::{Attempt, TRIALS_AT_ONCE, chunks_per_liar},
    computation::{Passed, Purpose},
};
use crate::Address;

pub(crate) struct Early {
    /// Of the barrier that is held back, and what follows it if the attempt goes on.
    record: Record,
    next: Arc<Combiner>,
    /// Those whose chunks are all replayed, at the latest once they are convicted.
    tried: BTreeSet<Address>,
    /// Those of them who were convicted before, and whether one has lied here too.
    convicts: BTreeSet<Address>,
    has_convicts_lie: bool,
    chunks: BTreeMap<u32, Option<(usize, Bytes)>>,
    /// Chunks of those who only handed a misfit on. They are seldom the liars.
    deferred: Vec<u32>,
    pending: usize,
    /// False once a replay has lacked its inputs, or has convicted somebody else.
    is_conclusive: bool,
}

fn signers(barriers: &[Passed], chunk: u32) -> impl Iterator<Item = Address> {
    barriers.iter().filter_map(move |it| it.entry[chunk as usize].signer())
}

impl Run {
    /// Whether it holds a barrier back, to see if the attempt can be cut short.
    pub fn is_blaming_early(&self) -> bool {
        self.early.is_some()
    }

    /// The worker that it has just [struck](Self::evict) was convicted in another run.
    pub fn hear_verdict(&mut self) {
        self.has_heard_verdict = true;
    }

    /// At the barrier that has just been combined.
    pub(super) fn may_be_cut_short(&self) -> bool {
        let is_new = self.journal.passed.len() + 1 == self.passed.len();
        // Another liar may lie later on, and then needs an attempt of its own.
        is_new && self.journal.lost.is_empty() && self.journal.attempt() + 1 < self.max_attempts
    }

    /// Whether to look for the chunks that have failed its check.
    pub(super) fn may_locate(&self) -> bool {
        // Without lanes, the first check follows two commitments, and garbage begins at the first.
        let is_too_late = self.assignment.plan.helper_barrier() == 1 && self.passed.len() == 3;
        // Liars could otherwise add a short attempt for each barrier to each whole one.
        let mut earlier = self.journal.cut_short(self.assignment.plan.barriers().len());
        !is_too_late && earlier.all(|passed| passed < self.passed.len())
    }

    /// After a verdict elsewhere, the convicts who have answered here.
    pub(super) fn convicts_to_replay(&mut self) -> BTreeSet<Address> {
        // Later on, colluders could time their verdicts to cost an attempt each.
        if !core::mem::take(&mut self.has_heard_verdict) || self.journal.attempt() > 1 {
            return BTreeSet::new();
        }
        let all = (0..self.assignment.chunks()).flat_map(|chunk| signers(&self.passed, chunk));
        all.filter(|it| self.convicts.contains(it)).collect()
    }

    pub(super) fn hold_back(
        &mut self,
        record: Record,
        next: Arc<Combiner>,
        convicts: BTreeSet<Address>,
    ) {
        self.early = Some(Early {
            record,
            next,
            tried: convicts.clone(),
            convicts,
            has_convicts_lie: false,
            chunks: BTreeMap::new(),
            deferred: Vec::new(),
            pending: 0,
            is_conclusive: true,
        });
    }

    pub(super) fn located(&mut self, misfits: Vec<u32>) {
        let latest = &self.passed[self.passed.len().saturating_sub(2)..];
        let early = self.early.as_mut().expect("a barrier is held back");
        let held = &self.passed[self.passed.len() - 1..];
        let mut first = early.convicts.clone();
        first.extend(misfits.iter().flat_map(|&it| signers(held, it)));
        early.tried.extend(misfits.iter().flat_map(|&it| signers(latest, it)));
        let has_signed =
            |any: &BTreeSet<_>, chunk| signers(&self.passed, chunk).any(|it| any.contains(&it));
        let is_theirs = |&chunk: &u32| has_signed(&early.tried, chunk);
        let mut chunks = Vec::from_iter((0..self.assignment.chunks()).filter(is_theirs));
        // Frugal blame would leave more to the fleet, and thorough blame would replay them anyway.
        let most = match self.journal.attempt() {
            1 => TRIALS_AT_ONCE,
            _ => chunks_per_liar(self.assignment.chunks() as usize),
        };
        if chunks.len() > most {
            chunks.clear();
        }
        let is_deferred = |it: &mut u32| !misfits.contains(it) && !has_signed(&first, *it);
        early.deferred = chunks.extract_if(.., is_deferred).collect();
        self.replay_early(chunks);
    }

    fn replay_early(&mut self, chunks: Vec<u32>) {
        self.early.as_mut().expect("a barrier is held back").pending += chunks.len();
        for chunk in chunks {
            let attempt = Attempt { assignment: &self.assignment, passed: &self.passed };
            self.compute(attempt.trial(chunk, Purpose::Early));
        }
        self.conclude_early();
    }

    pub(super) fn tried_early(
        &mut self,
        chunk: u32,
        liars: Vec<Address>,
        wrong: Option<(usize, Bytes)>,
    ) {
        let early = self.early.as_mut().expect("it waits for all its trials");
        early.pending -= 1;
        early.is_conclusive &= liars.iter().all(|liar| early.tried.contains(liar));
        early.has_convicts_lie |= liars.iter().any(|liar| early.convicts.contains(liar));
        early.chunks.insert(chunk, wrong);
        let is_theirs = |it: &mut u32| signers(&self.passed, *it).any(|it| liars.contains(&it));
        let theirs = early.deferred.extract_if(.., is_theirs).collect();
        self.set_aside.extend(liars);
        self.replay_early(theirs);
    }

    /// In place of the result of an [early](super::Computation::is_early) trial that lacks its inputs.
    pub fn adjourn(&mut self) {
        let early = self.early.as_mut().expect("it waits for all its trials");
        (early.pending, early.is_conclusive) = (early.pending - 1, false);
        self.conclude_early();
    }

    fn conclude_early(&mut self) {
        let Some(early) = self.early.take_if(|it| it.pending == 0) else { return };
        let Early { record, next, mut chunks, is_conclusive, has_convicts_lie, .. } = early;
        let held = self.passed.len() - 1;
        let first = chunks.values().flatten().map(|(barrier, _)| *barrier).min();
        if !first.is_some_and(|first| is_conclusive && (has_convicts_lie || first + 1 >= held)) {
            return self.save(vec![record], Next(Onward::Ask(next)));
        }
        // The held barrier goes on record even if its challenge was false. Its answers are then
        // sampled and paid, like those of any failed attempt.
        let finding = |chunk| match chunks.remove(&chunk) {
            Some(Some((barrier, truth))) => Finding::Wrong { barrier, truth },
            Some(None) => Finding::Cleared,
            None => Finding::Suspect { from: held + 1 },
        };
        let findings = (0..self.assignment.chunks()).map(finding).collect();
        self.is_cut_short = true;
        self.rewind_after(vec![record], findings);
    }
}
