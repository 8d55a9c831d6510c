//! Blobs that should be there, and lately were not or could not be read. All their readers share one wait.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lru::LruCache;
use shardproof_writes::split_key;
use tokio::time::Instant;

/// A blob is believed absent once every look for so long has missed it.
const BELIEVED_AFTER: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// Two misses that are further apart may be two passing faults.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// A blob is called unreadable once so many looks, for so long, were all cut.
const UNREADABLE_AFTER: (u32, Duration) = (3, Duration::from_secs(20));
/// It is named for so long after the latest of those, since the next may be slow to fail.
const NAMED_FOR: Duration = Duration::from_secs(60);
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
}

#[derive(Clone, Copy)]
struct Cuts {
    count: u32,
    first: Instant,
    latest: Instant,
}

impl Cuts {
    fn have_lasted(&self) -> bool {
        self.count >= UNREADABLE_AFTER.0 && self.latest - self.first >= UNREADABLE_AFTER.1
    }
}

impl Suspicions {
    pub(super) fn new() -> Self {
        let lately = Mutex::new(Lately { absent: LruCache::new(KEPT), cut: LruCache::new(KEPT) });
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

    /// Notes that a look which `began` then was cut. Returns whether the part is now unreadable.
    pub(super) fn cut(&self, part: &str, began: Instant) -> bool {
        let (all, now) = (&mut self.lately().cut, Instant::now());
        let earlier = all.get(part).copied().filter(|it| began < it.latest + FORGOTTEN_AFTER);
        let earlier = earlier.unwrap_or(Cuts { count: 0, first: now, latest: now });
        let cuts = Cuts { count: earlier.count.saturating_add(1), latest: now, ..earlier };
        all.put(part.into(), cuts);
        cuts.have_lasted()
    }

    pub(super) fn unreadable(&self) -> BTreeSet<String> {
        let all = &self.lately().cut;
        let recent = all.iter().take_while(|(_, cuts)| cuts.latest.elapsed() < NAMED_FOR);
        recent.filter(|it| it.1.have_lasted()).map(|(part, _)| split_key(part).0.into()).collect()
    }

    pub(super) fn written(&self, key: &str) {
        let all = &mut self.lately().cut;
        let parts = all.iter().map(|(part, _)| part).filter(|part| split_key(part).0 == key);
        Vec::from_iter(parts.cloned()).iter().for_each(|part| _ = all.pop(part));
    }

    /// A look at it was not cut.
    pub(super) fn acquit(&self, part: &str) {
        self.lately().cut.pop(part);
    }

    /// `part` is what was read of the blob under `key`.
    pub(super) fn clear(&self, key: &str, part: &str) {
        let mut lately = self.lately();
        lately.absent.pop(key);
        lately.absent.pop(part);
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
    async fn a_blob_is_unreadable_for_its_own_errors_and_until_it_is_read_or_written() {
        let (suspicions, parts) = (Suspicions::new(), ["one/pack-a@0-9", "one/pack-b@0-9"]);
        while parts.map(|part| suspicions.cut(part, Instant::now())) != [true; 2] {
            assert!(suspicions.unreadable().is_empty());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(!suspicions.cut("one/pack-c", Instant::now()));
        assert!(suspicions.unreadable().iter().eq(["one/pack-a", "one/pack-b"]));
        suspicions.clear("one/pack-a", parts[0]);
        suspicions.written("one/pack-b");
        assert!(suspicions.unreadable().is_empty());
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
