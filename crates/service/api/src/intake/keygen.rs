//! What key generation may take, and which cut it makes.
//!
//! Each step is priced before it runs. Tenants generate side by side, on threads of their own, so the
//! system shares the cores out. No step may take over half the memory, so one tenant keeps no other waiting.
//! Several can, so a small step may meanwhile try a side lane, which nobody keeps from another for long.
//! And the longest step, which keeps the chunks that it has made, takes turns with those that wait.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, maybe_done};
use shardproof_coordinator::Leader;
use shardproof_kernels::{Brake, unless_stopped};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::{Appetite, Cut, narrowed};
use shardproof_slicing::blocking;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};

use super::{bad_request, store_error};

/// For all tenants together, and for one step of one.
const BUDGET_MIB: u32 = 2 * MOST_MIB;
const MOST_MIB: u32 = (Appetite::MOST_BYTES >> 20) as u32;
/// What the smallest step counts as, so that only so many share the cores.
const LEAST_MIB: u32 = 1024;
/// The largest step in the side lane, and how long it may keep another from there.
const SIDE_MIB: u32 = 2048;
const SIDE_TIME: Duration = Duration::from_secs(10);
/// A step keeps its turn for so many times as long as it took to come to new work.
const USEFUL_SHARE: u32 = 2;

/// Ends when the token that asked for the work is revoked.
pub type Revoked = Shared<BoxFuture<'static, ()>>;

pub struct Budget {
    main: Semaphore,
    side: Semaphore,
    /// How many steps wait for the side lane.
    waiting: watch::Sender<usize>,
    /// How many have no hope but the main one.
    queued: watch::Sender<usize>,
}

impl Default for Budget {
    fn default() -> Self {
        let (main, side) = (Semaphore::new(BUDGET_MIB as usize), Semaphore::new(1));
        Self { main, side, waiting: <_>::default(), queued: <_>::default() }
    }
}

/// Counts a step as waiting until it is dropped.
struct Waiting<'a>(&'a watch::Sender<usize>);

impl<'a> Waiting<'a> {
    fn among(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

/// By this a step says that it has done some work which it will not repeat if it is begun again.
#[derive(Clone, Default)]
pub struct Headway(Arc<watch::Sender<()>>);

impl Headway {
    pub fn made(&self) {
        self.0.send_replace(());
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Budget {
    /// Runs `work` once there is room for its `bytes`. It has ended when this returns. It may be
    /// stopped once, and begun again.
    pub async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        threads: usize,
        revoked: &Revoked,
        work: impl FnOnce() -> T + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_in_turns(bytes, threads, revoked, &Headway::default(), work).await
    }

    /// The same for work that makes `headway`. It is stopped whenever it has made enough and
    /// another waits, and is then begun again behind that one.
    pub async fn run_in_turns<T: Send + 'static>(
        &self,
        bytes: u64,
        threads: usize,
        revoked: &Revoked,
        headway: &Headway,
        work: impl FnOnce() -> T + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let mib = bytes >> 20;
        if mib > MOST_MIB.into() {
            return Err(bad_request(format!(
                "making its keys would take {mib} MiB of memory, and the limit is {MOST_MIB}: prove \
                 a smaller circuit, with several witnesses a batch"
            )));
        }
        let mib = LEAST_MIB.max(mib as u32);
        // It keeps its place in the main queue throughout.
        let mut main = pin!(maybe_done(self.main.acquire_many(mib)));
        let side = async {
            (mib <= SIDE_MIB).then_some(())?;
            tokio::select! {
                biased;
                () = &mut main => None,
                place = self.side_lane() => Some(place),
            }
        };
        if let mut place @ Some(_) = unless(revoked, side).await? {
            let ousted = async {
                tokio::select! { biased; () = &mut main => drop(place.take()), () = is_wanted(SIDE_TIME, &self.waiting) => return }
                pending().await
            };
            let stop = async { _ = unless(revoked, ousted).await };
            if let Some(done) = until(stop, threads, work.clone()).await? {
                return Ok(done);
            }
        }
        loop {
            let queued = async {
                if (&mut main).now_or_never().is_none() {
                    let _queued = Waiting::among(&self.queued);
                    (&mut main).await
                }
            };
            unless(revoked, queued).await?;
            let (began, mut made) = (Instant::now(), headway.0.subscribe());
            let turn = async {
                let _ = made.changed().await;
                is_wanted(SIDE_TIME.max(USEFUL_SHARE * began.elapsed()), &self.queued).await
            };
            let stop = async { _ = unless(revoked, turn).await };
            if let Some(done) = until(stop, threads, work.clone()).await? {
                return Ok(done);
            }
            main.set(maybe_done(self.main.acquire_many(mib)));
        }
    }

    async fn side_lane(&self) -> SemaphorePermit<'_> {
        let _waiting = Waiting::among(&self.waiting);
        self.side.acquire().await.expect("it is never closed")
    }
}

/// Returns once a step has had its `time`, and another is `waiting`.
async fn is_wanted(time: Duration, waiting: &watch::Sender<usize>) {
    sleep(time).await;
    let _ = waiting.subscribe().wait_for(|&count| count > 0).await;
}

/// `None` if `work` was stopped. It has ended when this returns.
async fn until<T: Send + 'static>(
    stop: impl Future<Output = ()>,
    threads: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<Option<T>, ApiError> {
    let brake = Brake::default();
    let pool = brake.pool(threads).map_err(store_error)?;
    // Running jobs come first. On other systems this would apply to the whole process.
    #[cfg(target_os = "linux")]
    pool.spawn_broadcast(|_| _ = rustix::process::nice(5));
    let mut done = pin!(blocking(move || unless_stopped(|| pool.install(work))));
    tokio::select! {
        biased;
        () = stop => brake.pull(),
        done = &mut done => return Ok(done),
    }
    Ok(done.await)
}

/// Waits for `wait`, unless the token goes first.
pub async fn unless<T>(revoked: &Revoked, wait: impl Future<Output = T>) -> Result<T, ApiError> {
    tokio::select! {
        biased;
        () = revoked.clone() => Err(stopped()),
        done = wait => Ok(done),
    }
}

fn stopped() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the token that sent it was revoked")
}

/// The logarithm of the size that was wished, or else of what suits the fleet for a batch that fills
/// the slots. Chunks that would be too dear with so many `witnesses` are cut smaller.
/// `cut` may have chunks of any size.
pub async fn choose_cut(
    leader: &Leader,
    cut: Cut<'_>,
    witnesses: usize,
    wish: Option<u64>,
) -> Result<u8, ApiError> {
    let Cut { relation, gates, log_slots, .. } = cut;
    let unfit =
        |excess| bad_request(format!("no chunk size fits this circuit: at best it takes {excess}"));
    let sizes = Cut::sizes(relation, gates, log_slots).map_err(unfit)?;
    let check = |log_chunk| {
        let widest = Cut { log_chunk, ..cut }.batch(witnesses.next_multiple_of(1 << log_slots));
        Cut { log_chunk, ..cut }.check().and(widest.map_or(Ok(()), |price| price.check()))
    };
    let mut fitting = sizes.clone().filter(|&size| check(size).is_ok());
    let least = fitting.next().unwrap_or(*sizes.end());
    let most = fitting.next_back().unwrap_or(least);
    check(least).map_err(unfit)?;
    let Some(size) = wish else {
        let all_lanes =
            narrowed(leader.chunk_size_for(gates << log_slots).await?, relation.alone());
        return Ok(all_lanes.saturating_sub(cut.log_lanes()).clamp(least, most));
    };
    let log_chunk = most.min(size.ilog2() as u8);
    check(log_chunk).and(Ok(log_chunk)).map_err(|excess| {
        bad_request(format!("that makes {excess}: use a chunk size of 2^{least} or more"))
    })
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn no_number_of_endless_steps_keeps_a_brief_one_out() {
        let (budget, (revoke, revoked)) = (Budget::default(), oneshot::channel::<()>());
        let revoked = revoked.map(drop).boxed().shared();
        let endless = [MOST_MIB, MOST_MIB, LEAST_MIB].map(|mib| {
            budget.run(u64::from(mib) << 20, 1, &revoked, || {
                loop {
                    shardproof_kernels::checkpoint();
                    std::thread::sleep(Duration::from_millis(1));
                }
            })
        });
        let brief = async {
            let brief = budget.run(0, 1, &revoked, || 7);
            let done = tokio::time::timeout(Duration::from_secs(60), brief).await;
            drop(revoke);
            done
        };
        let (ended, done): (Vec<Result<(), _>>, _) =
            futures::future::join(futures::future::join_all(endless), brief).await;
        assert_eq!((ended, done), (vec![Err(stopped()); 3], Ok(Ok(7))));
    }

    #[tokio::test]
    async fn two_of_the_largest_that_make_headway_give_a_third_its_turn_and_then_go_on() {
        let (budget, never) = (Budget::default(), pending().boxed().shared());
        let (most, (finish, finished)) = (u64::from(MOST_MIB) << 20, watch::channel(false));
        let long = [(); 2].map(async |()| {
            let (headway, finished) = (Headway::default(), finished.clone());
            let own = headway.clone();
            let work = move || {
                while !*finished.borrow() {
                    own.made();
                    shardproof_kernels::checkpoint();
                    std::thread::sleep(Duration::from_millis(1));
                }
            };
            budget.run_in_turns(most, 1, &never, &headway, work).await
        });
        let third = async {
            let third = budget.run(most, 1, &never, || 7);
            let done = tokio::time::timeout(Duration::from_secs(90), third).await;
            finish.send_replace(true);
            done
        };
        let ended = futures::future::join(futures::future::join_all(long), third).await;
        assert_eq!(ended, (vec![Ok(()); 2], Ok(Ok(7))));
    }

    /// Those stand for steps that read a file, and so make no headway.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue")]
    async fn a_large_step_does_not_wait_for_two_of_the_largest() {
        let (budget, never) = (Budget::default(), pending().boxed().shared());
        let _theirs = budget.main.acquire_many(2 * MOST_MIB).await.unwrap();
        let large = budget.run(u64::from(MOST_MIB) << 20, 1, &never, || ());
        let done = tokio::time::timeout(Duration::from_secs(3600), large).await;
        assert!(done.is_ok(), "known issue: it waits until one of them ends");
    }

    #[tokio::test]
    async fn the_largest_step_holds_up_no_other_and_stops_with_its_token() {
        let (budget, never) = (Budget::default(), pending().boxed().shared());
        let ((revoke, revoked), (begin, mut begun)) =
            (oneshot::channel::<()>(), watch::channel(()));
        let (revoked, most) = (revoked.map(drop).boxed().shared(), u64::from(MOST_MIB) << 20);
        let endless = budget.run(most, 1, &revoked, move || {
            begin.send(()).unwrap();
            loop {
                shardproof_kernels::checkpoint();
                std::thread::yield_now();
            }
        });
        let others = async {
            begun.changed().await.unwrap();
            assert_eq!(budget.run(most, 1, &never, || 7).await, Ok(7));
            assert!(budget.run(2 * most, 1, &never, || ()).await.is_err());
            drop(revoke);
        };
        let (ended, ()): (Result<(), _>, _) = tokio::join!(endless, others);
        assert_eq!(ended, Err(stopped()));
        assert_eq!(budget.main.available_permits(), BUDGET_MIB as usize);
    }
}
