//! Going on from a metadata store that has lost some of its past.
//!
//! Whatever the archive holds is final, so the store is moved past it. What was acknowledged since
//! the store's time and never archived is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::Serialize;
use shardproof_protocol::{Id, SignedReceipt};
use shardproof_store::{Archive, Blobs, MAX_WRITES, Restoring, Term, Write};

use crate::opening::worth;
use crate::records::{
    FeedHead, JobRecord, ReceiptRecord, Records, Stage, Stored, decode, key, put,
};
use crate::{backup, registrations};

/// What a restore came to.
#[derive(Debug, Serialize)]
pub struct Restored {
    /// The id of the deployment.
    pub deployment: String,
    /// What receipts carry from now on.
    pub history: Id,
    /// For each tenant, its first batch that is not archived.
    pub floors: BTreeMap<String, u64>,
    /// The number that the next receipt will have.
    pub next_receipt: u64,
    /// Records of which no copy was sound.
    pub given_up: Vec<String>,
    /// Blobs of which neither the backup nor the bucket had a sound copy.
    pub lacking: Vec<String>,
    /// Whether it awaits [`shardproof_store::confirm_restore`].
    pub provisional: bool,
}

/// Safe to repeat. If it is interrupted, no coordinator leads until it has been run again.
/// A backup goes into an empty metadata store, and gives the bucket the blobs that it lacks.
pub async fn restore(
    term: Arc<dyn Term>,
    blobs: Blobs,
    from: Option<Blobs>,
) -> anyhow::Result<Restored> {
    if let Some(from) = &from {
        let snapshot = backup::read(from, backup::RECORDS).await;
        snapshot.context("that is not a finished backup")?.import(&*term).await?;
    }
    let restoring = Restoring::begin(term, blobs.clone(), worth).await?;
    let mut lacking = Vec::new();
    if let Some(from) = &from {
        backup::copy_missing(from, &blobs, |_| true).await?;
        lacking = backup::contents::lacking(from, &blobs).await?;
    }
    let (term, archive) = (&restoring.term, restoring.archive().await?);
    let records = Records::parse(restoring.records.clone().into_iter().collect())?;
    let mut given_up = restoring.given_up.clone();
    let circuits = registrations::bring_back(&archive, &records.ledger, &mut given_up).await?;

    let mut floors: BTreeMap<_, _> =
        records.ledger.tenants.iter().map(|(name, tenant)| (name.clone(), tenant.floor)).collect();
    let jobs = archive.list("job").await?;
    let tenants = jobs.iter().filter_map(|job| numbered(job)?.0.strip_prefix("job/"));
    for tenant in BTreeSet::from_iter(tenants) {
        let end = end_of(&archive, &jobs, |batch| key::job(tenant, batch)).await?;
        if end > floors.get(tenant).copied().unwrap_or(0) {
            floors.insert(tenant.into(), end);
        }
    }
    for (name, tenant) in &records.ledger.tenants {
        for (&batch, job) in tenant.jobs.range(..floors[name]) {
            let record = key::job(name, batch);
            if matches!(job.stage, Stage::Proved(_) | Stage::Skipped) {
                restoring.fill_archive(&record).await?;
                check_same_end(&archive, &record, job).await?;
            }
        }
    }
    let shelved = end_of(&archive, &archive.list("receipt").await?, key::receipt).await?;
    for (&number, _) in records.proving.receipts.range(..shelved) {
        restoring.fill_archive(&key::receipt(number)).await?;
    }
    let (mut feed, mut paid) = (records.proving.feed, BTreeSet::new());
    for number in feed.count..shelved {
        let signed = archived_receipt(&archive, &blobs, number).await?;
        paid.extend(signed.as_ref().map(|signed| signed.receipt.run));
        feed = FeedHead { count: number + 1, last: signed.map(|signed| signed.digest) };
    }
    let is_archived = |tenant: &str, batch| floors.get(tenant).is_some_and(|&floor| batch < floor);
    let is_over = |run: &str| {
        let run = run.parse().ok().filter(|run| !paid.contains(run));
        let journal = run.and_then(|run| records.proving.journals.get(&run));
        journal.is_none_or(|journal| {
            journal.record.proved.is_none()
                && is_archived(&journal.record.tenant, journal.record.batch)
        })
    };
    let is_superseded = |key: &&String| match key.split('/').collect::<Vec<_>>()[..] {
        ["job", tenant, batch] => batch.parse().is_ok_and(|batch| is_archived(tenant, batch)),
        ["receipt", number] => number.parse().is_ok_and(|number: u64| number < shelved),
        ["run" | "entry", run, ..] => is_over(run),
        // Its id may since have named a job, whose folder has been collected.
        ["upload", _] => true,
        _ => false,
    };

    let history = Id(rand::random());
    let superseded = restoring.records.keys().filter(is_superseded).cloned().map(Write::Delete);
    // The feed moves last, so that a second try still finds which runs the archive has paid.
    let writes: Vec<_> = superseded
        .chain(circuits)
        .chain(floors.iter().map(|(tenant, floor)| put(key::floor(tenant), floor)))
        .chain([put(key::history(), &history), put(key::receipt_count(), &feed)])
        .collect();
    for writes in writes.chunks(MAX_WRITES) {
        term.commit(writes.to_vec()).await?;
    }
    restoring.finish().await?;
    let deployment = term.deployment().to_string();
    let provisional = restoring.is_provisional;
    Ok(Restored {
        deployment,
        history,
        floors,
        next_receipt: feed.count,
        given_up,
        lacking,
        provisional,
    })
}

/// One past the last archived record of a series. A name alone proves nothing, since it may be
/// damaged. So the last record must be sound, or follow on from a sound one and be there twice.
async fn end_of(
    archive: &Archive,
    listed: &BTreeSet<String>,
    key: impl Fn(u64) -> String,
) -> anyhow::Result<u64> {
    let mut end = 0;
    for record in listed.iter().rev() {
        let Some((_, number)) = numbered(record).filter(|&(_, n)| key(n) == *record) else {
            continue;
        };
        match archive.get(record).await {
            Err(loss) if loss.is_loss() => tracing::warn!("the archive has no sound {record}"),
            read => {
                end = read.map(|_| number + 1)?;
                break;
            }
        }
    }
    while archive.has_both_copies(&key(end)).await? {
        end += 1;
    }
    Ok(end)
}

/// A final job must not give way to one that another history has archived under its number.
async fn check_same_end(archive: &Archive, record: &str, job: &JobRecord) -> anyhow::Result<()> {
    let archived: JobRecord = decode(&archive.get(record).await?)?;
    let end = |job: &JobRecord| job.proof().and(job.statement);
    ensure!(
        end(job) == end(&archived),
        "{record} ended otherwise in this metadata store than in the archive, so a restored copy \
         has served from this bucket. To keep this store's history, move what that copy archived \
         out of archive/ and archive/copy/; to keep the copy's, use its metadata store. Then run \
         `shardproof restore` again"
    );
    Ok(())
}

fn numbered(record: &str) -> Option<(&str, u64)> {
    let (folder, number) = record.rsplit_once('/')?;
    Some((folder, number.parse().ok()?))
}

async fn archived_receipt(
    archive: &Archive,
    blobs: &Blobs,
    number: u64,
) -> anyhow::Result<Option<SignedReceipt>> {
    let record = key::receipt(number);
    let stored = match archive.get(&record).await {
        Err(error) if error.is_loss() => Stored::Lost(record),
        bytes => decode(&bytes?)?,
    };
    Ok(stored.salvage::<ReceiptRecord>(blobs).await?.map(Into::into))
}
