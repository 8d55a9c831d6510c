//! Sockets and TLS, with bounds on what a stranger, or any one caller, can hold open.

use std::{net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use shardproof_coordinator::certificate::Certificate;
use shardproof_coordinator::connection_limits::{Limiter, Limits, Pass};
use shardproof_coordinator::sockets;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tower::Layer;

use super::auth::{Caller, Holders, LatestToken};

/// A connection is a stranger's until a call on it has a valid token.
const CONNECTIONS: Limits = Limits { strangers: 1024, members: usize::MAX, each_member: 1024 };
const MAX_HEADER_BYTES: usize = 16 << 10;
/// Also how long an idle connection is kept, and a handshake may take.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Calls in hand get this long to finish at shutdown. Clients repeat the rest elsewhere.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Server {
    tls: Option<TlsAcceptor>,
    router: Router,
    holders: Arc<Holders>,
    closing: CancellationToken,
}

pub async fn serve(
    address: SocketAddr,
    tls: Option<Arc<Certificate>>,
    router: Router,
    holders: Arc<Holders>,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    // HTTP/2 would put all of a witness's slices behind one TCP window.
    let tls = tls.map(|certificate| certificate.acceptor(rustls::ALL_VERSIONS, b"http/1.1"));
    let server =
        Server { tls: tls.transpose()?, router, holders, closing: CancellationToken::new() };
    let listener =
        sockets::listen(address).with_context(|| format!("cannot serve the API on {address}"))?;
    tracing::info!(%address, tls = server.tls.is_some(), "serving the API");
    let (limiter, mut connections) = (Limiter::new(CONNECTIONS), JoinSet::new());
    let converse = |socket, pass| server.clone().converse(socket, pass);
    tokio::select! {
        never = sockets::accept(listener, &limiter, &mut connections, converse) => match never {},
        () = shutdown => server.closing.cancel(),
    }
    let _ = timeout(GRACE, connections.join_all()).await;
    Ok(())
}

impl Server {
    /// A body or an answer can be kept going for ever, so each ends with the token that it began under.
    async fn converse(self, socket: TcpStream, pass: Pass<Caller>) -> anyhow::Result<()> {
        let (holders, token) = (self.holders.clone(), LatestToken::default());
        tokio::select! {
            biased;
            () = holders.latest_revoked(&token) => anyhow::bail!("its token is revoked"),
            ended = self.answer(socket, pass, token.clone()) => ended,
        }
    }

    async fn answer(
        self,
        socket: TcpStream,
        pass: Pass<Caller>,
        token: LatestToken,
    ) -> anyhow::Result<()> {
        let stream = match self.tls {
            Some(tls) => Either::Left(timeout(HEADER_TIMEOUT, tls.accept(socket)).await??),
            None => Either::Right(socket),
        };
        let calls = (Extension(Arc::new(pass)), Extension(token)).layer(self.router);
        let calls = TowerToHyperService::new(calls);
        let mut http = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_header_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(stream), calls)
        );
        if let Some(ended) = self.closing.run_until_cancelled(&mut http).await {
            return Ok(ended?);
        }
        http.as_mut().graceful_shutdown();
        Ok(http.await?)
    }
}
