//! Registering a circuit: spool its file, generate its keys into the blob store, tell the leader.
//!
//! Only the last step is recorded. Keys are named by their content, so a registration that is cut
//! short is simply done again, and one of a known circuit makes again whatever keys are lost.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use shardproof_circuit::{Circuit, Digest, Error, Relation};
use shardproof_protocol::api::{ApiError, CircuitInfo, ErrorCode, Registration};
use shardproof_prover::{CutKey, Setup, cut_keys, narrowed};
use shardproof_slicing::blocking;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::audit::audit;
use super::naming::{Wishes, current};
use super::setups::Setups;
use super::spool::{Spool, Spools};
use super::{Allowance, Incoming, IntakeConfig, bad_request, discard, sources, store_error};
use crate::workshop::restore;
use crate::{Leader, Node, keys};

/// A worker, the slicer and the judge each hold a whole chunk.
const MAX_LOG_CHUNK: u8 = 20;
/// The coordinator does some work for each chunk at every barrier.
const MAX_CHUNKS: u64 = 8192;
const FAILURES_KEPT: usize = 16;

type Standing = Result<Registration, ApiError>;

pub struct Registrar {
    node: Node,
    pub(super) setups: Setups,
    spools: Spools,
    max_bytes: u64,
    max_public_inputs: u32,
    /// Key generation takes every core, and a good part of the memory, so circuits take turns.
    turn: tokio::sync::Mutex<()>,
    /// Each tenant's unfinished registrations and latest failures, oldest first.
    standings: Mutex<HashMap<String, Vec<(Digest, Standing)>>>,
    endings: watch::Sender<()>,
    auditing: Allowance,
}

/// One file on its way to being a circuit.
#[derive(Clone)]
struct Order {
    tenant: String,
    id: Digest,
    wishes: Wishes,
}

impl Registrar {
    pub fn new(node: Node, setups: Setups, spools: Spools, config: &IntakeConfig) -> Self {
        let (max_bytes, max_public_inputs) =
            (u64::from(config.max_circuit_mib) << 20, config.max_public_inputs);
        let (turn, standings, endings, auditing) = Default::default();
        Self {
            node,
            setups,
            spools,
            max_bytes,
            max_public_inputs,
            turn,
            standings,
            endings,
            auditing,
        }
    }

    /// Fires whenever a registration succeeds or fails.
    pub fn endings(&self) -> watch::Receiver<()> {
        self.endings.subscribe()
    }

    pub async fn status(&self, leader: &Leader, tenant: &str, id: Digest) -> Standing {
        // Read first: an entry is dropped only after the leader has the circuit.
        match (self.standing(tenant, id), leader.circuit(tenant, id).await) {
            (Some(Ok(under_way)), Ok(_)) => Ok(under_way),
            (_, Ok(key)) => Ok(Registration::Ready(CircuitInfo::new(id, &key))),
            (Some(standing), Err(error)) if self.wants_file(leader, tenant, id, &error).await? => {
                standing
            }
            (_, Err(error)) => Err(error),
        }
    }

    /// As `status`, for the circuit that sending the file would give. It is ready only if all its
    /// keys are sound, and else not found.
    pub async fn checked_status(
        &self,
        leader: &Leader,
        tenant: &str,
        file: Digest,
        wishes: Wishes,
    ) -> Standing {
        let (id, _) = current(leader, &self.setups, file, wishes).await?;
        let loss = match self.status(leader, tenant, id).await {
            Ok(Registration::Ready(info)) => {
                let key = leader.circuit(tenant, id).await?;
                match self.loss(leader, id, &key).await? {
                    None => return Ok(Registration::Ready(info)),
                    Some(loss) => format!("{loss}; send the circuit again"),
                }
            }
            Err(error) if self.wants_file(leader, tenant, id, &error).await? => error.message,
            standing => return standing,
        };
        self.standing(tenant, id).unwrap_or(Err(ApiError::new(ErrorCode::NotFound, loss)))
    }

    /// Whether sending the file is the remedy: the circuit is unknown, or its cut key is lost.
    async fn wants_file(
        &self,
        leader: &Leader,
        tenant: &str,
        id: Digest,
        refusal: &ApiError,
    ) -> Result<bool, ApiError> {
        Ok(match refusal.code {
            ErrorCode::NotFound => true,
            ErrorCode::Unavailable => {
                // It fails if the tenant's records are what is wrong.
                leader.circuits(tenant).await?;
                matches!(leader.known_circuit(id).await?, (Some(_), None))
            }
            _ => false,
        })
    }

    /// One of the circuit's blobs that only its file can bring back.
    async fn loss(
        &self,
        leader: &Leader,
        id: Digest,
        key: &CutKey,
    ) -> Result<Option<shardproof_store::Error>, ApiError> {
        match audit(&leader.shop, &self.auditing, id, key).await {
            Err(error) if !error.is_loss() => Err(store_error(error)),
            audited => Ok(audited.err()),
        }
    }

    /// Receives the file, and leaves the rest to a task of its own.
    pub async fn register(
        self: &Arc<Self>,
        leader: &Leader,
        tenant: &str,
        wishes: Wishes,
        mut file: Incoming,
    ) -> Standing {
        if wishes
            .chunk_size
            .is_some_and(|size| !size.is_power_of_two() || size > 1 << MAX_LOG_CHUNK)
        {
            return Err(bad_request(format!(
                "a chunk size is a power of two, up to 2^{MAX_LOG_CHUNK}"
            )));
        }
        file.limit(self.max_bytes, "a circuit")?;
        let spool = self.spools.create(tenant, 0)?;
        spool.receive(0, file).await?;
        let hash = spool.digest();
        let (id, settled) = current(leader, &self.setups, hash, wishes).await?;
        if let Ok(Registration::Ready(info)) =
            self.checked_status(leader, tenant, hash, wishes).await
        {
            return info
                .check_cut(wishes.scheme, wishes.chunk_size)
                .map(|()| Registration::Ready(info));
        }
        if let Some(Ok(under_way)) = self.standing(tenant, id) {
            return Ok(under_way);
        }
        let order = Order { tenant: tenant.into(), id, wishes: settled };
        self.set(&order, Some(Ok(Registration::Queued { id })));
        tokio::spawn(self.clone().see_through(order, spool));
        Ok(Registration::Queued { id })
    }

    async fn see_through(self: Arc<Self>, order: Order, spool: Arc<Spool>) {
        let Order { tenant, id: circuit, .. } = &order;
        let failure = match self.add(&order, &spool).await.err() {
            // The file may have been sound when it came.
            Some(error) if error.code == ErrorCode::BadRequest => {
                spool.check().await.err().or(Some(error))
            }
            failure => failure,
        };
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

    async fn add(self: &Arc<Self>, order: &Order, spool: &Arc<Spool>) -> Result<(), ApiError> {
        let leader = self.node.leader()?;
        // Its size is not known until its turn, but even the least may be too much.
        leader
            .may_add_circuit(
                &order.tenant,
                order.id,
                CutKey::max_key_bytes(&Relation::plain(), 1, 1),
            )
            .await?;
        // The id of a recut or a successor is the hash of a text, which must not pass for their file.
        let path = spool.path().to_owned();
        blocking(|| Circuit::check_kind(path)).await.map_err(refusal)?;
        // Having sent the same file, this tenant learns no secret from another's keys.
        let ((id, key), _turn) = match self.sound_key(&leader, order.id).await? {
            Some(key) => ((order.id, key), None),
            None => {
                let turn = self.turn.lock().await;
                match self.sound_key(&leader, order.id).await? {
                    Some(key) => ((order.id, key), Some(turn)),
                    None => (self.generate(&leader, order, spool).await?, Some(turn)),
                }
            }
        };
        self.setups.vouch_for(&key)?;
        CircuitInfo::new(id, &key).check_cut(order.wishes.scheme, order.wishes.chunk_size)?;
        leader.add_circuit(&order.tenant, id, key).await
    }

    async fn sound_key(
        &self,
        leader: &Leader,
        id: Digest,
    ) -> Result<Option<Arc<CutKey>>, ApiError> {
        let (_, Some(key)) = leader.known_circuit(id).await? else { return Ok(None) };
        Ok(self.loss(leader, id, &key).await?.is_none().then_some(key))
    }

    /// The keys, and the id that they are for.
    async fn generate(
        self: &Arc<Self>,
        leader: &Leader,
        order: &Order,
        spool: &Arc<Spool>,
    ) -> Result<(Digest, Arc<CutKey>), ApiError> {
        let path = spool.path().to_owned();
        let circuit = blocking(|| Circuit::open(path)).await.map_err(refusal)?;
        // From here on `circuit` checks each block that it reads, against digests in memory.
        spool.check().await?;
        let (public, most) = (circuit.public_inputs(), self.max_public_inputs);
        if public > most {
            return Err(bad_request(format!(
                "the circuit has {public} public inputs, and --max-public-inputs is {most}: \
                 make their hash public instead"
            )));
        }
        let layout = circuit.relation().alone();
        // Witnesses are sliced for one cut, so keys that are made again must be the very same.
        let (earlier, known) = leader.known_circuit(order.id).await?;
        let successor = earlier.map(|cut| self.setups.successor(order.id, cut.scheme));
        let scheme = successor.map(|(_, scheme)| scheme).or(order.wishes.scheme);
        let setup = self.setups.choose(scheme)?.clone();
        let log_chunk = match (earlier, order.wishes.chunk_size) {
            (Some(cut), _) => cut.log_chunk,
            (None, Some(size)) => size.ilog2() as u8,
            (None, None) => narrowed(leader.chunk_size_for(circuit.gates()).await?, layout),
        };
        let largest = narrowed(MAX_LOG_CHUNK, layout);
        if log_chunk > largest {
            return Err(bad_request(format!(
                "with rows so wide, a chunk size is at most 2^{largest}"
            )));
        }
        let chunks = circuit.gates().div_ceil(1 << log_chunk);
        if chunks > MAX_CHUNKS {
            return Err(bad_request(format!(
                "that makes {chunks} chunks, and the limit is {MAX_CHUNKS}"
            )));
        }
        let key_bytes = CutKey::max_key_bytes(circuit.relation(), circuit.gates(), chunks);
        leader.may_add_circuit(&order.tenant, order.id, key_bytes).await?;
        let (registrar, order, runtime) = (self.clone(), order.clone(), Handle::current());
        let cut = move || {
            let put = |blob: &str, bytes: &[u8]| {
                let (blobs, bytes) = (registrar.node.blobs(), Bytes::copy_from_slice(bytes));
                registrar.node.leader().map_err(io::Error::other)?;
                let stored = match earlier {
                    Some(_) => runtime.block_on(restore(blobs, blob, bytes)),
                    None => runtime.block_on(blobs.put(blob, bytes)),
                };
                stored.map_err(io::Error::other)
            };
            let key = registrar.cut(&order, &setup, &circuit, log_chunk, put)?;
            let id = match earlier.zip(successor) {
                Some((cut, _)) if cut.key == Digest::of(&key.to_bytes()) => order.id,
                Some((_, (successor, _))) => match &known {
                    // The cut key is lost, and was of another setup or an earlier version.
                    None => successor,
                    Some(known) => return Ok(Err(beyond_mending(known, &key))),
                },
                None => order.id,
            };
            sources::store(id, &circuit, put).map(|()| Ok((id, Arc::new(key))))
        };
        // A pool of its own, or blame in the global one would wait for minutes of this work.
        let pool = rayon::ThreadPoolBuilder::new().build().map_err(store_error)?;
        blocking(move || pool.install(cut)).await.map_err(refusal)?
    }

    fn cut(
        &self,
        order: &Order,
        setup: &Setup,
        circuit: &Circuit,
        log_chunk: u8,
        put: impl Fn(&str, &[u8]) -> io::Result<()> + Sync,
    ) -> Result<CutKey, Error> {
        let (id, chunks) = (order.id, circuit.gates().div_ceil(1 << log_chunk) as u32);
        let report = |chunks_done| {
            self.set(order, Some(Ok(Registration::Generating { id, chunks_done, chunks })))
        };
        let done = AtomicU32::new(0);
        report(0);
        circuit.check_gates()?;
        cut_keys(setup, circuit, log_chunk, |_, shard, basis| {
            put(&keys::key(Digest::of(shard)), shard)?;
            put(&keys::key(Digest::of(basis)), basis)?;
            report(done.fetch_add(1, Relaxed) + 1);
            Ok(())
        })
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

/// Why `made`, of the same file, did not come out as the `known` key did.
fn beyond_mending(known: &CutKey, made: &CutKey) -> ApiError {
    let why = match known.verifying == made.verifying {
        true => {
            "by a version that cut it otherwise: the operator must restore them from a backup. Or \
             register it with another chunk size, which gives a new id and the same verifying key"
        }
        false => {
            "from another setup, or by a version that laid it out otherwise: the operator must \
             restore them from a backup"
        }
    };
    ApiError::new(
        ErrorCode::Conflict,
        format!("the circuit's keys are damaged, and were made {why}"),
    )
}

fn refusal(error: Error) -> ApiError {
    match error {
        Error::Malformed(reason) => bad_request(reason),
        Error::Io(error) => store_error(error),
    }
}
