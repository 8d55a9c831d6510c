//! Sending a request again to the same endpoint, when it seems to have been lost.
//!
//! The first attempt may only be slow, and nothing can call it back. So the attempt that loses is
//! heard out, and until then no other change of its blobs is sent. See
//! journal/bugs/one-lost-request-holds-a-tenant.md.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Key;
use crate::progress::RequestProgress;

/// A longer body may still be draining from the sockets' buffers, out of our sight.
const SHORT_BYTES: usize = 256 << 10;
/// One repeat is earned by so many requests that needed none. So a store that is overloaded, and
/// slow for everybody, gets at most a twentieth more.
const PRICE: u32 = 20;
const MOST_SAVED: u32 = 10 * PRICE;
const LONG_WRITES_KEPT: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a request leaves under some keys. A read has no keys.
#[derive(Default)]
pub(super) struct Change {
    pub(super) keys: Vec<Key>,
    /// `None` deletes them.
    pub(super) bytes: Option<Bytes>,
}

/// Of all requests to one bucket.
#[derive(Default)]
pub(super) struct Repeats(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of [`MOST_SAVED`].
    spent: u32,
    /// When each of the latest long writes that were answered began, and its length.
    long_writes: VecDeque<(Instant, usize)>,
    /// Attempts that have lost. Each one's channel closes when it ends.
    losers: Vec<(Arc<Change>, watch::Receiver<()>)>,
}

impl Repeats {
    /// Returns once no attempt that has lost is still expected to undo this change.
    pub(super) async fn clear_way(&self, change: &Change) {
        let is_in_the_way = |other: &Change| {
            other.keys.iter().any(|key| change.keys.contains(key)) && other.bytes != change.bytes
        };
        let mut losers = {
            let mut state = self.state();
            state.losers.retain(|(_, end)| end.has_changed().is_ok());
            state.losers.clone()
        };
        for (_, end) in losers.iter_mut().filter(|(other, _)| is_in_the_way(other)) {
            let _ = end.changed().await;
        }
    }

    /// The outcome of `first`, whose body has this `length`, or of `second` if that comes sooner.
    pub(super) async fn race<F: Future<Output: Send> + Send + 'static>(
        &self,
        (progress, change): (&RequestProgress, Arc<Change>),
        length: usize,
        first: F,
        second: impl FnOnce() -> F,
    ) -> F::Output {
        let (began, mut first) = (Instant::now(), Box::pin(first));
        tokio::select! {
            biased;
            outcome = &mut first => {
                self.answered(began, length);
                return outcome;
            }
            () = self.is_due(progress, began, length) => {}
        }
        let (Either::Left((outcome, loser)) | Either::Right((outcome, loser))) =
            select(first, Box::pin(second())).await;
        if !change.keys.is_empty() {
            let ((running, end), until) = (watch::channel(()), progress.deadline());
            self.state().losers.push((change, end));
            tokio::spawn(async move { drop((timeout_at(until, loser).await, running)) });
        }
        outcome
    }

    /// A long write is lost only if one as long, which began after it, has been answered.
    async fn is_due(&self, progress: &RequestProgress, began: Instant, length: usize) {
        progress.lag(began).await;
        let has_overtaken = |&(other, bytes): &(Instant, usize)| {
            other > began + progress.patience.member / 2 && bytes >= length - length / 8
        };
        loop {
            {
                let mut state = self.state();
                let is_lost = length <= SHORT_BYTES || state.long_writes.iter().any(has_overtaken);
                if is_lost && state.spent + PRICE <= MOST_SAVED {
                    state.spent += PRICE;
                    return;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn answered(&self, began: Instant, length: usize) {
        let mut state = self.state();
        state.spent = state.spent.saturating_sub(1);
        if length > SHORT_BYTES / 2 {
            if state.long_writes.len() == LONG_WRITES_KEPT {
                state.long_writes.pop_front();
            }
            state.long_writes.push_back((began, length));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;

    use super::*;
    use crate::members::Patience;

    const SECOND: Duration = Duration::from_secs(1);
    const LONG: usize = 8 << 20;

    #[derive(Default)]
    struct Bucket {
        repeats: Repeats,
        repeated: AtomicU32,
    }

    impl Bucket {
        /// Returns the seconds that it took, where each of its attempts would take so many.
        async fn send(&self, change: Change, length: usize, [first, second]: [u32; 2]) -> u64 {
            let began = Instant::now();
            self.repeats.clear_way(&change).await;
            let patience = Patience { member: SECOND, total: 15 * SECOND };
            let progress = RequestProgress::new(patience, &Arc::default(), 0);
            let again = || {
                self.repeated.fetch_add(1, Relaxed);
                sleep(second * SECOND)
            };
            self.repeats
                .race((&progress, change.into()), length, sleep(first * SECOND), again)
                .await;
            began.elapsed().as_secs()
        }
    }

    fn change(key: &str, bytes: Option<&'static str>) -> Change {
        Change { keys: vec![key.into()], bytes: bytes.map(Into::into) }
    }

    #[tokio::test(start_paused = true)]
    async fn only_what_the_losing_attempt_would_undo_waits_for_it() {
        for (first, seconds) in [(6, 5), (600, 14)] {
            for (next, waits) in [
                (change("a", None), true),
                (change("a", Some("other")), true),
                (change("a", Some("same")), false),
                (change("b", None), false),
                (Change::default(), false),
            ] {
                let bucket = Bucket::default();
                assert_eq!(bucket.send(change("a", Some("same")), 4, [first, 0]).await, 1);
                assert_eq!(bucket.send(next, 0, [0, 0]).await, if waits { seconds } else { 0 });
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_write_is_repeated_only_once_another_as_long_has_overtaken_it() {
        for (other, seconds) in [(LONG, 3), (LONG / 2, 30)] {
            let bucket = Bucket::default();
            let later = async {
                sleep(3 * SECOND).await;
                bucket.send(Change::default(), other, [0, 0]).await
            };
            assert_eq!(
                tokio::join!(bucket.send(Change::default(), LONG, [30, 0]), later).0,
                seconds
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_everybody_gets_a_twentieth_more() {
        let bucket = Bucket::default();
        for _ in 0..21 {
            join_all((0..100).map(|_| bucket.send(Change::default(), 0, [5, 5]))).await;
        }
        assert!((90..=110).contains(&bucket.repeated.load(Relaxed)), "{:?}", bucket.repeated);
    }
}
