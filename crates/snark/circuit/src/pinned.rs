//! A mapped file that another program may write to at any time, and may then put back as it was.
//! A disk that gives wrong bytes now and then is no different.
//!
//! Each read is from a private copy of a small block, which is first compared with its fingerprint.
//! The writer is the file's owner and no adversary, so 32 bits are enough.

use std::hash::{BuildHasher, Hasher};
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;

/// A longer block makes scattered reads dearer, and a shorter one takes more memory.
pub(crate) const BLOCK_BYTES: usize = 128;
pub(crate) const FINGERPRINT_BYTES: usize = 4;

/// What a file must hold. They take a 32nd of its length.
#[derive(Clone, Default)]
pub struct Fingerprints(Vec<[u8; FINGERPRINT_BYTES]>);

impl Fingerprints {
    /// Those of one piece of a file.
    pub fn of(piece: &[u8]) -> Self {
        let (whole, rest) = piece.as_chunks();
        let last = (!rest.is_empty()).then(|| padded(rest));
        Self(whole.iter().chain(&last).map(fingerprint).collect())
    }

    /// Adds those of the next piece. The length of each earlier one must be a multiple of 128.
    pub fn then(mut self, next: Self) -> Self {
        self.0.extend(next.0);
        self
    }

    /// Whether the file had this piece from byte `at` on. It must be cut as for [`Self::then`].
    pub fn fit(&self, at: u64, piece: &[u8]) -> bool {
        self.0.get(at as usize / BLOCK_BYTES..).is_some_and(|it| it.starts_with(&Self::of(piece).0))
    }
}

impl AsRef<[u8]> for Fingerprints {
    fn as_ref(&self) -> &[u8] {
        self.0.as_flattened()
    }
}

#[inline]
fn fingerprint(block: &[u8; BLOCK_BYTES]) -> [u8; FINGERPRINT_BYTES] {
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    block.as_chunks().0.iter().for_each(|&part| hasher.write_u128(u128::from_le_bytes(part)));
    (hasher.finish() as u32).to_ne_bytes()
}

fn padded(end: &[u8]) -> [u8; BLOCK_BYTES] {
    let mut block = [0; BLOCK_BYTES];
    block[..end.len()].copy_from_slice(end);
    block
}

pub(crate) struct Pinned {
    file: Bytes,
    fingerprints: Bytes,
    has_changed: Arc<AtomicBool>,
}

/// The block that was compared last, since neighbours are often read together.
pub(crate) struct Block {
    number: Option<usize>,
    bytes: [u8; BLOCK_BYTES],
}

impl Block {
    pub const NONE: Self = Self { number: None, bytes: [0; BLOCK_BYTES] };
}

/// Room for the blocks that any 1 KiB lies in.
pub(crate) struct Blocks([[u8; BLOCK_BYTES]; 9]);

impl Blocks {
    pub const EMPTY: Self = Self([[0; BLOCK_BYTES]; _]);
}

impl Pinned {
    pub fn new(file: Bytes, fingerprints: Arc<Fingerprints>) -> Self {
        struct Shared(Arc<Fingerprints>);
        impl AsRef<[u8]> for Shared {
            fn as_ref(&self) -> &[u8] {
                (*self.0).as_ref()
            }
        }
        Self::reporting_to(Arc::default(), file, Bytes::from_owner(Shared(fingerprints)))
    }

    pub fn reporting_to(has_changed: Arc<AtomicBool>, file: Bytes, fingerprints: Bytes) -> Self {
        Self { file, fingerprints, has_changed }
    }

    /// Its bytes, unchecked. Each read below takes a part of these.
    pub fn file(&self) -> &Bytes {
        &self.file
    }

    #[inline(always)]
    fn offset_of(&self, part: &[u8]) -> usize {
        part.as_ptr().addr() - self.file.as_ptr().addr()
    }

    #[inline(always)]
    fn fingerprints(&self) -> &[[u8; FINGERPRINT_BYTES]] {
        self.fingerprints.as_chunks().0
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    /// Starts loading the fingerprint for this byte of a part.
    #[inline(always)]
    pub fn prefetch(&self, part: &[u8], at: usize) {
        shardproof_kernels::prefetch(
            self.fingerprints(),
            (self.offset_of(part) + at) / BLOCK_BYTES,
        );
    }

    /// A copy of a part that is no longer than a block, unless it has changed.
    #[inline]
    pub fn word<const N: usize>(&self, part: &[u8; N], last: &mut Block) -> Option<[u8; N]> {
        let at = self.offset_of(part);
        let (number, offset) = (at / BLOCK_BYTES, at % BLOCK_BYTES);
        let block = self.block(number, last)?;
        if let Some(word) = block[offset..].first_chunk() {
            return Some(*word);
        }
        let ends = [*block.last_chunk::<N>()?, *self.block(number + 1, last)?.first_chunk()?];
        ends.as_flattened()[offset + N - BLOCK_BYTES..].first_chunk().copied()
    }

    /// The same for up to 1 KiB.
    #[inline]
    pub fn copy<'a>(&self, part: &[u8], Blocks(room): &'a mut Blocks) -> Option<&'a [u8]> {
        let bytes = self.offset_of(part)..self.offset_of(part) + part.len();
        let numbers = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        for (copy, number) in room[..numbers.len()].iter_mut().zip(numbers) {
            self.copy_block(number, copy)?;
        }
        Some(&room.as_flattened()[bytes.start % BLOCK_BYTES..][..bytes.len()])
    }

    #[inline(always)]
    fn copy_block(&self, number: usize, copy: &mut [u8; BLOCK_BYTES]) -> Option<()> {
        let mapped = self.file.get(number * BLOCK_BYTES..)?;
        match mapped.first_chunk() {
            Some(whole) => *copy = *whole,
            None => *copy = padded(mapped),
        }
        // The compiler takes the mapping to be constant, and might read it in place of the copy.
        let is_same = self.fingerprints().get(number) == Some(&fingerprint(black_box(copy)));
        if !is_same {
            self.has_changed.store(true, Relaxed);
        }
        is_same.then_some(())
    }

    #[inline]
    fn block<'a>(&self, number: usize, last: &'a mut Block) -> Option<&'a [u8; BLOCK_BYTES]> {
        if last.number != Some(number) {
            last.number = None;
            self.copy_block(number, &mut last.bytes)?;
            last.number = Some(number);
        }
        Some(&last.bytes)
    }
}
