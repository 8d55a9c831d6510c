//! A backup that is taken while the service runs: every blob, and the records as of one moment.
//!
//! Records name blobs that are collected once their job ends. So a backup first leaves a request in
//! the bucket. The leader's [collector](crate::collector) answers with a snapshot of the records,
//! and deletes nothing while the request is there. Whatever the snapshot names can then be copied.

pub(crate) mod contents;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shardproof_store::{Blobs, Error, MARKS, Metadata, PROVISIONAL, Snapshot};
use tokio::time::{sleep, timeout};

use crate::records::Records;
use crate::{keys, opening};
use contents::CONTENTS;

/// Starts the name of a request's folder, which lies among the journals.
pub(crate) const REQUEST: &str = "backup-";
/// In a request's folder. It is also the last blob that a backup gets, and shows that it is whole.
pub(crate) const RECORDS: &str = "records";
const COPIES_AT_ONCE: usize = 16;
const ANSWER_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What a backup holds.
#[derive(Debug, Serialize)]
pub struct BackedUp {
    /// How many were copied.
    pub blobs: u64,
    /// Their size in all.
    pub bytes: u64,
    /// Blobs of which the bucket had no sound copy.
    pub lacking: Vec<String>,
}

/// Copies a deployment into `to`, which must be empty. Its coordinators may run, or be stopped.
pub async fn back_up(metadata: &dyn Metadata, blobs: &Blobs, to: &Blobs) -> Result<BackedUp> {
    ensure!(to.list("").await?.is_empty(), "a backup needs a new folder");
    ensure!(!blobs.list(MARKS).await?.is_empty(), "these stores hold no deployment");
    // Most is copied beforehand, so that collection is held up only briefly.
    let (_, early) = copy_missing(blobs, to, |key| !is_collected(key)).await?;

    let folder = format!("{}/{REQUEST}{:032x}", keys::JOURNALS, rand::random::<u128>());
    let request = format!("{folder}/request");
    blobs.put(&request, "".into()).await?;
    let held = async {
        let snapshot = timeout(ANSWER_WITHIN, snapshot(metadata, blobs, &folder)).await;
        let snapshot = snapshot.context("no leader answered, and etcd elected nobody")??;
        let records = Records::parse(snapshot.values(opening::worth)?)?;
        let (mut wanted, late) =
            copy_missing(blobs, to, |key| contents::is_due(&records, key)).await?;
        blobs.size(&request).await.context("the leader did not wait for so slow a backup")?;
        wanted.retain(|key| !is_collected(key));
        contents::write(to, &records, wanted).await?;
        let lacking = contents::lacking(to, to).await?;
        to.put(RECORDS, snapshot.to_bytes().into()).await?;
        Ok(BackedUp { blobs: early[0] + late[0], bytes: early[1] + late[1], lacking })
    };
    let done = held.await;
    blobs.delete_prefix(&folder).await?;
    done
}

/// From the leader. If there is none, we are elected, and take it ourselves.
async fn snapshot(metadata: &dyn Metadata, blobs: &Blobs, folder: &str) -> Result<Snapshot> {
    let answer = async {
        loop {
            match read(&blobs.hasty(), &format!("{folder}/{RECORDS}")).await {
                Err(error) if error.is_loss() => sleep(LOOK_EVERY).await,
                read => return read,
            }
        }
    };
    let term = tokio::select! {
        answer = answer => return Ok(answer?),
        term = metadata.lead("backup") => term?,
    };
    let opened = opening::open(term.clone(), blobs.clone(), rand::random(), <_>::default()).await;
    let snapshot = async { opened?.0.snapshot().await }.await;
    term.resign().await;
    Ok(snapshot?)
}

pub(crate) async fn read(blobs: &Blobs, key: &str) -> Result<Snapshot, Error> {
    let bytes = blobs.get_if(key, |bytes| Snapshot::from_bytes(bytes).is_some()).await?;
    Ok(Snapshot::from_bytes(&bytes).expect("it was just checked"))
}

/// Returns the keys that are wanted, and how many blobs and bytes were copied. A blob that fails its
/// check is left out. So are the marks, since only a restore may give a bucket to a metadata store.
pub(crate) async fn copy_missing(
    from: &Blobs,
    to: &Blobs,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<(Vec<String>, [u64; 2])> {
    let (mut wanted, present) = futures::try_join!(from.list(""), to.list(""))?;
    let present = BTreeSet::from_iter(present);
    let request = format!("{}/{REQUEST}", keys::JOURNALS);
    let skipped = [&*format!("{MARKS}/"), PROVISIONAL, &request, RECORDS, CONTENTS];
    wanted.retain(|key| is_wanted(key) && !skipped.iter().any(|start| key.starts_with(start)));
    let copy = async |key: &String| {
        let bytes = match from.get_if(key, |bytes| contents::is_sound(key, bytes)).await {
            // One that is collected was dead before the request. Any other is reported later.
            Err(error) if error.is_loss() => return Ok([0, 0]),
            read => read?,
        };
        to.put(key, bytes.clone()).await.map(|()| [1, bytes.len() as u64])
    };
    let missing = wanted.iter().filter(|key| !present.contains(*key));
    let copies = stream::iter(missing).map(copy).buffer_unordered(COPIES_AT_ONCE);
    let add = async |sum: [u64; 2], more: [u64; 2]| Ok([sum[0] + more[0], sum[1] + more[1]]);
    let copied = copies.try_fold([0, 0], add).await?;
    Ok((wanted, copied))
}

fn is_collected(key: &str) -> bool {
    key.starts_with('_')
}
