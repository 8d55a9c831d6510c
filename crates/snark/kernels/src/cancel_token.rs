//! Stopping a computation that nobody wants any more, or holding it while a more urgent one runs.
//!
//! A [`CancelToken`] has threads of its own. Long loops call [`checkpoint`], as every [`Pass`](crate::Pass)
//! does, and on those threads that unwinds once the brake is pulled. So no function in between needs
//! an error for it, and no result can depend on it: there is the whole result, or none.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

thread_local! {
    static BRAKE: OnceCell<CancelToken> = const { OnceCell::new() };
}

/// Stops what runs on its threads. Clones share it.
#[derive(Clone, Default)]
pub struct CancelToken(Arc<State>);

#[derive(Default)]
struct State {
    is_pulled: AtomicBool,
    /// So that a checkpoint seldom takes the lock.
    may_be_held: AtomicBool,
    held_until: Mutex<Option<Instant>>,
    resumed: Condvar,
}

struct Stopped;

impl CancelToken {
    /// So many threads that obey it. What runs on them must be inside [`unless_stopped`].
    pub fn pool(&self, threads: usize) -> Result<ThreadPool, ThreadPoolBuildError> {
        let cancel_token = self.clone();
        let fit = move |_| drop(BRAKE.with(|own| own.set(cancel_token.clone())));
        ThreadPoolBuilder::new().num_threads(threads).start_handler(fit).build()
    }

    /// Until it is released, each thread stops at its next checkpoint.
    pub fn pull(&self) {
        self.0.is_pulled.store(true, Relaxed);
        self.resume();
    }

    /// For the next computation.
    pub fn release(&self) {
        self.0.is_pulled.store(false, Relaxed);
        self.resume();
    }

    /// Each thread waits at its next checkpoint until it is resumed. It may have a lock that the other
    /// computation needs, so that lasts for the `longest` time at most.
    pub fn hold(&self, longest: Duration) {
        let mut until = self.0.held_until.lock().expect("no holder panics");
        *until = Some(Instant::now() + longest);
        self.0.may_be_held.store(true, Relaxed);
    }

    /// Ends a hold.
    pub fn resume(&self) {
        *self.0.held_until.lock().expect("no holder panics") = None;
        self.0.resumed.notify_all();
    }

    fn is_pulled_after_hold(&self) -> bool {
        if self.0.may_be_held.load(Relaxed) {
            let mut until = self.0.held_until.lock().expect("no holder panics");
            while let Some(left) = until.and_then(|it| it.checked_duration_since(Instant::now())) {
                until = self.0.resumed.wait_timeout(until, left).expect("no holder panics").0;
            }
            self.0.may_be_held.store(false, Relaxed);
        }
        self.0.is_pulled.load(Relaxed)
    }
}

/// Unwinds to [`unless_stopped`] if this thread has a brake, and that is pulled. Waits while it is held.
#[inline]
pub fn checkpoint() {
    if BRAKE.with(|own| own.get().is_some_and(CancelToken::is_pulled_after_hold)) {
        resume_unwind(Box::new(Stopped));
    }
}

/// `None` if `work` was stopped. Whatever it was changing is then half done, and must be dropped.
pub fn unless_stopped<T>(work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => Some(result),
        Err(cause) if cause.is::<Stopped>() => None,
        Err(panic) => resume_unwind(panic),
    }
}
