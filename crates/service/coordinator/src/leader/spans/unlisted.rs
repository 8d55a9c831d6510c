//! Before format 9 nothing noted a repeat, and the archive did not list a spanned batch by its
//! statement. To know their repeats, each term reads the jobs that were archived back then.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use shardproof_digest::Digest;
use tokio::sync::{Mutex, OnceCell};

use super::super::Leader;
use crate::{
    ledger::Ledger,
    losses::given_up,
    records::{JobRecord, Stage, decode, key},
};

const LISTED_SINCE: u8 = 9;
const JOBS_AT_ONCE: u64 = 32;

/// How far each tenant's jobs have been read. A call that is dropped leaves the rest to the next.
#[derive(Default)]
pub(in crate::leader) struct Unlisted(Mutex<BTreeMap<String, Arc<Mutex<Reading>>>>);

#[derive(Default)]
struct Reading {
    next: u64,
    /// The archive lists the statements of the batches from here on.
    end: u64,
    /// Job `next` could not be read.
    is_stuck: bool,
    /// The first batch that has each.
    statements: Arc<BTreeMap<Digest, u64>>,
}

impl Leader {
    /// `None` unless all are known. They are not looked for while the tenant's spans are off.
    pub(super) async fn unlisted(&self, tenant: &str) -> Option<Arc<BTreeMap<Digest, u64>>> {
        let end = |l: &Ledger, t: &str| l.floor(t).min(l.lineage(t).end_of_the_first());
        let look = move |l: &Ledger, t: &str| {
            Ok(l.spans_are_on(t).then(|| (l.swept_before(t), end(l, t))))
        };
        let (swept, end) = self.peek_ledger(tenant, look).await.ok()??;
        let new = Arc::new(Mutex::new(Reading { end, ..Reading::default() }));
        let reading = self.unlisted.0.lock().await.entry(tenant.into()).or_insert(new).clone();
        let mut reading = reading.lock().await;
        // A sweep lists the statement of each job that it takes.
        reading.next = reading.next.max(swept);
        let gone = OnceCell::new();
        while reading.next < reading.end {
            let count = if reading.is_stuck { 1 } else { JOBS_AT_ONCE };
            let batches = reading.next..reading.end.min(reading.next + count);
            let records = Vec::from_iter(batches.map(|batch| key::job(tenant, batch)));
            let jobs = join_all(records.iter().map(|it| self.resources.archive.glance(it))).await;
            // A restore may write an old job in the new format, so one does not show the end.
            let oldest = jobs.iter().flatten().map(|(format, _)| *format).min();
            let are_listed = !reading.is_stuck && oldest >= Some(LISTED_SINCE);
            for (record, job) in records.iter().zip(jobs) {
                match job {
                    // Jobs are archived in order, so what is unreadable after it is listed too.
                    Ok(_) if are_listed => {
                        reading.end = reading.next;
                        break;
                    }
                    Ok((_, job)) => {
                        let batch = reading.next;
                        if let Some(statement) = proved(&job) {
                            Arc::make_mut(&mut reading.statements)
                                .entry(statement)
                                .or_insert(batch);
                        }
                    }
                    Err(error) => {
                        let gone = gone.get_or_init(|| given_up(&self.resources.blobs)).await;
                        if !gone.as_ref().is_ok_and(|it| it.contains(&format!("archive/{record}")))
                        {
                            if !std::mem::replace(&mut reading.is_stuck, true) {
                                tracing::warn!(
                                    tenant,
                                    "each batch is a span by itself until archive/{record} can be \
                                     read, or a restore gives it up: {error}"
                                );
                            }
                            return None;
                        }
                    }
                }
                (reading.next, reading.is_stuck) = (reading.next + 1, false);
            }
        }
        Some(reading.statements.clone())
    }
}

fn proved(job: &[u8]) -> Option<Digest> {
    let job = decode::<JobRecord>(job)
        .ok()
        .filter(|job| matches!(job.stage, Stage::Spanned(_) | Stage::Proved(_)))?;
    Some(job.statement?.digest)
}
