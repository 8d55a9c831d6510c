//! Small slices, stored many to a blob.
//!
//! A durable write costs about the same whatever its size, and a rollup's slices are a kilobyte or
//! two. So an upload writes one pack at a time, with all the slices that arrived during the last
//! write. A pack is its slices, each after its [`SliceHeader`], so a new leader can read it back.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{SliceHeader, SliceName};
use shardproof_slicing::Slice;
use tokio::time::{Instant, sleep_until};

use crate::keys::{Home, SliceRef};

/// A pack takes no more slices once it has this many bytes.
const PACK_BYTES: usize = 1 << 20;
const UNSPACED_PACKS: u32 = 8;
const SPACING: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Packer {
    /// The calls that brought these own them, so a broken call leaves nothing behind.
    waiting: Mutex<Vec<Weak<Slice>>>,
    /// Held while a pack is written.
    pub writing: tokio::sync::Mutex<Pace>,
}

/// When slices trickle in, each would be a pack of its own, and the upload would take all the
/// writes that the store can do. So after the first few, packs are spaced out.
#[derive(Default)]
pub struct Pace {
    packs: u32,
    next: Option<Instant>,
}

impl Pace {
    pub async fn wait(&self) {
        match self.next {
            Some(next) if self.packs >= UNSPACED_PACKS => sleep_until(next).await,
            // Slices that came in together are let through first, to join the pack.
            _ => tokio::task::yield_now().await,
        }
    }

    /// A full pack is no trickle, and the next may follow at once.
    pub fn started(&mut self, pack: &[u8]) {
        self.packs += 1;
        self.next = (pack.len() < PACK_BYTES).then(|| Instant::now() + SPACING);
    }
}

impl Packer {
    pub fn offer(&self, slice: &Arc<Slice>) {
        let mut waiting = self.waiting.lock().expect("no holder panics");
        waiting.retain(|slice| slice.strong_count() > 0);
        waiting.push(Arc::downgrade(slice));
    }

    /// A pack of `first`, and of other waiting slices that are still `wanted`.
    pub fn pack(&self, first: &Slice, wanted: impl Fn(SliceName) -> bool) -> Bytes {
        let waiting = self.waiting.lock().expect("no holder panics").clone();
        let others: Vec<_> = waiting.iter().filter_map(Weak::upgrade).collect();
        let others =
            others.iter().map(Arc::as_ref).filter(|s| s.name != first.name && wanted(s.name));
        let mut pack = Vec::new();
        for Slice { name, bytes } in std::iter::once(first).chain(others) {
            pack.extend(name.header().to_bytes());
            pack.extend_from_slice(bytes);
            if pack.len() >= PACK_BYTES {
                break;
            }
        }
        pack.into()
    }
}

/// Each slice in the pack that is named `digest`, with its chunk and witness.
pub fn contents(digest: Digest, pack: &[u8]) -> Vec<((u32, u8), SliceRef)> {
    let (mut slices, mut rest) = (Vec::new(), pack);
    while let Some((header, after)) = rest.split_first_chunk()
        && let SliceHeader { witness, chunk, bytes } = SliceHeader::from_bytes(*header)
        && let Some((slice, after_slice)) = after.split_at_checked(bytes as usize)
    {
        let home = Home::Pack { digest, offset: (pack.len() - after.len()) as u64 };
        slices.push((
            (chunk, witness),
            SliceRef { digest: Digest::of(slice), bytes: bytes.into(), home },
        ));
        rest = after_slice;
    }
    slices
}
