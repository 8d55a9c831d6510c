//! Listing and adding cells.

use axum::{Json, extract::State};
use shardproof_coordinator::Node;
use shardproof_protocol::api::{CellCount, CellStatus};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Caller, Operator};
use super::{Api, body::strict_json, error::Answer};
use crate::intake::Incoming;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(list_cells, add_cells))
}

/// List cells
///
/// Each has its own feeds. A tenant is shown only its own cell.
#[utoipa::path(get, path = "/v1/cells", tag = "service",
    responses((status = OK, body = Vec<CellStatus>, description = "In order")))]
async fn list_cells(State(api): State<Api>, caller: Caller) -> Answer<Json<Vec<CellStatus>>> {
    let leader = api.node.leader()?;
    if let Some(tenant) = caller.tenant() {
        leader.check_home(tenant).await?;
        return Ok(Json(vec![status(&api, &api.node)]));
    }
    // A market that misses a cell would underpay, so only a confirmed leader of cell 0 answers.
    let nodes = api.cells.all_nodes(&leader).await?;
    Ok(Json(nodes.iter().map(|node| status(&api, node)).collect()))
}

/// Add cells (operators)
///
/// New tenants and some workers go to the new cells. No cell can be removed.
#[utoipa::path(put, path = "/v1/cells", tag = "service", request_body = CellCount,
    responses((status = OK, body = Vec<CellStatus>, description = "They are durable")))]
async fn add_cells(
    State(api): State<Api>,
    _: Operator,
    body: Incoming,
) -> Answer<Json<Vec<CellStatus>>> {
    let CellCount { count } = strict_json(body, 1 << 10).await?;
    api.cells.grow(count).await?;
    list_cells(State(api), Caller::Operator).await
}

fn status(api: &Api, node: &Node) -> CellStatus {
    let own = node.leader().is_ok().then(|| api.cells.advertise().into());
    let leader = own.or_else(|| node.followed());
    CellStatus { cell: node.cell(), leader, deployment: node.deployment() }
}
