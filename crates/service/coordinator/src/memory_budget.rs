//! Bounds the memory of the chunks that are being examined, however large and however many.

use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};

/// A chunk that needs more than this is examined alone.
const BUDGET_KIB: u64 = 640 << 10;

#[derive(Clone)]
pub struct MemoryBudget {
    budget: Arc<Semaphore>,
    /// Small chunks are charged this much, so that no more run at once than keep the cores busy.
    least_kib: u64,
}

impl MemoryBudget {
    pub fn new() -> Self {
        let least_kib = BUDGET_KIB / (2 * rayon::current_num_threads() as u64).min(24);
        Self { budget: Arc::new(Semaphore::new(BUDGET_KIB as usize)), least_kib }
    }

    /// Waits for room, first come first served. Hold one at a time.
    pub async fn take(&self, bytes: u64) -> SemaphorePermit<'_> {
        let kib = (bytes >> 10).clamp(self.least_kib, BUDGET_KIB) as u32;
        self.budget.acquire_many(kib).await.expect("it is never closed")
    }
}
