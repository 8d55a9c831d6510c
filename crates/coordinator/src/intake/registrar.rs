//! Registering a circuit: spool its file, generate its keys into the blob store, tell the leader.
//!
//! Only the last step is recorded. Keys are named by their content, so a registration that is cut
//! short is simply done again.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use shardproof_circuit::{Circuit, Digest, Error};
use shardproof_protocol::api::{ApiError, CircuitInfo, ErrorCode, Registration};
use shardproof_prover::{CutKey, Setup, cut_keys};
use shardproof_slicing::blocking;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::spool::{Spool, Spools, disk_error};
use super::{Incoming, IntakeConfig, bad_request, discard, sources};
use crate::{Leader, Node, keys};

/// A worker, the slicer and the judge each hold a whole chunk.
const MAX_LOG_CHUNK: u8 = 20;
/// The coordinator does some work for each chunk at every barrier.
const MAX_CHUNKS: u64 = 8192;
const FAILURES_KEPT: usize = 16;

type Standing = Result<Registration, ApiError>;

pub struct Registrar {
    node: Node,
    setup: Setup,
    spools: Spools,
    max_bytes: u64,
    max_public_inputs: u32,
    /// Key generation takes every core, and a good part of the memory, so circuits take turns.
    turn: tokio::sync::Mutex<()>,
    /// Each tenant's unfinished registrations and latest failures, oldest first.
    standings: Mutex<HashMap<String, Vec<(Digest, Standing)>>>,
    endings: watch::Sender<()>,
}

/// One file on its way to being a circuit.
#[derive(Clone)]
struct Order {
    tenant: String,
    id: Digest,
    chunk_size: Option<u64>,
}

impl Registrar {
    pub fn new(node: Node, setup: Setup, spools: Spools, config: &IntakeConfig) -> Self {
        let (max_bytes, max_public_inputs) =
            (u64::from(config.max_circuit_mib) << 20, config.max_public_inputs);
        let (turn, standings, endings) = Default::default();
        Self { node, setup, spools, max_bytes, max_public_inputs, turn, standings, endings }
    }

    /// Fires whenever a registration succeeds or fails.
    pub fn endings(&self) -> watch::Receiver<()> {
        self.endings.subscribe()
    }

    pub async fn status(&self, leader: &Leader, tenant: &str, id: Digest) -> Standing {
        // Read first: an entry is dropped only after the leader has the circuit.
        let standing = self.standing(tenant, id);
        match leader.circuit(tenant, id).await {
            Ok(key) => Ok(Registration::Ready(CircuitInfo::new(id, &key))),
            Err(error) if error.code == ErrorCode::NotFound => standing.unwrap_or(Err(error)),
            Err(error) => Err(error),
        }
    }

    /// Receives the file, and leaves the rest to a task of its own.
    pub async fn register(
        self: &Arc<Self>,
        leader: &Leader,
        tenant: &str,
        chunk_size: Option<u64>,
        mut file: Incoming,
    ) -> Standing {
        if chunk_size.is_some_and(|size| !size.is_power_of_two() || size > 1 << MAX_LOG_CHUNK) {
            return Err(bad_request(format!(
                "a chunk size is a power of two, up to 2^{MAX_LOG_CHUNK}"
            )));
        }
        file.limit(self.max_bytes, "a circuit")?;
        let spool = self.spools.create(tenant, 0)?;
        spool.receive(0, file).await?;
        let path = spool.path().to_owned();
        let id = blocking(|| Digest::of_file(path)).await.map_err(disk_error)?;
        if let Ok(Registration::Ready(info)) = self.status(leader, tenant, id).await {
            return info.check_chunk_size(chunk_size).map(|()| Registration::Ready(info));
        }
        if let Some(Ok(under_way)) = self.standing(tenant, id) {
            return Ok(under_way);
        }
        let order = Order { tenant: tenant.into(), id, chunk_size };
        self.set(&order, Some(Ok(Registration::Queued { id })));
        tokio::spawn(self.clone().see_through(order, spool));
        Ok(Registration::Queued { id })
    }

    async fn see_through(self: Arc<Self>, order: Order, spool: Arc<Spool>) {
        let Order { tenant, id: circuit, .. } = &order;
        let failure = self.add(&order, &spool).await.err();
        match &failure {
            None => tracing::info!(tenant, %circuit, "registered a circuit"),
            Some(error) => tracing::warn!(tenant, %circuit, %error, "did not register a circuit"),
        }
        let as_told = |error: ApiError| match error.code.is_transient() {
            true => ApiError::new(ErrorCode::NotFound, format!("send the circuit again: {error}")),
            false => error,
        };
        self.set(&order, failure.map(as_told).map(Err));
        self.endings.send_replace(());
        discard(&self.node, spool);
    }

    async fn add(self: &Arc<Self>, order: &Order, spool: &Spool) -> Result<(), ApiError> {
        let leader = self.node.leader()?;
        // Its size is not known until its turn, but even the least may be too much.
        leader.may_add_circuit(&order.tenant, order.id, 1).await?;
        // Having sent the same file, this tenant learns no secret from another's keys.
        let (key, _turn) = match leader.known_circuit(order.id).await? {
            Some(key) => (key, None),
            None => {
                let turn = self.turn.lock().await;
                match leader.known_circuit(order.id).await? {
                    Some(key) => (key, Some(turn)),
                    None => (self.generate(&leader, order, spool).await?, Some(turn)),
                }
            }
        };
        CircuitInfo::new(order.id, &key).check_chunk_size(order.chunk_size)?;
        leader.add_circuit(&order.tenant, order.id, key).await
    }

    async fn generate(
        self: &Arc<Self>,
        leader: &Leader,
        order: &Order,
        spool: &Spool,
    ) -> Result<Arc<CutKey>, ApiError> {
        let path = spool.path().to_owned();
        let circuit = blocking(|| Circuit::open(path)).await.map_err(refusal)?;
        let (public, most) = (circuit.public_inputs(), self.max_public_inputs);
        if public > most {
            return Err(bad_request(format!(
                "the circuit has {public} public inputs, and --max-public-inputs is {most}: \
                 make their hash public instead"
            )));
        }
        leader.may_add_circuit(&order.tenant, order.id, circuit.gates()).await?;
        let log_chunk = match order.chunk_size {
            Some(size) => size.ilog2() as u8,
            None => leader.chunk_size_for(circuit.gates()).await?,
        };
        let chunks = circuit.gates().div_ceil(1 << log_chunk);
        if chunks > MAX_CHUNKS {
            return Err(bad_request(format!(
                "that makes {chunks} chunks, and the limit is {MAX_CHUNKS}"
            )));
        }
        let (registrar, order, runtime) = (self.clone(), order.clone(), Handle::current());
        let cut = move || registrar.cut(&order, &circuit, log_chunk, &runtime);
        // A pool of its own, or blame in the global one would wait for minutes of this work.
        let pool = rayon::ThreadPoolBuilder::new().build().map_err(super::store_error)?;
        blocking(move || pool.install(cut)).await.map(Arc::new).map_err(refusal)
    }

    fn cut(
        &self,
        order: &Order,
        circuit: &Circuit,
        log_chunk: u8,
        runtime: &Handle,
    ) -> Result<CutKey, Error> {
        let put = |blob: &str, bytes: &[u8]| {
            self.node.leader().map_err(io::Error::other)?;
            runtime
                .block_on(self.node.blobs().put(blob, Bytes::copy_from_slice(bytes)))
                .map_err(io::Error::other)
        };
        let (id, chunks) = (order.id, circuit.gates().div_ceil(1 << log_chunk) as u32);
        let report = |chunks_done| {
            self.set(order, Some(Ok(Registration::Generating { id, chunks_done, chunks })))
        };
        let done = AtomicU32::new(0);
        report(0);
        circuit.check_gates()?;
        let key = cut_keys(&self.setup, circuit, log_chunk, |_, shard, basis| {
            put(&keys::key(Digest::of(shard)), shard)?;
            put(&keys::key(Digest::of(basis)), basis)?;
            report(done.fetch_add(1, Relaxed) + 1);
            Ok(())
        })?;
        sources::store(id, circuit, put).map(|()| key)
    }

    fn standing(&self, tenant: &str, id: Digest) -> Option<Standing> {
        self.standings()
            .get(tenant)?
            .iter()
            .find(|entry| entry.0 == id)
            .map(|entry| entry.1.clone())
    }

    fn set(&self, order: &Order, standing: Option<Standing>) {
        let mut standings = self.standings();
        let entries = standings.entry(order.tenant.clone()).or_default();
        entries.retain(|(id, _)| *id != order.id);
        entries.extend(standing.map(|standing| (order.id, standing)));
        let mut failures = (0..entries.len()).rev().filter(|&at| entries[at].1.is_err());
        if let Some(oldest) = failures.nth(FAILURES_KEPT) {
            drop(entries.remove(oldest));
        }
    }

    fn standings(&self) -> MutexGuard<'_, HashMap<String, Vec<(Digest, Standing)>>> {
        self.standings.lock().expect("no holder panics")
    }
}

fn refusal(error: Error) -> ApiError {
    match error {
        Error::Malformed(reason) => bad_request(reason),
        Error::Io(error) => super::store_error(error),
    }
}
