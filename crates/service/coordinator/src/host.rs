//! What a coordinator takes from its machine, beside its stores and tokio's timers.
//!
//! The simulator supplies its own, and replays a seed exactly. That holds only while a term has no
//! other source of chance: every `select!` in it is `biased`, and no hash map's order is used.

use std::time::{Duration, SystemTime};

pub use shardproof_state::instruments::Instruments;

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

    /// Whether it runs in real time, so that a lack of CPU can be measured.
    fn is_real(&self) -> bool {
        true
    }

    /// Waiting commits are made as one, up to this many writes. A crash can fall only between groups.
    fn group_writes(&self) -> usize {
        shardproof_store::MAX_WRITES
    }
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
