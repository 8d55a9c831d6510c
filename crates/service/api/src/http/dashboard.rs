//! The operator's page. Its files are in the binary and hold no data: the page reads the API, with
//! the token that the operator gives it.

use std::time::Duration;

use axum::http::{Method, header};
use axum::{Router, routing::get};
use tower_http::cors::{Any, CorsLayer};

use super::Api;

/// Nothing is loaded from elsewhere. Calls may go to any host, because any may come to lead.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src http: https:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript";

macro_rules! asset {
    ($name:literal, $kind:expr) => {
        (concat!("/dashboard/", $name), $kind, include_str!(concat!("../../dashboard/", $name)))
    };
}

const FILES: [(&str, &str, &str); 13] = [
    ("/dashboard", "text/html", include_str!("../../dashboard/index.html")),
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", "text/css"),
    asset!("capacity.js", SCRIPT),
    asset!("chart.js", SCRIPT),
    asset!("display.js", SCRIPT),
    asset!("fleet.js", SCRIPT),
    asset!("jobs.js", SCRIPT),
    asset!("main.js", SCRIPT),
    asset!("service.js", SCRIPT),
    asset!("story.js", SCRIPT),
    asset!("timeline.js", SCRIPT),
    asset!("verdicts.js", SCRIPT),
];

pub fn routes() -> Router<Api> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}

/// Lets a page from one coordinator follow the leadership to another. Any origin will do: there
/// are no cookies, so a page can read only what its own token allows.
pub fn reads_from_other_coordinators() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET])
        .allow_headers([header::AUTHORIZATION])
        .max_age(Duration::from_secs(3600))
}
