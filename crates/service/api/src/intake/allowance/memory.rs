//! Room for what calls hold in memory, for each tenant and for all of them together.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;

/// What the smallest transfer counts as, so that there are at most 2,048 at once.
const LEAST_BYTES: u64 = 64 << 10;
/// Each tenant has so much beside the pool, so that no small call waits for other tenants.
const RESERVED_BYTES: u32 = 4 << 20;

/// All tenants' room of one kind. Each kind has its own, since a call may hold one and wait for another.
pub struct Pool {
    all: Arc<Semaphore>,
    each: u64,
}

impl Pool {
    /// Of so many `bytes`. But a tenant and its spans always leave room for another.
    pub fn new(each: u64, bytes: u64) -> Self {
        Self { all: Semaphore::new(bytes.max(3 * each) as usize).into(), each }
    }

    /// For one more tenant.
    pub fn share(&self) -> Memory {
        let [own, reserved] =
            [self.each as usize, RESERVED_BYTES as usize].map(|it| Semaphore::new(it).into());
        Memory { most: self.each, own, reserved, pool: self.all.clone() }
    }
}

/// One tenant's room. Whoever holds some must not wait for more of the same.
#[derive(Clone)]
pub struct Memory {
    most: u64,
    own: Arc<Semaphore>,
    reserved: Arc<Semaphore>,
    pool: Arc<Semaphore>,
}

/// Some of that, until it is dropped.
pub type Held = [OwnedSemaphorePermit; 2];

/// For work that is no tenant's.
impl Default for Memory {
    fn default() -> Self {
        Pool::new(super::MEMORY_BYTES, 0).share()
    }
}

impl Memory {
    pub async fn take(&self, bytes: u64) -> Held {
        [self.own_room(bytes).await, self.shared_room(bytes).await]
    }

    /// For a `body` of at most so many `bytes`, which takes `growth` times its length. It counts in
    /// the pool only once it is whole, or callers who trickle would keep all others waiting.
    pub async fn receive<E>(
        &self,
        bytes: u64,
        growth: u64,
        body: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<(Bytes, Held), E> {
        let own = self.own_room(bytes * growth).await;
        let body = body.await?;
        let shared = self.shared_room(body.len() as u64 * growth).await;
        Ok((body, [own, shared]))
    }

    fn charge(&self, bytes: u64) -> u32 {
        bytes.clamp(LEAST_BYTES, self.most) as u32
    }

    async fn own_room(&self, bytes: u64) -> OwnedSemaphorePermit {
        self.own.clone().acquire_many_owned(self.charge(bytes)).await.expect("it is never closed")
    }

    async fn shared_room(&self, bytes: u64) -> OwnedSemaphorePermit {
        let bytes = self.charge(bytes);
        let from = |room: &Arc<Semaphore>| room.clone().acquire_many_owned(bytes);
        let shared = tokio::select! {
            biased;
            pooled = from(&self.pool) => pooled,
            reserved = from(&self.reserved), if bytes <= RESERVED_BYTES => reserved,
        };
        shared.expect("it is never closed")
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, bytes: u64) -> Option<Held> {
        unconstrained(self.take(bytes)).now_or_never()
    }
}

#[test]
fn a_thousand_tenants_fill_only_the_pool_and_keep_no_small_call_waiting() {
    let pool = Pool::new(128 << 20, 1 << 30);
    let mut held = Vec::from_iter((0..1000).filter_map(|_| pool.share().try_take(128 << 20)));
    let alice = pool.share();
    assert_eq!(held.len(), 8);
    assert!(alice.try_take(4 << 20).is_some() && alice.try_take(5 << 20).is_none());
    held.pop();
    assert!(alice.try_take(1 << 30).is_some());
}

#[test]
fn bodies_that_never_end_keep_no_other_tenant_waiting() {
    let pool = Pool::new(128 << 20, 0);
    let tenants = Vec::from_iter((0..16).map(|_| pool.share()));
    let never = std::future::pending::<Result<Bytes, ()>>;
    let mut calls =
        Vec::from_iter(tenants.iter().map(|it| it.receive(16 << 20, 8, never()).boxed()));
    assert!(calls.iter_mut().all(|it| it.now_or_never().is_none()));
    assert!(tenants[0].try_take(0).is_none() && pool.share().try_take(128 << 20).is_some());
}
