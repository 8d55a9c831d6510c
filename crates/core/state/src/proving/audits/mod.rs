//! Answers that no verified proof vouches for are checked before they are paid: those of a proved run
//! by samples, and those of any other by [replaying them all](replays).
//!
//! Whoever ends a run decides that it needs an audit, so audits run one at a time, and the tenant with
//! the most allowance left goes first. The allowance also limits the samples on which no pay depends.

mod lost_slices;
mod patience;
mod replays;
mod trials;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::RngExt;
use shardproof_protocol::{Address, Id};
use shardproof_writes::Write;

pub use self::trials::{Replayer, audit};
use self::{lost_slices::SliceWait, replays::Replays};
use super::context::Context;
use super::tasks::{Audit, Audited, Clearance, Lack, Sitting, Work};
use crate::{
    records::{Journal, Stored, key},
    time::{SECOND, Time},
};

/// A sample replays one step of one chunk, and counts as the chunk's rows. This many are enough for
/// each of 256 workers with chunks of 2^16.
const ALLOWANCE_ROWS: u64 = 1 << 24;
/// About a tenth of a core, if every sample is of the dearest step.
const REFILL_ROWS_A_SECOND: u64 = 1 << 15;
const TIME_TO_REFILL: Time = ALLOWANCE_ROWS / REFILL_ROWS_A_SECOND * SECOND;

/// The runs that have ended, until their receipts may be drawn up or their last trial is held.
#[derive(Default)]
pub struct Audits {
    due: VecDeque<Id>,
    is_busy: bool,
    /// Tenants whose audit waits for the store.
    stalled: BTreeSet<String>,
    /// For each tenant, when its allowance will be whole again.
    refilled_at: BTreeMap<String, Time>,
    /// The runs that have their receipts, and a trial that is still open.
    unsolved: BTreeSet<Id>,
    /// The receipt of each of them whose unchecked lines a second receipt may pay.
    first_receipts: BTreeMap<Id, Stored>,
    /// For each audited run that waits for its receipt, whom that may pay.
    cleared: BTreeMap<Id, Clearance>,
    replays: Replays,
    /// By run.
    slice_waits: BTreeMap<Id, SliceWait>,
    /// For each ended run with a slice that only gives errors, when its receipt does without that.
    unread_until: BTreeMap<Id, Time>,
    /// How long each run's receipt had waited for damaged data, as it is on record.
    waited: BTreeMap<Id, Time>,
    /// The runs whose receipts no longer wait for the tasks that lack keys.
    overdue: BTreeSet<Id>,
}

/// What is left to do for a run after one of its audits.
pub enum Sequel {
    MoreAudits,
    Receipt,
    /// It has its last receipt, so its journal can go.
    Nothing,
}

impl Audits {
    pub fn new(
        unsolved: BTreeSet<Id>,
        first_receipts: BTreeMap<Id, Stored>,
        waited: BTreeMap<Id, Time>,
    ) -> Self {
        Self { unsolved, first_receipts, waited, ..Self::default() }
    }

    fn enqueue(&mut self, run: Id) {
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

    pub fn unsolved(&self) -> &BTreeSet<Id> {
        &self.unsolved
    }

    /// Whom the run's receipt may pay, now that these workers' trials lack a key; and its first
    /// receipt, if this is its second.
    pub fn findings(&mut self, run: Id, untried: Vec<Address>) -> (Clearance, Option<Stored>) {
        for suspect in untried {
            self.cleared.entry(run).or_default().untried.insert(suspect);
        }
        (
            self.cleared.get(&run).cloned().unwrap_or_default(),
            self.first_receipts.get(&run).cloned(),
        )
    }

    /// The run has a receipt. Returns whether it stays as unsolved. A second receipt may then pay the
    /// unchecked lines of `first`.
    pub fn stays_unsolved(&mut self, run: Id, first: &Option<Stored>) -> bool {
        let was_overdue = self.overdue.remove(&run);
        let has_trial = self.cleared.remove(&run).is_some_and(|it| !it.untried.is_empty());
        if !(has_trial || was_overdue) || !self.unsolved.insert(run) {
            return false;
        }
        self.first_receipts.extend(first.clone().map(|first| (run, first)));
        if was_overdue {
            // A wait for its witness would queue the same audit again.
            self.slice_waits.entry(run).and_modify(|wait| wait.is_resumed = true);
            self.enqueue(run);
        }
        true
    }

    /// The run's journal is dropped. Returns what deletes its audit's records.
    pub fn forget(&mut self, run: Id) -> impl Iterator<Item = Write> + use<> {
        self.cleared.remove(&run);
        self.first_receipts.remove(&run);
        self.slice_waits.remove(&run);
        self.unread_until.remove(&run);
        let unsolved = self.unsolved.remove(&run).then(|| key::unsolved(run));
        let waited = self.waited.remove(&run).map(|_| key::waited(run));
        unsolved.into_iter().chain(waited).map(Write::Delete)
    }

    /// Whether the run has had its last receipt.
    fn is_paid(&self, run: Id) -> bool {
        self.unsolved.contains(&run) && !self.first_receipts.contains_key(&run)
    }

    /// The time until the allowance of this run's tenant is whole again.
    fn spent(&self, journal: &Journal, now: Time) -> Time {
        self.refilled_at.get(&journal.record.tenant).map_or(0, |at| at.saturating_sub(now))
    }

    /// A run's witness outlives its job, if it may be needed for an audit or a trial.
    pub fn audited_uploads(&self, cx: &Context) -> impl Iterator<Item = Id> {
        let failures = cx.failures(|_| true);
        let audited = cx.journals.iter().filter(move |&(&run, _)| {
            !self.is_done_with_its_witness(run)
                && (cx.needs_audit(run)
                    || cx.has_tasks(run)
                    || cx.awaits_spares(run)
                    || self.follows(cx, run, &failures))
        });
        audited.map(|(_, journal)| journal.record.inputs.upload)
    }

    /// Whether the run has ended, and its audit has yet to read its slices.
    pub fn awaits_audit(&self, cx: &Context, run: Id) -> bool {
        let Audits { cleared, unsolved, .. } = self;
        cx.journals.contains_key(&run)
            && !(cx.is_live(run) || cleared.contains_key(&run) || unsolved.contains(&run))
            && !self.slice_waits.contains_key(&run)
            && cx.needs_audit(run)
    }

    /// Whether the run's receipt must wait for an audit.
    pub fn audit_first(&mut self, cx: &Context, run: Id) -> bool {
        let must_wait = (self.unsolved.contains(&run) || cx.needs_audit(run))
            && !self.cleared.contains_key(&run);
        self.due.extend(must_wait.then_some(run));
        must_wait
    }

    pub fn start_audit(&mut self, cx: &mut Context) {
        if self.is_busy {
            return;
        }
        // Trials come first, so that no sample is spent on a worker whom they convict.
        let ready = self.due.iter().enumerate().filter(|&(_, run)| {
            !self.stalled.contains(&cx.journals[run].record.tenant) && !self.awaits_tasks(cx, *run)
        });
        let next = ready.map(|(at, run)| (self.spent(&cx.journals[run], cx.now), at, *run));
        let Some((spent, position, run)) = next.min() else { return };
        self.due.remove(position);
        let (journal, doubts) = (cx.journals[&run].clone(), cx.sliceless_doubts_of(run));
        let is_tried = journal.record.replayed.as_ref().is_some_and(|it| it.is_tried);
        let audit = Audit {
            run,
            liars: cx.convicts.clone(),
            quick: cx.rules.quick_replay,
            sitting: (is_tried && doubts.is_empty()).then(Sitting::default),
            doubts,
            allowance: ((TIME_TO_REFILL - spent) / price(&journal)) as usize,
            is_paid: self.is_paid(run),
            is_explained: cx.explained.contains(&run),
            is_overdue: false,
            stand_in: self.stand_in(cx, run).map(|it| (it, cx.journals[&it].record.inputs.clone())),
            seed: cx.rng.random(),
            journal,
        };
        if audit.sitting.is_some() {
            self.replays.add(cx.now, audit);
            self.start_turn(cx);
        } else {
            self.is_busy = true;
            cx.spawn(run, Work::Audit(Box::new(audit)));
        }
    }

    /// The audit, or its turn, is over. Its samples come out of its tenant's allowance.
    pub fn charge_for(
        &mut self,
        cx: &Context,
        audit: &Audit,
        &Audited { ref rest, samples, .. }: &Audited,
    ) {
        let &Audit { run, ref journal, .. } = audit;
        if audit.sitting.is_some() {
            self.replays.end_turn(run, rest.is_none());
        } else {
            let spent = self.spent(journal, cx.now) + samples as Time * price(journal);
            let refilled_at = cx.now + spent.min(TIME_TO_REFILL);
            self.refilled_at.insert(journal.record.tenant.clone(), refilled_at);
            self.end(audit);
        }
    }

    /// To be called once its verdicts have been committed.
    pub fn audited(&mut self, cx: &mut Context, audit: &Audit, audited: Audited) -> Sequel {
        let Audited { rest, replayed, clearance, lacks, lost, lost_keys, .. } = audited;
        let &Audit { run, ref journal, ref stand_in, .. } = audit;
        replayed.into_iter().for_each(|replayed| cx.record_replayed(run, replayed));
        lost_keys.into_iter().for_each(|key| cx.key_recalls.seek(key, run, cx.now));
        let is_unsolved = self.unsolved.contains(&run);
        let is_lacked = lacks.is_some() && stand_in.is_none() && !is_unsolved;
        if rest.is_some() {
            // Workers keep their slices for far less long than the turns may take.
            if stand_in.is_none() && !is_unsolved {
                cx.recall_slices(run, lost);
            }
            self.replays.add(cx.now, Audit { sitting: rest, ..audit.clone() });
            self.start_turn(cx);
            return Sequel::MoreAudits;
        }
        self.start_turn(cx);
        let has_recalled = audit.sitting.is_some() && cx.awaits_spares(run);
        if is_lacked && (cx.recall_slices(run, lost) || has_recalled) {
            self.enqueue(run);
            return Sequel::MoreAudits;
        }
        match lacks {
            Some(Lack::Key(key)) => {
                cx.await_key(run, key, &clearance.untried);
                if self.overdue.contains(&run) {
                    self.cleared.insert(run, clearance);
                    return Sequel::Receipt;
                }
                self.enqueue(run);
            }
            // Nobody sends a witness for a statement that is proved. After the receipt, only a trial waits for one.
            Some(Lack::Slice)
                if !(journal.record.is_proved() || is_unsolved && clearance.untried.is_empty()) =>
            {
                self.await_witness(cx, run, clearance, stand_in.as_ref().map(|(run, _)| *run));
            }
            _ if audit.is_paid => return Sequel::Nothing,
            _ => {
                self.slice_waits.remove(&run);
                let (untried, untriable) = ([].into(), clearance.untried);
                self.cleared.insert(run, Clearance { untried, untriable, ..clearance });
                return Sequel::Receipt;
            }
        }
        Sequel::MoreAudits
    }

    /// Whether the run's audit and its receipt must wait.
    pub fn awaits_tasks(&self, cx: &Context, run: Id) -> bool {
        self.awaits_work(cx, run) || cx.awaits_spares(run)
    }

    /// Whether it has a task that those must wait for.
    pub fn awaits_work(&self, cx: &Context, run: Id) -> bool {
        let is_excused = |task| self.overdue.contains(&run) && cx.key_waits.has(task);
        self.replays.has(run) || !cx.tasks.of(run).all(is_excused) || cx.has_false_lot(run)
    }

    /// The run's receipt no longer waits for the tasks that lack keys.
    pub fn make_overdue(&mut self, cx: &Context, run: Id) {
        let has_ended = cx.journals.contains_key(&run) && !cx.is_live(run);
        if has_ended && !self.unsolved.contains(&run) {
            self.overdue.insert(run);
        }
    }
}

impl Context {
    fn needs_audit(&self, run: Id) -> bool {
        self.journals[&run].needs_audit(|| self.has_doubts(run))
    }
}

/// How long it takes to earn one sample of this run.
fn price(journal: &Journal) -> Time {
    let outline = &journal.record.outline;
    ((SECOND << outline.log_chunk) * outline.stacking.group_size() as u64)
        .div_ceil(REFILL_ROWS_A_SECOND)
}
