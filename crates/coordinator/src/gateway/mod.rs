//! Where workers connect: gRPC over TLS. The gateway lets them in, checks their signatures and
//! grants them their inputs, so that the core sees only orders and reports.

mod config;
mod connection;
mod door;
mod grants;
mod leadership;
mod relay;
mod session;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use shardproof_protocol::api::ApiError;
use shardproof_protocol::{Address, Admission, Hello, Order, Report};
use shardproof_store::Blobs;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

pub use config::GatewayConfig;
use door::Door;
use grants::Registry;
pub use leadership::serve;
use relay::Relay;

/// A whole fleet may connect in the same instant.
const BACKLOG: u32 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What the gateway needs of a term of leadership.
#[async_trait]
pub trait Term: Send + Sync {
    /// Grows with each term.
    fn epoch(&self) -> u64;

    /// The session lasts until either `orders` or the result is dropped.
    async fn join(
        &self,
        worker: Address,
        hello: Hello,
        orders: mpsc::Sender<Order>,
    ) -> Result<Box<dyn Reports>, ApiError>;
}

/// Where one session's reports go.
#[async_trait]
pub trait Reports: Send + Sync {
    async fn report(&self, report: Report);
}

/// This coordinator's term, while it leads. Any change ends all sessions.
pub type Terms = watch::Receiver<Option<Arc<dyn Term>>>;

pub struct Gateway {
    listener: TcpListener,
    shared: Arc<Shared>,
}

struct Shared {
    tls: TlsAcceptor,
    admission: Admission,
    door: Door,
    grants: Registry,
    relay: Relay,
    terms: Terms,
}

impl Gateway {
    /// Slices are read from `blobs`, and shards and bases from `key_blobs`.
    pub fn bind(
        config: &GatewayConfig,
        blobs: Blobs,
        key_blobs: Blobs,
        terms: Terms,
    ) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            admission: config.admission()?,
            tls: config.acceptor()?,
            door: Door::new(config.max_strangers, config.max_workers),
            grants: Registry::new(blobs.clone()),
            relay: Relay::new(blobs, key_blobs),
            terms,
        });
        raise_file_limit();
        let listener = listen(config.gateway)
            .with_context(|| format!("cannot listen for workers on {}", config.gateway))?;
        Ok(Self { listener, shared })
    }

    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Dropping the future closes every connection.
    pub async fn serve(self) -> std::convert::Infallible {
        let mut connections = JoinSet::new();
        loop {
            match self.listener.accept().await {
                Ok((socket, _)) => {
                    let pass = self.shared.door.enter();
                    connections.spawn(connection::serve(self.shared.clone(), socket, pass));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a worker's connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The usual soft limit of 1,024 open files would stop at about 500 workers.
fn raise_file_limit() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Nofile).maximum;
    if let Err(error) = setrlimit(Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
