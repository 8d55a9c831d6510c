//! A metadata store that loses its last moments, and a former owner that still writes to the bucket.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shardproof_coordinator::records::key;
use shardproof_lab::damage::Meddling;
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_store::Write;

use crate::lone::{OnS3, run_on};
use crate::registrations::await_archive;
use crate::restoring::restore_with_loss;
use crate::service::{SMALL, Service, Shape, code, eventually};
use crate::wrong_stores::refused;

const ARCHIVING: Shape = Shape { flags: "--recent-batches 1", ..SMALL };
const FILES: [&str; 2] = ["metadata.redb", "metadata.copy.redb"];

#[tokio::test]
async fn a_rollback_of_the_very_last_acknowledgement_is_refused() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let process = &service.cluster.coordinators[0].process;
    for batch in 0..3 {
        service.alice.skip(2 * batch).await.unwrap();
        process.freeze();
        let before = FILES.map(|file| fs::read(service.disk(file)).unwrap());
        process.thaw();
        service.submit(2 * batch + 1, batch).await.unwrap();
        let stopped = service.stop().await;
        let latest = stopped.records().await;
        stopped.release().await;
        for (file, bytes) in FILES.iter().zip(before) {
            fs::write(service.disk(file), bytes).unwrap();
        }
        let stopped = refused(&service, service.stop().await, "older than the bucket").await;
        stopped.set_all(&latest).await;
        stopped.start().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_to_the_archive_that_lands_after_a_restore_changes_no_answer() {
    const LATE: Duration = Duration::from_secs(25);
    let site = OnS3::start(ARCHIVING).await;
    let (service, sent) = (&site.service, Arc::new(OnceLock::new()));
    let (is_old, first) = (Arc::new(AtomicBool::new(true)), sent.clone());
    let is_held = is_old.clone();
    // So that the first write to be held up is of a batch.
    let (blobs, circuit) =
        (site.config.open().await.unwrap().1, key::circuit("alice", service.circuit));
    await_archive(&blobs, &circuit).await;
    site.bucket.meddle(move |request| {
        let is_late = request.starts_with("PUT /shardproof/archive/") && is_held.load(Relaxed);
        is_late.then(|| first.get_or_init(Instant::now)).map(|_| Meddling::Delay(LATE))
    });
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;
    service.alice.skip(1).await.unwrap();
    eventually("a write to the archive", async || sent.get().is_some()).await;
    site.coordinator().process.kill();
    is_old.store(false, Relaxed);

    // All of etcd is lost, so only the bucket can tell the restore of batch 0.
    let term = site.config.open().await.unwrap().0.lead("").await.unwrap();
    for (key, _) in term.scan("").await.unwrap() {
        term.commit(vec![Write::Delete(key)]).await.unwrap();
    }
    term.resign().await;
    assert!(run_on(&site.config, &["restore"]).await.status.success());
    site.coordinator().process.restart().unwrap();
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    assert_eq!(code(service.submit(0, 1).await), ErrorCode::Conflict);
    assert_eq!(service.proved(0, 0).await, proof);
    tokio::time::sleep(LATE.saturating_sub(sent.get().unwrap().elapsed())).await;
    assert_eq!(service.proved(0, 0).await, proof);
}

#[tokio::test]
async fn a_restore_does_not_replace_a_published_proof_with_what_a_copy_archived() {
    let service = Service::start(ARCHIVING).await;
    let (marks, stopped) = (service.blob("deployment"), service.stop().await);
    let copy = stopped.records().await;
    stopped.start().await;
    service.submit(0, 0).await.unwrap();
    let proof = service.proved(0, 0).await;

    // Only with the marks gone can a copy be restored that lacks the proof.
    let stopped = service.stop().await;
    let production = stopped.records().await;
    stopped.set_all(&copy).await;
    fs::remove_dir_all(&marks).unwrap();
    restore_with_loss(&service, stopped).await;
    service.submit(0, 1).await.unwrap();
    service.alice.skip(1).await.unwrap();
    service.await_archive(&key::job("alice", 0)).await;

    let stopped = service.stop().await;
    stopped.set_all(&production).await;
    refused(&service, stopped, "older than the bucket").await.release().await;
    for (why, folder) in [("two histories", marks), ("ended otherwise", service.blob("archive"))] {
        let output = run_on(&service.stores(), &["restore", "--accept-loss"]).await;
        assert!(String::from_utf8_lossy(&output.stderr).contains(why), "{output:?}");
        fs::remove_dir_all(folder).unwrap();
    }
    restore_with_loss(&service, service.stop().await).await;
    assert_eq!(service.proved(0, 0).await, proof);
    assert_eq!(service.alice.skip(1).await.unwrap().state, JobState::Skipped);
}

/// Calls that were refused may have been committed, and the rollback then takes them back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_shown_that_no_mark_holds_and_all_else_still_is() {
    let site = OnS3::start(SMALL).await;
    let (service, alice) = (&site.service, site.service.impatient("alice"));
    for batch in [0, 2] {
        service.submit(batch, batch).await.unwrap();
    }
    let proof = service.proved(0, 0).await;
    service.await_receipts(2).await;
    let is_mark = |request: &str| request.starts_with("PUT /shardproof/deployment/");
    site.bucket.meddle(move |request| is_mark(request).then_some(Meddling::Answer(403)));
    assert_eq!(code(alice.skip(1).await), ErrorCode::Unavailable);

    // The skip would publish batch 2.
    for _ in 0..2 {
        service.cluster.leader().await.unwrap();
        for batch in [1, 2] {
            assert_eq!(code(alice.status(batch).await), ErrorCode::Unavailable);
            assert_eq!(code(alice.proof(batch).await), ErrorCode::Unavailable);
        }
        assert_eq!(code(alice.cancel(1).await), ErrorCode::Unavailable);
        assert_eq!(alice.proof(0).await.unwrap().proof, proof);
        assert_eq!(code(alice.jobs(Some(0), 10).await), ErrorCode::Unavailable);
        assert_eq!(alice.jobs(Some(0), 1).await.unwrap().jobs.len(), 1);
        let page = alice.proofs(0).await.unwrap();
        assert_eq!((page.proofs.len(), page.next), (1, 1));
        assert_eq!(service.impatient("operator").receipts(0).await.unwrap().len(), 2);
        site.coordinator().process.restart().unwrap();
    }
    site.bucket.meddle(|_| None);
    service.proved(2, 2).await;
}
