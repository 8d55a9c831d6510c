//! The state of the service, for operators and their machines.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, header::AUTHORIZATION};
use axum::response::IntoResponse;
use axum::{Json, extract::Query, extract::State};
use futures::future::try_join_all;
use serde::{Deserialize, de::DeserializeOwned};
use shardproof_protocol::api::TERM;
use shardproof_protocol::api::{ErrorCode, Overview, Revocation, WorkerStatus};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Operator, Overseer};
use super::{
    Api,
    body::strict_json,
    error::{Answer, refuse},
};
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

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct InCell {
    /// The cell to ask about. Each has its own feeds, so a market's read of one needs this if there are several.
    pub cell: Option<u32>,
}

/// Whether this coordinator leads and its core takes calls
///
/// With several cells, that is asked of the cell that `cell` or a tenant's token names. A call with no
/// cell and no token is answered by every coordinator that knows a leader, since each forwards calls.
#[utoipa::path(get, path = "/readyz", tag = "service", security(()), params(InCell),
    responses((status = OK, body = String, description = "It does")))]
async fn readiness(
    State(api): State<Api>,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let (nodes, is_bare) =
        (api.cells.nodes(), cell.is_none() && !headers.contains_key(AUTHORIZATION));
    if is_bare
        && nodes.len() > 1
        && nodes.iter().any(|it| it.leader().is_ok() || it.followed().is_some())
    {
        // No term has this epoch. A client takes all who name it for one leader.
        return Ok(([(TERM, 0)], "routing\n"));
    }
    let leader = api.node.leader()?;
    leader.check_heartbeat().await?;
    Ok(([(TERM, leader.epoch)], "leading\n"))
}

/// List workers (operators and markets)
///
/// Without `cell`, those of all cells.
#[utoipa::path(get, path = "/v1/workers", tag = "service", params(InCell),
    responses((status = OK, body = Vec<WorkerStatus>, description = "The fleet")))]
async fn list_workers(
    State(api): State<Api>,
    _: Overseer,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
) -> Answer<Json<Vec<WorkerStatus>>> {
    let mut all = api.node.leader()?.workers().await?;
    all.extend(of_other_cells::<Vec<_>>(&api, cell, "/v1/workers", &headers).await?.concat());
    Ok(Json(WorkerStatus::merge(all)))
}

/// Revoke a worker's ticket (operators and markets)
///
/// Its session ends at once. A ticket that expires later lets it in again.
#[utoipa::path(post, path = "/v1/revocations", tag = "service", request_body = Revocation,
    responses((status = OK, body = Revocation, description = "It is durable")))]
async fn revoke(State(api): State<Api>, _: Overseer, body: Incoming) -> Answer<Json<Revocation>> {
    let revocation = strict_json(body, 1 << 10).await?;
    api.cells.revoke(&api.node, revocation).await?;
    Ok(Json(revocation))
}

/// List tenants (operators)
#[utoipa::path(get, path = "/v1/tenants", tag = "service",
    responses((status = OK, body = Vec<String>, description = "Their names")))]
async fn list_tenants(State(api): State<Api>, _: Operator) -> Json<BTreeSet<String>> {
    Json(api.holders.tenants())
}

/// Count jobs, requests and verdicts (operators)
///
/// Without `cell`, those of all cells together.
#[utoipa::path(get, path = "/v1/overview", tag = "service", params(InCell),
    responses((status = OK, body = Overview, description = "The counts")))]
async fn get_overview(
    State(api): State<Api>,
    _: Operator,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
) -> Answer<Json<Overview>> {
    let mut all = api.node.leader()?.overview().await?;
    of_other_cells(&api, cell, "/v1/overview", &headers)
        .await?
        .into_iter()
        .for_each(|it| all.add(it));
    Ok(Json(all))
}

/// What each other cell answers, unless the call has `named` one.
pub(super) async fn of_other_cells<T: DeserializeOwned>(
    api: &Api,
    named: Option<u32>,
    path: &str,
    headers: &HeaderMap,
) -> Answer<Vec<T>> {
    let answers = other_cells(api, named).await?.map(|cell| api.ask(cell, path, headers));
    try_join_all(answers).await?.iter().map(|answer| parse(answer)).collect()
}

/// The cells beside this one that a call is for: none if it has `named` one.
pub(super) async fn other_cells(api: &Api, named: Option<u32>) -> Answer<std::vec::IntoIter<u32>> {
    let (leader, own) = (api.node.leader()?, api.node.cell());
    let count = match (named, own) {
        (Some(_), _) => 0,
        (None, 0) => api.cells.all_nodes(&leader).await?.len() as u32,
        (None, _) => api.cells.count(),
    };
    Ok(Vec::from_iter((0..count).filter(|&cell| cell != own)).into_iter())
}

pub(super) fn parse<T: DeserializeOwned>(answer: &[u8]) -> Answer<T> {
    let unreadable = |_| refuse(ErrorCode::Unavailable, "a cell's answer cannot be read");
    serde_json::from_slice(answer).map_err(unreadable)
}
