//! Sockets and TLS, with bounds on what a stranger can hold open.

use std::{future, io, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{Extension, Router, middleware::AddExtension};
use axum_server::accept::Accept;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper_util::rt::TokioTimer;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower::Layer;

/// The rest of the process's descriptors are left for workers and stores.
const MAX_CONNECTIONS: usize = 4096;
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Calls in hand get this long to finish at shutdown. Clients repeat the rest elsewhere.
const GRACE: Duration = Duration::from_secs(1);

pub async fn serve(
    address: SocketAddr,
    tls: Option<(&Path, &Path)>,
    router: Router,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<()> {
    let handle = axum_server::Handle::new();
    // HTTP/2 would put all of a witness's slices behind one TCP window.
    let mut server = axum_server::bind(address).http1_only().handle(handle.clone());
    server.http_builder().http1().timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    tokio::spawn(async move {
        shutdown.await;
        handle.graceful_shutdown(Some(GRACE));
    });
    let (door, service) =
        (Door(Arc::new(Semaphore::new(MAX_CONNECTIONS))), router.into_make_service());
    tracing::info!(%address, tls = tls.is_some(), "serving the API");
    let served = match tls {
        Some((certificate, key)) => {
            let acceptor = RustlsAcceptor::new(http1_tls(certificate, key).await?);
            server.acceptor(acceptor.acceptor(door)).serve(service).await
        }
        None => server.acceptor(door).serve(service).await,
    };
    served.with_context(|| format!("cannot serve the API on {address}"))
}

async fn http1_tls(certificate: &Path, key: &Path) -> anyhow::Result<RustlsConfig> {
    let read = RustlsConfig::from_pem_file(certificate, key).await;
    let read = read.with_context(|| format!("cannot use {}", certificate.display()))?;
    let mut config = Arc::unwrap_or_clone(read.get_inner());
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(RustlsConfig::from_config(Arc::new(config)))
}

/// Counts connections. Each one's service holds a permit for as long as it lives.
#[derive(Clone)]
struct Door(Arc<Semaphore>);

impl<S> Accept<TcpStream, S> for Door {
    type Stream = TcpStream;
    type Service = AddExtension<S, Arc<OwnedSemaphorePermit>>;
    type Future = future::Ready<io::Result<(TcpStream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        let admit = || {
            let permit = self.0.clone().try_acquire_owned().map_err(io::Error::other)?;
            stream.set_nodelay(true)?;
            Ok((stream, Extension(Arc::new(permit)).layer(service)))
        };
        future::ready(admit())
    }
}
