//! An open upload, and getting its slices into the blob store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shardproof_circuit::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, SliceHeader, SliceName, UploadStatus};
use shardproof_prover::CutKey;
use shardproof_slicing::Slice;
use shardproof_store::Blobs;
use tokio::time::Instant;

use super::order::Turn;
use super::packs::{self, Packer};
use super::{Allowance, Incoming, bad_request, plain::PlainFile, store_error, unless_lost};
use crate::keys::{Home, SliceRef, slice_number, slice_origin};
use crate::{Leader, keys};

/// Slices of one call that may be waiting to be stored. Their bytes have a bound of their own.
pub const STORES_AT_ONCE: usize = 1024;
const LOOKUPS_AT_ONCE: usize = 32;
const GRANT_LIFETIME: Duration = Duration::from_secs(300);

/// What this coordinator knows of an upload from one call to the next.
pub struct Progress {
    pub tenant: String,
    /// Each gets one slice for good, which bounds what an upload can put in the store.
    slots: Mutex<BTreeMap<Slot, SliceState>>,
    packer: Packer,
    pub plain: Mutex<Option<Arc<PlainFile>>>,
    pub(super) turn: Arc<Turn>,
    touched: Mutex<Instant>,
}

/// A chunk and a witness.
type Slot = (u32, u8);

#[derive(Clone, Copy, PartialEq)]
enum SliceState {
    Promised(SliceName),
    Stored(SliceName, SliceRef),
}

impl Progress {
    pub(super) fn new(tenant: &str, turn: Turn) -> Arc<Self> {
        Arc::new(Self {
            tenant: tenant.into(),
            slots: Mutex::default(),
            packer: Packer::default(),
            plain: Mutex::default(),
            turn: turn.into(),
            touched: Instant::now().into(),
        })
    }

    pub fn idle_for(&self) -> Duration {
        self.touched.lock().expect("no holder panics").elapsed()
    }
}

/// An upload for the length of one call, which the leader has just said is this tenant's.
pub struct Upload {
    pub id: Id,
    pub tenant: String,
    pub circuit: Digest,
    pub witnesses: u8,
    pub key: Arc<CutKey>,
    pub leader: Leader,
    pub(super) blobs: Blobs,
    pub(super) allowance: Allowance,
    pub(super) progress: Arc<Progress>,
}

impl Drop for Upload {
    fn drop(&mut self) {
        *self.progress.touched.lock().expect("no holder panics") = Instant::now();
    }
}

impl Upload {
    pub fn status(&self) -> UploadStatus {
        let plain = self.progress.plain.lock().expect("no holder panics").clone();
        UploadStatus {
            id: self.id,
            offset: plain.map_or(0, |file| file.spool.filled()),
            slices: self.stored(),
        }
    }

    pub(super) fn stored(&self) -> Vec<SliceName> {
        let stored = |slot: &SliceState| {
            if let SliceState::Stored(name, _) = slot { Some(*name) } else { None }
        };
        self.slots().values().filter_map(stored).collect()
    }

    /// Stores each slice of `body` while the next ones arrive.
    pub async fn receive_slices(&self, body: Incoming) -> Result<Vec<SliceName>, ApiError> {
        let body = body.in_turn(self.progress.turn.clone());
        let arriving = stream::try_unfold((body, 0), |(mut body, count)| async move {
            let header = body.take(8).await?;
            if header.is_empty() {
                return Ok(None);
            }
            let cut_off = || bad_request("the body ends in the middle of a slice");
            let header = SliceHeader::from_bytes(header[..].try_into().map_err(|_| cut_off())?);
            self.check_shape((header.chunk, header.witness), header.bytes.into())?;
            self.check_count(count + 1)?;
            body.give_way().await;
            let memory = self.allowance.memory(header.bytes.into()).await;
            let bytes = body.take(header.bytes as usize).await?;
            if bytes.len() < header.bytes as usize {
                return Err(cut_off());
            }
            Ok(Some(((header, bytes, memory), (body, count + 1))))
        });
        let stores = arriving.boxed().map_ok(|(header, bytes, memory)| async move {
            let name =
                move || Slice { name: SliceName::of(header.chunk, header.witness, &bytes), bytes };
            let slice = self.leader.shop.compute(name).await.map_err(store_error)?;
            let stored = self.store(slice).await;
            drop(memory);
            stored
        });
        stores.try_buffered(STORES_AT_ONCE).try_collect().await
    }

    /// Returns once the slice is durable.
    pub(super) async fn store(&self, slice: Slice) -> Result<SliceName, ApiError> {
        let name = slice.name;
        self.promise(name)?;
        if name.is_small() {
            self.store_in_pack(Arc::new(slice)).await?;
        } else if self.place(name).is_none() {
            self.blobs.put(&self.own_blob(name), slice.bytes).await.map_err(store_error)?;
            self.announce(slot(name), alone(name)).await;
        }
        Ok(name)
    }

    async fn store_in_pack(&self, slice: Arc<Slice>) -> Result<(), ApiError> {
        let packer = &self.progress.packer;
        packer.offer(&slice);
        let mut pace = packer.writing.lock().await;
        if self.place(slice.name).is_none() {
            pace.wait().await;
            let pack = packer.pack(&slice, |name| self.place(name).is_none());
            pace.started(&pack);
            let digest = Digest::of(&pack);
            self.blobs
                .put(&keys::pack(self.id, digest), pack.clone())
                .await
                .map_err(store_error)?;
            self.announce_pack(digest, &pack).await;
        }
        Ok(())
    }

    /// URLs at which the tenant can store these slices by itself, if the store has any.
    pub async fn grant(&self, names: &[SliceName]) -> Result<Vec<String>, ApiError> {
        self.check_count(names.len())?;
        self.progress.turn.wait().await;
        let mut urls = Vec::new();
        for &name in names {
            self.promise(name)?;
            match self.blobs.presign_put(&self.own_blob(name), GRANT_LIFETIME).await {
                Some(url) => urls.push(url),
                None => return Ok(Vec::new()),
            }
            self.progress.turn.granted(name.bytes);
        }
        Ok(urls)
    }

    /// Where these slices are durable, asking the store about any not known to be. Their content
    /// is not read back: workers check it against the digest.
    pub async fn confirm(&self, names: &[SliceName]) -> Result<Vec<SliceRef>, ApiError> {
        self.check_count(names.len())?;
        names.iter().try_for_each(|&name| self.promise(name))?;
        let unknown = names.iter().copied().filter(|&name| self.place(name).is_none()).collect();
        self.look_up(unknown).await?;
        if names.iter().any(|&name| self.place(name).is_none()) {
            self.recover().await?;
        }
        let missing =
            |name| bad_request(format!("the slice of {} is not stored", self.describe(name)));
        names.iter().map(|&name| self.place(name).ok_or_else(|| missing(name))).collect()
    }

    /// Learns of the slices that were stored under another leader. One that is damaged is passed
    /// over, and so sent again.
    pub(super) async fn recover(&self) -> Result<(), ApiError> {
        let found = self.blobs.list(&keys::upload(self.id)).await.map_err(store_error)?;
        let unpack = |digest| async move {
            let pack = self.blobs.adopt(&keys::pack(self.id, digest), digest).await;
            if let Some(pack) = unless_lost(pack)? {
                self.announce_pack(digest, &pack).await;
            }
            Ok::<_, ApiError>(())
        };
        let packs = found.iter().filter_map(|blob| keys::parse_pack(blob));
        let packs: Vec<_> = packs.filter(|&pack| !self.knows_pack(pack)).collect();
        stream::iter(packs).map(Ok).try_for_each_concurrent(LOOKUPS_AT_ONCE, unpack).await?;

        // Nothing says how long these should be, so they are read.
        let most = self.key.max_slice_bytes();
        let read = |((chunk, witness), digest)| async move {
            let _memory = self.allowance.memory(most).await;
            let name = SliceName { chunk, witness, digest, bytes: 0 };
            let slice = self.blobs.at_most(most).adopt(&self.own_blob(name), digest).await;
            if let Some(slice) = unless_lost(slice)? {
                self.announce(slot(name), SliceRef { bytes: slice.len() as u64, ..alone(name) })
                    .await;
            }
            Ok(())
        };
        let known: BTreeSet<_> = self.stored().into_iter().map(slot).collect();
        let slices = found.iter().filter_map(|blob| keys::parse_slice(blob));
        let slices = slices.map(|(number, digest)| (slice_origin(number, self.witnesses), digest));
        let slices: Vec<_> = slices.filter(|(slot, _)| !known.contains(slot)).collect();
        stream::iter(slices).map(Ok).try_for_each_concurrent(LOOKUPS_AT_ONCE, read).await
    }

    /// Learns which of these slices, none of them packed, are in the store.
    async fn look_up(&self, slices: Vec<SliceName>) -> Result<(), ApiError> {
        let blobs = &self.blobs.at_most(self.key.max_slice_bytes());
        let look_up = |name: SliceName| async move {
            if let Some(bytes) =
                unless_lost(blobs.confirm(&self.own_blob(name), name.digest).await)?
            {
                self.announce(slot(name), SliceRef { bytes, ..alone(name) }).await;
            }
            Ok(())
        };
        stream::iter(slices).map(Ok).try_for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await
    }

    /// Gives the slice its slot, unless another has that.
    fn promise(&self, name: SliceName) -> Result<(), ApiError> {
        self.check_shape(slot(name), name.bytes)?;
        let (SliceState::Promised(given) | SliceState::Stored(given, _)) =
            *self.slots().entry(slot(name)).or_insert(SliceState::Promised(name));
        (given == name).then_some(()).ok_or_else(|| {
            let message = format!("{} has another slice; open a new upload", self.describe(name));
            ApiError::new(ErrorCode::Conflict, message)
        })
    }

    /// Where a promised slice is, if it is durable.
    fn place(&self, name: SliceName) -> Option<SliceRef> {
        match self.slots().get(&slot(name))? {
            SliceState::Stored(_, place) => Some(*place),
            SliceState::Promised(_) => None,
        }
    }

    fn knows_pack(&self, pack: Digest) -> bool {
        self.slots().values().any(|slot| match slot {
            SliceState::Stored(_, SliceRef { home: Home::Pack { digest, .. }, .. }) => {
                *digest == pack
            }
            _ => false,
        })
    }

    async fn announce_pack(&self, digest: Digest, pack: &[u8]) {
        for (slot, place) in packs::contents(digest, pack) {
            self.announce(slot, place).await;
        }
    }

    /// Notes a durable slice, and tells the leader. One that is not the slot's is ignored.
    async fn announce(&self, (chunk, witness): Slot, place: SliceRef) {
        let name = SliceName { chunk, witness, digest: place.digest, bytes: place.bytes };
        if self.promise(name).is_ok() && self.place(name).is_none() {
            self.slots().insert(slot(name), SliceState::Stored(name, place));
            self.leader.slice_stored(self.id, self.number(name), place).await;
        }
    }

    pub(super) fn check_witness(&self, witness: u8) -> Result<(), ApiError> {
        let absent = || bad_request(format!("the batch has no witness {witness}"));
        (witness < self.witnesses).then_some(()).ok_or_else(absent)
    }

    fn check_shape(&self, (chunk, witness): Slot, bytes: u64) -> Result<(), ApiError> {
        let most = self.key.max_slice_bytes();
        if chunk as usize >= self.key.chunks.len() {
            Err(bad_request(format!("the circuit has no chunk {chunk}")))
        } else if bytes > most {
            Err(ApiError::new(ErrorCode::TooLarge, format!("a slice may have {most} bytes")))
        } else {
            self.check_witness(witness)
        }
    }

    fn check_count(&self, slices: usize) -> Result<(), ApiError> {
        let most = self.slices();
        let too_many =
            || ApiError::new(ErrorCode::TooLarge, format!("a call may name {most} slices"));
        (slices <= most).then_some(()).ok_or_else(too_many)
    }

    /// How many the batch has.
    pub(super) fn slices(&self) -> usize {
        self.key.chunks.len() * usize::from(self.witnesses)
    }

    fn describe(&self, SliceName { chunk, witness, .. }: SliceName) -> String {
        match self.witnesses {
            1 => format!("chunk {chunk}"),
            _ => format!("chunk {chunk} of witness {witness}"),
        }
    }

    fn number(&self, name: SliceName) -> u32 {
        slice_number(name.chunk, name.witness, self.witnesses)
    }

    fn own_blob(&self, name: SliceName) -> String {
        keys::slice(self.id, self.number(name), &alone(name))
    }

    fn slots(&self) -> MutexGuard<'_, BTreeMap<Slot, SliceState>> {
        self.progress.slots.lock().expect("no holder panics")
    }
}

fn slot(name: SliceName) -> Slot {
    (name.chunk, name.witness)
}

fn alone(name: SliceName) -> SliceRef {
    SliceRef { digest: name.digest, bytes: name.bytes, home: Home::Own }
}
