//! The threads and memory with which the leader compiles and runs tenants' calculators, in children.
//!
//! A calculator may use all its fuel, so no tenant waits for another's threads. The operating
//! system shares the cores among them, at a priority below that of the leader's own work.

use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use shardproof_calculator::{Bounds, Caged, Calculator, Error, Input, Interest, Wanted};
use shardproof_circuit::Witness;
use shardproof_coordinator::panics::contain;
use shardproof_digest::Digest;
use shardproof_limits::{Limit, PerTenant, Permit, Reserve, Source};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_slicing::blocking;
use tokio::sync::oneshot;

use super::bad_request;
use super::compiled::{Compiled, Purpose};
use super::rooms::{FIRST_TURN, Lease, Rooms};

/// A tenant has so much beside what all share, so a small batch waits for no large one.
const RESERVED_BYTES: u64 = 512 << 20;
/// Of CPU. circom's code takes about two for each megabyte.
const COMPILING_SECONDS: u64 = 600;

pub struct Calculators {
    pub kept: Compiled,
    threads: usize,
    /// One tenant may take half of them.
    rooms: Rooms,
    share_mib: u32,
    /// The reserves in use add up to one more share.
    reserves: Limit,
    shares: PerTenant<Arc<Share>>,
}

struct Share {
    threads: Limit,
    memory: Limit,
    reserve: Reserve,
    compiling: Arc<tokio::sync::Mutex<()>>,
}

/// Witnesses, which count against their tenant until this is dropped.
pub struct Made {
    pub witnesses: Vec<Witness>,
    _room: Room,
}

/// Memory for work on so many threads.
struct Room {
    threads: usize,
    bytes: u64,
    source: Source<Lease>,
    _own: Permit,
}

impl Calculators {
    pub fn new(threads: NonZero<u16>, memory_mib: u32) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Arc::new(Self {
            threads: cores.min(threads.get().into()),
            rooms: Rooms::new(memory_mib),
            share_mib: memory_mib / 2,
            reserves: Limit::new((u64::from(memory_mib / 2) << 20).div_ceil(RESERVED_BYTES)),
            shares: PerTenant::default(),
            kept: Compiled::default(),
        })
    }

    /// The calculator with this digest. `wasm` is read only if it is not compiled yet.
    pub async fn compiled(
        self: &Arc<Self>,
        tenant: &str,
        digest: Digest,
        wasm: impl Future<Output = Result<Bytes, ApiError>>,
    ) -> Result<Caged, ApiError> {
        self.compiled_for(Purpose::Call, tenant, digest, wasm).await
    }

    /// The same, for a call or for a later term.
    pub async fn compiled_for(
        self: &Arc<Self>,
        purpose: Purpose,
        tenant: &str,
        digest: Digest,
        wasm: impl Future<Output = Result<Bytes, ApiError>>,
    ) -> Result<Caged, ApiError> {
        if let Some(known) = self.kept.find(purpose, tenant, digest) {
            return Ok(known);
        }
        let turn = self.share(tenant).compiling.clone().lock_owned().await;
        if let Some(known) = self.kept.find(purpose, tenant, digest) {
            return Ok(known);
        }
        let (this, tenant, wasm) = (self.clone(), tenant.to_owned(), wasm.await?);
        // The caller may leave and come again, so a task of its own keeps the result.
        let compiling = tokio::spawn(async move {
            let (_turn, calculator) = (turn, this.compile(&tenant, wasm).await?);
            this.kept.keep(purpose, &tenant, digest, calculator.clone());
            Ok(calculator)
        });
        compiling.await.map_err(|error| refusal(Error::Interrupted(error.to_string())))?
    }

    async fn compile(&self, tenant: &str, wasm: Bytes) -> Result<Caged, ApiError> {
        let (appetite, wasm) = blocking(|| (Calculator::compiling_bytes(&wasm), wasm)).await;
        let (appetite, whole) = (appetite.map_err(refusal)?, u64::from(self.share_mib) << 20);
        let compile = move |room: Room, wanted: &Wanted| {
            let bounds = Bounds { bytes: room.bytes, cpu_seconds: COMPILING_SECONDS };
            let compiled = Caged::compile(&wasm, room.threads, wanted, bounds)?;
            Ok(compiled.map(|it| it.with_tape(&wasm, whole / 2)))
        };
        // If the estimate is too low, the second try has all that the tenant may have.
        for (threads, least) in [(self.threads, RESERVED_BYTES.min(whole)), (1, whole)] {
            let bytes = |threads| appetite(threads).max(least);
            let compiled = self.run(&self.share(tenant), threads, bytes, compile.clone()).await?;
            if let Some(calculator) = compiled.map_err(refusal)? {
                return Ok(calculator);
            }
        }
        let message = format!(
            "the calculator does not compile within {COMPILING_SECONDS} s of CPU and {} MiB, half of \
             --calculator-memory-mib: calculate the witnesses on your own machine",
            self.share_mib
        );
        Err(ApiError::new(ErrorCode::TooLarge, message))
    }

    /// How many of so many witnesses a tenant's memory holds at once. It is at least one.
    pub fn most_at_once(&self, calculator: &Caged, count: usize) -> usize {
        let bytes = |count: usize| calculator.calculating_bytes(count, self.threads.min(count));
        (1..=count).rfind(|&it| bytes(it) <= u64::from(self.share_mib) << 20).unwrap_or(1)
    }

    pub async fn calculate(
        &self,
        tenant: &str,
        calculator: Caged,
        inputs: Vec<Input>,
    ) -> Result<Result<Made, Error>, ApiError> {
        let (share, count) = (self.share(tenant), inputs.len());
        let wished = self.threads.min(count);
        let _threads = share.threads.take(wished as u64).await;
        let (own, inputs) = (calculator.clone(), Arc::new(inputs));
        let work = move |room: Room, wanted: &Wanted| {
            let witnesses = own.calculate(&inputs, room.threads, wanted)?;
            Ok(Made { witnesses, _room: room })
        };
        self.run(&share, wished, |threads| calculator.calculating_bytes(count, threads), work).await
    }

    /// Comes before a witness's flaw is reported, so that no tape fails a job. If the WebAssembly gives
    /// another, the call is refused for now, and does without the tape when it is repeated.
    pub async fn confirm(
        &self,
        tenant: &str,
        calculator: &Caged,
        input: &Input,
        witness: Witness,
    ) -> Result<(), ApiError> {
        if !calculator.has_tape() {
            return Ok(());
        }
        let (own, input, share) = (calculator.clone(), input.clone(), self.share(tenant));
        let work =
            move |_room: Room, wanted: &Wanted| match own.confirms(&input, &witness, wanted)? {
                true => Ok(()),
                false => Err(Error::Interrupted("its tape gave a wrong witness".into())),
            };
        let _thread = share.threads.take(1).await;
        self.run(&share, 1, |threads| calculator.calculating_bytes(1, threads), work)
            .await?
            .map_err(refusal)
    }

    /// Does `work` in a [`Self::room`]. It is stopped if the caller leaves, and begun again if it is evicted.
    async fn run<T: Send + 'static>(
        &self,
        share: &Share,
        wished: usize,
        bytes: impl Fn(usize) -> u64,
        work: impl FnOnce(Room, &Wanted) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<Result<T, Error>, ApiError> {
        let mut turn = FIRST_TURN;
        loop {
            let room = self.room(share, wished, &bytes, turn).await?;
            let evicted = OptionFuture::from(match &room.source {
                Source::Pool(lease) => Some(lease.evicted()),
                Source::Reserve(..) => None,
            });
            let (interest, work) = (Interest::default(), work.clone());
            let wanted = interest.wanted();
            let mut done = pin!(spawn_low_priority(move || work(room, &wanted)));
            tokio::select! {
                biased;
                done = &mut done => return Ok(done.flatten()),
                Some(()) = evicted => drop(interest),
            }
            match done.await.flatten() {
                Err(Error::Interrupted(_)) => turn = turn.saturating_mul(2),
                done => return Ok(done),
            }
        }
    }

    /// For as many of the `wished` threads as fit, where `bytes` is what so many of them take.
    async fn room(
        &self,
        share: &Share,
        wished: usize,
        bytes: impl Fn(usize) -> u64,
        turn: Duration,
    ) -> Result<Room, ApiError> {
        let (mib, most) = (|threads| bytes(threads).div_ceil(1 << 20), self.share_mib);
        let threads = (1..=wished).rfind(|&it| mib(it) <= most.into()).ok_or_else(|| {
            let message = format!(
                "the calculator would take {} MiB of the coordinator, and a tenant may have {most}, \
                 half of --calculator-memory-mib: calculate the witnesses on your own machine",
                mib(1)
            );
            ApiError::new(ErrorCode::TooLarge, message)
        })?;
        let _own = share.memory.take(mib(threads)).await;
        let lease = self.rooms.lease(mib(threads) as u32, turn);
        let source = share.reserve.or(lease, (bytes(1) <= RESERVED_BYTES).then_some(1)).await;
        let threads = if matches!(source, Source::Pool(_)) { threads } else { 1 };
        Ok(Room { threads, bytes: bytes(threads), source, _own })
    }

    fn share(&self, tenant: &str) -> Arc<Share> {
        self.shares.of(tenant, || {
            Arc::new(Share {
                threads: Limit::new(self.threads as u64),
                memory: Limit::new(self.share_mib.into()),
                reserve: Reserve::new(1, Some(self.reserves.clone())),
                compiling: Arc::default(),
            })
        })
    }
}

/// Runs `work` on a thread of low priority, which the threads that it starts inherit.
async fn spawn_low_priority<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    let (result, done) = oneshot::channel();
    let started = std::thread::Builder::new().name("calculator".into()).spawn(|| {
        // Elsewhere it would apply to the whole process.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(5);
        drop(result.send(contain(work)));
    });
    let interrupted = |why: &dyn std::fmt::Display| Error::Interrupted(why.to_string());
    started.map_err(|error| interrupted(&error))?;
    done.await.map_err(|error| interrupted(&error))?.map_err(|panic| interrupted(&panic))
}

pub(super) fn refusal(error: Error) -> ApiError {
    match error {
        Error::Unusable(_) | Error::Failed { .. } => bad_request(error),
        Error::Interrupted(_) => {
            ApiError::new(ErrorCode::Unavailable, error.to_string()).retry_after(1000)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hundred_tenants_take_half_as_much_again_as_all_share() {
        let all = Calculators::new(NonZero::<u16>::MIN, 8 << 10);
        let room = async |tenant: u32| {
            let share = all.share(&tenant.to_string());
            let room = all.room(&share, 1, |_| RESERVED_BYTES, FIRST_TURN);
            tokio::time::timeout(FIRST_TURN / 2, room).await
        };
        let rooms = futures::future::join_all((0..100).map(room)).await;
        assert_eq!(rooms.iter().flatten().count(), 16 + 8);
    }

    #[tokio::test(start_paused = true)]
    async fn two_tenants_who_fill_the_memory_do_not_keep_a_third_waiting() {
        let all = Calculators::new(NonZero::<u16>::MIN, 8 << 10);
        let run = async |tenant, ticks| {
            let work = move |_room: Room, wanted: &Wanted| {
                (0..ticks).try_for_each(|_| {
                    std::thread::sleep(Duration::from_millis(10));
                    wanted.is_still().then_some(()).ok_or(Error::Interrupted(String::new()))
                })
            };
            all.run(&all.share(tenant), 1, |_| 4 << 30, work).await
        };
        tokio::select! {
            biased;
            _ = run("eve", 12_000) => panic!("the third waited for the first"),
            _ = run("mallory", 12_000) => panic!("the second ended, or was not begun again"),
            done = run("alice", 0) => assert_eq!(done, Ok(Ok(()))),
        }
    }
}
