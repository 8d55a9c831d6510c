//! Slices are stored many to a blob.
//!
//! A durable write costs about the same whatever its size, and a batch may have thousands of
//! slices. So an upload fills one pack at a time, and most have only one. Workers need not wait for
//! it: it is named before it is filled, so a slice has its place at once, and is served from memory.
//! Each slice follows its [`SliceHeader`], so a new leader can read a pack back. See journal/one-pack.md.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, future::Shared};
use shardproof_coordinator::keys::SliceRef;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, Pack, SliceHeader, SliceName};
use shardproof_slicing::Slice;
use shardproof_store::pack_check;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::{BodyPermit, store_error};

/// A pack of sparse slices takes no more once it has this many bytes, so that a full-size batch has
/// one. Other uploads need many packs, and smaller writes of them hold up less.
pub const FULL: u64 = 2 * Pack::FULL;
/// Writes of packs that are not full. With one, the last slice would wait for two writes.
const PARTIAL_WRITES: usize = 2;
/// A call that has ended waits so long for other calls to fill its pack.
const GRACE: Duration = Duration::from_millis(60);
/// A pack holds its tenant's memory, so it leaves after this even if no call waits for it.
const LONGEST_OPEN: Duration = Duration::from_secs(3);

/// Ends when a pack is durable, or its write has failed.
pub type Written = Shared<BoxFuture<'static, Result<(), ApiError>>>;
/// The slices of one pack, each with its share of memory. It ends when the pack is to be written.
pub type Arrivals = mpsc::UnboundedReceiver<(Slice, BodyPermit)>;
/// A slice, and where it lies.
pub type Placed = (SliceName, SliceRef);

/// Decides which of an upload's slices share a pack.
pub struct Packer {
    open: Mutex<Option<Open>>,
    partial_writes: Semaphore,
}

struct Open {
    slices: mpsc::UnboundedSender<(Slice, BodyPermit)>,
    bytes: u64,
    awaited: Arc<Notify>,
    written: Written,
}

impl Packer {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { open: Mutex::default(), partial_writes: Semaphore::new(PARTIAL_WRITES) })
    }

    /// Adds a slice to the open pack. If it opens one, `write` runs in a task of its own: the calls
    /// that bring the slices may be gone before it ends.
    pub fn add<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        self: &Arc<Self>,
        slice: Slice,
        memory: BodyPermit,
        is_sparse: bool,
        write: impl FnOnce(Arrivals) -> F,
    ) -> Written {
        let mut open = self.open();
        let pack = open.get_or_insert_with(|| {
            let ((slices, arrivals), awaited) =
                (mpsc::unbounded_channel(), Arc::new(Notify::new()));
            let (write, close) = (write(arrivals), self.clone().close_when_due(awaited.clone()));
            let task = tokio::spawn(async {
                tokio::select! { biased; written = write => written, never = close => never }
            });
            let written = task.map(|ended| ended.map_err(store_error).flatten());
            Open { slices, bytes: 0, awaited, written: written.boxed().shared() }
        });
        pack.bytes += SliceHeader::BYTES + slice.name.bytes;
        // If the task has panicked, `written` says so.
        let _ = pack.slices.send((slice, memory));
        let written = pack.written.clone();
        open.take_if(|pack| pack.bytes >= if is_sparse { FULL } else { Pack::FULL });
        written
    }

    /// A call waits for the open pack, and will add no more to it.
    pub fn hurry(&self) {
        self.open().iter().for_each(|pack| pack.awaited.notify_one());
    }

    /// No more slices will come, so the open pack is as full as it will get.
    pub fn finish(&self) {
        self.open().take();
    }

    /// It never ends, and so keeps its turn until the pack is written.
    async fn close_when_due<T>(self: Arc<Self>, awaited: Arc<Notify>) -> T {
        let _ = timeout(LONGEST_OPEN, awaited.notified().then(|()| sleep(GRACE))).await;
        let _turn = self.partial_writes.acquire().await;
        self.open().take_if(|pack| Arc::ptr_eq(&pack.awaited, &awaited));
        pending().await
    }

    fn open(&self) -> MutexGuard<'_, Option<Open>> {
        self.open.lock().expect("no holder panics")
    }
}

/// The bytes of a pack, as it is filled. Each chunk's slices lie together, so one request can read them.
pub struct Layout {
    pub name: Digest,
    /// Those that have no place yet, by chunk.
    loose: BTreeMap<u32, Vec<Slice>>,
    parts: Vec<Bytes>,
    end: u64,
    placed: Vec<Placed>,
}

/// Bytes that have their place in a pack.
pub struct Part {
    pub offset: u64,
    pub bytes: Bytes,
    pub slices: Vec<Placed>,
}

impl Layout {
    /// No other pack may ever have had this name.
    pub fn new(name: Digest) -> Self {
        let (parts, end) = (vec![vec![0; pack_check::BYTES].into()], pack_check::BYTES as u64);
        Self { name, loose: BTreeMap::new(), parts, end, placed: Vec::new() }
    }

    pub fn add(&mut self, slice: Slice) {
        self.loose.entry(slice.name.chunk).or_default().push(slice);
    }

    /// The chunks that have slices with no place.
    pub fn loose(&self) -> Vec<u32> {
        self.loose.keys().copied().collect()
    }

    /// Gives the slices of these chunks the next places.
    pub fn place(&mut self, chunks: &[u32]) -> Part {
        let mut own =
            Vec::from_iter(chunks.iter().filter_map(|it| self.loose.remove(it)).flatten());
        own.sort_by_key(|slice| (slice.name.chunk, slice.name.witness));
        let bytes = Pack::frames(own.iter().map(|slice| (slice.name, &slice.bytes[..])));
        let (offset, names) = (self.end, own.iter().map(|slice| slice.name));
        let slices = places(self.name, offset, names);
        self.end += bytes.len() as u64;
        self.parts.push(bytes.clone());
        self.placed.extend(&slices);
        Part { offset, bytes, slices }
    }

    /// The whole pack, to be stored under `key`.
    pub fn finish(mut self, key: &str) -> Part {
        self.place(&self.loose());
        let mut bytes = self.parts.concat();
        pack_check::write(key, &mut bytes);
        Part { offset: 0, bytes: bytes.into(), slices: self.placed }
    }
}

/// The slices in these frames, up to any that is cut off.
pub fn parse(mut bytes: &[u8]) -> Vec<SliceName> {
    let mut slices = Vec::new();
    while let Some((header, after)) = bytes.split_first_chunk()
        && let header = SliceHeader::from_bytes(*header)
        && let Some((slice, rest)) = after.split_at_checked(header.bytes as usize)
    {
        slices.push(SliceName::of(header.chunk, header.witness, slice));
        bytes = rest;
    }
    slices
}

/// Where these slices are, if their frames lie end to end from `start`.
pub fn places(
    pack: Digest,
    start: u64,
    slices: impl IntoIterator<Item = SliceName>,
) -> Vec<Placed> {
    let place = |end: &mut u64, name @ SliceName { digest, bytes, .. }| {
        let offset = *end + SliceHeader::BYTES;
        *end = offset + bytes;
        Some((name, SliceRef { digest, bytes, pack, offset }))
    };
    slices.into_iter().scan(start, place).collect()
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::Instant;

    use super::*;

    fn slice(chunk: u32, witness: u16, bytes: usize) -> Slice {
        let bytes = Bytes::from(vec![chunk as u8 ^ witness as u8; bytes]);
        Slice { name: SliceName::of(chunk, witness, &bytes), bytes }
    }

    /// How many slices each pack has, if they come 10 ms apart, and how long `end` leaves them waiting.
    async fn packs(slices: u32, bytes: usize, end: fn(&Packer)) -> (Vec<usize>, Duration) {
        let (packer, sizes, mut written) = (Packer::new(), Arc::new(Mutex::new(vec![])), vec![]);
        for chunk in 0..slices {
            sleep(Duration::from_millis(10)).await;
            let (room, sizes) = (crate::intake::Memory::default().take(0).await, sizes.clone());
            let write = async move |mut arrivals: Arrivals| {
                let mut all = Vec::new();
                while arrivals.recv_many(&mut all, 100).await > 0 {}
                sizes.lock().unwrap().push(all.len());
                Ok(())
            };
            written.push(packer.add(slice(chunk, 0, bytes), room, true, write));
        }
        end(&packer);
        let ended = Instant::now();
        try_join_all(written).await.unwrap();
        (sizes.lock().unwrap().clone(), ended.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn slices_share_a_pack_until_it_is_full_complete_awaited_or_old() {
        assert_eq!(packs(200, 100, Packer::finish).await, (vec![200], Duration::ZERO));
        assert_eq!(packs(20, 1 << 20, Packer::finish).await, (vec![8, 8, 4], Duration::ZERO));
        assert_eq!(packs(200, 100, Packer::hurry).await, (vec![200], GRACE));
        assert_eq!(packs(1, 100, |_| ()).await, (vec![1], LONGEST_OPEN));
    }

    #[test]
    fn a_slice_is_read_back_at_the_place_that_it_had_while_its_pack_was_filled() {
        let mut layout = Layout::new(Digest::of(b"name"));
        for (chunk, witness) in [(2, 1), (0, 1), (1, 0), (2, 0), (0, 0)] {
            layout.add(slice(chunk, witness, 10 + chunk as usize));
        }
        let (early, name) = (layout.place(&[2]), layout.name);
        let Part { bytes, slices, .. } = layout.finish("key");
        let slots = slices.iter().map(|(name, _)| (name.chunk, name.witness));
        assert!(slots.eq([(2, 0), (2, 1), (0, 0), (0, 1), (1, 0)]));
        assert!(slices.starts_with(&early.slices));
        assert!(bytes[early.offset as usize..].starts_with(&early.bytes));
        let start = pack_check::start("key", &bytes).unwrap();
        assert_eq!(places(name, start as u64, parse(&bytes[start..])), slices);
    }
}
