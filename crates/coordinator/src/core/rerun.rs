//! A job whose journal is damaged starts a fresh run on its witness. No tenant asked for it,
//! so `tries` does not count it.

use shardproof_protocol::{
    Id,
    api::{Failure, FailureCode},
};

use super::{Core, Effect};
use crate::records::{JobRecord, Journal, RunRecord, Stage, key, put};

impl Core {
    /// What can still be read of the old run goes on a receipt.
    pub(super) fn journal_lost(&mut self, run: Id) {
        let Some((tenant, batch, mut job)) = self.job_of(run) else { return };
        let fresh = self.fresh_id();
        tracing::error!(tenant, batch, %run, %fresh, "its journal is damaged; starting afresh");
        let old = &mut self.journals.get_mut(&run).expect("a live job has a journal").record;
        let record = RunRecord { attempt: 1, discarded: None, ..old.clone() };
        old.proved = Some(false);
        let writes = vec![put(key::run(run), old), put(key::run(fresh), &record)];
        self.journals.insert(fresh, Journal { record, entries: Vec::new() });
        job.stage = Stage::Live { run: fresh };
        self.record(&tenant, batch, job, writes);
        self.once_durable(Effect::Account(run));
        self.once_durable(Effect::TakeUp(fresh));
    }

    /// For the live jobs whose runs' own records cannot be read.
    pub(super) fn rerun_unjournaled(&mut self) {
        let live = self.tenants.iter().flat_map(|(name, t)| t.live().map(move |job| (name, job)));
        let lost = live
            .filter(|(_, (_, job))| job.run().is_some_and(|run| !self.journals.contains_key(&run)));
        let lost: Vec<_> =
            lost.map(|(name, (batch, job))| (name.clone(), batch, job.clone())).collect();
        for (tenant, batch, job) in lost {
            let fresh = self.fresh_id();
            let again = JobRecord { tries: job.tries - 1, ..job.clone() };
            if let Err(error) = self.start_try(&tenant, batch, again, fresh, Vec::new()) {
                let reason = format!("its journal cannot be read, and {error}");
                let failure = Failure { code: FailureCode::WitnessLost, reason };
                self.counts.failures += 1;
                let finished_at = Some(self.now);
                let failed = JobRecord { stage: Stage::Failed(failure), finished_at, ..job };
                self.record(&tenant, batch, failed, Vec::new());
            }
        }
    }
}
