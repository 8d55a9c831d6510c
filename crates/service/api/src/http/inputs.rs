//! A circuit's calculator, and batches that are sent as its inputs.

use axum::Json;
use axum::extract::{Path, Query, State};
use bytes::Bytes;
use serde_json::value::RawValue;
use shardproof_digest::Digest;
use shardproof_protocol::api::{CalculatorInfo, JobStatus};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::body::{Binary, JsonBody, JsonText};
use super::generations::Named;
use super::uploads::{Batch, Room};
use super::{Api, auth::Tenant, error::Answer, seen::Moment};
use crate::intake::Incoming;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(set_calculator, get_calculator))
        .routes(routes!(get_calculator_file))
        .routes(routes!(submit_inputs))
        .routes(routes!(submit_stated_inputs))
}

/// Give a circuit its calculator
///
/// The body is the .wasm file of `circom --wasm`. It replaces any that the circuit has, and is
/// durable once the call is answered. Sending the same file again mends a damaged copy.
#[utoipa::path(put, path = "/v1/circuits/{circuit}/calculator", tag = "circuits",
    params(("circuit" = String, Path)),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = CalculatorInfo, description = "Stored")))]
async fn set_calculator(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
    Moment(seen): Moment,
    file: Incoming,
) -> Answer<Json<CalculatorInfo>> {
    Ok(Json(api.intake.set_calculator(&tenant, circuit, file, seen.as_deref()).await?))
}

/// See which calculator a circuit has
#[utoipa::path(get, path = "/v1/circuits/{circuit}/calculator", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = CalculatorInfo, description = "Its hash and length")))]
async fn get_calculator(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
) -> Answer<Json<CalculatorInfo>> {
    Ok(Json(api.node.leader()?.calculator(&tenant, circuit).await?.into()))
}

/// Fetch a circuit's calculator, to run it in the client
#[utoipa::path(get, path = "/v1/circuits/{circuit}/calculator/wasm", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "The file")))]
async fn get_calculator_file(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
) -> Answer<Bytes> {
    let leader = api.node.leader()?;
    let record = leader.calculator(&tenant, circuit).await?;
    let file = leader.calculator_file(record);
    Ok(api.intake.allowances.of(&tenant).answer(record.bytes, file).await?)
}

/// Submit a batch as its inputs
///
/// The body is an array with an object of input signals for each witness, as in circom's
/// `input.json`, or one such object by itself. The leader runs the circuit's calculator on each.
/// The answer is the acknowledgement: the job and its witnesses are durable. Wrong inputs give a failed job.
#[utoipa::path(put, path = "/v1/batches/{batch}/inputs", tag = "submitting",
    params(("batch" = u64, Path), Batch, Named),
    request_body(content = Vec<Object>, content_type = "application/json"),
    responses((status = OK, body = JobStatus, description = "Acknowledged")))]
async fn submit_inputs(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Query(Batch { circuit, deadline_s }): Query<Batch>,
    Named(generation): Named,
    _: Room,
    JsonText(json, memory): JsonText,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(
        api.intake
            .submit_inputs((leader, tenant), batch, circuit, deadline_s, None, (json, memory))
            .await?,
    ))
}

/// A batch's inputs, and the statement that they give.
#[derive(serde::Deserialize, utoipa::ToSchema)]
struct StatedInputs {
    /// The public values of each witness in turn, in decimal, as in snarkjs's `public.json`.
    public: Vec<String>,
    /// An object of input signals for each witness.
    #[schema(value_type = Vec<Object>)]
    inputs: Box<RawValue>,
}

/// Submit a batch as its inputs and its statement
///
/// Like the call without a statement, but an input that gives other public values fails the job.
/// Its witnesses need not all fit in memory at once.
#[utoipa::path(put, path = "/v1/batches/{batch}/stated-inputs", tag = "submitting",
    params(("batch" = u64, Path), Batch, Named),
    request_body = StatedInputs,
    responses((status = OK, body = JobStatus, description = "Acknowledged")))]
async fn submit_stated_inputs(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Query(Batch { circuit, deadline_s }): Query<Batch>,
    Named(generation): Named,
    _: Room,
    JsonBody(StatedInputs { public, inputs }, memory): JsonBody<StatedInputs>,
) -> Answer<Json<JobStatus>> {
    let json = (Bytes::from(Box::<str>::from(inputs).into_string()), memory);
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(
        api.intake
            .submit_inputs((leader, tenant), batch, circuit, deadline_s, Some(public), json)
            .await?,
    ))
}
