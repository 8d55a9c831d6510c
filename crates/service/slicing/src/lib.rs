//! Slicing witnesses on many cores while they arrive and while their slices leave.
//!
//! The client and the coordinator both slice with this, so a witness has the same slices, or the
//! same flaw, whichever way it is sent.

#![forbid(unsafe_code)]

mod batch;
mod checks;
mod chunk;
mod values;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{num::NonZero, panic};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future::try_join, stream};
use shardproof_circuit::{KeptConstraints, Witness};
use shardproof_kernels::Kernel;
use shardproof_limits::{Limit, Permit, Reserve, Source};
use shardproof_protocol::api::{Flaw, SliceName};
use shardproof_prover::{Carried, Cut, CutKey, Group, Shard, SliceError, first_broken_constraint};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use self::checks::Checks;
use self::chunk::{Chunk, Turn};
pub use self::values::{first_unreduced, public_inputs, stand_in_statement};

/// A larger shard counts as several, so that the number of threads bounds memory too.
const SHARD_BYTES_A_THREAD: u64 = 32 << 20;
/// A chunk takes a thread for each so many of its witnesses.
const WITNESSES_A_THREAD: u64 = 4;
/// So many threads of a small chunk count as one. They are idle while its shard is decoded, and
/// while earlier chunks finish. See journal/witness-path.md.
const THREADS_A_CORE: u64 = 4;
/// The largest chunk that a share's own thread takes.
const RESERVED_WEIGHT: u64 = 2;
/// So many of those threads work at once, or each tenant would add a chunk's memory.
const RESERVES: u64 = 8;
/// A share may carry so much whatever the others do.
const RESERVED_CARRIED_BYTES: usize = 4 << 20;
/// A shard is held as bytes and decoded, with a value for each variable and a slice of those.
const MEMORY_A_SHARD_BYTE: u64 = 6;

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
    Flawed { witness: u16, flaw: Flaw },
    /// What chunks leave for later ones has outgrown the [share](Slicer::share) of this slicer.
    Outgrown {
        /// Whether this witness alone takes more than all of it.
        alone: bool,
    },
    /// The caller's own error, from fetching a shard or from handling a slice.
    Other(E),
}

/// One witness, and what its earlier chunks have left for later ones.
pub struct Cutting {
    /// In its batch.
    number: u16,
    witness: Witness,
    /// Once it has outgrown its room, only whether it did so alone.
    carried: Mutex<Result<(Carried, Option<Charge>), bool>>,
}

/// The memory that the witnesses of one share carry from chunk to chunk.
struct Room {
    most: usize,
    taken: AtomicUsize,
    /// That of all shares together, if this is a share's.
    all: Option<Arc<Room>>,
}

impl Room {
    fn new(most: usize, all: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self { most, taken: AtomicUsize::new(0), all })
    }

    /// Returns whether it is overfull. `more` wraps around if it is less.
    fn add(&self, more: usize) -> bool {
        let taken = self.taken.fetch_add(more, Relaxed).wrapping_add(more);
        let is_crowded = self.all.as_ref().is_some_and(|all| all.add(more));
        taken > self.most || is_crowded && taken > RESERVED_CARRIED_BYTES
    }
}

/// One witness's part of that, until it is dropped.
struct Charge {
    room: Arc<Room>,
    bytes: usize,
}

impl Charge {
    /// Returns whether the witnesses now take too much.
    fn set(&mut self, bytes: usize) -> bool {
        self.room.add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Cutting {
    /// `number` is the witness's place in its batch.
    pub fn new(number: u16, witness: Witness) -> Arc<Self> {
        Arc::new(Self { number, witness, carried: Ok(Default::default()).into() })
    }
}

/// What is done with a chunk of some witnesses, given whatever was fetched with its shard.
type Work<X, T, E> = fn(&Chunk, &X, Vec<Turn>) -> Result<Vec<T>, Stop<E>>;

/// A number of threads, shared by all the witnesses that are being sliced.
#[derive(Clone)]
pub struct Slicer {
    threads: u32,
    idle: Limit,
    /// The threads of all its shares. They are half as many again, so one share leaves some to the others.
    shared: Limit,
    /// If it is a share. One of its chunks waits for those threads at a time, so shares take turns.
    waiting: Option<Arc<tokio::sync::Mutex<()>>>,
    /// One thread that no other share can take, so that several together do not set its pace.
    reserve: Reserve,
    reserves: Limit,
    room: Arc<Room>,
}

impl Slicer {
    /// As many threads as there are cores, up to `most`.
    pub fn new(most: NonZero<u16>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.min(most.get().into());
        let shared = Limit::new((threads + threads.div_ceil(2)) as u64);
        Self::on(threads as u32, shared, Room::new(usize::MAX, None))
    }

    /// The witnesses of all its shares may carry so many bytes together.
    pub fn carrying(self, bytes: usize) -> Self {
        Self { room: Room::new(bytes, None), ..self }
    }

    /// For one of several tenants. Its witnesses may carry so many bytes in all.
    pub fn share(&self, carried_bytes: usize) -> Self {
        let room = Room::new(carried_bytes, Some(self.room.clone()));
        let share = Self::on(self.threads, self.shared.clone(), room);
        let reserve = Reserve::new(1, Some(self.reserves.clone()));
        Self { waiting: Some(Arc::default()), reserve, reserves: self.reserves.clone(), ..share }
    }

    fn on(threads: u32, shared: Limit, room: Arc<Room>) -> Self {
        let (idle, reserves) = (Limit::new(threads.into()), Limit::new(RESERVES));
        Self {
            threads,
            idle,
            shared,
            waiting: None,
            reserve: Reserve::new(0, None),
            reserves,
            room,
        }
    }

    /// For a chunk that counts as `weight` threads.
    async fn take(self, weight: u64) -> (Permit, Option<Source<Permit>>) {
        let own = self.idle.take(weight).await;
        let Some(waiting) = self.waiting else { return (own, None) };
        let _first_of_its_share = waiting.lock().await;
        // No more than another share must leave, or a large chunk would wait for that one's.
        let shared = self.shared.take(weight.min(self.threads.div_ceil(2).into()));
        (own, Some(self.reserve.or(shared, (weight <= RESERVED_WEIGHT).then_some(1)).await))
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
        self.slices_before(None, key, cuttings, chunks, shard)
    }

    /// The same, with some `checks` left for later.
    fn slices_before<E, F>(
        &self,
        checks: Option<Checks>,
        key: Arc<CutKey>,
        cuttings: Vec<Arc<Cutting>>,
        chunks: impl Stream<Item = u32>,
        shard: impl Fn(u32) -> F,
    ) -> impl Stream<Item = Result<Slice, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
    {
        let inputs = move |chunk| {
            let checks = checks.clone();
            shard(chunk).map_ok(move |shard| (shard, (chunk, checks)))
        };
        self.in_order(key, cuttings, chunks, inputs, |chunk, (number, checks), turns| {
            chunk.slices(*number, checks.as_ref(), turns)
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
        if !KeptConstraints::go_with(&key.verifying.relation)
            && sources((row >> key.log_chunk) as u32).await?.is_empty()
        {
            return Ok(found);
        }
        let (cuttings, chunks) = (vec![Cutting::new(0, witness)], 0..key.chunks.len() as u32);
        let inputs = |chunk| try_join(shard(chunk), sources(chunk));
        let search: Work<Bytes, _, _> = |chunk, sources, turns| {
            let sources =
                Vec::from_iter(sources.as_chunks().0.iter().copied().map(u32::from_le_bytes));
            chunk.one_by_one(turns, |cutting, carried| {
                Ok(first_broken_constraint(&chunk.shard, &cutting.witness, carried, &sources)?)
            })
        };
        let mut firsts = self.in_order(key, cuttings, stream::iter(chunks), inputs, search).boxed();
        let mut first = None;
        while let Some(own) = firsts.next().await {
            match own {
                Ok(own) => first = first.into_iter().chain(own).min_by_key(|(source, _)| *source),
                // A malformed value further on does not make an earlier failure less worth telling.
                Err(Stop::Flawed { .. } | Stop::Outgrown { .. }) => break,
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
        work: Work<X, T, E>,
    ) -> impl Stream<Item = Result<T, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<(Shard, X), E>> + Send + 'static,
        X: Send + Sync + 'static,
        T: Send + 'static,
    {
        let (slicer, threads, room) = (self.clone(), self.threads, self.room.clone());
        // It goes with the stream, and chunks that still wait for their turns then do nothing.
        let wanted = Arc::new(());
        let group = Group::most(Kernel::current(), &key.verifying.relation, cuttings.len());
        let mut more_slices = (cuttings.len() as u64 - 1) * key.max_slice_bytes();
        if group > 1 && self.waiting.is_none() {
            // A group keeps few threads busy, so its slices count only as the memory that they take.
            more_slices = 2 * more_slices / MEMORY_A_SHARD_BYTE;
        }
        // A chunk's tally is held twice while it grows, and while it joins what is carried.
        let tally = 2 * Cut::of(&key).tally_bytes() / MEMORY_A_SHARD_BYTE;
        // A few chunks may keep all of an R1CS's constraints, so chunks alone would not fill the cores.
        // A share asks only for what its memory needs, or it would lose its reserved thread.
        let spread =
            if self.waiting.is_none() { cuttings.len() as u64 / WITNESSES_A_THREAD } else { 0 };
        let spread = spread.min(threads.into());
        // Taken in order, or a chunk could hold the thread that the one before it is waiting for.
        let admitted = chunks.then(move |chunk| {
            let weight = (key.chunks[chunk as usize].shard_bytes + more_slices + tally)
                .div_ceil(SHARD_BYTES_A_THREAD);
            let counted =
                if weight == 1 || group > 1 { spread.div_ceil(THREADS_A_CORE) } else { spread };
            slicer.clone().take(weight.max(counted)).map(move |permit| (chunk, permit))
        });
        let mut latest: Vec<_> = cuttings.iter().map(|_| oneshot::channel().1).collect();
        let started = admitted.map(move |(chunk, permit)| {
            let queue_up = |(cutting, latest): (&Arc<Cutting>, _)| {
                let (turn, next) = oneshot::channel();
                Turn { cutting: cutting.clone(), earlier: std::mem::replace(latest, next), turn }
            };
            let turns: Vec<_> = cuttings.iter().zip(&mut latest).map(queue_up).collect();
            let (inputs, wanted) = (inputs(chunk), Arc::downgrade(&wanted));
            let (threads, room) = (permit.0.num_permits().max(spread as usize), room.clone());
            let work = async move {
                let (shard, more) = inputs.await.map_err(Stop::Other)?;
                let (count, mut turns) = (turns.len().div_ceil(group), turns.into_iter());
                let groups =
                    Vec::from_iter((0..count).map(|_| turns.by_ref().take(group).collect()));
                let chunk = Chunk { shard, room, wanted, threads: (threads / count).max(1) };
                let each = move |turns| work(&chunk, &more, turns);
                blocking(move || on_threads(threads, groups, each).collect::<Result<Vec<_>, _>>())
                    .await
            };
            // The permit lasts until the slice is handed over, which bounds finished slices too.
            joined(tokio::spawn(work.map(|slices| (slices, permit))))
        });
        let chunks = started.buffered(threads as usize).map(|(slices, _permit)| slices);
        chunks.map_ok(|slices| stream::iter(slices).flat_map(stream::iter).map(Ok)).try_flatten()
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

/// The usual soft limit of 1,024 open files would stop at about 500 workers, or 1,000 witnesses.
pub fn raise_file_limit() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Nofile).maximum;
    // If this is refused, the first file or socket too many gives the error.
    let _ = setrlimit(Nofile, Rlimit { current: maximum, maximum });
}

async fn joined<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => panic::resume_unwind(panic),
        // Only a runtime that is shutting down cancels these tasks, and this one goes next.
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_shares_add_only_a_few_threads() {
        let all = Slicer::on(4, Limit::new(6), Room::new(0, None));
        let taken = Vec::from_iter((0..100).filter_map(|_| all.share(0).take(1).now_or_never()));
        assert_eq!(taken.len() as u64, 6 + RESERVES);
    }

    #[test]
    fn one_share_leaves_room_for_any_chunk_and_several_take_turns() {
        let all = Slicer::on(4, Limit::new(6), Room::new(0, None));
        let [eve, bob, carol, alice] = [(); 4].map(|()| all.share(0));
        let take = |share: &Slicer, threads| share.clone().take(threads).boxed();
        let mut eves = Vec::from_iter((0..4).map(|_| take(&eve, 1).now_or_never().unwrap()));
        assert!(take(&alice, 4).now_or_never().is_some());

        // Bob's second has his own thread, which is not for Alice's large chunk either.
        let _others = [&carol, &bob, &bob].map(|share| take(share, 1).now_or_never().unwrap());
        let mut waiting = [take(&bob, 1), take(&bob, 1), take(&alice, 3)];
        assert!(waiting.iter_mut().all(|chunk| chunk.now_or_never().is_none()));
        eves.truncate(1);
        assert!((&mut waiting[2]).now_or_never().is_some());
    }

    #[test]
    fn shares_together_carry_no_more_than_their_slicer_and_each_keeps_a_reserve() {
        let all = Slicer::new(1.try_into().unwrap()).carrying(1 << 30);
        let [mut eve, mut mallory, mut alice] =
            [(); 3].map(|()| Charge { room: all.share(512 << 20).room, bytes: 0 });
        assert!(!eve.set(512 << 20) && !mallory.set(512 << 20));
        assert!(!alice.set(4 << 20) && alice.set(5 << 20));
        drop(eve);
        assert!(!alice.set(512 << 20) && alice.set(513 << 20));
    }
}
