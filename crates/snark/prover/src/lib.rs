//! The prover: setup, keys, the chunk function, combining and diagnosis.
//! It has no network and no clock. `docs/chunks.md` specifies the chunk function.
//!
//! ```text
//! Setup + Circuit ── cut_keys ──> CutKey, and a Shard and a Basis for each chunk
//! Shard + Witness ── slice ─────> a slice
//! Chunk (shard, slices) + Query ─> Answer ──> Combiner ──> the next Query, or the Proof
//! CutKey + Grouping ────────────> a Plan: each barrier's name, inputs and cost
//! a failed History ── diagnose ─> the chunks to replay
//! ```

#![forbid(unsafe_code)]

mod answer;
mod array;
mod chunk;
mod combiner;
pub mod commitment;
mod constraints;
mod cut_key;
mod cutter;
mod derivation;
mod diagnosis;
mod examiner;
#[cfg(feature = "fixture")]
pub mod fixture;
mod forecast;
mod fused;
mod gates;
mod grid;
mod helper;
mod inputs;
mod keygen;
mod lanes;
mod limits;
mod local;
mod localize;
mod monomials;
mod multilinear;
mod needs;
mod packing;
mod place;
mod plan;
mod price;
mod program;
mod query;
mod reads;
mod row_programs;
mod rows;
mod schedule;
mod scratch;
mod selectors;
mod shard;
mod slicer;
mod sum_check;
mod symbolic;
mod table;
mod wires;
mod words;

pub use answer::{Answer, Refusal};
pub use array::{Array, choose_stacking};
pub use chunk::{Chunk, replay};
pub use combiner::{AfterBarrier, Combiner};
pub use commitment::{Basis, PstSetup, Scheme, Setup, Share, Stage};
pub use cut_key::{ChunkKey, CutKey};
pub use cutter::{Appetite, check_cut, log_rows};
pub use diagnosis::{Diagnosis, Examination, History, Test, diagnose, helper_sums_cancel};
pub use examiner::Examiner;
pub use forecast::Forecast;
pub use inputs::{Input, InputKind, Inputs};
pub use keygen::{ChunksMade, Slotting, cut_keys, has_slots, key_conversion, log_slots};
pub use limits::{MAX_CHUNK_VALUES, MAX_LOG_TABLE, MAX_WIDTH, narrowed};
pub use local::{Keys, ProveError, Proved};
pub use localize::{Check, check_chunks, misfits, sums_fit};
pub use place::{Place, Stack};
pub use plan::{BarrierPlan, Footprint, Grouping, Outline, Plan, RowSize};
pub use price::{Cut, Excess, MAX_CHUNK_BYTES, MAX_LOG_CHUNK, MAX_SLICE_BYTES, Price, work_bytes};
pub use query::{Query, Step};
pub use schedule::Schedule;
pub use shard::Shard;
pub use slicer::{
    Carried, Group, Left, SliceError, first_broken_constraint, slice, slice_in_order,
};

/// For a lookup on every row, where the standard hasher would take a tenth of a proof's time.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
