//! From slices that arrive, or are made here, to durable packs.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use shardproof_coordinator::keys;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, SliceHeader, SliceName, Volume};
use shardproof_slicing::{Slice, Stop};
use shardproof_store::Unstored;

use super::{SliceState, Upload, slot};
use crate::intake::allowance::shrink;
use crate::intake::packs::{Arrivals, Layout, Part, Written};
use crate::intake::{BodyPermit, Incoming, bad_request, store_error};

/// So many bytes are hashed in less time than it takes to wake another thread.
const HASHED_AT_ONCE: usize = 64 << 10;
/// What is kept of a slice beside its bytes, until its pack is written.
const BOOKKEEPING_BYTES: u64 = 512;

/// One call's slices that are not known to be durable, in their order.
#[derive(Default)]
struct Waiting(VecDeque<(SliceName, Option<Written>)>);

impl Waiting {
    /// Tells `durable` of each in turn. It can be dropped and called again.
    async fn drain(&mut self, durable: &mut impl FnMut(SliceName)) -> Result<(), ApiError> {
        while let Some((name, written)) = self.0.front() {
            if let Some(written) = written {
                written.clone().await?;
            }
            durable(*name);
            self.0.pop_front();
        }
        Ok(())
    }
}

impl Upload {
    /// Hands each slice of `body` on as it arrives, and returns once all are durable.
    #[shardproof_store::boxed]
    pub async fn receive_slices(&self, body: Incoming) -> Result<Vec<SliceName>, ApiError> {
        let (mut body, mut waiting) =
            (body.in_turn(self.progress.turn.clone()), Waiting::default());
        while let Some((slice, memory)) = self.next_slice(&mut body, waiting.0.len()).await? {
            waiting.0.push_back((slice.name, self.store(slice, memory)?));
        }
        self.progress.packer.hurry();
        let mut stored = Vec::new();
        waiting.drain(&mut |name| stored.push(name)).await?;
        self.answer_for(stored).await
    }

    async fn next_slice(
        &self,
        body: &mut Incoming,
        before: usize,
    ) -> Result<Option<(Slice, BodyPermit)>, ApiError> {
        let header = body.take(SliceHeader::BYTES as usize).await?;
        if header.is_empty() {
            return Ok(None);
        }
        let cut_off = || bad_request("the body ends in the middle of a slice");
        let SliceHeader { chunk, witness, bytes: length } =
            SliceHeader::from_bytes(header[..].try_into().map_err(|_| cut_off())?);
        self.check_shape((chunk, witness), length.into())?;
        self.check_count(before + 1)?;
        body.give_way().await;
        let (bytes, memory) = self.allowance.transfers.receive(length.into(), 1, body).await?;
        if bytes.len() < length as usize {
            return Err(cut_off());
        }
        let name = move || Slice { name: SliceName::of(chunk, witness, &bytes), bytes };
        let slice = match length as usize <= HASHED_AT_ONCE {
            true => name(),
            false => self.leader.resources.compute(name).await.map_err(store_error)?,
        };
        Ok(Some((slice, memory)))
    }

    /// Stores slices that are made here. `durable` is told of each, in their order.
    pub(in crate::intake) async fn store_all(
        &self,
        mut slices: BoxStream<'_, Result<Slice, Stop<ApiError>>>,
        mut durable: impl FnMut(SliceName),
    ) -> Result<(), Stop<ApiError>> {
        let mut waiting = Waiting::default();
        while let Some(slice) = slices.try_next().await? {
            let memory = self.allowance.storing.take(slice.name.bytes).await;
            waiting.0.push_back((slice.name, self.store(slice, memory).map_err(Stop::Other)?));
            waiting.drain(&mut durable).now_or_never().transpose().map_err(Stop::Other)?;
        }
        drop(slices);
        self.progress.packer.finish();
        waiting.drain(&mut durable).await.map_err(Stop::Other)
    }

    /// Gives the write that has the slice, unless that is durable already.
    fn store(&self, slice: Slice, memory: BodyPermit) -> Result<Option<Written>, ApiError> {
        let name = slice.name;
        self.promise(name)?;
        let is_sparse = self.volume().is_sparse();
        let mut slots = self.slots();
        let slot = slots.get_mut(&slot(name)).expect("it was promised");
        if slot.place.is_some() {
            return Ok(None);
        }
        let (packer, memory) =
            (&self.progress.packer, shrink(memory, name.bytes + BOOKKEEPING_BYTES));
        let pack = || packer.add(slice, memory, is_sparse, |arrivals| self.clone().write(arrivals));
        let written = slot.written.get_or_insert_with(pack).clone();
        let is_packed = |slot: &SliceState| slot.written.is_some() || slot.place.is_some();
        if slots.len() == self.slices() && slots.values().all(is_packed) {
            packer.finish();
        }
        Ok(Some(written))
    }

    /// Fills one pack, and stores it. Workers get light slices from memory, so their chunks start at once.
    async fn write(self, mut arrivals: Arrivals) -> Result<(), ApiError> {
        let mut layout = Layout::new(Digest(self.leader.resources.host.seed()));
        let held = self.blobs.hold_unstored(&keys::pack(self.id, layout.name));
        let (mut arrived, mut slices, mut counted) = (Vec::new(), Vec::new(), 0);
        while arrivals.recv_many(&mut arrived, usize::MAX).await > 0 {
            let mut chunks = BTreeSet::new();
            for (slice, memory) in arrived.drain(..) {
                chunks.insert(slice.name.chunk);
                slices.push((slice.name, memory));
                layout.add(slice);
            }
            // A chunk starts only with all its slices.
            let whole = Vec::from_iter(chunks.into_iter().filter(|&it| self.has_chunk(it)));
            if self.volume().is_light() && !whole.is_empty() {
                counted += self.offer(&held, layout.place(&whole)).await;
            }
        }
        let written = self.put_whole(&held, layout, counted).await;
        let mut slots = self.slots();
        for (name, _memory) in slices {
            slots.entry(slot(name)).and_modify(|slot| slot.written = None);
        }
        written
    }

    /// Lets workers have this part of a pack, if its tenant may store it. Returns the bytes that are counted.
    async fn offer(&self, held: &Unstored, Part { offset, bytes, slices }: Part) -> u64 {
        let length = bytes.len() as u64;
        held.add(offset, bytes);
        let slices = self.numbered(slices);
        if self.leader.offer_slices(&self.tenant, self.id, length, slices).await {
            length
        } else {
            0
        }
    }

    async fn put_whole(
        &self,
        held: &Unstored,
        layout: Layout,
        counted: u64,
    ) -> Result<(), ApiError> {
        let (name, key) = (layout.name, keys::pack(self.id, layout.name));
        let whole = self.leader.resources.compute(move || layout.finish(&key)).await;
        let Part { bytes, slices, .. } = whole.map_err(store_error)?;
        let uncounted = bytes.len() as u64 - counted;
        self.leader.count_pack(&self.tenant, self.id, uncounted, Duration::ZERO).await?;
        if self.volume().is_light() {
            held.complete(bytes.clone());
            self.leader.slices_stored(self.id, self.numbered(slices.clone())).await;
        }
        self.put(name, bytes).await?;
        self.note_durable(slices).await;
        Ok(())
    }

    fn has_chunk(&self, chunk: u32) -> bool {
        self.slots().range((chunk, 0)..(chunk + 1, 0)).count() == usize::from(self.witnesses)
    }

    fn volume(&self) -> Volume {
        *self.progress.volume.lock().expect("no holder panics")
    }
}
