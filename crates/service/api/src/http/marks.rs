//! Callers remember their service, and its latest mark. An answer names both, and the next call may.

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_system::{MARK_HEADER, SERVICE_HEADER};

use super::Api;
use super::error::{Answer, refuse};

/// The token is taken after the answer, so its mark holds all that the answer shows.
pub async fn exchange(State(api): State<Api>, call: Request, next: Next) -> Answer<Response> {
    let meant = header(&call, SERVICE_HEADER);
    let shown = header(&call, MARK_HEADER).unwrap_or_default();
    let needs_a_leader = call.uri().path().starts_with("/v1/");
    let leader = match api.node.leader() {
        Ok(leader) => leader,
        // It could be elected before the handler asks, and would then serve the call unchecked.
        Err(refusal) if needs_a_leader && meant.is_some() => return Err(refusal.into()),
        Err(_) => return Ok(next.run(call).await),
    };
    // A caller that means another service may be the one to show that this one has taken its place.
    let heard = leader.hear(&shown, None).await;
    let service = leader.service().map(|service| Id(service.id));
    match (meant, service) {
        (Some(meant), Some(ours)) if meant != ours.to_string() => {
            return Err(ApiError::wrong_service(ours, meant).into());
        }
        (Some(_), None) => {
            return Err(refuse(ErrorCode::Unavailable, "cell 0 has yet to name the service"));
        }
        _ => heard?,
    }
    if needs_a_leader {
        tokio::select! { () = leader.heard() => {}, () = leader.ended() => {} }
    }
    let mut response = next.run(call).await;
    let token = response.status().is_success().then(|| leader.token());
    // A service that does not know the caller's token is not the caller's.
    let service =
        service.filter(|_| needs_a_leader && response.status() != StatusCode::UNAUTHORIZED);
    for (name, value) in [(MARK_HEADER, token), (SERVICE_HEADER, service.map(|it| it.to_string()))]
    {
        if let Some(value) = value.and_then(|value| value.parse().ok()) {
            response.headers_mut().insert(name, value);
        }
    }
    Ok(response)
}

fn header(call: &Request, name: &str) -> Option<String> {
    let value = call.headers().get(name).filter(|value| !value.is_empty())?;
    Some(String::from_utf8_lossy(value.as_bytes()).into_owned())
}
