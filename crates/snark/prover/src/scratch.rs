//! Where the inputs of a proof on one machine wait between barriers: files with no names.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;

use rayon::prelude::*;
use shardproof_circuit::Result;
use shardproof_verifier::encoding::G1_BYTES;

use crate::commitment::stride;
use crate::{Array, Place, Setup, Shard};

/// Each range's shard, and then its slice of each witness.
pub(crate) struct Sliced {
    file: File,
    /// How many pieces a range has.
    each: usize,
    ends: Vec<u64>,
    pub slice_bytes: u64,
}

impl Sliced {
    pub fn new(witnesses: usize) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile()?, each: 1 + witnesses, ends: vec![0], slice_bytes: 0 })
    }

    /// `slices` has a list for each witness.
    pub fn append(&mut self, shards: &[Shard], slices: &[Vec<Vec<u8>>]) -> io::Result<()> {
        let shards: Vec<_> = shards.par_iter().map(Shard::to_bytes).collect();
        for (range, shard) in shards.iter().enumerate() {
            for piece in [shard].into_iter().chain(slices.iter().map(|own| &own[range])) {
                self.file.write_all(piece)?;
                self.ends.push(self.file.stream_position()?);
            }
        }
        self.slice_bytes += slices.iter().flatten().map(|slice| slice.len() as u64).sum::<u64>();
        Ok(())
    }

    pub fn ranges(&self) -> u32 {
        (self.ends.len() / self.each) as u32
    }

    /// A chunk's shard, and then its slices.
    pub fn read(&self, array: Array, chunk: u32) -> io::Result<Vec<Vec<u8>>> {
        let ends = &self.ends[array.place(chunk).range() as usize * self.each..];
        let piece = |at: usize| {
            let mut bytes = vec![0; (ends[at + 1] - ends[at]) as usize];
            self.file.read_exact_at(&mut bytes, ends[at]).map(|()| bytes)
        };
        [0].into_iter()
            .chain(array.witnesses(chunk).map(|witness| 1 + witness))
            .map(piece)
            .collect()
    }
}

/// The basis of each chunk of a key with several slots. Read chunk by chunk from a setup that large,
/// most of what is read would be thrown away, at every barrier.
pub(crate) struct Gathered {
    file: File,
    /// The bytes of one lane's.
    each: u64,
}

impl Gathered {
    /// `None` if the key has one slot.
    pub fn new(setup: &Setup, array: Array) -> Result<Option<Self>> {
        let last @ Place { log_rows, log_chunk, stack, .. } = array.place(array.chunks() - 1);
        let Some(stack) = stack else { return Ok(None) };
        let each = (G1_BYTES as u64) << log_chunk.max(stride(last.log_entries()));
        let (file, lanes) = (tempfile::tempfile()?, 1 << stack.log_lanes);
        let wanted = |slot, range| slot < last.slots().end && range < stack.ranges;
        setup.each_basis(log_rows, stack.log_slots, log_chunk, wanted, |slot, range, basis| {
            let chunk = slot / lanes * stack.ranges + range;
            Ok(file.write_all_at(basis, u64::from(chunk * lanes + slot % lanes) * each)?)
        })?;
        Ok(Some(Self { file, each }))
    }

    pub fn read(&self, place: Place) -> io::Result<Vec<u8>> {
        let length = self.each << place.log_lanes();
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, u64::from(place.chunk) * length).map(|()| bytes)
    }
}
