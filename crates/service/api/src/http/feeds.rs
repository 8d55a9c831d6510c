//! Verdicts, evidence and receipts: what a market pays and penalizes by.
//!
//! Each cell numbers its entries from zero, so a reader resumes from one past the last number that it handled.
//! They change only if the stores are restored from a backup, which a reader of receipts is told.

use std::future::ready;

use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Json, body::Body};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardproof_coordinator::{Leader, Resources, evidence, records::FeedHead};
use shardproof_digest::Digest;
use shardproof_protocol::api::{
    ApiError, ErrorCode, NumberedReceipt, Receipt, ReceiptCursor, VerdictSummary,
};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Caller, Overseer};
use super::error::{Answer, refuse};
use super::fleet::{InCell, other_cells};
use super::{Api, body::Binary};
use crate::intake::store_error;

const VERDICTS_A_PAGE: usize = 1000;
/// If they are small. Each page waits for the stores, however short it is: see journal/reading-receipts.md.
const RECEIPTS_A_PAGE: usize = 64;

const VERDICT_COLUMNS: &str = "number,worker,tenant,batch,chunk,step,evidence,at";
const RECEIPT_COLUMNS: &str =
    "receipt,tenant,batch,run,proved,worker,chunk,rows,barrier,step,credit";

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list_verdicts))
        .routes(routes!(export_verdicts))
        .routes(routes!(get_evidence))
        .routes(routes!(list_receipts))
        .routes(routes!(export_receipts))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Start {
    /// The first number wanted.
    #[serde(default)]
    #[param(required = false)]
    from: u64,
}

/// Read a page of verdicts
///
/// A tenant sees those from its own jobs. An empty page is the end, for now.
#[utoipa::path(get, path = "/v1/verdicts", tag = "market", params(InCell, Start),
    responses((status = OK, body = Vec<VerdictSummary>, description = "In order")))]
async fn list_verdicts(
    State(api): State<Api>,
    caller: Caller,
    Query(named): Query<InCell>,
    Query(Start { from }): Query<Start>,
) -> Answer<Json<Vec<VerdictSummary>>> {
    let leader = feed_leader(&api, named, caller.tenant()).await?;
    // A page ends before a verdict that cannot be shown, so that those before it can be had.
    let mut page = Vec::new();
    let read = verdicts(leader, caller, from).take(VERDICTS_A_PAGE).try_for_each(|it| {
        page.push(it);
        ready(Ok(()))
    });
    match read.await {
        Err(error) if page.is_empty() => Err(error.into()),
        _ => Ok(Json(page)),
    }
}

/// Export verdicts as CSV
#[utoipa::path(get, path = "/v1/verdicts.csv", tag = "market", params(InCell, Start),
    responses((status = OK, body = String, content_type = "text/csv",
        description = "All from there on")))]
async fn export_verdicts(
    State(api): State<Api>,
    caller: Caller,
    version: Version,
    Query(named): Query<InCell>,
    Query(Start { from }): Query<Start>,
) -> Answer<Response> {
    let leader = feed_leader(&api, named, caller.tenant()).await?;
    let row =
        move |VerdictSummary {
                  number, worker, tenant, batch, chunk, step, evidence, at, ..
              }| {
            rows(named, [(number, worker, tenant, batch, chunk, step, evidence, at)])
        };
    let read = || verdicts(leader.clone(), caller.clone(), from).map_ok(row);
    csv(version, VERDICT_COLUMNS, named, read).await
}

/// Fetch the evidence of a verdict
///
/// It holds one chunk of the tenant's witness. Without `cell`, it is looked for in every cell.
#[utoipa::path(get, path = "/v1/evidence/{evidence}", tag = "market",
    params(("evidence" = String, Path), InCell),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "The bundle that `shardproof evidence verify` reads")))]
async fn get_evidence(
    State(api): State<Api>,
    caller: Caller,
    Path(digest): Path<Digest>,
    Query(named): Query<InCell>,
    headers: HeaderMap,
) -> Answer<Response> {
    let allowance = api.intake.allowances.of(caller.account());
    let leader = api.node.leader()?;
    if !leader.verdict_with(digest).await?.is_some_and(|verdict| is_visible(&caller, &verdict)) {
        let others = other_cells(&api, caller.tenant().map(|_| api.node.cell()).or(named.cell));
        return evidence_elsewhere(&api, others.await?, digest, &headers).await;
    }
    let resources = &leader.resources;
    let size = read_evidence(resources, digest, evidence::size(resources, digest)).await?;
    let bundle = read_evidence(resources, digest, evidence::assemble(resources, digest));
    Ok(allowance.answer(size, bundle).await?.into_response())
}

/// Nobody is told to wait for a bundle that a restore has given up.
async fn read_evidence<T>(
    resources: &Resources,
    digest: Digest,
    read: impl Future<Output = anyhow::Result<T>>,
) -> Result<T, ApiError> {
    match read.await {
        Err(loss) if evidence::is_given_up(resources, digest, &loss).await => {
            let why = format!(
                "a restore gave up the evidence {digest}. Its verdict stands, and a judge or a \
                 later backup may have the bundle"
            );
            Err(ApiError::new(ErrorCode::Conflict, why))
        }
        read => read.map_err(store_error),
    }
}

/// It is not found only if every cell says so.
async fn evidence_elsewhere(
    api: &Api,
    cells: impl Iterator<Item = u32>,
    digest: Digest,
    headers: &HeaderMap,
) -> Answer<Response> {
    let mut refusal =
        Err(refuse(ErrorCode::NotFound, format!("no verdict has the evidence {digest}")));
    for cell in cells {
        let answer = api.call(cell, &format!("/v1/evidence/{digest}"), headers).await?;
        match answer.status() {
            StatusCode::OK => return Ok(answer),
            StatusCode::NOT_FOUND => {}
            _ => refusal = Ok(answer),
        }
    }
    refusal
}

/// Read a page of signed receipts (operators and markets)
///
/// An empty page is the end, for now.
#[utoipa::path(get, path = "/v1/receipts", tag = "market", params(InCell, ReceiptCursor),
    responses((status = OK, body = Vec<NumberedReceipt>, description = "In order")))]
async fn list_receipts(
    State(api): State<Api>,
    _: Overseer,
    Query(named): Query<InCell>,
    Query(cursor): Query<ReceiptCursor>,
) -> Answer<Json<Vec<NumberedReceipt>>> {
    let leader = feed_leader(&api, named, None).await?;
    let page = receipt_page(leader.clone(), cursor.from).await;
    // A page that names the caller's last receipt shows that the history is the same.
    let first = page.as_ref().ok().and_then(|page| page.first());
    if first.is_none_or(|it| cursor.after.is_some() && it.receipt.receipt.previous != cursor.after)
    {
        check_history(&leader, cursor).await?;
    }
    Ok(Json(page?))
}

/// Export receipts as CSV, a row for each line (operators and markets)
#[utoipa::path(get, path = "/v1/receipts.csv", tag = "market", params(InCell, ReceiptCursor),
    responses((status = OK, body = String, content_type = "text/csv",
        description = "All from there on, without signatures")))]
async fn export_receipts(
    State(api): State<Api>,
    _: Overseer,
    version: Version,
    Query(named): Query<InCell>,
    Query(cursor): Query<ReceiptCursor>,
) -> Answer<Response> {
    let leader = feed_leader(&api, named, None).await?;
    check_history(&leader, cursor).await?;
    let read = || {
        let leader = leader.clone();
        let page = move |from| receipt_page(leader.clone(), from);
        feed(cursor.from, page, |entry| entry.number)
            .map_ok(move |entry| receipt_rows(named, &entry))
    };
    csv(version, RECEIPT_COLUMNS, named, read).await
}

/// How many cells a call may mean. A tenant's means its own, and one that names none has come to cell 0.
pub(super) async fn unnamed_cells(
    api: &Api,
    leader: &Leader,
    named: InCell,
    tenant: Option<&str>,
) -> Answer<u32> {
    Ok(if named.cell.is_some() || tenant.is_some() {
        1
    } else {
        api.cells.all_nodes(leader).await?.len() as u32
    })
}

/// A market that took one cell's feed for the whole would underpay, so it must say which it means.
async fn feed_leader(api: &Api, named: InCell, tenant: Option<&str>) -> Answer<Leader> {
    let leader = api.node.leader()?;
    match unnamed_cells(api, &leader, named, tenant).await? {
        1 => Ok(leader),
        cells => Err(refuse(
            ErrorCode::BadRequest,
            format!(
                "this service has {cells} cells, and each has its own feed. List them with \
                 /v1/cells, and read each with `cell=N`"
            ),
        )),
    }
}

/// Refuses a caller whose receipts are not the start of ours.
async fn check_history(
    leader: &Leader,
    ReceiptCursor { from, after }: ReceiptCursor,
) -> Answer<()> {
    let Some(last) = from.checked_sub(1) else {
        let needless = || refuse(ErrorCode::BadRequest, "`after` needs the `from` that follows it");
        return after.map_or(Ok(()), |_| Err(needless()));
    };
    let head =
        leader.call(|core| core.proving(|proving| proving.feed_head())).await.provisional()?;
    let ours = match after {
        _ if from > head.count => format!("has only {} receipts", head.count),
        Some(digest) if !comes_before(leader, digest, from, head).await? => {
            format!("has another receipt {last} than yours")
        }
        _ => return Ok(()),
    };
    let why = "it was restored from a backup, or is another deployment";
    Err(refuse(ErrorCode::Forked, format!("the history forked: the service {ours}, so {why}")))
}

/// Read from what follows, so that a reader who is past a damaged receipt does not need it again.
/// Only a stand-in is named by no other.
async fn comes_before(
    leader: &Leader,
    digest: Digest,
    number: u64,
    head: FeedHead,
) -> Answer<bool> {
    let read = async |number| leader.receipts(number, 1).await.map(|mut page| page.pop());
    let named = match number < head.count {
        true => read(number).await?.and_then(|(_, it)| it.receipt.previous),
        false => head.last,
    };
    Ok(match named {
        Some(named) if named == digest => true,
        Some(_) if digest != Receipt::stand_in(leader.resources.cell, number - 1).digest() => false,
        _ => read(number - 1).await?.is_some_and(|(_, it)| it.digest == digest),
    })
}

async fn receipt_page(leader: Leader, from: u64) -> Result<Vec<NumberedReceipt>, ApiError> {
    let page = leader.receipts(from, RECEIPTS_A_PAGE).await?;
    Ok(page.into_iter().map(|(number, receipt)| NumberedReceipt { number, receipt }).collect())
}

fn receipt_rows(named: InCell, entry: &NumberedReceipt) -> Vec<u8> {
    let receipt = &entry.receipt.receipt;
    let job = (entry.number, &receipt.tenant, receipt.batch, receipt.run, receipt.proved);
    rows(
        named,
        receipt.workers.iter().flat_map(|account| {
            account.lines.iter().map(move |line| {
                let step = receipt.steps.get(line.barrier as usize);
                (
                    job,
                    account.worker,
                    line.chunk,
                    receipt.chunk_rows,
                    line.barrier,
                    step,
                    line.credit,
                )
            })
        }),
    )
}

fn verdicts(
    leader: Leader,
    caller: Caller,
    from: u64,
) -> impl Stream<Item = Result<VerdictSummary, ApiError>> {
    let cell = leader.resources.cell;
    let page = move |from| {
        let leader = leader.clone();
        async move { leader.verdicts(from, VERDICTS_A_PAGE).await }
    };
    feed(from, page, |verdict| verdict.number)
        .map_ok(move |verdict| VerdictSummary { cell, ..verdict })
        .try_filter(move |verdict| ready(is_visible(&caller, verdict)))
}

fn is_visible(caller: &Caller, verdict: &VerdictSummary) -> bool {
    caller.tenant().is_none_or(|own| own == shardproof_protocol::api::owner_of(&verdict.tenant))
}

/// Every entry from `from` on, a page at a time.
fn feed<T, F: Future<Output = Result<Vec<T>, ApiError>>>(
    from: u64,
    page: impl Fn(u64) -> F,
    number: fn(&T) -> u64,
) -> impl Stream<Item = Result<T, ApiError>> {
    let pages = stream::try_unfold(from, move |from| {
        let page = page(from);
        async move {
            let page = page.await?;
            let next = page.last().map(|last| number(last) + 1);
            Ok::<_, ApiError>(next.map(|next| (stream::iter(page).map(Ok), next)))
        }
    });
    pages.try_flatten()
}

/// If the call named a cell, that is the last column.
pub(super) fn rows(named: InCell, rows: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    rows.into_iter()
        .for_each(|row| writer.serialize((row, named.cell.as_slice())).expect("a row is flat"));
    writer.into_inner().expect("a vector takes every write")
}

/// A failure part way breaks the connection, so a cut-off export is never taken for a whole one.
async fn csv<Rows: Stream<Item = Result<Vec<u8>, ApiError>> + Send + 'static>(
    version: Version,
    columns: &str,
    named: InCell,
    read: impl Fn() -> Rows,
) -> Answer<Response> {
    let heading = format!("{columns}{}\n", if named.cell.is_some() { ",cell" } else { "" });
    let lines = || stream::once(ready(Ok(heading.clone().into_bytes()))).chain(read());
    let kind = [(CONTENT_TYPE, "text/csv")];
    if version > Version::HTTP_10 {
        return Ok((kind, Body::from_stream(lines().map_err(BoxError::from))).into_response());
    }
    // HTTP/1.0, which many proxies speak, has only a length to tell a break from the end. A feed
    // only grows, so it is read once to measure it, and again to send that much.
    let count = |(pieces, bytes), piece: Vec<u8>| ready(Ok((pieces + 1, bytes + piece.len())));
    let (pieces, bytes) = lines().try_fold((0, 0), count).await?;
    let body = Body::from_stream(lines().take(pieces).map_err(BoxError::from));
    Ok((kind, [(CONTENT_LENGTH, bytes)], body).into_response())
}
