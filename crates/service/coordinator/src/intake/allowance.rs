//! How much of the coordinator one tenant's transfers may take. Calls beyond that wait.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use shardproof_protocol::api::ApiError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::order::Line;

const MEMORY_BYTES: u64 = 128 << 20;
/// What the smallest transfer counts as, so that there are at most 2,048 at once.
const LEAST_BYTES: u64 = 64 << 10;
/// Each is verified again, which takes a core for some milliseconds.
const PROOFS_AT_ONCE: usize = 4;

#[derive(Clone)]
pub struct Allowance {
    memory: Arc<Semaphore>,
    proofs: Arc<Semaphore>,
    pub(super) line: Arc<Line>,
}

impl Default for Allowance {
    fn default() -> Self {
        let [memory, proofs] =
            [MEMORY_BYTES as usize, PROOFS_AT_ONCE].map(|n| Arc::new(Semaphore::new(n)));
        Self { memory, proofs, line: Arc::default() }
    }
}

impl Allowance {
    pub async fn memory(&self, bytes: u64) -> OwnedSemaphorePermit {
        let bytes = bytes.clamp(LEAST_BYTES, MEMORY_BYTES) as u32;
        self.memory.clone().acquire_many_owned(bytes).await.expect("it is never closed")
    }

    pub async fn read_proof<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.proofs.acquire().await;
        read.await
    }

    /// Makes an answer of at most `bytes`, which counts until its last byte has been sent.
    pub async fn answer(
        &self,
        bytes: u64,
        make: impl Future<Output = Result<Bytes, ApiError>>,
    ) -> Result<Bytes, ApiError> {
        struct Counted {
            blob: Bytes,
            _memory: OwnedSemaphorePermit,
        }
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.blob
            }
        }
        let _memory = self.memory(bytes).await;
        Ok(Bytes::from_owner(Counted { blob: make.await?, _memory }))
    }
}

#[derive(Default)]
pub struct Allowances(Mutex<HashMap<String, Allowance>>);

impl Allowances {
    pub fn of(&self, tenant: &str) -> Allowance {
        self.0.lock().expect("no holder panics").entry(tenant.into()).or_default().clone()
    }
}
