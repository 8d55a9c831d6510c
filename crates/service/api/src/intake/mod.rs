//! Taking in what tenants send: circuits and witnesses, which are too large to hold.
//!
//! Nothing here is durable by itself. The leader records uploads and circuits, the blob store has
//! slices and keys, and what this module keeps (spool files, lists of stored slices) only saves
//! work, so any coordinator can carry on from another.

mod allowance;
mod calculators;
mod compiled;
mod incoming;
mod inputs;
mod key_check;
mod keygen;
mod naming;
mod order;
mod packs;
mod plain;
mod reader;
mod registrar;
mod rooms;
mod setups;
mod single_flight;
mod spans;
mod spool;
mod stated;
mod submission;
mod unseen;
mod unstated;
mod upload;
mod warming;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, atomic::Ordering};
use std::time::Duration;

use anyhow::Context;
use shardproof_coordinator::sources;
use shardproof_coordinator::{Node, ledger::Ledger, memory::Share};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, JobStatus};
use shardproof_slicing::{Slicer, blocking};

use allowance::Memory;
pub(crate) use allowance::{Allowance, Allowances, BodyPermit};
pub use incoming::{Incoming, Pieces};
pub use keygen::choose_cut;
pub use naming::Wishes;
use registrar::Registrar;
pub use setups::Setups;
pub use spool::Spools;
use upload::UploadProgress;
pub use window::Window;

/// Beyond so many the stalest is forgotten, and its slices are read back if it is used again.
const UPLOADS_A_TENANT: usize = 256;

/// What may be registered and uploaded.
#[derive(Clone, Debug)]
pub struct IntakeConfig {
    /// The setups from which keys are made.
    pub srs: Vec<PathBuf>,
    // It lets a service run with no ceremony; the time saved was not measured. Off, since whoever
    // knows the seed can forge proofs. Turn it on only for tests and benchmarks. See
    // journal/trusting-a-setup.md.
    /// Whether a setup whose secret is known may be among them.
    pub allow_insecure_setup: bool,
    /// The largest circuit file.
    pub max_circuit_mib: u32,
    /// The most public inputs of one circuit.
    pub max_public_inputs: u32,
    /// For witnesses that the coordinator slices or calculates.
    pub slicing_threads: NonZero<u16>,
    /// For tenants' calculators, and the witnesses that they make.
    pub calculator_memory_mib: u32,
    /// The memory that this process may take. It bounds what all tenants hold together.
    pub machine_bytes: u64,
    /// Seconds until a file whose upload has stalled is deleted.
    pub spool_expiry: u64,
}

/// Takes circuits and witnesses in, outside the core.
pub struct Intake {
    /// Makes circuits' keys.
    pub registrar: Arc<Registrar>,
    /// Bounds what each tenant may have under way.
    pub allowances: Arc<Allowances>,
    node: Node,
    calculators: Arc<calculators::Calculators>,
    single_flight: single_flight::SingleFlight<inputs::Call, JobStatus>,
    spans: single_flight::SingleFlight<spans::Call, ()>,
    expiry: Duration,
    spools: Spools,
    window: Arc<Window>,
    uploads: Mutex<BTreeMap<Id, Arc<UploadProgress>>>,
}

impl Intake {
    /// Files that are still arriving go in the folder `spool`.
    pub fn open(node: Node, config: IntakeConfig, spool: PathBuf) -> anyhow::Result<Self> {
        let setups = Setups::open(&config.srs, config.allow_insecure_setup)?;
        setups.check_ahead();
        node.blobs().hold_up_to(Share::HeldPacks.bytes(config.machine_bytes));
        let spools = Spools::open(spool.clone())
            .with_context(|| format!("cannot use {}", spool.display()))?;
        Ok(Self {
            registrar: Arc::new(Registrar::new(node.clone(), setups, spools.clone(), &config)),
            allowances: Allowances::new(Slicer::new(config.slicing_threads), config.machine_bytes)
                .into(),
            node,
            calculators: calculators::Calculators::new(
                config.slicing_threads,
                config.calculator_memory_mib,
            ),
            single_flight: Default::default(),
            spans: Default::default(),
            expiry: Duration::from_secs(config.spool_expiry),
            spools,
            window: Arc::default(),
            uploads: Mutex::default(),
        })
    }

    /// That of another cell. All of one coordinator share its threads, memory and disk.
    pub fn beside(&self, node: Node) -> Self {
        Self {
            registrar: Arc::new(self.registrar.beside(node.clone())),
            allowances: self.allowances.clone(),
            node,
            calculators: self.calculators.clone(),
            single_flight: Default::default(),
            spans: Default::default(),
            expiry: self.expiry,
            spools: self.spools.clone(),
            window: Arc::default(),
            uploads: Mutex::default(),
        }
    }

    /// Keeps what is held between calls to what the next calls will need.
    pub async fn collect(&self) -> Infallible {
        futures::future::join(self.forget_uploads(), self.keep_warm()).await.0
    }

    /// Forgets uploads that have ended, or that nobody has touched for a while, which deletes their
    /// spool files.
    async fn forget_uploads(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let ended = self.ended().await.unwrap_or_default();
            let is_stale = |id: &Id, progress: &Arc<UploadProgress>| {
                Arc::strong_count(progress) == 1
                    && (progress.idle_for() >= self.expiry || ended.contains(id))
            };
            let stale: Vec<_> =
                self.uploads().extract_if(.., |id, progress| is_stale(id, progress)).collect();
            discard(&self.node, stale);
        }
    }

    async fn ended(&self) -> Result<BTreeSet<Id>, ApiError> {
        let mut known: BTreeSet<_> = self.uploads().keys().copied().collect();
        if known.is_empty() {
            return Ok(known);
        }
        let ended = |ledger: &mut Ledger| {
            known.retain(|&id| !ledger.wants(id));
            known
        };
        self.node.leader()?.peek(|driver| driver.core.ledger(ended)).await
    }

    /// Keeps up to date whether the disk is full, which matters only if another could lead.
    pub async fn watch_disk(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (spools, keys) = (self.spools.clone(), self.node.key_blobs().clone());
            blocking(move || keys.shrink_cache()).await;
            let is_full = self.node.metadata.has_standbys()
                // With several cells, a standby may ask for one.
                && (self.node.leader().is_ok()
                    || self.node.cell() == 1
                    || self.node.vitals.hears_pleas.load(Ordering::Relaxed))
                && blocking(move || spools.check_room().is_err()).await;
            self.node.vitals.disk_full.store(is_full, Ordering::Relaxed);
        }
    }

    /// What is known of an upload. A new one may push out the tenant's stalest.
    fn progress(
        &self,
        tenant: &str,
        id: Id,
        batch: u64,
        log_chunk: u8,
        epoch: u64,
    ) -> Arc<UploadProgress> {
        let mut uploads = self.uploads();
        if let Some(known) = uploads.get(&id).filter(|known| known.epoch >= epoch) {
            return known.clone();
        }
        // Other leaders may have stored slices since our last term.
        uploads.remove(&id).into_iter().for_each(|old| discard(&self.node, old));
        let own: Vec<_> = uploads.iter().filter(|(_, known)| known.tenant == tenant).collect();
        if own.len() >= UPLOADS_A_TENANT {
            let idle = own.into_iter().filter(|(_, known)| Arc::strong_count(known) == 1);
            let stalest = idle.max_by_key(|(_, known)| known.idle_for()).map(|(&id, _)| id);
            discard(&self.node, stalest.and_then(|id| uploads.remove(&id)));
        }
        let turn = self.allowances.of(tenant).line.join(batch, id);
        uploads.entry(id).or_insert(UploadProgress::new(tenant, epoch, log_chunk, turn)).clone()
    }

    fn forget(&self, id: Id) {
        discard(&self.node, self.uploads().remove(&id));
    }

    fn uploads(&self) -> std::sync::MutexGuard<'_, BTreeMap<Id, Arc<UploadProgress>>> {
        self.uploads.lock().expect("no holder panics")
    }
}

/// Deleting a gigabyte takes a while, and nobody need wait for it.
fn discard(node: &Node, garbage: impl Send + 'static) {
    node.resources.host.spawn_blocking(Default::default(), Box::new(|| drop(garbage)));
}

fn bad_request(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message.to_string())
}

/// Whatever is wrong with a store or a disk, it is not the caller's doing.
pub fn store_error(error: impl std::fmt::Display) -> ApiError {
    tracing::warn!(%error, "a call failed for want of storage");
    ApiError::new(ErrorCode::Unavailable, format!("{error:#}")).retry_after(1000)
}

/// Whether a call has failed because a store or the leader's disk is full.
pub fn lacked_room(error: &ApiError) -> bool {
    let full = shardproof_store::Error::Full(String::new()).to_string();
    error.code == ErrorCode::Unavailable
        && [&full, "No space left on device"].iter().any(|it| error.message.contains(it))
}

fn unless_lost<T>(read: Result<T, shardproof_store::Error>) -> Result<Option<T>, ApiError> {
    match read {
        Err(error) if error.is_loss() => Ok(None),
        read => read.map(Some).map_err(store_error),
    }
}
