//! Hooks for the simulator and the tests.

use std::time::Duration;

use shardproof_protocol::api::Receipt;
use shardproof_scheduler::{Scheduler, Time, Workload};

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
    fn committing(&self, _writes: &[shardproof_writes::Write]) {}

    /// Called before a receipt is signed.
    fn amend(&self, _receipt: &mut Receipt) {}
}
