//! Room that is kept in an S3 bucket, as [on a disk](crate::reserve), so that a full one can still
//! take marks and finish the jobs whose witnesses fill it.
//!
//! It is a blob that means nothing. When the service's own write finds the bucket full, that blob is
//! deleted. Tenants' blobs are then refused until there is room for it twice, or no job is left to wait for.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::TryFutureExt;
use object_store::ObjectStoreExt;

use super::s3::S3;
use super::{Blobs, Key};
use crate::Error;
use crate::reserve::{BYTES, is_tenants};

/// Its folder.
pub(crate) const RESERVE: &str = "_reserve";
const KEPT: &str = "_reserve/room";
/// It stays when the reserve is given up, so a later leader can tell that from one never made.
const MADE: &str = "_reserve/made";
const TRIAL: &str = "_reserve/trial";

impl Blobs {
    /// Whether the reserve has been given up, so that tenants must wait.
    pub fn is_short_of_room(&self) -> bool {
        self.s3().is_some_and(|s3| s3.is_short_of_room.load(Relaxed))
    }

    /// Learns whether an earlier leader has given the reserve up. If the bucket does not say,
    /// tenants wait until [`Self::keep_reserve`] finds out.
    pub async fn recall_reserve(&self) {
        let Some(s3) = self.s3() else { return };
        let is_given_up =
            |all: Vec<String>| all.contains(&MADE.into()) && !all.contains(&KEPT.into());
        s3.is_short_of_room.fetch_or(self.list(RESERVE).await.map_or(true, is_given_up), Relaxed);
    }

    /// Makes the reserve, if it is not there and there is room. Only a leader calls this.
    pub async fn keep_reserve(&self, has_live_jobs: bool) -> Result<(), Error> {
        let Some(s3) = self.s3() else { return Ok(()) };
        let make = async {
            let listed = self.list(RESERVE).await?;
            if !listed.iter().filter(|&blob| blob != MADE).eq([KEPT]) {
                if self.is_short_of_room() {
                    self.write(&format!("{TRIAL}/room"), filler(TRIAL)).await?;
                }
                self.write(KEPT, filler(KEPT)).await?;
                self.delete_prefix(TRIAL).await?;
            }
            if !listed.contains(&MADE.into()) {
                // If this fails, the next call tries again.
                drop(self.write(MADE, Bytes::new()).await);
            }
            Ok(())
        };
        let is_short = match make.await {
            Err(Error::Full(_)) => self.give_up_reserve(s3).await.and(Ok(has_live_jobs))?,
            made => made.and(Ok(false))?,
        };
        s3.is_short_of_room.store(is_short, Relaxed);
        Ok(())
    }

    async fn give_up_reserve(&self, s3: &S3) -> Result<(), Error> {
        let kept = &Key::from(KEPT);
        match s3.any(0, |node| async move { node.delete(kept).err_into().await }).await {
            Ok(()) | Err(Error::NotFound(_)) => self.delete_prefix(TRIAL).await,
            failed => failed,
        }
    }

    /// A write, with the reserve if it may have that.
    pub(super) async fn write_or_make_room(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        if is_tenants(key) && self.is_short_of_room() {
            return Err(Error::Full("the room that is left is kept for the live jobs".into()));
        }
        match (self.write(key, bytes.clone()).await, self.s3()) {
            (Err(Error::Full(_)), Some(s3)) if !is_tenants(key) => {
                if !s3.is_short_of_room.swap(true, Relaxed) {
                    tracing::warn!("the bucket is full, and its reserve is given up");
                }
                self.give_up_reserve(s3).await?;
                self.write(key, bytes).await
            }
            (written, _) => written,
        }
    }
}

/// Bytes that a store can neither compress nor share with other blobs.
fn filler(name: &str) -> Bytes {
    let mut bytes = vec![0; BYTES as usize];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}
