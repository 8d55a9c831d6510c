//! Deleting old batches.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a tenant wants deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Deletion {
    /// The first batch to keep.
    pub before: u64,
}

/// How much of a tenant's past is deleted, in all its generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    /// Every batch below this one.
    pub before_batch: u64,
    /// Every span below this one.
    pub before_span: u64,
}
