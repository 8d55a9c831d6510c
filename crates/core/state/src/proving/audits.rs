//! Answers that no verified proof vouches for are checked before they are paid: those of a proved run
//! by samples, and those of any other by [replaying them all](super::replays).
//!
//! Whoever ends a run decides that it needs an audit, so audits run one at a time, and the tenant with
//! the most allowance left goes first. The allowance also limits the samples on which no pay depends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::RngExt;
use shardproof_digest::Digest;
use shardproof_protocol::Id;

use super::{
    Proving,
    tasks::{Audit, Audited, Clearance, Lack, Sitting, Work},
};
use crate::{
    records::{Journal, Stored},
    time::{SECOND, Time},
};

/// A sample replays one step of one chunk, and counts as the chunk's rows. This many are enough for
/// each of 256 workers with chunks of 2^16.
const ALLOWANCE_ROWS: u64 = 1 << 24;
/// About a tenth of a core, if every sample is of the dearest step.
const REFILL_ROWS_A_SECOND: u64 = 1 << 15;
const TIME_TO_REFILL: Time = ALLOWANCE_ROWS / REFILL_ROWS_A_SECOND * SECOND;

#[derive(Default)]
pub struct Audits {
    due: VecDeque<Id>,
    is_busy: bool,
    /// Tenants whose audit waits for the store.
    stalled: BTreeSet<String>,
    /// For each tenant, when its allowance will be whole again.
    refilled_at: BTreeMap<String, Time>,
    /// The runs that have their receipts, and a trial that is still open.
    pub unsolved: BTreeSet<Id>,
    /// The receipt of each of them whose unchecked lines a second receipt may pay.
    pub first_receipts: BTreeMap<Id, Stored>,
    /// The runs that have failed in this term with nobody to blame.
    pub explained: BTreeSet<Id>,
    /// For each audited run that waits for its receipt, whom that may pay.
    pub cleared: BTreeMap<Id, Clearance>,
}

impl Audits {
    pub fn new(unsolved: BTreeSet<Id>, first_receipts: BTreeMap<Id, Stored>) -> Self {
        Self { unsolved, first_receipts, ..Self::default() }
    }

    pub fn enqueue(&mut self, run: Id) {
        self.due.push_back(run);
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

    /// Makes way for the next.
    pub fn end(&mut self, audit: &Audit) {
        self.is_busy = false;
        self.stalled.remove(&audit.journal.record.tenant);
    }

    /// Whether the run has had its last receipt.
    fn is_paid(&self, run: Id) -> bool {
        self.unsolved.contains(&run) && !self.first_receipts.contains_key(&run)
    }

    /// The time until the allowance of this run's tenant is whole again.
    fn spent(&self, journal: &Journal, now: Time) -> Time {
        self.refilled_at.get(&journal.record.tenant).map_or(0, |at| at.saturating_sub(now))
    }
}

/// How long it takes to earn one sample of this run.
fn price(journal: &Journal) -> Time {
    let outline = &journal.record.outline;
    ((SECOND << outline.log_chunk) * outline.stacking.group_size() as u64)
        .div_ceil(REFILL_ROWS_A_SECOND)
}

impl Proving {
    /// A run's witness outlives its job, if it may be needed for an audit or a trial.
    pub fn uploads_in_use(&self) -> impl Iterator<Item = Id> {
        let failures = self.failures(|_| true);
        let audited = self.journals.iter().filter(move |&(&run, _)| {
            !self.is_done_with_its_witness(run)
                && (self.needs_audit(run)
                    || self.has_tasks(run)
                    || self.awaits_spares(run)
                    || self.follows(run, &failures))
        });
        let audited = audited.map(|(_, journal)| journal.record.inputs.upload);
        audited.chain(self.doubted_uploads()).chain(self.early.uploads())
    }

    /// The cuts whose keys a run, an audit or a trial may yet read.
    pub fn cuts_in_use(&self) -> BTreeSet<Digest> {
        let doubts = self.doubts.values().map(|it| &it.record);
        let recorded = crate::needs::cuts(self.journals.values(), doubts);
        recorded.into_iter().chain(self.early.specs().map(|it| it.cut)).collect()
    }

    fn needs_audit(&self, run: Id) -> bool {
        self.journals[&run].needs_audit(|| self.has_doubts(run))
    }

    /// Whether the run has ended, and its audit has yet to read its slices.
    pub(super) fn awaits_audit(&self, run: Id) -> bool {
        let Audits { cleared, unsolved, .. } = &self.audits;
        self.journals.contains_key(&run)
            && !(self.is_live(run) || cleared.contains_key(&run) || unsolved.contains(&run))
            && !self.slice_waits.contains_key(&run)
            && self.needs_audit(run)
    }

    /// Whether the run's receipt must wait for an audit.
    pub(super) fn audit_first(&mut self, run: Id) -> bool {
        let must_wait = (self.audits.unsolved.contains(&run) || self.needs_audit(run))
            && !self.audits.cleared.contains_key(&run);
        self.audits.due.extend(must_wait.then_some(run));
        must_wait
    }

    pub(super) fn start_audit(&mut self) {
        let audits @ Audits { is_busy: false, .. } = &self.audits else { return };
        // Trials come first, so that no sample is spent on a worker whom they convict.
        let ready = audits.due.iter().enumerate().filter(|&(_, run)| {
            !audits.stalled.contains(&self.journals[run].record.tenant) && !self.awaits_tasks(*run)
        });
        let next = ready.map(|(at, run)| (audits.spent(&self.journals[run], self.now), at, *run));
        let Some((spent, position, run)) = next.min() else { return };
        self.audits.due.remove(position);
        let (journal, doubts) = (self.journals[&run].clone(), self.sliceless_doubts_of(run));
        let is_tried = journal.record.replayed.as_ref().is_some_and(|it| it.is_tried);
        let audit = Audit {
            run,
            liars: self.convicts.clone(),
            quick: self.rules.quick_replay,
            sitting: (is_tried && doubts.is_empty()).then(Sitting::default),
            doubts,
            allowance: ((TIME_TO_REFILL - spent) / price(&journal)) as usize,
            is_paid: self.audits.is_paid(run),
            is_explained: self.audits.explained.contains(&run),
            is_overdue: false,
            stand_in: self.stand_in(run).map(|it| (it, self.journals[&it].record.inputs.clone())),
            seed: self.rng.random(),
            journal,
        };
        if audit.sitting.is_some() {
            self.replays.add(self.now, audit);
            self.start_turn();
        } else {
            self.audits.is_busy = true;
            self.spawn(run, Work::Audit(Box::new(audit)));
        }
    }

    pub(super) fn audited(&mut self, audit: &Audit, audited: Audited) {
        let Audited { rest, replayed, convictions, clearance, samples, lacks, lost, lost_keys } =
            audited;
        let &Audit { run, ref journal, ref stand_in, .. } = audit;
        if audit.sitting.is_some() {
            self.replays.end_turn(run, rest.is_none());
        } else {
            let spent = self.audits.spent(journal, self.now) + samples as Time * price(journal);
            let refilled_at = self.now + spent.min(TIME_TO_REFILL);
            self.audits.refilled_at.insert(journal.record.tenant.clone(), refilled_at);
            self.audits.end(audit);
        }
        self.convict(convictions);
        replayed.into_iter().for_each(|replayed| self.record_replayed(run, replayed));
        lost_keys.into_iter().for_each(|key| self.key_recalls.seek(key, run, self.now));
        let is_unsolved = self.audits.unsolved.contains(&run);
        let is_lacked = lacks.is_some() && stand_in.is_none() && !is_unsolved;
        if rest.is_some() {
            // Workers keep their slices for far less long than the turns may take.
            if stand_in.is_none() && !is_unsolved {
                self.recall_slices(run, lost);
            }
            self.replays.add(self.now, Audit { sitting: rest, ..audit.clone() });
            return self.start_turn();
        }
        self.start_turn();
        let has_recalled = audit.sitting.is_some() && self.awaits_spares(run);
        if is_lacked && (self.recall_slices(run, lost) || has_recalled) {
            return self.audits.enqueue(run);
        }
        match lacks {
            Some(Lack::Key(key)) => {
                self.await_key(run, key, &clearance.untried);
                if self.overdue.contains(&run) {
                    self.audits.cleared.insert(run, clearance);
                    return self.account(run);
                }
                self.audits.enqueue(run);
            }
            // Nobody sends a witness for a statement that is proved. After the receipt, only a trial waits for one.
            Some(Lack::Slice)
                if !(journal.record.is_proved() || is_unsolved && clearance.untried.is_empty()) =>
            {
                self.await_witness(run, clearance, stand_in.as_ref().map(|(run, _)| *run));
            }
            _ if audit.is_paid => self.drop_journal(run, Vec::new()),
            _ => {
                self.slice_waits.remove(&run);
                let (untried, untriable) = ([].into(), clearance.untried);
                self.audits.cleared.insert(run, Clearance { untried, untriable, ..clearance });
                self.account(run);
            }
        }
    }
}
