//! Evidence holds the chunk's keys, so nobody can be convicted or cleared in a chunk until they are mended.
//!
//! The task that lacks a key is tried again for as long as that takes. The run's receipt waits for
//! it as for any task, and so its journal and its witness stay. A key may never be mended, so a
//! circuit with too many such runs is paused.

use std::collections::BTreeSet;

use shardproof_circuit::Digest;
use shardproof_protocol::Id;

use super::{
    Proving,
    tasks::{Task, Work},
};
use crate::{
    ledger::Pauses,
    setback::Setback,
    time::{SECOND, Time},
};

/// Once so many runs of a tenant wait for damaged data, each circuit that has one is paused.
const MOST_WAITING: usize = 64;
/// Or so many of its replays. Each has a record, and anybody can sign junk.
const MOST_REPLAYS_WAITING: usize = 512;
const LONGEST_DELAY: Time = 60 * SECOND;

/// A task that waits for a damaged key.
pub struct KeyWait {
    key: Digest,
    since: Time,
    run: Id,
    tenant: String,
    cut: Digest,
    upload: Id,
}

impl Proving {
    pub(super) fn lacks_key(&mut self, task: Task, key: Digest, error: Setback) {
        self.fail_unless_spared(&task, error);
        let may_convict = !matches!(&task.work, Work::Compute(it) if !it.computation.may_convict());
        let (run, since) = (task.run, self.now);
        let record = self.journals.get(&run).map(|it| &it.record);
        let of_run = record.map(|it| (it.tenant.clone(), it.inputs.cut, it.inputs.upload));
        let doubt = self.doubts.get(&task.number).map(|it| &it.record);
        let of_doubt = doubt.map(|it| (it.job.tenant.clone(), it.cut, it.upload));
        let Some((tenant, cut, upload)) = of_run.or(of_doubt).filter(|_| may_convict) else {
            return self.retire(task.number);
        };
        self.bench_suspect(&task, cut);
        let wait = KeyWait { key, since, run, tenant, cut, upload };
        let waited = self.now - self.key_waits.entry(task.number).or_insert(wait).since;
        self.stall(task, (waited / 8).clamp(SECOND, LONGEST_DELAY));
    }

    /// A registration has stored this cut's keys, so the tasks that wait for them need no delay.
    pub(crate) fn keys_stored(&mut self, cut: Digest) {
        for (at, task, _) in &mut self.stalled {
            if self.key_waits.get(&task.number).is_some_and(|wait| wait.cut == cut) {
                *at = self.now;
            }
        }
        self.stalled.make_contiguous().sort_by_key(|(at, ..)| *at);
    }

    /// Only its trial could tell whether a suspect is honest. Until then it may work for other cuts,
    /// where a lie would convict it, and not for this one, where a lie would fail the job.
    fn bench_suspect(&mut self, task: &Task, cut: Digest) {
        let suspect = self.tasks.get_mut(&task.number).and_then(|(_, suspect)| suspect.take());
        let benched = match self.doubts.get(&task.number).map(|it| &it.record.replies[..]) {
            Some([only]) => Some(only.worker),
            _ => suspect,
        };
        if benched.is_some_and(|worker| self.benched.entry(cut).or_default().insert(worker)) {
            self.review_runs();
        }
    }

    /// Once no trial waits for a cut's keys, each of its suspects has been convicted or cleared.
    pub(super) fn release_suspects(&mut self) {
        let is_mended = |cut: &Digest| self.key_waits.values().all(|wait| wait.cut != *cut);
        if self.benched.extract_if(.., |cut, _| is_mended(cut)).count() > 0 {
            self.review_runs();
        }
    }

    fn review_runs(&mut self) {
        self.has_news = true;
        for id in Vec::from_iter(self.runs.keys().copied()) {
            self.with_run(id, |_| ());
        }
    }

    /// The witnesses that stay for a damaged key. That is no tenant's fault.
    pub fn uploads_kept_for_keys(&self) -> BTreeSet<Id> {
        self.key_waits.values().map(|wait| wait.upload).collect()
    }

    /// The circuits that must take no new job. Nothing else bounds what waits for their damaged
    /// keys and witnesses without forgetting a lie.
    pub(crate) fn pauses(&self) -> Pauses {
        let (mut pauses, mut runs) = (Pauses::new(), BTreeSet::new());
        for KeyWait { key, run, tenant, cut, .. } in self.key_waits.values() {
            if runs.insert((tenant, *run)) {
                pauses.entry((tenant.clone(), *cut)).or_default().key = Some(*key);
            }
        }
        for (run, record) in self.trials_without_slices() {
            runs.insert((&record.tenant, run));
            let pause = pauses.entry((record.tenant.clone(), record.inputs.cut)).or_default();
            pause.witnesses.insert((record.batch, record.statement));
        }
        pauses.retain(|(tenant, _), _| {
            runs.iter().filter(|it| it.0 == tenant).count() >= MOST_WAITING
                || self.key_waits.values().filter(|it| it.tenant == *tenant).count()
                    >= MOST_REPLAYS_WAITING
        });
        pauses
    }
}
