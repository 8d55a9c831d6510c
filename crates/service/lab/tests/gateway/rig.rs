//! A real gateway, in front of a coordinator that the test plays by hand.

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use shardproof_circuit::generate::Kind;
use shardproof_coordinator::gateway::{Gateway, GatewayConfig, LeaderHandle, Reports};
use shardproof_coordinator::ledger::Revoked;
use shardproof_lab::cluster::credentials::{CA, CERTIFICATE, CERTIFICATE_KEY, Credentials};
use shardproof_lab::scratch::Scratch;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_protocol::{Address, Hello, Identity, Order, Report, Request};
use shardproof_prover::Query;
use shardproof_prover::fixture::Fixture;
use shardproof_store::Blobs;
use shardproof_worker::fixture::{Dialer, Line, ROOMY, Store, read_authorities, request};
use shardproof_worker::{Config, Core, Departure, Logic};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;

/// Its bases take two pieces each.
static CUT: LazyLock<Fixture> = LazyLock::new(|| Fixture::generated(Kind::Bits, 1 << 13, 0, 12));
pub static STORE: LazyLock<Store> = LazyLock::new(|| Store::of(&CUT));

pub fn wires(chunk: u32) -> Request {
    request(&CUT, chunk, Query::Wires)
}

pub async fn filled(blobs: Blobs) -> Blobs {
    for (digest, bytes) in &STORE.0 {
        blobs.put(&digest.to_string(), bytes.clone()).await.unwrap();
    }
    blobs
}

/// Addresses that a test has only in a network namespace of its own.
pub const PUBLIC: &str = "192.0.2.1";
pub const PRIVATE: &str = "10.99.0.1";

/// A folder with certificates for this machine.
pub struct Site {
    pub dir: Scratch,
    credentials: Credentials,
}

pub struct Coordinator {
    pub url: String,
    terms: watch::Sender<Option<(u64, Arc<dyn LeaderHandle>)>>,
}

/// The coordinator's end of a session.
pub struct Joined {
    pub worker: Address,
    pub hello: Hello,
    pub orders: mpsc::Sender<Order>,
    reports: mpsc::UnboundedReceiver<Report>,
}

pub struct Worker {
    pub drain: oneshot::Sender<()>,
    pub departure: JoinHandle<Departure>,
}

impl Site {
    pub fn new() -> Self {
        let dir = Scratch::new();
        let credentials =
            Credentials::create(dir.path(), &["127.0.0.1", PUBLIC, PRIVATE].map(String::from), &[])
                .unwrap();
        Self { dir, credentials }
    }

    pub fn open_admission(&self) -> GatewayConfig {
        GatewayConfig {
            gateway: ([127, 0, 0, 1], 0).into(),
            tls_cert: Some(self.credentials.file(CERTIFICATE)),
            tls_key: Some(self.credentials.file(CERTIFICATE_KEY)),
            open_admission: true,
            ..GatewayConfig::default()
        }
    }

    pub async fn dial(
        &self,
        url: &str,
        who: &Identity,
        ticket: Option<PathBuf>,
    ) -> anyhow::Result<Line> {
        let authorities = read_authorities(&self.credentials.file(CA))?;
        Dialer::new(url, &authorities, who.clone(), ticket)?.dial().await
    }

    pub fn worker(&self, coordinators: &[&Coordinator]) -> Worker {
        self.wrapped_worker(coordinators, Duration::from_secs(600), |core| core)
    }

    pub fn wrapped_worker<L: Logic + Send + Sync + 'static>(
        &self,
        coordinators: &[&Coordinator],
        notice: Duration,
        wrap: fn(Core) -> L,
    ) -> Worker {
        let config = Config {
            dir: self.dir.path().join("worker"),
            coordinators: coordinators.iter().map(|each| each.url.clone()).collect(),
            ca: self.credentials.file(CA),
            ticket: None,
            limits: ROOMY,
            notice,
            allow_private_store: false,
        };
        let (drain, drained) = oneshot::channel();
        let running = shardproof_worker::run(config, wrap, async { drop(drained.await) });
        Worker { drain, departure: tokio::spawn(async { running.await.unwrap() }) }
    }
}

impl Coordinator {
    pub async fn start(config: GatewayConfig) -> Self {
        let blobs = filled(Blobs::in_memory()).await;
        Self::on(config, blobs.clone(), blobs)
    }

    pub fn on(config: GatewayConfig, blobs: Blobs, key_blobs: Blobs) -> Self {
        Self::in_group(config, blobs, key_blobs, None)
    }

    pub fn in_group(
        config: GatewayConfig,
        blobs: Blobs,
        key_blobs: Blobs,
        secret: Option<[u8; 32]>,
    ) -> Self {
        let (terms, watched) = watch::channel(None);
        let gateway = Gateway::bind(&config, blobs, key_blobs, secret, watched).unwrap();
        let url = format!("https://{}", gateway.address().unwrap());
        tokio::spawn(gateway.serve());
        Self { url, terms }
    }

    pub fn resign(&self) {
        self.terms.send_replace(None);
    }

    /// Starts a term. Once the result is dropped, whoever joins is told that it is banned.
    pub fn lead(&self, epoch: u64) -> mpsc::UnboundedReceiver<Joined> {
        self.lead_sparing(epoch, false)
    }

    pub fn lead_sparing(&self, epoch: u64, spares_bucket: bool) -> mpsc::UnboundedReceiver<Joined> {
        let (joins, joined) = mpsc::unbounded_channel();
        self.terms.send_replace(Some((epoch, Arc::new(Puppet { joins, spares_bucket }))));
        joined
    }
}

impl Joined {
    pub async fn assign(&self, request: &Request) {
        self.orders.send(STORE.assign(request, 0)).await.unwrap();
    }

    /// The next report that is not routine. `None` once the session has ended.
    pub async fn report(&mut self) -> Option<Report> {
        loop {
            match self.reports.recv().await? {
                Report::Heartbeat { .. } | Report::Cached { .. } => {}
                report => return Some(report),
            }
        }
    }

    pub async fn expect_truth(&mut self, request: &Request) {
        self.assign(request).await;
        let Some(Report::Reply(reply)) = self.report().await else { panic!("no reply") };
        assert_eq!(reply.worker(), self.worker);
        assert_eq!(STORE.judge(request).convict(request, &reply), Ok(None));
    }
}

struct Puppet {
    joins: mpsc::UnboundedSender<Joined>,
    spares_bucket: bool,
}

struct Inbox(mpsc::UnboundedSender<Report>);

#[async_trait]
impl LeaderHandle for Puppet {
    async fn join(
        &self,
        worker: Address,
        hello: Hello,
        orders: mpsc::Sender<Order>,
    ) -> Result<Box<dyn Reports>, ApiError> {
        let (inbox, reports) = mpsc::unbounded_channel();
        let joined = self.joins.send(Joined { worker, hello, orders, reports });
        joined.map_err(|_| ApiError::new(ErrorCode::Forbidden, "banned"))?;
        Ok(Box::new(Inbox(inbox)))
    }

    fn notes(
        &self,
        _: Address,
        _: shardproof_protocol::wire::pb::Cursor,
    ) -> mpsc::Receiver<shardproof_protocol::wire::pb::Mail> {
        mpsc::channel(1).1
    }

    fn spares_bucket(&self) -> bool {
        self.spares_bucket
    }

    fn revoked(&self) -> watch::Receiver<Revoked> {
        watch::Sender::default().subscribe()
    }
}

#[async_trait]
impl Reports for Inbox {
    async fn report(&self, report: Report) {
        let _ = self.0.send(report);
    }
}
