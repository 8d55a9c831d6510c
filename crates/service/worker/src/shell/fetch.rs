//! Getting inputs: straight from the blob store where it has URLs, else through the coordinator.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{Stream, TryStreamExt};
use rustls::pki_types::CertificateDer;
use shardproof_circuit::Digest;
use shardproof_protocol::Source;
use shardproof_protocol::wire::pb;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::dial::{Dialer, Line};
use super::disk::Disk;
use crate::Item;

/// A storage node that is silent for this long is given up, and the coordinator asked.
const STORE_PATIENCE: Duration = Duration::from_secs(3);
/// The coordinator is the last resort, and serves its callers in turn.
const RELAY_PATIENCE: Duration = Duration::from_secs(60);
/// A smaller transfer measures the round trip, and not the link.
const TIMED_BYTES: u64 = 256 << 10;

pub(super) struct Fetcher {
    disk: Arc<Disk>,
    authorities: Vec<CertificateDer<'static>>,
    /// Built on first use, because it loads the system's certificates.
    http: OnceLock<reqwest::Result<reqwest::Client>>,
    speed: Mutex<Speed>,
}

impl Fetcher {
    pub fn new(disk: Arc<Disk>, authorities: Vec<CertificateDer<'static>>) -> Self {
        Self { disk, authorities, http: OnceLock::new(), speed: Mutex::default() }
    }

    pub fn link_bytes_per_s(&self) -> Option<u64> {
        self.speed().bytes_per_s()
    }

    pub async fn fetch(&self, item: Item, source: Source, relay: Option<Arc<Relay>>) -> Result<()> {
        let started = Instant::now();
        let bytes = match self.read_store(&source).await {
            Some(bytes) => bytes,
            None => relay.context("there is no session")?.read(&source).await?,
        };
        self.speed().record(started, Instant::now(), source.bytes);
        let disk = self.disk.clone();
        Ok(tokio::task::spawn_blocking(move || disk.write(item, &bytes)).await??)
    }

    async fn read_store(&self, source: &Source) -> Option<Vec<u8>> {
        if source.key.is_empty() {
            return None;
        }
        let read = async {
            let request = self.http()?.get(&source.key).send();
            let response = timeout(STORE_PATIENCE, request).await?;
            // The URL is a credential, and stays out of the log.
            let response =
                response.and_then(|r| r.error_for_status()).map_err(|e| e.without_url())?;
            gather(source, response.bytes_stream().map_err(|e| e.without_url()), STORE_PATIENCE)
                .await
        };
        let warn = |error: &anyhow::Error| tracing::warn!("cannot read the blob store: {error:#}");
        read.await.inspect_err(warn).ok()
    }

    fn http(&self) -> Result<&reqwest::Client> {
        let build = || {
            let own = self.authorities.iter().map(|der| reqwest::Certificate::from_der(der));
            reqwest::Client::builder()
                .tls_certs_merge(own.collect::<Result<Vec<_>, _>>()?)
                .redirect(reqwest::redirect::Policy::none())
                .build()
        };
        self.http.get_or_init(build).as_ref().map_err(|error| anyhow::anyhow!("{error}"))
    }

    fn speed(&self) -> std::sync::MutexGuard<'_, Speed> {
        self.speed.lock().expect("nothing panics while it holds the lock")
    }
}

/// One session's way to fetch through its coordinator. It has a connection of its own, so that
/// an order never waits in a socket's buffer behind megabytes of keys.
pub(super) struct Relay {
    pub dialer: Arc<Dialer>,
    line: tokio::sync::Mutex<Option<Line>>,
    closed: CancellationToken,
}

impl Relay {
    pub fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, line: Default::default(), closed: CancellationToken::new() }
    }

    /// Grants end with their session, so its fetches stop waiting.
    pub fn close(&self) {
        self.closed.cancel();
    }

    async fn read(&self, source: &Source) -> Result<Vec<u8>> {
        // A connection that lay idle may have died unnoticed, so a fresh one gets a try.
        let twice = async {
            match self.try_read(source).await {
                Ok(bytes) => return Ok(bytes),
                Err(_) => *self.line.lock().await = None,
            }
            self.try_read(source).await
        };
        self.closed.run_until_cancelled(twice).await.context("the session ended")?
    }

    async fn try_read(&self, source: &Source) -> Result<Vec<u8>> {
        let Line { mut client, login } = match &mut *self.line.lock().await {
            Some(line) => line.clone(),
            none => none.insert(self.dialer.dial().await?).clone(),
        };
        let call = login.call(pb::Wanted { digest: source.digest.0.into() });
        let pieces = timeout(RELAY_PATIENCE, client.fetch(call)).await??.into_inner();
        gather(source, pieces.map_ok(|piece| piece.data), RELAY_PATIENCE).await
    }
}

/// Reads no more than was announced, and accepts only the announced digest.
async fn gather<E: Into<anyhow::Error>>(
    source: &Source,
    pieces: impl Stream<Item = Result<impl AsRef<[u8]>, E>>,
    patience: Duration,
) -> Result<Vec<u8>> {
    let (mut pieces, mut bytes) = (std::pin::pin!(pieces), Vec::new());
    let mut hasher = blake3::Hasher::new();
    bytes.try_reserve_exact(source.bytes.try_into()?)?;
    while let Some(piece) = timeout(patience, pieces.try_next()).await?.map_err(Into::into)? {
        let piece = piece.as_ref();
        ensure!((bytes.len() + piece.len()) as u64 <= source.bytes, "it is longer than announced");
        hasher.update(piece);
        bytes.extend_from_slice(piece);
    }
    ensure!(Digest::from(hasher.finalize()) == source.digest, "its bytes have another digest");
    Ok(bytes)
}

/// Bytes over the time that the link was busy, with recent transfers counting most.
#[derive(Default)]
struct Speed {
    bytes: f64,
    seconds: f64,
    /// Transfers overlap, and time up to here is counted already.
    counted_until: Option<Instant>,
}

impl Speed {
    fn record(&mut self, started: Instant, ended: Instant, bytes: u64) {
        const KEPT: f64 = 0.9;
        if bytes >= TIMED_BYTES {
            let from = self.counted_until.replace(ended).map_or(started, |at| at.max(started));
            self.bytes = self.bytes * KEPT + bytes as f64;
            self.seconds = self.seconds * KEPT + (ended - from).as_secs_f64();
        }
    }

    fn bytes_per_s(&self) -> Option<u64> {
        (self.seconds > 0.0).then(|| (self.bytes / self.seconds) as u64)
    }
}
