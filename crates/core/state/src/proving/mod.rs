//! Carries out what each [`Run`](shardproof_accountable::Run) asks for: its records become commits,
//! its computations become tasks, and its verdicts become bans. A run's journal ends as a receipt.
//!
//! It has no I/O of its own. It describes that as [`tasks`], which the driver runs.

mod acceptance;
mod allowlists;
mod audits;
mod bodies;
mod damaged_keys;
mod doubts;
mod early;
mod key_recalls;
mod lost_slices;
mod marking;
mod patience;
mod pieces;
mod places;
mod receipts;
mod replays;
mod runs;
mod spares;
pub mod tasks;
mod verdicts;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use shardproof_accountable::{self as accountable, Durable};
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id, Recall, api::Overview};
use shardproof_prover::Grouping;
use shardproof_writes::{MAX_WRITES, Write};

pub(crate) use self::places::HeldInputs;
pub use self::{
    acceptance::Acceptance,
    places::{Places, chunk_keys, slice_source},
    tasks::{Done, Task, Work},
    verdicts::Conviction,
};
use self::{
    audits::Audits, damaged_keys::KeyWait, doubts::Doubt, early::Early, key_recalls::KeyRecalls,
    lost_slices::SliceWait, receipts::Feed, replays::Replays, runs::Live, spares::Spares,
};
use crate::{
    instruments::Instruments,
    panics::{Handling, STRIKES_ALLOWED},
    proofs::Proved,
    records::{
        Convict, Effort, FailureRecord, Journal, ProvingRecords, Stored, VerdictRecord, Verdicts,
    },
    spec::RunSpec,
    task_error::TaskError,
    time::{MILLISECOND, SECOND, Time},
};

const TASK_RETRY_DELAY: Time = 250 * MILLISECOND;
/// A panic may come again, but it may also have been for want of a thread.
const AFTER_A_PANIC: Time = 60 * SECOND;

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
    rules: Rules,
    now: Time,
    rng: ChaCha12Rng,
    journals: BTreeMap<Id, Journal>,
    runs: BTreeMap<Id, Live>,
    early: Early,
    /// The runs that earlier leaders recorded.
    inherited: BTreeSet<Id>,
    /// The runs that the scheduler should read again at once.
    news: Vec<Id>,
    verdicts: Verdicts,
    convicts: BTreeSet<Address>,
    /// Liars whose evidence a task is storing, and the tasks that found the same liars meanwhile.
    filing: BTreeMap<Address, u64>,
    behind_filing: Vec<(Task, accountable::Outcome)>,
    acceptances: VecDeque<(Time, Acceptance)>,
    audits: Audits,
    replays: Replays,
    /// By the task that waits.
    key_waits: BTreeMap<u64, KeyWait>,
    key_recalls: KeyRecalls,
    /// The workers who have sessions.
    connected: BTreeSet<Address>,
    /// For each ended run with a slice that only gives errors, when its receipt does without that.
    unread_until: BTreeMap<Id, Time>,
    /// How long each run's receipt had waited for damaged data, as it is on record.
    waited: BTreeMap<Id, Time>,
    /// The runs whose receipts no longer wait for those tasks.
    overdue: BTreeSet<Id>,
    /// By run.
    slice_waits: BTreeMap<Id, SliceWait>,
    /// For each cut with a damaged key, the suspects whose trials wait for it.
    benched: BTreeMap<Digest, BTreeSet<Address>>,
    spares: Spares,
    feed: Feed,
    failed_attempts: u64,
    /// Each task that is not over, with its run and the worker whom it probably convicts.
    tasks: BTreeMap<u64, (Id, Option<Address>)>,
    tasks_so_far: u64,
    /// Those that began with the latest request that the leader answered as the last resort.
    last_resort: Range<u64>,
    /// By the task that replays it.
    doubts: BTreeMap<u64, Doubt>,
    /// Those whose slices are lost, by run. Its audit replays them.
    sliceless_doubts: BTreeMap<Id, Vec<Doubt>>,
    /// Replays that no run waits for. They run one at a time, and the number is of the one that does.
    later: (VecDeque<Task>, Option<u64>),
    /// When each is tried again, and whether it is one of those replays.
    stalled: VecDeque<(Time, Task, bool)>,
    events: VecDeque<Event>,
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
        let (void, ended): (Vec<_>, Vec<_>) =
            ended.partition(|it| it.1.record.is_of_unanswered_lots());
        let void = Vec::from_iter(void.into_iter().map(|(&run, _)| run));
        let ended = ended.into_iter().map(|(&run, _)| Event::OnceDurable(Next(run, Move::Account)));
        strays.append(&mut verdicts.strays);
        let strays = strays.chunks(MAX_WRITES).map(|keys| keys.iter().cloned().map(Write::Delete));
        let key_recalls = KeyRecalls::new(now, feed.count > 0 || !journals.is_empty());
        let mut proving = Self {
            rules,
            now,
            rng: ChaCha12Rng::from_seed(seed),
            events: strays.map(|deletes| Event::Commit(deletes.collect())).chain(ended).collect(),
            inherited: journals.keys().copied().collect(),
            journals,
            runs: BTreeMap::new(),
            early: Early::default(),
            news: Vec::new(),
            convicts: verdicts.convicts.iter().copied().map(Convict::worker).collect(),
            filing: BTreeMap::new(),
            behind_filing: Vec::new(),
            verdicts,
            acceptances: VecDeque::new(),
            audits: Audits::new(unsolved, first_receipts),
            replays: Replays::default(),
            feed: Feed::new(history, fork, feed, receipts),
            spares: Spares::default(),
            failed_attempts: 0,
            tasks: BTreeMap::new(),
            tasks_so_far: 0,
            last_resort: 0..0,
            key_waits: BTreeMap::new(),
            key_recalls,
            connected: BTreeSet::new(),
            unread_until: BTreeMap::new(),
            waited,
            overdue: BTreeSet::new(),
            slice_waits: BTreeMap::new(),
            benched: BTreeMap::new(),
            doubts: BTreeMap::new(),
            sliceless_doubts: BTreeMap::new(),
            later: Default::default(),
            stalled: VecDeque::new(),
        };
        void.into_iter().for_each(|run| proving.drop_journal(run, Vec::new()));
        doubts.into_iter().for_each(|(key, doubt)| proving.take_over_doubt(key, doubt));
        proving.await_holders();
        proving.start_later();
        proving
    }

    /// Sets the time of the calls that follow.
    pub fn at(&mut self, now: Time) {
        self.now = now;
    }

    /// The oldest event that has not been taken.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(crate) fn take_news(&mut self) -> Vec<Id> {
        std::mem::take(&mut self.news)
    }

    /// Makes a move whose wait is over.
    pub fn proceed(&mut self, next: Durable<Next>) {
        let Next(id, _) = *next;
        let _handling = Handling(id);
        match next
            .narrow(|Next(_, next)| if let Move::Proceed(it) = next { Ok(it) } else { Err(next) })
        {
            Ok(next) => self.proceed_if_saved(id, next),
            Err(Move::TakeUp(spec, manifest)) => self.take_up(*spec, manifest),
            Err(_) => self.account(id),
        }
    }

    /// Takes the result of a task. One that could not reach the blob store is tried again.
    pub fn finished(&mut self, task: Task, result: Result<Done, TaskError>) {
        let (id, _handling) = (task.run, Handling(task.run));
        if let Work::KeepKey(key, _) = task.work {
            if let Err(error) = result {
                tracing::error!(%key, "a key that was handed back cannot be stored: {error}");
            }
            self.key_kept(key);
            return self.retire(task.number);
        }
        match (result, &task.work) {
            (Ok(Done::Computed(outcome)), _) => return self.computed(task, *outcome),
            (Ok(Done::Filed(convictions)), _) => return self.filed(task, convictions),
            (Ok(Done::Judged(convictions)), _) => self.convict(convictions),
            (Ok(Done::Loaded(loaded)), _) => self.loaded(loaded.0, loaded.1),
            (Ok(Done::Put), _) => self.body_saved(id),
            (Err(_), Work::Put(..)) if self.needs_no_bodies(id) => self.body_saved(id),
            (Ok(Done::EarlyKept(manifest)), _) => self.record_early(id, manifest),
            (Err(error), Work::KeepEarly(..)) => return self.cannot_keep_early(task, error),
            (Ok(Done::Proved(it)), _) => {
                self.runs.entry(id).and_modify(|live| live.proved = Some(it));
            }
            (Ok(Done::Audited(audited)), work) => {
                let Work::Audit(audit) = work else { unreachable!("only an audit gives that") };
                self.audited(audit, audited);
            }
            (Err(error), Work::Audit(it)) if it.sitting.is_some() => self.turn_failed(it, error),
            (Ok(Done::Drafted(draft)), _) => self.drafted(*draft),
            (Ok(Done::Signed(receipts)), _) => self.signed(receipts),
            (Err(TaskError::Bug(error)), Work::Account(_) | Work::Sign(_)) => {
                tracing::error!(run = %id, "its receipt will be tried again: {error}");
                return self.stall(task, AFTER_A_PANIC);
            }
            (Err(error), Work::MakeSpares(_) | Work::KeepSpare(..))
                if !(matches!(error, TaskError::Transient(_)) && self.may_need_spares(id)) =>
            {
                tracing::error!(run = %id, "a chunk in doubt gets no spare copy of its slices: {error}");
                self.spares_made(id, Vec::new());
            }
            (Err(error), Work::Account(_) | Work::Sign(_))
            | (Err(error @ TaskError::Transient(_)), _) => {
                tracing::warn!(run = %id, "a task will be tried again: {error}");
                return self.stall(task, TASK_RETRY_DELAY);
            }
            (Ok(Done::KeyMended), _) => {}
            (Ok(Done::SparesMade(lost)), _) => self.spares_made(id, lost),
            // The proof will fail with all its answers on record, and blame then lacks the same.
            (Err(error), Work::Compute(it)) if it.computation.is_early() => {
                tracing::warn!(run = %id, "a chunk cannot be replayed early: {error}");
                self.with_run(id, accountable::Run::adjourn);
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
                self.try_again(AFTER_A_PANIC, task, false);
                return self.start_what_waits();
            }
            (Err(error @ TaskError::Lost(_)), _) => {
                self.put_off_trials(&task);
                self.leave_doubt_to_audit(&task);
                self.fail_unless_spared(&task, error);
            }
            (Err(error), _) => self.fail_unless_spared(&task, error),
        }
        self.publish_if_saved(id);
        self.retire(task.number);
    }

    fn fail_unless_spared(&mut self, task: &Task, error: TaskError) {
        let is_spared = match &task.work {
            Work::Compute(it) => it.computation.is_only_for_evidence(),
            work => matches!(work, Work::AwaitKey(_) | Work::Judge(_)),
        };
        match is_spared {
            true => {
                tracing::error!(run = %task.run, "some of its answers cannot be checked: {error}")
            }
            false => self.emit(Event::Failed(task.run, error.failure())),
        }
    }

    /// A task that waits to be tried again gives up its place, so that it holds up no other run's.
    fn stall(&mut self, task: Task, delay: Time) {
        match &task.work {
            work @ (Work::Account(_) | Work::Sign(_)) => self.feed.put_off(work),
            Work::Audit(audit) => self.audits.put_off(audit),
            _ => {}
        }
        let had_place = self.later.1.take_if(|running| *running == task.number).is_some();
        // Evidence does not queue again: the next replay may find the same liar, and wait for it.
        let is_later = match task.work {
            Work::File(..) => false,
            Work::Judge(_) => true,
            _ => had_place,
        };
        self.try_again(delay, task, is_later);
        self.start_what_waits();
    }

    fn try_again(&mut self, delay: Time, task: Task, is_later: bool) {
        let at = self.now + delay;
        self.stalled.insert(self.stalled.partition_point(|it| it.0 <= at), (at, task, is_later));
    }

    /// These tasks, if they wait to be tried again, need wait no longer.
    fn wake(&mut self, tasks: &BTreeSet<u64>) {
        if !tasks.is_empty() {
            let woken = self.stalled.iter_mut().filter(|(_, it, _)| tasks.contains(&it.number));
            woken.for_each(|(at, ..)| *at = self.now);
            self.stalled.make_contiguous().sort_by_key(|(at, ..)| *at);
        }
    }

    /// To be called several times a second.
    pub fn tick(&mut self) {
        self.store_old_bodies();
        self.start_audit();
        self.start_turn();
        self.review_followers();
        self.release_suspects();
        self.review_rolls();
        self.review_spares();
        self.record_waits();
        while let Some((_, task, is_later)) = self.stalled.pop_front_if(|it| it.0 <= self.now) {
            if let Work::Account(_) = task.work {
                self.retire(task.number);
                self.account(task.run);
            } else if let Work::Sign(sign) = &task.work {
                // They take whatever numbers are next.
                self.retire(task.number);
                sign.drafts.iter().for_each(|draft| self.account(draft.run));
            } else if let Work::Audit(_) = task.work {
                if self.audits.resume() {
                    self.emit(Event::Run(task));
                } else {
                    self.try_again(TASK_RETRY_DELAY, task, false);
                }
            } else if !self.runs.contains_key(&task.run)
                && !self.journals.contains_key(&task.run)
                && !self.doubts.contains_key(&task.number)
                && !matches!(task.work, Work::KeepEarly(..))
            {
                self.retire(task.number);
            } else if is_later {
                self.later.0.push_back(task);
                self.start_what_waits();
            } else {
                self.emit(Event::Run(task));
            }
        }
    }

    /// Workers who alone answered for a chunk that failed a check, and await their trials.
    pub(crate) fn suspects(&self) -> impl Iterator<Item = Address> {
        self.tasks.values().filter_map(|(_, suspect)| *suspect)
    }

    /// Whether too many terms have ended in a panic while this run was handled.
    pub(crate) fn has_struck_out(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|journal| journal.record.poison_jobs > STRIKES_ALLOWED)
    }

    pub(crate) fn journals(&self) -> BTreeSet<Id> {
        self.journals.keys().copied().collect()
    }

    /// Fills in its counts.
    pub fn count(&self, overview: &mut Overview) {
        (overview.verdicts, overview.failed_attempts) = (self.verdicts.count, self.failed_attempts);
        overview.unreadable_records += self.verdicts.lost_pages;
    }

    fn is_live(&self, run: Id) -> bool {
        self.journals.get(&run).is_some_and(|journal| journal.record.proved.is_none())
    }

    /// Whether the workers' part in the run goes on. It may not be acknowledged yet.
    fn is_asking(&self, run: Id) -> bool {
        self.runs.get(&run).is_some_and(|live| !live.is_over)
    }

    fn has_tasks(&self, run: Id) -> bool {
        self.tasks.values().any(|(of, _)| *of == run)
    }

    fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    fn once_durable(&mut self, run: Id, next: Move) {
        self.emit(Event::OnceDurable(Next(run, next)));
    }

    fn task(&mut self, run: Id, work: Work) -> Task {
        let suspect = match &work {
            Work::Compute(it) => it.computation.suspect(),
            Work::Judge(doubt) => doubt.false_lots_signer(),
            _ => None,
        };
        self.tasks_so_far += 1;
        self.tasks.insert(self.tasks_so_far, (run, suspect));
        Task { number: self.tasks_so_far, run, work }
    }

    fn spawn(&mut self, run: Id, work: Work) {
        let task = self.task(run, work);
        self.emit(Event::Run(task));
    }

    /// In this order, since a replay that has become needless may be all that the others wait for.
    fn start_what_waits(&mut self) {
        self.start_later();
        self.start_audit();
        self.draw_up_receipts();
    }

    fn start_later(&mut self) {
        while self.later.1.is_none()
            && let Some(mut task) = self.later.0.pop_front()
        {
            if matches!(&task.work, Work::Compute(it) if it.computation.is_needless(&self.convicts))
            {
                self.tasks.remove(&task.number);
                self.key_waits.remove(&task.number);
                self.forget_if_over(task.run);
            } else {
                if let Work::Judge(doubt) = &mut task.work {
                    // One bundle for each liar is enough.
                    doubt.replies.retain(|it| !self.convicts.contains(&it.worker));
                }
                self.later.1 = Some(task.number);
                self.emit(Event::Run(task));
            }
        }
    }

    fn retire(&mut self, task: u64) {
        self.tasks.remove(&task).into_iter().for_each(|(run, _)| self.forget_if_over(run));
        self.key_waits.remove(&task);
        self.close_doubt(task);
        self.filing.retain(|_, filer| *filer != task);
        for (task, outcome) in std::mem::take(&mut self.behind_filing) {
            self.computed(task, outcome);
        }
        self.later.1.take_if(|running| *running == task);
        self.start_what_waits();
    }
}
