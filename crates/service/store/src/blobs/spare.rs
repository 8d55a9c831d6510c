//! Room that is kept in an S3 bucket, as [on a disk](crate::reserve), so that a full one can still
//! take marks and finish the jobs whose witnesses fill it.
//!
//! It is a blob that means nothing. When the service's own write finds the bucket full, that blob is
//! deleted, and tenants' blobs are refused until it is back. Each cell has its own. So however many
//! cells share a bucket, no tenant can take the room of the last reserve that is given up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use super::Blobs;
use crate::Error;
use crate::reserve::{BYTES, is_tenants};

/// Its folder.
pub(crate) const RESERVE: &str = "_reserve";
const WHOLE: &str = "_reserve/room";
/// The reserve of a cell that has no room for a whole one, and no live job whose end would free any.
const SMALL: &str = "_reserve/small";
const SMALL_BYTES: u64 = 6 << 20;
/// It stays when the reserve is given up, so a later leader can tell that from one never made.
const MADE: &str = "_reserve/made";
const TRIAL: &str = "_reserve/trial";
/// Several packets, since a link may pass only short ones.
const PROBE_BYTES: usize = 4 << 10;
/// A sound bucket takes so many well within this.
const PROMPTLY: Duration = Duration::from_secs(1);

/// What one process knows of its cell's reserve.
#[derive(Default)]
pub(super) struct Spare {
    /// Zero while tenants may write. It counts, so that making the reserve again cannot hide a
    /// shortage that came meanwhile.
    shortages: AtomicU64,
    /// Held while we find out whether a failed write means a full bucket.
    inquiry: Arc<Mutex<()>>,
    /// Each term of this process holds a clone.
    right: Arc<()>,
    /// When the first write began since the last that succeeded, and how long one must be to count.
    unwritten_since: watch::Sender<Option<(Instant, usize)>>,
}

impl Blobs {
    /// While the result lives, this process may give the reserve up. It is for one that holds the
    /// cell's term, since a leader would not learn that another process had done so.
    pub fn right_to_the_reserve(&self) -> Option<Arc<()>> {
        self.spare().map(|spare| spare.right.clone())
    }

    /// Whether the reserve has been given up, so that tenants must wait.
    pub fn is_short_of_room(&self) -> bool {
        self.spare().is_some_and(|spare| spare.shortages.load(SeqCst) > 0)
    }

    /// Whether the bucket promptly takes a small blob from this process.
    #[crate::boxed]
    pub async fn takes_writes(&self) -> bool {
        self.spare().is_none() || self.takes_a_write_within(PROMPTLY).await
    }

    /// Whether it has taken nothing for twice as long, and does not now. The margin keeps a bucket
    /// that is slow for everybody from seeming sound to one process, and shut to another.
    #[crate::boxed]
    pub async fn takes_no_writes(&self) -> bool {
        let since = self.spare().and_then(|spare| *spare.unwritten_since.borrow());
        since.is_some_and(|(since, _)| since.elapsed() > 2 * PROMPTLY)
            && !self.takes_a_write_within(2 * PROMPTLY).await
    }

    async fn takes_a_write_within(&self, time: Duration) -> bool {
        let probe = format!("{TRIAL}/probe");
        let bytes = self.filler(&probe, PROBE_BYTES as u64);
        matches!(timeout(time, self.timed_write(&probe, bytes)).await, Ok(Ok(())))
    }

    async fn timed_write(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        let since = self.spare().map(|spare| &spare.unwritten_since);
        let length = bytes.len().min(PROBE_BYTES);
        let begin = |it: &mut Option<_>| {
            let (_, longest) = it.get_or_insert((Instant::now(), 0));
            *longest = length.max(*longest);
        };
        since.iter().for_each(|it| it.send_modify(begin));
        self.write(key, bytes).await?;
        since.iter().for_each(|it| it.send_modify(|it| *it = it.filter(|it| it.1 > length)));
        Ok(())
    }

    /// Learns whether an earlier leader has given the reserve up. If the bucket does not say,
    /// tenants wait until [`Self::keep_reserve`] finds out.
    #[crate::boxed]
    pub async fn recall_reserve(&self) {
        let is_given_up =
            |all: Vec<String>| all.contains(&MADE.into()) && !all.iter().any(|it| is_reserve(it));
        if self.spare().is_some() && self.list(RESERVE).await.map_or(true, is_given_up) {
            self.hold_tenants_back();
        }
    }

    /// Makes the reserve, if it is not whole and there is room. Only a leader calls this.
    #[crate::boxed]
    pub async fn keep_reserve(&self, has_live_jobs: bool) -> Result<(), Error> {
        let Some(spare) = self.spare() else { return Ok(()) };
        let shortages = spare.shortages.load(SeqCst);
        let found = self.list(RESERVE).await?;
        let has = |name: &str| found.iter().any(|blob| blob.starts_with(name));
        let was_made = has(MADE);
        if has(TRIAL) {
            self.delete_prefix(TRIAL).await?;
        }
        let room = if was_made { BYTES } else { 0 };
        let whole = if has(WHOLE) { Ok(()) } else { self.make(WHOLE, BYTES, room).await };
        let made = match whole {
            Ok(()) if has(SMALL) => self.delete(SMALL).await.or(Ok(())),
            Err(_) if has(SMALL) => Ok(()),
            Err(_) if !has_live_jobs => self.make(SMALL, SMALL_BYTES, SMALL_BYTES).await,
            Ok(()) | Err(Error::Full(_)) => whole,
            // The store may have the room, and only refuse blobs of that size.
            Err(_) => self.make(SMALL, SMALL_BYTES, BYTES + room - SMALL_BYTES).await,
        };
        // A store that has never taken a reserve may refuse even the small one for its size.
        if made.as_ref().is_err_and(|error| was_made || matches!(error, Error::Full(_))) {
            self.hold_tenants_back();
        } else {
            let _ = spare.shortages.compare_exchange(shortages, 0, SeqCst, SeqCst);
        }
        if made.is_ok() && !was_made {
            // If this fails, the next call tries again.
            drop(self.write(MADE, Bytes::new()).await);
        }
        made
    }

    /// So much `room` must be left beside it, or tenants would fill the bucket at once.
    async fn make(&self, reserve: &str, bytes: u64, room: u64) -> Result<(), Error> {
        // Garage keeps the blocks of a failed write for a while. The small reserve can share those.
        self.beside_a_trial(room, self.write(reserve, self.filler(WHOLE, bytes))).await
    }

    /// Takes `bytes` of the bucket until `work` is done.
    async fn beside_a_trial(
        &self,
        bytes: u64,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let done = async {
            for start in (0..bytes).step_by(SMALL_BYTES as usize) {
                let piece = format!("{TRIAL}/{start}-of-{bytes}");
                self.write(&piece, self.filler(&piece, SMALL_BYTES.min(bytes - start))).await?;
            }
            work.await
        }
        .await;
        // The next `keep_reserve` deletes what is left.
        drop(self.delete_prefix(TRIAL).await);
        done
    }

    /// Bytes that a store can neither compress nor share with other blobs, even another cell's.
    fn filler(&self, name: &str, length: u64) -> Bytes {
        let name = [self.s3().map_or("", |s3| &s3.prefix), name].concat();
        let mut bytes = vec![0; length as usize];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    async fn give_up_reserve(&self) -> Result<(), Error> {
        if !self.is_short_of_room() {
            tracing::warn!("the bucket is full, and its reserve is given up");
        }
        self.hold_tenants_back();
        let deleted = self.delete(WHOLE).await.and(self.delete(SMALL).await);
        // `keep_reserve` may have found it in between.
        self.hold_tenants_back();
        deleted?;
        self.delete_prefix(TRIAL).await
    }

    /// A write, with the reserve if it may have that.
    pub(super) async fn write_or_make_room(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        if is_tenants(key) && self.is_short_of_room() {
            return Err(Error::Full("the room that is left is kept for the live jobs".into()));
        }
        let written = self.timed_write(key, bytes.clone()).await;
        let may_have = |spare: &&Spare| !is_tenants(key) && Arc::strong_count(&spare.right) > 1;
        match (written, self.spare().filter(may_have)) {
            (Err(Error::Full(_)), Some(_)) => {
                self.give_up_reserve().await?;
                self.write(key, bytes).await
            }
            (Err(error), Some(spare)) => {
                // The caller hears of the failure at once, and finds room when it tries again.
                if let Ok(turn) = spare.inquiry.clone().try_lock_owned() {
                    let (blobs, bytes) = (self.clone(), bytes.len() as u64);
                    tokio::spawn(async move { drop((blobs.make_room_if_full(bytes).await, turn)) });
                }
                Err(error)
            }
            (written, _) => written,
        }
    }

    /// Each store has its own words and status for being full. So a bucket also counts as full if it
    /// refuses as many bytes under another name, and then still lists its reserve.
    async fn make_room_if_full(&self, bytes: u64) -> Result<(), Error> {
        if self.has_reserve().await?
            && self.beside_a_trial(bytes.max(1), async { Ok(()) }).await.is_err()
            && self.has_reserve().await?
        {
            self.give_up_reserve().await?;
        }
        Ok(())
    }

    async fn has_reserve(&self) -> Result<bool, Error> {
        Ok(self.list(RESERVE).await?.iter().any(|it| is_reserve(it)))
    }

    fn hold_tenants_back(&self) {
        if let Some(spare) = self.spare() {
            spare.shortages.fetch_add(1, SeqCst);
        }
    }

    fn spare(&self) -> Option<&Spare> {
        self.s3().map(|s3| &s3.spare)
    }
}

fn is_reserve(blob: &str) -> bool {
    [WHOLE, SMALL].contains(&blob)
}
