//! A full leader finishes the jobs that it has before it takes more witnesses.

use std::collections::BTreeMap;
use std::time::Duration;

use shardproof_protocol::api::{ApiError, ErrorCode};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Leader, Result, term_over};

/// A batch is held only while its tenant's earlier ones move on at least so often.
const STANDSTILL: Duration = Duration::from_secs(30);

/// Which batches are held. The core's driver keeps it up to date.
#[derive(Default, PartialEq)]
pub(crate) struct Held {
    /// Each tenant's first. It is empty unless the leader has lately been full.
    pub from: BTreeMap<String, u64>,
    /// Each that waits has a connection, so later ones are refused, as by a full queue.
    pub at_most: u64,
}

impl Leader {
    /// Returns once the tenant should send this batch.
    pub async fn await_room(&self, tenant: &str, batch: u64) -> Result<()> {
        let frontier = self.peek_ledger(tenant, |l, t| Ok(l.next_batch(t)));
        tokio::select! {
            biased;
            room = await_room(self.held.subscribe(), tenant, batch, frontier) => room,
            () = self.ended() => Err(term_over()),
        }
    }
}

/// `held` may be a quarter of a second old. So a refusal first asks for the tenant's `frontier`, which
/// a start moves by any number at once.
async fn await_room(
    mut held: watch::Receiver<Held>,
    tenant: &str,
    batch: u64,
    frontier: impl Future<Output = Result<u64>>,
) -> Result<()> {
    let ahead = |held: &Held| batch.checked_sub(*held.from.get(tenant)?);
    loop {
        let (before, at_most) = {
            let held = held.borrow();
            (ahead(&held), held.at_most)
        };
        match before {
            None => return Ok(()),
            Some(ahead) if ahead >= at_most => {
                if frontier.await.is_ok_and(|frontier| batch <= frontier) {
                    return Ok(());
                }
                let message = format!("the leader is full, and {ahead} earlier batches wait");
                return Err(ApiError::new(ErrorCode::QueueFull, message).retry_after(1000));
            }
            Some(_) => {}
        }
        if timeout(STANDSTILL, held.wait_for(|now| ahead(now) < before)).await.is_err() {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::ok};
    use tokio::time::{Instant, sleep};

    use super::*;

    fn from(batch: u64) -> Held {
        Held { from: [("busy".into(), batch)].into(), at_most: 64 }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_tenants_later_batches_wait_and_those_beyond_its_queue_are_refused() {
        let held = watch::Sender::new(from(5));
        let at_once = |tenant, batch| {
            let room = await_room(held.subscribe(), tenant, batch, ok(0)).now_or_never();
            room.map(|room| room.map_err(|refusal| refusal.code))
        };
        assert_eq!([at_once("busy", 4), at_once("other", 9)], [Some(Ok(())); 2]);
        assert_eq!([at_once("busy", 5), at_once("busy", 68)], [None; 2]);
        assert_eq!(at_once("busy", 69), Some(Err(ErrorCode::QueueFull)));
    }

    #[tokio::test]
    async fn the_first_batch_of_a_tenant_that_has_just_started_is_not_refused() {
        let before_the_start = watch::Sender::new(from(3));
        let room = await_room(before_the_start.subscribe(), "busy", 1000, ok(1000));
        assert_eq!(room.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_waits_for_as_long_as_earlier_ones_move_on() {
        for (last, waited) in [(from(9), 4), (Held::default(), 4), (from(8), 5)] {
            let (held, began) = (watch::Sender::new(from(5)), Instant::now());
            let move_on = async {
                for now in [from(6), from(7), from(8), last] {
                    sleep(STANDSTILL / 2).await;
                    held.send_replace(now);
                }
            };
            let (room, ()) = tokio::join!(await_room(held.subscribe(), "busy", 8, ok(0)), move_on);
            assert_eq!((room, began.elapsed()), (Ok(()), waited * STANDSTILL / 2));
        }
    }
}
