//! The container of every large file of ours: blocks that are read and checked one at a time.
//!
//! ```text
//! magic (8) | version (4) | block 0 | block 1 | ... | index | index length (8) | digest (32)
//! ```
//!
//! The index holds each block's length and digest, then a header that is the format's own. The
//! last digest covers magic, version and index, and through them the whole file. The index comes
//! last so that a writer can stream, and so that an unfinished file never opens.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Digest, Result,
    error::{ensure, malformed},
};

const PREFIX_BYTES: u64 = 12;
const TRAILER_BYTES: u64 = 40;
/// Bounds what a lying length can make a reader allocate, whatever the size of the file.
const MAX_PIECE_BYTES: u64 = 256 << 20;

/// One kind of file.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// What error messages call it, such as "setup".
    pub name: &'static str,
    /// The first bytes of every such file.
    pub magic: [u8; 8],
    /// A file of any other version is refused.
    pub version: u32,
}

impl Format {
    fn prefix(&self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
    }

    fn seal(&self, index: &[u8]) -> Digest {
        blake3::Hasher::new().update(&self.prefix()).update(index).finalize().into()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    bytes: u32,
    digest: Digest,
}

impl Entry {
    fn of(block: &[u8]) -> io::Result<Self> {
        if block.len() as u64 > MAX_PIECE_BYTES {
            return Err(io::Error::other(format!("a block of {} bytes is too long", block.len())));
        }
        Ok(Self { bytes: block.len() as u32, digest: Digest::of(block) })
    }
}

fn digest_of_all(blocks: impl Iterator<Item = Digest>) -> Digest {
    Digest::of(&blocks.flat_map(|digest| digest.0).collect::<Vec<_>>())
}

/// Writes blocks in order, so that equal content gives equal bytes.
pub struct BlockWriter {
    file: File,
    format: Format,
    entries: Vec<Entry>,
}

impl BlockWriter {
    /// Replaces any file that is there.
    pub fn create(path: impl AsRef<Path>, format: Format) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        Self::new(file, format)
    }

    /// A file with no name, which is gone when its last reader is dropped.
    pub fn temporary(format: Format) -> io::Result<Self> {
        Self::new(tempfile::tempfile()?, format)
    }

    fn new(mut file: File, format: Format) -> io::Result<Self> {
        file.write_all(&format.prefix())?;
        Ok(Self { file, format, entries: Vec::new() })
    }

    /// Appends the next block.
    pub fn push(&mut self, block: &[u8]) -> io::Result<()> {
        self.entries.push(Entry::of(block)?);
        self.file.write_all(block)
    }

    /// Appends `make(0)` to `make(count - 1)`, made on the current rayon pool. Only one block a
    /// thread is in the making, and as many being written.
    pub fn push_all<E: From<io::Error> + Send>(
        &mut self,
        count: usize,
        make: impl Fn(usize) -> std::result::Result<Vec<u8>, E> + Sync,
    ) -> std::result::Result<(), E> {
        let wave = rayon::current_num_threads();
        let make_wave = |start: usize| -> std::result::Result<Vec<_>, E> {
            let hashed = |number| make(number).and_then(|block| Ok((Entry::of(&block)?, block)));
            (start..count.min(start + wave)).into_par_iter().map(hashed).collect()
        };
        let mut ready = make_wave(0)?;
        for start in (0..count).step_by(wave) {
            self.entries.extend(ready.iter().map(|(entry, _)| entry));
            let write = || ready.iter().try_for_each(|(_, block)| self.file.write_all(block));
            let (written, next) = rayon::join(write, || make_wave(start + wave));
            written?;
            ready = next?;
        }
        Ok(())
    }

    /// Names the blocks so far, so that a header can speak of them.
    pub fn blocks_digest(&self) -> Digest {
        digest_of_all(self.entries.iter().map(|entry| entry.digest))
    }

    /// Completes the file, and returns it open for reading.
    pub fn finish(mut self, header: &impl Serialize) -> Result<BlockFile> {
        let index = postcard::to_stdvec(&(&self.entries, header)).map_err(io::Error::other)?;
        let length = (index.len() as u64).to_le_bytes();
        self.file.write_all(&[&index[..], &length, &self.format.seal(&index).0].concat())?;
        BlockFile::from_file(self.file, self.format)
    }
}

/// A finished file. Opening checks the index, and each read checks its block.
#[derive(Clone, Debug)]
pub struct BlockFile {
    file: Arc<File>,
    name: &'static str,
    blocks: Arc<[(Range<u64>, Digest)]>,
    header: Arc<[u8]>,
    digest: Digest,
}

impl BlockFile {
    /// Checks the header and the index. Blocks are checked as they are read.
    pub fn open(path: impl AsRef<Path>, format: Format) -> Result<Self> {
        Self::from_file(File::open(path)?, format)
    }

    /// As [`Self::open`], for a file that is open already.
    pub fn from_file(file: File, format: Format) -> Result<Self> {
        let (name, size) = (format.name, file.metadata()?.len());
        let prefix = read_range(&file, 0..PREFIX_BYTES.min(size))?;
        ensure!(prefix.starts_with(&format.magic), "not a Shardproof {name} file");
        let damaged = || malformed!("the {name} file is cut off or damaged: copy or make it again");
        if size < PREFIX_BYTES + TRAILER_BYTES {
            return Err(damaged());
        }
        ensure!(
            prefix == format.prefix(),
            "the {name} file is not of version {}, which this program reads: make it again",
            format.version
        );

        let index_end = size - TRAILER_BYTES;
        let (mut length, mut digest) = ([0; 8], Digest::default());
        file.read_exact_at(&mut length, index_end)?;
        file.read_exact_at(&mut digest.0, index_end + 8)?;
        let length = u64::from_le_bytes(length);
        if length > MAX_PIECE_BYTES.min(index_end - PREFIX_BYTES) {
            return Err(damaged());
        }
        let index = read_range(&file, index_end - length..index_end)?;
        if format.seal(&index) != digest {
            return Err(damaged());
        }

        let (entries, header) =
            postcard::take_from_bytes::<Vec<Entry>>(&index).map_err(|_| damaged())?;
        let mut end = PREFIX_BYTES;
        let mut locate = |entry: &Entry| {
            let start = end;
            end += u64::from(entry.bytes);
            (start..end, entry.digest)
        };
        let blocks = entries.iter().map(&mut locate).collect();
        let oversized = |entry: &Entry| u64::from(entry.bytes) > MAX_PIECE_BYTES;
        if end != index_end - length || entries.iter().any(oversized) {
            return Err(damaged());
        }
        Ok(Self { file: Arc::new(file), name, blocks, header: header.into(), digest })
    }

    /// The most memory that opening a file of this size takes: its index, and three forms of that.
    pub(crate) fn opening_bytes(size: u64) -> u64 {
        5 * size.min(MAX_PIECE_BYTES)
    }

    /// What was given to [`BlockWriter::finish`].
    pub fn header<T: DeserializeOwned>(&self) -> Result<T> {
        match postcard::take_from_bytes(&self.header) {
            Ok((header, [])) => Ok(header),
            _ => Err(malformed!("the header of the {} file is malformed", self.name)),
        }
    }

    /// Names the whole content without reading it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Names the blocks without the header, as [`BlockWriter::blocks_digest`] does.
    pub fn blocks_digest(&self) -> Digest {
        digest_of_all(self.blocks.iter().map(|(_, digest)| *digest))
    }

    /// How many there are.
    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// The length of each block.
    pub fn block_bytes(&self) -> impl Iterator<Item = u64> {
        self.blocks.iter().map(|(range, _)| range.end - range.start)
    }

    /// One block, checked against its digest.
    pub fn read(&self, number: usize) -> Result<Vec<u8>> {
        let name = self.name;
        let missing = || malformed!("the {name} file has no block {number}");
        let (range, digest) = self.blocks.get(number).ok_or_else(missing)?;
        let block = read_range(&self.file, range.clone())?;
        ensure!(
            Digest::of(&block) == *digest,
            "block {number} of the {name} file fails its checksum: copy or make the file again"
        );
        Ok(block)
    }
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}
