//! Gives free memory back, so that a process that runs for months does not stay at its highest peak.

use std::{thread, time::Duration};

/// Pages that are given back must be cleared again before their next use, so it is done seldom.
const PERIOD: Duration = Duration::from_secs(15);

/// Goes on for the life of the process.
pub fn start() {
    thread::spawn(|| {
        loop {
            thread::sleep(PERIOD);
            shardproof_kernels::trim_heaps();
            crate::allocator::purge();
        }
    });
}
