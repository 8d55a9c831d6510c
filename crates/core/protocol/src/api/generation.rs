//! Generations: a tenant's stream of batches begins another when it starts at a later batch, or rewinds.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A call that changes a batch names its generation in this header, so that one from before a
/// rewind changes nothing.
pub const GENERATION: &str = "shardproof-generation";

/// JSON's numbers are exact up to here.
pub const MAX_FIRST_BATCH: u64 = (1 << 53) - 1;

/// One generation of a tenant's batches and spans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Generation {
    /// It is 0 until the tenant starts at a later batch, or rewinds.
    pub number: u64,
    /// Its lowest batch.
    pub first_batch: u64,
    /// Present if a rewind began it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawn: Option<Withdrawn>,
}

/// What a rewind took out of the generation before. Lower numbers are shared with that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Withdrawn {
    /// Every batch from this one on.
    pub from_batch: u64,
    /// Every span from this one on.
    pub from_span: u64,
}

/// Where a start or a rewind goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGeneration {
    /// The first batch of the new generation's own.
    pub batch: u64,
    /// The number of the present generation.
    pub after: u64,
}
