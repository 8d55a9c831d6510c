//! A mapped file that another program may write to at any time, and may then put back as it was.
//!
//! Each read is from a private copy of a small block, which is first compared with its fingerprint.
//! The writer is the file's owner and no adversary, so 32 bits are enough.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;

/// A longer block makes scattered reads dearer, and a shorter one takes more memory.
const BLOCK_BYTES: usize = 128;

/// What a file must hold. They take a 32nd of its length.
#[derive(Clone, Default)]
pub struct Fingerprints(Vec<u32>);

impl Fingerprints {
    /// Those of one piece of a file.
    pub fn of(piece: &[u8]) -> Self {
        Self(piece.chunks(BLOCK_BYTES).map(fingerprint).collect())
    }

    /// Adds those of the next piece. The length of each earlier one must be a multiple of 128.
    pub fn then(mut self, next: Self) -> Self {
        self.0.extend(next.0);
        self
    }
}

fn fingerprint(block: &[u8]) -> u32 {
    foldhash::quality::FixedState::default().hash_one(block) as u32
}

pub(crate) struct Pinned {
    file: Bytes,
    fingerprints: Fingerprints,
    has_changed: AtomicBool,
}

/// The block that was compared last, since neighbours are often read together.
pub(crate) struct Block {
    number: Option<usize>,
    bytes: [u8; BLOCK_BYTES],
}

impl Block {
    pub const NONE: Self = Self { number: None, bytes: [0; BLOCK_BYTES] };
}

impl Pinned {
    pub fn new(file: Bytes, fingerprints: Fingerprints) -> Self {
        Self { file, fingerprints, has_changed: false.into() }
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    /// The bytes from `at` on, which must be in the file, unless they have changed.
    pub fn word(&self, at: usize, last: &mut Block) -> Option<[u8; 32]> {
        let (mut word, number, offset) = ([0; 32], at / BLOCK_BYTES, at % BLOCK_BYTES);
        let (head, tail) = word.split_at_mut((BLOCK_BYTES - offset).min(32));
        head.copy_from_slice(&self.block(number, last)?[offset..][..head.len()]);
        if !tail.is_empty() {
            tail.copy_from_slice(&self.block(number + 1, last)?[..tail.len()]);
        }
        Some(word)
    }

    fn block<'a>(&self, number: usize, last: &'a mut Block) -> Option<&'a [u8]> {
        if last.number != Some(number) {
            let mapped = self.file.chunks(BLOCK_BYTES).nth(number)?;
            let copy = &mut last.bytes[..mapped.len()];
            copy.copy_from_slice(mapped);
            // The compiler takes the mapping to be constant, and might read it in place of the copy.
            let is_same = self.fingerprints.0.get(number) == Some(&fingerprint(black_box(copy)));
            last.number = is_same.then_some(number);
            if !is_same {
                self.has_changed.store(true, Relaxed);
                return None;
            }
        }
        Some(&last.bytes)
    }
}
