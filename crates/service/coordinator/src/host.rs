//! What a coordinator takes from its machine, beside its stores and tokio's timers.
//!
//! The simulator supplies its own, and replays a seed exactly. That holds only while a term has no
//! other source of chance: every `select!` in it is `biased`, and no hash map's order is used.

use std::time::{Duration, SystemTime};

use shardproof_protocol::api::Receipt;
use shardproof_scheduler::{Scheduler, Time, Workload};

/// A computation that must not hold up the runtime.
pub type Work = Box<dyn FnOnce() + Send>;

/// The clock, the randomness and the threads. The simulator has its own.
pub trait Host: Send + Sync {
    /// The time since 1970. It may jump.
    fn wall_clock(&self) -> Duration;

    /// Bytes that no worker can guess.
    fn seed(&self) -> [u8; 32];

    /// Starts `work` where it holds up no async task. `cost` is a guess at its time on one core.
    fn spawn_blocking(&self, cost: Duration, work: Work);

    /// Waiting commits are made as one, up to this many writes. A crash can fall only between groups.
    fn group_writes(&self) -> usize {
        shardproof_store::MAX_WRITES
    }
}

/// How the lab looks into the core.
pub trait Instruments: std::fmt::Debug + Send + Sync {
    /// Lets a small circuit stand for a large one.
    fn rescale(&self, _workload: &mut Workload) {}

    /// Called after each step of the core.
    fn observe(&self, _now: Time, _scheduler: &Scheduler) {}

    /// How long the core is kept from its next step, after one that took so many calls. In virtual
    /// time it would otherwise work for free.
    fn cost_of_step(&self, _calls: usize) -> Option<Duration> {
        None
    }

    /// Called with each commit that the core asks for, before any is merged with another.
    fn committing(&self, _writes: &[shardproof_store::Write]) {}

    /// Called before a receipt is signed.
    fn amend(&self, _receipt: &mut Receipt) {}
}

/// The real [`Host`].
pub struct OperatingSystem;

impl Host for OperatingSystem {
    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn seed(&self) -> [u8; 32] {
        rand::random()
    }

    fn spawn_blocking(&self, _: Duration, work: Work) {
        tokio::task::spawn_blocking(work);
    }
}

/// The usual soft limit of 1,024 open files would stop at about 500 workers.
pub fn raise_file_limit() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Nofile).maximum;
    if let Err(error) = setrlimit(Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
