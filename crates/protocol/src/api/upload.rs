//! Sending a witness in several calls: open an upload, store the witness, submit.

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use utoipa::ToSchema;

use super::JobStatus;
use crate::Id;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    pub batch: u64,
    #[schema(value_type = String)]
    pub circuit: Digest,
    /// Decimal strings, as snarkjs writes them.
    pub public: Vec<String>,
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline_s: Option<u64>,
}

/// Where a submission stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Submission {
    /// More of the witness is needed. Nothing is promised yet.
    Upload(UploadStatus),
    /// Acknowledged: the job is durable.
    Job(JobStatus),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UploadStatus {
    #[schema(value_type = String)]
    pub id: Id,
    /// Where a plain .wtns continues.
    pub offset: u64,
    /// Slices that are durable, and need not be sent again.
    pub slices: Vec<SliceName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SliceName {
    pub chunk: u32,
    /// The BLAKE3 hash of the slice.
    #[schema(value_type = String)]
    pub digest: Digest,
    pub bytes: u64,
}

impl SliceName {
    pub fn of(chunk: u32, slice: &[u8]) -> Self {
        Self { chunk, digest: Digest::of(slice), bytes: slice.len() as u64 }
    }

    pub fn header(&self) -> SliceHeader {
        SliceHeader { chunk: self.chunk, bytes: self.bytes as u32 }
    }

    /// Storing a blob this small costs as much as storing many, so such slices are best sent
    /// through the coordinator, which stores them together.
    pub fn is_small(&self) -> bool {
        self.bytes < 64 << 10
    }
}

/// Comes before each slice in a body that carries several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceHeader {
    pub chunk: u32,
    pub bytes: u32,
}

impl SliceHeader {
    /// Both numbers, big-endian.
    pub fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.chunk) << 32 | u64::from(self.bytes)).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        let both = u64::from_be_bytes(bytes);
        Self { chunk: (both >> 32) as u32, bytes: both as u32 }
    }
}

/// Ends an upload that the tenant sliced itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SlicedSubmission {
    /// The same as when the upload was opened.
    pub public: Vec<String>,
    pub witness: SlicedWitness,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SlicedWitness {
    /// One for each chunk, in order, all stored.
    Slices(Vec<SliceName>),
    /// Slicing showed the witness to be wrong. The batch fails, as it would after a plain upload.
    Bad {
        /// The BLAKE3 hash of the .wtns file.
        #[schema(value_type = String)]
        digest: Digest,
        flaw: Flaw,
    },
}

/// What slicing found wrong with a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// The lowest row where a gate fails, or else a lookup.
    Unsatisfied {
        gate: u64,
        /// Its name, and the row's values.
        #[serde(default)]
        reason: Option<String>,
    },
    Malformed {
        reason: String,
    },
}
