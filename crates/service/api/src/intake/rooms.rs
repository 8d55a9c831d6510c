//! The memory that all tenants' calculators share.
//!
//! A calculator may run for hours within its fuel, so work that has waited for a turn *evicts* work
//! that has run for at least as long. Evicted work starts again, and its next turn is twice as long,
//! so two pieces of work cannot evict each other for ever. The oldest is never evicted, so all work
//! ends. Nothing may take over half the memory, so the oldest keeps nobody out.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardproof_limits::{Limit, Permit};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// The turn of work that has never been evicted.
pub const FIRST_TURN: Duration = Duration::from_secs(10);

/// The oldest comes first.
type Occupants = Arc<Mutex<BTreeMap<u64, Occupant>>>;

pub struct Rooms {
    all_mib: u32,
    memory: Limit,
    /// Only the head of the queue evicts, so nothing is evicted while the queue moves by itself.
    head: tokio::sync::Mutex<()>,
    occupants: Occupants,
}

struct Occupant {
    mib: u32,
    since: Instant,
    notice: Arc<Notify>,
}

/// Some of the memory, until it is dropped.
pub struct Lease {
    number: u64,
    notice: Arc<Notify>,
    occupants: Occupants,
    _memory: Permit,
}

impl Rooms {
    pub fn new(all_mib: u32) -> Self {
        let memory = Limit::new(all_mib.into());
        Self { all_mib, memory, head: <_>::default(), occupants: <_>::default() }
    }

    /// `mib` is at most half of all. It evicts only work that has run for a `turn`.
    pub async fn lease(&self, mib: u32, turn: Duration) -> Lease {
        loop {
            let _head = self.head.lock().await;
            let in_vain = async {
                sleep(FIRST_TURN).await;
                if self.evict(mib, turn) {
                    pending().await
                }
            };
            tokio::select! {
                biased;
                memory = self.memory.take(mib.into()) => {
                    return self.occupy(mib, memory);
                }
                // Work further back may have a shorter turn.
                () = in_vain => {}
            }
        }
    }

    /// Gives notice to the youngest occupants, if that makes enough room.
    fn evict(&self, mib: u32, turn: Duration) -> bool {
        let occupants = self.occupants.lock().expect("no holder panics");
        let mut free = self.all_mib - occupants.values().map(|it| it.mib).sum::<u32>();
        let mut evicted = Vec::new();
        for occupant in occupants.values().skip(1).rev() {
            if free < mib && occupant.since.elapsed() >= turn {
                free += occupant.mib;
                evicted.push(occupant);
            }
        }
        if free >= mib {
            evicted.iter().for_each(|it| it.notice.notify_one());
        }
        free >= mib
    }

    fn occupy(&self, mib: u32, _memory: Permit) -> Lease {
        let mut occupants = self.occupants.lock().expect("no holder panics");
        let number = occupants.last_key_value().map_or(0, |(last, _)| last + 1);
        let notice = Arc::new(Notify::new());
        occupants.insert(number, Occupant { mib, since: Instant::now(), notice: notice.clone() });
        Lease { number, notice, occupants: self.occupants.clone(), _memory }
    }
}

impl Lease {
    /// Ends once other work needs this memory.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        self.notice.clone().notified_owned()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.occupants.lock().expect("no holder panics").remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// How long it took, and how often it was evicted.
    async fn work(rooms: &Rooms, mib: u32, length: Duration) -> (Duration, u32) {
        let (start, mut evictions) = (Instant::now(), 0);
        loop {
            let lease = rooms.lease(mib, FIRST_TURN * 2u32.saturating_pow(evictions)).await;
            if timeout(length, lease.evicted()).await.is_err() {
                return (start.elapsed(), evictions);
            }
            evictions += 1;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_that_fills_the_memory_keeps_nobody_out_and_ends_too() {
        let rooms = Rooms::new(8);
        let long = join_all([(); 3].map(|()| work(&rooms, 4, HOUR)));
        let brief = async {
            for _ in 0..200 {
                sleep(4 * FIRST_TURN).await;
                let (took, _) = work(&rooms, 4, FIRST_TURN / 2).await;
                assert!(took < 4 * FIRST_TURN, "{took:?}");
            }
        };
        let (long, ()) = tokio::join!(long, brief);
        assert_eq!(long[0], (HOUR, 0));
        assert!(long.iter().all(|&(took, _)| took < 4 * HOUR), "{long:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_evicted_while_the_queue_moves() {
        let rooms = Rooms::new(8);
        let all = join_all([(); 50].map(|()| work(&rooms, 3, FIRST_TURN / 2))).await;
        assert!(all.iter().all(|&(_, evictions)| evictions == 0));
    }
}
