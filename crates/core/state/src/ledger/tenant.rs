//! One tenant's batches, and the order in which they are published.
//!
//! Publication writes nothing. Proofs and skips are final, so the published batches are simply
//! the unbroken run of final ones from the first.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{
    Id,
    api::{ApiError, ErrorCode},
};

use super::KeySize;
use crate::{
    records::{
        CalculatorRecord, CircuitLife, Cut, FloorRecord, JobRecord, KeptRecord, Lineage, Milestone,
        Place, Resent, SpanningRecord, Statement, TenantRecords, Trim,
    },
    time::Time,
};

#[derive(Clone, Default)]
pub struct Tenant {
    pub circuits: BTreeMap<Digest, Cut>,
    /// Those that take no more batches, each with the bytes that its keys still count as.
    pub retired: BTreeMap<Digest, u64>,
    pub lives: BTreeMap<Digest, CircuitLife>,
    /// Those that this term has yet to find in the archive, or to put there.
    pub unarchived_circuits: BTreeSet<Digest>,
    /// Those whose keys this term has begun to store. They count until they are registered.
    pub unfinished_circuits: BTreeMap<Digest, KeySize>,
    pub calculators: BTreeMap<Digest, CalculatorRecord>,
    /// The folder of the calculator that is being stored.
    pub arriving_calculator: Option<Id>,
    pub lineage: Lineage,
    /// This term has found the generations up to this one in the archive, or has put them there.
    pub archived_generation: u64,
    pub jobs: BTreeMap<u64, JobRecord>,
    /// Those that a rewind has withdrawn. Between steps they are final, and wait for the archive.
    pub withdrawn: BTreeMap<Place, JobRecord>,
    pub kept: BTreeMap<u64, KeptRecord>,
    /// Between steps there are none.
    pub withdrawn_kept: Vec<Place>,
    pub spanning: SpanningRecord,
    pub resent: Resent,
    /// No span can cover the batches from the spans' next up to this one. Each term finds that anew.
    pub passed_over: u64,
    /// The span that the store last had no room for.
    pub uncopied: Option<Statement>,
    /// The batch that was last refused for want of room.
    pub refused: Option<(u64, Statement)>,
    /// The first batch that is not archived.
    pub floor: u64,
    /// What the archive holds for its skips, and for its repeats of a statement.
    pub workless_bytes: u64,
    /// The first batch that is neither published nor skipped.
    pub next_batch: u64,
    pub deleted: Trim,
    pub milestones: Vec<Milestone>,
    pub unreadable: Option<String>,
}

impl Tenant {
    pub fn recover(now: Time, records: TenantRecords) -> Self {
        let TenantRecords {
            circuits,
            retired,
            lives,
            calculators,
            lineage,
            mut jobs,
            withdrawn,
            kept,
            withdrawn_kept,
            spanning,
            resent,
            floor,
            workless_bytes,
            floor_generation: _,
            deleted,
            milestones,
            time_left,
            unreadable,
        } = records;
        for job in jobs.values_mut() {
            let Some(run) = job.run() else { continue };
            // Our clock may be hours from the last leader's, so only spans of time carry over.
            job.deadline = now + time_left.get(&run).unwrap_or(&job.allowance);
        }
        // Keys are deleted only once their circuit is archived.
        let unarchived_circuits =
            circuits.keys().copied().filter(|id| retired.get(id) != Some(&0)).collect();
        let mut tenant = Self {
            circuits,
            retired,
            lives,
            unarchived_circuits,
            unfinished_circuits: BTreeMap::new(),
            calculators,
            arriving_calculator: None,
            lineage,
            archived_generation: 0,
            jobs,
            withdrawn,
            kept,
            withdrawn_kept,
            spanning,
            resent,
            passed_over: 0,
            uncopied: None,
            refused: None,
            floor,
            workless_bytes,
            next_batch: floor,
            deleted,
            milestones,
            unreadable,
        };
        // The last leader may have published any of them.
        tenant.publish(u64::MAX);
        tenant
    }

    /// Publishes the final batches below `limit` that no earlier batch holds up.
    pub fn publish(&mut self, limit: u64) {
        while self.next_batch < limit
            && self.jobs.get(&self.next_batch).is_some_and(JobRecord::is_final)
        {
            self.next_batch += 1;
        }
    }

    /// These jobs have gone to the archive.
    pub fn count_workless(&mut self, jobs: Vec<JobRecord>) {
        self.workless_bytes += jobs.iter().map(JobRecord::workless_bytes).sum::<u64>();
    }

    /// The lowest number that it can have a job under.
    pub fn lowest(&self) -> u64 {
        self.lineage.first().max(self.deleted.before)
    }

    pub fn floor_record(&self) -> FloorRecord {
        let generation = self.lineage.current();
        FloorRecord { batch: self.floor, workless_bytes: self.workless_bytes, generation }
    }

    /// The circuits that are not retired.
    pub fn active_circuits(&self) -> impl Iterator<Item = (Digest, &Cut)> {
        let all = self.circuits.iter().map(|(&id, cut)| (id, cut));
        all.filter(|(id, _)| !self.retired.contains_key(id))
    }

    pub fn life(&self, circuit: Digest) -> CircuitLife {
        self.lives.get(&circuit).copied().unwrap_or(CircuitLife::INHERITED)
    }

    pub fn is_final(&self, batch: u64) -> bool {
        batch < self.floor || self.jobs.get(&batch).is_some_and(JobRecord::is_final)
    }

    pub fn unpublished(&self) -> impl Iterator<Item = (u64, &JobRecord)> {
        self.jobs.range(self.next_batch..).map(|(&batch, job)| (batch, job))
    }

    pub fn live(&self) -> impl Iterator<Item = (Id, u64, &JobRecord)> {
        self.unpublished().filter_map(|(batch, job)| Some((job.run()?, batch, job)))
    }
}

pub fn conflict(batch: u64, why: &str) -> ApiError {
    ApiError::new(ErrorCode::Conflict, format!("batch {batch} {why}"))
}
