//! Why a call was refused.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Stable codes. [`ErrorCode::is_transient`] separates "try again" from bad input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    /// The caller speaks another version of the API.
    IncompatibleVersion,
    Unauthenticated,
    Forbidden,
    NotFound,
    TooLarge,
    /// The batch is in a state that rules the call out, or belongs to another statement.
    Conflict,
    /// The caller has read receipts that this service does not have: it was restored from a backup.
    Forked,
    /// The proof is not visible yet.
    NotPublished,
    NotLeader,
    QueueFull,
    /// The stores have no quorum, or no room.
    Unavailable,
}

impl ErrorCode {
    /// Whether the same call may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::NotPublished | Self::NotLeader | Self::QueueFull | Self::Unavailable)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub retry_after_ms: Option<u64>,
    /// Where the leader is thought to be.
    pub leader: Option<String>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retry_after_ms: None, leader: None }
    }

    pub fn retry_after(self, ms: u64) -> Self {
        Self { retry_after_ms: Some(ms), ..self }
    }
}
