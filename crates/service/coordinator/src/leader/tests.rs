//! A real driver, over a store that keeps nothing.

use std::future::pending;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardproof_protocol::Identity;
use shardproof_store::{Blobs, Error, HighWaterMark, Term, Write};
use shardproof_system::KeyFile;

use super::*;
use crate::Policy;

#[derive(Default)]
struct Store {
    is_stalled: AtomicBool,
}

#[async_trait::async_trait]
impl Term for Store {
    fn epoch(&self) -> u64 {
        1
    }

    async fn commit(&self, _: Vec<Write>) -> std::result::Result<(), Error> {
        match self.is_stalled.load(Relaxed) {
            true => pending().await,
            false => Ok(()),
        }
    }

    async fn scan(&self, _: &str) -> std::result::Result<Vec<(String, Vec<u8>)>, Error> {
        Ok(Vec::new())
    }

    async fn lost(&self) {
        pending().await
    }

    async fn resign(&self) {}
}

pub(crate) async fn log(term: Arc<dyn Term>, blobs: Blobs) -> Arc<DurableLog> {
    let seen = HighWaterMark::default().founding(true);
    DurableLog::open(term, blobs, crate::worth, 0, seen).await.unwrap().0
}

/// A leader whose store has stalled, and the calls that it makes.
async fn leader() -> (Leader, mpsc::Receiver<Posted>) {
    let resources = Resources::new(Blobs::in_memory(), Blobs::in_memory(), Identity::generate());
    let (store, (inbox, calls)) = (Arc::new(Store::default()), mpsc::channel(8));
    let log = log(store.clone(), resources.blobs.clone()).await;
    store.is_stalled.store(true, Relaxed);
    (Leader::new(inbox, resources, log), calls)
}

#[tokio::test(start_paused = true)]
async fn callers_who_hang_up_cannot_pile_up_writes() {
    let ((leader, calls), taken) = (leader().await, Arc::new(AtomicUsize::new(0)));
    let driver = Driver::recover(Vec::new(), leader.resources.clone(), Policy::default()).await;
    tokio::spawn(driver.unwrap().run(leader.log.clone(), calls));
    for _ in 0..3 * CALLS_AT_ONCE {
        let taken = taken.clone();
        let skip = leader
            .call(move |core| core.ledger(|l| l.skip("eve", taken.fetch_add(1, Relaxed) as u64)));
        assert!(tokio::time::timeout(Duration::from_millis(1), skip).await.is_err());
    }
    assert_eq!(taken.load(Relaxed), CALLS_AT_ONCE);
}

#[tokio::test(start_paused = true)]
async fn a_core_that_takes_no_calls_has_no_pulse() {
    let (leader, _untaken) = leader().await;
    tokio::time::sleep(STALL).await;
    assert!(leader.check_heartbeat().await.unwrap_err().message.contains("stalled"));
}
