//! Large byte strings, each written once, under keys shaped like relative paths.
//!
//! A prefix is a whole folder: `a/b` covers `a/b/c`, and not `a/bc`. Blobs are not fenced, and a
//! write that was given up may still land, so a key must never be reused for other bytes.

mod cache;
mod folder;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::memory::InMemory;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::io::AsyncWriteExt;

use crate::Error;
use cache::Cache;
use folder::Folder;

/// Files move in parts of this size, a few at a time, which bounds the memory of a transfer.
const PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 4;

type Objects = Arc<dyn ObjectStore>;

#[derive(Clone)]
pub struct Blobs {
    backend: Arc<Backend>,
    cache: Option<Arc<Cache>>,
}

enum Backend {
    Memory(Objects),
    Folder(Folder),
}

impl Blobs {
    /// For simulations. Apart from the two file methods, it needs no runtime and never waits.
    pub fn in_memory() -> Self {
        Self::on(Backend::Memory(Arc::new(InMemory::new())))
    }

    pub(crate) fn in_folder(root: PathBuf) -> Result<Self, Error> {
        Ok(Self::on(Backend::Folder(Folder::open(root)?)))
    }

    fn on(backend: Backend) -> Self {
        Self { backend: Arc::new(backend), cache: None }
    }

    /// The same blobs, with `get` reading through a cache of at most `max_bytes` in `dir`. It is
    /// for keys that are never deleted. A store that is local already is not cached again.
    pub fn through_cache(&self, dir: impl Into<PathBuf>, max_bytes: u64) -> Result<Self, Error> {
        let cache = match *self.backend {
            Backend::Memory(_) => Some(Arc::new(Cache::open(dir.into(), max_bytes)?)),
            Backend::Folder(_) => None,
        };
        Ok(Self { backend: self.backend.clone(), cache })
    }

    /// Returns once the bytes are durable. A reader sees all of them or none.
    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        let (key, bytes) = (&parse(key)?, &bytes);
        self.run(|objects| async move { objects.put(key, bytes.clone().into()).await }).await?;
        Ok(())
    }

    pub async fn get(&self, key: &str) -> Result<Bytes, Error> {
        let key = &parse(key)?;
        let fetch = self.run(|objects| async move { objects.get(key).await?.bytes().await });
        match &self.cache {
            Some(cache) => cache.get_or(key.as_ref(), fetch).await,
            None => fetch.await,
        }
    }

    pub async fn size(&self, key: &str) -> Result<u64, Error> {
        let key = &parse(key)?;
        Ok(self.run(|objects| async move { objects.head(key).await }).await?.size)
    }

    /// Like `put`, without holding the file in memory.
    pub async fn put_file(&self, key: &str, file: impl AsRef<Path>) -> Result<(), Error> {
        let (key, file) = (&parse(key)?, file.as_ref());
        let source = tokio::fs::File::open(file).await?;
        let objects = match &*self.backend {
            Backend::Memory(objects) => objects,
            Backend::Folder(folder) => &folder.objects,
        };
        let mut source = tokio::io::BufReader::with_capacity(PART_BYTES as usize, source);
        let mut sink = BufWriter::new(objects.clone(), key.clone());
        tokio::io::copy_buf(&mut source, &mut sink).await?;
        Ok(sink.shutdown().await?)
    }

    /// Like `get`, into a file that appears whole or not at all. The file is not synced.
    pub async fn get_file(&self, key: &str, file: impl AsRef<Path>) -> Result<(), Error> {
        let size = self.size(key).await?;
        let (key, file) = (&parse(key)?, file.as_ref());
        let mut parts = stream::iter((0..size).step_by(PART_BYTES as usize))
            .map(|start| {
                self.run(move |objects| async move {
                    objects.get_range(key, start..size.min(start + PART_BYTES)).await
                })
            })
            .buffered(PARTS_AT_ONCE);
        let (sink, staged) = tempfile::NamedTempFile::new_in(file.with_file_name(""))?.into_parts();
        let mut sink = tokio::fs::File::from_std(sink);
        while let Some(part) = parts.try_next().await? {
            sink.write_all(&part).await?;
        }
        sink.flush().await?;
        staged.persist(file).map_err(Error::failed)
    }

    /// The full keys of all blobs under `prefix`, at any depth, sorted.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let prefix = &parse(prefix)?;
        let found = self.run(|objects| objects.list(Some(prefix)).try_collect::<Vec<_>>()).await?;
        Ok(sorted(found.into_iter().map(|blob| blob.location.into())))
    }

    /// The bare names of the folders directly under `prefix`, sorted.
    pub async fn folders(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let prefix = &parse(prefix)?;
        let found =
            self.run(|objects| async move { objects.list_with_delimiter(Some(prefix)).await });
        let folders = found.await?.common_prefixes;
        Ok(sorted(folders.iter().filter_map(Key::filename).map(str::to_owned)))
    }

    /// Deletes every blob under `prefix`. After a crash some may be back, so collect repeatedly.
    pub async fn delete_prefix(&self, prefix: &str) -> Result<(), Error> {
        let prefix = &parse(prefix)?;
        if prefix.as_ref().is_empty() {
            return Err(Error::Invalid("refusing to delete the whole blob store".into()));
        }
        if let Backend::Folder(folder) = &*self.backend {
            return folder.remove(prefix).await;
        }
        self.run(|objects| {
            let keys = objects.list(Some(prefix)).map_ok(|blob| blob.location);
            objects.delete_stream(keys.boxed()).try_for_each(|_| async { Ok(()) })
        })
        .await
    }

    /// A URL that reads this one blob without credentials, or `None` if the store has no URLs.
    /// It names one node of the store, so after a failure ask again.
    pub async fn presign_get(&self, _key: &str, _ttl: Duration) -> Option<String> {
        None
    }

    /// As `presign_get`, for writing the blob with an HTTP PUT.
    pub async fn presign_put(&self, _key: &str, _ttl: Duration) -> Option<String> {
        None
    }

    /// Carries out a request, which must be safe to repeat.
    async fn run<T, F>(&self, request: impl Fn(Objects) -> F) -> Result<T, Error>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        match &*self.backend {
            Backend::Memory(objects) => Ok(request(objects.clone()).await?),
            Backend::Folder(folder) => folder.run(request).await,
        }
    }
}

fn parse(key: &str) -> Result<Key, Error> {
    Key::parse(key).map_err(|error| Error::Invalid(format!("not a blob key: {error}")))
}

fn sorted(names: impl Iterator<Item = String>) -> Vec<String> {
    let mut names: Vec<_> = names.collect();
    names.sort_unstable();
    names
}
