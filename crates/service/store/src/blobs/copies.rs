//! Blobs that are stored twice.
//!
//! Garage keeps equal bytes once, so one bad block would take both copies. On S3 the second is
//! therefore stored inverted, behind a tag. Readers and writers see only the plain bytes, and a
//! copy without the tag is read as it is.

use blake3::Hash;
use bytes::Bytes;
use futures::future::{Either, select};

use super::{Blobs, parse};
use crate::Error;

pub use shardproof_writes::{COPY_SUFFIX as SUFFIX, copy_key};

const TAG: &[u8; 16] = b"inverted copy v1";

/// How much longer than its plain bytes a blob may be.
pub(super) fn overhead(key: &str) -> u64 {
    if key.ends_with(SUFFIX) { TAG.len() as u64 } else { 0 }
}

pub(super) fn as_stored(key: &str, plain: Bytes) -> Bytes {
    match key.ends_with(SUFFIX) {
        true => TAG.iter().copied().chain(plain.iter().map(|byte| !byte)).collect(),
        false => plain,
    }
}

pub(super) fn as_read(key: &str, stored: Bytes) -> Bytes {
    match stored.strip_prefix(TAG) {
        Some(inverted) if key.ends_with(SUFFIX) => inverted.iter().map(|byte| !byte).collect(),
        _ => stored,
    }
}

impl Blobs {
    /// Like `get`, for a blob that is also under its [`copy_key`]. That is read after any failure,
    /// and mends the first. The blob is lost only if both are.
    pub async fn get_either(&self, key: &str, digest: impl Into<Hash>) -> Result<Bytes, Error> {
        let (digest, copy) = (digest.into(), copy_key(key));
        let failure = match self.fail_fast().get(key, digest).await {
            Ok(bytes) => return Ok(bytes),
            Err(failure) => failure,
        };
        // Both at once, since each may take long to be found damaged.
        let first = Box::pin(async {
            if failure.needs_mending() { Err(failure.clone()) } else { self.get(key, digest).await }
        });
        let bytes = match select(first, Box::pin(self.get_stored(&copy, digest))).await {
            Either::Left((Ok(bytes), _)) => return Ok(bytes),
            Either::Right((Ok(bytes), _)) => bytes,
            Either::Left((Err(first), second)) => second.await.map_err(|it| worse(first, it))?,
            Either::Right((Err(second), first)) => {
                return first.await.map_err(|it| worse(it, second));
            }
        };
        match self.put(key, bytes.clone()).await {
            Ok(()) => tracing::warn!("{failure}; {key} is mended from its copy"),
            Err(error) => tracing::warn!("{failure}; {key} is not mended yet: {error}"),
        }
        Ok(bytes)
    }

    /// Like `put`, but a sound blob is left alone: on S3 each put would keep one more.
    #[crate::boxed]
    pub async fn ensure(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        let digest = blake3::hash(&bytes);
        let size = bytes.len() as u64 + self.s3().map_or(0, |_| overhead(key));
        let is_sound = self.allow_missing().fail_fast().get_stored(key, digest).await.is_ok();
        // A copy of another size is plain, and shares its blocks with the first.
        if is_sound && self.confirm(key, digest).await? == size {
            return Ok(());
        }
        self.put(key, bytes).await
    }

    /// Writes again each plain copy under `prefix`, if its blob is named by its digest.
    #[crate::boxed]
    pub async fn invert_copies(&self, prefix: &str) -> Result<(), Error> {
        if self.s3().is_none() {
            return Ok(());
        }
        let sizes = self.sizes(&parse(prefix)?, None).await?;
        for (name, size) in &sizes {
            let (key, copy) = (name.as_ref(), copy_key(name.as_ref()));
            if sizes.get(&parse(&copy)?) == Some(size)
                && let Some(Ok(digest)) = name.filename().map(Hash::from_hex)
            {
                match self.get_either(key, digest).await {
                    Err(loss) if loss.is_loss() => tracing::error!("{loss}"),
                    bytes => self.put(&copy, bytes?).await?,
                }
            }
        }
        Ok(())
    }
}

/// The error of a blob whose copies have both failed.
pub(super) fn worse(first: Error, second: Error) -> Error {
    if second.is_loss() || matches!(first, Error::Unreadable(_)) && second.needs_mending() {
        first
    } else {
        second
    }
}
