//! Slicing a witness on many cores while it arrives and while its slices leave.
//!
//! The client and the coordinator both slice with this, so a witness has the same slices, or the
//! same flaw, whichever way it is sent.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex};
use std::{num::NonZero, panic};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt};
use shardproof_circuit::{Error, Witness};
use shardproof_protocol::api::{Flaw, SliceName};
use shardproof_prover::{Carried, CutKey, Shard, SliceError};
use shardproof_verifier::Fr;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};

/// A larger shard counts as several, so that the number of threads bounds memory too.
const SHARD_BYTES_A_THREAD: u64 = 32 << 20;

pub struct Slice {
    pub name: SliceName,
    pub bytes: Bytes,
}

/// Why slicing ended early.
#[derive(Debug)]
pub enum Stop<E> {
    /// The first flaw in the witness.
    Flawed(Flaw),
    /// The caller's own error, from fetching a shard or from handling a slice.
    Other(E),
}

/// The statement in a witness, of which only the start is needed.
pub fn public_inputs(key: &CutKey, witness: &Witness) -> Result<Vec<Fr>, Error> {
    witness.check_len(key.witness_len)?;
    witness.public(key.verifying.public_inputs as u32)
}

/// One witness, and what its earlier chunks have left for later ones.
pub struct Cutting {
    key: Arc<CutKey>,
    witness: Witness,
    carried: Mutex<Carried>,
}

impl Cutting {
    pub fn new(key: Arc<CutKey>, witness: Witness) -> Arc<Self> {
        Arc::new(Self { key, witness, carried: Mutex::default() })
    }

    /// `earlier` ends when the chunk before has had its turn at the carried values, and dropping
    /// `turn` ends this chunk's.
    fn slice(
        &self,
        shard: &Shard,
        earlier: oneshot::Receiver<()>,
        turn: oneshot::Sender<()>,
    ) -> Result<Vec<u8>, SliceError> {
        let _ = earlier.blocking_recv();
        let mut carried = self.carried.lock().expect("no holder panics");
        carried.absorb(shard, &self.witness)?;
        let own = carried.read_by(shard);
        drop((carried, turn));
        shardproof_prover::slice(shard, &self.witness, &own)
    }
}

/// A number of threads, shared by all the witnesses that are being sliced.
pub struct Slicer {
    threads: u32,
    idle: Arc<Semaphore>,
}

impl Slicer {
    /// As many threads as there are cores, up to `most`.
    pub fn new(most: NonZero<u16>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.min(most.get().into());
        Self { threads: threads as u32, idle: Arc::new(Semaphore::new(threads)) }
    }

    /// The slices of `chunks`, in order. Chunks must be consecutive, from one whose predecessors
    /// were all sliced, and each may come as soon as the witness reaches its last variable.
    pub fn slices<E, F>(
        &self,
        cutting: Arc<Cutting>,
        chunks: impl Stream<Item = u32>,
        shard: impl Fn(u32) -> F,
    ) -> impl Stream<Item = Result<Slice, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
    {
        let (threads, idle, key) = (self.threads, self.idle.clone(), cutting.key.clone());
        // Taken in order, or a chunk could hold the thread that the one before it is waiting for.
        let admitted = chunks.then(move |chunk| {
            let weight = key.chunks[chunk as usize].shard_bytes.div_ceil(SHARD_BYTES_A_THREAD);
            let permit = idle.clone().acquire_many_owned(weight.min(threads.into()) as u32);
            permit.map(move |permit| (chunk, permit))
        });
        let mut latest = oneshot::channel().1;
        let started = admitted.map(move |(chunk, permit)| {
            let (turn, next) = oneshot::channel();
            let earlier = std::mem::replace(&mut latest, next);
            let (cutting, shard) = (cutting.clone(), shard(chunk));
            let work = async move {
                let shard = shard.await.map_err(Stop::Other)?;
                blocking(move || {
                    let bytes = cutting.slice(&shard, earlier, turn).map_err(flaw)?;
                    Ok(Slice { name: SliceName::of(chunk, &bytes), bytes: bytes.into() })
                })
                .await
            };
            // The permit lasts until the slice is handed over, which bounds finished slices too.
            joined(tokio::spawn(work.map(|slice| (slice, permit))))
        });
        started.buffered(threads as usize).map(|(slice, _permit)| slice)
    }
}

fn flaw<E>(error: SliceError) -> Stop<E> {
    Stop::Flawed(match error {
        SliceError::Unsatisfied(failure) => {
            Flaw::Unsatisfied { gate: failure.row, reason: Some(failure.to_string()) }
        }
        SliceError::Input(error) => Flaw::Malformed { reason: error.to_string() },
    })
}

/// Runs `work` off the runtime's own threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(spawn_blocking(work)).await
}

async fn joined<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => panic::resume_unwind(panic),
        // Only a runtime that is shutting down cancels these tasks, and this one goes next.
        Err(Err(_)) => std::future::pending().await,
    }
}
