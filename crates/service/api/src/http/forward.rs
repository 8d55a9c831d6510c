//! A standby carries the calls of tenants who reach it and not the leader. With several cells no
//! coordinator leads them all, so it carries every call, asked or not.
//!
//! That takes no election, so a tenant's word is enough. Only if the standby cannot reach the
//! leader either does it object, and the leader may then [make way](shardproof_coordinator::step_down).

use std::{convert::Infallible, path::Path, time::Duration};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use reqwest::{Certificate, Url, redirect};
use shardproof_coordinator::Node;
use shardproof_protocol::api::{ApiError, ErrorCode, FORWARD};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::{Api, error::Refused};

/// Counts how often a call has been forwarded.
const HOPS: &str = "shardproof-hops";
/// A new tenant's call goes to the leader of cell 0, and from there to the tenant's own.
const MOST_HOPS: u32 = 2;
const PROBE_EVERY: Duration = Duration::from_millis(500);
const SILENCE: Duration = Duration::from_secs(2);

pub struct Forwarder {
    node: Node,
    http: reqwest::Client,
    called: Notify,
    /// Fires when the leader has failed a probe. Each call in hand is a receiver.
    silence: watch::Sender<()>,
}

/// Without a valid token, or without asking, a caller only learns who leads.
pub async fn if_asked(State(api): State<Api>, mut call: Request, next: Next) -> Response {
    // Taken out, so that asking forwards a call once at most.
    let asked = call.headers_mut().remove(FORWARD).is_some();
    let hops = call.headers().get(HOPS).and_then(|hops| hops.to_str().ok()?.parse().ok());
    let hops: u32 = hops.unwrap_or(0);
    let is_routed = api.cells.count() > 1 && call.uri().path().starts_with("/v1/");
    let asked = asked || is_routed && hops < MOST_HOPS;
    call.headers_mut().insert(HOPS, hops.saturating_add(1).into());
    let Some(leader) = api.node.followed().filter(|_| asked) else { return next.run(call).await };
    let (parts, body) = call.into_parts();
    match api.holders.admit(&parts) {
        Ok(_) => api.forwarder.carry(&leader, Request::from_parts(parts, body)).await,
        Err(refused) => refused.into_response(),
    }
}

/// What a standby forwards with, trusting only this authority.
pub fn forwarding_client(authority: Option<&Path>) -> anyhow::Result<reqwest::Client> {
    let pem = authority.map(std::fs::read).transpose()?.unwrap_or_default();
    Ok(reqwest::Client::builder()
        .tls_certs_only(Certificate::from_pem_bundle(&pem)?)
        .redirect(redirect::Policy::none())
        .no_proxy()
        // The leader counts a connection against one caller, so callers must not share any.
        .pool_max_idle_per_host(0)
        .build()?)
}

impl Forwarder {
    pub fn new(node: Node, http: reqwest::Client) -> Self {
        Self { node, http, called: Notify::new(), silence: watch::Sender::new(()) }
    }

    async fn carry(&self, leader: &str, call: Request) -> Response {
        let mut silence = self.silence.subscribe();
        self.called.notify_one();
        let (mut parts, body) = call.into_parts();
        parts.headers.remove(header::HOST);
        let path = parts.uri.path_and_query().map_or("", |path| path.as_str());
        let call = self.http.request(parts.method, at(leader, path.trim_start_matches('/')));
        // The leader gives an export a length only if HTTP/1.0 asks for it.
        let call = call.version(parts.version);
        let body = reqwest::Body::wrap_stream(body.into_data_stream());
        let why = tokio::select! {
            answer = call.headers(parts.headers).body(body).send() => match answer {
                Ok(answer) => return axum::http::Response::from(answer).map(Body::new),
                Err(error) => format!("{:#}", anyhow::Error::from(error.without_url())),
            },
            _ = silence.changed() => "it does not answer".into(),
            () = self.node.moved_on(leader) => "it no longer leads".into(),
        };
        let message = format!("cannot forward the call to the leader at {leader}: {why}");
        Refused(ApiError::new(ErrorCode::Unavailable, message).retry_after(100)).into_response()
    }

    /// Probes the leader while calls are forwarded. A call's own failure may be its caller's doing.
    pub async fn watch(&self) -> Infallible {
        loop {
            if self.silence.receiver_count() == 0 {
                self.called.notified().await;
            }
            if let Some(leader) = self.node.followed()
                && timeout(SILENCE, self.reaches(&leader)).await != Ok(true)
                && self.node.followed().as_ref() == Some(&leader)
            {
                self.silence.send_replace(());
                let recorded = self.node.metadata.object().await.is_ok();
                tracing::warn!(leader, recorded, "the leader is out of reach");
            }
            sleep(PROBE_EVERY).await;
        }
    }

    /// A certificate that we do not trust, or a wrong setting, is no reason for an election.
    async fn reaches(&self, leader: &str) -> bool {
        let Ok(url) = Url::parse(&at(leader, "healthz")) else { return true };
        let (host, port) = (url.host_str().unwrap_or_default(), url.port_or_known_default());
        let address = format!("{host}:{}", port.unwrap_or_default());
        self.http.get(url).send().await.is_ok() || TcpStream::connect(address).await.is_ok()
    }
}

/// The slash between them keeps a hostile path from naming another host.
fn at(leader: &str, path: &str) -> String {
    format!("{}/{path}", leader.trim_end_matches('/'))
}
