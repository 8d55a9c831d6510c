//! Carries out what each [`Run`](shardproof_accountable::Run) asks for: its records become commits,
//! its computations become tasks, and its verdicts become bans. A run's journal ends as a receipt.
//!
//! A run goes from `runs` through `audits` to `receipts`, which keep their state to themselves and
//! share a `context`. This file passes results between them, and `calls` has what others may ask.
//!
//! It has no I/O of its own. It describes that as [`tasks`], which the driver runs.

mod audits;
mod calls;
mod context;
mod damaged_keys;
mod doubts;
mod key_recalls;
mod pieces;
mod places;
mod queue;
mod receipts;
mod runs;
mod spares;
pub mod tasks;
mod verdicts;

use std::{collections::BTreeSet, sync::Arc};

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{self as accountable, Durable};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Recall};
use shardproof_prover::Grouping;
use shardproof_writes::{MAX_WRITES, Write};

use self::audits::Sequel;
pub(crate) use self::places::HeldInputs;
use self::tasks::{Audit, Audited};
use self::{
    audits::Audits, context::Context, key_recalls::KeyRecalls, receipts::Receipts, runs::Runs,
    verdicts::Filing,
};
pub use self::{
    audits::{Replayer, audit},
    places::{Places, chunk_keys, slice_source},
    runs::Acceptance,
    tasks::{Done, Task, Work},
    verdicts::Conviction,
};
use crate::{
    instruments::Instruments,
    panics::Handling,
    proofs::Proved,
    records::{Convict, Effort, FailureRecord, ProvingRecords, Stored, VerdictRecord},
    spec::RunSpec,
    task_error::TaskError,
    time::{MILLISECOND, SECOND, Time},
};

const TASK_RETRY_DELAY: Time = 250 * MILLISECOND;
/// A panic may come again, but it may also have been for want of a thread.
const AFTER_A_PANIC: Time = 60 * SECOND;
/// Audits run one at a time, so one that cannot end must leave the others room.
const BETWEEN_AUDITS: Time = 10 * SECOND;

/// How runs are proved.
#[derive(Clone, Debug)]
pub struct Rules {
    /// A job fails after this many failed proofs. Each costs the liars a key. The default is
    /// `u32::MAX`, for no limit.
    pub max_attempts: u32,
    /// How many rounds of the sum-check a message carries.
    pub grouping: Grouping,
    /// Whether the first barrier is asked while the witness is still arriving.
    pub starts_early: bool,
    /// Whether the leader answers for workers who hold a run up. The lab turns it off wherever the
    /// workers should end every job, since it would hide a request that was lost.
    pub is_last_resort: bool,
    /// How long a receipt waits for the tenant to send a witness again, if its audit lacks a slice.
    pub wait_for_witness: Time,
    /// An unproved run that should take one core less than this is replayed at once. On a busy machine,
    /// waiting for idle cores would make it take about a hundred times as long.
    pub quick_replay: Time,
    /// How far challenges may be ahead of the bucket's marks. With zero, each waits for its own,
    /// and for the bodies of its replies.
    pub mark_lag: Time,
    /// For the lab.
    pub instruments: Option<Arc<dyn Instruments>>,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            max_attempts: u32::MAX,
            grouping: Grouping::Several,
            starts_early: true,
            is_last_resort: true,
            wait_for_witness: 24 * 3600 * SECOND,
            quick_replay: SECOND,
            mark_lag: 2 * SECOND,
            instruments: None,
        }
    }
}

/// What proving passes to the core.
#[allow(missing_docs, reason = "the fields are named")]
pub enum Event {
    /// To be applied atomically, in order.
    Commit(Vec<Write>),
    /// To be handed to [`Proving::proceed`].
    OnceDurable(Next),
    /// Its result is for [`Proving::finished`].
    Run(Task),
    /// For the run's status.
    Progress(Id, Effort),
    /// With those whose answers went into it. This and the next two are answered by [`Proving::end`].
    Proved(Id, Proved, BTreeSet<Address>),
    /// The run has no proof, for this reason.
    Failed(Id, FailureRecord),
    /// The run cannot go on, though a fresh one might.
    Stuck(Id),
    /// For the run's timeline.
    Lied { run: Id, worker: Address, request: Digest },
    /// Its record has been committed.
    Convicted(VerdictRecord),
    /// The worker is to hand back a piece of a lost slice.
    Recall(Address, Recall),
    /// The worker may have replies that the run lacks, since they died with an earlier leader.
    Recollect(Address, Id),
    /// The worker may now forget the run.
    Release(Address, Id),
}

/// A run's next move, which must wait for what has been committed so far.
pub struct Next(Id, Move);

impl Next {
    /// Whether it shows the workers a new challenge.
    pub(crate) fn is_challenge(&self) -> bool {
        matches!(&self.1, Move::Proceed(next) if next.is_challenge())
    }
}

enum Move {
    /// The run is on record, so it may have a journal.
    TakeUp(Box<RunSpec>, Stored),
    Proceed(accountable::Next),
    /// The run is on record as over, so its receipt can be drawn up.
    Account,
}

/// Every run that is live or waits for its receipt, and the feeds of verdicts and receipts.
pub struct Proving {
    cx: Context,
    runs: Runs,
    audits: Audits,
    receipts: Receipts,
    filing: Filing,
}

impl Proving {
    /// Goes on from what earlier leaders recorded.
    pub fn recover(now: Time, rules: Rules, seed: [u8; 32], records: ProvingRecords) -> Self {
        let ProvingRecords {
            journals,
            unsolved,
            first_receipts,
            waited,
            doubts,
            mut strays,
            mut verdicts,
            receipts,
            feed,
            history,
            fork,
        } = records;
        let ended = journals.iter().filter(|(_, journal)| journal.record.proved.is_some());
        let ended = ended.map(|(&run, _)| Event::OnceDurable(Next(run, Move::Account)));
        strays.append(&mut verdicts.strays);
        let strays = strays.chunks(MAX_WRITES).map(|keys| keys.iter().cloned().map(Write::Delete));
        let key_recalls = KeyRecalls::new(now, feed.count > 0 || !journals.is_empty());
        let mut proving = Self {
            runs: Runs::new(journals.keys().copied().collect()),
            audits: Audits::new(unsolved, first_receipts, waited),
            receipts: Receipts::new(feed, receipts),
            filing: Filing::default(),
            cx: Context {
                rules,
                now,
                rng: ChaCha12Rng::from_seed(seed),
                history,
                fork,
                events: strays
                    .map(|deletes| Event::Commit(deletes.collect()))
                    .chain(ended)
                    .collect(),
                journals,
                explained: BTreeSet::new(),
                convicts: verdicts.convicts.iter().copied().map(Convict::worker).collect(),
                verdicts,
                tasks: Default::default(),
                doubts: Default::default(),
                key_waits: Default::default(),
                key_recalls,
                spares: Default::default(),
            },
        };
        doubts.into_iter().for_each(|(key, doubt)| proving.cx.take_over_doubt(key, doubt));
        proving.await_holders();
        proving.runs.start_later(&mut proving.cx);
        proving
    }

    /// Makes a move whose wait is over.
    pub fn proceed(&mut self, next: Durable<Next>) {
        let Next(id, _) = *next;
        let _handling = Handling(id);
        match next
            .narrow(|Next(_, next)| if let Move::Proceed(it) = next { Ok(it) } else { Err(next) })
        {
            Ok(next) => self.runs.proceed_if_saved(&mut self.cx, id, next),
            Err(Move::TakeUp(spec, manifest)) => self.runs.take_up(&mut self.cx, *spec, manifest),
            Err(_) => self.receipts.account(&mut self.cx, &mut self.audits, id),
        }
    }

    /// Takes the result of a task. One that could not reach the blob store is tried again.
    pub fn finished(&mut self, task: Task, result: Result<Done, TaskError>) {
        let (id, _handling) = (task.run, Handling(task.run));
        if let Work::KeepKey(key, _) = task.work {
            if let Err(error) = result {
                tracing::error!(%key, "a key that was handed back cannot be stored: {error}");
            }
            self.cx.key_kept(key);
            return self.retire(task.number);
        }
        match (result, &task.work) {
            (Ok(Done::Computed(outcome)), _) => return self.computed(task, *outcome),
            (Ok(Done::Filed(convictions)), _) => return self.filed(task, convictions),
            (Ok(Done::Judged(convictions)), _) => self.convict(convictions),
            (Ok(Done::Loaded(loaded)), _) => self.runs.loaded(&mut self.cx, loaded.0, loaded.1),
            (Ok(Done::Put), _) => self.runs.body_saved(&mut self.cx, id),
            (Err(_), Work::Put(..)) if self.runs.needs_no_bodies(&self.cx, id) => {
                self.runs.body_saved(&mut self.cx, id)
            }
            (Ok(Done::EarlyKept(manifest)), _) => {
                self.runs.record_early(&mut self.cx, id, manifest, self.receipts.head().count)
            }
            (Err(error), Work::KeepEarly(..)) => return self.cannot_keep_early(task, error),
            (Ok(Done::Proved(it)), _) => self.runs.proof_stored(id, it),
            (Ok(Done::Audited(audited)), work) => {
                let Work::Audit(audit) = work else { unreachable!("only an audit gives that") };
                self.audit_done(audit, audited);
            }
            (Err(error), Work::Audit(it)) if it.sitting.is_some() => {
                self.audits.turn_failed(&mut self.cx, it, error)
            }
            (Ok(Done::Drafted(draft)), _) => {
                self.receipts.drafted(&mut self.cx, &mut self.audits, *draft)
            }
            (Ok(Done::Signed(receipts)), _) => {
                self.receipts.signed(&mut self.cx, &mut self.audits, receipts)
            }
            (Err(TaskError::Bug(error)), Work::Account(_) | Work::Sign(_)) => {
                tracing::error!(run = %id, "its receipt will be tried again: {error}");
                return self.stall(task, AFTER_A_PANIC);
            }
            (Err(error), Work::MakeSpares(_) | Work::KeepSpare(..))
                if !(matches!(error, TaskError::Transient(_)) && self.cx.may_need_spares(id)) =>
            {
                tracing::error!(run = %id, "a chunk in doubt gets no spare copy of its slices: {error}");
                self.cx.spares_made(id, Vec::new());
            }
            (Err(error), Work::Account(_) | Work::Sign(_))
            | (Err(error @ TaskError::Transient(_)), _) => {
                tracing::warn!(run = %id, "a task will be tried again: {error}");
                return self.stall(task, TASK_RETRY_DELAY);
            }
            (Ok(Done::KeyMended), _) => {}
            (Ok(Done::SparesMade(lost)), _) => self.cx.spares_made(id, lost),
            // The proof will fail with all its answers on record, and blame then lacks the same.
            (Err(error), Work::Compute(it)) if it.computation.is_early() => {
                tracing::warn!(run = %id, "a chunk cannot be replayed early: {error}");
                self.runs.with_run(&mut self.cx, id, accountable::Run::adjourn);
            }
            (
                Err(error @ (TaskError::LostKey(key, _) | TaskError::Unreadable(Some(key), _))),
                _,
            ) => {
                return match self.recall_key(&task, key) {
                    true => self.stall(task, key_recalls::BETWEEN_TRIES),
                    false => self.lacks_key(task, key.digest, error),
                };
            }
            (Err(TaskError::Unreadable(None, what)), _) => return self.cannot_read(task, what),
            // Without its audit the receipt would pay a liar, or leave honest workers unpaid.
            (Err(error), Work::Audit(audit)) => {
                tracing::error!(run = %id, "its audit will be tried again: {error}");
                self.audits.end(audit);
                self.cx.try_again(AFTER_A_PANIC, task, false);
                return self.start_what_waits();
            }
            (Err(error @ TaskError::Lost(_)), _) => {
                self.put_off_trials(&task);
                self.cx.leave_doubt_to_audit(&task);
                self.cx.fail_unless_spared(&task, error);
            }
            (Err(error), _) => self.cx.fail_unless_spared(&task, error),
        }
        self.runs.publish_if_saved(&mut self.cx, id);
        self.retire(task.number);
    }

    /// A task that waits to be tried again gives up its place, so that it holds up no other run's.
    fn stall(&mut self, task: Task, delay: Time) {
        match &task.work {
            work @ (Work::Account(_) | Work::Sign(_)) => self.receipts.put_off(work),
            Work::Audit(audit) => self.audits.put_off(audit),
            _ => {}
        }
        let had_place = self.cx.tasks.end_later(task.number);
        // Evidence does not queue again: the next replay may find the same liar, and wait for it.
        let is_later = match task.work {
            Work::File(..) => false,
            Work::Judge(_) => true,
            _ => had_place,
        };
        self.cx.try_again(delay, task, is_later);
        self.start_what_waits();
    }

    /// To be called several times a second.
    pub fn tick(&mut self) {
        self.runs.store_an_old_body(&mut self.cx);
        self.audits.start_audit(&mut self.cx);
        self.audits.start_turn(&mut self.cx);
        self.receipts.review_followers(&mut self.cx, &mut self.audits);
        self.runs.release_suspects(&self.cx);
        self.runs.review_rolls(&mut self.cx);
        self.review_spares();
        self.audits.record_waits(&mut self.cx);
        while let Some((task, is_later)) = self.cx.tasks.next_due(self.cx.now) {
            if let Work::Account(_) = task.work {
                self.retire(task.number);
                self.receipts.account(&mut self.cx, &mut self.audits, task.run);
            } else if let Work::Sign(sign) = &task.work {
                // They take whatever numbers are next.
                self.retire(task.number);
                sign.drafts.iter().for_each(|draft| {
                    self.receipts.account(&mut self.cx, &mut self.audits, draft.run)
                });
            } else if let Work::Audit(_) = task.work {
                if self.audits.resume() {
                    self.cx.emit(Event::Run(task));
                } else {
                    self.cx.try_again(TASK_RETRY_DELAY, task, false);
                }
            } else if self.runs.run(task.run).is_none()
                && !self.cx.journals.contains_key(&task.run)
                && self.cx.doubts.of_task(task.number).is_none()
                && !matches!(task.work, Work::KeepEarly(..))
            {
                self.retire(task.number);
            } else if is_later {
                self.cx.tasks.push_later(task);
                self.start_what_waits();
            } else {
                self.cx.emit(Event::Run(task));
            }
        }
    }

    /// In this order, since a replay that has become needless may be all that the others wait for.
    fn start_what_waits(&mut self) {
        self.runs.start_later(&mut self.cx);
        self.audits.start_audit(&mut self.cx);
        self.receipts.draw_up_receipts(&mut self.cx, &mut self.audits);
    }

    fn retire(&mut self, task: u64) {
        self.cx
            .tasks
            .close(task)
            .into_iter()
            .for_each(|run| self.runs.forget_if_over(&self.cx, run));
        self.cx.key_waits.remove(task);
        self.cx.close_doubt(task);
        for (task, outcome) in self.filing.end(task) {
            self.computed(task, outcome);
        }
        self.cx.tasks.end_later(task);
        self.start_what_waits();
    }

    fn audit_done(&mut self, audit: &Audit, mut audited: Audited) {
        self.audits.charge_for(&self.cx, audit, &audited);
        self.convict(std::mem::take(&mut audited.convictions));
        match self.audits.audited(&mut self.cx, audit, audited) {
            Sequel::Receipt => self.receipts.account(&mut self.cx, &mut self.audits, audit.run),
            Sequel::Nothing => {
                self.receipts.drop_journal(&mut self.cx, &mut self.audits, audit.run, Vec::new())
            }
            Sequel::MoreAudits => {}
        }
    }

    /// A slice of the task only gives errors. The task is tried again, and holds up no other run's.
    /// A day after its run has ended, it does without the slice.
    fn cannot_read(&mut self, mut task: Task, what: String) {
        let (run, is_overdue) = (task.run, self.audits.has_long_been_unread(&self.cx, task.run));
        tracing::warn!(%run, "a slice cannot be read: {what}");
        match &mut task.work {
            Work::Audit(audit) => {
                audit.is_overdue = is_overdue;
                self.audits.end(audit);
                self.cx.try_again(BETWEEN_AUDITS, task, false);
                self.start_what_waits();
            }
            _ if is_overdue => self.finished(task, Err(TaskError::Lost(what))),
            _ => self.stall(task, TASK_RETRY_DELAY),
        }
    }

    fn cannot_keep_early(&mut self, task: Task, error: TaskError) {
        if self.runs.still_keeps_early(&self.cx, task.run) {
            tracing::warn!(run = %task.run, "its early steps cannot be recorded yet: {error}");
            return self.stall(task, SECOND);
        }
        tracing::error!(run = %task.run, "its early steps stay unpaid: {error}");
        self.retire(task.number);
    }
}
