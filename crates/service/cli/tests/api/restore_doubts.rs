//! What `restore` cannot know: whether a job was replaced, and whether it is only a rehearsal.

use std::fs;

use serde_json::json;
use shardproof_coordinator::records::{RunRecord, decode, key};
use shardproof_lab::cluster::Role;
use shardproof_protocol::api::{FailureCode, JobState};
use shardproof_store::Envelope;

use crate::restoring::restore_with_loss_and;
use crate::service::{SMALL, Service, Shape};
use crate::stopped::Stopped;

const IDLE: Shape = Shape { workers: 0, ..SMALL };

/// Loses the bucket, restores the backup, and sees that just these batches are named and failed.
async fn restore_doubting(service: &Service, stopped: Stopped<'_>, batches: &[u64]) {
    fs::remove_dir_all(service.disk("blobs")).unwrap();
    fs::create_dir(service.disk("blobs")).unwrap();
    let backup = service.folder.path("backup");
    let flags = ["--replace", "--from", backup.to_str().unwrap()];
    let restored = restore_with_loss_and(&flags, service, stopped).await;
    for &batch in batches {
        assert_eq!(service.alice.status(batch).await.unwrap().state, JobState::Failed);
    }
    let keys = Vec::from_iter(batches.iter().map(|&batch| key::job("alice", batch)));
    assert_eq!(restored["in_doubt"], json!(keys));
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
}

#[tokio::test]
async fn a_replaced_job_that_both_copies_and_the_backup_have_does_not_run_again() {
    let service = Service::start(IDLE).await;
    service.submit(0, 0).await.unwrap();
    service.submit(1, 1).await.unwrap();
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    let stopped = service.stop().await;
    let old = stopped.records().await;
    stopped.start().await;
    service.alice.cancel(0).await.unwrap();
    service.submit(0, 10).await.unwrap();

    let (stopped, job) = (service.stop().await, key::job("alice", 0));
    for copy in [format!("copy/{job}"), job] {
        stopped.set(&copy, Some(old[&copy].clone())).await;
    }
    restore_doubting(&service, stopped, &[0, 1]).await;
    service.submit(0, 10).await.unwrap();
    service.proved(0, 10).await;
    // The same witness starts a run too, and the run that the restore ended gets its receipt.
    service.submit(1, 1).await.unwrap();
    service.proved(1, 1).await;
    let operator = service.cluster.operator().unwrap();
    crate::service::eventually("a receipt for each run of batch 1", async || {
        let receipts = operator.receipts(0).await.unwrap();
        receipts.iter().filter(|entry| entry.receipt.receipt.batch == 1).count() == 2
    })
    .await;
}

#[tokio::test]
async fn a_live_job_that_only_the_backup_has_is_retried_on_its_own_witness() {
    let service = Service::start(IDLE).await;
    service.submit(0, 0).await.unwrap();
    let stopped = service.stop().await;
    let mut old = stopped.records().await;
    stopped.start().await;
    service.alice.cancel(0).await.unwrap();
    for (batch, witness) in [(0, 10), (1, 1), (2, 2)] {
        service.submit(batch, witness).await.unwrap();
    }
    service.alice.cancel(2).await.unwrap();
    service.folder.run(0, "backup --dir cluster/coordinator-0 --out backup");

    // Without these two records, nothing shows that the snapshot is older than the backup.
    old.retain(|key, _| !["deployment", "terms"].contains(&key.trim_start_matches("copy/")));
    let stopped = service.stop().await;
    stopped.set_all(&old).await;
    restore_doubting(&service, stopped, &[0, 1, 2]).await;
    for (batch, witness) in [(0, 10), (1, 1)] {
        service.alice.retry(batch).await.unwrap();
        service.proved(batch, witness).await;
    }
    assert_eq!(service.settled(2).await.failure.unwrap().code, FailureCode::Cancelled);

    // The snapshot had the first run of batch 0 as live, and no job that came back names that run.
    let records = service.stop().await.records().await;
    for (key, bytes) in records.iter().filter(|(key, _)| key.starts_with(key::RUNS)) {
        let run: RunRecord = decode(Envelope::open(key, bytes).unwrap().value).unwrap();
        assert!(run.proved.is_some(), "{key} never ends");
    }
}

#[tokio::test]
async fn a_restore_onto_other_stores_must_be_told_whether_it_is_a_rehearsal() {
    let service = Service::start(IDLE).await;
    let folder = &service.folder;
    folder.run(0, "backup --dir cluster/coordinator-0 --out backup");
    folder.run(2, "restore --dir spare --from backup");
    folder.run(2, "restore --dir spare --from backup --accept-loss");
    folder.run(2, "restore --dir spare --from backup --replace --rehearsal");
    assert!(!folder.path("spare/blobs/keys").exists(), "it has begun to copy");
    folder.run(0, "restore --dir spare --from backup --rehearsal");
    // A real restore onto the stores of a rehearsal must not stay one in silence.
    folder.run(2, "restore --dir spare --from backup");
}

#[tokio::test]
async fn a_rehearsal_on_the_real_stores_is_refused() {
    let service = Service::start(IDLE).await;
    let stopped = service.stop().await;
    let before = stopped.records().await;
    stopped.release().await;
    service.folder.run(2, "restore --dir cluster/coordinator-0 --rehearsal");
    assert!(service.stop().await.records().await == before);
}
