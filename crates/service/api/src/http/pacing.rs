//! Waiting for a busy bucket before a body is read, so that it takes no memory from an earlier batch.

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;

use super::error::{Answer, Refused};
use super::{Api, auth::Tenant};

/// The tenant, once the bucket can take the batch that the path names.
pub struct PacedTenant(pub String);

impl FromRequestParts<Api> for PacedTenant {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let Tenant(tenant) = Tenant::from_request_parts(parts, api).await?;
        // The handler's own extractor refuses a bad path.
        if let Ok(Path(batch)) = Path::from_request_parts(parts, api).await {
            api.node.leader()?.await_bucket(&tenant, batch).await?;
        }
        Ok(Self(tenant))
    }
}
