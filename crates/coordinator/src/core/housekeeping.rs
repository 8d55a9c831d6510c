//! Everything has a bound: deadlines, expiry, the archive, and what may be collected.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_protocol::{
    Id,
    api::{Failure, FailureCode},
};
use shardproof_store::Write;

use super::{Core, Effect, SECOND, Time};
use crate::{
    records::{encode, key, put},
    tasks::{Archive, Shelf, Task},
};

/// How long a worker that has gone is still listed.
pub(super) const MOURNING: Time = 600 * SECOND;
/// A change of leader gives a job back this much of its allowance, at most.
pub(super) const NOTING_PERIOD: Time = SECOND;
/// Records move to the archive this many at a time.
const SHELF: u64 = 32;

/// The folders of the blob store that are in use. An id that is missing here, but had a folder
/// before this was asked for, will never be in use again.
#[derive(Debug, Default)]
pub struct Keep {
    pub uploads: BTreeSet<Id>,
    pub journals: BTreeSet<Id>,
}

impl Core {
    pub(super) fn keep_house(&mut self) {
        let now = self.now;
        let live = self.tenants.values().flat_map(|tenant| tenant.live());
        let expired: Vec<_> =
            live.filter(|(_, job)| now > job.deadline).filter_map(|(_, job)| job.run()).collect();
        for run in expired {
            let cause = if self.has_enough_workers() { "" } else { ", with too few workers" };
            let reason = format!("its deadline passed{cause}; retry or skip it");
            self.fail_run(run, Failure { code: FailureCode::DeadlinePassed, reason });
        }

        if now >= self.next_noting {
            self.next_noting = now + NOTING_PERIOD;
            self.note_time_left();
        }

        let expiry = self.policy.upload_expiry * SECOND;
        let abandoned = self.uploads.iter().filter(|(_, upload)| now > upload.touched + expiry);
        for upload in abandoned.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(upload);
        }

        while let Some((_, task)) = self.stalled.pop_front_if(|(due, _)| *due <= now) {
            if let Task::Account(account) = &task {
                self.account(account.run);
            } else if task
                .serves()
                .is_none_or(|run| self.runs.contains_key(&run) || self.job_of(run).is_some())
            {
                self.spawn(task);
            }
        }
        self.fleet.set_aside_the_gone();
        self.fleet.gone.retain(|_, worker| now < worker.heard + MOURNING);
        self.archive();
        self.warm();
    }

    /// So that jobs end even if no leader lasts. One that is soon proved costs no write.
    fn note_time_left(&mut self) {
        let notes = self.tenants.iter().filter_map(|(name, tenant)| {
            let left = tenant.live().filter_map(|(_, job)| {
                let left = job.deadline.saturating_sub(self.now);
                job.run().filter(|_| left + NOTING_PERIOD <= job.allowance).zip(Some(left))
            });
            let left: BTreeMap<_, _> = left.collect();
            (!left.is_empty()).then(|| put(key::time_left(name), &left))
        });
        for note in notes.collect::<Vec<_>>() {
            self.commit(vec![note]);
        }
    }

    pub fn keep(&self) -> Keep {
        let jobs = self.tenants.values().flat_map(|tenant| tenant.jobs.values());
        let witnesses =
            jobs.filter_map(|job| job.witness.as_ref()).filter(|w| w.manifest.is_some());
        let uploads = self.uploads.keys().copied().chain(witnesses.map(|w| w.upload)).collect();
        Keep { uploads, journals: self.journals.keys().copied().collect() }
    }

    /// Final records move to the blob store, so that the metadata store does not grow with time.
    /// A deposed leader may still write them there, as they never change.
    fn archive(&mut self) {
        if self.archiving {
            return;
        }
        let recent = self.policy.recent_batches;
        let shelf_size = SHELF.min(recent.max(1));
        let full = self.tenants.iter().find(|(_, t)| t.next_batch >= t.floor + recent + shelf_size);
        let mut records = Vec::new();
        let shelf = if let Some((name, tenant)) = full {
            let batches = tenant.floor..tenant.floor + shelf_size;
            for (&batch, job) in tenant.jobs.range(batches.clone()) {
                records.push((key::job(name, batch), encode(job)));
                if let (Some(statement), Some(proof)) = (job.statement, job.proof()) {
                    records.push((key::statement(name, statement.digest), encode(proof)));
                }
            }
            Shelf::Batches { tenant: name.clone(), batches }
        } else if self.receipts.len() as u64 >= recent + shelf_size {
            // A mended receipt may be far older than the rest, and then replaces its damaged copy.
            let (&first, _) = self.receipts.first_key_value().expect("there is a shelf of them");
            let numbers = first..first + shelf_size;
            records.extend(
                self.receipts.range(numbers.clone()).map(|(&n, r)| (key::receipt(n), encode(r))),
            );
            Shelf::Receipts(numbers)
        } else {
            return;
        };
        self.archiving = true;
        self.once_durable(Effect::Archive(Archive { shelf, records }));
    }

    pub(super) fn archived(&mut self, shelf: Shelf) {
        self.archiving = false;
        let writes = match shelf {
            Shelf::Batches { tenant, batches } => {
                let ledger = self.tenant(&tenant);
                ledger.floor = batches.end;
                ledger.jobs = ledger.jobs.split_off(&batches.end);
                let floor = put(key::floor(&tenant), &batches.end);
                batches
                    .map(|batch| Write::Delete(key::job(&tenant, batch)))
                    .chain([floor])
                    .collect()
            }
            Shelf::Receipts(numbers) => {
                self.receipts = self.receipts.split_off(&numbers.end);
                numbers.map(|number| Write::Delete(key::receipt(number))).collect()
            }
        };
        self.commit(writes);
    }
}
