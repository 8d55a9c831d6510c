//! One connection, from the TLS handshake to its calls. Each call's login is checked against this
//! connection's own secret before any of its body is read.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use shardproof_protocol::wire::pb::{self, gateway_server};
use shardproof_protocol::wire::{MAX_MESSAGE_BYTES, check_version};
use shardproof_protocol::{Address, Admitted, Binding, Login};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status, Streaming};

use super::{Shared, session};
use crate::connection_limits::Pass;

/// For the handshake, and again for the login.
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
/// These only free the sockets of dead machines. The core notices silence long before.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CALLS: u32 = 8;
const MAX_HEADER_BYTES: u32 = 4 << 10;
/// All that a stranger can make us buffer. The largest true reply still goes in one round trip.
const WINDOW_BYTES: u32 = 256 << 10;

struct Connection {
    shared: Arc<Shared>,
    pass: Pass<Address>,
    binding: Binding,
    admitted: OnceLock<Admitted>,
}

pub(super) async fn converse(
    shared: Arc<Shared>,
    socket: TcpStream,
    pass: Pass<Address>,
) -> anyhow::Result<()> {
    let stream = timeout(STRANGER_PATIENCE, shared.tls.accept(socket)).await??;
    let binding = Binding::of(stream.get_ref().1)?;
    let connection = Arc::new(Connection { shared, pass, binding, admitted: OnceLock::new() });
    let calls = gateway_server::GatewayServer::from_arc(connection.clone())
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    let doorman = connection.clone();
    let calls = InterceptedService::new(calls, move |call| doorman.admit(call));
    let http = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .max_concurrent_streams(MAX_CALLS)
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(calls));
    tokio::select! {
        result = http => Ok(result?),
        () = connection.overstayed() => Ok(()),
    }
}

impl Connection {
    fn admit(&self, call: Request<()>) -> Result<Request<()>, Status> {
        if self.admitted.get().is_none() {
            check_version(call.metadata())?;
            let login = Login::from_headers(call.metadata())
                .ok_or_else(|| Status::unauthenticated("the call has no login"))?;
            let admitted = (self.shared.admission.admit(&login, self.binding, unix_seconds()))
                .map_err(|why| Status::unauthenticated(why.to_string()))?;
            if !self.pass.log_in(&admitted.worker) {
                return Err(Status::resource_exhausted("the service has no room for more workers"));
            }
            self.admitted.get_or_init(|| admitted);
        }
        Ok(call)
    }

    fn worker(&self) -> Address {
        self.admitted.get().expect("every call passes `admit` first").worker
    }

    /// Completes when a stranger has had its time, or a worker's ticket has expired.
    async fn overstayed(&self) {
        let welcome = |admitted: &Admitted| admitted.until.is_none_or(|end| unix_seconds() < end);
        sleep(STRANGER_PATIENCE).await;
        while self.admitted.get().is_some_and(welcome) {
            sleep(STRANGER_PATIENCE).await;
        }
    }
}

#[tonic::async_trait]
impl gateway_server::Gateway for Connection {
    type SessionStream = ReceiverStream<Result<pb::ToWorker, Status>>;
    type FetchStream = ReceiverStream<Result<pb::Piece, Status>>;

    async fn session(
        &self,
        call: Request<Streaming<pb::FromWorker>>,
    ) -> Result<Response<Self::SessionStream>, Status> {
        let orders = session::start(self.shared.clone(), self.worker(), call.into_inner());
        Ok(Response::new(orders.into()))
    }

    async fn fetch(
        &self,
        call: Request<pb::Wanted>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let digest = call.into_inner().into_digest()?;
        let grant = self.shared.grants.find(self.worker(), digest).ok_or_else(|| {
            Status::permission_denied(format!("{digest} was not assigned to this worker"))
        })?;
        Ok(Response::new(self.shared.relay.start(grant).into()))
    }
}

fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
