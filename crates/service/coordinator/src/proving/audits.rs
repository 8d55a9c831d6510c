//! Answers that no verified proof vouches for are sampled before they are paid.
//!
//! Whoever ends a run decides that it needs an audit. So audits run one at a time, and each tenant's
//! draw on an allowance that only time refills. What is not sampled is not paid.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::RngExt;
use shardproof_circuit::Digest;
use shardproof_protocol::{Address, Id};
use shardproof_store::Write;

use super::{
    Proving,
    tasks::{Audit, Audited, Work},
};
use crate::{
    records::{Journal, RunInputs, RunRecord, key},
    time::{SECOND, Time},
};

/// A sample replays one step of one chunk, and counts as the chunk's rows. This many are enough for
/// each of 256 workers with chunks of 2^16.
const ALLOWANCE_ROWS: u64 = 1 << 24;
/// About a tenth of a core, if every sample is of the dearest step.
const REFILL_ROWS_A_SECOND: u64 = 1 << 15;

/// Of one tenant. Each holds on to a witness that the tenant's quota no longer counts.
const MOST_WAITING: usize = 8;

#[derive(Default)]
pub struct Audits {
    due: VecDeque<Id>,
    is_busy: bool,
    /// Tenants whose audit waits for the store. It keeps its samples, and so all their allowance.
    stalled: BTreeSet<String>,
    /// For each tenant, when its allowance will be whole again.
    refilled_at: BTreeMap<String, Time>,
    /// The runs whose blame has met a damaged key, and since when.
    pub lacking: BTreeMap<Id, Time>,
    /// Those of them that lack a slice instead, and wait for their batch to be submitted again.
    sliceless: BTreeSet<Id>,
    /// The runs whose receipts wait no longer, each with the key that its audit lacked.
    pub adjourned: BTreeMap<Id, Digest>,
    /// Those of them that have their receipts.
    pub unsolved: BTreeSet<Id>,
    /// The runs that have failed in this term with nobody to blame.
    pub explained: BTreeSet<Id>,
    /// For each run that waits for its receipt, the workers who passed its audit.
    pub passed: BTreeMap<Id, BTreeSet<Address>>,
}

impl Audits {
    pub fn new(unsolved: BTreeSet<Id>) -> Self {
        Self { unsolved, ..Self::default() }
    }

    /// An audit that has stalled holds up no other tenant's.
    pub fn put_off(&mut self, audit: &Audit) {
        self.is_busy = false;
        self.stalled.insert(audit.journal.record.tenant.clone());
    }

    /// Whether one of those may go on now.
    pub fn resume(&mut self) -> bool {
        !std::mem::replace(&mut self.is_busy, true)
    }
}

/// How long it takes to earn one sample of this run.
fn price(journal: &Journal) -> Time {
    (SECOND << journal.record.outline.log_chunk).div_ceil(REFILL_ROWS_A_SECOND)
}

fn needs_audit(journal: &Journal) -> bool {
    journal.heads().attempt() > 1 || !journal.record.is_proved() && !journal.entries.is_empty()
}

fn batch(journal: &Journal) -> (&str, u64) {
    (&journal.record.tenant, journal.record.batch)
}

/// The inputs of the run that has taken the place of one that lacks a slice.
fn stand_in<'a>(journals: &'a BTreeMap<Id, Journal>, run: &Id) -> Option<&'a RunInputs> {
    let is_it =
        |it: &&Journal| it.record.proved != Some(false) && batch(it) == batch(&journals[run]);
    journals.values().find(is_it).map(|it| &it.record.inputs)
}

impl Proving {
    /// A run's witness outlives its job, if it may be needed for an audit or a trial.
    pub fn uploads_in_use(&self) -> impl Iterator<Item = Id> {
        let failed = self.journals.values().filter(|it| it.record.proved == Some(false));
        let failed: BTreeSet<_> = failed.map(batch).collect();
        let audited = self.journals.iter().filter(move |(run, it)| {
            let may_stand_in = it.record.is_proved() && failed.contains(&batch(it));
            needs_audit(it) || self.has_tasks(**run) || may_stand_in
        });
        audited.map(|(_, journal)| journal.record.inputs.upload).chain(self.doubted_uploads())
    }

    /// Whether the run's receipt must wait for an audit.
    pub(super) fn audit_first(&mut self, run: Id) -> bool {
        let (journal, Audits { due, passed, lacking, unsolved, explained, .. }) =
            (&self.journals[&run], &mut self.audits);
        let own = due.iter().filter(|run| {
            self.journals[run].record.tenant == journal.record.tenant
                && !lacking.contains_key(run)
                && !unsolved.contains(run)
        });
        // A failed proof has cost a key, and may hide another liar, unless its witness explains it.
        let heads = journal.heads();
        let ended_in_blame = heads.barriers_passed() == journal.record.plan().barriers().len();
        let has_room = own.count() < MOST_WAITING
            || heads.attempt() > 1
            || ended_in_blame && !explained.contains(&run);
        let must_wait = unsolved.contains(&run)
            || needs_audit(journal) && !passed.contains_key(&run) && has_room;
        due.extend(must_wait.then_some(run));
        must_wait
    }

    /// An audit takes all that is left of its allowance, and hands back what it did not use.
    pub(super) fn start_audit(&mut self) {
        let Audits {
            due, is_busy: is_busy @ false, refilled_at, stalled, sliceless, lacking, ..
        } = &mut self.audits
        else {
            return;
        };
        // Trials come first, so that no sample is spent on a worker whom they convict.
        let next = due.iter().position(|run| {
            let awaits_slices = sliceless.contains(run)
                && self.now - lacking[run] < self.rules.wait_for_keys
                && stand_in(&self.journals, run).is_none();
            !awaits_slices
                && !stalled.contains(&self.journals[run].record.tenant)
                && self.tasks.values().all(|(of, _)| of != run)
        });
        let Some(run) = next.and_then(|position| due.remove(position)) else { return };
        *is_busy = true;
        let journal = self.journals[&run].clone();
        let refilled_at = refilled_at.entry(journal.record.tenant.clone()).or_default();
        *refilled_at = self.now.max(*refilled_at);
        let left = self.now + ALLOWANCE_ROWS / REFILL_ROWS_A_SECOND * SECOND - *refilled_at;
        let samples = left / price(&journal);
        *refilled_at += samples * price(&journal);
        let stand_in =
            sliceless.contains(&run).then(|| stand_in(&self.journals, &run)).flatten().cloned();
        let (liars, seed) = (self.convicts.clone(), self.rng.random());
        let is_explained = self.audits.explained.contains(&run);
        let audit =
            Audit { run, journal, liars, samples: samples as usize, is_explained, stand_in, seed };
        self.spawn(run, Work::Audit(Box::new(audit)));
    }

    pub(super) fn audited(&mut self, run: Id, audited: Audited) {
        let Audited { convictions, passed, unused, lacks, lacks_slice } = audited;
        let journal = &self.journals[&run];
        let refilled_at = self.audits.refilled_at.entry(journal.record.tenant.clone());
        refilled_at.and_modify(|at| *at -= unused as Time * price(journal));
        self.audits.is_busy = false;
        self.audits.stalled.remove(&journal.record.tenant);
        self.convict(convictions);
        if let Some(key) = lacks.filter(|_| self.wait_for_key(run).is_some()) {
            return self.audit_once_mended(run, key);
        }
        if self.audits.unsolved.remove(&run) {
            return self.drop_journal(run, vec![Write::Delete(key::unsolved(run))]);
        }
        if !self.audits.sliceless.remove(&run) && lacks_slice && self.wait_for_key(run).is_some() {
            self.audits.sliceless.insert(run);
            return self.audits.due.push_back(run);
        }
        let RunRecord { tenant, inputs, .. } = &self.journals[&run].record;
        let lacks = lacks.filter(|_| self.may_keep(tenant, inputs.cut, inputs.upload));
        self.audits.adjourned.extend(lacks.map(|key| (run, key)));
        self.audits.passed.insert(run, passed);
        self.account(run);
    }

    pub(super) fn audit_once_mended(&mut self, run: Id, key: Digest) {
        self.spawn(run, Work::AwaitKey(key));
        self.audits.due.push_back(run);
    }
}
