//! Copies the shards of each new circuit to the local disk, on followers too.
//!
//! Blame reads every shard of a circuit, and a new leader should not first have to download them.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_prover::CutKey;
use shardproof_store::{Blobs, HighWaterMark};
use tokio::time::{Instant, sleep};

use crate::keys;

const PERIOD: Duration = Duration::from_secs(2);
/// A registration ends the service's idleness, so this matters only after a failure.
const IDLE_PERIOD: Duration = Duration::from_secs(60);
/// Few, because workers want the same store at the same time.
const FETCHES_AT_ONCE: usize = 2;

/// Runs for as long as it is polled.
pub async fn prefetch(key_blobs: &Blobs, marks: &HighWaterMark) -> ! {
    let mut seen = BTreeSet::new();
    loop {
        if let Err(error) = prefetch_new(key_blobs, &mut seen).await {
            tracing::debug!("shards will be copied later: {error:#}");
        }
        let looked = Instant::now();
        sleep(PERIOD).await;
        while marks.is_idle() && looked.elapsed() < IDLE_PERIOD {
            sleep(PERIOD).await;
        }
    }
}

/// One pass takes half the cache at most, or a coordinator that starts among many old circuits would
/// download them all and keep the last. Those that it passes over are read when they are needed.
async fn prefetch_new(key_blobs: &Blobs, seen: &mut BTreeSet<String>) -> anyhow::Result<()> {
    let Some(mut room) = key_blobs.cache_bytes().map(|bytes| bytes / 2) else { return Ok(()) };
    let mut outcome = Ok(());
    for mark in key_blobs.list(keys::CUTS).await? {
        if !seen.contains(&mark) {
            match prefetch_cut(key_blobs, &mark, &mut room).await {
                Ok(()) => drop(seen.insert(mark)),
                Err(error) => outcome = Err(error),
            }
        }
    }
    outcome
}

async fn prefetch_cut(key_blobs: &Blobs, mark: &str, room: &mut u64) -> anyhow::Result<()> {
    let Some(stored) = keys::parse_cut(mark) else { return Ok(()) };
    let key = CutKey::from_bytes(&key_blobs.get(&keys::key(stored), stored).await?)?;
    let bytes = key.chunks.iter().map(|chunk| chunk.shard_bytes).sum();
    let Some(left) = room.checked_sub(bytes) else { return Ok(()) };
    *room = left;
    let shards: Vec<_> = key.chunks.iter().map(|chunk| chunk.shard).collect();
    let fetch = |shard| async move {
        match key_blobs.get(&keys::key(shard), shard).await {
            // Trying again would read all the others again, every few seconds.
            Err(error) if error.needs_mending() => {
                tracing::error!("{error}; register its circuit again")
            }
            read => drop(read?),
        }
        anyhow::Ok(())
    };
    stream::iter(shards).map(Ok).try_for_each_concurrent(FETCHES_AT_ONCE, fetch).await?;
    tracing::info!(key = %stored, bytes, "a circuit's shards are on the local disk");
    Ok(())
}

#[cfg(test)]
mod tests {
    use shardproof_circuit::generate::Kind;
    use shardproof_digest::Digest;
    use shardproof_prover::fixture::Fixture;

    use super::*;

    /// Whether a follower with so much cache can read every shard once the store has lost them.
    async fn prefetches_within(cache_bytes: impl Fn(u64) -> u64) -> bool {
        let (cut, blobs) = (Fixture::generated(Kind::Random, 64, 0, 4), Blobs::in_memory());
        let key = cut.key.to_bytes();
        for bytes in cut.shards.iter().chain([&key]) {
            blobs.put(&keys::key(Digest::of(bytes)), bytes.clone().into()).await.unwrap();
        }
        // A mark whose key is lost must not hold up the others.
        for stored in [Digest::default(), Digest::of(&key)] {
            blobs.put(&keys::cut(stored), "key".into()).await.unwrap();
        }
        let (dir, shards) = (tempfile::tempdir().unwrap(), cut.shards.concat().len() as u64);
        let cached = blobs.through_cache(dir.path(), cache_bytes(shards)).unwrap();
        assert!(prefetch_new(&cached, &mut BTreeSet::new()).await.is_err());
        blobs.delete_prefix("keys").await.unwrap();
        let read = async |shard| cached.get(&keys::key(shard), shard).await;
        futures::future::try_join_all(cut.key.chunks.iter().map(|c| read(c.shard))).await.is_ok()
    }

    #[tokio::test]
    async fn shards_are_copied_if_they_fit_in_half_the_cache() {
        assert!(prefetches_within(|shards| 2 * shards).await);
        assert!(!prefetches_within(|shards| 2 * shards - 2).await);
    }
}
