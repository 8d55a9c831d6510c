//! What key generation may take, and which cut it makes.
//!
//! Each step is priced before it runs. Tenants generate side by side, on threads of their own, so the
//! system shares the cores out. No step may take over half the memory, so one tenant keeps no other waiting.
//! Several can, so a step may meanwhile try a side lane, where it gives way to any that may be shorter.
//! Each time that costs it its work, its next turn there is twice as long. Small steps first try a lane of their own.
//! And the longest step, which keeps the chunks that it has made, takes turns with those that wait.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::{BoxFuture, Shared, maybe_done, try_join};
use shardproof_coordinator::Leader;
use shardproof_kernels::{CancelToken, unless_stopped};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_prover::{Appetite, Cut, narrowed};
use shardproof_slicing::blocking;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::{bad_request, store_error};

/// For all tenants together, if that is within a third of the machine, and for one step of one.
const BUDGET_MIB: u32 = 2 * MOST_MIB;
const MOST_MIB: u32 = (Appetite::MOST_BYTES >> 20) as u32;
/// What the smallest step counts as, so that only so many share the cores.
const LEAST_MIB: u32 = 1024;
/// No step is stopped for another before it has run for so long.
const LEAST_TURN: Duration = Duration::from_secs(10);
/// A step keeps its turn for so many times as long as it took to come to new work.
const USEFUL_SHARE: u32 = 2;

/// Ends when the token that asked for the work is revoked.
pub type Revoked = Shared<BoxFuture<'static, ()>>;

pub struct Budget {
    main: Semaphore,
    main_mib: u32,
    /// The most for one step. If that is more than `main_mib`, it runs alone.
    most_mib: u32,
    /// For one step of up to half of `main_mib`.
    side: Semaphore,
    /// For the first turn of one step of the least size.
    brief: Semaphore,
    /// For each step that waits, how long it lets another have the side lane.
    waiting: watch::Sender<Vec<Duration>>,
    least_turn: Duration,
}

/// Lists a step as waiting until it is dropped.
struct Waiting<'a>(&'a Budget, Duration);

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
        self.0.waiting.send_modify(|all| {
            all.swap_remove(all.iter().position(|it| *it == self.1).expect("it was listed"));
        });
    }
}

impl Budget {
    pub fn new(machine_bytes: u64) -> Self {
        let within = |bytes: u64, most: u32| (bytes >> 20).min(most.into()) as u32;
        let main_mib = within(machine_bytes / 3, BUDGET_MIB);
        Self {
            main: Semaphore::new(main_mib as usize),
            main_mib,
            most_mib: within(machine_bytes, MOST_MIB),
            side: Semaphore::new(1),
            brief: Semaphore::new(1),
            waiting: <_>::default(),
            least_turn: LEAST_TURN,
        }
    }

    /// Runs `work` once there is room for its `bytes`. It has ended when this returns. In the side
    /// lane it may be stopped, and begun again.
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
        let (mib, most) = (bytes >> 20, self.most_mib);
        if mib > most.into() {
            return Err(bad_request(format!(
                "making its keys would take {mib} MiB of memory, and the limit is {most}: prove \
                 a smaller circuit, with several witnesses a batch"
            )));
        }
        let fits_aside = mib as u32 <= self.main_mib / 2;
        let mut may_be_brief = fits_aside && mib as u32 <= LEAST_MIB;
        let mib = LEAST_MIB.max(mib as u32).min(self.main_mib);
        // It keeps its place in the main queue throughout.
        let mut main = pin!(maybe_done(self.main.acquire_many(mib)));
        let (mut patience, mut sure_turn) = (self.least_turn, self.least_turn);
        loop {
            let lane = async {
                tokio::select! {
                    biased;
                    () = &mut main => None,
                    place = self.brief.acquire(), if may_be_brief => place.ok(),
                    place = self.side_lane(fits_aside.then_some(patience)), if !may_be_brief => Some(place),
                }
            };
            let mut side = unless(revoked, lane).await?;
            let (began, mut made) = (Instant::now(), headway.0.subscribe());
            let kept = made.clone();
            let must_leave = async {
                sleep(sure_turn).await;
                if !may_be_brief {
                    self.outlasts_a_patience(began).await;
                }
            };
            let in_main = async {
                tokio::select! {
                    biased;
                    () = &mut main => Ok(side.take().map(drop)),
                    () = must_leave => Err(()),
                }
            };
            let has_had_its_turn = async {
                let _ = made.changed().await;
                sleep(self.least_turn.max(USEFUL_SHARE * began.elapsed())).await;
                Ok(())
            };
            let turn = async {
                if try_join(in_main, has_had_its_turn).await.is_ok() {
                    let _ = self.waiting.subscribe().wait_for(|all| !all.is_empty()).await;
                }
            };
            let stop = async { _ = unless(revoked, turn).await };
            if let Some(done) = until(stop, threads, work.clone()).await? {
                return Ok(done);
            }
            // So its wait grows with its own length, and not with that of any other step.
            patience = patience.max(2 * began.elapsed());
            sure_turn = if kept.borrow().has_changed() { self.least_turn } else { 2 * sure_turn };
            may_be_brief = false;
            if main.as_mut().take_output().is_some() {
                main.set(maybe_done(self.main.acquire_many(mib)));
            }
        }
    }

    /// A step with no `patience` is too large for that lane. It only asks for its turn in the other.
    async fn side_lane(&self, patience: Option<Duration>) -> SemaphorePermit<'_> {
        let (fits, patience) =
            (patience.is_some(), patience.unwrap_or(Duration::from_secs(1 << 30)));
        if fits && let Ok(place) = self.side.try_acquire() {
            return place;
        }
        self.waiting.send_modify(|all| all.push(patience));
        let _waiting = Waiting(self, patience);
        if !fits {
            return std::future::pending().await;
        }
        self.side.acquire().await.expect("it is never closed")
    }

    /// Returns once a step that `began` then has run for longer than some waiting one allows.
    async fn outlasts_a_patience(&self, began: Instant) {
        let mut waiting = self.waiting.subscribe();
        loop {
            let least = waiting.borrow_and_update().iter().min().copied();
            tokio::select! {
                () = sleep_until(began + least.unwrap_or_default()), if least.is_some() => return,
                _ = waiting.changed() => {}
            }
        }
    }
}

/// `None` if `work` was stopped. It has ended when this returns.
async fn until<T: Send + 'static>(
    stop: impl Future<Output = ()>,
    threads: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<Option<T>, ApiError> {
    let brake = CancelToken::default();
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
    use std::future::pending;

    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn no_number_of_endless_steps_keeps_a_brief_one_out() {
        let (budget, (revoke, revoked)) = (Budget::new(u64::MAX), oneshot::channel::<()>());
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
        let (budget, never) = (Budget::new(u64::MAX), pending().boxed().shared());
        let _no_side_lane = budget.side.acquire().await.unwrap();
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

    #[tokio::test]
    async fn a_small_machine_takes_one_large_step_at_a_time_and_small_ones_beside_it() {
        let (budget, never) = (Budget::new(4 << 30), pending().boxed().shared());
        assert!(budget.run(5 << 30, 1, &never, || ()).await.is_err());
        let theirs = budget.main.acquire().await.unwrap();
        let mut large = pin!(budget.run(3 << 30, 1, &never, || ()));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut large).await.is_err());
        assert_eq!(budget.run(1 << 20, 1, &never, || 7).await, Ok(7));
        drop(theirs);
        assert_eq!(large.await, Ok(()));
    }

    /// Those stand for steps that read a file, and so make no headway.
    #[tokio::test(start_paused = true)]
    async fn a_large_step_does_not_wait_for_two_of_the_largest() {
        let (budget, never) = (Budget::new(u64::MAX), pending().boxed().shared());
        let _theirs = budget.main.acquire_many(2 * MOST_MIB).await.unwrap();
        let large = budget.run(u64::from(MOST_MIB) << 20, 1, &never, || ());
        let done = tokio::time::timeout(Duration::from_secs(3600), large).await;
        assert!(done.is_ok(), "it waits until one of them ends");
    }

    #[tokio::test]
    async fn nor_does_one_that_takes_many_turns_wait_for_an_endless_one_in_the_side_lane() {
        let budget = Budget { least_turn: Duration::from_millis(10), ..Budget::new(u64::MAX) };
        let _theirs = budget.main.acquire_many(2 * MOST_MIB).await.unwrap();
        let (revoke, revoked) = oneshot::channel::<()>();
        let revoked = revoked.map(drop).boxed().shared();
        let step = |ticks: u64| {
            budget.run(u64::from(MOST_MIB) << 20, 1, &revoked, move || {
                for _ in 0..ticks {
                    shardproof_kernels::checkpoint();
                    std::thread::sleep(Duration::from_millis(1));
                }
            })
        };
        let long = tokio::time::timeout(Duration::from_secs(120), step(100));
        let ended = tokio::join!(step(u64::MAX), long.inspect(|_| drop(revoke)));
        assert_eq!(ended, (Err(stopped()), Ok(Ok(()))));
    }

    #[tokio::test]
    async fn a_stream_of_short_steps_of_any_size_does_not_keep_a_long_one_from_ending() {
        for mib in [LEAST_MIB, MOST_MIB] {
            let budget = Budget { least_turn: Duration::from_millis(10), ..Budget::new(u64::MAX) };
            let _theirs = budget.main.acquire_many(2 * MOST_MIB).await.unwrap();
            let never = pending().boxed().shared();
            let long = budget.run(u64::from(MOST_MIB) << 20, 1, &never, || {
                for _ in 0..100 {
                    shardproof_kernels::checkpoint();
                    std::thread::sleep(Duration::from_millis(5));
                }
            });
            let stream = async {
                loop {
                    budget.run(u64::from(mib) << 20, 1, &never, || ()).await.unwrap();
                }
            };
            tokio::select! {
                ended = tokio::time::timeout(Duration::from_secs(60), long) => {
                    assert_eq!(ended, Ok(Ok(())));
                }
                () = stream => {}
            }
        }
    }

    #[tokio::test]
    async fn a_small_step_does_not_wait_for_that_ones_turn_to_end() {
        let (budget, never) = (Budget::new(u64::MAX), pending().boxed().shared());
        let _theirs = (budget.main.acquire_many(2 * MOST_MIB).await, budget.side.acquire().await);
        let small = tokio::time::timeout(Duration::from_secs(60), budget.run(0, 1, &never, || 7));
        assert_eq!(small.await, Ok(Ok(7)));
    }

    #[tokio::test]
    async fn the_largest_step_holds_up_no_other_and_stops_with_its_token() {
        let (budget, never) = (Budget::new(u64::MAX), pending().boxed().shared());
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
