//! Evidence holds the chunk's keys, so nobody can be convicted or cleared in a chunk until they are mended.
//!
//! If no worker [hands it back](super::key_recalls), the task that lacks a key is tried again for as long as that takes, and the run's journal and
//! witness stay. A key may never be mended, so a circuit with too many such runs is paused.
//!
//! The run's receipt waits for a day. The run is then *overdue*: its receipt pays all whom no open
//! trial could convict, and the run stays as unsolved. Once the key is mended, a second receipt pays
//! those who are then cleared.

use std::collections::BTreeSet;

use shardproof_accountable::Run;
use shardproof_digest::Digest;
use shardproof_protocol::{Address, Id};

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

/// A task that waits for a damaged key.
pub struct KeyWait {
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
        if matches!(error, TaskError::Unreadable(..)) && is_awaited && self.is_asking(task.run) {
            tracing::warn!(run = %task.run, "a task will be tried again: {error}");
            return self.stall(task, TASK_RETRY_DELAY);
        }
        let suspect = self.take_suspect(&task);
        let barred = if may_convict { self.relapsed(&task, suspect) } else { Vec::new() };
        if barred.is_empty() {
            self.fail_unless_spared(&task, error);
        } else if is_awaited {
            tracing::error!(run = %task.run, ?barred, "benched workers have spoiled it: {error}");
            self.emit(Event::Stuck(task.run));
        }
        let (run, since) = (task.run, self.now);
        let record = self.journals.get(&run).map(|it| &it.record);
        let of_run = record.map(|it| (it.tenant.clone(), it.inputs.cut, it.inputs.upload));
        let doubt = self.doubts.get(&task.number).map(|it| &it.record);
        let of_doubt = doubt.map(|it| (it.job.tenant.clone(), it.cut, it.upload));
        let Some((tenant, cut, upload)) = of_run.or(of_doubt).filter(|_| may_convict) else {
            return self.retire(task.number);
        };
        self.bench(cut, suspect, &barred);
        let day_ends = since + self.patience_left(run, PATIENCE);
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
        let wait = self.key_waits.entry(task.number).or_insert(wait);
        let waited = self.now - wait.since;
        if wait.overdue_at <= self.now {
            self.stop_waiting(run);
        }
        self.stall(task, (waited / 8).clamp(SECOND, LONGEST_DELAY));
    }

    /// An audit lacks the key for the trials of these workers. If that is one worker, it is benched,
    /// as the leader whose blame first lacked the key had benched it.
    pub(super) fn await_key(&mut self, run: Id, key: KeyName, untried: &BTreeSet<Address>) {
        let task = self.task(run, Work::AwaitKey(key));
        self.tasks
            .insert(task.number, (run, untried.first().copied().filter(|_| untried.len() == 1)));
        self.emit(Event::Run(task));
    }

    fn stop_waiting(&mut self, run: Id) {
        for wait in self.key_waits.values_mut().filter(|wait| wait.run == run) {
            wait.overdue_at = self.now + PATIENCE;
        }
        let has_ended = self.journals.contains_key(&run) && !self.is_live(run);
        if has_ended && !self.audits.unsolved.contains(&run) {
            self.overdue.insert(run);
        }
    }

    /// Whether the run's audit and its receipt must wait.
    pub(super) fn awaits_tasks(&self, run: Id) -> bool {
        self.awaits_work(run) || self.awaits_spares(run)
    }

    /// Whether it has a task that those must wait for.
    pub(super) fn awaits_work(&self, run: Id) -> bool {
        let is_excused = |task| self.overdue.contains(&run) && self.key_waits.contains_key(task);
        self.replays.has(run)
            || self.tasks.iter().any(|(task, (of, _))| *of == run && !is_excused(task))
            || self.has_false_lot(run)
    }

    fn key_waits_of(&self, run: Id) -> impl Iterator<Item = &KeyWait> {
        self.key_waits.values().filter(move |wait| wait.run == run)
    }

    pub(super) fn lacks_a_key(&self, run: Id) -> bool {
        self.key_waits_of(run).next().is_some()
    }

    /// Whether it has lacked one for so long that no other run's receipt waits for its audit.
    pub(super) fn has_long_lacked_a_key(&self, run: Id) -> bool {
        self.key_waits_of(run).any(|wait| wait.day_ends <= self.now)
    }

    /// Each with its run, and how much of the day has passed.
    pub(super) fn waits_for_keys(&self) -> impl Iterator<Item = (Id, Time)> {
        self.key_waits.values().map(|it| (it.run, PATIENCE - it.day_ends.saturating_sub(self.now)))
    }

    /// Those whose doubted replies in this run cannot be judged until a key is mended.
    pub(super) fn doubted_without_key(&self, run: Id) -> Vec<Address> {
        self.key_waits_of(run).flat_map(|wait| &wait.doubted).copied().collect()
    }

    /// A registration has stored this cut's keys, so the tasks that wait for them need no delay.
    pub(crate) fn keys_stored(&mut self, cut: Digest) {
        let own = self.key_waits.iter().filter(|(_, wait)| wait.cut == cut);
        self.wake(&own.map(|(&task, _)| task).collect());
    }

    pub(super) fn tasks_without(&self, key: Digest) -> impl Iterator<Item = u64> {
        self.key_waits.iter().filter(move |(_, wait)| wait.key == key).map(|(&task, _)| task)
    }

    /// The one worker whom the task would convict. From now on it waits on the bench instead.
    fn take_suspect(&mut self, task: &Task) -> Option<Address> {
        let suspect = self.tasks.get_mut(&task.number).and_then(|(_, suspect)| suspect.take());
        match self.doubts.get(&task.number).map(|it| &it.record.replies[..]) {
            Some([only]) => Some(only.worker),
            _ => suspect,
        }
    }

    /// Those whom another run has benched, and whose answers may be why this one needs the task.
    /// Their word must not fail its job.
    fn relapsed(&self, task: &Task, suspect: Option<Address>) -> Vec<Address> {
        let Some(live) = self.runs.get(&task.run) else { return Vec::new() };
        let signers = || live.run.journal().signers().into_iter().chain(doubted(&task.work));
        let suspects: BTreeSet<_> = suspect.map_or_else(|| signers().collect(), |it| [it].into());
        let earlier = self.key_waits.values().filter(|it| it.run != task.run);
        let benched = earlier.filter(|it| it.cut == live.places.spec.cut).flat_map(|it| it.suspect);
        suspects.intersection(&benched.collect()).copied().collect()
    }

    /// Only its trial could tell whether a suspect is honest. Until then it may work for other cuts,
    /// where a lie would convict it. In this one a lie would cost a run, so it is the last resort.
    fn bench(&mut self, cut: Digest, suspect: Option<Address>, barred: &[Address]) {
        if suspect.is_some_and(|worker| self.benched.entry(cut).or_default().insert(worker)) {
            self.news.extend(self.runs.keys());
        }
        barred.iter().for_each(|&worker| self.with_runs_of(cut, |run| run.suspend(worker)));
    }

    pub(super) fn barred(&self, cut: Digest) -> impl Iterator<Item = Address> {
        self.key_waits.values().filter(move |it| it.cut == cut).flat_map(|it| &it.barred).copied()
    }

    fn with_runs_of(&mut self, cut: Digest, call: impl Fn(&mut Run)) {
        for (&id, live) in self.runs.iter_mut().filter(|(_, it)| it.places.spec.cut == cut) {
            call(&mut live.run);
            self.news.push(id);
        }
    }

    /// Once no trial waits for a cut's keys, each of its suspects has been convicted or cleared.
    pub(super) fn release_suspects(&mut self) {
        let is_mended = |cut: &Digest| self.key_waits.values().all(|wait| wait.cut != *cut);
        for (cut, all) in Vec::from_iter(self.benched.extract_if(.., |cut, _| is_mended(cut))) {
            self.with_runs_of(cut, |run| all.iter().for_each(|&worker| run.reinstate(worker)));
        }
    }

    /// The witnesses that stay for a damaged key. That is no tenant's fault.
    pub fn uploads_kept_for_keys(&self) -> BTreeSet<Id> {
        self.key_waits.values().map(|wait| wait.upload).collect()
    }

    /// What each circuit's runs wait for. Nothing but refusing new jobs bounds their number without
    /// forgetting a lie.
    pub(crate) fn pauses(&self) -> Pauses {
        let (mut pauses, mut runs) = (Pauses::new(), BTreeSet::new());
        for KeyWait { key, run, tenant, cut, barred, .. } in self.key_waits.values() {
            runs.insert((tenant, *run));
            let pause = pauses.entry((tenant.clone(), *cut)).or_default();
            (pause.key, pause.bars_workers) =
                (Some(*key), pause.bars_workers || !barred.is_empty());
        }
        for (run, record) in self.trials_without_slices() {
            runs.insert((&record.tenant, run));
            let pause = pauses.entry((record.tenant.clone(), record.inputs.cut)).or_default();
            pause.witnesses.insert((record.batch, record.statement));
        }
        for ((tenant, _), pause) in &mut pauses {
            pause.refuses_jobs = runs.iter().filter(|it| it.0 == tenant).count() >= MOST_WAITING
                || self.key_waits.values().filter(|it| it.tenant == *tenant).count()
                    >= MOST_REPLAYS_WAITING;
        }
        pauses
    }
}
