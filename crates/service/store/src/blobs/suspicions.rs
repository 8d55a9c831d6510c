//! Blobs that should be there, and lately were not or could not be read. All their readers share one wait.

use std::num::NonZero;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lru::LruCache;
use shardproof_writes::PACK_INFIX;
use tokio::time::Instant;

/// A blob is believed absent once every look for so long has missed it.
const BELIEVED_AFTER: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// Two misses that are further apart may be two passing faults.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// A blob is believed damaged once so many looks, for so long, were all cut at one point.
const CUTS_BELIEVED: (u32, Duration) = (5, Duration::from_secs(20));
/// An endpoint that ends a read may drop what it had yet to send, so the point is not exact.
pub(super) const SAME_POINT_BYTES: u64 = 1 << 20;
const CONTROL_KEPT: Duration = Duration::from_secs(2);
const KEPT: NonZero<usize> = NonZero::new(4096).unwrap();

pub(super) struct Suspicions {
    lately: Mutex<Lately>,
    /// Whether the store served other blobs, and when.
    control: tokio::sync::Mutex<Option<(bool, Instant)>>,
}

struct Lately {
    /// The first and the latest miss of each.
    absent: LruCache<String, (Instant, Instant)>,
    cut: LruCache<String, Cuts>,
    /// The folder of each witness with a part that is believed damaged, and the latest look at one.
    witnesses: LruCache<String, Instant>,
}

#[derive(Clone, Copy)]
struct Cuts {
    at: u64,
    count: u32,
    first: Instant,
    latest: Instant,
}

impl Suspicions {
    pub(super) fn new() -> Self {
        let lately = Mutex::new(Lately {
            absent: LruCache::new(KEPT),
            cut: LruCache::new(KEPT),
            witnesses: LruCache::new(KEPT),
        });
        Self { lately, control: Default::default() }
    }

    /// What `check` says, or has just said to another reader. A failing store must get few requests.
    pub(super) async fn control(&self, check: impl Future<Output = bool>) -> bool {
        let mut latest = self.control.lock().await;
        match *latest {
            Some((holds, at)) if at.elapsed() < CONTROL_KEPT => holds,
            _ => latest.insert((check.await, Instant::now())).0,
        }
    }

    /// Notes a miss. Returns how long to wait before looking again, unless it is now believed.
    /// The reader keeps `since` between its looks, so that its wait ends however slow they are.
    pub(super) fn missed(&self, key: &str, since: &mut Option<Instant>) -> Option<Duration> {
        let (all, now) = (&mut self.lately().absent, Instant::now());
        let recent = all.get(key).filter(|(_, latest)| now - *latest < FORGOTTEN_AFTER);
        let first = *since.get_or_insert(recent.map_or(now, |(first, _)| *first));
        all.put(key.into(), (first, now));
        Some((now - first).max(FIRST_PAUSE).min(BELIEVED_AFTER.checked_sub(now - first)?))
    }

    /// Notes that a look which `began` then was cut `at` that byte, while other blobs were served.
    /// Returns for how many looks in a row that has been so, or `None` once it is believed.
    pub(super) fn cut(&self, part: &str, at: u64, began: Instant) -> Option<u32> {
        let (Lately { cut: all, witnesses, .. }, now) = (&mut *self.lately(), Instant::now());
        let goes_on = |earlier: &Cuts| {
            earlier.at.abs_diff(at) <= SAME_POINT_BYTES && began < earlier.latest + FORGOTTEN_AFTER
        };
        let fresh = Cuts { at, count: 0, first: now, latest: now };
        let earlier = all.get(part).copied().filter(goes_on).unwrap_or(fresh);
        let count = earlier.count.saturating_add(1);
        all.put(part.into(), Cuts { count, latest: now, ..earlier });
        // An audit reads a witness chunk by chunk, and must not wait anew for each.
        let witness = part.split_once(PACK_INFIX).map(|(folder, _)| folder);
        let found = witness.and_then(|folder| witnesses.get(folder));
        let is_believed = found.is_some_and(|&at| began < at + FORGOTTEN_AFTER)
            || count >= CUTS_BELIEVED.0 && now - earlier.first >= CUTS_BELIEVED.1;
        if let Some(folder) = witness.filter(|_| is_believed) {
            witnesses.put(folder.into(), now);
        }
        (!is_believed).then_some(count)
    }

    /// A look at it was not cut, or all blobs were.
    pub(super) fn acquit(&self, part: &str) {
        self.lately().cut.pop(part);
    }

    /// `part` is what was read of the blob under `key`.
    pub(super) fn clear(&self, key: &str, part: &str) {
        let mut lately = self.lately();
        lately.absent.pop(key);
        lately.cut.pop(part);
    }

    fn lately(&self) -> MutexGuard<'_, Lately> {
        self.lately.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_packs_of_one_witness_share_one_wait() {
        let suspicions = Suspicions::new();
        let is_believed = |part| suspicions.cut(part, 0, Instant::now()).is_none();
        let start = Instant::now();
        assert!(!is_believed("one/pack-b"));
        while !is_believed("one/pack-a") {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(start.elapsed() >= CUTS_BELIEVED.1 && is_believed("one/pack-c"));
        assert!(!is_believed("one/spare-a") && !is_believed("other/pack-a"));
        tokio::time::sleep(FORGOTTEN_AFTER).await;
        assert!(!is_believed("one/pack-d"));
    }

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
