//! Having runs of batches proved as one. Their jobs and proofs are read like batches', with `spans=true`.

use axum::Json;
use axum::extract::{Path, State};
use shardproof_protocol::api::{SpanRange, SpanSettings, Spanning};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Api, auth::Tenant, body::JsonBody, error::Answer, generations::Named, seen::Moment};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(get_spans, set_spans)).routes(routes!(submit_span))
}

/// See how far spans have come, and which batches are ready for the next
#[utoipa::path(get, path = "/v1/spans", tag = "spans",
    responses((status = OK, body = Spanning, description = "How it stands")))]
async fn get_spans(State(api): State<Api>, Tenant(tenant): Tenant) -> Answer<Json<Spanning>> {
    Ok(Json(api.node.leader()?.spanning(&tenant).await?))
}

/// Say whether batches are held for spans
///
/// With `off`, kept witnesses are deleted, and batches that wait for a span get their own proofs.
#[utoipa::path(put, path = "/v1/spans", tag = "spans", request_body = SpanSettings,
    responses((status = OK, body = Spanning, description = "The settings are durable")))]
async fn set_spans(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Moment(seen): Moment,
    JsonBody(settings, _memory): JsonBody<SpanSettings>,
) -> Answer<Json<Spanning>> {
    let leader = api.node.leader()?;
    api.intake.allowances.of(&tenant).sequence_guard.pass(
        &leader,
        settings.into(),
        seen.as_deref(),
    )?;
    Ok(Json(leader.set_spans(&tenant, settings).await?))
}

/// Have consecutive batches proved as one span
///
/// Its number must be `next_span`, it must start where `next` does, and its batches must be ready
/// and have one circuit. Otherwise the answer is `conflict`. It replaces
/// a span of that number which has failed. A span of one batch takes that batch's own proof, and so
/// needs no witness. If that batch waits for a span, the call only starts its own proof.
#[utoipa::path(put, path = "/v1/spans/{span}", tag = "spans",
    params(("span" = u64, Path), Named), request_body = SpanRange,
    responses((status = OK, body = Spanning, description = "Acknowledged")))]
async fn submit_span(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(span): Path<u64>,
    Named(generation): Named,
    JsonBody(range, memory): JsonBody<SpanRange>,
) -> Answer<Json<Spanning>> {
    drop(memory);
    let leader = api.node.leader()?.naming(generation);
    api.intake.submit_span(leader, tenant.clone(), span, range).await?;
    Ok(Json(api.node.leader()?.spanning(&tenant).await?))
}
