//! Evidence holds the chunk's keys, so nobody can be convicted or cleared in a chunk until they are mended.
//!
//! If no worker [hands it back](super::key_recalls), the task that lacks a key is tried again for as long as that takes, and the run's journal and
//! witness stay. A key may never be mended, so a circuit with too many such runs is paused.
//!
//! The run's receipt waits for a day. The run is then *overdue*: its receipt pays all whom no open
//! trial could convict, and the run stays as unsolved. Once the key is mended, a second receipt pays
//! those who are then cleared.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id};

use super::context::Context;
use super::{
    Event, Proving, TASK_RETRY_DELAY,
    tasks::{Task, Work},
};
use crate::{
    ledger::Pauses,
    task_error::{KeyName, TaskError},
    time::{SECOND, Time},
};

/// Once so many runs of a tenant wait for damaged data, each circuit that has one is paused.
const MOST_WAITING: usize = 64;
/// Or so many of its replays. Each has a record, and anybody can sign junk.
const MOST_REPLAYS_WAITING: usize = 512;
const LONGEST_DELAY: Time = 60 * SECOND;
/// How long a receipt waits for a key.
const PATIENCE: Time = 24 * 3600 * SECOND;

/// By the task that waits.
#[derive(Default)]
pub struct KeyWaits(BTreeMap<u64, KeyWait>);

impl KeyWaits {
    pub fn has(&self, task: u64) -> bool {
        self.0.contains_key(&task)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn remove(&mut self, task: u64) {
        self.0.remove(&task);
    }
}

/// A task that waits for a damaged key.
struct KeyWait {
    key: Digest,
    since: Time,
    /// When the run will have waited for a day, under this leader and earlier ones.
    day_ends: Time,
    /// When the run's receipt next tries to do without it.
    overdue_at: Time,
    /// The signers of the doubted replies that the task judges. An audit finds all other suspects.
    doubted: Vec<Address>,
    /// Whom the task has benched.
    suspect: Option<Address>,
    /// Those who were benched already, and may have spoiled this run too. No run of the cut asks them.
    barred: Vec<Address>,
    run: Id,
    tenant: String,
    cut: Digest,
    upload: Id,
}

fn doubted(work: &Work) -> Vec<Address> {
    let replies = match work {
        Work::Compute(it) => it.computation.doubted().map(|(_, replies)| replies),
        Work::Judge(doubt) => Some(doubt.replies.clone()),
        _ => None,
    };
    replies.into_iter().flatten().map(|reply| reply.worker).collect()
}

impl Proving {
    pub(super) fn lacks_key(&mut self, task: Task, key: Digest, error: TaskError) {
        let may_convict = !matches!(&task.work, Work::Compute(it) if !it.computation.may_convict());
        let is_awaited =
            matches!(&task.work, Work::Compute(it) if !it.computation.is_only_for_evidence());
        // Errors prove no loss, so they fail no job.
        if matches!(error, TaskError::Unreadable(..)) && is_awaited && self.runs.is_asking(task.run)
        {
            tracing::warn!(run = %task.run, "a task will be tried again: {error}");
            return self.stall(task, TASK_RETRY_DELAY);
        }
        let suspect = self.cx.take_suspect(&task);
        let barred = if may_convict { self.relapsed(&task, suspect) } else { Vec::new() };
        if barred.is_empty() {
            self.cx.fail_unless_spared(&task, error);
        } else if is_awaited {
            tracing::error!(run = %task.run, ?barred, "benched workers have spoiled it: {error}");
            self.cx.emit(Event::Stuck(task.run));
        }
        let (run, since) = (task.run, self.cx.now);
        let record = self.cx.journals.get(&run).map(|it| &it.record);
        let of_run = record.map(|it| (it.tenant.clone(), it.inputs.cut, it.inputs.upload));
        let doubt = self.cx.doubts.of_task(task.number);
        let of_doubt = doubt.map(|it| (it.job.tenant.clone(), it.cut, it.upload));
        let Some((tenant, cut, upload)) = of_run.or(of_doubt).filter(|_| may_convict) else {
            return self.retire(task.number);
        };
        self.runs.bench(cut, suspect, &barred);
        let day_ends = since + self.audits.patience_left(run, PATIENCE);
        let (overdue_at, doubted) = (day_ends, doubted(&task.work));
        let wait = KeyWait {
            key,
            since,
            day_ends,
            overdue_at,
            doubted,
            suspect,
            barred,
            run,
            tenant,
            cut,
            upload,
        };
        let wait = self.cx.key_waits.0.entry(task.number).or_insert(wait);
        let waited = self.cx.now - wait.since;
        if wait.overdue_at <= self.cx.now {
            self.stop_waiting(run);
        }
        self.stall(task, (waited / 8).clamp(SECOND, LONGEST_DELAY));
    }

    fn stop_waiting(&mut self, run: Id) {
        for wait in self.cx.key_waits.0.values_mut().filter(|wait| wait.run == run) {
            wait.overdue_at = self.cx.now + PATIENCE;
        }
        self.audits.make_overdue(&self.cx, run);
    }

    /// A registration has stored this cut's keys, so the tasks that wait for them need no delay.
    pub(crate) fn keys_stored(&mut self, cut: Digest) {
        let own = self.cx.key_waits.0.iter().filter(|(_, wait)| wait.cut == cut);
        self.cx.tasks.wake(self.cx.now, &own.map(|(&task, _)| task).collect());
    }

    /// Those whom another run has benched, and whose answers may be why this one needs the task.
    /// Their word must not fail its job.
    fn relapsed(&self, task: &Task, suspect: Option<Address>) -> Vec<Address> {
        let Some(run) = self.runs.run(task.run) else { return Vec::new() };
        let signers = || run.journal().signers().into_iter().chain(doubted(&task.work));
        let suspects: BTreeSet<_> = suspect.map_or_else(|| signers().collect(), |it| [it].into());
        let earlier = self.cx.key_waits.0.values().filter(|it| it.run != task.run);
        let benched = earlier
            .filter(|it| it.cut == self.runs.places(task.run).spec.cut)
            .flat_map(|it| it.suspect);
        suspects.intersection(&benched.collect()).copied().collect()
    }

    /// The witnesses that stay for a damaged key. That is no tenant's fault.
    pub fn uploads_kept_for_keys(&self) -> BTreeSet<Id> {
        self.cx.key_waits.0.values().map(|wait| wait.upload).collect()
    }

    /// What each circuit's runs wait for. Nothing but refusing new jobs bounds their number without
    /// forgetting a lie.
    pub(crate) fn pauses(&self) -> Pauses {
        let (mut pauses, mut runs) = (Pauses::new(), BTreeSet::new());
        for KeyWait { key, run, tenant, cut, barred, .. } in self.cx.key_waits.0.values() {
            runs.insert((tenant, *run));
            let pause = pauses.entry((tenant.clone(), *cut)).or_default();
            (pause.key, pause.bars_workers) =
                (Some(*key), pause.bars_workers || !barred.is_empty());
        }
        for (run, record) in self.audits.trials_without_slices(&self.cx) {
            runs.insert((&record.tenant, run));
            let pause = pauses.entry((record.tenant.clone(), record.inputs.cut)).or_default();
            pause.witnesses.insert((record.batch, record.statement));
        }
        for ((tenant, _), pause) in &mut pauses {
            pause.refuses_jobs = runs.iter().filter(|it| it.0 == tenant).count() >= MOST_WAITING
                || self.cx.key_waits.0.values().filter(|it| it.tenant == *tenant).count()
                    >= MOST_REPLAYS_WAITING;
        }
        pauses
    }
}

impl Context {
    /// An audit lacks the key for the trials of these workers. If that is one worker, it is benched,
    /// as the leader whose blame first lacked the key had benched it.
    pub fn await_key(&mut self, run: Id, key: KeyName, untried: &BTreeSet<Address>) {
        let suspect = untried.first().copied().filter(|_| untried.len() == 1);
        let task = self.tasks.add_against(suspect, run, Work::AwaitKey(key));
        self.emit(Event::Run(task));
    }

    fn key_waits_of(&self, run: Id) -> impl Iterator<Item = &KeyWait> {
        self.key_waits.0.values().filter(move |wait| wait.run == run)
    }

    pub fn lacks_a_key(&self, run: Id) -> bool {
        self.key_waits_of(run).next().is_some()
    }

    /// Whether it has lacked one for so long that no other run's receipt waits for its audit.
    pub fn has_long_lacked_a_key(&self, run: Id) -> bool {
        self.key_waits_of(run).any(|wait| wait.day_ends <= self.now)
    }

    /// Each with its run, and how much of the day has passed.
    pub fn waits_for_keys(&self) -> impl Iterator<Item = (Id, Time)> {
        self.key_waits
            .0
            .values()
            .map(|it| (it.run, PATIENCE - it.day_ends.saturating_sub(self.now)))
    }

    /// Those whose doubted replies in this run cannot be judged until a key is mended.
    pub fn doubted_without_key(&self, run: Id) -> Vec<Address> {
        self.key_waits_of(run).flat_map(|wait| &wait.doubted).copied().collect()
    }

    pub fn tasks_without(&self, key: Digest) -> impl Iterator<Item = u64> {
        self.key_waits.0.iter().filter(move |(_, wait)| wait.key == key).map(|(&task, _)| task)
    }

    /// The one worker whom the task would convict. From now on it waits on the bench instead.
    fn take_suspect(&mut self, task: &Task) -> Option<Address> {
        let suspect = self.tasks.take_suspect(task.number);
        match self.doubts.of_task(task.number).map(|it| &it.replies[..]) {
            Some([only]) => Some(only.worker),
            _ => suspect,
        }
    }

    pub fn barred(&self, cut: Digest) -> impl Iterator<Item = Address> {
        self.key_waits.0.values().filter(move |it| it.cut == cut).flat_map(|it| &it.barred).copied()
    }

    pub fn lacks_a_key_of(&self, cut: Digest) -> bool {
        self.key_waits.0.values().any(|wait| wait.cut == cut)
    }
}
