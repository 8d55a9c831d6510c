//! So much at once.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Part of a [`Limit`], until it is dropped.
pub type Permit = OwnedSemaphorePermit;

/// An amount of anything, such as bytes or threads, that is lent in order of arrival. Clones share it.
/// Whoever holds some must not wait for more of the same.
#[derive(Clone)]
pub struct Limit {
    free: Arc<Semaphore>,
    charges: RangeInclusive<u32>,
}

impl Limit {
    /// Whoever asks for more than the `whole` gets all of it.
    pub fn new(whole: u64) -> Self {
        let most = whole.try_into().unwrap_or(u32::MAX);
        Self { free: Semaphore::new(whole as usize).into(), charges: 0..=most }
    }

    /// The same, where each caller counts as at least the start of `charges`, and at most its end.
    pub fn charging(self, charges: RangeInclusive<u32>) -> Self {
        Self { charges, ..self }
    }

    /// Waits for so much.
    pub async fn take(&self, amount: u64) -> Permit {
        let taken = self.free.clone().acquire_many_owned(self.charge(amount));
        taken.await.expect("it is never closed")
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, amount: u64) -> Option<Permit> {
        self.free.clone().try_acquire_many_owned(self.charge(amount)).ok()
    }

    fn charge(&self, amount: u64) -> u32 {
        amount.clamp((*self.charges.start()).into(), (*self.charges.end()).into()) as u32
    }
}

/// What one tenant has beside a pool that all share, so that its small work waits for no other's.
#[derive(Clone)]
pub struct Reserve {
    own: Limit,
    /// What all tenants' reserves together may have in use, if that is bounded.
    all: Option<Limit>,
}

/// Where a caller has found room.
pub enum Source<T> {
    /// With what the pool gave.
    Pool(T),
    /// With its part of the tenant's own, and of all of them.
    Reserve(Permit, Option<Permit>),
}

impl Reserve {
    /// Of this amount. What is in use counts against `all` too.
    pub fn new(amount: u64, all: Option<Limit>) -> Self {
        Self { own: Limit::new(amount), all }
    }

    /// Waits for the `pool`, or for so much of the reserve if the work is small enough to name an amount.
    pub async fn or<T>(&self, pool: impl Future<Output = T>, amount: Option<u64>) -> Source<T> {
        let reserve = async {
            let own = self.own.take(amount?).await;
            Some(match &self.all {
                Some(all) => Source::Reserve(own, Some(all.take(amount?).await)),
                None => Source::Reserve(own, None),
            })
        };
        tokio::select! {
            biased;
            pooled = pool => Source::Pool(pooled),
            Some(reserved) = reserve => reserved,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_caller_counts_as_no_less_and_no_more_than_its_charges() {
        let limit = Limit::new(10).charging(3..=6);
        let held = [0, u64::MAX].map(|amount| limit.try_take(amount).unwrap());
        assert_eq!(held.each_ref().map(Permit::num_permits), [3, 6]);
        assert!(limit.try_take(1).is_none());
    }

    #[test]
    fn only_small_work_passes_a_full_pool_and_all_reserves_are_bounded() {
        let (pool, all) = (Limit::new(1), Limit::new(1));
        let [alice, bob] = [(); 2].map(|()| Reserve::new(1, Some(all.clone())));
        let take = |reserve: &Reserve, small| reserve.or(pool.take(1), small).now_or_never();
        let held = [take(&alice, Some(1)), take(&alice, None), take(&alice, Some(1))];
        assert!(matches!(held, [Some(Source::Pool(_)), None, Some(Source::Reserve(..))]));
        assert!(take(&bob, Some(1)).is_none());
    }
}
