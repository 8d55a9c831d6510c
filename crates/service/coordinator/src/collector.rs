//! Deletes the witnesses, abandoned uploads and journals that nothing refers to any more.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shardproof_store::{Blobs, Sealed};
use tokio::time::Instant;

use crate::{Leader, backup, keys};

const PERIOD: Duration = Duration::from_secs(3);
/// A backup that takes longer over what is live has probably died.
const LONGEST_HOLD: Duration = Duration::from_secs(30 * 60);

/// Folders that the term began with, and that somebody else may need.
#[derive(Default)]
struct Spared {
    /// While a restore is provisional, all of them: even the witness of a job that ends here may
    /// be live for the bucket's former owner.
    inherited: Option<BTreeSet<String>>,
    /// Those that only a record which cannot be read may name.
    doubtful: Option<BTreeSet<String>>,
}

/// Runs for as long as it is polled.
pub async fn collect(leader: Leader, term: &Sealed) -> ! {
    let (mut spared, mut backups) = (Spared::default(), BTreeMap::new());
    loop {
        tokio::time::sleep(PERIOD).await;
        if let Err(error) = sweep(&leader, term, &mut spared, &mut backups).await {
            tracing::debug!("collection will be tried again: {error:#}");
        }
    }
}

/// Folders are listed before the core is asked. An id is recorded before its folder is made, so a
/// listed one that a confirmed leader does not know is dead for ever, and even a leader that is
/// deposed a moment later may delete it. The bucket's owner is checked after the listing too, so no
/// listed folder can be of a metadata store that has taken the bucket over.
async fn sweep(
    leader: &Leader,
    term: &Sealed,
    spared: &mut Spared,
    backups: &mut BTreeMap<String, Instant>,
) -> anyhow::Result<()> {
    let blobs = &leader.shop.blobs;
    let (uploads, journals) =
        futures::try_join!(blobs.folders(keys::UPLOADS), blobs.folders(keys::JOURNALS))?;
    if hold_for_backups(blobs, term, &journals, backups).await? {
        return Ok(());
    }
    let keep = leader.call(|core| core.keep()).await?;
    let (mut all, mut dead) = (BTreeSet::new(), BTreeSet::new());
    for (parent, folders, kept) in
        [(keys::UPLOADS, uploads, keep.uploads), (keys::JOURNALS, journals, keep.journals)]
    {
        all.extend(folders.iter().map(|folder| format!("{parent}/{folder}")));
        let unknown =
            folders.iter().filter(|name| name.parse().is_ok_and(|id| !kept.contains(&id)));
        dead.extend(unknown.map(|folder| format!("{parent}/{folder}")));
    }
    let doubtful = || if keep.is_doubtful { dead.clone() } else { [].into() };
    dead = &dead - &*spared.doubtful.get_or_insert_with(doubtful);
    if term.is_still_provisional().await? {
        dead = &dead - &*spared.inherited.get_or_insert(all);
    }
    if !dead.is_empty() {
        term.check_owner().await?;
        // A rollback that went unseen could bring back the job that needs one of these.
        term.await_mark_if_possible().await?;
    }
    for folder in &dead {
        blobs.delete_prefix(folder).await?;
    }
    Ok(())
}

/// Gives each new request for a backup its snapshot. Returns whether any backup is under way.
async fn hold_for_backups(
    blobs: &Blobs,
    term: &Sealed,
    journals: &[String],
    answered: &mut BTreeMap<String, Instant>,
) -> anyhow::Result<bool> {
    let mut is_held = false;
    for name in journals.iter().filter(|name| name.starts_with(backup::REQUEST)) {
        let folder = format!("{}/{name}", keys::JOURNALS);
        // Some stores go on listing a folder that is empty.
        if blobs.list(&folder).await?.is_empty() {
            continue;
        }
        if !answered.contains_key(name) {
            let snapshot = term.snapshot().await?.to_bytes();
            blobs.put(&format!("{folder}/{}", backup::RECORDS), snapshot.into()).await?;
            tracing::info!("nothing is collected until the backup {folder} is done");
        }
        match answered.entry(name.clone()).or_insert_with(Instant::now).elapsed() < LONGEST_HOLD {
            true => is_held = true,
            false => blobs.delete_prefix(&folder).await?,
        }
    }
    answered.retain(|name, _| journals.contains(name));
    Ok(is_held)
}
