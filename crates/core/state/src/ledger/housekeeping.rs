//! Everything has an end: deadlines, expiry, the archive, and what may be collected.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::{
    Id,
    api::{ApiError, owner_of},
};
use shardproof_writes::{MAX_WRITES, Write};

use super::{Ledger, spans::is_spans};
use crate::{
    records::{
        ArchiveBatch, BatchContents, Cause, Due, FloorRecord, JobRecord, Place, Stage, Statement,
        StatementRecord, encode, key, put,
    },
    spec::JobInputs,
    time::{SECOND, Time},
};

/// A change of leader gives a job back this much of its allowance, at most.
pub const NOTING_PERIOD: Time = SECOND;

impl Ledger {
    /// To be called several times a second.
    pub fn tick(&mut self) {
        let now = self.now;
        let live = self.tenants.values().flat_map(|tenant| tenant.live());
        let expired = live.filter(|(.., job)| now > job.deadline).map(|(run, ..)| run);
        for run in expired.collect::<Vec<_>>() {
            let cause = if self.short_of_workers { ", with too few workers" } else { "" };
            let reason = format!("its deadline passed{cause}; retry or skip it");
            self.fail(run, Cause::DeadlinePassed.with(reason));
        }

        self.settle_removals();
        self.settle_spans();
        self.promote_followers();

        if now >= self.next_noting {
            self.next_noting = now + NOTING_PERIOD;
            self.note_time_left();
        }

        let expiry = self.limits.upload_expiry * SECOND;
        let abandoned = self.uploads.iter().filter(|(_, upload)| now > upload.touched + expiry);
        for upload in abandoned.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(upload);
        }
    }

    /// So that jobs end even if no leader lasts. One that is soon proved costs no write.
    fn note_time_left(&mut self) {
        let notes = self.tenants.iter().filter_map(|(name, tenant)| {
            let left = tenant.live().filter_map(|(run, _, job)| {
                let left = job.deadline.saturating_sub(self.now);
                (left + NOTING_PERIOD <= job.allowance).then_some((run, left))
            });
            let left: BTreeMap<_, _> = left.collect();
            (!left.is_empty()).then(|| put(key::time_left(name), &left))
        });
        for note in notes.collect::<Vec<_>>() {
            self.commit(vec![note]);
        }
    }

    /// Those that are open, those whose witness a job or a span may still need, and those of calculators.
    pub fn uploads_in_use(&self) -> BTreeSet<Id> {
        let recorded = self
            .tenants
            .values()
            .flat_map(|it| crate::needs::of_tenant(&it.jobs, &it.kept, &it.calculators));
        let arriving = self.tenants.values().filter_map(|it| it.arriving_calculator);
        recorded
            .map(|(upload, ..)| upload)
            .chain(arriving)
            .chain(self.uploads.keys().copied())
            .collect()
    }

    /// `None` unless the batch is live.
    pub fn inputs_of(&self, tenant: &str, batch: u64) -> Option<JobInputs> {
        let job = self.unarchived(tenant, batch).ok()?;
        let (statement, witness) = job.statement.zip(job.witness.as_ref())?;
        Some(JobInputs {
            statement,
            run: job.run()?,
            witness: witness.digest,
            upload: witness.upload,
            manifest: witness.manifest.clone()?,
            cut: self.cut(tenant, statement.circuit)?.key,
            key: self.circuit(tenant, statement.circuit).ok(),
        })
    }

    /// Opens an upload for a batch that is live. It starts no work, and ends when it is submitted.
    pub fn open_to_mend(
        &mut self,
        tenant: &str,
        batch: u64,
        statement: Statement,
        terms: super::Terms,
    ) -> Result<Id, ApiError> {
        let allowance = self.unarchived(tenant, batch)?.allowance;
        let record = self.upload_record(tenant, batch, statement, allowance, terms);
        let (id, may_answer) = self.add_upload(record, terms)?;
        self.uploads.entry(id).and_modify(|open| open.is_promised = may_answer);
        Ok(id)
    }

    /// Those whose job its tenant has skipped.
    pub fn skipped_uploads(&self) -> BTreeSet<Id> {
        let jobs = self.tenants.values().flat_map(|tenant| tenant.jobs.values());
        let skipped = jobs.filter(|job| matches!(job.stage, Stage::Skipped));
        skipped.flat_map(|job| &job.witness).map(|witness| witness.upload).collect()
    }

    /// For each tenant, the first of these that it has: circuits and generations that are not archived,
    /// withdrawn jobs, and enough published batches. So no proof is archived before the record of its key.
    pub fn due_shelves(&self) -> impl Iterator<Item = Due> {
        self.tenants.iter().filter_map(|(name, tenant)| {
            // Archiving reads the keys, and must not hold up the next turn.
            self.check_keys(name).ok()?;
            if !tenant.unarchived_circuits.is_empty() {
                let ids = Vec::from_iter(tenant.unarchived_circuits.iter().copied());
                let records = ids.len();
                return Some(Due {
                    contents: BatchContents::Circuits { tenant: name.clone(), ids },
                    records,
                });
            }
            self.tenants.get(owner_of(name)).filter(|it| it.unarchived_circuits.is_empty())?;
            let lineage = tenant.lineage.clone();
            if !self.has_archived_generations(name) {
                let contents =
                    BatchContents::Generations { tenant: name.clone(), last: lineage.current() };
                return (!is_spans(name)).then_some(Due { contents, records: 1 });
            }
            if !tenant.withdrawn.is_empty() {
                let places =
                    Vec::from_iter(tenant.withdrawn.keys().take(ArchiveBatch::MOST as _).copied());
                let records = places.len();
                let contents = BatchContents::Withdrawn { tenant: name.clone(), lineage, places };
                return Some(Due { contents, records });
            }
            let published = tenant.next_batch - tenant.floor;
            // Deleted jobs leave by way of the archive, which keeps their statements.
            let shown = tenant.next_batch.saturating_sub(tenant.deleted.before);
            let end = tenant.floor
                + ArchiveBatch::size(published, self.limits.recent_batches.min(shown))?;
            let jobs = tenant.jobs.range(..end);
            let records =
                jobs.map(|(_, job)| 1 + usize::from(!matches!(job.stage, Stage::Skipped))).sum();
            Some(Due {
                contents: BatchContents::Batches { tenant: name.clone(), lineage, end },
                records,
            })
        })
    }

    /// What the archive keeps of the tenant's registrations of these circuits.
    pub fn circuit_records(&self, name: &str, ids: &[Digest]) -> Vec<(String, Vec<u8>)> {
        let record = |&id| (key::circuit(name, id), encode(&self.tenants[name].circuits[&id]));
        ids.iter().map(record).collect()
    }

    /// The same of its batches below `end`.
    pub fn batch_records(&self, name: &str, end: u64) -> Vec<(String, Vec<u8>)> {
        let tenant = &self.tenants[name];
        let jobs = tenant.jobs.range(..end).map(|(&batch, job)| (tenant.lineage.place(batch), job));
        self.job_records(name, jobs)
    }

    /// The same of these withdrawn jobs.
    pub fn withdrawn_records(&self, name: &str, places: &[Place]) -> Vec<(String, Vec<u8>)> {
        self.job_records(name, places.iter().map(|&it| (it, &self.tenants[name].withdrawn[&it])))
    }

    fn job_records<'a>(
        &self,
        name: &str,
        jobs: impl Iterator<Item = (Place, &'a JobRecord)>,
    ) -> Vec<(String, Vec<u8>)> {
        let (mut records, mut statements) = (Vec::new(), BTreeMap::<_, StatementRecord>::new());
        for (place, job) in jobs {
            records.push((place.key(name), encode(job)));
            if let Some((key, own)) = StatementRecord::of(name, place, job) {
                let first = statements.entry(key).or_insert(own.clone());
                *first = first.merged(own, false, &self.tenants[name].lineage);
            }
        }
        records.extend(statements.into_iter().map(|(key, record)| (key, encode(&record))));
        records
    }

    /// The tenant's registrations of these circuits are in the archive.
    pub fn circuits_archived(&mut self, name: &str, ids: &[Digest]) {
        self.tenant(name).unarchived_circuits.retain(|id| !ids.contains(id));
    }

    /// The tenant's batches below `end` are in the archive.
    pub fn archived(&mut self, name: &str, end: u64) {
        self.note_repeats_of(name, end);
        let tenant = self.tenant(name);
        let batches = Vec::from_iter(std::mem::replace(&mut tenant.floor, end)..end);
        let archived = tenant.jobs.extract_if(..end, |_, _| true).map(|(_, job)| job).collect();
        tenant.count_workless(archived);
        let (lineage, floor) = (tenant.lineage.clone(), tenant.floor_record());
        for batches in batches.chunks(MAX_WRITES - 1) {
            let deletes = batches.iter().map(|&batch| Write::Delete(lineage.key(name, batch)));
            let floor = FloorRecord { batch: batches[0] + batches.len() as u64, ..floor };
            self.commit(deletes.chain([put(key::floor(name), &floor)]).collect());
        }
        if self.is_final(name, self.next_batch(name)) {
            self.publish(name);
        }
    }
}
