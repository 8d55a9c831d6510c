//! A coordinator and judges who collude against an honest worker.

use anyhow::Result;
use axum::extract::RawQuery;
use axum::http::HeaderValue;
use axum::middleware::map_response;
use axum::response::Response;
use axum::{Json, Router, routing::get};
use shardproof_digest::Digest;
use shardproof_market::Charge;
use shardproof_protocol::api::{CellStatus, VerdictSummary};
use shardproof_protocol::{API_PROTOCOL, Evidence, Identity, Judge, Reply, VERSION_HEADER};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// Turns any bundle against the victim. The coordinator needs only its true reply to that request,
/// which it gets by asking. Here the victim's key signs it.
pub fn frame(victim: &Identity, mut evidence: Evidence) -> Result<(Evidence, Charge)> {
    let request = &evidence.request;
    let inputs = request.reads().map(|input| input.digest).zip(evidence.inputs.clone());
    let answer = Judge::new(request, inputs)?.truth(request)?.to_bytes();
    let (worker, request) = (victim.address(), request.digest());
    let signature = Reply::sign(victim, request, answer.clone().into()).signature();
    let (lie, truth) = (Digest::of(&answer), Digest::of(b"what the judges have agreed on"));
    (evidence.worker, evidence.signature, evidence.answer) = (worker, signature, answer.into());
    Ok((evidence, Charge { worker, request, lie, signature, truth }))
}

/// Has one verdict, and its bundle. It serves until it is dropped.
pub struct FalseCoordinator {
    /// That of its API.
    pub url: String,
    server: JoinHandle<std::io::Result<()>>,
}

impl FalseCoordinator {
    /// The verdict is made to fit the bundle.
    pub async fn start(verdict: VerdictSummary, evidence: &Evidence) -> Result<Self> {
        let (worker, bundle) = (evidence.worker, evidence.to_bytes());
        let verdict =
            VerdictSummary { cell: 0, number: 0, worker, evidence: Digest::of(&bundle), ..verdict };
        let page = async move |RawQuery(query): RawQuery| {
            Json(Vec::from_iter(query.filter(|it| it.starts_with("from=0")).and(Some(verdict))))
        };
        let with_version = async |mut response: Response| {
            response.headers_mut().insert(VERSION_HEADER, HeaderValue::from(API_PROTOCOL.version));
            response
        };
        let routes = Router::new()
            .route(
                "/v1/cells",
                get(async || Json([CellStatus { cell: 0, leader: None, deployment: None }])),
            )
            .route("/v1/verdicts", get(page))
            .route("/v1/evidence/{digest}", get(async move || bundle))
            .layer(map_response(with_version));
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        Ok(Self { url, server: tokio::spawn(axum::serve(listener, routes).into_future()) })
    }
}

impl Drop for FalseCoordinator {
    fn drop(&mut self) {
        self.server.abort();
    }
}
