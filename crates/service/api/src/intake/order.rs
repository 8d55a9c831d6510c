//! A tenant's uploads overlap, unless they would only share a link or a machine that is too slow.
//!
//! Uploads that share a link evenly all end late together, and the first batch is the one that
//! every other waits for. So an upload is not read while that of an earlier batch is heavy or slow,
//! and still moving. TCP then holds the later sender back, whatever program it is. A sender that
//! slices can also ask whether it is held, and leave its cores to the earlier batch.
//! See journal/uploads-overlap.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shardproof_protocol::{Id, api::Volume};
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

/// So many uploads go together, if all are light and quick.
const ABREAST: usize = 3;
/// An upload is slow once it has had its turn for so long.
const QUICK: Duration = Duration::from_secs(2);
/// It is heavy once it has sent so much more than light slices of its rows would take.
const SPARE_BYTES: i64 = 256 << 10;

/// One tenant's uploads, by batch.
#[derive(Default)]
pub struct Line {
    holds: Mutex<BTreeMap<(u64, Id), Hold>>,
    changed: Notify,
    /// Whether the last upload was light. If not, the next ones are taken for heavy from their start.
    was_light: AtomicBool,
}

struct Hold {
    /// It counts as moving until then.
    until: Instant,
    /// When it last waited, or else joined.
    began: Instant,
    spare_bytes: i64,
}

impl Hold {
    fn goes_alone(&self) -> bool {
        self.spare_bytes < 0 || self.began.elapsed() >= QUICK
    }

    fn extend(&mut self, more: Duration, at_most: Duration) {
        let now = Instant::now();
        self.until = (now.max(self.until) + more).min(now + at_most).max(self.until);
    }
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
        let began = Instant::now();
        let hold = Hold { until: began + HOLD, began, spare_bytes: SPARE_BYTES };
        self.holds().insert((batch, upload), hold);
        self.changed.notify_waiters();
        turn
    }

    fn holds(&self) -> MutexGuard<'_, BTreeMap<(u64, Id), Hold>> {
        self.holds.lock().expect("no holder panics")
    }
}

impl Turn {
    /// Returns when no upload of an earlier batch holds this one.
    pub async fn wait(&self) {
        self.until_not(true).await;
    }

    /// Says whether earlier uploads hold this one, once that is no longer `was_held` or after a while.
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
                self.change(|hold| {
                    hold.extend(HOLD, HOLD);
                    hold.began = now;
                });
            }
            let next_look = (now + HOLD / 2).min(since + LONGEST_WAIT);
            let _ = timeout_at(until.unwrap_or(next_look).min(next_look), changed).await;
        }
    }

    /// How long earlier uploads hold this one if they fall silent now.
    pub fn held_until(&self) -> Option<Instant> {
        let (holds, now) = (self.line.holds(), Instant::now());
        let earlier = holds.range(..(self.batch, Id::default())).map(|(_, hold)| hold);
        let mut moving = Vec::from_iter(earlier.filter(|hold| hold.until > now));
        moving.sort_by_key(|hold| Reverse(hold.until));
        let was_light = self.line.was_light.load(Relaxed);
        let alone = moving.iter().find(|hold| !was_light || hold.goes_alone());
        alone.into_iter().chain(moving.get(ABREAST - 1)).map(|hold| hold.until).max()
    }

    /// All its slices have come.
    pub fn finish(&self) {
        self.change(|hold| self.line.was_light.store(hold.spare_bytes >= 0, Relaxed));
        self.leave();
    }

    /// Lets the next upload go for good.
    fn leave(&self) {
        self.line.holds().remove(&(self.batch, self.upload));
        self.line.changed.notify_waiters();
    }

    pub fn received(&self, bytes: u64) {
        self.carry(bytes, HOLD);
    }

    /// A slice of a few bytes may have taken long to make.
    pub fn sliced(&self, rows: u64) {
        self.change(|hold| {
            hold.extend(HOLD / 4, HOLD);
            hold.spare_bytes += (Volume::FEW_BYTES_A_ROW * rows) as i64;
        });
    }

    pub fn granted(&self, bytes: u64) {
        self.carry(bytes, GRANT_HOLD);
    }

    fn carry(&self, bytes: u64, at_most: Duration) {
        self.change(|hold| {
            hold.extend(time_for(bytes), at_most);
            hold.spare_bytes -= bytes as i64;
        });
    }

    fn change(&self, change: impl FnOnce(&mut Hold)) {
        if let Some(hold) = self.line.holds().get_mut(&(self.batch, self.upload)) {
            let went_alone = hold.goes_alone();
            change(hold);
            if hold.goes_alone() != went_alone {
                self.line.changed.notify_waiters();
            }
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

    #[tokio::test(start_paused = true)]
    async fn a_few_uploads_overlap_while_the_earlier_ones_are_light_and_quick() {
        let line = Arc::<Line>::default();
        let join = |batch| line.join(batch, Id::default());
        let held =
            |turns: &[Turn]| Vec::from_iter(turns.iter().map(|it| it.held_until().is_some()));
        let turns = [0, 1, 2, 3, 4].map(join);
        assert_eq!(held(&turns), [false, true, true, true, true], "nothing is known of them");
        turns[0].finish();
        for _ in 0..10 {
            for turn in &turns[1..4] {
                turn.received(100_000);
                turn.sliced(1 << 20);
            }
            assert_eq!(held(&turns[1..]), [false, false, false, true]);
            sleep(QUICK / 10).await;
        }
        assert_eq!(held(&turns[1..]), [false, true, true, true], "the first is slow");
        drop(turns);

        let turns = [5, 6, 7].map(join);
        turns[1].received(1 << 20);
        assert_eq!(held(&turns), [false, false, true], "the second is heavy");
        turns[1].finish();
        assert!(turns[2].held_until().is_some(), "so the first may be too");
    }
}
