//! Where workers connect: gRPC over TLS. The gateway lets them in, checks their signatures and
//! grants them their inputs, so that the core sees only orders and reports.

mod blob_proxy;
mod budget;
mod config;
mod connection;
mod delivery;
mod grants;
mod leadership;
mod rate_limiter;
mod session;
mod vouchers;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use async_trait::async_trait;
use shardproof_protocol::api::ApiError;
use shardproof_protocol::wire::pb::{Cursor, Inquiry, Mail};
use shardproof_protocol::{Address, Admission, Hello, Order, Report};
use shardproof_store::Blobs;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use blob_proxy::BlobProxy;
use budget::Budget;
pub use config::GatewayConfig;
use grants::Registry;
pub use leadership::serve;
use vouchers::Vouchers;

use crate::connection_limits::{Limiter, Limits};
use crate::{Cells, ledger::Revoked, sockets};

/// One for its session and one for fetching, and the two that a reconnection leaves behind.
const CONNECTIONS_PER_WORKER: usize = 4;

/// What the gateway needs of a term of leadership.
#[async_trait]
pub trait LeaderHandle: Send + Sync {
    /// The session lasts until either `orders` or the result is dropped.
    async fn join(
        &self,
        worker: Address,
        hello: Hello,
        orders: mpsc::Sender<Order>,
    ) -> Result<Box<dyn Reports>, ApiError>;

    /// A worker's notes about its pay, with its payslips from receipt `from` on.
    fn notes(&self, worker: Address, from: Cursor) -> mpsc::Receiver<Mail>;

    /// A note that says so, if the run will get no receipt beyond those in the feed.
    async fn inquire(&self, _worker: Address, _inquiry: Inquiry) -> Result<Mail, ApiError> {
        Ok(Mail::default())
    }

    /// Fails if the worker has seen a mark that the stores have lost.
    async fn hear(&self, _worker: Address, _token: &str) -> Result<(), ApiError> {
        Ok(())
    }

    /// For the latest mark.
    fn token(&self) -> Option<String> {
        None
    }

    /// Whether keys should come from coordinators, as the bucket has too much to do.
    fn spares_bucket(&self) -> bool {
        false
    }

    /// The tickets that are revoked, as that changes.
    fn revoked(&self) -> watch::Receiver<Revoked>;
}

/// Where one session's reports go.
#[async_trait]
pub trait Reports: Send + Sync {
    /// Passes on what the worker has said.
    async fn report(&self, report: Report);
}

/// This coordinator's epoch and term, while it leads. Any change ends all sessions.
pub type LeaderHandles = watch::Receiver<Option<(u64, Arc<dyn LeaderHandle>)>>;

/// The server that workers dial.
pub struct Gateway {
    listener: TcpListener,
    shared: Arc<Shared>,
}

struct Shared {
    limiter: Limiter<Address>,
    tls: TlsAcceptor,
    admission: Admission,
    budget: Arc<Budget>,
    /// In the order of the cells.
    endpoints: watch::Sender<Vec<Arc<CellEndpoint>>>,
    /// From these a standby knows whose vouchers are void.
    cells: OnceLock<Cells>,
}

/// Where the gateway serves one cell.
struct CellEndpoint {
    grants: Registry,
    vouchers: Option<Vouchers>,
    blobs: Blobs,
    blob_proxy: BlobProxy,
    terms: LeaderHandles,
    /// The latest term, from its start. It must hear observers even while it welcomes nobody.
    hearing: watch::Sender<Option<crate::Leader>>,
}

impl CellEndpoint {
    fn new(
        blobs: Blobs,
        key_blobs: Blobs,
        secret: Option<[u8; 32]>,
        terms: LeaderHandles,
    ) -> Arc<Self> {
        let (grants, vouchers) = (Registry::default(), secret.as_ref().map(Vouchers::new));
        Arc::new(Self {
            grants,
            vouchers,
            blob_proxy: BlobProxy::new(blobs.clone(), key_blobs),
            blobs,
            terms,
            hearing: <_>::default(),
        })
    }
}

impl Gateway {
    /// For cell 0. Slices are read from `blobs`, and shards and bases from `key_blobs`. Coordinators with the
    /// same `group_secret` serve inputs for each other.
    pub fn bind(
        config: &GatewayConfig,
        blobs: Blobs,
        key_blobs: Blobs,
        group_secret: Option<[u8; 32]>,
        terms: LeaderHandles,
    ) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            limiter: Limiter::new(Limits {
                strangers: config.max_strangers,
                members: config.max_workers,
                each_member: CONNECTIONS_PER_WORKER,
            }),
            admission: config.admission()?,
            tls: config.acceptor()?,
            budget: Arc::new(Budget::new(config.max_workers)),
            endpoints: watch::Sender::new(vec![CellEndpoint::new(
                blobs,
                key_blobs,
                group_secret,
                terms,
            )]),
            cells: OnceLock::new(),
        });
        let listener = sockets::listen(config.gateway)
            .with_context(|| format!("cannot listen for workers on {}", config.gateway))?;
        Ok(Self { listener, shared })
    }

    /// Where it listens.
    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Dropping the future closes every connection.
    #[shardproof_store::boxed]
    pub async fn serve(self) -> std::convert::Infallible {
        let blobs = self.shared.endpoints.borrow()[0].blobs.clone();
        let converse = |socket, pass| connection::converse(self.shared.clone(), socket, pass);
        let accept = async {
            // Or the first workers would fetch their keys through us.
            blobs.first_rations().await;
            sockets::accept(self.listener, &self.shared.limiter, &mut JoinSet::new(), converse)
                .await
        };
        futures::future::join(accept, blobs.find_rations()).await.0
    }
}
