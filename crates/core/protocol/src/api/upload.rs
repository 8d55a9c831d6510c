//! Sending a batch in several calls: open an upload, store the witnesses, submit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use utoipa::ToSchema;

use super::JobStatus;
use crate::Id;

/// What a tenant says before it sends a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    /// The number that the job will have.
    pub batch: u64,
    /// The id of a registered circuit.
    #[schema(value_type = String)]
    pub circuit: Digest,
    /// How many witnesses the batch has. One by default.
    #[serde(default = "one", skip_serializing_if = "is::<1>")]
    pub witnesses: u16,
    /// Decimal strings, as snarkjs writes them: each witness's, one after another.
    pub public: Vec<String>,
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline_s: Option<u64>,
    /// The batch's inputs gave no witness, so it must not take an earlier batch's proof.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncalculated: bool,
}

pub(super) fn one() -> u16 {
    1
}

/// Defaults are left out, so a batch of one witness says nothing of their number.
fn is<const DEFAULT: u16>(value: &u16) -> bool {
    *value == DEFAULT
}

/// Where a submission stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "one is made for each answer, and none is kept")]
pub enum Submission {
    /// More of the witness is needed. Nothing is promised yet.
    Upload(UploadStatus),
    /// Acknowledged: the job is durable.
    Job(JobStatus),
}

/// How far an upload has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UploadStatus {
    /// Names it in later calls.
    #[schema(value_type = String)]
    pub id: Id,
    /// Where the plain .wtns files, laid end to end, continue.
    pub offset: u64,
    /// Slices that are durable, and need not be sent again.
    pub slices: Vec<SliceName>,
    /// Whether an earlier batch of the tenant is being sent just now.
    pub held: bool,
}

/// An upload that has been neither submitted nor deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenUpload {
    /// Names it in other calls.
    #[schema(value_type = String)]
    pub id: Id,
    /// The number that its job would have.
    pub batch: u64,
    /// The id of its circuit.
    #[schema(value_type = String)]
    pub circuit: Digest,
    /// Seconds until it is abandoned, unless it is used meanwhile.
    pub expires_in_s: u64,
}

/// One chunk's part of one witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SliceName {
    /// Counted from 0.
    pub chunk: u32,
    /// Which of the batch's witnesses it is cut from, counted from 0.
    #[serde(default, skip_serializing_if = "is::<0>")]
    pub witness: u16,
    /// The BLAKE3 hash of the slice.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// Its length.
    pub bytes: u64,
}

impl SliceName {
    /// The name of these bytes.
    pub fn of(chunk: u32, witness: u16, slice: &[u8]) -> Self {
        Self { chunk, witness, digest: Digest::of(slice), bytes: slice.len() as u64 }
    }

    /// What comes before the slice in a body.
    pub fn header(&self) -> SliceHeader {
        SliceHeader { witness: self.witness, chunk: self.chunk, bytes: self.bytes as u32 }
    }
}

/// Slices that a tenant puts in the blob store as one blob, each after its [`SliceHeader`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pack {
    /// The BLAKE3 hash of the blob.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// In the order in which they lie there.
    pub slices: Vec<SliceName>,
}

impl Pack {
    /// A pack takes no more slices once it has this many bytes.
    pub const FULL: u64 = 4 << 20;

    /// A pack of these slices, and its blob.
    pub fn of<'a>(slices: impl IntoIterator<Item = (SliceName, &'a [u8])>) -> (Self, Bytes) {
        let mut names = Vec::new();
        let blob = Self::frames(slices.into_iter().inspect(|(name, _)| names.push(*name)));
        (Self { digest: Digest::of(&blob), slices: names }, blob)
    }

    /// Each slice after its header, as in a pack, or in the body of a call that stores slices.
    pub fn frames<'a>(slices: impl IntoIterator<Item = (SliceName, &'a [u8])>) -> Bytes {
        let (slices, contents): (Vec<_>, Vec<_>) = slices.into_iter().unzip();
        let headers: Vec<_> = slices.iter().map(|name| name.header().to_bytes()).collect();
        let frames = headers.iter().zip(contents).flat_map(|(header, slice)| [header, slice]);
        frames.collect::<Vec<&[u8]>>().concat().into()
    }

    /// The length of the blob.
    pub fn bytes(&self) -> u64 {
        self.slices.iter().map(|slice| SliceHeader::BYTES + slice.bytes).sum()
    }
}

/// Leave to store one [`Pack`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// Where to PUT it. Null if the blob store has no URLs.
    pub url: Option<String>,
}

/// An upload's place among those of its tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Turn {
    /// An earlier batch is being sent, and this one waits for it.
    pub held: bool,
}

/// How much of an upload's slices there has been so far, which decides how the next ones reach workers.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    rows_a_slice: u64,
    rows: u64,
    bytes: u64,
}

impl Volume {
    /// Going around the leader takes more round trips, which only a long upload makes up for.
    const FEW_BYTES: u64 = 8 << 20;
    /// The leader sends each byte twice. At this rate, 1 Gbit/s feeds a fleet that proves 2^25 rows a second.
    pub const FEW_BYTES_A_ROW: u64 = 2;

    /// Of no slices, for chunks of this size.
    pub fn new(log_chunk: u8) -> Self {
        Self { rows_a_slice: 1 << log_chunk, rows: 0, bytes: 0 }
    }

    /// Counts one more slice.
    pub fn add(&mut self, slice: SliceName) {
        (self.rows, self.bytes) = (self.rows + self.rows_a_slice, self.bytes + slice.bytes);
    }

    /// The leader hands light slices straight to workers. Heavy ones are best read from the blob store.
    pub fn is_light(self) -> bool {
        self.bytes <= Self::FEW_BYTES || self.is_sparse()
    }

    /// Whether they would stay light, however many more there were.
    pub fn is_sparse(self) -> bool {
        self.bytes <= Self::FEW_BYTES_A_ROW * self.rows
    }
}

/// Comes before each slice in a body that carries several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceHeader {
    /// Its place in the batch.
    pub witness: u16,
    /// Below 2^16.
    pub chunk: u32,
    /// The length of the slice.
    pub bytes: u32,
}

impl SliceHeader {
    /// Its length.
    pub const BYTES: u64 = 8;

    /// The witness's low byte and then its high byte. Then the chunk in two bytes and the length in
    /// four, big-endian.
    pub fn to_bytes(self) -> [u8; 8] {
        let mut all = (u64::from(self.chunk) << 32 | u64::from(self.bytes)).to_be_bytes();
        all[..2].copy_from_slice(&self.witness.to_le_bytes());
        all
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes([low, high, chunk @ .., a, b, c, d]: [u8; 8]) -> Self {
        Self {
            witness: u16::from_le_bytes([low, high]),
            chunk: u16::from_be_bytes(chunk).into(),
            bytes: u32::from_be_bytes([a, b, c, d]),
        }
    }
}

/// Ends an upload that the tenant sliced itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SlicedSubmission {
    /// The same as when the upload was opened.
    pub public: Vec<String>,
    /// What the slicing came to.
    pub witness: SlicedWitness,
}

/// All the slices, or why there are none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SlicedWitness {
    /// One for each chunk and witness, all stored: the first chunk's first, in the order of the witnesses.
    Slices(Vec<SliceName>),
    /// Slicing showed a witness to be wrong. The batch fails, as it would after a plain upload.
    Bad {
        /// The BLAKE3 hash of the .wtns files, laid end to end.
        #[schema(value_type = String)]
        digest: Digest,
        /// The first witness that is wrong, counted from 0.
        #[serde(default, skip_serializing_if = "is::<0>")]
        witness: u16,
        /// What is wrong with it.
        flaw: Flaw,
    },
}

/// What slicing found wrong with a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// The lowest row where a gate fails, or else a lookup. For an R1CS, the row of its first constraint that fails.
    Unsatisfied {
        /// The row, counted from 0.
        gate: u64,
        /// Which of the relation's gates fails on that row, counted from 0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        index: Option<u16>,
        /// Its name, and the row's values.
        #[serde(default)]
        reason: Option<String>,
    },
    /// It cannot be read as a witness of this circuit.
    Malformed {
        /// What is wrong.
        reason: String,
    },
    /// The circuit's calculator made no witness of its input.
    Uncalculated {
        /// The calculator's message.
        reason: String,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_is_the_same_with_one_byte_for_its_witness_and_three_for_its_chunk() {
        for (witness, high) in [(63, 0), (0xf3f, 0xf)] {
            let header = SliceHeader { witness, chunk: 0x1f02, bytes: 0x0304_0506 };
            assert_eq!(header.to_bytes(), [63, high, 0x1f, 2, 3, 4, 5, 6]);
            assert_eq!(SliceHeader::from_bytes(header.to_bytes()), header);
        }
    }
}
