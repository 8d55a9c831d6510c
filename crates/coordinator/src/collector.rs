//! Deletes the witnesses, abandoned uploads and journals that nothing refers to any more.

use std::time::Duration;

use crate::{Leader, keys};

const PERIOD: Duration = Duration::from_secs(3);

/// Runs for as long as it is polled.
pub async fn collect(leader: Leader) -> ! {
    loop {
        tokio::time::sleep(PERIOD).await;
        if let Err(error) = sweep(&leader).await {
            tracing::debug!("collection will be tried again: {error:#}");
        }
    }
}

/// Folders are listed before the core is asked. An id is recorded before its folder is made, so a
/// listed one that a confirmed leader does not know is dead for ever, and even a leader that is
/// deposed a moment later may delete it.
async fn sweep(leader: &Leader) -> anyhow::Result<()> {
    let blobs = &leader.shop.blobs;
    let (uploads, journals) =
        futures::try_join!(blobs.folders(keys::UPLOADS), blobs.folders(keys::JOURNALS))?;
    let keep = leader.call(|core| core.keep()).await?;
    for (parent, folders, kept) in
        [(keys::UPLOADS, uploads, keep.uploads), (keys::JOURNALS, journals, keep.journals)]
    {
        for folder in folders.iter().filter(|name| name.parse().is_ok_and(|id| !kept.contains(&id)))
        {
            blobs.delete_prefix(&format!("{parent}/{folder}")).await?;
        }
    }
    Ok(())
}
