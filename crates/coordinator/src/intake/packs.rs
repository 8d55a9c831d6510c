//! Small slices, stored many to a blob.
//!
//! A durable write costs about the same whatever its size, and a rollup's slices are a kilobyte or
//! two. So an upload writes one pack at a time, with all the slices that arrived during the last
//! write. A pack is its slices, each after its [`SliceHeader`], so a new leader can read it back.

use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use shardproof_circuit::Digest;
use shardproof_protocol::api::{SliceHeader, SliceName};
use shardproof_slicing::Slice;

use crate::records::{Home, SliceRef};

/// A pack takes no more slices once it has this many bytes.
const PACK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Packer {
    /// The calls that brought these own them, so a broken call leaves nothing behind.
    waiting: Mutex<Vec<Weak<Slice>>>,
    pub writing: tokio::sync::Mutex<()>,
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

/// Each slice in the pack that is named `digest`, with its chunk.
pub fn contents(digest: Digest, pack: &[u8]) -> Vec<(u32, SliceRef)> {
    let (mut slices, mut rest) = (Vec::new(), pack);
    while let Some((header, after)) = rest.split_first_chunk()
        && let SliceHeader { chunk, bytes } = SliceHeader::from_bytes(*header)
        && let Some((slice, after_slice)) = after.split_at_checked(bytes as usize)
    {
        let home = Home::Pack { digest, offset: (pack.len() - after.len()) as u64 };
        slices.push((chunk, SliceRef { digest: Digest::of(slice), bytes: bytes.into(), home }));
        rest = after_slice;
    }
    slices
}
