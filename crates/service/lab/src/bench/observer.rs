//! Reads a service's state over plain HTTP. Unlike the client library it names no version, and asks
//! only for the fields that it needs, so it can watch the service of another commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use shardproof_client::ClientConfig;
use shardproof_local::ready::{PATIENCE, POLL};
use shardproof_protocol::Address;
use shardproof_protocol::api::{VerdictSummary, WorkerState};
use tokio::time::sleep;

/// Longer than the time between a worker's heartbeats.
const QUIET: Duration = Duration::from_millis(700);
/// A coordinator that takes longer may be frozen, so the leader is looked for again.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// For each worker, since listing a large fleet takes the leader's own time.
const BETWEEN_LISTINGS: Duration = Duration::from_micros(50);

#[derive(Deserialize)]
pub struct Worker {
    pub address: Address,
    pub state: WorkerState,
    pub connected: bool,
    pub threads: u32,
    pub outstanding: u32,
    pub cached_keys: u32,
    pub late: u64,
    pub cpu_us: u64,
    pub peak_memory_bytes: u64,
}

/// The leader's counts, since its term began.
#[derive(Default, Deserialize)]
pub struct Counts {
    pub epoch: u64,
    pub requests: u64,
    pub hedges: u64,
    pub proofs: u64,
    /// For how long its core thread has been at work, by the wall clock.
    #[serde(default)]
    pub core_busy_us: u64,
}

impl Counts {
    /// What was added since `earlier`, or since the term began if that is later.
    pub fn since(self, earlier: &Self) -> Self {
        if self.epoch != earlier.epoch {
            return self;
        }
        Self {
            epoch: self.epoch,
            requests: self.requests.saturating_sub(earlier.requests),
            hedges: self.hedges.saturating_sub(earlier.hedges),
            proofs: self.proofs.saturating_sub(earlier.proofs),
            core_busy_us: self.core_busy_us.saturating_sub(earlier.core_busy_us),
        }
    }
}

#[derive(Clone)]
pub struct Observer {
    http: reqwest::Client,
    config: ClientConfig,
    /// The coordinator that led when last asked.
    presumed: Arc<AtomicUsize>,
}

impl Observer {
    pub fn new(config: ClientConfig) -> Result<Self> {
        let mut http = reqwest::Client::builder().timeout(CALL_TIMEOUT);
        if let Some(ca) = &config.ca {
            http =
                http.tls_certs_merge(reqwest::Certificate::from_pem_bundle(&std::fs::read(ca)?)?);
        }
        Ok(Self { http: http.build()?, config, presumed: Arc::default() })
    }

    /// Waits until a coordinator takes calls, and returns its place among the URLs.
    pub async fn leader(&self) -> Result<usize> {
        self.ready("").await
    }

    /// The same for the leader of a cell. The cells take turns.
    pub async fn leader_in_turn(&self, turn: usize) -> Result<usize> {
        let cells = self.cells().await?;
        self.ready(&cells[turn % cells.len()]).await
    }

    /// For each cell, what names it in a query. A commit from before cells has no list of them.
    async fn cells(&self) -> Result<Vec<String>> {
        let count = match self.get::<Vec<IgnoredAny>>("/v1/cells").await {
            Err(error) if error.downcast_ref().is_some_and(is_not_found) => 1,
            cells => cells?.len(),
        };
        Ok((0..count)
            .map(|cell| if count == 1 { String::new() } else { format!("cell={cell}&") })
            .collect())
    }

    async fn ready(&self, query: &str) -> Result<usize> {
        let start = Instant::now();
        let probe = |index| async move {
            loop {
                let ready =
                    self.http.get(format!("{}/readyz?{query}", self.config.urls[index])).send();
                if ready.await.is_ok_and(|response| response.status().is_success()) {
                    return Ok(index);
                }
                ensure!(start.elapsed() < self.config.patience, "no coordinator leads");
                sleep(POLL / 5).await;
            }
        };
        let (index, _) = select_ok((0..self.config.urls.len()).map(|i| probe(i).boxed())).await?;
        self.presumed.store(index, Relaxed);
        Ok(index)
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.bytes(path).await?)?)
    }

    /// Repeats the call across changes of leader.
    pub async fn bytes(&self, path: &str) -> Result<Bytes> {
        let start = Instant::now();
        loop {
            let url = format!("{}{path}", self.config.urls[self.presumed.load(Relaxed)]);
            let call = self.http.get(url).bearer_auth(&self.config.token).send();
            let error = match async { call.await?.error_for_status()?.bytes().await }.await {
                Ok(body) => return Ok(body),
                Err(error) => error,
            };
            if is_not_found(&error) || start.elapsed() > self.config.patience {
                return Err(error).with_context(|| format!("cannot read {path}"));
            }
            sleep(POLL).await;
            self.leader().await?;
        }
    }

    /// Each coordinator's page. It is empty if that does not answer.
    pub async fn metrics(&self) -> Vec<String> {
        let page = async |url| {
            let call = self.http.get(format!("{url}/metrics")).bearer_auth(&self.config.token);
            call.send().await?.error_for_status()?.text().await
        };
        let pages = join_all(self.config.urls.iter().map(page)).await;
        pages.into_iter().map(Result::unwrap_or_default).collect()
    }

    pub async fn workers(&self) -> Result<Vec<Worker>> {
        self.get("/v1/workers").await
    }

    pub async fn counts(&self) -> Result<Counts> {
        self.get("/v1/overview").await
    }

    /// Every cell's verdicts but the first so many, which `seen` counts by cell. It is brought up to date.
    pub async fn new_verdicts(&self, seen: &mut Vec<usize>) -> Result<Vec<VerdictSummary>> {
        let (cells, mut all, mut counts) = (self.cells().await?, Vec::new(), seen.clone());
        counts.resize(cells.len(), 0);
        for (cell, count) in cells.iter().zip(&mut counts) {
            while let page =
                self.get::<Vec<VerdictSummary>>(&format!("/v1/verdicts?{cell}from={count}")).await?
                && !page.is_empty()
            {
                *count += page.len();
                all.extend(page);
            }
        }
        *seen = counts;
        Ok(all)
    }

    pub async fn await_workers(&self, wanted: usize) -> Result<()> {
        let start = Instant::now();
        while let ready = self.ready_workers().await?.len()
            && ready < wanted
        {
            ensure!(start.elapsed() < PATIENCE, "{ready} of {wanted} workers joined; see the logs");
            sleep(POLL + BETWEEN_LISTINGS * ready as u32).await;
        }
        Ok(())
    }

    /// Waits until no worker has had work in hand, or gained a key, for a while. The figures that
    /// workers report about themselves are then up to date as well.
    pub async fn await_quiet(&self) -> Result<()> {
        let (start, mut since, mut keys) = (Instant::now(), Instant::now(), 0);
        while since.elapsed() < QUIET {
            ensure!(start.elapsed() < PATIENCE, "the workers never fell idle");
            sleep(POLL).await;
            let workers = self.ready_workers().await?;
            let held: u64 = workers.iter().map(|worker| u64::from(worker.cached_keys)).sum();
            if held != keys || workers.iter().any(|worker| worker.outstanding > 0) {
                (since, keys) = (Instant::now(), held);
            }
        }
        Ok(())
    }

    async fn ready_workers(&self) -> Result<Vec<Worker>> {
        let mut workers = self.workers().await?;
        workers.retain(|worker| worker.connected && worker.state == WorkerState::Ready);
        Ok(workers)
    }
}

fn is_not_found(error: &reqwest::Error) -> bool {
    error.status() == Some(reqwest::StatusCode::NOT_FOUND)
}
