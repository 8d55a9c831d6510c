//! Every answer names the API's version. A caller that names another is refused.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use shardproof_protocol::{API_PROTOCOL, VERSION_HEADER, api::ErrorCode};

use super::error::refuse;

/// A caller that names none is served, so that `curl` needs no header.
pub async fn exchange(call: Request, next: Next) -> Response {
    let named = call.headers().get(VERSION_HEADER);
    let checked =
        named.map(|named| API_PROTOCOL.check_caller("this client", Some(named.as_bytes())));
    let mut response = match checked {
        Some(Err(why)) => refuse(ErrorCode::IncompatibleVersion, why.to_string()).into_response(),
        _ => next.run(call).await,
    };
    response.headers_mut().insert(VERSION_HEADER, API_PROTOCOL.version.into());
    response
}
