//! Every refusal is an [`ApiError`] in JSON, under the status that goes with its code.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use shardproof_coordinator::ledger::Fullness;
use shardproof_protocol::api::{ApiError, ErrorCode};

use super::Api;
use crate::intake::lacked_room;

pub type Answer<T> = Result<T, Refused>;

#[derive(Debug)]
pub struct Refused(pub ApiError);

impl From<ApiError> for Refused {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

pub fn refuse(code: ErrorCode, message: impl Into<String>) -> Refused {
    Refused(ApiError::new(code, message))
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            ErrorCode::BadRequest | ErrorCode::IncompatibleVersion => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound | ErrorCode::NotPublished => StatusCode::NOT_FOUND,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Conflict | ErrorCode::Forked | ErrorCode::WrongService => {
                StatusCode::CONFLICT
            }
            ErrorCode::Deleted => StatusCode::GONE,
            ErrorCode::QueueFull => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::NotLeader | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let mut response = (status, Json(&self.0)).into_response();
        let headers = response.headers_mut();
        if let Some(ms) = self.0.retry_after_ms {
            headers.insert(header::RETRY_AFTER, ms.div_ceil(1000).into());
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(self.0);
        response
    }
}

/// Tells the leader of each call that a full store has failed, since it may have room to give.
pub async fn ask_for_room(State(api): State<Api>, response: Response) -> Response {
    if response.extensions().get().is_some_and(lacked_room)
        && let Ok(leader) = api.node.leader()
    {
        // Without its reserve the leader refuses tenants itself, and an outage can have cost that too.
        let is_ours = api.node.blobs().is_short_of_room();
        leader.found_no_room(if is_ours { Fullness::Presumed } else { Fullness::Stated }).await;
    }
    response
}

/// Rewrites the framework's own refusals (no such route, a bad parameter), which are plain text.
pub async fn give_a_code(response: Response) -> Response {
    let is_json =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|t| t == "application/json");
    if !response.status().is_client_error() || is_json {
        return response;
    }
    let (parts, body) = response.into_parts();
    match parts.status {
        StatusCode::NOT_FOUND => refuse(ErrorCode::NotFound, "no such route; see /openapi.json"),
        StatusCode::METHOD_NOT_ALLOWED => {
            let mut response =
                refuse(ErrorCode::BadRequest, "this route takes another method").into_response();
            *response.status_mut() = parts.status;
            return response;
        }
        _ => {
            let text = axum::body::to_bytes(body, 4096).await.unwrap_or("malformed request".into());
            refuse(ErrorCode::BadRequest, String::from_utf8_lossy(&text))
        }
    }
    .into_response()
}
