//! Stopping a computation that nobody wants any more.
//!
//! A [`Brake`] has threads of its own. Long loops call [`checkpoint`], as every [`Pass`](crate::Pass)
//! does, and on those threads that unwinds once the brake is pulled. So no function in between needs
//! an error for it, and no result can depend on it: there is the whole result, or none.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

thread_local! {
    static BRAKE: OnceCell<Brake> = const { OnceCell::new() };
}

/// Stops what runs on its threads. Clones share it.
#[derive(Clone, Default)]
pub struct Brake(Arc<AtomicBool>);

struct Stopped;

impl Brake {
    /// So many threads that obey it. What runs on them must be inside [`unless_stopped`].
    pub fn pool(&self, threads: usize) -> Result<ThreadPool, ThreadPoolBuildError> {
        let brake = self.clone();
        let fit = move |_| drop(BRAKE.with(|own| own.set(brake.clone())));
        ThreadPoolBuilder::new().num_threads(threads).start_handler(fit).build()
    }

    /// Until it is released, each thread stops at its next checkpoint.
    pub fn pull(&self) {
        self.0.store(true, Relaxed);
    }

    /// For the next computation.
    pub fn release(&self) {
        self.0.store(false, Relaxed);
    }
}

/// Unwinds to [`unless_stopped`] if this thread has a brake, and that is pulled.
#[inline]
pub fn checkpoint() {
    if BRAKE.with(|own| own.get().is_some_and(|brake| brake.0.load(Relaxed))) {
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
