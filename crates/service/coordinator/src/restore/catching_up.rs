//! Moving records that have lost some of their past beyond the archive.
//!
//! It is needed only when no mark gives the latest records. Whatever the archive holds is final, so
//! its numbers are not used again. What was acknowledged since and never archived is gone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use shardproof_protocol::SignedReceipt;
use shardproof_store::{Blobs, Write};

use crate::history::History;
use crate::records::{
    FeedHead, FloorRecord, JobRecord, Place, ReceiptRecord, Records, StatementRecord, Stored,
    VERDICTS_A_PAGE, decode, encode, key, put,
};
use crate::registrations;
use crate::storing::StoredValue;

/// What is to be done. Working it out writes nothing.
#[derive(Default)]
pub struct CatchUp {
    /// For each tenant, its first batch that is not archived.
    pub floors: BTreeMap<String, u64>,
    pub feed: FeedHead,
    /// Final records that the archive is past, and may lack.
    pub fills: Vec<(String, Vec<u8>)>,
    pub writes: Vec<Write>,
    pub losses: Vec<String>,
}

impl CatchUp {
    /// For records that the archive cannot be past.
    pub fn none(records: &Records) -> Self {
        let floors = records.ledger.tenants.iter().map(|(name, it)| (name.clone(), it.floor));
        Self { floors: floors.collect(), feed: records.proving.feed, ..Self::default() }
    }

    /// `keys` are those of the records.
    pub async fn plan(
        archive: &History,
        blobs: &Blobs,
        records: &Records,
        keys: impl Iterator<Item = &String>,
    ) -> anyhow::Result<Self> {
        let Self { mut floors, mut feed, mut fills, mut losses, .. } = Self::none(records);
        let circuits = registrations::bring_back(archive, &records.ledger, &mut losses).await?;
        let jobs = archive.list("job").await?;
        let tenants = jobs.iter().filter_map(|job| numbered(job)?.0.strip_prefix("job/"));
        let lineage = |name: &str| {
            records.ledger.tenants.get(name).map(|it| it.lineage.clone()).unwrap_or_default()
        };
        let mut is_behind = !circuits.is_empty();
        // The archive may have no job left of a tenant that has deleted some.
        let deleted = records.ledger.tenants.iter().filter(|(_, it)| !it.lineage.is_removed());
        let deleted = BTreeMap::from_iter(deleted.map(|(name, it)| (&**name, it.deleted.before)));
        let deleters = deleted.iter().filter(|(_, before)| **before > 0).map(|(&name, _)| name);
        for name in BTreeSet::from_iter(tenants.chain(deleters)) {
            let (lineage, before) = (lineage(name), deleted.get(name).copied().unwrap_or(0));
            let end = end_of(archive, &jobs, |batch| lineage.key(name, batch)).await?.max(before);
            let floor = floors.get(name).copied().unwrap_or(0);
            floors.extend((end > floor).then(|| (name.into(), end)));
            for batch in floor..end {
                let job = records.ledger.tenants.get(name).and_then(|it| it.jobs.get(&batch));
                let record = lineage.key(name, batch);
                let Some(job) = job.filter(|job| job.is_final()) else {
                    is_behind = true;
                    losses.extend((batch >= before && !jobs.contains(&record)).then_some(record));
                    continue;
                };
                check_same_end(archive, &record, job).await?;
                fills.push((record, encode(job)));
                let statement = StatementRecord::of(name, lineage.place(batch), job);
                fills.extend(statement.map(|(record, it)| (record, encode(&it))));
            }
        }
        let contents = end_of(archive, &archive.list("receipt").await?, key::receipt).await?;
        let receipts = records.proving.receipts.range(..contents);
        fills.extend(receipts.map(|(&number, receipt)| (key::receipt(number), encode(receipt))));
        let mut paid = BTreeSet::new();
        for number in feed.count..contents {
            let signed = archived_receipt(archive, blobs, number).await?;
            paid.extend(signed.as_ref().map(|signed| signed.receipt.run));
            feed = FeedHead { count: number + 1, last: signed.map(|signed| signed.digest) };
            is_behind = true;
        }
        let (verdicts, listed) =
            (&records.proving.verdicts, archive.list(key::VERDICT_PAGES).await?);
        let pages = end_of(archive, &listed, key::verdict_page).await?;
        is_behind |= pages * VERDICTS_A_PAGE > verdicts.count.max(verdicts.pages * VERDICTS_A_PAGE);
        if is_behind {
            losses.push("whatever was not archived, since the archive is past the records".into());
        }

        let is_archived = |tenant: &str, batch| floors.get(tenant).is_some_and(|&end| batch < end);
        let is_over = |run: &str| {
            let run = run.parse().ok().filter(|run| !paid.contains(run));
            let journal = run.and_then(|run| records.proving.journals.get(&run));
            journal.is_none_or(|journal| {
                journal.record.proved.is_none()
                    && is_archived(&journal.record.tenant, journal.record.batch)
            })
        };
        let is_superseded = |key: &&String| match key.split('/').collect::<Vec<_>>()[..] {
            // A leader archives the withdrawn ones.
            ["job", tenant, name] => Place::parse(name)
                .is_some_and(|it| lineage(tenant).stands(it) && is_archived(tenant, it.batch)),
            ["receipt", number] => number.parse().is_ok_and(|number: u64| number < contents),
            ["run" | "entry" | "unsolved", run, ..] => is_over(run),
            _ => false,
        };
        let floor = |(tenant, &batch): (&String, &u64)| {
            let generation = lineage(tenant).current();
            put(key::floor(tenant), &FloorRecord { batch, generation, ..<_>::default() })
        };
        // The feed moves last, so that a second try still finds which runs the archive has paid.
        let writes = (keys.filter(is_superseded).cloned().map(Write::Delete))
            .chain(circuits)
            .chain(floors.iter().map(floor))
            .chain((pages > verdicts.pages).then(|| put(key::verdict_page_count(), &pages)))
            .chain([put(key::receipt_count(), &feed)])
            .collect();
        Ok(Self { floors, feed, fills, writes, losses })
    }
}

/// One past the last archived record of a series. A name alone proves nothing, since it may be
/// damaged. So the last record must be sound, or follow on from a sound one and be there twice.
async fn end_of(
    archive: &History,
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
async fn check_same_end(archive: &History, record: &str, job: &JobRecord) -> anyhow::Result<()> {
    let archived: JobRecord = match archive.get(record).await {
        Err(loss) if loss.is_loss() => return Ok(()),
        read => decode(&read?)?,
    };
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
    Some((folder, Place::parse(number)?.batch))
}

async fn archived_receipt(
    archive: &History,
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
