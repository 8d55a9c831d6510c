//! What the workers of one process share. A deployed process has one worker, and the lab's have many.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use shardproof_kernels::CancelToken;

use super::usage;

/// An MSM waits so long for one step of field work. It shares the cores with the rest of that.
pub(super) const LONGEST_HOLD: Duration = Duration::from_millis(200);

/// Threads that compute one step at a time.
pub(super) struct Lane {
    pub threads: rayon::ThreadPool,
    pub cancel_token: CancelToken,
}

/// Lends lanes to the workers of a process, so that an idle one holds no thread. Clones share it.
#[derive(Clone)]
pub struct Machine {
    workers: u64,
    threads: u32,
    spare: Arc<Mutex<Vec<Lane>>>,
}

impl Lane {
    fn new(threads: u32) -> Result<Self> {
        let cancel_token = CancelToken::default();
        Ok(Self { threads: cancel_token.pool(threads as usize)?, cancel_token })
    }
}

impl Machine {
    /// For so many workers of so many threads each. It starts with all the lanes that one can use.
    pub fn new(workers: usize, threads: u32) -> Result<Self> {
        let spare = Arc::new(Mutex::new(vec![Lane::new(threads)?, Lane::new(threads)?]));
        Ok(Self { workers: workers.max(1) as u64, threads, spare })
    }

    pub(super) fn lend(&self) -> Lane {
        let spare = self.spare().pop();
        spare.unwrap_or_else(|| Lane::new(self.threads).expect("the system allows more threads"))
    }

    pub(super) fn take_back(&self, lane: Lane) {
        self.spare().push(lane);
    }

    /// One worker's equal share of the process's time, so that a fleet's reports add up.
    pub(super) fn cpu_us(&self) -> u64 {
        usage::cpu_us() / self.workers
    }

    /// Likewise.
    pub(super) fn peak_memory_bytes(&self) -> u64 {
        usage::peak_memory_bytes().unwrap_or(0) / self.workers
    }

    fn spare(&self) -> MutexGuard<'_, Vec<Lane>> {
        self.spare.lock().expect("no holder panics")
    }
}
