//! Slicing witnesses on many cores while they arrive and while their slices leave.
//!
//! The client and the coordinator both slice with this, so a witness has the same slices, or the
//! same flaw, whichever way it is sent.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex};
use std::{num::NonZero, panic};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future::try_join, stream};
use shardproof_circuit::{Error, Witness};
use shardproof_protocol::api::{Flaw, SliceName};
use shardproof_prover::{Carried, CutKey, Shard, SliceError, first_broken_constraint};
use shardproof_verifier::Fr;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};

/// A larger shard counts as several, so that the number of threads bounds memory too.
const SHARD_BYTES_A_THREAD: u64 = 32 << 20;

/// One chunk's part of one witness.
pub struct Slice {
    /// Its chunk, witness and digest.
    pub name: SliceName,
    /// As a worker reads it.
    pub bytes: Bytes,
}

/// Why slicing ended early.
#[derive(Debug)]
pub enum Stop<E> {
    /// The first flaw in that witness. An earlier witness may still have one in a later chunk.
    #[allow(missing_docs, reason = "the fields are named")]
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
    /// `number` is the witness's place in its batch.
    pub fn new(number: u8, witness: Witness) -> Arc<Self> {
        Arc::new(Self { number, witness, carried: Mutex::default() })
    }

    /// `earlier` ends when the chunk before has had its turn at the carried values, and dropping
    /// `turn` ends this chunk's.
    fn carried_to(
        &self,
        shard: &Shard,
        earlier: oneshot::Receiver<()>,
        turn: oneshot::Sender<()>,
    ) -> Result<Carried, SliceError> {
        let left = Carried::left_by(shard, &self.witness);
        let _ = earlier.blocking_recv();
        let mut carried = self.carried.lock().expect("no holder panics");
        match left {
            Some(left) => carried.extend(shard, left)?,
            None => carried.absorb(shard, &self.witness)?,
        }
        let own = carried.read_by(shard);
        drop((carried, turn));
        Ok(own)
    }
}

/// What is done with a chunk of one witness, given its shard and whatever else was fetched with that.
type Work<X, T> = fn(&Shard, &X, &Cutting, &Carried) -> Result<T, SliceError>;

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
        let inputs = move |chunk| shard(chunk).map_ok(move |shard| (shard, chunk));
        self.in_order(key, cuttings, chunks, inputs, |shard, &chunk, cutting, carried| {
            let bytes = shardproof_prover::slice(shard, &cutting.witness, carried)?;
            Ok(Slice { name: SliceName::of(chunk, cutting.number, &bytes), bytes: bytes.into() })
        })
    }

    /// Slicing stops at the first row that fails, but an R1CS's rows are not in the order of its
    /// constraints. So this goes through the whole witness for the flaw in the first of those.
    ///
    /// `sources` gives a chunk's constraints as the API serves them, which is none for other circuits.
    pub async fn first_flaw<E, F, G>(
        &self,
        key: Arc<CutKey>,
        witness: Witness,
        found: Flaw,
        shard: impl Fn(u32) -> F + Send + Sync,
        sources: impl Fn(u32) -> G + Send + Sync,
    ) -> Result<Flaw, E>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
        G: Future<Output = Result<Bytes, E>> + Send + 'static,
    {
        let Flaw::Unsatisfied { gate: row, .. } = found else { return Ok(found) };
        if sources((row >> key.log_chunk) as u32).await?.is_empty() {
            return Ok(found);
        }
        let (cuttings, chunks) = (vec![Cutting::new(0, witness)], 0..key.chunks.len() as u32);
        let inputs = |chunk| try_join(shard(chunk), sources(chunk));
        let search: Work<Bytes, _> = |shard, sources, cutting, carried| {
            let sources = sources.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            Ok(first_broken_constraint(shard, &cutting.witness, carried, &Vec::from_iter(sources))?)
        };
        let mut firsts = self.in_order(key, cuttings, stream::iter(chunks), inputs, search).boxed();
        let mut first = None;
        while let Some(own) = firsts.next().await {
            match own {
                Ok(own) => first = first.into_iter().chain(own).min_by_key(|(source, _)| *source),
                // A malformed value further on does not make an earlier failure less worth telling.
                Err(Stop::Flawed { .. }) => break,
                Err(Stop::Other(error)) => return Err(error),
            }
        }
        Ok(first.map_or(found, |(_, failure)| flaw(SliceError::Unsatisfied(failure.into()))))
    }

    /// Does `work` for each chunk and witness, in the order of [`Self::slices`].
    fn in_order<E, F, X, T>(
        &self,
        key: Arc<CutKey>,
        cuttings: Vec<Arc<Cutting>>,
        chunks: impl Stream<Item = u32>,
        inputs: impl Fn(u32) -> F,
        work: Work<X, T>,
    ) -> impl Stream<Item = Result<T, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<(Shard, X), E>> + Send + 'static,
        X: Send + Sync + 'static,
        T: Send + 'static,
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
            let (inputs, permit) = (inputs(chunk), permit.expect("it is never closed"));
            let threads = permit.num_permits();
            let work = async move {
                let (shard, more) = inputs.await.map_err(Stop::Other)?;
                let slice = move |(cutting, earlier, turn): (Arc<Cutting>, _, _)| {
                    (cutting.carried_to(&shard, earlier, turn))
                        .and_then(|carried| work(&shard, &more, &cutting, &carried))
                        .map_err(|error| Stop::Flawed {
                            witness: cutting.number,
                            flaw: flaw(error),
                        })
                };
                blocking(move || on_threads(threads, turns, slice).collect::<Result<Vec<_>, _>>())
                    .await
            };
            // The permit lasts until the slice is handed over, which bounds finished slices too.
            joined(tokio::spawn(work.map(|slices| (slices, permit))))
        });
        let chunks = started.buffered(threads as usize).map(|(slices, _permit)| slices);
        chunks.map_ok(|slices| stream::iter(slices).map(Ok)).try_flatten()
    }
}

/// Maps `items` in order. A chunk of many witnesses counts as several threads, and so may use them.
fn on_threads<T: Send, U: Send, F: Fn(T) -> U + Sync>(
    threads: usize,
    mut items: Vec<T>,
    map: F,
) -> impl Iterator<Item = U> + use<T, U, F> {
    let share = items.len().div_ceil(threads);
    let map_all = |items: Vec<T>| items.into_iter().map(&map).collect::<Vec<_>>();
    let parts = std::thread::scope(|scope| {
        let mut others = Vec::new();
        while items.len() > share {
            let part = items.drain(..share).collect();
            others.push(scope.spawn(|| map_all(part)));
        }
        let last = map_all(items);
        let ended =
            others.into_iter().map(|it| it.join().unwrap_or_else(|e| panic::resume_unwind(e)));
        ended.chain([last]).collect::<Vec<_>>()
    });
    parts.into_iter().flatten()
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
