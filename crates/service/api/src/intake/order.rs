//! A tenant's uploads take turns in batch order.
//!
//! Uploads that share a link evenly all end late together, and the first batch is the one that
//! every other waits for. So an upload is not read while that of an earlier batch is moving. TCP
//! then holds the later sender back, whatever program it is. A sender that slices can also ask
//! whether it is held, and leave its cores to the earlier batch.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shardproof_protocol::Id;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// How long a silent upload keeps later ones waiting.
const HOLD: Duration = Duration::from_secs(1);
/// Slices that go straight to the blob store are not seen until they are all there.
const GRANT_HOLD: Duration = Duration::from_secs(5);
/// An upload that is slower than this holds the others for only that share of the time.
const LEAST_BYTES_A_SECOND: f64 = 250e3;
/// After this a waiting call may take one step, so that neither a proxy nor the leader gives it up.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// One tenant's uploads, by batch, each with the time until which it holds later ones.
#[derive(Default)]
pub struct Line {
    holds: Mutex<BTreeMap<(u64, Id), Instant>>,
    changed: Notify,
}

/// One upload in its tenant's line. Dropping it lets the next one go.
pub struct Turn {
    line: Arc<Line>,
    batch: u64,
    upload: Id,
}

impl Line {
    pub fn join(self: &Arc<Self>, batch: u64, upload: Id) -> Turn {
        let turn = Turn { line: self.clone(), batch, upload };
        self.holds().insert((batch, upload), Instant::now() + HOLD);
        self.changed.notify_waiters();
        turn
    }

    fn holds(&self) -> MutexGuard<'_, BTreeMap<(u64, Id), Instant>> {
        self.holds.lock().expect("no holder panics")
    }
}

impl Turn {
    /// Returns when no upload of an earlier batch is moving.
    pub async fn wait(&self) {
        self.until_not(true).await;
    }

    /// Says whether an earlier upload is moving, once that is no longer `was_held` or after a while.
    pub async fn until_not(&self, was_held: bool) -> bool {
        let since = Instant::now();
        loop {
            let (changed, now) = (self.line.changed.notified(), Instant::now());
            let until = self.held_until();
            if until.is_some() != was_held || now >= since + LONGEST_WAIT {
                return until.is_some();
            }
            if was_held {
                // Or all that wait would start together.
                self.hold(HOLD, HOLD);
            }
            let _ = timeout_at(until.unwrap_or(now + HOLD).min(now + HOLD / 2), changed).await;
        }
    }

    /// How long earlier uploads hold this one if they fall silent now.
    pub fn held_until(&self) -> Option<Instant> {
        let earlier = ..(self.batch, Id::default());
        let until = self.line.holds().range(earlier).map(|(_, &until)| until).max();
        until.filter(|&until| until > Instant::now())
    }

    /// Lets the next upload go for good.
    pub fn leave(&self) {
        self.line.holds().remove(&(self.batch, self.upload));
        self.line.changed.notify_waiters();
    }

    pub fn received(&self, bytes: u64) {
        self.hold(time_for(bytes), HOLD);
    }

    /// A slice of a few bytes may have taken long to make.
    pub fn sliced(&self) {
        self.hold(HOLD / 4, HOLD);
    }

    pub fn granted(&self, bytes: u64) {
        self.hold(time_for(bytes), GRANT_HOLD);
    }

    fn hold(&self, more: Duration, at_most: Duration) {
        let (mut holds, now) = (self.line.holds(), Instant::now());
        if let Some(until) = holds.get_mut(&(self.batch, self.upload)) {
            *until = (now.max(*until) + more).min(now + at_most).max(*until);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.leave();
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_A_SECOND)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// How long batch 1 waits while batch 0 gets `bytes` ten times a second.
    async fn wait_behind(bytes: u64) -> Duration {
        let line = Arc::<Line>::default();
        let (first, second) = (line.join(0, Id([9; 16])), line.join(1, Id([1; 16])));
        let start = Instant::now();
        let send = async {
            loop {
                first.wait().await;
                first.received(bytes);
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! { () = second.wait() => start.elapsed(), never = send => never }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_upload_that_moves_holds_a_later_one_for_long() {
        assert_eq!(wait_behind(0).await, HOLD);
        assert!(wait_behind(1000).await < 2 * HOLD);
        assert_eq!(wait_behind(100_000).await, LONGEST_WAIT);
    }
}
