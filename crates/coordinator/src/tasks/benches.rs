//! Bounds the memory of the chunks that are being examined, however large and however many.

use std::sync::Arc;

use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};

use crate::assignment::{Assignment, Sources};

/// A chunk that needs more than this is examined alone.
const BUDGET_KIB: u64 = 640 << 10;

/// What is done with a chunk.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// Deriving its wires and binding them.
    Check,
    /// Answering its requests, and writing evidence.
    Replay,
}

#[derive(Clone)]
pub struct Benches {
    budget: Arc<Semaphore>,
    /// Small chunks are charged this much, so that no more run at once than keep the cores busy.
    least_kib: u64,
}

impl Benches {
    pub fn new() -> Self {
        let least_kib = BUDGET_KIB / (2 * rayon::current_num_threads() as u64).min(24);
        Self { budget: Arc::new(Semaphore::new(BUDGET_KIB as usize)), least_kib }
    }

    /// Waits for room, first come first served. Hold one at a time.
    pub async fn take(
        &self,
        assignment: &Assignment,
        chunk: u32,
        purpose: Purpose,
    ) -> Result<SemaphorePermit<'_>, AcquireError> {
        let Sources { shard, basis, slice } = assignment.sources(chunk);
        let (inputs, rows) = (shard.bytes + slice.bytes, 1 << assignment.key.log_chunk);
        // An input is held as bytes, decoded, and in a replay once more as evidence. The rest is
        // columns of 32 bytes a row, and the working space of an MSM.
        let bytes = match purpose {
            Purpose::Check => 2 * inputs + 192 * rows,
            Purpose::Replay => 3 * (inputs + basis.bytes) + 512 * rows,
        };
        self.budget.acquire_many((bytes >> 10).clamp(self.least_kib, BUDGET_KIB) as u32).await
    }
}
