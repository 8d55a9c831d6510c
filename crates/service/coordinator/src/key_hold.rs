//! A retired circuit's shards and deleted jobs stay while a backup runs, since its snapshot may have them.
//!
//! Copying keys may take longer than the leader holds witnesses. So the backup keeps leaving the time
//! in a folder of its own, which a leader looks at before it deletes any.

use std::time::{Duration, SystemTime};

use shardproof_store::{Blobs, Error};

use crate::keys;

const RENEWAL: Duration = Duration::from_secs(5 * 60);
/// A backup that has been silent for so long has died.
const LIFE: Duration = Duration::from_secs(30 * 60);

fn holds() -> String {
    format!("{}/copying", keys::JOURNALS)
}

/// `backup` must take its snapshot after it is first polled.
pub(crate) async fn during<T>(blobs: &Blobs, backup: impl Future<Output = T>) -> Result<T, Error> {
    let folder = format!("{}/{:032x}", holds(), rand::random::<u128>());
    let renew = async || {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        blobs.put(&format!("{folder}/{now}"), "".into()).await
    };
    renew().await?;
    let mut backup = std::pin::pin!(backup);
    let done = loop {
        match tokio::time::timeout(RENEWAL, &mut backup).await {
            Ok(done) => break done,
            // If it lapses and a shard goes, the backup says that it lacks that.
            Err(_) => drop(renew().await),
        }
    };
    blobs.delete_prefix(&folder).await.and(Ok(done))
}

/// Whether a backup is running. It deletes what dead ones have left.
pub(crate) async fn is_held(blobs: &Blobs, now: Duration) -> Result<bool, Error> {
    for key in blobs.list(&holds()).await? {
        let at = key.rsplit('/').next().and_then(|it| it.parse().ok());
        if at.is_some_and(|at| now.as_secs().abs_diff(at) <= LIFE.as_secs()) {
            return Ok(true);
        }
        blobs.delete(&key).await?;
    }
    Ok(false)
}
