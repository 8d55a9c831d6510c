//! Deleting blobs whose keys may be used again, as those of a retired circuit are.
//!
//! Nothing fences a delete, so it may land after the blob has been written again. Such deletes are
//! therefore announced in the bucket. Whoever relies on an announced key *insures* it: the blob is also
//! stored under a name that was never used, which no earlier delete can have. Readers fall back on that.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;

use super::reading::IsSound;
use super::{Backend, Blobs, Change, Objects, parse};
use crate::Error;

/// Each blob here is a list of keys, named by its day and its digest.
const ANNOUNCED: &str = "deleting";
/// Has a folder under each key that is insured.
const INSURED: &str = "insured";
/// Only keys in these folders are used again.
const REUSED: [&str; 2] = ["keys/", "sources/"];
/// S3 refuses a request that was signed 15 minutes ago, and Garage one from a day ago.
const DAYS_IN_FLIGHT: u64 = 7;

fn day(now: Duration) -> u64 {
    now.as_secs() / 86_400
}

/// The key whose insurance this blob is, if it is any.
pub(super) fn insured_by(name: &str) -> Option<&str> {
    Some(name.strip_prefix(INSURED)?.strip_prefix('/')?.rsplit_once('/')?.0)
}

impl Blobs {
    /// Must come before any of these keys is [retired](Self::retire). `now` is the time since 1970.
    #[crate::boxed]
    pub async fn announce_deletes(&self, keys: &[String], now: Duration) -> Result<(), Error> {
        let list = keys.join("\n");
        let name = format!("{ANNOUNCED}/{}-{}", day(now), blake3::hash(list.as_bytes()));
        self.put(&name, list.into()).await
    }

    /// Deletes a blob with its insurance. `may_go_on` must fail once anybody else may insure it.
    pub async fn retire<E: From<Error>>(
        &self,
        key: &str,
        may_go_on: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let insured = self.list(&format!("{INSURED}/{key}")).await?;
        may_go_on.await?;
        for name in insured.iter().map(String::as_str).chain([key]) {
            self.delete(name).await?;
        }
        Ok(())
    }

    /// Those of `keys` for which a delete may still be on its way.
    #[crate::boxed]
    pub async fn threatened(
        &self,
        keys: BTreeSet<String>,
        now: Duration,
    ) -> Result<BTreeSet<String>, Error> {
        let mut threatened = BTreeSet::new();
        for name in self.list(ANNOUNCED).await? {
            let (then, digest) = name[ANNOUNCED.len() + 1..].split_once('-').unwrap_or_default();
            if then.parse().is_ok_and(|then: u64| then < day(now).saturating_sub(DAYS_IN_FLIGHT)) {
                self.delete(&name).await?;
                continue;
            }
            let list = match self.get_if(&name, |it| *blake3::hash(it).to_hex() == *digest).await {
                Err(error) if error.needs_mending() => return Ok(keys),
                list => list?,
            };
            let list = String::from_utf8_lossy(&list);
            threatened.extend(list.lines().filter_map(|key| keys.get(key)).cloned());
        }
        Ok(threatened)
    }

    /// Makes a stored blob outlast every delete that has been sent so far.
    pub async fn insure(
        &self,
        key: &str,
        is_sound: impl Fn(&Bytes) -> bool + Sync,
    ) -> Result<(), Error> {
        let folder = format!("{INSURED}/{key}");
        let (earlier, bytes) = (self.list(&folder).await?, self.get_if(key, is_sound).await?);
        self.put(&format!("{folder}/{:032x}", rand::random::<u128>()), bytes).await?;
        for name in earlier {
            self.delete(&name).await?;
        }
        Ok(())
    }

    /// The insured copy of a blob that is gone, which it also mends.
    pub(super) async fn claim_insurance(
        &self,
        key: &str,
        is_sound: &IsSound<'_>,
    ) -> Result<Bytes, Error> {
        if REUSED.iter().any(|folder| key.starts_with(folder)) {
            for name in self.list(&format!("{INSURED}/{key}")).await? {
                let bytes = match self.get_under(&name, is_sound).await {
                    Err(loss) if loss.is_loss() => continue,
                    bytes => bytes?,
                };
                let mended = self.put(key, bytes.clone()).await.is_ok();
                tracing::warn!(mended, "a late delete has taken {key}, so {name} was read");
                return Ok(bytes);
            }
        }
        Err(Error::NotFound(key.into()))
    }

    /// It succeeds if there is no such blob. Nothing fences it, so it may land after a later write.
    #[crate::boxed]
    pub async fn delete(&self, key: &str) -> Result<(), Error> {
        self.counters.add("delete", key, 0);
        let key = &parse(key)?;
        let delete = |objects: Objects| async move {
            match objects.delete(key).await.map_err(Error::from) {
                Err(Error::NotFound(_)) => Ok(()),
                deleted => deleted,
            }
        };
        match &*self.backend {
            Backend::Memory(objects) => delete(objects.clone()).await,
            Backend::Folder(folder) => folder.run(delete).await,
            Backend::S3(s3) => {
                s3.change(Change { keys: vec![key.clone()], bytes: None }, |node| delete(node))
                    .await
            }
        }
    }
}
