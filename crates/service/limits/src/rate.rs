//! So much in a period.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A large draw is made in turns of this length, so that a small one does not wait for all of it.
const TURN: Duration = Duration::from_millis(5);

/// A rate, shared in order of arrival.
pub struct Rate {
    amount: u64,
    period: Duration,
    /// Only the head of this queue books time, so whoever gives up waiting leaves no debt behind.
    queue: tokio::sync::Mutex<()>,
    paid_off: Mutex<Instant>,
}

impl Rate {
    /// So much in each period. After a quiet period all of it can be had at once.
    pub fn new(amount: u64, period: Duration) -> Self {
        Self { amount, period, queue: Default::default(), paid_off: Instant::now().into() }
    }

    /// Returns once `amount` has been paid for.
    pub async fn draw(&self, mut amount: u64) {
        let each_turn = (self.amount as f64 * TURN.div_duration_f64(self.period)).ceil() as u64;
        while amount > 0 {
            let _head = self.queue.lock().await;
            let paid_off = self.charge(amount.min(each_turn));
            if paid_off > Instant::now() + self.period {
                sleep_until(paid_off - self.period).await;
            }
            amount = amount.saturating_sub(each_turn);
        }
    }

    /// Takes `amount` if that needs no wait, and says whether it did.
    pub fn try_draw(&self, amount: u64) -> bool {
        let mut paid_off = self.paid_off.lock().expect("no holder panics");
        let (now, price) = (Instant::now(), self.price(amount));
        let fits = now.max(*paid_off) + price <= now + self.period;
        if fits {
            *paid_off = now.max(*paid_off) + price;
        }
        fits
    }

    /// Makes later draws wait for `amount`, and returns when it will be paid off.
    pub fn charge(&self, amount: u64) -> Instant {
        let mut paid_off = self.paid_off.lock().expect("no holder panics");
        *paid_off = Instant::now().max(*paid_off) + self.price(amount);
        *paid_off
    }

    fn price(&self, amount: u64) -> Duration {
        self.period.mul_f64(amount as f64 / self.amount as f64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::timeout;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn it_is_one_for_all_and_a_small_draw_waits_only_one_round() {
        let (rate, start) = (Arc::new(Rate::new(1000, SECOND)), Instant::now());
        let draw = |rate: Arc<Rate>| async move { rate.draw(1000).await };
        let flood: JoinSet<_> = (0..50).map(|_| draw(rate.clone())).collect();
        tokio::time::sleep(SECOND).await;
        assert!(timeout(52 * TURN, rate.draw(1)).await.is_ok());
        flood.join_all().await;
        assert_eq!(start.elapsed().as_secs(), 49);
    }
}
