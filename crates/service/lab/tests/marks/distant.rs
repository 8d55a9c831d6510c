//! The archive and the collector, with a bucket that is 80 ms away. Time is virtual.

use std::time::Duration;

use shardproof_coordinator::keys::{JOURNALS, journal};
use shardproof_coordinator::records::{FeedHead, Stored, key, put};
use shardproof_protocol::Id;
use shardproof_store::Archive;
use tokio::time::{Instant, sleep};

use crate::bucket::Fate;
use crate::rig::{Site, TENANT, eventually};

/// As many as stay in the metadata store.
const RECENT: u64 = 16;

async fn archived(site: &Site, folder: &str) -> u64 {
    site.bucket.contents().list(&format!("archive/{folder}")).await.unwrap().len() as u64
}

#[tokio::test(start_paused = true)]
async fn the_archive_takes_over_two_hundred_receipts_and_one_tenants_batches_a_second() {
    const EACH: u64 = 1000;
    let site = Site::new().await;
    let receipts = (0..EACH).map(|it| put(key::receipt(it), &Stored::Inline(Default::default())));
    let head = put(key::receipt_count(), &FeedHead { count: EACH, last: None });
    site.commit(receipts.chain([head]).collect()).await;
    site.bucket.obey(|_| Fate::Delayed(80));
    site.lead(async |leader| {
        let began = Instant::now();
        let skip = async |batch| {
            leader.call(move |it| it.ledger(|l| l.skip(TENANT, batch))).await.provisional()
        };
        futures::future::try_join_all((0..EACH).map(skip)).await.unwrap();
        for folder in ["receipt", "job"] {
            eventually(async || archived(&site, folder).await == EACH - RECENT).await;
        }
        assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
        sleep(Duration::from_secs(1)).await;
    })
    .await;
    let term = site.open().await;
    for folder in ["receipt/", "job/"] {
        let left = shardproof_store::Term::scan(&*term, folder).await.unwrap();
        assert_eq!(left.len() as u64, RECENT, "{folder}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_term_searches_only_for_the_first_job_that_it_archives_and_replaces_no_other_historys() {
    let site = Site::new().await;
    let foreign = key::job(TENANT, 9);
    let archive = Archive::of(site.open().await);
    assert_eq!(archive.add(&foreign, b"another").await, Ok(true));
    drop(archive);
    site.lead(async |leader| {
        let searches = || {
            let usage = leader.resources.blobs.usage();
            usage.get(&("get", "archive".into())).map_or(0, |it| it.requests)
        };
        let before = searches();
        for batch in 0..=RECENT + 9 {
            leader.skip("bob", batch, None).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!((archived(&site, "job/bob").await, searches() - before), (10, 2));
        for batch in 0..=RECENT + 9 {
            leader.skip(TENANT, batch, None).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        assert_eq!(archived(&site, &format!("job/{TENANT}")).await, 10);
        assert_eq!(leader.resources.archive.get(&foreign).await.unwrap(), b"another");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_collector_deletes_over_thirty_journals_a_second() {
    let site = Site::new().await;
    site.lead(async |_| {
        let blobs = site.bucket.contents();
        for run in 0..600u128 {
            let body = format!("{}/body", journal(Id(run.to_be_bytes())));
            blobs.put(&body, "replies".into()).await.unwrap();
        }
        site.bucket.obey(|_| Fate::Delayed(80));
        sleep(Duration::from_secs(20)).await;
        assert_eq!(blobs.list(JOURNALS).await.unwrap().len(), 0);
    })
    .await;
}
