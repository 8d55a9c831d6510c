//! What an idle service asks of its bucket, and what its standbys still notice.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use shardproof_store::{HighWaterMark, MARKS};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::rig::{Site, TENANT};

fn watch(site: &Site) -> HighWaterMark {
    let (dir, blobs) = (TempDir::new().unwrap(), site.bucket.blobs());
    let seen = HighWaterMark::load(&dir.path().join("seen"), "bucket");
    let watching = seen.clone();
    tokio::spawn(async move { watching.keep_up(&blobs, dir.path().join("seen")).await });
    seen
}

#[tokio::test(start_paused = true)]
async fn three_idle_coordinators_write_or_list_about_once_a_second() {
    let (site, dear) = (Site::new().await, Arc::new(AtomicU64::new(0)));
    let _coordinators = [0; 3].map(|_| watch(&site));
    site.lead(async |_| {
        sleep(Duration::from_secs(60)).await;
        let count = dear.clone();
        site.bucket.obey(move |request| {
            count.fetch_add(u64::from(!request.starts_with("GET")), Relaxed);
            Fate::Served
        });
        sleep(Duration::from_secs(100)).await;
    })
    .await;
    assert!((50..100).contains(&dear.load(Relaxed)), "{dear:?}");
}

#[tokio::test(start_paused = true)]
async fn a_standby_lists_again_within_a_second_once_its_mark_is_gone_or_work_begins() {
    let (site, second) = (Site::new().await, Duration::from_millis(1010));
    let standby = watch(&site);
    site.lead(async |leader| {
        sleep(Duration::from_secs(30)).await;
        assert!(standby.is_idle());
        for batch in 0..2 {
            leader.skip(TENANT, batch, None).await.unwrap();
        }
        sleep(second).await;
        assert!(!standby.is_idle());
        sleep(Duration::from_secs(30)).await;
    })
    .await;
    assert!(standby.is_idle());
    site.bucket.contents().delete_prefix(MARKS).await.unwrap();
    sleep(second).await;
    assert!(!standby.is_idle());
}
