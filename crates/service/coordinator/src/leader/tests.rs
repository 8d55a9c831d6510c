//! A real driver, over a store that keeps nothing.

use std::future::pending;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardproof_protocol::Identity;
use shardproof_store::{Blobs, Error, Term, Write};
use shardproof_system::KeyFile;

use super::*;
use crate::Policy;

enum Store {
    Stalled,
    Prompt,
}

#[async_trait::async_trait]
impl Term for Store {
    fn epoch(&self) -> u64 {
        1
    }

    async fn commit(&self, _: Vec<Write>) -> std::result::Result<(), Error> {
        match self {
            Self::Stalled => pending().await,
            Self::Prompt => Ok(()),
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

async fn leader_over(store: Store) -> Leader {
    let resources = Resources::new(Blobs::in_memory(), Blobs::in_memory(), Identity::generate());
    let driver = Driver::recover(Vec::new(), resources.clone(), Policy::default()).await.unwrap();
    let (inbox, calls) = mpsc::channel(8);
    tokio::spawn(driver.run(Arc::new(store), calls));
    Leader::new(inbox, resources, 1)
}

pub(crate) async fn leader() -> Leader {
    leader_over(Store::Prompt).await
}

#[tokio::test(start_paused = true)]
async fn callers_who_hang_up_cannot_pile_up_writes() {
    let (leader, taken) = (leader_over(Store::Stalled).await, Arc::new(AtomicUsize::new(0)));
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
    let resources = Resources::new(Blobs::in_memory(), Blobs::in_memory(), Identity::generate());
    let (inbox, _untaken) = mpsc::channel(8);
    let leader = Leader::new(inbox, resources, 1);
    tokio::time::sleep(STALL).await;
    assert!(leader.check_heartbeat().await.unwrap_err().message.contains("stalled"));
}
