//! Callers remember the latest mark: an answer has a token, which the next call may show.

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use shardproof_protocol::MARK_HEADER;

use super::{Api, error::Refused};

/// The token is taken after the answer, so its mark holds all that the answer shows.
pub async fn exchange(State(api): State<Api>, call: Request, next: Next) -> Response {
    let Ok(leader) = api.node.leader() else { return next.run(call).await };
    let shown = call.headers().get(MARK_HEADER).and_then(|token| token.to_str().ok());
    if let Err(refusal) = leader.hear(shown.unwrap_or_default(), None).await {
        return Refused(refusal).into_response();
    }
    if call.uri().path().starts_with("/v1/") {
        tokio::select! { () = leader.heard() => {}, () = leader.ended() => {} }
    }
    let mut response = next.run(call).await;
    let token = leader.token().filter(|_| response.status().is_success());
    if let Some(token) = token.and_then(|token| token.parse().ok()) {
        response.headers_mut().insert(MARK_HEADER, token);
    }
    response
}
