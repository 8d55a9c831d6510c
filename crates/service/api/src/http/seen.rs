//! The moment that a call names when it changes one of a tenant's settings.

use std::convert::Infallible;

use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use shardproof_protocol::api::SEEN;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Api, auth::Tenant, error::Answer};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(get_moment))
}

/// The header `Shardproof-Seen`, if the call has it.
pub struct Moment(pub Option<String>);

impl<S: Sync> FromRequestParts<S> for Moment {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(parts.headers.get(SEEN).map(|it| String::from_utf8_lossy(it.as_bytes()).into())))
    }
}

/// Name the present moment, for a call that changes a setting
///
/// Ask before each try of retiring a circuit, setting its calculator or setting spans, and send the
/// answer as the header `Shardproof-Seen`. If a later call has changed that setting, the try does
/// nothing, and gives `unavailable`.
#[utoipa::path(get, path = "/v1/seen", tag = "circuits",
    responses((status = OK, body = String, content_type = "text/plain", description = "The header's value")))]
async fn get_moment(State(api): State<Api>, Tenant(tenant): Tenant) -> Answer<String> {
    Ok(api.intake.allowances.of(&tenant).sequence_guard.moment(&api.node.leader()?))
}
