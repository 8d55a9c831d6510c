//! Why a call was refused.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Id;

/// A message may quote what a caller sent, and is held until the caller reads it.
const MAX_MESSAGE_BYTES: usize = 4096;

/// Stable codes. [`ErrorCode::is_transient`] separates "try again" from bad input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The call is malformed, and will never succeed.
    BadRequest,
    /// The caller speaks another version of the API.
    IncompatibleVersion,
    /// It has no valid token.
    Unauthenticated,
    /// The caller may not do this.
    Forbidden,
    /// What it names does not exist.
    NotFound,
    /// Its body is beyond a limit.
    TooLarge,
    /// The batch is in a state that rules the call out, or belongs to another statement.
    Conflict,
    /// What the caller knows no longer holds: the service was restored, or the tenant has rewound.
    Forked,
    /// The proof is not visible yet.
    NotPublished,
    /// Another coordinator leads, or none does.
    NotLeader,
    /// The tenant has too much under way.
    QueueFull,
    /// The stores have no quorum, or no room.
    Unavailable,
    /// The caller has named another service than this one.
    WrongService,
    /// The batch or span has been deleted, and its number stays taken.
    Deleted,
}

impl ErrorCode {
    /// Whether the same call may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::NotPublished | Self::NotLeader | Self::QueueFull | Self::Unavailable)
    }
}

/// A refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// For programs.
    pub code: ErrorCode,
    /// For people: what was wrong, and what to do next.
    pub message: String,
    /// How long to wait before calling again.
    pub retry_after_ms: Option<u64>,
    /// Where the leader is thought to be.
    pub leader: Option<String>,
    /// With `deleted`, the lowest number that is not. A follower goes on from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
}

impl ApiError {
    /// With no hints.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MAX_MESSAGE_BYTES {
            message = format!("{} ...", &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
        }
        Self { code, message, retry_after_ms: None, leader: None, next: None }
    }

    /// For a caller that knows the service `known`, and has reached the one `found`.
    pub fn wrong_service(found: Id, known: impl std::fmt::Display) -> Self {
        let message = format!(
            "this is service {found}, but the client has been using service {known}. Give it the \
             URLs of only one. If it is to move here for good, start it again"
        );
        Self::new(ErrorCode::WrongService, message)
    }

    /// Adds how long to wait.
    pub fn retry_after(self, ms: u64) -> Self {
        Self { retry_after_ms: Some(ms), ..self }
    }
}
