//! The OpenAPI document: what all operations share, and the route that serves it.

use std::sync::Arc;

use axum::{Json, Router, middleware, routing::get};
use shardproof_protocol::api::ApiError;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use super::parameters::{self, Operations};
use super::{Api, auth::Holders};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Shardproof",
        description = "Register a circuit, submit a witness for each batch, and get verified \
                       proofs back in order. Times are milliseconds since the Unix epoch. Digests \
                       are BLAKE3 hashes in hexadecimal."
    ),
    components(schemas(ApiError)),
    security(("token" = []))
)]
struct Frame;

pub fn frame() -> OpenApiRouter<Api> {
    OpenApiRouter::with_openapi(Frame::openapi())
}

pub fn finish(routes: OpenApiRouter<Api>, holders: Arc<Holders>) -> Router<Api> {
    let (router, mut document) = routes.split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let refusal = ResponseBuilder::new()
        .description("Refused. The code says whether to try again.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in
            [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".into(), refusal.clone().into());
        }
    }
    let operations = Arc::new(Operations::new(&document, holders));
    let document = Arc::new(document);
    router
        .route_layer(middleware::from_fn_with_state(operations, parameters::refuse_others))
        .route("/openapi.json", get(async move || Json(document)))
}
