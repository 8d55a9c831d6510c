//! A standby carries the calls of tenants who reach it and not the leader. With several cells no
//! coordinator leads them all, so it carries every call, asked or not.
//!
//! That takes no election, so a tenant's word is enough. Only if the standby cannot reach the
//! leader either does it object, and the leader may then [make way](shardproof_coordinator::making_way).

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, StreamExt, stream};
use reqwest::Url;
use rustix::io::Errno;
use shardproof_coordinator::Node;
use shardproof_protocol::api::{ApiError, ErrorCode, FORWARD};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::{Api, auth::Caller, error::Refused, pools::Pools};

/// Counts how often a call has been forwarded.
const HOPS: &str = "shardproof-hops";
/// A new tenant's call goes to the leader of cell 0, and from there to the tenant's own.
const MOST_HOPS: u32 = 2;
const PROBE_EVERY: Duration = Duration::from_millis(500);
const SILENCE: Duration = Duration::from_secs(2);

pub struct Forwarder {
    node: Node,
    pools: Arc<Pools>,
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
        Ok(caller) => api.forwarder.carry(&leader, caller, Request::from_parts(parts, body)).await,
        Err(refused) => refused.into_response(),
    }
}

impl Forwarder {
    pub fn new(node: Node, pools: Arc<Pools>) -> Self {
        Self { node, pools, called: Notify::new(), silence: watch::Sender::new(()) }
    }

    async fn carry(&self, leader: &str, caller: Caller, call: Request) -> Response {
        let lost = self.lost(leader.to_owned()).shared();
        self.called.notify_one();
        let why = tokio::select! {
            answer = self.send(leader, caller, call) => match answer {
                Ok(answer) => return answer.map(|body| unless_stalled(body, lost)),
                Err(error) => format!("{:#}", anyhow::Error::from(error.without_url())),
            },
            why = lost.clone() => why.into(),
        };
        let message = format!("cannot forward the call to the leader at {leader}: {why}");
        Refused(ApiError::new(ErrorCode::Unavailable, message).retry_after(100)).into_response()
    }

    async fn send(&self, leader: &str, caller: Caller, call: Request) -> reqwest::Result<Response> {
        let (mut parts, body) = call.into_parts();
        parts.headers.remove(header::HOST);
        // Whether the caller keeps its connection says nothing about ours.
        parts.headers.insert(header::CONNECTION, HeaderValue::from_static("keep-alive"));
        let path = parts.uri.path_and_query().map_or("", |path| path.as_str());
        let url = at(leader, path.trim_start_matches('/'));
        let call = self.pools.of(caller, parts.version)?.request(parts.method, url);
        // The leader gives an export a length only if HTTP/1.0 asks for it.
        let mut call = call.version(parts.version).headers(parts.headers);
        if !body.is_end_stream() {
            call = call.body(reqwest::Body::wrap_stream(body.into_data_stream()));
        }
        let mut answer = axum::http::Response::from(call.send().await?);
        answer.headers_mut().remove(header::CONNECTION);
        Ok(answer.map(Body::new))
    }

    /// Returns why `leader` should no longer be waited for. It is probed until then.
    fn lost(&self, leader: String) -> impl Future<Output = &'static str> + use<> {
        let (node, mut silence) = (self.node.clone(), self.silence.subscribe());
        async move {
            tokio::select! {
                _ = silence.changed() => "it does not answer",
                () = node.moved_on(&leader) => "it no longer leads",
            }
        }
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

    /// A certificate that we do not trust, a wrong setting, or our own lack of sockets is no reason
    /// for an election.
    async fn reaches(&self, leader: &str) -> bool {
        let Ok(url) = Url::parse(&at(leader, "healthz")) else { return true };
        let (host, port) = (url.host_str().unwrap_or_default(), url.port_or_known_default());
        let address = format!("{host}:{}", port.unwrap_or_default());
        let is_our_lack = |error| {
            matches!(
                Errno::from_io_error(&error),
                Some(Errno::ADDRNOTAVAIL | Errno::MFILE | Errno::NFILE)
            )
        };
        // Only an answer that is read to its end leaves its connection for the next probe.
        async { self.pools.probes.get(url).send().await?.bytes().await }.await.is_ok()
            || TcpStream::connect(address).await.err().is_none_or(is_our_lack)
    }
}

/// Breaks an answer off if it stands still once its leader is `lost`. A former leader that lives
/// may finish a download.
fn unless_stalled(
    body: Body,
    lost: impl Future<Output = &'static str> + Clone + Send + 'static,
) -> Body {
    Body::from_stream(stream::try_unfold(body.into_data_stream(), move |mut pieces| {
        let stalled = lost.clone().then(|why| sleep(SILENCE).map(move |()| why));
        async move {
            tokio::select! {
                biased;
                piece = pieces.next() => Ok(piece.transpose()?.map(|piece| (piece, pieces))),
                why = stalled => Err(axum::Error::new(why)),
            }
        }
    }))
}

/// The slash between them keeps a hostile path from naming another host.
fn at(leader: &str, path: &str) -> String {
    format!("{}/{path}", leader.trim_end_matches('/'))
}
