//! Slices are stored many to a blob.
//!
//! A durable write costs about the same whatever its size, and a batch may have thousands of
//! slices. So an upload fills one pack at a time, which leaves when it is full or the store is
//! ready for it. A pack is its slices, each after its [`SliceHeader`], so a new leader can read it back.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, future::Shared};
use shardproof_circuit::Digest;
use shardproof_coordinator::keys::SliceRef;
use shardproof_protocol::api::{ApiError, Pack, SliceHeader, SliceName};
use shardproof_slicing::Slice;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::store_error;

/// Writes of packs that are not full. With one, the last slice would wait for two writes.
const PARTIAL_WRITES: usize = 2;
/// Slices that trickle in must not take all the writes that a store can do. The last pack does not
/// wait, but at over 150 ms a client's calls would all be waiting, and hold its last slices back.
const SPACING: Duration = Duration::from_millis(120);

/// Ends when a pack is durable, or its write has failed.
pub type Written = Shared<BoxFuture<'static, Result<(), ApiError>>>;

pub struct Packer {
    open: Mutex<Option<Open>>,
    partial_writes: Semaphore,
    next_partial: Mutex<Instant>,
}

struct Open {
    contents: Arc<Contents>,
    bytes: u64,
    written: Written,
}

#[derive(Default)]
struct Contents {
    /// Each with its share of memory, which lasts until the pack is written.
    slices: Mutex<Vec<(Slice, OwnedSemaphorePermit)>>,
    full: Notify,
}

impl Packer {
    pub fn new() -> Arc<Self> {
        let (partial_writes, next_partial) =
            (Semaphore::new(PARTIAL_WRITES), Instant::now().into());
        Arc::new(Self { open: Mutex::default(), partial_writes, next_partial })
    }

    /// Adds a slice to the open pack. If it opens one, `write` is called with all that the pack
    /// comes to hold, in a task of its own: the calls that brought the slices may be gone by then.
    pub fn add<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        self: &Arc<Self>,
        slice: Slice,
        memory: OwnedSemaphorePermit,
        write: impl FnOnce(Vec<Slice>) -> F + Send + 'static,
    ) -> Written {
        let mut open = self.open.lock().expect("no holder panics");
        let pack = open.get_or_insert_with(|| {
            let (packer, contents) = (self.clone(), Arc::<Contents>::default());
            let task = tokio::spawn(packer.write_when_due(contents.clone(), write));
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
        write: impl FnOnce(Vec<Slice>) -> F,
    ) -> Result<(), ApiError> {
        let next_partial = || self.next_partial.lock().expect("no holder panics");
        let turn = async {
            let turn = self.partial_writes.acquire().await;
            let due = *next_partial();
            sleep_until(due).await;
            *next_partial() = Instant::now() + SPACING;
            turn.ok()
        };
        let _turn =
            tokio::select! { biased; () = contents.full.notified() => None, turn = turn => turn };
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
