//! What the combiner keeps of the setup, to finish an opening and to check each chunk's share.

use std::sync::Arc;

use shardproof_verifier::encoding::{G1_BYTES, Reader, write_g1};
use shardproof_verifier::opening::OpeningKey;
use shardproof_verifier::{DecodeError, G1Affine};

use super::{Scheme, powers};
use crate::{Array, Place, Stack};

/// For one size of circuit, and one cut. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CombiningKey {
    pub(super) opening: OpeningKey,
    /// In all the slots.
    pub(super) log_rows: u8,
    pub(super) log_chunk: u8,
    /// That of the proof that it is being used for. It is no part of what is stored.
    pub(super) stack: Option<Stack>,
    /// Under PST, the sum of each chunk's basis, those of the padding included.
    /// Under powers of tau, the first powers.
    pub(super) points: Arc<[G1Affine]>,
}

impl CombiningKey {
    /// That of the setup that it came from.
    pub fn scheme(&self) -> Scheme {
        Scheme::of(&self.opening)
    }

    /// It serves chunks of `2^log_chunk` rows.
    pub fn log_chunk(&self) -> u8 {
        self.log_chunk
    }

    /// For the chunks of this array.
    pub(crate) fn for_array(self, array: Array) -> Self {
        Self { stack: array.place(0).stack, ..self }
    }

    pub(super) fn place(&self, chunk: u32) -> Place {
        let log_rows = self.log_rows - self.stack.map_or(0, |stack| stack.log_slots);
        Place { log_rows, log_chunk: self.log_chunk, chunk, stack: self.stack }
    }

    /// How much `write` appends.
    pub fn bytes(&self) -> usize {
        G1_BYTES * self.points.len()
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        self.points.iter().for_each(|point| write_g1(out, point));
    }

    /// The opening key must be for `2^log_rows` rows, and no chunk larger than that.
    pub fn read(
        from: &mut Reader,
        opening: &OpeningKey,
        log_rows: u8,
        log_chunk: u8,
    ) -> Result<Self, DecodeError> {
        let count = match opening {
            OpeningKey::Pst(_) => 1 << (log_rows - log_chunk),
            OpeningKey::Powers(key) if key.stride == powers::stride(log_rows) => {
                powers::combiner_powers(log_rows)
            }
            OpeningKey::Powers(_) => return Err(DecodeError::Header("stride")),
        };
        let points = from.list(count, Reader::g1)?.into();
        Ok(Self { opening: opening.clone(), log_rows, log_chunk, stack: None, points })
    }
}
