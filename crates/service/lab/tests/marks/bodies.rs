//! What becomes of the bodies that a leader has only in memory.

use std::time::Duration;

use shardproof_coordinator::keys::JOURNALS;
use shardproof_coordinator::records::key;
use shardproof_protocol::Request;
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::rig::{Site, TENANT, eventually, identity, published, truth};
use crate::trailing::{destroy, requests};

fn lies_in_the_table(request: &Request) -> Option<u32> {
    match request.query.name() {
        "open" => None,
        "table" => Some(request.place.chunk ^ 1),
        _ => truth(request),
    }
}

fn never_opens(request: &Request) -> Option<u32> {
    truth(request).filter(|_| request.query.name() != "open")
}

async fn stored(site: &Site) -> usize {
    site.bucket.contents().list(JOURNALS).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stops_stores_them_first_so_the_next_asks_for_none_again() {
    let site = Site::new().await;
    site.lead(async |leader| {
        let told = site.add_worker(&leader, 0, never_opens).await;
        site.submit(&leader).await;
        eventually(async || requests(&told).iter().any(|it| it.query.name() == "open")).await;
        assert_eq!(stored(&site).await, 0);
        site.bucket.obey(|_| Fate::Delayed(100));
    })
    .await;
    assert_eq!(stored(&site).await, 1);
    site.lead(async |leader| {
        let told = site.add_worker(&leader, 1, truth).await;
        published(&leader, 0).await;
        assert!(requests(&told).iter().all(|it| it.query.name() == "open"));
    })
    .await;
}

/// The body was never stored, so the mark has the only copy of the signature.
#[tokio::test(start_paused = true)]
async fn a_liar_is_convicted_though_both_copies_of_its_entry_are_destroyed() {
    let (site, mut last) = (Site::new().await, String::new());
    let body = format!("PUT {JOURNALS}/");
    site.bucket.obey(move |it| if it.starts_with(&body) { Fate::Refused(0) } else { Fate::Served });
    site.lead(async |leader| {
        let told = site.add_worker(&leader, 0, lies_in_the_table).await;
        site.submit(&leader).await;
        eventually(async || requests(&told).iter().any(|it| it.query.name() == "open")).await;
        sleep(Duration::from_secs(2)).await;
        let passed = leader.job(TENANT, 0).await.unwrap().barriers_passed;
        last = key::entry(requests(&told)[0].job.run, passed as usize - 1);
        assert_eq!(leader.verdicts(0, 1).await.unwrap(), []);
    })
    .await;
    site.bucket.obey(|_| Fate::Served);
    assert_eq!(stored(&site).await, 0);
    destroy(&site, last).await;
    site.lead(async |leader| {
        site.add_worker(&leader, 1, truth).await;
        published(&leader, 0).await;
        assert_eq!(leader.verdicts(0, 9).await.unwrap()[0].worker, identity(0).address());
    })
    .await;
}
