//! What tenants have used.

use axum::Json;
use axum::extract::{Query, RawQuery, State};
use axum::http::{HeaderMap, header::CONTENT_TYPE};
use axum::response::IntoResponse;
use chrono::NaiveDate;
use shardproof_protocol::api::{ErrorCode, Usage, UsageQuery};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::error::{Answer, refuse};
use super::fleet::{InCell, of_other_cells};
use super::{Api, auth::Caller, feeds::rows};

const COLUMNS: &str = "tenant,batches,spans,unproved_runs,gates,worker_us\n";

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(get_usage)).routes(routes!(export_usage))
}

/// Add up a tenant's receipts, or for an operator each tenant's
///
/// A tenant that had no run in the period is left out. The first call reads every receipt, and gives
/// `unavailable` until that is done.
#[utoipa::path(get, path = "/v1/usage", tag = "service", params(UsageQuery, InCell),
    responses((status = OK, body = Vec<Usage>, description = "By name")))]
async fn get_usage(
    State(api): State<Api>,
    caller: Caller,
    RawQuery(query): RawQuery,
    Query(UsageQuery { from, until, tenant }): Query<UsageQuery>,
    Query(InCell { cell }): Query<InCell>,
    headers: HeaderMap,
) -> Answer<Json<Vec<Usage>>> {
    let tenant = match caller {
        Caller::Operator => tenant,
        Caller::Tenant(own) if tenant.as_ref().is_none_or(|it| *it == own) => Some(own),
        _ => {
            let why = "this call needs that tenant's or an operator's token";
            return Err(refuse(ErrorCode::Forbidden, why));
        }
    };
    let days = day(from)?.unwrap_or(0)..day(until)?.unwrap_or(u64::MAX);
    if days.is_empty() {
        return Err(refuse(ErrorCode::BadRequest, "`until` is left out, so it must follow `from`"));
    }
    let mut all = api.node.leader()?.usage(days).await?;
    if let Some(tenant) = tenant {
        all.retain(|it| it.tenant == tenant);
    } else {
        let path = format!("/v1/usage?{}", query.unwrap_or_default());
        all.extend(of_other_cells::<Vec<_>>(&api, cell, &path, &headers).await?.concat());
        all.sort_by(|a, b| a.tenant.cmp(&b.tenant));
    }
    Ok(Json(all))
}

/// Export that as CSV
#[utoipa::path(get, path = "/v1/usage.csv", tag = "service", params(UsageQuery, InCell),
    responses((status = OK, body = String, content_type = "text/csv", description = "By name")))]
async fn export_usage(
    api: State<Api>,
    caller: Caller,
    query: RawQuery,
    asked: Query<UsageQuery>,
    cell: Query<InCell>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let Json(all) = get_usage(api, caller, query, asked, cell, headers).await?;
    let table = [COLUMNS.as_bytes(), &rows(InCell { cell: None }, all)].concat();
    Ok(([(CONTENT_TYPE, "text/csv")], table))
}

/// In days since 1970.
fn day(date: Option<String>) -> Answer<Option<u64>> {
    let parse = |text: String| {
        let date = text.parse::<NaiveDate>().ok();
        let days = date.and_then(|it| u64::try_from((it - NaiveDate::default()).num_days()).ok());
        let why = format!("{text:?} is no day since 1970: write it as 2027-01-31");
        days.ok_or_else(|| refuse(ErrorCode::BadRequest, why))
    };
    date.map(parse).transpose()
}
