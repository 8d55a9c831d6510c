//! Following and steering jobs, and fetching proofs.

use std::sync::OnceLock;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, HeaderValue};
use futures::{StreamExt, stream};
use serde::Deserialize;
use shardproof_coordinator::{Leader, records::Lineage};
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobList, JobState, JobStatus, ProofPage, PublishedProof, SEEN, Seen,
    Timeline,
};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Tenant, Viewed, Whose};
use super::{
    Api,
    error::{Answer, refuse},
    generations::Named,
    poll::Wait,
};

pub const MAX_JOBS: usize = 1000;
const DEFAULT_JOBS: usize = 100;
const PROOFS_A_PAGE: usize = 32;
/// A page ends early once its proofs have more public inputs than this.
const INPUTS_A_PAGE: usize = 1 << 17;
const PROOFS_AT_ONCE: usize = 4;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list_batches))
        .routes(routes!(get_batch))
        .routes(routes!(get_proof))
        .routes(routes!(list_proofs))
        .routes(routes!(get_timeline))
        .routes(routes!(get_seen))
        .routes(routes!(cancel))
        .routes(routes!(retry))
        .routes(routes!(skip))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Range {
    /// The first batch. By default, the list has the recent ones.
    from: Option<u64>,
    /// 100 by default, and at most 1000.
    limit: Option<usize>,
}

/// List jobs in batch order
#[utoipa::path(get, path = "/v1/batches", tag = "jobs", params(Range, Whose),
    responses((status = OK, body = JobList, description = "The jobs")))]
async fn list_batches(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Query(Range { from, limit }): Query<Range>,
) -> Answer<Json<JobList>> {
    let limit = limit.unwrap_or(DEFAULT_JOBS).clamp(1, MAX_JOBS);
    Ok(Json(api.node.leader()?.jobs(&tenant, from, limit).await?))
}

/// See how a job is doing
#[utoipa::path(get, path = "/v1/batches/{batch}", tag = "jobs",
    params(("batch" = u64, Path), Wait, Whose),
    responses((status = OK, body = JobStatus,
        description = "Final when published, failed or skipped")))]
async fn get_batch(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Path(batch): Path<u64>,
    Query(wait): Query<Wait>,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?;
    let is_final =
        |job: &Result<JobStatus, _>| job.as_ref().map_or(true, |job| job.state.is_settled());
    Ok(Json(
        wait.until(leader.changes(&tenant).await?, || leader.job(&tenant, batch), is_final).await?,
    ))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Former {
    /// Fetch the proof that the number had in this generation, even if a rewind has withdrawn it.
    generation: Option<u64>,
}

/// Fetch a batch's proof
///
/// It gives `not_published` until the batch is proved and all earlier ones are published or
/// skipped.
#[utoipa::path(get, path = "/v1/batches/{batch}/proof", tag = "proofs",
    params(("batch" = u64, Path), Former, Wait, Whose),
    responses((status = OK, body = PublishedProof, description = "A verified proof")))]
async fn get_proof(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Path(batch): Path<u64>,
    Query(Former { generation }): Query<Former>,
    Query(wait): Query<Wait>,
) -> Answer<Json<PublishedProof>> {
    let leader = api.node.leader()?;
    let is_final = |read: &_| !matches!(read, Err(ApiError { code: ErrorCode::NotPublished, .. }));
    let allowance = api.intake.allowances.of(&tenant);
    let read = || {
        allowance.read_large(async {
            match generation {
                Some(generation) => leader.proof_in(&tenant, generation, batch).await,
                None => leader.proof(&tenant, batch).await,
            }
        })
    };
    Ok(Json(wait.until(leader.changes(&tenant).await?, read, is_final).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Start {
    /// The first batch: 0, or the `next` of the page before.
    from: u64,
}

/// Fetch published proofs in order
#[utoipa::path(get, path = "/v1/proofs", tag = "proofs", params(Start, Wait, Whose),
    responses((status = OK, body = ProofPage,
        description = "Final when `next` is past `from`, or `history` changes")))]
async fn list_proofs(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Query(Start { from }): Query<Start>,
    Query(wait): Query<Wait>,
) -> Answer<Json<ProofPage>> {
    let leader = api.node.leader()?;
    let first_history = OnceLock::new();
    let is_final = |page: &Result<ProofPage, _>| {
        let has_forked =
            |page: &ProofPage| *first_history.get_or_init(|| page.history) != page.history;
        page.as_ref().map_or(true, |page| page.next > from || has_forked(page))
    };
    let read =
        || leader.in_one_generation(&tenant, |it| proof_page(&api, &leader, &tenant, it, from));
    Ok(Json(wait.until(leader.changes(&tenant).await?, read, is_final).await?))
}

async fn proof_page(
    api: &Api,
    leader: &Leader,
    tenant: &str,
    lineage: Lineage,
    from: u64,
) -> Result<ProofPage, ApiError> {
    let history = Some(leader.history(&lineage).await?);
    if from < lineage.first() {
        leader.check_kept(tenant, from).await?;
        let next = leader.lineage(tenant).await?.first();
        return Ok(ProofPage { proofs: Vec::new(), next, history });
    }
    let JobList { next_batch, mut jobs } =
        leader.marked_jobs(tenant, Some(from), PROOFS_A_PAGE).await?.0;
    jobs.retain(|job| job.batch < next_batch);
    let published = jobs.iter().filter(|job| job.state == JobState::Published);
    let published: Vec<_> = published.map(|job| job.batch).collect();
    let next = jobs.last().map_or(from, |job| job.batch + 1);
    let mut page = ProofPage { proofs: Vec::new(), next, history };
    let read = async {
        let proofs = stream::iter(published)
            .map(|batch| async move { (batch, leader.proof(tenant, batch).await) });
        let (mut proofs, mut inputs) = (proofs.buffered(PROOFS_AT_ONCE), 0);
        while let Some((batch, proof)) = proofs.next().await {
            // A page ends before a proof that was given up, so that the refusal is of that one alone.
            let is_given_up = proof.as_ref().is_err_and(|it| it.code == ErrorCode::Conflict);
            if inputs > INPUTS_A_PAGE || is_given_up && batch > from {
                page.next = batch;
                break;
            }
            let proof = proof?;
            inputs += proof.public.len();
            page.proofs.push(proof);
        }
        Ok(page)
    };
    api.intake.allowances.of(tenant).read_large(read).await
}

/// See who worked on a recent job, and when
#[utoipa::path(get, path = "/v1/batches/{batch}/timeline", tag = "jobs",
    params(("batch" = u64, Path), Whose),
    responses((status = OK, body = Timeline, description = "What the present leader saw")))]
async fn get_timeline(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Path(batch): Path<u64>,
) -> Answer<Json<Timeline>> {
    let (leader, allowance) = (api.node.leader()?, api.intake.allowances.of(&tenant));
    Ok(Json(allowance.read_large(leader.timeline(&tenant, batch)).await?))
}

/// Get the value of `Shardproof-Seen` for a cancel, retry or skip
///
/// With that header, the call does nothing if the job has changed since. The value means nothing else.
#[utoipa::path(get, path = "/v1/batches/{batch}/seen", tag = "jobs",
    params(("batch" = u64, Path), Whose),
    responses((status = OK, body = String, content_type = "text/plain",
        description = "Also for a batch that is missing")))]
async fn get_seen(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Path(batch): Path<u64>,
) -> Answer<String> {
    Ok(api.node.leader()?.seen(&tenant, batch).await?.to_string())
}

/// Stop proving a batch
///
/// It counts as failed, and holds later batches until it is proved or skipped.
#[utoipa::path(post, path = "/v1/batches/{batch}/cancel", tag = "jobs",
    params(("batch" = u64, Path), Named),
    responses((status = OK, body = JobStatus, description = "Cancelled")))]
async fn cancel(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Named(generation): Named,
    headers: HeaderMap,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(leader.cancel(&tenant, batch, seen(&headers)?).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Again {
    /// The job fails if it is not proved this long after the call. By default it has as long as before.
    deadline_s: Option<u64>,
}

/// Start a new run of a failed batch, with the witness that it has
#[utoipa::path(post, path = "/v1/batches/{batch}/retry", tag = "jobs",
    params(("batch" = u64, Path), Again, Named),
    responses((status = OK, body = JobStatus, description = "Started")))]
async fn retry(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Query(Again { deadline_s }): Query<Again>,
    Named(generation): Named,
    headers: HeaderMap,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(leader.retry_within(&tenant, batch, seen(&headers)?, deadline_s).await?))
}

/// Give a batch up for good, so that later ones can be published
#[utoipa::path(post, path = "/v1/batches/{batch}/skip", tag = "jobs",
    params(("batch" = u64, Path), Named),
    responses((status = OK, body = JobStatus, description = "Skipped")))]
async fn skip(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(batch): Path<u64>,
    Named(generation): Named,
    headers: HeaderMap,
) -> Answer<Json<JobStatus>> {
    let leader = api.node.leader()?.naming(generation);
    Ok(Json(leader.skip(&tenant, batch, seen(&headers)?).await?))
}

fn seen(headers: &HeaderMap) -> Answer<Option<Seen>> {
    let why = "Shardproof-Seen must be what GET /v1/batches/N/seen gave";
    let parse = |text: &HeaderValue| text.to_str().ok()?.parse().ok();
    let read = |text| parse(text).ok_or_else(|| refuse(ErrorCode::BadRequest, why));
    headers.get(SEEN).map(read).transpose()
}
