//! The [`Fingerprints`] of a file that is read while it is filled.
//!
//! They are in a file too, so they take no memory. One that is read wrongly only fails a sound read.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use shardproof_kernels::map_file;

use crate::pinned::{BLOCK_BYTES, FINGERPRINT_BYTES, Fingerprints, Pinned};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// A file that is filled from the front, and gives back only what was written to it.
pub struct PinnedFile {
    file: File,
    fingerprints: File,
    end: Mutex<End>,
    /// That which it was made with.
    length: u64,
    has_changed: Arc<AtomicBool>,
}

/// The last block, which is not full.
#[derive(Clone, Default)]
struct End {
    start: u64,
    bytes: Vec<u8>,
}

impl End {
    fn filled(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

/// How much the fingerprints of a file of this length take.
fn fingerprint_bytes(length: u64) -> u64 {
    length.div_ceil(BLOCK) * FINGERPRINT_BYTES as u64
}

impl PinnedFile {
    /// Takes two empty files. It has `length` bytes from the start, so that it can be mapped before
    /// it is filled. They take no room until then.
    pub fn new(file: File, fingerprints: File, length: u64) -> io::Result<Self> {
        file.set_len(length)?;
        fingerprints.set_len(fingerprint_bytes(length))?;
        Ok(Self { file, fingerprints, end: Mutex::default(), length, has_changed: Arc::default() })
    }

    /// For one writer at a time.
    pub fn append(&self, piece: &[u8]) -> io::Result<()> {
        let end = self.end().clone();
        self.file.write_all_at(piece, end.filled())?;
        let blocks = [&end.bytes, piece].concat();
        self.fingerprints
            .write_all_at(Fingerprints::of(&blocks).as_ref(), fingerprint_bytes(end.start))?;
        let (full, rest) = blocks.as_chunks::<BLOCK_BYTES>();
        *self.end() = End { start: end.start + size_of_val(full) as u64, bytes: rest.into() };
        Ok(())
    }

    /// How far it must be filled before a mapping gives its first `bytes`: whole blocks are compared.
    pub fn needed_for(&self, bytes: u64) -> u64 {
        bytes.next_multiple_of(BLOCK).min(self.length)
    }

    /// How many bytes a mapping gives now.
    pub fn mappable(&self) -> u64 {
        let end = self.end();
        if end.filled() == self.length { self.length } else { end.start }
    }

    /// Any part of what has been appended.
    pub fn read(&self, part: Range<u64>) -> io::Result<Bytes> {
        let (start, end) = (part.start - part.start % BLOCK, self.end().clone());
        assert!(part.end <= end.filled(), "only what is filled is read");
        let length = part.end.next_multiple_of(BLOCK).min(end.start) - start;
        let [mut blocks, mut expected] =
            [length, fingerprint_bytes(length)].map(|it| vec![0; it as usize]);
        self.file.read_exact_at(&mut blocks, start)?;
        self.fingerprints.read_exact_at(&mut expected, fingerprint_bytes(start))?;
        if Fingerprints::of(&blocks).as_ref() != expected {
            self.has_changed.store(true, Relaxed);
            return Err(io::Error::other("a file has changed since it was written"));
        }
        if part.end > end.start {
            blocks.extend(end.bytes);
        }
        Ok(Bytes::from(blocks).slice((part.start - start) as usize..(part.end - start) as usize))
    }

    /// Whether any read has failed because the file differed from what was written.
    pub fn has_changed(&self) -> bool {
        self.has_changed.load(Relaxed)
    }

    pub(crate) fn map(&self) -> io::Result<Pinned> {
        let map = |file| map_file(file).map(Bytes::from_owner);
        Ok(Pinned::reporting_to(
            self.has_changed.clone(),
            map(&self.file)?,
            map(&self.fingerprints)?,
        ))
    }

    /// For its metadata, and for a format that has digests of its own.
    pub fn unchecked(&self) -> &File {
        &self.file
    }

    fn end(&self) -> MutexGuard<'_, End> {
        self.end.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_reads_as_it_was_written_or_not_at_all() {
        let bytes = Vec::from_iter((0..700u32).map(|it| (it * it / 7) as u8));
        let [file, fingerprints] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let pinned = PinnedFile::new(file.try_clone().unwrap(), fingerprints, 700).unwrap();
        for &[filled, end] in [0, 1, 127, 128, 128, 390, 512, 700].array_windows() {
            pinned.append(&bytes[filled..end]).unwrap();
            let (mapped, last) = (pinned.map().unwrap(), &mut { crate::pinned::Block::NONE });
            for (part, true_part) in mapped.file()[..pinned.mappable() as usize]
                .array_windows::<36>()
                .zip(bytes.array_windows())
            {
                assert_eq!(mapped.word(part, last), Some(*true_part));
            }
            for cut in 0..=end {
                assert_eq!(pinned.read(cut as u64..end as u64).unwrap(), bytes[cut..end]);
                assert_eq!(pinned.read(0..cut as u64).unwrap(), bytes[..cut]);
            }
        }
        assert!(!pinned.has_changed());
        file.write_all_at(&[!bytes[300]], 300).unwrap();
        assert!(pinned.read(300..301).is_err() && pinned.has_changed());
    }
}
