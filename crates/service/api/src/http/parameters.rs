//! A call may carry only what the OpenAPI document gives its operation. A parameter that was
//! ignored would make the call do something other than its caller meant.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, MatchedPath, Query, Request, State};
use axum::http::{Method, request::Parts};
use axum::{middleware::Next, response::Response};
use shardproof_protocol::api::ErrorCode;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, PathItem, RefOr};

use super::auth::Holders;
use super::error::{Answer, refuse};
use crate::intake::Incoming;

/// What JSON libraries send for "nothing".
const EMPTY_BODIES: [&[u8]; 3] = [b"", b"null", b"{}"];
const MAX_EMPTY_BYTES: usize = 16;

pub struct Operations {
    takes: HashMap<(Method, String), Takes>,
    holders: Arc<Holders>,
}

struct Takes {
    query: BTreeSet<String>,
    body: bool,
    token: bool,
}

impl Operations {
    pub fn new(document: &OpenApi, holders: Arc<Holders>) -> Self {
        let mut takes = HashMap::new();
        for (path, PathItem { get, put, post, patch, delete, .. }) in &document.paths.paths {
            let methods = [
                Method::GET,
                Method::HEAD,
                Method::PUT,
                Method::POST,
                Method::PATCH,
                Method::DELETE,
            ];
            for (method, operation) in methods.into_iter().zip([get, get, put, post, patch, delete])
            {
                takes.extend(operation.as_ref().map(|it| ((method, path.clone()), Takes::of(it))));
            }
        }
        Self { takes, holders }
    }
}

pub async fn refuse_others(
    State(operations): State<Arc<Operations>>,
    path: MatchedPath,
    call: Request,
    next: Next,
) -> Answer<Response> {
    let Some(takes) = operations.takes.get(&(call.method().clone(), path.as_str().into())) else {
        return Ok(next.run(call).await);
    };
    let (parts, body) = call.into_parts();
    if takes.token {
        operations.holders.admit(&parts)?;
    }
    let checked = takes.check_query(&parts);
    if checked.is_ok() && takes.body {
        return Ok(next.run(Request::from_parts(parts, body)).await);
    }
    let Ok(mut body) = Incoming::from_request(Request::new(body), &()).await;
    checked?;
    let start = body.take(MAX_EMPTY_BYTES).await?;
    if start.len() == MAX_EMPTY_BYTES || !EMPTY_BODIES.contains(&start.trim_ascii()) {
        return Err(refuse(ErrorCode::BadRequest, "this call takes no body"));
    }
    Ok(next.run(Request::from_parts(parts, Body::empty())).await)
}

impl Takes {
    fn of(operation: &Operation) -> Self {
        let parameters = operation.parameters.iter().flatten();
        let query = parameters.filter_map(|parameter| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
            _ => None,
        });
        Self {
            query: query.collect(),
            body: operation.request_body.is_some(),
            // Only the operations that are open to all override the document's security.
            token: operation.security.is_none(),
        }
    }

    fn check_query(&self, parts: &Parts) -> Answer<()> {
        let bad = |why: String| refuse(ErrorCode::BadRequest, why);
        let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri)
            .map_err(|error| bad(error.body_text()))?;
        let mut seen = BTreeSet::new();
        for (name, _) in &given {
            if !self.query.contains(name) {
                let known = Vec::from_iter(self.query.iter().map(String::as_str)).join(", ");
                let known = if known.is_empty() { "none" } else { &known };
                return Err(bad(format!(
                    "this call takes no parameter {name:?}; it takes {known}"
                )));
            }
            if !seen.insert(name) {
                return Err(bad(format!("the parameter {name:?} is given twice")));
            }
        }
        Ok(())
    }
}
