//! Reading blobs. Every read says what it expects, and gets that or an error that names the key.

use blake3::Hash;
use bytes::Bytes;
use object_store::ObjectStoreExt;

use super::{Backend, Blobs, Key, Objects, parse, parts, split_key};
use crate::Error;

/// What a read is taken to move, since it cannot know beforehand.
const USUAL_BLOB_BYTES: u64 = 16 << 20;

impl Blobs {
    /// The blob with this BLAKE3 digest, or the range of one that a [`super::part_key`] names.
    pub async fn get(&self, key: &str, digest: impl Into<Hash>) -> Result<Bytes, Error> {
        let digest = digest.into();
        let fetch = self.get_stored(key, digest);
        match &self.cache {
            Some(cache) => cache.get_or(key, digest, fetch).await,
            None => fetch.await,
        }
    }

    /// For a blob that carries its own check: the first copy that `is_sound`. It is never cached.
    pub async fn get_if(
        &self,
        key: &str,
        is_sound: impl Fn(&Bytes) -> bool,
    ) -> Result<Bytes, Error> {
        self.first_sound(key, self.longest, is_sound).await
    }

    /// Checks the store's own copy. If that is lost, the cache's copy takes its place.
    pub async fn mend(&self, key: &str, digest: impl Into<Hash>) -> Result<(), Error> {
        let digest = digest.into();
        match (self.get_stored(key, digest).await, &self.cache) {
            (Err(loss), Some(cache)) if loss.is_loss() => {
                self.put(key, cache.get(key, digest).await.ok_or(loss)?).await?;
                tracing::warn!(key, "mended a blob from the local cache");
                Ok(())
            }
            (read, _) => read.map(drop),
        }
    }

    /// Like `get`, for a blob whose writer may have been interrupted. It returns only once most
    /// nodes have the blob.
    pub async fn adopt(&self, key: &str, digest: impl Into<Hash>) -> Result<Bytes, Error> {
        let bytes = self.get_stored(key, digest.into()).await?;
        if let Some(s3) = self.s3()
            && !s3.most_hold(&parse(key)?).await?
        {
            self.put(key, bytes.clone()).await?;
        }
        Ok(bytes)
    }

    /// Like `size`, for a blob whose writer says that it was acknowledged. It returns only once
    /// most nodes have the blob.
    pub async fn confirm(&self, key: &str, digest: impl Into<Hash>) -> Result<u64, Error> {
        let size = self.size(key).await?;
        if let Some(s3) = self.s3()
            && !s3.most_hold(&parse(key)?).await?
        {
            self.put(key, self.get_stored(key, digest.into()).await?).await?;
        }
        Ok(size)
    }

    /// Whether S3's listing has the blob, whatever a read says. No other store gives a false 404.
    pub(crate) async fn lists(&self, key: &str) -> Result<bool, Error> {
        match self.s3() {
            Some(s3) => s3.lists(&parse(key)?).await,
            None => Ok(false),
        }
    }

    async fn get_stored(&self, key: &str, digest: Hash) -> Result<Bytes, Error> {
        let is_sound = |bytes: &Bytes| blake3::hash(bytes) == digest;
        match self.held(key).filter(is_sound) {
            Some(part) => Ok(part),
            None => self.get_if(key, is_sound).await,
        }
    }

    async fn first_sound(
        &self,
        key: &str,
        longest: u64,
        is_sound: impl Fn(&Bytes) -> bool,
    ) -> Result<Bytes, Error> {
        let (is_sound, (key, ref range)) = (&is_sound, split_key(key));
        let ask = |objects: Objects, name: Key| async move {
            let bytes = match range {
                Some(range) => parts::read(&objects, &name, range.clone()).await?,
                None => match objects.get(&name).await? {
                    found if found.meta.size <= longest => Some(found.bytes().await?),
                    _ => None,
                },
            };
            bytes.filter(is_sound).ok_or_else(|| {
                tracing::error!(%name, "a copy of a blob is damaged");
                Error::Damaged(key.into())
            })
        };
        let is_believed = self.is_hasty || matches!(*self.backend, Backend::Memory(_));
        let mut since = None;
        loop {
            let read = self.read(key, USUAL_BLOB_BYTES, ask).await;
            if read.is_ok() {
                self.suspicions.clear(key);
            }
            if is_believed || !matches!(read, Err(Error::NotFound(_))) {
                return read;
            }
            match self.suspicions.missed(key, &mut since) {
                Some(pause) => tokio::time::sleep(pause).await,
                // However long this lasts, the blob is not lost.
                None if self.lists(key).await? => {
                    return Err(Error::Unavailable(format!(
                        "it lists {key}, and does not serve it"
                    )));
                }
                None => return read,
            }
        }
    }
}
