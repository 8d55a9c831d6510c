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

use alloc::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Vec,
};

use bytes::Bytes;
use shardproof_prover::Combiner;

use super::{
    Finding, Next, Onward, Record, Run,
    blame::{Attempt, TRIALS_AT_ONCE},
    computation::{Kind, Passed, Purpose},
};
use crate::Address;

pub(crate) struct Early {
    /// Of the barrier that is held back, and what follows it if the attempt goes on.
    record: Record,
    next: Arc<Combiner>,
    /// Those whose chunks are all replayed.
    tried: BTreeSet<Address>,
    chunks: BTreeMap<u32, Option<(usize, Bytes)>>,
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

    /// For the barrier that has just been combined. Later attempts have colluders, and gain little.
    pub(super) fn may_blame_early(&self) -> bool {
        let (barrier, plan) = (self.passed.len() - 1, &self.assignment.plan);
        // Without lanes, the first check follows two commitments, and garbage begins at the first.
        let is_too_late = plan.helper_barrier() == 1 && barrier == 2;
        let is_new = self.journal.passed.len() == barrier && self.journal.lost.is_empty();
        // Another liar may lie later on, and then needs an attempt of its own.
        is_new && !is_too_late && self.journal.attempt() == 1 && self.max_attempts > 2
    }

    pub(super) fn blame_early(&mut self, record: Record, next: Arc<Combiner>) {
        let (tried, chunks, pending) = Default::default();
        self.early = Some(Early { record, next, tried, chunks, pending, is_conclusive: true });
        self.compute(Kind::Locate(self.passed.clone()));
    }

    pub(super) fn located(&mut self, misfits: Vec<u32>) {
        let latest = &self.passed[self.passed.len() - 2..];
        let tried = BTreeSet::from_iter(misfits.into_iter().flat_map(|it| signers(latest, it)));
        let is_theirs = |&chunk: &u32| signers(&self.passed, chunk).any(|it| tried.contains(&it));
        let mut chunks = Vec::from_iter((0..self.assignment.chunks()).filter(is_theirs));
        if chunks.len() > TRIALS_AT_ONCE {
            chunks.clear();
        }
        let early = self.early.as_mut().expect("it has asked");
        (early.tried, early.pending) = (tried, chunks.len());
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
        early.chunks.insert(chunk, wrong);
        self.set_aside.extend(liars);
        self.conclude_early();
    }

    /// In place of the result of an [early](super::Computation::is_early) trial that lacks its inputs.
    pub fn adjourn(&mut self) {
        let early = self.early.as_mut().expect("it waits for all its trials");
        (early.pending, early.is_conclusive) = (early.pending - 1, false);
        self.conclude_early();
    }

    fn conclude_early(&mut self) {
        let Some(early) = self.early.take_if(|it| it.pending == 0) else { return };
        let Early { record, next, mut chunks, is_conclusive, .. } = early;
        let held = self.passed.len() - 1;
        let first = chunks.values().flatten().map(|(barrier, _)| *barrier).min();
        if !first.is_some_and(|first| is_conclusive && first + 1 >= held) {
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
