//! A tenant's view of its circuits.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_prover::{CutKey, Price, Scheme, Slotting};
use shardproof_relation::limits::MAX_WITNESSES;
use utoipa::ToSchema;

use super::{ApiError, ErrorCode};

/// So many fit in one JSON body, beside the names of a batch's slices.
const MAX_STACKED_INPUTS: usize = 1 << 17;

/// A registered circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CircuitInfo {
    /// The BLAKE3 hash of the file that was registered. If the service had that file under a setup
    /// that it has since replaced, or with another chunk size, or if it was registered for several
    /// witnesses, a hash of that hash and of what is new.
    #[schema(value_type = String)]
    pub id: Digest,
    /// Before padding.
    pub gates: u64,
    /// The logarithm of its rows, after padding.
    pub log_rows: u8,
    /// The logarithm of one chunk's rows.
    pub log_chunk: u8,
    /// Chunks that hold gates, in a batch of one witness. A witness has one slice for each.
    pub chunks: u32,
    /// Of one witness.
    pub public_inputs: u32,
    /// The most that one batch may have.
    pub max_witnesses: u16,
    /// A batch of up to so many witnesses is stacked: each adds gas only for its public inputs.
    #[serde(default = "super::upload::one")]
    pub slots: u16,
    /// The setup came from a seed, so whoever knows the seed can forge proofs.
    pub insecure: bool,
    /// The id that the keys state for their setup, as `shardproof setup` prints it.
    pub setup: String,
    /// A known public ceremony, if the service has compared the keys with a checked file of it.
    pub ceremony: Option<String>,
    /// The commitment scheme: `pst`, or `powers` of tau.
    #[schema(value_type = String)]
    pub scheme: Scheme,
    /// The BLAKE3 hash of its cut key, for a client that keeps that.
    #[schema(value_type = Option<String>)]
    pub cut_key: Option<Digest>,
}

/// A setup that the service makes keys from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetupInfo {
    /// `pst`, or `powers` of tau.
    #[schema(value_type = String)]
    pub scheme: Scheme,
    /// The logarithm of the most rows that it serves.
    pub log_rows: u8,
}

/// What decides the keys that a tenant's file would get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyMaking {
    /// The first is the default.
    pub setups: Vec<SetupInfo>,
    /// Every id that the tenant has, retired or not. Each keeps its keys.
    #[schema(value_type = Vec<String>)]
    pub registered: Vec<Digest>,
    /// Those of them that were first registered in a store of format 8 or earlier.
    #[schema(value_type = Vec<String>)]
    pub inherited: Vec<Digest>,
}

impl CircuitInfo {
    /// Of the circuit with this id and key. `cut_key` is the key's digest, which takes long to compute.
    /// It names no ceremony, since the key alone proves none.
    pub fn new(id: Digest, cut_key: Digest, key: &CutKey) -> Self {
        let room = Self::room_for_witnesses(key.verifying.public_inputs);
        Self {
            id,
            gates: key.gates,
            log_rows: key.verifying.log_rows,
            log_chunk: key.log_chunk,
            chunks: key.chunks.len() as u32,
            public_inputs: key.verifying.public_inputs as u32,
            max_witnesses: Price::most_witnesses(key).min(room) as u16,
            slots: 1 << key.verifying.log_slots,
            insecure: key.verifying.insecure,
            setup: key.verifying.opening.fingerprint(),
            ceremony: None,
            scheme: key.scheme(),
            cut_key: Some(cut_key),
        }
    }

    /// The id that a file with this hash gets when it is first registered so.
    pub fn first_id(file: Digest, asked: Slotting) -> Digest {
        let (witnesses, slots) = (asked.witnesses, 1 << asked.log_slots());
        let name = match witnesses {
            1 => return file,
            _ if asked.is_wide() => format!("{file} for {witnesses} witnesses in {slots} slots"),
            _ => format!("{file} for {witnesses} witnesses"),
        };
        Digest::of(name.as_bytes())
    }

    /// The most witnesses of a batch, if each has so many public inputs. Calls, records and proofs
    /// hold all of those at once.
    pub fn room_for_witnesses(public_inputs: usize) -> usize {
        MAX_WITNESSES.max(MAX_STACKED_INPUTS / public_inputs.max(1))
    }

    /// An id keeps its scheme and cut, so a wish for another is refused rather than ignored.
    /// Chunks may be smaller than was wished, since those that are too dear are cut smaller.
    pub fn check_cut(
        &self,
        scheme: Option<Scheme>,
        chunk_size: Option<u64>,
    ) -> Result<(), ApiError> {
        if scheme.is_some_and(|scheme| scheme != self.scheme) {
            let message =
                format!("the circuit is already registered under the scheme {}", self.scheme);
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        if chunk_size.is_none_or(|size| size >= 1 << self.log_chunk) {
            return Ok(());
        }
        let message = format!("the circuit is already cut into chunks of 2^{}", self.log_chunk);
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}

/// How far a circuit is from taking batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum Registration {
    /// Received, and waiting for its turn or being read.
    Queued {
        /// The id that it will have.
        #[schema(value_type = String)]
        id: Digest,
    },
    /// Its keys are being generated.
    Generating {
        /// The id that it will have.
        #[schema(value_type = String)]
        id: Digest,
        /// Those whose keys are made.
        chunks_done: u32,
        /// In all.
        chunks: u32,
    },
    /// It takes batches.
    Ready(CircuitInfo),
}

/// The .wasm file of `circom --wasm`, with which a circuit's witnesses are calculated from inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CalculatorInfo {
    /// The BLAKE3 hash of the file.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// Its length.
    pub bytes: u64,
}
