//! Blobs that should be there, and lately were not. All their readers share one wait.

use std::num::NonZero;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lru::LruCache;
use tokio::time::Instant;

/// A blob is believed absent once every look for so long has missed it.
const BELIEVED_AFTER: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// Two misses that are further apart may be two passing faults.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const KEPT: NonZero<usize> = NonZero::new(4096).unwrap();

/// The first and the latest miss of each.
pub(super) struct Suspicions(Mutex<LruCache<String, (Instant, Instant)>>);

impl Suspicions {
    pub(super) fn new() -> Self {
        Self(Mutex::new(LruCache::new(KEPT)))
    }

    /// Notes a miss. Returns how long to wait before looking again, unless it is now believed.
    /// The reader keeps `since` between its looks, so that its wait ends however slow they are.
    pub(super) fn missed(&self, key: &str, since: &mut Option<Instant>) -> Option<Duration> {
        let (mut all, now) = (self.all(), Instant::now());
        let recent = all.get(key).filter(|(_, latest)| now - *latest < FORGOTTEN_AFTER);
        let first = *since.get_or_insert(recent.map_or(now, |(first, _)| *first));
        all.put(key.into(), (first, now));
        Some((now - first).max(FIRST_PAUSE).min(BELIEVED_AFTER.checked_sub(now - first)?))
    }

    pub(super) fn clear(&self, key: &str) {
        self.all().pop(key);
    }

    fn all(&self) -> MutexGuard<'_, LruCache<String, (Instant, Instant)>> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_is_shared_for_a_while_and_ends_however_slow_the_looks_are() {
        let (suspicions, mut since) = (Suspicions::new(), None);
        assert!(suspicions.missed("key", &mut since).is_some());
        tokio::time::sleep(FORGOTTEN_AFTER).await;
        assert_eq!(suspicions.missed("key", &mut since), None);
        assert_eq!(suspicions.missed("key", &mut None), None);
        tokio::time::sleep(FORGOTTEN_AFTER).await;
        assert!(suspicions.missed("key", &mut None).is_some());
    }
}
