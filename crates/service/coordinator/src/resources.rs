//! The blob stores, the signing key and the threads, for all that is done outside the core.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use shardproof_digest::Digest;
use shardproof_limits::{Limit, Permit};
use shardproof_protocol::{Id, Identity};
use shardproof_store::{Archive, Blobs, Error, Service};
use tokio::sync::{RwLock, watch};

use crate::{
    fresh_proofs::FreshProofs,
    host::{Host, OperatingSystem},
    keys,
    panics::contain,
    task_error::TaskError,
};

/// A chunk that needs more than this is examined alone.
const EXAMINING_BYTES: u32 = 640 << 20;

/// What a coordinator's tasks work with. Clones share it.
#[derive(Clone)]
pub struct Resources {
    /// The blob store.
    pub blobs: Blobs,
    /// The same store, through a cache on the local disk.
    pub key_blobs: Blobs,
    /// Each term sets its own.
    pub archive: Archive,
    /// Signs receipts.
    pub identity: Identity,
    /// The secret that names the service, in every cell. By default it is the receipt key.
    pub name: [u8; 32],
    /// What cell 0 has last posted of the service. All cells share it.
    pub(crate) service: watch::Sender<Option<Service>>,
    /// The clock, the randomness and the threads.
    pub host: Arc<dyn Host>,
    /// The cell whose stores these are.
    pub cell: u32,
    /// The id under which cell 0 lists it, unless it is cell 0.
    pub(crate) listed: Option<Id>,
    /// For the chunks that are being examined.
    pub(crate) memory: Limit,
    /// Sweeps share it while they rewrite the archive's statements, and a merge has it alone.
    pub(crate) rewriting: Arc<RwLock<()>>,
    pub(crate) fresh_proofs: Arc<FreshProofs>,
    pub(crate) turn: Option<Arc<Permit>>,
}

impl Resources {
    /// `key_blobs` is the same store through a cache, and `identity` signs receipts.
    pub fn new(blobs: Blobs, key_blobs: Blobs, identity: Identity) -> Self {
        Self {
            archive: Archive::unowned(blobs.clone()),
            blobs,
            key_blobs,
            name: identity.secret(),
            service: <_>::default(),
            identity,
            host: Arc::new(OperatingSystem),
            cell: 0,
            listed: None,
            memory: examining_memory(),
            rewriting: Arc::default(),
            fresh_proofs: Arc::default(),
            turn: None,
        }
    }

    /// For the MACs of marks' tokens and of vouchers. Each cell has its own.
    pub(crate) fn secret(&self) -> [u8; 32] {
        let secret = self.identity.secret();
        let own = |id: Id| blake3::derive_key("shardproof cell", &[&secret[..], &id.0].concat());
        self.listed.map_or(secret, own)
    }

    /// One that keeps `turn` until its computations have ended, even if their caller has hung up.
    pub(crate) fn holding(&self, turn: Permit) -> Self {
        Self { turn: Some(turn.into()), ..self.clone() }
    }

    /// Computes off the async threads.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        self.compute_for(Duration::ZERO, work).await
    }

    /// The same, for work that is expected to take a core so long.
    pub(crate) async fn compute_for<T: Send + 'static>(
        &self,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, TaskError> {
        let (result, done) = tokio::sync::oneshot::channel();
        let turn = self.turn.clone();
        self.host.spawn_blocking(cost, Box::new(|| drop((result.send(contain(work)), turn))));
        Ok(done.await.map_err(|_| TaskError::Transient("the process is stopping".into()))??)
    }

    /// A shard or a basis.
    pub async fn key(&self, digest: Digest) -> Result<Bytes, Error> {
        self.key_blobs.get(&keys::key(digest), digest).await
    }
}

/// Small chunks count as so much that no more run at once than keep the cores busy.
pub(crate) fn examining_memory() -> Limit {
    let least = EXAMINING_BYTES / (2 * rayon::current_num_threads() as u32).min(24);
    Limit::new(EXAMINING_BYTES.into()).charging(least..=EXAMINING_BYTES)
}
