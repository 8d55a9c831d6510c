//! Jobs that a restore finds only in damaged or earlier records.
//!
//! The tenant may have cancelled and replaced such a job, so it must not run by itself. It may also
//! be just what the tenant waits for, so it must not be dropped. It comes back as failed, with its
//! witness, and the tenant decides.

use std::collections::BTreeMap;

use shardproof_store::{Restoring, Write};

use crate::records::{
    Cause, JobRecord, Journal, Records, RunRecord, Stage, decode, encode, key, put,
};

const REASON: &str = "a restore found this job in damaged records, and cannot tell whether it was \
    cancelled or replaced later; retry it if this is still the batch's statement, or submit the right one";

/// The latest value that is left of each job in doubt, by its key.
pub struct InDoubt(BTreeMap<String, JobRecord>);

impl InDoubt {
    pub fn take_from(restoring: &mut Restoring) -> Self {
        let read = |value: &[u8]| decode::<JobRecord>(value).ok();
        let jobs = restoring.keep_final_jobs(|value| read(value).is_some_and(|job| job.is_final()));
        let latest = jobs.into_iter().filter_map(|(key, values)| {
            // A replacement goes on counting the runs of the job before it. A tie goes to the first.
            let jobs = values.iter().rev().filter_map(|value| read(value));
            Some((key, jobs.max_by_key(|job| (job.runs, job.run().is_none()))?))
        });
        Self(latest.collect())
    }

    /// The archive has the final value of each batch below its tenant's floor.
    pub fn forget_archived(&mut self, floors: &BTreeMap<String, u64>) {
        for (tenant, &floor) in floors {
            let archived = key::job(tenant, 0)..key::job(tenant, floor);
            self.0.extract_if(archived, |_, _| true).for_each(drop);
        }
    }

    pub fn keys(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    /// The jobs as they come back. One that had failed already keeps its own reason.
    pub fn records(&self) -> impl Iterator<Item = (String, Vec<u8>)> {
        self.0.iter().map(|(key, job)| {
            let mut job = job.clone();
            if job.run().is_some() {
                // With this cause, sending the same witness again starts a run, as `retry` does.
                job.stage = Stage::Failed(Cause::WitnessLost.with(REASON));
                job.finished_at = Some(job.acknowledged_at);
            }
            (key.clone(), encode(&job))
        })
    }

    /// Stores those records, and ends each run that no live job names, so that its workers are paid.
    pub fn writes(&self, records: &Records) -> Vec<Write> {
        let ends = records.proving.journals.iter().filter_map(|(&run, Journal { record, .. })| {
            let may_have_job = records.ledger.tenants.get(&record.tenant).is_some_and(|tenant| {
                let job = tenant.jobs.get(&record.batch);
                tenant.unreadable.is_some() || job.is_some_and(|job| job.run() == Some(run))
            });
            (record.proved.is_none() && !may_have_job)
                .then(|| put(key::run(run), &RunRecord { proved: Some(false), ..record.clone() }))
        });
        self.records().map(|(key, value)| Write::Put(key, value)).chain(ends).collect()
    }
}
