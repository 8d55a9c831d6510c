//! Slicing witnesses on many cores while they arrive and while their slices leave.
//!
//! The client and the coordinator both slice with this, so a witness has the same slices, or the
//! same flaw, whichever way it is sent.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex};
use std::{num::NonZero, panic};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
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
    /// The first flaw in that witness. An earlier witness may still have one in a later chunk.
    Flawed { witness: u8, flaw: Flaw },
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
    /// In its batch.
    number: u8,
    witness: Witness,
    carried: Mutex<Carried>,
}

impl Cutting {
    pub fn new(number: u8, witness: Witness) -> Arc<Self> {
        Arc::new(Self { number, witness, carried: Mutex::default() })
    }

    /// `earlier` ends when the chunk before has had its turn at the carried values, and dropping
    /// `turn` ends this chunk's.
    fn slice(
        &self,
        shard: &Shard,
        earlier: oneshot::Receiver<()>,
        turn: oneshot::Sender<()>,
    ) -> Result<Vec<u8>, SliceError> {
        let left = Carried::left_by(shard, &self.witness);
        let _ = earlier.blocking_recv();
        let mut carried = self.carried.lock().expect("no holder panics");
        match left {
            Some(left) => carried.extend(shard, left)?,
            None => carried.absorb(shard, &self.witness)?,
        }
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

    /// The slices of `chunks`, in order, and for each chunk those of all the witnesses. Chunks must be consecutive, from one whose predecessors
    /// were all sliced, and each may come as soon as the witness reaches its last variable.
    pub fn slices<E, F>(
        &self,
        key: Arc<CutKey>,
        cuttings: Vec<Arc<Cutting>>,
        chunks: impl Stream<Item = u32>,
        shard: impl Fn(u32) -> F,
    ) -> impl Stream<Item = Result<Slice, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
    {
        let (threads, idle) = (self.threads, self.idle.clone());
        let more_slices = (cuttings.len() as u64 - 1) * key.max_slice_bytes();
        // Taken in order, or a chunk could hold the thread that the one before it is waiting for.
        let admitted = chunks.then(move |chunk| {
            let weight = (key.chunks[chunk as usize].shard_bytes + more_slices)
                .div_ceil(SHARD_BYTES_A_THREAD);
            let permit = idle.clone().acquire_many_owned(weight.min(threads.into()) as u32);
            permit.map(move |permit| (chunk, permit))
        });
        let mut latest: Vec<_> = cuttings.iter().map(|_| oneshot::channel().1).collect();
        let started = admitted.map(move |(chunk, permit)| {
            let queue_up = |(cutting, latest): (&Arc<Cutting>, _)| {
                let (turn, next) = oneshot::channel();
                (cutting.clone(), std::mem::replace(latest, next), turn)
            };
            let turns: Vec<_> = cuttings.iter().zip(&mut latest).map(queue_up).collect();
            let shard = shard(chunk);
            let work = async move {
                let shard = shard.await.map_err(Stop::Other)?;
                let slice = move |(cutting, earlier, turn): (Arc<Cutting>, _, _)| {
                    let witness = cutting.number;
                    let bytes = (cutting.slice(&shard, earlier, turn))
                        .map_err(|error| Stop::Flawed { witness, flaw: flaw(error) })?;
                    Ok(Slice { name: SliceName::of(chunk, witness, &bytes), bytes: bytes.into() })
                };
                blocking(|| turns.into_iter().map(slice).collect::<Result<Vec<_>, _>>()).await
            };
            // The permit lasts until the slice is handed over, which bounds finished slices too.
            joined(tokio::spawn(work.map(|slices| (slices, permit))))
        });
        let chunks = started.buffered(threads as usize).map(|(slices, _permit)| slices);
        chunks.map_ok(|slices| stream::iter(slices).map(Ok)).try_flatten()
    }
}

fn flaw(error: SliceError) -> Flaw {
    match error {
        SliceError::Unsatisfied(failure) => {
            let index = Some(failure.gate_index() as u16).filter(|&index| index > 0);
            Flaw::Unsatisfied { gate: failure.row, index, reason: Some(failure.to_string()) }
        }
        SliceError::Input(error) => Flaw::Malformed { reason: error.to_string() },
    }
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
