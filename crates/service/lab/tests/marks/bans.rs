//! A verdict that no mark holds would be lost with the metadata store, so nothing shows it.

use std::time::Duration;

use shardproof_coordinator::Leader;
use shardproof_protocol::Order;
use shardproof_protocol::api::{ErrorCode, SpanOutcome, WorkerState};
use tokio::time::sleep;

use crate::bucket::Fate;
use crate::rig::{Orders, Site, TENANT, identity, knock, published, truth};

/// Each way in which the ban of worker 0 is shown.
async fn signs(leader: &Leader, told: &Orders) -> Vec<&'static str> {
    let is_dismissed = told.lock().unwrap().iter().any(|it| matches!(it, Order::Dismiss { .. }));
    let (workers, timeline) = (leader.workers().await, leader.timeline(TENANT, 0).await);
    let signs = [
        ("dismissal", is_dismissed),
        ("login", knock(leader, identity(0).address()).await == Err(ErrorCode::Forbidden)),
        ("workers", workers.unwrap().iter().any(|it| it.state == WorkerState::Faulty)),
        ("feed", leader.verdicts(0, 1).await.is_ok_and(|page| !page.is_empty())),
        ("overview", leader.overview().await.unwrap().verdicts > 0),
        ("timeline", timeline.unwrap().spans.iter().any(|it| it.outcome == SpanOutcome::Lie)),
    ];
    signs.into_iter().filter(|(_, is_shown)| *is_shown).map(|(sign, _)| sign).collect()
}

#[tokio::test(start_paused = true)]
async fn nothing_shows_a_ban_until_a_mark_holds_its_verdict() {
    let site = Site::new().await;
    // Evidence is stored just before its verdict is committed.
    let mut has_evidence = false;
    site.bucket.obey(move |request| {
        has_evidence |= request.starts_with("PUT evidence/");
        let is_refused = has_evidence && request.starts_with("PUT deployment/");
        if is_refused { Fate::Refused(0) } else { Fate::Served }
    });
    site.lead(async |leader| {
        let told = site.add_worker(&leader, 0, |request| Some(request.place.chunk ^ 1)).await;
        site.add_worker(&leader, 1, truth).await;
        site.submit(&leader).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(signs(&leader, &told).await, [""; 0]);
        assert_eq!(knock(&leader, identity(0).address()).await, Err(ErrorCode::Unavailable));

        site.bucket.obey(|_| Fate::Served);
        published(&leader, 0).await;
        assert_eq!(signs(&leader, &told).await.len(), 6);
    })
    .await;
}
