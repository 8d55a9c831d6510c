//! Large byte strings, each written once, under keys shaped like relative paths.
//!
//! A prefix is a whole folder: `a/b` covers `a/b/c`, and not `a/bc`. Blobs are not fenced, and a
//! write that was given up may still land, so a key must never be reused for other bytes,
//! except to put right a blob that is damaged.

mod cache;
mod copies;
mod deleting;
mod fetching;
mod folder;
mod given_up;
mod length;
mod link;
mod mirror;
mod moving;
pub mod pack_check;
mod parts;
mod rations;
mod reading;
mod repeating;
mod s3;
mod spare;
mod stock_garage;
mod suspicions;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::error::Miss;
use crate::members::Quorum;
use crate::reserve::Reserve;
use crate::{Error, StoreConfig};
use cache::Cache;
pub use copies::copy_key;
use folder::Folder;
pub use given_up::GIVEN_UP;
use moving::Movable;
use parts::PartCache;
pub use parts::{Unstored, part_key, split_key};
use repeating::Change;
use s3::S3;
pub(crate) use s3::URL_USES;
pub(crate) use spare::RESERVE;
use suspicions::Suspicions;
use usage::Counters;
pub use usage::Usage;

/// Garage deletes one after the other, and a request should take well under a second.
const DELETES_AT_ONCE: usize = 32;
/// The names that S3 gives for one request.
const PAGE: usize = 1000;
/// Amazon's S3 takes no more in one request, and we make no multipart upload.
const LARGEST_ON_S3: u64 = 5 << 30;

type Objects = Arc<dyn ObjectStore>;

/// The blob store: a folder, S3 or memory. Clones share it.
#[derive(Clone)]
pub struct Blobs {
    backend: Movable,
    cache: Option<Arc<Cache>>,
    held: Arc<PartCache>,
    suspicions: Arc<Suspicions>,
    counters: Arc<Counters>,
    watcher: Option<Arc<dyn Fn() + Send + Sync>>,
    longest: u64,
    allows_missing: bool,
    fails_fast: bool,
    quorum: Quorum,
}

enum Backend {
    Memory(Objects),
    Folder(Folder),
    S3(S3),
}

impl Blobs {
    /// For tests. It needs no runtime and never waits.
    pub fn in_memory() -> Self {
        Self::simulated(Arc::new(InMemory::new()))
    }

    /// On a single store that overwrites in place, and has no URLs.
    pub fn simulated(objects: Objects) -> Self {
        Self::on(Backend::Memory(objects))
    }

    /// As files under `root`, which is made if need be.
    pub fn in_folder(root: PathBuf) -> Result<Self, Error> {
        Ok(Self::on(Backend::Folder(Folder::open(root, None)?)))
    }

    /// Those of the embedded stores in `dir`.
    pub(crate) fn embedded(dir: &std::path::Path) -> Result<Self, Error> {
        let folder = Folder::open(dir.join("blobs"), Some(Reserve::in_folder(dir)))?;
        Ok(Self::on(Backend::Folder(folder)))
    }

    pub(crate) fn in_s3(config: &StoreConfig) -> Result<Self, Error> {
        Ok(Self::on(Backend::S3(S3::new(config)?)))
    }

    fn on(backend: Backend) -> Self {
        Self {
            backend: Movable::new(backend),
            cache: None,
            quorum: Quorum::All,
            held: Arc::new(PartCache::new()),
            suspicions: Arc::new(Suspicions::new()),
            counters: Arc::default(),
            watcher: None,
            longest: u64::MAX,
            allows_missing: false,
            fails_fast: false,
        }
    }

    /// The same blobs, with `get` reading through a cache of at most `max_bytes` in `dir`. It is
    /// for keys that are never deleted. A folder is on the local disk already and gets no cache.
    pub fn through_cache(&self, dir: impl Into<PathBuf>, max_bytes: u64) -> Result<Self, Error> {
        let cache = match *self.backend {
            Backend::Folder(_) => None,
            _ => Some(Arc::new(Cache::open(dir.into(), max_bytes)?)),
        };
        Ok(Self { cache, ..self.clone() })
    }

    /// The same blobs, through the cache of `other`. Keys are named by their digests, so cells share one.
    pub fn through_cache_of(&self, other: &Self) -> Self {
        Self { cache: other.cache.clone(), ..self.clone() }
    }

    /// The size of the cache, if `get` reads through one.
    pub fn cache_bytes(&self) -> Option<u64> {
        self.cache.as_ref().map(|cache| cache.max_bytes)
    }

    /// The same blobs, with `watcher` called before and after each write. Crash tests die there.
    pub fn watched(self, watcher: impl Fn() + Send + Sync + 'static) -> Self {
        Self { watcher: Some(Arc::new(watcher)), ..self }
    }

    /// The same blobs, except that one of more than `bytes` is not fetched, and counts as damaged.
    /// Whoever has a URL from [`Self::presign_put`] can store any bytes there, and an earlier version let them be of any length.
    pub fn at_most(&self, bytes: u64) -> Self {
        Self { longest: bytes, ..self.clone() }
    }

    /// The same blobs, for a reader that expects some to be absent, and believes it at once.
    /// Any other reader takes absence for a suspicion, and spends two seconds on checking it,
    /// unless the blob was [given up](Self::is_given_up).
    pub fn allow_missing(&self) -> Self {
        Self { allows_missing: true, ..self.clone() }
    }

    /// The same blobs, for a reader that holds something which others need, and will come back.
    /// While a blob gives errors and is not yet called unreadable, it is unavailable at once.
    /// Any other reader waits to learn which it is.
    pub fn fail_fast(&self) -> Self {
        Self { fails_fast: true, ..self.clone() }
    }

    /// The blobs that are [`Error::Unreadable`] just now.
    pub fn unreadable(&self) -> BTreeSet<String> {
        self.suspicions.unreadable()
    }

    /// Whether the store answers us. It takes one round trip.
    #[crate::boxed]
    pub async fn probe(&self) -> Result<(), Error> {
        let ask = |objects: Objects| async move {
            match objects.get(&"probe".into()).await.map_err(Error::from) {
                Ok(_) | Err(Error::NotFound(_)) => Ok(Vec::<()>::new()),
                Err(error) => Err(error),
            }
        };
        self.counters.add("get", "probe", 0);
        self.gather(ask).await.map(drop)
    }

    /// Returns once the bytes are durable. A reader sees all of them or none.
    /// They replace any other bytes under this key.
    #[crate::boxed]
    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        if self.s3().is_some() && bytes.len() as u64 + copies::overhead(key) > LARGEST_ON_S3 {
            let size = bytes.len();
            return Err(Error::Invalid(format!(
                "{key} has {size} bytes, and S3 takes at most 5 GiB"
            )));
        }
        // The copy comes first, so that whoever finds the blob can rely on both.
        if self.is_mirrored(key) {
            self.write(&copy_key(key), bytes.clone()).await?;
        }
        self.write_or_make_room(key, bytes).await
    }

    #[crate::boxed]
    async fn write(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        let name = parse(key)?;
        let bytes = &if self.s3().is_some() { copies::as_stored(key, bytes) } else { bytes };
        let write = |objects: Objects, name: Key| async move {
            Ok(objects.put(&name, bytes.clone().into()).await.map(drop)?)
        };
        self.counters.add("put", key, bytes.len());
        self.watcher.iter().for_each(|watcher| watcher());
        let written = match &*self.backend {
            Backend::Memory(objects) => write(objects.clone(), name).await,
            Backend::Folder(folder) => {
                folder.write(key, |objects| write(objects, name.clone())).await
            }
            Backend::S3(s3) => {
                let change = Change { keys: vec![name.clone()], bytes: Some(bytes.clone()) };
                s3.change(change, |node| write(node, name.clone())).await
            }
        };
        self.watcher.iter().for_each(|watcher| watcher());
        written.iter().for_each(|()| self.suspicions.written(key));
        written.map_err(|error| match error {
            Error::NotFound(_) => Error::Unavailable(format!("a write of {key} got a 404")),
            error => error,
        })
    }

    /// The same store. Its listings wait for no node that lags, and may lack an unconfirmed blob.
    pub fn without_laggards(&self) -> Self {
        Self { quorum: Quorum::Quick, ..self.clone() }
    }

    /// The full keys of all blobs under `prefix`, at any depth, sorted.
    #[crate::boxed]
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, Error> {
        Ok(self.names(&parse(prefix)?, None).await?.into_iter().map(String::from).collect())
    }

    /// Those of [`Self::list`] that sort after `start`.
    #[crate::boxed]
    pub async fn list_after(&self, prefix: &str, start: &str) -> Result<Vec<String>, Error> {
        let names = self.names(&parse(prefix)?, Some(parse(start)?)).await?;
        Ok(names.into_iter().map(String::from).collect())
    }

    /// The next of those, and the key up to which they are all, unless no more follow.
    pub(crate) async fn list_page(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<(Vec<String>, Option<String>), Error> {
        let (sizes, last) = self.page(&parse(prefix)?, after.map(parse).transpose()?, PAGE).await?;
        Ok((sizes.into_keys().map(String::from).collect(), last.map(String::from)))
    }

    /// Whether it has [`Self::list_page`]. A folder is not read in order.
    pub(crate) fn lists_in_pages(&self) -> bool {
        !matches!(*self.backend, Backend::Folder(_))
    }

    /// The bare names of the folders directly under `prefix`, sorted.
    #[crate::boxed]
    pub async fn folders(&self, prefix: &str) -> Result<Vec<String>, Error> {
        self.counters.add("list", prefix, 0);
        let prefix = &parse(prefix)?;
        let folders = self.gather(|objects| async move {
            Ok(objects.list_with_delimiter(Some(prefix)).await?.common_prefixes)
        });
        let folders = BTreeSet::from_iter(folders.await?.into_iter().flatten());
        Ok(folders.iter().filter_map(Key::filename).map(str::to_owned).collect())
    }

    /// Deletes every blob under `prefix`. Some may linger on a node that is behind, or be back
    /// after a crash, so collect repeatedly.
    #[crate::boxed]
    pub async fn delete_prefix(&self, prefix: &str) -> Result<(), Error> {
        let prefix = &parse(prefix)?;
        if prefix.as_ref().is_empty() {
            return Err(Error::Invalid("refusing to delete the whole blob store".into()));
        }
        let delete = |objects: Objects, names: &[Key]| {
            self.counters.add("delete", prefix.as_ref(), 0);
            let names = futures::stream::iter(Vec::from(names)).map(Ok).boxed();
            objects.delete_stream(names).try_collect::<Vec<_>>().map_ok(drop).err_into()
        };
        match &*self.backend {
            Backend::Memory(objects) => {
                delete(objects.clone(), &self.names(prefix, None).await?).await
            }
            Backend::Folder(folder) => folder.remove(prefix).await,
            Backend::S3(s3) => {
                for batch in self.names(prefix, None).await?.chunks(DELETES_AT_ONCE) {
                    s3.change(Change { keys: batch.into(), bytes: None }, |node| {
                        delete(node, batch)
                    })
                    .await?;
                }
                Ok(())
            }
        }
    }

    /// A URL that reads this one blob without credentials, if the store has URLs. That of a
    /// [`part_key`] reads only the part, which must be named in a `Range` header.
    ///
    /// The store is not asked. The URL names one node, and fails if that node is behind. Our Garage
    /// serves it only a few times.
    #[crate::boxed]
    pub async fn presign_get(&self, key: &str, ttl: Duration) -> Option<String> {
        let (blob, range) = split_key(key);
        S3::presign_get(&self.s3()?.best(), &parse(blob).ok()?, range, URL_USES, ttl).await.ok()
    }

    /// As `presign_get`, for writing a blob of exactly this length with an HTTP PUT.
    #[crate::boxed]
    pub async fn presign_put(&self, key: &str, bytes: u64, ttl: Duration) -> Option<String> {
        self.s3()
            .filter(|_| !self.is_short_of_room() && bytes <= LARGEST_ON_S3)?
            .presign_put(&parse(key).ok()?, bytes, ttl)
            .await
            .ok()
    }

    /// A file on this machine that has the blob unchecked, and where in it the blob starts.
    pub fn local_file(&self, key: &str) -> Option<(File, u64)> {
        let (blob, range) = split_key(key);
        let (path, start) = match &*self.backend {
            Backend::Folder(folder) => {
                (folder.path(&parse(blob).ok()?), range.unwrap_or(0..0).start)
            }
            _ => (self.cache.as_ref()?.whole_file(key)?, 0),
        };
        Some((File::open(path).ok()?, start))
    }

    fn s3(&self) -> Option<&S3> {
        if let Backend::S3(s3) = &*self.backend { Some(s3) } else { None }
    }

    async fn read<T, F>(&self, key: &str, ask: impl Fn(Objects, Key) -> F) -> Result<T, Miss>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        let name = parse(key)?;
        self.counters.add("get", key, 0);
        let read = match &*self.backend {
            Backend::Memory(objects) | Backend::Folder(Folder { objects, .. }) => {
                ask(objects.clone(), name).await
            }
            Backend::S3(s3) => s3.read(&name, |node| ask(node, name.clone())).await,
        };
        read.map_err(|miss| match miss.error {
            Error::NotFound(_) => Error::NotFound(key.into()).into(),
            _ => miss,
        })
    }

    async fn names(&self, prefix: &Key, after: Option<Key>) -> Result<Vec<Key>, Error> {
        Ok(self.sizes(prefix, after).await?.into_keys().collect())
    }

    /// The blobs that any node knows. Each page has a time limit of its own, or an archive would
    /// outgrow it. A folder is not read in order, so it is one page.
    async fn sizes(
        &self,
        prefix: &Key,
        mut after: Option<Key>,
    ) -> Result<BTreeMap<Key, u64>, Error> {
        let (page, mut names) = (self.s3().map_or(usize::MAX, |_| PAGE), BTreeMap::new());
        loop {
            let (more, last) = self.page(prefix, after, page).await?;
            names.extend(more);
            after = last;
            if after.is_none() {
                return Ok(names);
            }
        }
    }

    /// Up to `most` of each node's, and the key up to which they are all, unless no more follow.
    async fn page(
        &self,
        prefix: &Key,
        after: Option<Key>,
        most: usize,
    ) -> Result<(BTreeMap<Key, u64>, Option<Key>), Error> {
        self.counters.add("list", prefix.as_ref(), 0);
        let views = self.gather(|objects| {
            let blobs = match &after {
                Some(after) => objects.list_with_offset(Some(prefix), after),
                None => objects.list(Some(prefix)),
            };
            blobs.take(most).map_ok(|blob| (blob.location, blob.size)).try_collect().err_into()
        });
        let views = views.await?;
        let last = views.iter().filter_map(|view| view.get(most - 1)).min().map(|it| it.0.clone());
        Ok((views.into_iter().flatten().collect(), last))
    }

    /// The answer of each node.
    async fn gather<T, F>(&self, ask: impl Fn(Objects) -> F) -> Result<Vec<Vec<T>>, Error>
    where
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        Ok(match &*self.backend {
            Backend::Memory(objects) => vec![ask(objects.clone()).await?],
            Backend::Folder(folder) => vec![folder.run(ask).await?],
            Backend::S3(s3) => s3.gather(self.quorum, |node| ask(node)).await?,
        })
    }
}

fn parse(key: &str) -> Result<Key, Error> {
    Key::parse(key).map_err(|error| Error::Invalid(format!("not a blob key: {error}")))
}
