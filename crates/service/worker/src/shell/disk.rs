//! The cache's files. Nothing is synced, because whatever is read back is checked by its digest.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use shardproof_circuit::Digest;

use crate::Item;

pub(super) struct Disk {
    keys: PathBuf,
    slices: PathBuf,
    _lock: File,
}

impl Disk {
    /// Slices do not outlive the process: nobody would release them.
    pub fn open(dir: &Path) -> Result<Self> {
        let (keys, slices) = (dir.join("keys"), dir.join("slices"));
        fs::create_dir_all(&keys)?;
        let lock = File::create(dir.join("lock"))?;
        lock.try_lock().context("another worker is using it; give each its own --dir")?;
        if slices.exists() {
            fs::remove_dir_all(&slices)?;
        }
        fs::create_dir(&slices)?;
        Ok(Self { keys, slices, _lock: lock })
    }

    /// The newest keys that fit in `limit`, oldest first. The others are deleted.
    pub fn keys_within(&self, mut limit: u64) -> io::Result<Vec<(Digest, u64)>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.keys)? {
            let entry = entry?;
            if let Ok(key) = entry.file_name().to_string_lossy().parse::<Digest>() {
                let file = entry.metadata()?;
                found.push((file.modified()?, key, file.len()));
            }
        }
        found.sort_unstable();
        let mut kept = Vec::new();
        for (_, key, bytes) in found.into_iter().rev() {
            match limit.checked_sub(bytes) {
                Some(left) => {
                    limit = left;
                    kept.push((key, bytes));
                }
                None => self.delete(Item::Key(key)),
            }
        }
        kept.reverse();
        Ok(kept)
    }

    pub fn read(&self, item: Item) -> Option<Bytes> {
        fs::read(self.path(item)).ok().map(Bytes::from)
    }

    /// The file is staged among the slices, where a crash leaves nothing behind for long.
    pub fn write(&self, item: Item, bytes: &[u8]) -> io::Result<()> {
        let mut staged = tempfile::NamedTempFile::new_in(&self.slices)?;
        io::Write::write_all(&mut staged, bytes)?;
        staged.persist(self.path(item))?;
        Ok(())
    }

    pub fn delete(&self, item: Item) {
        if let Err(error) = fs::remove_file(self.path(item)) {
            tracing::warn!(%error, ?item, "cannot delete from the cache");
        }
    }

    fn path(&self, item: Item) -> PathBuf {
        match item {
            Item::Key(digest) => self.keys.join(digest.to_string()),
            Item::Slice(run, digest) => self.slices.join(format!("{run}-{digest}")),
        }
    }
}
