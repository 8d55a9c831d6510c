//! The state of the service, for operators and their machines.

use std::collections::BTreeSet;

use axum::response::IntoResponse;
use axum::{Json, extract::State};
use shardproof_protocol::api::TERM;
use shardproof_protocol::api::{Overview, Revocation, WorkerStatus};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Operator, Overseer};
use super::{Api, body::strict_json, error::Answer};
use crate::intake::Incoming;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(health))
        .routes(routes!(readiness))
        .routes(routes!(list_workers))
        .routes(routes!(revoke))
        .routes(routes!(list_tenants))
        .routes(routes!(get_overview))
}

/// Whether the process is up
#[utoipa::path(get, path = "/healthz", tag = "service", security(()),
    responses((status = OK, body = String, description = "It is")))]
async fn health() -> &'static str {
    "up\n"
}

/// Whether this coordinator leads and its core takes calls
#[utoipa::path(get, path = "/readyz", tag = "service", security(()),
    responses((status = OK, body = String, description = "It does")))]
async fn readiness(State(api): State<Api>) -> Answer<impl IntoResponse> {
    let leader = api.node.leader()?;
    leader.check_pulse().await?;
    Ok(([(TERM, leader.epoch)], "leading\n"))
}

/// List workers (operators and markets)
#[utoipa::path(get, path = "/v1/workers", tag = "service",
    responses((status = OK, body = Vec<WorkerStatus>, description = "The fleet")))]
async fn list_workers(State(api): State<Api>, _: Overseer) -> Answer<Json<Vec<WorkerStatus>>> {
    Ok(Json(api.node.leader()?.workers().await?))
}

/// Revoke a worker's ticket (operators and markets)
///
/// Its session ends at once. A ticket that expires later lets it in again.
#[utoipa::path(post, path = "/v1/revocations", tag = "service", request_body = Revocation,
    responses((status = OK, body = Revocation, description = "It is durable")))]
async fn revoke(State(api): State<Api>, _: Overseer, body: Incoming) -> Answer<Json<Revocation>> {
    let revocation = strict_json(body, 1 << 10).await?;
    api.node.leader()?.revoke(revocation).await?;
    Ok(Json(revocation))
}

/// List tenants (operators)
#[utoipa::path(get, path = "/v1/tenants", tag = "service",
    responses((status = OK, body = Vec<String>, description = "Their names")))]
async fn list_tenants(State(api): State<Api>, _: Operator) -> Json<BTreeSet<String>> {
    Json(api.holders.tenants())
}

/// Count jobs, requests and verdicts (operators)
#[utoipa::path(get, path = "/v1/overview", tag = "service",
    responses((status = OK, body = Overview, description = "The counts")))]
async fn get_overview(State(api): State<Api>, _: Operator) -> Answer<Json<Overview>> {
    Ok(Json(api.node.leader()?.overview().await?))
}
