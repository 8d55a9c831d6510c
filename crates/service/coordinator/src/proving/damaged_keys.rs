//! Evidence holds the chunk's keys, so nobody can be convicted in a chunk until they are mended.
//!
//! The job fails at once, and its receipt waits for a while. After the receipt the run is *unsolved*:
//! its journal and its witness stay, and it is audited again once the key can be read. A key may
//! never be mended, so a circuit that has left too many such runs gets no further one.

use std::collections::BTreeSet;

use shardproof_circuit::Digest;
use shardproof_protocol::{Id, JobName};

use super::{
    Proving,
    tasks::{Task, Work},
};
use crate::{
    setback::Setback,
    spec::RunSpec,
    time::{SECOND, Time},
};

/// So many receipts of one tenant may wait.
const MOST_WAITING: usize = 8;
/// So many witnesses of one tenant's circuit are kept after their receipts, and those of live jobs.
const MOST_KEPT: usize = 32;
const LONGEST_PAUSE: Time = 60 * SECOND;

impl Proving {
    pub(super) fn lacks_key(&mut self, task: Task, error: Setback) {
        self.fail_unless_spared(&task, error);
        let may_convict = !matches!(&task.work, Work::Compute(it) if !it.computation.may_convict());
        // Only its trial can clear a suspect, who may be honest. A liar could take a new key anyway.
        self.tasks.entry(task.number).and_modify(|(_, suspect)| *suspect = None);
        self.doubts.entry(task.number).and_modify(|doubt| doubt.lacks_key = true);
        self.has_news = true;
        let pause = may_convict.then(|| self.wait_for_key(task.run)).flatten();
        match (pause, self.doubts.get(&task.number)) {
            (Some(pause), _) => self.stall(task, pause),
            (None, None) => self.retire(task.number),
            // It goes on apart from its run, whose receipt no longer waits for it.
            (None, Some(doubt)) => {
                let work = Work::Judge(Box::new(doubt.record.clone()));
                self.tasks.remove(&task.number);
                self.forget_if_over(task.run);
                self.stall(Task { work, ..task }, LONGEST_PAUSE);
            }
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

    /// Why this run must not begin, if one more lie in it could not be kept.
    pub(super) fn refusal(&self, spec: &RunSpec) -> Option<Setback> {
        let RunSpec { job: JobName { tenant, .. }, cut, .. } = spec;
        let own = self.kept().filter(|it| (it.0, it.1) == (tenant, cut));
        let own: BTreeSet<_> = own.map(|(.., upload)| upload).collect();
        let why = "a key of its circuit is damaged, and too many earlier runs wait for that key";
        (own.len() >= MOST_KEPT).then(|| Setback::lost(why))
    }

    /// The tenant, the cut and the upload of each.
    fn kept(&self) -> impl Iterator<Item = (&String, &Digest, Id)> {
        let runs = self.audits.unsolved.iter().map(|run| &self.journals[run].record);
        let doubts = self.doubts.values().filter(|it| it.lacks_key).map(|it| &it.record);
        (runs.map(|it| (&it.tenant, &it.inputs.cut, it.inputs.upload)))
            .chain(doubts.map(|it| (&it.job.tenant, &it.cut, it.upload)))
    }
}
