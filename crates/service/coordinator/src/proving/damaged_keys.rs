//! Evidence holds the chunk's keys, so nobody can be convicted in a chunk until they are mended.
//!
//! The job fails at once, and its receipt waits for a while. After the receipt the run is *unsolved*:
//! its journal and its witness stay, and it is audited again once the key can be read. A key may
//! never be mended, so only so many runs are kept.

use std::collections::BTreeSet;

use shardproof_circuit::Digest;
use shardproof_protocol::Id;

use super::{
    Proving,
    tasks::{Task, Work},
};
use crate::{
    setback::Setback,
    time::{SECOND, Time},
};

/// So many receipts of one tenant may wait.
const MOST_WAITING: usize = 8;
/// So many witnesses of one tenant's circuit are kept after their receipts.
const MOST_KEPT: usize = 32;
const LONGEST_PAUSE: Time = 60 * SECOND;

impl Proving {
    pub(super) fn lacks_key(&mut self, task: Task, error: Setback) {
        self.fail_unless_spared(&task, error);
        let may_convict = !matches!(&task.work, Work::Compute(it) if !it.computation.may_convict());
        self.bench_suspect(&task);
        if let Some(pause) = may_convict.then(|| self.wait_for_key(task.run)).flatten() {
            return self.stall(task, pause);
        }
        let doubt = self.doubts.get(&task.number).map(|it| &it.record);
        let Some(doubt) = doubt.filter(|it| self.may_keep(&it.job.tenant, it.cut, it.upload))
        else {
            return self.retire(task.number);
        };
        // It goes on apart from its run, whose receipt no longer waits for it.
        let work = Work::Judge(Box::new(doubt.clone()));
        self.doubts.entry(task.number).and_modify(|doubt| doubt.is_kept = true);
        self.tasks.remove(&task.number);
        self.forget_if_over(task.run);
        self.stall(Task { work, ..task }, LONGEST_PAUSE);
    }

    /// Only its trial could tell whether a suspect is honest. Until then it may work for other cuts,
    /// where a lie would convict it, and not for this one, where a lie would fail the job.
    fn bench_suspect(&mut self, task: &Task) {
        let suspect = self.tasks.get_mut(&task.number).and_then(|(_, suspect)| suspect.take());
        let cut = self.journals.get(&task.run).map(|it| it.record.inputs.cut);
        let benched =
            match self.doubts.get(&task.number).map(|it| (&it.record.replies[..], it.record.cut)) {
                Some(([only], cut)) => Some((only.worker, cut)),
                _ => suspect.zip(cut),
            };
        if let Some((worker, cut)) = benched
            && self.benched.entry(cut).or_default().insert(worker)
        {
            self.review_runs();
        }
    }

    /// Once no trial waits for a cut's keys, each of its suspects has been convicted or cleared.
    pub(super) fn release_suspects(&mut self) {
        if self.benched.is_empty() {
            return;
        }
        let waiting = self.audits.lacking.keys().map(|run| self.journals[run].record.inputs.cut);
        let damaged: BTreeSet<_> = self.kept().map(|(_, cut, _)| cut).chain(waiting).collect();
        if self.benched.extract_if(.., |cut, _| !damaged.contains(cut)).count() > 0 {
            self.review_runs();
        }
    }

    fn review_runs(&mut self) {
        self.has_news = true;
        for id in Vec::from_iter(self.runs.keys().copied()) {
            self.with_run(id, |_| ());
        }
    }

    /// How long until the run's damaged key is read again, unless its receipt has waited long enough.
    pub(super) fn wait_for_key(&mut self, run: Id) -> Option<Time> {
        if self.audits.unsolved.contains(&run) {
            return Some(LONGEST_PAUSE);
        }
        let (tenant, lacking) = (&self.journals.get(&run)?.record.tenant, &mut self.audits.lacking);
        let own = lacking.keys().filter(|run| self.journals[run].record.tenant == *tenant);
        if own.count() < MOST_WAITING {
            lacking.entry(run).or_insert(self.now);
        }
        let waited = self.now - lacking.get(&run)?;
        (waited < self.rules.wait_for_keys).then(|| (waited / 8).clamp(SECOND, LONGEST_PAUSE))
    }

    /// The witnesses that stay for a damaged key. That is no tenant's fault.
    pub fn uploads_kept_for_keys(&self) -> BTreeSet<Id> {
        self.kept().map(|(.., upload)| upload).collect()
    }

    /// Whether there is room for this witness among them.
    pub(super) fn may_keep(&self, tenant: &str, cut: Digest, upload: Id) -> bool {
        let others = self.kept().filter(|it| (it.0, it.1) == (tenant, cut) && it.2 != upload);
        others.map(|(.., upload)| upload).collect::<BTreeSet<_>>().len() < MOST_KEPT
    }

    /// The tenant, the cut and the upload of each.
    fn kept(&self) -> impl Iterator<Item = (&str, Digest, Id)> {
        let runs = self.audits.unsolved.iter().chain(self.audits.adjourned.keys());
        let runs = runs.map(|run| &self.journals[run].record);
        let doubts = self.doubts.values().filter(|it| it.is_kept).map(|it| &it.record);
        (runs.map(|it| (&*it.tenant, it.inputs.cut, it.inputs.upload)))
            .chain(doubts.map(|it| (&*it.job.tenant, it.cut, it.upload)))
    }
}
