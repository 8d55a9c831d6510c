//! The ways to send a witness.

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    Grant, JobStatus, NewUpload, OpenUpload, Pack, SliceName, SlicedSubmission, Submission, Turn,
    UploadStatus,
};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::Api;
use super::auth::{Bearer, Tenant};
use super::body::{Binary, JsonBody};
use super::error::{Answer, Refused};
use super::generations::Named;
use crate::intake::Incoming;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(submit_witness))
        .routes(routes!(open_upload, list_uploads))
        .routes(routes!(get_upload, delete_upload))
        .routes(routes!(get_turn))
        .routes(routes!(append_witness))
        .routes(routes!(put_slices))
        .routes(routes!(grant_pack))
        .routes(routes!(confirm_pack))
        .routes(routes!(submit_slices))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Batch {
    #[param(value_type = String)]
    pub circuit: Digest,
    /// The job fails if it is not proved this long after it is acknowledged.
    pub deadline_s: Option<u64>,
}

/// A full leader has room for the batch that the path names. Until then its body is not read.
pub(super) struct Room;

impl FromRequestParts<Api> for Room {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let Tenant(tenant) = Tenant::from_request_parts(parts, api).await?;
        let batch = Path::<u64>::from_request_parts(parts, api).await;
        if let (Ok(leader), Ok(Path(batch))) = (api.node.leader(), batch) {
            leader.await_room(&tenant, batch).await?;
        }
        Ok(Self)
    }
}

/// Submit a batch in one call
///
/// The body is a .wtns file, which is sliced, stored and proved as it arrives. The answer is the
/// acknowledgement: the job and its witness are durable. A wrong witness gives a failed job.
/// A batch of several witnesses needs an upload, because its statement is not at the body's start.
#[utoipa::path(put, path = "/v1/batches/{batch}/witness", tag = "submitting",
    params(("batch" = u64, Path), Batch, Named),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = JobStatus, description = "Acknowledged")))]
async fn submit_witness(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Query(Batch { circuit, deadline_s }): Query<Batch>,
    Named(generation): Named,
    _: Room,
    witness: Incoming,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(api.intake.submit_whole(leader, &tenant, batch, circuit, deadline_s, witness).await?))
}

/// Open an upload
///
/// A statement that is known already is acknowledged at once, and needs no witness. A batch that was
/// cancelled always gets an upload, since this call may be a try from before the cancel.
#[utoipa::path(post, path = "/v1/uploads", tag = "submitting", params(Named),
    request_body = NewUpload,
    responses((status = OK, body = Submission, description = "An upload, or the job")))]
async fn open_upload(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Named(generation): Named,
    JsonBody(new, _memory): JsonBody<NewUpload>,
) -> Answer<Json<Submission>> {
    Ok(Json(api.intake.open_upload(api.node.leader()?.naming(generation), &tenant, new).await?))
}

/// List the uploads that are open
#[utoipa::path(get, path = "/v1/uploads", tag = "submitting",
    responses((status = OK, body = Vec<OpenUpload>, description = "The stalest first")))]
async fn list_uploads(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
) -> Answer<Json<Vec<OpenUpload>>> {
    Ok(Json(api.node.leader()?.open_uploads(&tenant).await?))
}

/// Delete an open upload, and its slices
///
/// It succeeds, and does nothing, if the tenant has no such upload open. No job is touched.
#[utoipa::path(delete, path = "/v1/uploads/{upload}", tag = "submitting",
    params(("upload" = String, Path)),
    responses((status = OK, body = Vec<OpenUpload>, description = "Those that are left")))]
async fn delete_upload(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
) -> Answer<Json<Vec<OpenUpload>>> {
    Ok(Json(api.node.leader()?.delete_upload(&tenant, id).await?))
}

/// See where a broken upload continues
///
/// `not_found` means that it has ended or expired: open it again.
#[utoipa::path(get, path = "/v1/uploads/{upload}", tag = "submitting",
    params(("upload" = String, Path)),
    responses((status = OK, body = UploadStatus, description = "What has arrived")))]
async fn get_upload(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    Bearer(token): Bearer,
) -> Answer<Json<UploadStatus>> {
    let upload = api.intake.upload(&tenant, id).await?;
    upload.recover_granted(token).await?;
    Ok(Json(upload.confirmed_status().await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Known {
    /// What the caller believes. The call is kept for up to 20 s while that is true.
    held: bool,
}

/// Follow whether an upload waits for an earlier batch's
///
/// A client that pauses its slicing meanwhile leaves its cores to the earlier batch.
#[utoipa::path(get, path = "/v1/uploads/{upload}/turn", tag = "submitting",
    params(("upload" = String, Path), Known),
    responses((status = OK, body = Turn, description = "How it stands now")))]
async fn get_turn(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    Query(Known { held }): Query<Known>,
) -> Answer<Json<Turn>> {
    Ok(Json(Turn { held: api.intake.upload(&tenant, id).await?.is_held(held).await }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Offset {
    /// Where in the file the body starts. If bytes before it are missing, the body is ignored.
    offset: u64,
}

/// Send part of a .wtns file
///
/// The files of several witnesses are laid end to end. The answer is the offset to continue from or, after the last byte, the acknowledged job.
#[utoipa::path(put, path = "/v1/uploads/{upload}/witness", tag = "submitting",
    params(("upload" = String, Path), Offset),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Submission, description = "The upload, or the job")))]
async fn append_witness(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    Query(Offset { offset }): Query<Offset>,
    part: Incoming,
) -> Answer<Json<Submission>> {
    let upload = api.intake.upload(&tenant, id).await?;
    Ok(Json(api.intake.append(&upload, offset, part).await?))
}

/// Store slices
///
/// The body is any number of slices, each after its witness in two bytes, little-endian, and its
/// chunk in two and its length in four, big-endian. A chunk is proved as soon as all of its slices are stored.
#[utoipa::path(put, path = "/v1/uploads/{upload}/slices", tag = "submitting",
    params(("upload" = String, Path)),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Vec<SliceName>, description = "These are durable")))]
async fn put_slices(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    slices: Incoming,
) -> Answer<Json<Vec<SliceName>>> {
    Ok(Json(api.intake.upload(&tenant, id).await?.receive_slices(slices).await?))
}

/// Ask for a URL to PUT a pack of slices straight to the blob store
///
/// A pack is laid out like the body that stores slices. Add none to it once it has 4 MiB.
/// If the PUT fails, send the slices through the coordinator.
#[utoipa::path(post, path = "/v1/uploads/{upload}/grants", tag = "submitting",
    params(("upload" = String, Path)), request_body = Pack,
    responses((status = OK, body = Grant, description = "Where to put it")))]
async fn grant_pack(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    Bearer(token): Bearer,
    JsonBody(pack, _memory): JsonBody<Pack>,
) -> Answer<Json<Grant>> {
    Ok(Json(Grant { url: api.intake.upload(&tenant, id).await?.grant(&pack, token).await? }))
}

/// Say that a pack was PUT to the blob store, so that its chunks can start
#[utoipa::path(post, path = "/v1/uploads/{upload}/stored", tag = "submitting",
    params(("upload" = String, Path)), request_body = Pack,
    responses((status = OK, body = Vec<SliceName>, description = "These are durable")))]
async fn confirm_pack(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    Bearer(token): Bearer,
    JsonBody(pack, _memory): JsonBody<Pack>,
) -> Answer<Json<Vec<SliceName>>> {
    Ok(Json(api.intake.upload(&tenant, id).await?.confirm_pack(&pack, token).await?))
}

/// Submit a batch whose slices are stored
#[utoipa::path(post, path = "/v1/uploads/{upload}/submit", tag = "submitting",
    params(("upload" = String, Path)), request_body = SlicedSubmission,
    responses((status = OK, body = JobStatus, description = "Acknowledged")))]
async fn submit_slices(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(id): Path<Id>,
    JsonBody(submission, _memory): JsonBody<SlicedSubmission>,
) -> Answer<Json<JobStatus>> {
    let upload = api.intake.upload(&tenant, id).await?;
    Ok(Json(api.intake.submit_sliced(&upload, submission).await?))
}
