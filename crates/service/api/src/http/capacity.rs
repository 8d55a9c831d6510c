//! What a market or an autoscaler needs in order to follow demand.

use std::time::Duration;

use axum::http::HeaderMap;
use axum::{Json, extract::Query, extract::State};
use futures::future::join_all;
use shardproof_protocol::api::{Capacity, Drain, Drained};
use tokio::time::timeout;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::fleet::{InCell, other_cells, parse};
use super::{Api, auth::Overseer, body::strict_json, error::Answer};
use crate::intake::Incoming;

/// A cell whose leader hangs must not keep the others from growing.
const PATIENCE: Duration = Duration::from_secs(3);

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(get_capacity)).routes(routes!(drain))
}

/// Count wanted and present cores (operators and markets)
///
/// Without `cell`, those of all cells that have a leader.
#[utoipa::path(get, path = "/v1/capacity", tag = "service", params(InCell),
    responses((status = OK, body = Capacity, description = "The demand, and the workers")))]
async fn get_capacity(
    State(api): State<Api>,
    _: Overseer,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
) -> Answer<Json<Capacity>> {
    let own = api.node.leader()?.capacity().await?;
    let ask = async |cell| {
        parse(&timeout(PATIENCE, api.ask(cell, "/v1/capacity", &headers)).await.ok()?.ok()?).ok()
    };
    Ok(Json(own.with(join_all(other_cells(&api, cell).await?.map(ask)).await)))
}

/// Drain workers (operators and markets)
///
/// They get no new request, and finish what they owe. A new leader forgets this, so repeat the call
/// until it lists a worker as idle, and stop that worker then. Without `cell`, it acts in all cells.
#[utoipa::path(post, path = "/v1/drains", tag = "service", params(InCell), request_body = Drain,
    responses((status = OK, body = Drained, description = "Those that can be stopped")))]
async fn drain(
    State(api): State<Api>,
    _: Overseer,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
    body: Incoming,
) -> Answer<Json<Drained>> {
    let drain: Drain = strict_json(body, 1 << 20).await?;
    let mut all = api.node.leader()?.drain(drain.clone()).await?;
    let tell = |cell| api.tell(cell, "/v1/drains", &headers, &drain);
    for answer in join_all(other_cells(&api, cell).await?.map(tell)).await {
        all.idle = &all.idle & &parse::<Drained>(&answer?)?.idle;
    }
    Ok(Json(all))
}
