//! Room for what calls hold in memory, for each tenant and for all of them together.

use bytes::Bytes;
use futures::FutureExt;
use shardproof_limits::{Limit, Permit, Reserve, Source};
use shardproof_protocol::api::{ApiError, ErrorCode};
use tokio::task::unconstrained;

use crate::intake::Incoming;

/// What the smallest transfer counts as, so that there are at most 2,048 at once.
const LEAST_BYTES: u32 = 64 << 10;
/// Each tenant has so much beside the pool, so that no small call waits for other tenants.
const RESERVED_BYTES: u64 = 4 << 20;

/// All tenants' room of one kind. Each kind has its own, since a call may hold one and wait for another.
pub struct Pool {
    all: Limit,
    /// As much again, for the parts of bodies that are still arriving.
    arriving: Limit,
    each: u64,
}

impl Pool {
    /// Of so many `bytes`. But a tenant and its spans always leave room for another.
    pub fn new(each: u64, bytes: u64) -> Self {
        let [all, arriving] = [bytes.max(3 * each); 2].map(Limit::new);
        Self { all, arriving, each }
    }

    /// For one more tenant.
    pub fn share(&self) -> Memory {
        Memory {
            own: Limit::new(self.each).charging(LEAST_BYTES..=self.each as u32),
            reserve: Reserve::new(RESERVED_BYTES, None),
            pool: self.all.clone().charging(0..=self.each as u32),
            arriving: [self.arriving.clone(), Limit::new(RESERVED_BYTES).charging(0..=u32::MAX)],
        }
    }
}

/// One tenant's room. Whoever holds some must not wait for more of the same.
#[derive(Clone)]
pub struct Memory {
    own: Limit,
    reserve: Reserve,
    pool: Limit,
    /// That of the pool, and the tenant's reserve.
    arriving: [Limit; 2],
}

/// Some of that, until it is dropped.
pub type BodyPermit = [Permit; 2];

/// Gives back all but so many bytes.
pub fn shrink(held: BodyPermit, bytes: u64) -> BodyPermit {
    held.map(|mut room| room.split(bytes as usize).unwrap_or(room))
}

/// For work that is no tenant's.
impl Default for Memory {
    fn default() -> Self {
        Pool::new(super::MEMORY_BYTES, 0).share()
    }
}

impl Memory {
    pub async fn take(&self, bytes: u64) -> BodyPermit {
        [self.own.take(bytes).await, self.shared_room(bytes).await]
    }

    /// The next `bytes` of a `body`, which take `growth` times their length. Only those that have come
    /// count against other tenants, or callers who trickle would keep all others waiting.
    pub async fn receive(
        &self,
        bytes: u64,
        growth: u64,
        body: &mut Incoming,
    ) -> Result<(Bytes, BodyPermit), ApiError> {
        let own = self.own.take(bytes * growth).await;
        let mut parts =
            self.arriving.each_ref().map(|it| it.try_take(0).expect("it asks for nothing"));
        // Half-sent bodies that waited for each other would never end, so one that has no room is refused.
        let count = |length: usize| {
            let mut rooms = self.arriving.iter().zip(&mut parts);
            let found = rooms.find_map(|(room, held)| Some((held, room.try_take(length as u64)?)));
            found.map(|(held, more)| held.merge(more)).ok_or_else(|| {
                let message = "too many large bodies are arriving at once";
                ApiError::new(ErrorCode::QueueFull, message).retry_after(1000)
            })
        };
        let body = body.take_counting(bytes as usize, count).await?;
        let shared = self.shared_room(body.len() as u64 * growth).await;
        Ok((body, [own, shared]))
    }

    async fn shared_room(&self, bytes: u64) -> Permit {
        let bytes = bytes.max(LEAST_BYTES.into());
        match self
            .reserve
            .or(self.pool.take(bytes), Some(bytes).filter(|&it| it <= RESERVED_BYTES))
            .await
        {
            Source::Pool(room) | Source::Reserve(room, _) => room,
        }
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, bytes: u64) -> Option<BodyPermit> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::intake::Pieces;

    struct Stalling(Option<Bytes>);

    #[async_trait::async_trait]
    impl Pieces for Stalling {
        async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
            if self.0.is_none() { std::future::pending().await } else { Ok(self.0.take()) }
        }
    }

    /// Of a body of so many `bytes`, only those that are `sent` ever come.
    async fn receive(room: &Memory, bytes: u64, growth: u64, sent: usize) -> Result<(), ErrorCode> {
        let mut body = Incoming::new(Stalling(Some(vec![0; sent].into())), Some(bytes));
        room.receive(bytes, growth, &mut body).await.map(drop).map_err(|error| error.code)
    }

    #[test]
    fn bodies_that_never_end_keep_no_other_tenant_waiting() {
        let pool = Pool::new(128 << 20, 0);
        let tenants = Vec::from_iter((0..16).map(|_| pool.share()));
        let mut calls =
            Vec::from_iter(tenants.iter().map(|it| receive(it, 16 << 20, 8, 0).boxed()));
        assert!(calls.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(tenants[0].try_take(0).is_none() && pool.share().try_take(128 << 20).is_some());
    }

    #[test]
    fn half_sent_bodies_of_many_tenants_fill_only_the_pool_and_keep_no_small_one_out() {
        let pool = Pool::new(8 << 20, 40 << 20);
        let tenants = Vec::from_iter((0..30).map(|_| pool.share()));
        let mut calls =
            Vec::from_iter(tenants.iter().map(|it| receive(it, 8 << 20, 1, 5 << 20).boxed()));
        calls.retain_mut(|it| it.now_or_never().is_none());
        assert_eq!(calls.len(), 8);
        let send =
            |mib: usize| receive(&pool.share(), (mib << 20) as u64, 1, mib << 20).now_or_never();
        assert_eq!([4, 5].map(send), [Some(Ok(())), Some(Err(ErrorCode::QueueFull))]);
        calls.pop();
        assert_eq!(send(5), Some(Ok(())));
    }
}
