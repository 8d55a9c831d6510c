//! Values that may be too large for a record.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardproof_circuit::Digest;
use shardproof_store::{Blobs, Error, copy_key};

use super::{decode, encode};
use crate::{keys, setback::Setback};

/// A value rides in its metadata record up to this size, which saves a trip to the blob store. A
/// tenant can have a thousand such records, and every checkpoint in the bucket holds them all.
const INLINE_BYTES: usize = 8 << 10;
/// The same for the entry of a journal, which challenges wait for, and which soon goes.
pub(super) const INLINE_ENTRY_BYTES: usize = 96 << 10;

/// A value of any size, as a record holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stored {
    /// It is small, and lies in the record.
    Inline(Bytes),
    /// It lies in the blob store.
    Blob {
        /// Where.
        key: String,
        /// What its bytes must hash to.
        digest: Digest,
    },
    /// Stands for the record under this key, which cannot be read.
    Lost(String),
}

/// Where a blob's second copy is. A journal can be made again, and has none.
fn copy_of(key: &str) -> Option<String> {
    (!key.starts_with(keys::JOURNALS)).then(|| copy_key(key))
}

impl Stored {
    /// Names a value without storing it. If it is large, its blob is returned too.
    pub fn name(folder: &str, value: &impl Serialize) -> (Self, Option<(String, Bytes)>) {
        let bytes = Bytes::from(encode(value));
        let is_entry = folder.starts_with(keys::JOURNALS);
        if bytes.len() <= if is_entry { INLINE_ENTRY_BYTES } else { INLINE_BYTES } {
            return (Self::Inline(bytes), None);
        }
        let digest = Digest::of(&bytes);
        let key = format!("{folder}/{digest}");
        (Self::Blob { key: key.clone(), digest }, Some((key, bytes)))
    }

    /// The value is durable once the record that holds the result is.
    pub async fn save(blobs: &Blobs, folder: &str, value: &impl Serialize) -> Result<Self, Error> {
        let (stored, blob) = Self::name(folder, value);
        let Some((key, bytes)) = blob else { return Ok(stored) };
        let copy = copy_of(&key);
        let puts = copy.iter().chain([&key]).map(|key| blobs.put(key, bytes.clone()));
        futures::future::try_join_all(puts).await?;
        Ok(stored)
    }

    /// Reads it, and checks a blob against its digest.
    pub async fn load<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<T, Setback> {
        decode(&self.bytes(blobs).await?).map_err(Setback::lost)
    }

    /// The keys of its copies in the blob store.
    pub fn blobs(&self) -> Vec<String> {
        let Self::Blob { key, .. } = self else { return Vec::new() };
        [key.clone()].into_iter().chain(copy_of(key)).collect()
    }

    /// Whether the record that held it could not be read.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Lost(_))
    }

    /// For a value that the caller can do without: `None` if it is lost.
    pub async fn salvage<T: DeserializeOwned>(&self, blobs: &Blobs) -> Result<Option<T>, Error> {
        let value = match self.bytes(blobs).await {
            Err(error) if !error.is_loss() => return Err(error),
            bytes => bytes.map_err(Into::into).and_then(|bytes| decode(&bytes)),
        };
        Ok(value.inspect_err(|error| tracing::error!("carrying on without a value: {error}")).ok())
    }

    async fn bytes(&self, blobs: &Blobs) -> Result<Bytes, Error> {
        let (key, digest) = match self {
            Self::Inline(bytes) => return Ok(bytes.clone()),
            Self::Lost(key) => return Err(Error::Damaged(key.clone())),
            Self::Blob { key, digest } => (key, *digest),
        };
        match copy_of(key) {
            Some(_) => blobs.get_either(key, digest).await,
            None => get_body(blobs, key, digest).await,
        }
    }
}

/// A leader may die between a journal's entry and its body. So the body's absence is believed at
/// once if the listing agrees, and the next leader does not spend seconds on looking for it.
async fn get_body(blobs: &Blobs, key: &str, digest: Digest) -> Result<Bytes, Error> {
    let folder = key.rsplit_once('/').map_or(key, |(folder, _)| folder);
    match blobs.hasty().get(key, digest).await {
        Err(Error::NotFound(_)) if blobs.list(folder).await?.iter().any(|it| it == key) => {
            blobs.get(key, digest).await
        }
        read => read,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_damaged_blob_is_mended_from_its_copy_or_else_refused() {
        let (blobs, value) = (Blobs::in_memory(), vec![7u8; INLINE_BYTES]);
        let stored = Stored::save(&blobs, "folder", &value).await.unwrap();
        let Stored::Blob { key, .. } = &stored else { panic!("it is inline") };
        let (copy, other) = (copy_of(key).unwrap(), Bytes::from(encode(&vec![8u8; INLINE_BYTES])));
        for damaged in [key, &copy] {
            blobs.put(damaged, other.clone()).await.unwrap();
            assert!(stored.load::<Vec<u8>>(&blobs).await.unwrap() == value);
        }
        blobs.put(key, other).await.unwrap();
        let error = stored.load::<Vec<u8>>(&blobs).await.map(drop).unwrap_err();
        assert!(error.to_string().contains(key), "{error}");
        assert_eq!(stored.salvage::<Vec<u8>>(&blobs).await.unwrap(), None);
    }
}
