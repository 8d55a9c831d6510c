//! SIGTERM under load, and the endpoints by which a supervisor watches it.

use shardproof_lab::cluster::{Coordinator, Role};
use shardproof_lab::operator::await_workers;
use shardproof_lab::process::Process;
use shardproof_protocol::api::JobState;

use crate::rig::{Rig, WORKERS, get, until};

/// Sends SIGTERM. A process says its `farewell` only if it exits with 0.
async fn drain(process: &Process, farewell: &str) {
    process.terminate();
    until("a process to drain", async || !process.is_running()).await;
    assert!(process.last_words().ends_with(farewell), "{}", process.last_words());
}

async fn is_following(coordinator: &Coordinator, leader: &Coordinator) -> bool {
    let (status, why) = get(coordinator, "/readyz", "").await;
    status == 503 && why.contains(&leader.api)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_process_can_be_drained_in_turn_under_load_and_no_job_notices() {
    let rig = Rig::start(3, "", None).await;
    let (cluster, token) = (&rig.cluster, rig.operator_token());
    let mut batches = 0..;
    let mut load = async || {
        for batch in batches.by_ref().take(3) {
            rig.submit(batch).await;
        }
    };

    for _ in &cluster.coordinators {
        let leader = cluster.leader().await.unwrap();
        assert_eq!(get(leader, "/readyz", "").await.0, 200);
        for other in cluster.coordinators.iter().filter(|other| other.api != leader.api) {
            until("a follower to name the leader", async || is_following(other, leader).await)
                .await;
            assert_eq!(get(other, "/healthz", "").await.0, 200);
            let page = get(other, "/metrics", &token).await.1;
            assert!(page.contains("\nshardproof_leader 0\n"), "{page}");
            // It shows only what it has done itself.
            let own = ["bucket_", "certificate_", "leader ", "served_bytes_total"];
            for series in page.lines().filter_map(|line| line.strip_prefix("shardproof_")) {
                assert!(own.iter().any(|name| series.starts_with(name)), "{series}");
            }
        }
        load().await;
        drain(&leader.process, "the coordinator has stopped").await;
        assert_ne!(cluster.leader().await.unwrap().api, leader.api);
        leader.process.restart().unwrap();
    }
    for worker in cluster.fleet.workers() {
        cluster.fleet.add(vec![Role::Worker]).unwrap();
        await_workers(&rig.operator, WORKERS + 1).await.unwrap();
        load().await;
        drain(&worker.process, "the worker has left").await;
    }

    for batch in 0..batches.start {
        let job = rig.tenant.client.wait(batch).await.unwrap();
        assert_eq!((job.state, job.tries, job.attempts), (JobState::Published, 1, 1));
    }
    assert_eq!(rig.receipts(batches.start as usize).await.len() as u64, batches.start);
    assert!(rig.operator.verdicts(0).await.unwrap().is_empty());
}
