//! Slices are stored many to a blob.
//!
//! A durable write costs about the same whatever its size, and a batch may have thousands of
//! slices. So an upload fills one pack at a time, which leaves when it is full or the store is
//! ready for it. A pack is its slices, each after its [`SliceHeader`], so a new leader can read it back.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, future::Shared};
use shardproof_circuit::Digest;
use shardproof_coordinator::keys::SliceRef;
use shardproof_protocol::api::{ApiError, Pack, SliceHeader, SliceName};
use shardproof_slicing::Slice;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::Held;

use super::store_error;

/// Writes of packs that are not full. With one, the last slice would wait for two writes.
const PARTIAL_WRITES: usize = 2;
/// Slices that trickle in must not take all the writes that a store can do. So their packs go this
/// far apart for each upload that is filling one. The last pack does not wait.
const SPACING: Duration = Duration::from_millis(40);
/// With more, all of a client's calls would be waiting, and would hold its last slices back.
const MOST_SPACINGS: usize = 3;
/// An upload counts for so long at least. Short ones seldom overlap, though they keep the store busy.
const RECENT: Duration = Duration::from_secs(2);

/// When the latest uploads began to fill packs.
#[derive(Clone, Default)]
pub struct Filling(Arc<Mutex<VecDeque<Instant>>>);

impl Filling {
    fn begin(&self) {
        let mut began = self.0.lock().expect("no holder panics");
        began.push_front(Instant::now());
        began.truncate(MOST_SPACINGS);
    }

    /// Each pack that is being filled, in any upload, has a clone.
    fn spacing(&self) -> Duration {
        let began = self.0.lock().expect("no holder panics");
        let recent = began.iter().filter(|it| it.elapsed() < RECENT).count();
        SPACING * recent.max(Arc::strong_count(&self.0) - 1).clamp(1, MOST_SPACINGS) as u32
    }
}

/// Ends when a pack is durable, or its write has failed.
pub type Written = Shared<BoxFuture<'static, Result<(), ApiError>>>;

pub struct Packer {
    open: Mutex<Option<Open>>,
    partial_writes: Semaphore,
    next_partial: Mutex<Instant>,
    begun: Once,
}

struct Open {
    contents: Arc<Contents>,
    bytes: u64,
    written: Written,
}

#[derive(Default)]
struct Contents {
    /// Each with its share of memory, which lasts until the pack is written.
    slices: Mutex<Vec<(Slice, Held)>>,
    full: Notify,
}

impl Packer {
    pub fn new() -> Arc<Self> {
        let (partial_writes, next_partial) =
            (Semaphore::new(PARTIAL_WRITES), Instant::now().into());
        Arc::new(Self { open: Mutex::default(), partial_writes, next_partial, begun: Once::new() })
    }

    /// Adds a slice to the open pack. If it opens one, `write` is called with all that the pack
    /// comes to hold, in a task of its own: the calls that brought the slices may be gone by then.
    pub fn add<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        self: &Arc<Self>,
        slice: Slice,
        memory: Held,
        filling: &Filling,
        write: impl FnOnce(Vec<Slice>) -> F + Send + 'static,
    ) -> Written {
        self.begun.call_once(|| filling.begin());
        let mut open = self.open.lock().expect("no holder panics");
        let pack = open.get_or_insert_with(|| {
            let (packer, contents) = (self.clone(), Arc::<Contents>::default());
            let task =
                tokio::spawn(packer.write_when_due(contents.clone(), filling.clone(), write));
            let written = task.map(|ended| ended.map_err(store_error).flatten());
            Open { contents, bytes: 0, written: written.boxed().shared() }
        });
        pack.bytes += SliceHeader::BYTES + slice.name.bytes;
        pack.contents.slices.lock().expect("no holder panics").push((slice, memory));
        let written = pack.written.clone();
        open.take_if(|pack| pack.bytes >= Pack::FULL)
            .inspect(|pack| pack.contents.full.notify_one());
        written
    }

    /// No more slices will come, so the open pack is as full as it will get.
    pub fn finish(&self) {
        self.open
            .lock()
            .expect("no holder panics")
            .take()
            .inspect(|pack| pack.contents.full.notify_one());
    }

    async fn write_when_due<F: Future<Output = Result<(), ApiError>>>(
        self: Arc<Self>,
        contents: Arc<Contents>,
        filling: Filling,
        write: impl FnOnce(Vec<Slice>) -> F,
    ) -> Result<(), ApiError> {
        let next_partial = || self.next_partial.lock().expect("no holder panics");
        let turn = async {
            let turn = self.partial_writes.acquire().await;
            let due = *next_partial();
            sleep_until(due).await;
            *next_partial() = Instant::now() + filling.spacing();
            turn.ok()
        };
        let _turn =
            tokio::select! { biased; () = contents.full.notified() => None, turn = turn => turn };
        drop(filling);
        let is_this = |open: &mut Open| Arc::ptr_eq(&open.contents, &contents);
        self.open.lock().expect("no holder panics").take_if(is_this);
        let taken = std::mem::take(&mut *contents.slices.lock().expect("no holder panics"));
        let (slices, _memory): (_, Vec<_>) = taken.into_iter().unzip();
        write(slices).await
    }
}

/// A pack of these slices and its bytes. Each chunk's lie together, so one request can read them.
pub fn build(mut slices: Vec<Slice>) -> (Pack, Bytes) {
    slices.sort_by_key(|slice| (slice.name.chunk, slice.name.witness));
    Pack::of(slices.iter().map(|slice| (slice.name, &slice.bytes[..])))
}

/// The pack with these bytes, up to any frame that is cut off.
pub fn parse(digest: Digest, mut bytes: &[u8]) -> Pack {
    let mut slices = Vec::new();
    while let Some((header, after)) = bytes.split_first_chunk()
        && let header = SliceHeader::from_bytes(*header)
        && let Some((slice, rest)) = after.split_at_checked(header.bytes as usize)
    {
        slices.push(SliceName::of(header.chunk, header.witness, slice));
        bytes = rest;
    }
    Pack { digest, slices }
}

/// Where each slice of the pack is.
pub fn places(pack: &Pack) -> impl Iterator<Item = (SliceName, SliceRef)> {
    pack.slices.iter().scan(0, |end, &name @ SliceName { digest, bytes, .. }| {
        let offset = *end + SliceHeader::BYTES;
        *end = offset + bytes;
        Some((name, SliceRef { digest, bytes, pack: pack.digest, offset }))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;

    use super::*;

    /// How many packs each of so many uploads writes, if their slices come 10 ms apart.
    async fn packs_of_each(uploads: usize, slices: u32, apart: Duration) -> usize {
        let (filling, packs) = (Filling::default(), Arc::new(AtomicUsize::new(0)));
        let upload = async |number: usize| {
            tokio::time::sleep(apart * number as u32).await;
            let (packer, mut written) = (Packer::new(), Vec::new());
            for chunk in 0..slices {
                let slice =
                    Slice { name: SliceName::of(chunk, 0, b"slice"), bytes: "slice".into() };
                let (room, packs) = (crate::intake::Memory::default().take(0).await, packs.clone());
                let write = async move |_| Ok(_ = packs.fetch_add(1, Relaxed));
                written.push(packer.add(slice, room, &filling, write));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            packer.finish();
            let finished = Instant::now();
            join_all(written).await;
            assert_eq!(finished.elapsed(), Duration::ZERO, "the last pack has waited");
        };
        join_all((0..uploads).map(upload)).await;
        packs.load(Relaxed) / uploads
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_upload_hands_its_slices_on_promptly_and_many_write_few_packs() {
        let (lone, many) = (
            packs_of_each(1, 200, Duration::ZERO).await,
            packs_of_each(12, 200, Duration::ZERO).await,
        );
        assert!(lone >= 45 && many <= 25, "{lone} and {many}");
    }

    #[tokio::test(start_paused = true)]
    async fn short_uploads_that_follow_each_other_write_few_packs_too() {
        let packs = packs_of_each(20, 40, Duration::from_millis(400)).await;
        assert!(packs <= 5, "{packs}");
    }
}
