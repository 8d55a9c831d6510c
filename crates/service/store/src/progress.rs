//! When a request to S3 is worth trying elsewhere, and when it is given up.
//!
//! Neither is a deadline, since a link may be slow and is shared. Each byte that moves earns time,
//! and the request is late once it has used what it earned and its patience besides.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::members::Patience;

/// A transfer that is slower than this, by itself, is given up.
const LEAST_BYTES_PER_SECOND: f64 = 16e3;
/// While all transfers together are slower than this, other nodes are tried too.
const SLOW_BYTES_PER_SECOND: f64 = 1e6;
/// The sockets' buffers take megabytes of a write at once, and drain out of our sight. They get
/// this long, and more the more is being written.
const DRAIN: Duration = Duration::from_secs(60);
const LONGEST_DRAIN: Duration = Duration::from_secs(300);
const USUAL_DRAIN_BYTES_PER_SECOND: f64 = 10e6;

/// The requests that share the link.
#[derive(Default)]
pub(crate) struct Traffic {
    requests: AtomicU64,
    write_bytes: AtomicU64,
}

/// Of one request, with all its attempts.
pub(crate) struct RequestProgress {
    pub(crate) patience: Patience,
    traffic: Arc<Traffic>,
    write_bytes: u64,
    earned: Mutex<Earned>,
    /// Whether the store's latest answer to it was to slow down.
    pub(crate) is_throttled: AtomicBool,
}

struct Earned {
    bytes: u64,
    /// Until when the bytes would have lasted at the least speed.
    alive: Instant,
    /// The same at a slow one.
    brisk: Instant,
}

impl RequestProgress {
    pub(crate) fn new(patience: Patience, traffic: &Arc<Traffic>, write_bytes: u64) -> Self {
        traffic.requests.fetch_add(1, Relaxed);
        traffic.write_bytes.fetch_add(write_bytes, Relaxed);
        let earned = Mutex::new(Earned { bytes: 0, alive: Instant::now(), brisk: Instant::now() });
        Self { patience, traffic: traffic.clone(), write_bytes, earned, is_throttled: false.into() }
    }

    pub(crate) fn received(&self, bytes: usize) {
        self.earn(bytes, Duration::ZERO);
    }

    pub(crate) fn sent(&self, bytes: usize) {
        let shared = self.traffic.write_bytes.load(Relaxed) as f64 / SLOW_BYTES_PER_SECOND;
        self.earn(bytes, (DRAIN + Duration::from_secs_f64(shared)).min(LONGEST_DRAIN));
    }

    /// No attempt is running, so nothing is draining.
    pub(crate) fn drained(&self) {
        let mut earned = self.earned();
        earned.alive = earned.alive.min(Instant::now());
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.earned().bytes
    }

    /// Returns when the request should be given up.
    pub(crate) async fn stall(&self) {
        until(|| self.deadline()).await;
    }

    /// When that is, unless more bytes move.
    pub(crate) fn deadline(&self) -> Instant {
        self.earned().alive + self.patience.total
    }

    /// Returns when an attempt that began at `began` should be joined by another.
    pub(crate) async fn lag(&self, began: Instant) {
        let ahead = if self.write_bytes > 0 { self.traffic.write_bytes.load(Relaxed) } else { 0 };
        let drain = Duration::from_secs_f64(ahead as f64 / USUAL_DRAIN_BYTES_PER_SECOND);
        until(|| self.earned().brisk.max(began) + self.patience.member + drain).await;
    }

    fn earn(&self, bytes: usize, ahead: Duration) {
        let (mut earned, now) = (self.earned(), Instant::now());
        let at = |speed: f64| Duration::from_secs_f64(bytes as f64 / speed);
        let share = SLOW_BYTES_PER_SECOND / self.traffic.requests.load(Relaxed) as f64;
        earned.bytes += bytes as u64;
        earned.alive =
            (earned.alive + at(LEAST_BYTES_PER_SECOND)).min(earned.alive.max(now + ahead));
        earned.brisk = (earned.brisk + at(share)).min(now);
    }

    fn earned(&self) -> MutexGuard<'_, Earned> {
        self.earned.lock().expect("no holder panics")
    }
}

impl Drop for RequestProgress {
    fn drop(&mut self) {
        self.traffic.requests.fetch_sub(1, Relaxed);
        self.traffic.write_bytes.fetch_sub(self.write_bytes, Relaxed);
    }
}

async fn until(moment: impl Fn() -> Instant) {
    while moment() > Instant::now() {
        sleep_until(moment()).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// For how many seconds a read that gets so many bytes in each lasts, up to a thousand.
    async fn life(bytes_each_second: impl Fn(u32) -> usize) -> u64 {
        let patience = Patience { member: SECOND, total: 15 * SECOND };
        let (progress, began) =
            (RequestProgress::new(patience, &Arc::default(), 0), Instant::now());
        let read = async {
            for second in 0..1000 {
                sleep(SECOND).await;
                progress.received(bytes_each_second(second));
            }
        };
        tokio::select! { () = read => {}, () = progress.stall() => {} }
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_lasts_while_it_moves_enough_and_no_longer() {
        assert_eq!(life(|_| 20_000).await, 1000);
        assert_eq!(life(|_| 1).await, 15);
        assert_eq!(life(|second| if second < 100 { 1 << 30 } else { 0 }).await, 115);
    }
}
