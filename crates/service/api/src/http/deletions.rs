//! Deleting old batches, and removing a tenant.

use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use shardproof_protocol::api::{Deleted, Deletion, ErrorCode, Tokens};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Operator, Tenant, Viewed, Whose};
use super::error::{Answer, refuse};
use super::{Api, body::JsonBody, generations::Named};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(get_deleted))
        .routes(routes!(delete_batches))
        .routes(routes!(remove_tenant))
}

/// See how much is deleted
#[utoipa::path(get, path = "/v1/deleted", tag = "jobs", params(Whose),
    responses((status = OK, body = Deleted, description = "Followers can begin at these numbers")))]
async fn get_deleted(State(api): State<Api>, Viewed(tenant): Viewed) -> Answer<Json<Deleted>> {
    Ok(Json(api.node.leader()?.deleted(&tenant).await?))
}

/// Delete the batches before one, with their proofs and spans
///
/// They must be published, and have their spans if those are on. A span that reaches `before` stays,
/// with all its batches. Deleted numbers are never free again, so no rewind goes below them.
#[utoipa::path(post, path = "/v1/delete", tag = "jobs", params(Named), request_body = Deletion,
    responses((status = OK, body = Deleted, description = "It is durable")))]
async fn delete_batches(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Named(generation): Named,
    JsonBody(Deletion { before }, _memory): JsonBody<Deletion>,
) -> Answer<Json<Deleted>> {
    Ok(Json(api.node.leader()?.naming(generation).delete_before(&tenant, before).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Removed {
    /// Its name.
    tenant: String,
}

/// Remove a tenant that has no token left (operators)
///
/// Its jobs end, they and their proofs are deleted, and its circuits are retired. Receipts and evidence
/// stay. Its name cannot be used again.
#[utoipa::path(delete, path = "/v1/tenant", tag = "service", params(Removed),
    responses((status = OK, body = String, content_type = "application/json",
        description = "Its name. The removal is durable")))]
async fn remove_tenant(
    State(api): State<Api>,
    _: Operator,
    Query(Removed { tenant }): Query<Removed>,
) -> Answer<Json<String>> {
    if !Tokens::is_name(&tenant) {
        return Err(refuse(ErrorCode::BadRequest, format!("{tenant:?} is no tenant's name")));
    }
    // So an operator's token alone, which monitoring has too, can destroy no tenant that is in use.
    if api.holders.tenants().contains(&tenant) {
        let why = format!("{tenant} has a token: revoke them all first (`shardproof token`)");
        return Err(refuse(ErrorCode::Conflict, why));
    }
    api.node.leader()?.remove_tenant(&tenant).await?;
    Ok(Json(tenant))
}
