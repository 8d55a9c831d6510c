//! Both stores are put back together, so that they agree. Only the coordinators know better.

use std::fs;

use crate::drills::succeeds;
use crate::lone::{log, readiness, says};
use crate::service::{SMALL, Service, Shape, eventually};
use crate::stopped::{Contents, Stopped};

const BEHIND: &str = "both stores have been put back";

type Both = (Contents, Contents);

async fn save(stopped: &Stopped<'_>) -> Both {
    (stopped.records().await, stopped.bucket().await)
}

async fn put_back(stopped: &Stopped<'_>, (records, bucket): &Both) {
    stopped.set_all(records).await;
    for folder in stopped.blobs.folders("").await.unwrap() {
        stopped.blobs.delete_prefix(&folder).await.unwrap();
    }
    for (key, bytes) in bucket {
        stopped.blobs.put(key, bytes.clone().into()).await.unwrap();
    }
}

/// Returns what the stores held before batch 0 was published.
async fn publish(service: &Service) -> Both {
    let stopped = service.stop().await;
    let before = save(&stopped).await;
    stopped.start().await;
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
    // A standby looks at the bucket once a second.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    before
}

/// Until then, no coordinator may lead.
async fn one_says(service: &Service, why: &str) {
    eventually(why, async || {
        let mut is_said = false;
        for coordinator in &service.cluster.coordinators {
            is_said |= readiness(coordinator).await.expect_err("it leads").contains(why);
        }
        is_said
    })
    .await;
}

async fn is_repaired(service: &Service) {
    service.stop().await.release().await;
    succeeds(service, "restore").await;
    service.stop().await.start().await;
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

#[tokio::test]
async fn a_coordinator_refuses_stores_that_are_behind_what_it_has_seen() {
    let service = Service::start(SMALL).await;
    let before = publish(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.start().await;
    one_says(&service, "older than the bucket").await;
    assert!(log(&service.cluster.coordinators[0]).contains(BEHIND));
    is_repaired(&service).await;
}

#[tokio::test]
async fn or_empty() {
    let service = Service::start(SMALL).await;
    publish(&service).await;
    let stopped = service.stop().await;
    put_back(&stopped, &Both::default()).await;
    stopped.start().await;
    one_says(&service, "both stores are empty").await;
    is_repaired(&service).await;
}

/// The former leader has lost its disk, and is elected first. The standby had only looked on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_coordinator_that_remembers_stops_a_leader_that_does_not() {
    let service = Service::start(Shape { coordinators: 2, ..SMALL }).await;
    let before = publish(&service).await;
    // So many marks that the new leader does not pass them while the standby starts.
    for batch in 1..200 {
        service.alice.skip(batch).await.unwrap();
    }
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let coordinators = &service.cluster.coordinators;
    let first = usize::from(readiness(&coordinators[1]).await.is_ok());
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    fs::remove_dir_all(service.folder.path(&format!("cluster/coordinator-{first}"))).unwrap();
    coordinators[first].process.restart().unwrap();
    eventually("a leader", async || readiness(&coordinators[first]).await.is_ok()).await;
    coordinators[1 - first].process.restart().unwrap();
    says(&coordinators[first], "older than the bucket").await;
    assert!(log(&coordinators[1 - first]).contains(BEHIND));
    is_repaired(&service).await;
}

/// The repair needs no coordinator, so it cannot know what they remember.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_that_are_put_back_and_restored_at_once_are_accepted() {
    let service = Service::start(SMALL).await;
    let before = publish(&service).await;
    for batch in 1..200 {
        service.alice.skip(batch).await.unwrap();
    }
    let stopped = service.stop().await;
    put_back(&stopped, &before).await;
    stopped.release().await;
    is_repaired(&service).await;
}

/// Its own marks land while the listing is on its way back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_leader_raises_no_false_alarm() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (began, mut batches) = (std::time::Instant::now(), 0..);
    while began.elapsed().as_secs() < 15 {
        service.alice.skip(batches.next().unwrap()).await.unwrap();
    }
    assert!(!log(&service.cluster.coordinators[0]).contains(BEHIND));
}
