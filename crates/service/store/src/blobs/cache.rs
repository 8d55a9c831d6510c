//! A bounded cache of blobs on the local disk.
//!
//! Entries are not synced. Each is checked against the digest that its reader expects, so one that
//! is torn or damaged is a miss, and is deleted.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::{fs, io};

use blake3::Hash;
use bytes::Bytes;
use lru::LruCache;
use tokio::task::spawn_blocking;

use super::Blobs;
use crate::Error;

/// Twice the room below which a leader makes way.
const SPARE_BYTES: u64 = 128 << 20;

pub(super) struct Cache {
    dir: PathBuf,
    pub(super) max_bytes: u64,
    index: Mutex<Index>,
    /// A thousand workers that miss one key at once cause one fetch.
    fetching: Mutex<HashMap<Hash, Weak<tokio::sync::Mutex<()>>>>,
}

struct Index {
    sizes: LruCache<PathBuf, u64>,
    bytes: u64,
}

impl Cache {
    pub(super) fn open(dir: PathBuf, max_bytes: u64) -> Result<Self, Error> {
        fs::create_dir_all(&dir)?;
        let index = Mutex::new(Index { sizes: LruCache::unbounded(), bytes: 0 });
        let cache = Self { dir, max_bytes, index, fetching: Mutex::default() };
        for entry in fs::read_dir(&cache.dir)? {
            let entry = entry?;
            // Eviction deletes files, so adopt only those that a cache has named.
            if Hash::from_hex(entry.file_name().as_encoded_bytes()).is_ok() {
                cache.admit(entry.path(), entry.metadata()?.len());
            }
        }
        cache.shrink(cache.free_bytes());
        Ok(cache)
    }

    pub(super) async fn get_or(
        self: &Arc<Self>,
        key: &str,
        digest: Hash,
        fetch: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Bytes, Error> {
        if let Some(bytes) = self.get(key, digest).await {
            return Ok(bytes);
        }
        let _turn = self.turn(digest).lock_owned().await;
        if let Some(bytes) = self.get(key, digest).await {
            return Ok(bytes);
        }
        let bytes = fetch.await?;
        let (cache, file, copy) = (self.clone(), self.file(key), bytes.clone());
        if let Err(error) = spawn_blocking(move || cache.write(&file, &copy)).await? {
            tracing::warn!(key, %error, "could not cache a blob");
        }
        Ok(bytes)
    }

    fn turn(&self, name: Hash) -> Arc<tokio::sync::Mutex<()>> {
        let mut fetching = self.fetching.lock().expect("no holder panics");
        fetching.retain(|_, turn| turn.strong_count() > 0);
        let turn = fetching.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        fetching.insert(name, Arc::downgrade(&turn));
        turn
    }

    pub(super) async fn get(self: &Arc<Self>, key: &str, digest: Hash) -> Option<Bytes> {
        let (cache, file) = (self.clone(), self.whole_file(key)?);
        let read = spawn_blocking(move || {
            let bytes = fs::read(&file).ok().filter(|bytes| blake3::hash(bytes) == digest);
            if bytes.is_none() {
                cache.forget(&file);
            }
            bytes.map(Bytes::from)
        });
        read.await.ok()?
    }

    /// The blob's file, if it has been written to its end. That counts as a use.
    pub(super) fn whole_file(&self, key: &str) -> Option<PathBuf> {
        let file = self.file(key);
        self.index.lock().expect("no holder panics").sizes.get(&file).is_some().then_some(file)
    }

    fn file(&self, key: &str) -> PathBuf {
        self.dir.join(blake3::hash(key.as_bytes()).to_hex().as_str())
    }

    fn forget(&self, file: &Path) {
        let mut index = self.index.lock().expect("no holder panics");
        index.bytes -= index.sizes.pop(file).unwrap_or(0);
        let _ = fs::remove_file(file);
    }

    fn write(&self, file: &Path, bytes: &[u8]) -> io::Result<()> {
        let size = bytes.len() as u64;
        if size > self.max_bytes {
            return Ok(());
        }
        // Admitted only when it is whole, or a reader would take it for damaged.
        fs::write(file, bytes).inspect_err(|_| self.forget(file))?;
        self.admit(file.to_owned(), size);
        self.shrink(self.free_bytes());
        Ok(())
    }

    fn admit(&self, file: PathBuf, size: u64) {
        let mut index = self.index.lock().expect("no holder panics");
        let replaced = index.sizes.put(file, size).unwrap_or(0);
        index.bytes = index.bytes + size - replaced;
    }

    fn free_bytes(&self) -> u64 {
        let disk = rustix::fs::statvfs(&self.dir).ok().filter(|disk| disk.f_blocks > 0);
        disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// All of it can be fetched again, so it takes at most half of the room that it could.
    fn shrink(&self, free_bytes: u64) {
        let mut evicted = Vec::new();
        let mut index = self.index.lock().expect("no holder panics");
        let room = free_bytes.saturating_add(index.bytes).saturating_sub(SPARE_BYTES);
        while index.bytes > self.max_bytes.min(room / 2)
            && let Some((file, size)) = index.sizes.pop_lru()
        {
            index.bytes -= size;
            evicted.push(file);
        }
        drop(index);
        for file in evicted {
            let _ = fs::remove_file(file);
        }
    }
}

impl Blobs {
    /// Has the cache give room back, if other files have filled its disk. It blocks.
    pub fn shrink_cache(&self) {
        self.cache.iter().for_each(|cache| cache.shrink(cache.free_bytes()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_way_on_a_full_disk_and_keeps_no_failed_write() {
        let dir = tempfile::tempdir().unwrap();
        let cache = Cache::open(dir.path().into(), u64::MAX).unwrap();
        let keys = ["a", "b", "c", "d"];
        keys.iter().for_each(|key| cache.write(&cache.file(key), &[0; 10]).unwrap());
        for (free, kept) in [(SPARE_BYTES + 40, 4), (SPARE_BYTES, 2), (0, 0)] {
            cache.shrink(free);
            assert_eq!(fs::read_dir(&dir).unwrap().count(), kept);
        }
        drop(dir);
        assert!(cache.write(&cache.file("e"), &[0]).is_err() && cache.whole_file("e").is_none());
    }
}
