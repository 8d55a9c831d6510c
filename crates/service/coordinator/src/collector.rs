//! Deletes the witnesses, abandoned uploads and journals that nothing refers to any more.

use std::{collections::BTreeSet, time::Duration};

use shardproof_store::Sealed;

use crate::{Leader, keys};

const PERIOD: Duration = Duration::from_secs(3);

/// Runs for as long as it is polled.
pub async fn collect(leader: Leader, term: &Sealed) -> ! {
    let mut spared = None;
    loop {
        tokio::time::sleep(PERIOD).await;
        if let Err(error) = sweep(&leader, term, &mut spared).await {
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
    spared: &mut Option<BTreeSet<String>>,
) -> anyhow::Result<()> {
    let blobs = &leader.shop.blobs;
    let (uploads, journals) =
        futures::try_join!(blobs.folders(keys::UPLOADS), blobs.folders(keys::JOURNALS))?;
    let keep = leader.call(|core| core.keep()).await?;
    let mut dead = BTreeSet::new();
    for (parent, folders, kept) in
        [(keys::UPLOADS, uploads, keep.uploads), (keys::JOURNALS, journals, keep.journals)]
    {
        let unknown =
            folders.iter().filter(|name| name.parse().is_ok_and(|id| !kept.contains(&id)));
        dead.extend(unknown.map(|folder| format!("{parent}/{folder}")));
    }
    let spared =
        spared.get_or_insert_with(|| if keep.is_doubtful { dead.clone() } else { [].into() });
    if !dead.is_subset(spared) {
        term.check_owner().await?;
    }
    for folder in dead.difference(spared) {
        blobs.delete_prefix(folder).await?;
    }
    Ok(())
}
