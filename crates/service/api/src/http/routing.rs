//! Sends each call to the routes of its cell. If another coordinator leads that, they forward it.
//!
//! A tenant's token names its cell, and so does an operator's `?tenant=`. Any other call is for the
//! cell in `?cell=`, or else for cell 0. While that is away, another takes the calls that need no list of
//! the cells.

use std::sync::{Arc, RwLock};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, Method, header::AUTHORIZATION, request::Parts};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use shardproof_coordinator::Cells;
use shardproof_protocol::api::{ApiError, ErrorCode, Tokens};
use tower::ServiceExt;

use super::Api;
use super::auth::{Caller, Holders};
use super::error::{Answer, refuse};

const FOR_ANY_CELL: [&str; 4] = ["/v1/revocations", "/v1/capacity", "/v1/drains", "/v1/evidence/"];

pub struct Front {
    pub cells: Cells,
    pub holders: Arc<Holders>,
    /// In the order of the cells.
    pub routes: RwLock<Vec<Router>>,
}

/// What cannot be parsed is left for the handler to refuse.
#[derive(Default, Deserialize)]
struct Named {
    tenant: Option<String>,
    cell: Option<u32>,
}

pub async fn dispatch(State(front): State<Arc<Front>>, call: Request) -> Response {
    let (parts, body) = call.into_parts();
    let cell = match front.cell_of(&parts).await {
        Ok(cell) => cell as usize,
        Err(refused) => return refused.into_response(),
    };
    let routes = || front.routes.read().expect("no holder panics").get(cell).cloned();
    loop {
        // A cell's routes are made a moment after it is opened.
        let Some(routes) = routes() else {
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        let Ok(response) = routes.oneshot(Request::from_parts(parts, body)).await;
        return response;
    }
}

impl Front {
    async fn cell_of(&self, call: &Parts) -> Answer<u32> {
        let (path, count) = (call.uri.path(), self.cells.count());
        let caller = match path {
            "/readyz" if count > 1 && call.headers.contains_key(AUTHORIZATION) => {
                Some(self.holders.admit(call)?)
            }
            "/readyz" => None,
            _ if path.starts_with("/v1/") && self.holders.token(&call.headers).is_some() => {
                Some(self.holders.admit(call)?)
            }
            _ => return Ok(0),
        };
        let Named { tenant, cell } =
            Query::try_from_uri(&call.uri).map(|it| it.0).unwrap_or_default();
        let home = match (caller, tenant) {
            (Some(Caller::Tenant(name)), _) => self.cells.home(&name, true).await?,
            (Some(Caller::Operator), Some(name)) if Tokens::is_name(&name) => {
                self.cells.home(&name, false).await?
            }
            _ if cell.is_none() && FOR_ANY_CELL.iter().any(|it| path.starts_with(it)) => {
                return Ok(self.cells.first_serving());
            }
            _ => return self.listed(cell.unwrap_or(0)).await,
        };
        match home.zip(cell) {
            Some((home, cell)) if home != cell => {
                Err(refuse(ErrorCode::NotFound, format!("that tenant is in cell {home}")))
            }
            _ => Ok(home.unwrap_or(0)),
        }
    }

    /// The caller may have heard of a new cell a moment before this coordinator does.
    async fn listed(&self, cell: u32) -> Answer<u32> {
        match cell < self.cells.count() || self.cells.await_cell(cell).await? {
            true => Ok(cell),
            false => {
                Err(refuse(ErrorCode::NotFound, format!("there is no cell {cell}; see /v1/cells")))
            }
        }
    }
}

impl Api {
    /// Reads `path` in any cell, with the token that these headers have.
    pub(super) async fn call(
        &self,
        cell: u32,
        path: &str,
        headers: &HeaderMap,
    ) -> Answer<Response> {
        self.send(cell, Method::GET, path, headers, Body::empty()).await
    }

    async fn send(
        &self,
        cell: u32,
        method: Method,
        path: &str,
        headers: &HeaderMap,
        body: Body,
    ) -> Answer<Response> {
        let unavailable =
            |why: String| refuse(ErrorCode::Unavailable, format!("cell {cell}: {why}"));
        let front = self.front.upgrade().ok_or_else(|| unavailable("it is stopping".into()))?;
        let separator = if path.contains('?') { '&' } else { '?' };
        let mut call =
            Request::builder().method(method).uri(format!("{path}{separator}cell={cell}"));
        if let Some(token) = headers.get(AUTHORIZATION) {
            call = call.header(AUTHORIZATION, token);
        }
        let call = call.body(body).map_err(|error| unavailable(error.to_string()))?;
        Ok(dispatch(State(front), call).await)
    }

    /// Like [`Self::call`], for a caller that wants the body of a good answer.
    pub(super) async fn ask(&self, cell: u32, path: &str, headers: &HeaderMap) -> Answer<Bytes> {
        Self::body_of(cell, self.call(cell, path, headers).await?).await
    }

    /// The same for a POST of `json`.
    pub(super) async fn tell(
        &self,
        cell: u32,
        path: &str,
        headers: &HeaderMap,
        json: &(impl Serialize + Sync),
    ) -> Answer<Bytes> {
        let body = serde_json::to_vec(json).expect("the API's values are JSON").into();
        Self::body_of(cell, self.send(cell, Method::POST, path, headers, body).await?).await
    }

    async fn body_of(cell: u32, answer: Response) -> Answer<Bytes> {
        let unavailable =
            |why: String| refuse(ErrorCode::Unavailable, format!("cell {cell}: {why}"));
        let (head, body) = answer.into_parts();
        let body =
            to_bytes(body, usize::MAX).await.map_err(|error| unavailable(error.to_string()))?;
        match head.status.is_success() {
            true => Ok(body),
            false => Err(serde_json::from_slice(&body).map_or_else(
                |_| unavailable(head.status.to_string()),
                |it: ApiError| unavailable(it.message),
            )),
        }
    }
}
