//! An archived page of verdicts whose every read is slow to fail is never believed to be damaged.

use std::time::Duration;

use shardproof_coordinator::records::{VERDICTS_A_PAGE, key, put};
use shardproof_coordinator::{Restore, host::OperatingSystem};
use shardproof_digest::Digest;
use shardproof_protocol::api::ErrorCode::{Forbidden, Unavailable};
use shardproof_protocol::{Id, JobName};
use shardproof_store::{MARKS, Write};
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::rig::{Site, TENANT, eventually, identity, knock, published, truth};

/// Each worker below this is a convict, and the last of them is not archived.
const HONEST: u64 = VERDICTS_A_PAGE + 1;

async fn with_an_archived_page() -> Site {
    let (site, job) =
        (Site::new().await, JobName { tenant: TENANT.into(), batch: 0, run: Id::default() });
    let verdict = |number| {
        let worker = identity(number).address();
        let fields = (number, worker, &job, 0u32, "wires", Digest::default(), 0u64);
        put(key::verdict(number, worker), &fields)
    };
    site.commit((0..HONEST).map(verdict).collect()).await;
    site.lead(async |_| sleep(Duration::from_secs(1)).await).await;
    site
}

fn spoil_the_page(site: &Site) {
    let is_page = |request: &str| request.contains(key::VERDICT_PAGES);
    site.bucket.obey(move |it| if is_page(it) { Fate::Refused(5000) } else { Fate::Served });
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_slow_to_fail_stops_no_job_and_lifts_no_ban() {
    let site = with_an_archived_page().await;
    spoil_the_page(&site);
    site.lead(async |leader| {
        site.add_worker(&leader, HONEST, truth).await;
        site.submit(&leader).await;
        published(&leader, 0).await;
        eventually(async || leader.receipts(0, 1).await.unwrap().len() == 1).await;
        for convict in 0..VERDICTS_A_PAGE {
            assert_eq!(knock(&leader, identity(convict).address()).await, Err(Forbidden));
        }
        assert_eq!(knock(&leader, identity(VERDICTS_A_PAGE).address()).await, Err(Forbidden));
        assert_eq!(leader.verdicts(0, 1000).await.unwrap_err().code, Unavailable);
        assert_eq!(leader.verdicts(VERDICTS_A_PAGE, 1000).await.unwrap().len(), 1);
        assert_eq!(leader.verdict_with(Digest([1; 32])).await.unwrap_err().code, Unavailable);
        assert_eq!(leader.workers().await.unwrap_err().code, Unavailable);

        site.bucket.obey(|_| Fate::Served);
        eventually(async || leader.verdicts(0, 1000).await.is_ok()).await;
        assert_eq!(knock(&leader, identity(0).address()).await, Err(Forbidden));
        assert_eq!(leader.verdicts(0, 1000).await.unwrap().len() as u64, HONEST);
        assert_eq!(leader.workers().await.unwrap().len() as u64, HONEST + 1);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_page_of_format_7_keeps_everybody_out_until_one_leader_has_read_it() {
    let (site, honest) = (with_an_archived_page().await, identity(HONEST).address());
    site.commit(vec![put(key::verdict_page_count(), &1u64), Write::Delete(key::convicts(0))]).await;
    spoil_the_page(&site);
    site.lead(async |leader| assert_eq!(knock(&leader, honest).await, Err(Unavailable))).await;
    site.bucket.obey(|_| Fate::Served);
    site.lead(async |leader| assert_eq!(knock(&leader, honest).await, Ok(()))).await;
    spoil_the_page(&site);
    site.lead(async |leader| assert_eq!(knock(&leader, honest).await, Ok(()))).await;
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_lost_lifts_no_ban_and_is_read_when_it_comes_back() {
    let (site, mut copies) = (with_an_archived_page().await, Vec::new());
    let blobs = site.bucket.contents();
    for folder in ["archive", "archive/copy"] {
        let name = format!("{folder}/{}", key::verdict_page(0));
        copies.push((blobs.get_if(&name, |_| true).await.unwrap(), name.clone()));
        blobs.put(&name, "damaged".into()).await.unwrap();
    }
    site.lead(async |leader| {
        assert_eq!(knock(&leader, identity(0).address()).await, Err(Forbidden));
        assert_eq!(knock(&leader, identity(HONEST).address()).await, Ok(()));
        for (bytes, name) in &copies {
            blobs.put(name, bytes.clone()).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(knock(&leader, identity(0).address()).await, Err(Forbidden));
        assert_eq!(leader.verdicts(0, 1000).await.unwrap().len() as u64, HONEST);
        assert_eq!(leader.overview().await.unwrap().unreadable_records, 0);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_filter_of_format_8_keeps_only_the_convicts_of_an_unread_page_out() {
    let (site, mut filter) = (with_an_archived_page().await, vec![0u8; 1 << 13]);
    let convicts = Vec::from_iter((0..VERDICTS_A_PAGE).map(|it| identity(it).address()));
    for pair in convicts.iter().flat_map(|it| it.0[..6].chunks(2)) {
        let bit = u16::from_le_bytes([pair[0], pair[1]]);
        filter[usize::from(bit / 8)] |= 1 << (bit % 8);
    }
    let count = put(key::verdict_page_count(), &(1u64, Some(filter)));
    site.commit(vec![count, Write::Delete(key::convicts(0))]).await;
    spoil_the_page(&site);
    site.lead(async |leader| {
        for &convict in &convicts {
            assert_eq!(knock(&leader, convict).await, Err(Unavailable));
        }
        assert_eq!(knock(&leader, identity(HONEST).address()).await, Ok(()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_the_archive_alone_lists_the_convicts_of_each_page() {
    let (mut site, empty) = (with_an_archived_page().await, Site::new().await);
    site.bucket.contents().delete_prefix(MARKS).await.unwrap();
    site.metadata = empty.metadata.clone();
    let term = site.metadata.lead("").await.unwrap();
    let restore = Restore { accept_loss: true, replace: true, ..Restore::default() };
    restore.run(term.clone(), site.bucket.blobs(), &OperatingSystem).await.unwrap();
    term.resign().await;
    spoil_the_page(&site);
    site.lead(async |leader| {
        assert_eq!(knock(&leader, identity(HONEST).address()).await, Ok(()));
        assert_eq!(knock(&leader, identity(0).address()).await, Err(Forbidden));
    })
    .await;
}
