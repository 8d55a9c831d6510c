//! Starting at a later batch, rewinding, and the generation that a call names.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::{HeaderValue, request::Parts};
use shardproof_coordinator::records::Beginning;
use shardproof_protocol::api::{ErrorCode, GENERATION, Generation, NewGeneration};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Tenant, Viewed, Whose};
use super::error::{Answer, Refused, refuse};
use super::{Api, body::JsonBody};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(get_generation))
        .routes(routes!(list_generations))
        .routes(routes!(start))
        .routes(routes!(rewind))
}

/// The header `Shardproof-Generation`, if the call has it.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Shardproof-Generation"))]
pub struct Named(
    /// The generation that the call is meant for. It is needed once the tenant has rewound.
    pub Option<u64>,
);

impl<S: Sync> FromRequestParts<S> for Named {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        let why = "Shardproof-Generation must be the `number` that GET /v1/generation gave";
        let parse = |text: &HeaderValue| text.to_str().ok()?.parse().ok();
        let read = |text| parse(text).ok_or_else(|| refuse(ErrorCode::BadRequest, why));
        parts.headers.get(GENERATION).map(read).transpose().map(Self)
    }
}

/// See the present generation
#[utoipa::path(get, path = "/v1/generation", tag = "generations", params(Whose),
    responses((status = OK, body = Generation, description = "Calls name its number")))]
async fn get_generation(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
) -> Answer<Json<Generation>> {
    let lineage = api.node.leader()?.lineage(&tenant).await?;
    Ok(Json(lineage.show(lineage.current())))
}

/// List all generations
#[utoipa::path(get, path = "/v1/generations", tag = "generations", params(Whose),
    responses((status = OK, body = Vec<Generation>, description = "The oldest first")))]
async fn list_generations(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
) -> Answer<Json<Vec<Generation>>> {
    let lineage = api.node.leader()?.lineage(&tenant).await?;
    let numbers = [0].into_iter().chain(lineage.after(0).map(|(number, _)| number));
    Ok(Json(numbers.map(|number| lineage.show(number)).collect()))
}

/// Start at a later batch
///
/// The tenant must have no batch. If this one is its first already, nothing changes.
#[utoipa::path(post, path = "/v1/start", tag = "generations", request_body = NewGeneration,
    responses((status = OK, body = Generation, description = "It is durable")))]
async fn start(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    JsonBody(NewGeneration { batch, after }, _memory): JsonBody<NewGeneration>,
) -> Answer<Json<Generation>> {
    Ok(Json(api.node.leader()?.begin_generation(&tenant, after, Beginning::Start(batch)).await?))
}

/// Withdraw every batch from this one on, proved or not
///
/// Their numbers are then free, and so are those of the spans that reach them. A repeated call gives
/// the generation that the first began. Any other that names an earlier generation is refused as `forked`.
#[utoipa::path(post, path = "/v1/rewind", tag = "generations", request_body = NewGeneration,
    responses((status = OK, body = Generation, description = "It is durable")))]
async fn rewind(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    JsonBody(NewGeneration { batch, after }, _memory): JsonBody<NewGeneration>,
) -> Answer<Json<Generation>> {
    Ok(Json(api.node.leader()?.begin_generation(&tenant, after, Beginning::Rewind(batch)).await?))
}
