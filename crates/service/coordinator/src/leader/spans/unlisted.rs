//! Before format 9 the archive did not list a spanned batch by its statement. To know a repeat of
//! one, each term reads the jobs that were archived back then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use shardproof_circuit::Digest;
use tokio::sync::Mutex;

use super::super::Leader;
use crate::records::{JobRecord, Stage, decode, key};

const LISTED_SINCE: u8 = 9;
const JOBS_AT_ONCE: u64 = 32;

/// How far each tenant's jobs have been read. A call that is dropped leaves the rest to the next.
#[derive(Default)]
pub(in crate::leader) struct Unlisted(Mutex<BTreeMap<String, Arc<Mutex<Reading>>>>);

#[derive(Default)]
struct Reading {
    next: u64,
    is_done: bool,
    statements: Arc<BTreeSet<Digest>>,
}

impl Leader {
    /// There are none while the tenant's spans are off. A job that cannot be read stops no span.
    pub(super) async fn unlisted(&self, tenant: &str) -> Arc<BTreeSet<Digest>> {
        let floor = self.peek_ledger(tenant, |l, t| Ok(l.spans_are_on(t).then(|| l.floor(t))));
        let Ok(Some(floor)) = floor.await else { return Arc::default() };
        let reading = self.unlisted.0.lock().await.entry(tenant.into()).or_default().clone();
        let mut reading = reading.lock().await;
        while !reading.is_done && reading.next < floor {
            let end = floor.min(reading.next + JOBS_AT_ONCE);
            let records = Vec::from_iter((reading.next..end).map(|batch| key::job(tenant, batch)));
            let jobs = join_all(records.iter().map(|it| self.shop.archive.glance(it))).await;
            // The bucket is away.
            if jobs.iter().all(|job| job.as_ref().is_err_and(|error| !error.is_loss())) {
                break;
            }
            // Mending gives an old job the new format, so one of those does not show the end.
            let oldest = jobs.iter().flatten().map(|(format, _)| *format).min();
            (reading.next, reading.is_done) = (end, oldest >= Some(LISTED_SINCE));
            let jobs = jobs.iter().flatten().filter_map(|(_, job)| decode::<JobRecord>(job).ok());
            let spanned = jobs.filter(|job| matches!(job.stage, Stage::Spanned(_)));
            let statements = spanned.filter_map(|job| Some(job.statement?.digest));
            Arc::make_mut(&mut reading.statements).extend(statements);
        }
        reading.statements.clone()
    }
}
