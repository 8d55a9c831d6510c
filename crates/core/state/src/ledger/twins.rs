//! Live batches of one tenant with one statement. One of them runs, and the others follow it: they
//! take its proof, or if it fails, one takes over with its own witness.

use std::collections::BTreeSet;

use shardproof_protocol::JobName;

use super::{Ledger, quota::WINDOW};
use crate::{
    proofs::Proved,
    records::{JobRecord, Stage, Statement},
    spec::JobInputs,
};

impl Ledger {
    /// The live batch that a job with this statement would follow.
    pub(super) fn live_twin(&self, tenant: &str, statement: Statement) -> Option<u64> {
        let twins = self.tenants.get(tenant)?.live().filter(|(.., job)| job.states(statement));
        let twins = twins.filter(|&(_, batch, job)| !self.waits_for_span(tenant, batch, job));
        twins.min_by_key(|(.., job)| job.follows).map(|(_, batch, _)| batch)
    }

    /// Whether early work on an upload would repeat that of another batch.
    pub(super) fn has_twin(&self, tenant: &str, batch: u64, statement: Statement) -> bool {
        let mut uploads = self.uploads_of(tenant).into_iter();
        uploads.any(|(_, upload)| upload.batch != batch && upload.statement == statement)
            || self.live_twin(tenant, statement).is_some()
    }

    /// Each running job whose witness has one of these blobs, with each follower that has the same
    /// witness in a folder of its own.
    pub fn twins_to_mend(&self, blobs: &BTreeSet<String>) -> Vec<(JobInputs, JobInputs)> {
        let mut pairs = Vec::new();
        for (name, tenant) in &self.tenants {
            let those = |follows: bool| {
                let jobs = tenant.live().filter(move |(.., job)| job.follows == follows);
                jobs.filter_map(|(_, batch, _)| self.inputs_of(name, batch))
            };
            for job in those(false).filter(|job| blobs.iter().any(|it| job.has_in_witness(it))) {
                let is_same =
                    |it: &JobInputs| it.statement == job.statement && it.witness == job.witness;
                pairs.extend(those(true).filter(is_same).map(|twin| (job.clone(), twin)));
            }
        }
        pairs
    }

    /// The first durable proof of a statement wins: other live jobs for it take the same bytes.
    /// They name the same blob too. So they must be near its batch, where a deletion looks for them.
    pub fn share_proof(&mut self, tenant: &str, proved: &Proved) {
        let is_near = |batch| proved.stored().keeper().is_none_or(|it| it.abs_diff(batch) < WINDOW);
        let twins = self.tenant(tenant).live().filter(|(.., job)| job.states(proved.statement()));
        let twins = twins.filter(|&(_, batch, _)| is_near(batch));
        for (batch, job) in twins.map(|(_, batch, job)| (batch, job.clone())).collect::<Vec<_>>() {
            self.adopt(tenant, batch, job, proved);
        }
    }

    /// Whether a new job waits with no run, even if it has no twin.
    pub(super) fn gets_no_run_yet(&self, tenant: &str, batch: u64) -> bool {
        self.waits_for_receipts(tenant, batch) || self.is_left_to_span(tenant, batch)
    }

    /// Whether a new job follows no twin, and waits for nothing else.
    pub(super) fn runs_at_once(&self, tenant: &str, batch: u64, statement: Statement) -> bool {
        self.live_twin(tenant, statement).is_none() && !self.gets_no_run_yet(tenant, batch)
    }

    /// Starts the jobs that have no run, unless a twin has one or they must still wait.
    /// It looks only at the records, so a new leader does what the last one left undone.
    pub(super) fn promote_followers(&mut self) {
        let mut promoted = Vec::new();
        for (name, tenant) in &self.tenants {
            let digest = |job: &JobRecord| job.statement.map(|statement| statement.digest);
            let running = tenant.live().filter(|(.., job)| !job.follows);
            let mut running: BTreeSet<_> = running.map(|(.., job)| digest(job)).collect();
            let ready = tenant.live().filter(|(.., job)| self.unread_key_of(name, job).is_none());
            let ready = ready.filter(|&(_, batch, _)| !self.waits_for_receipts(name, batch));
            let can_expect_span = self.can_expect_span(name);
            let ready = ready.filter(|&(_, batch, job)| !can_expect_span(batch, job));
            let first = ready.filter(|(.., job)| running.insert(digest(job)));
            promoted.extend(first.map(|(run, batch, _)| (name.clone(), batch, run)));
        }
        for (tenant, batch, run) in promoted {
            // A span has ended if one of its batches has just failed.
            if self.live.contains_key(&run) {
                self.promote(JobName { tenant, batch, run });
            }
        }
    }

    /// The run gets a new id. The metadata store may lose this commit after a challenge has left, and
    /// the id under which the job has waited would then begin a second time.
    pub(super) fn promote(&mut self, name: JobName) {
        let JobName { tenant, batch, .. } = name.clone();
        let job = JobRecord { follows: false, ..self.tenants[&tenant].jobs[&batch].clone() };
        if let Some((mut spec, manifest)) = self.run_or_fail(name, &job) {
            let run = self.fresh_id();
            spec.job.run = run;
            tracing::info!(tenant, batch, %run, "it no longer waits for a twin, a span or receipts");
            let job = JobRecord { stage: Stage::Live { run }, ..job };
            self.record(&tenant, batch, job, Vec::new(), Some((spec, manifest)));
            // The time that it has left is noted under its id.
            self.next_noting = self.now;
        }
    }
}
