//! What a restore leaves in the bucket if it is refused, or stops half way.

use std::fs;
use std::path::Path;

use shardproof_coordinator::{keys, records::key};
use shardproof_lab::cluster::Role;

use super::lost_bucket::{NO_WORKERS, lose_all_records, lose_the_bucket, run};
use crate::lone::run_on;
use crate::service::{Service, Shape, eventually};

const ARCHIVING: Shape = Shape { flags: "--recent-batches 1", ..NO_WORKERS };
const METADATA: [&str; 2] = ["metadata.redb", "metadata.copy.redb"];

fn lose_both(service: &Service) {
    lose_all_records(service);
    lose_the_bucket(service);
}

fn copy(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}

/// Both stores are lost. `tuesday` has skipped batch 0, and `wednesday` has acknowledged it. Each went
/// on from `monday`. The metadata store of `wednesday` is kept in the service's folder.
async fn service_with_two_histories() -> Service {
    let service = Service::start(ARCHIVING).await;
    let (stores, process) = (&service.stores(), &service.cluster.coordinators[0].process);
    run(&service, stores, 0, "backup --out monday").await;
    for batch in 0..4 {
        service.alice.skip(batch).await.unwrap();
    }
    service.await_archive(&key::job("alice", 2)).await;
    run(&service, stores, 0, "backup --out tuesday").await;
    lose_both(&service);
    run(&service, stores, 0, "restore --replace --accept-loss --from monday").await;
    process.restart().unwrap();
    service.submit(0, 0).await.unwrap();
    run(&service, stores, 0, "backup --out wednesday").await;
    process.kill();
    METADATA.iter().for_each(|file| copy(&service.disk(file), &service.folder.path(file)));
    lose_both(&service);
    service
}

fn bring_metadata_back(service: &Service) {
    METADATA.iter().for_each(|file| copy(&service.folder.path(file), &service.disk(file)));
}

async fn proves_batch_0(service: &Service) {
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.proved(0, 0).await;
}

/// The restore of `tuesday` fails once it has archived all but one of its jobs.
async fn stop_half_way(service: &Service) {
    let obstacle = service.blob(&format!("archive/{}", key::job("alice", 2)));
    fs::create_dir_all(&obstacle).unwrap();
    refusal(service, Some("tuesday")).await;
    assert!(service.blob(&format!("archive/{}", key::job("alice", 0))).exists());
    fs::remove_dir(obstacle).unwrap();
}

async fn refusal(service: &Service, backup: Option<&str>) -> String {
    let backup = backup.map(|it| service.folder.path(it));
    let mut words = vec!["restore", "--replace", "--accept-loss"];
    words.extend(backup.iter().flat_map(|it| ["--from", it.to_str().unwrap()]));
    let output = run_on(&service.stores(), &words).await;
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    String::from_utf8_lossy(&output.stderr).into()
}

#[tokio::test]
async fn what_a_refused_restore_copied_never_passes_for_another_historys_archive() {
    let service = &service_with_two_histories().await;
    for day in ["tuesday", "monday", "tuesday"] {
        run(service, &service.stores(), 1, &format!("restore --replace --from {day}")).await;
    }
    assert!(!service.blob("archive").exists());
    run(service, &service.stores(), 0, "restore --replace --accept-loss --from wednesday").await;
    service.cluster.coordinators[0].process.restart().unwrap();
    proves_batch_0(service).await;
}

#[tokio::test]
async fn the_right_metadata_store_is_restored_after_a_refusal_even_if_it_is_damaged() {
    for is_damaged in [false, true] {
        let service = &service_with_two_histories().await;
        run(service, &service.stores(), 1, "restore --replace --from tuesday").await;
        bring_metadata_back(service);
        if is_damaged {
            let stopped = service.stop().await;
            for key in ["terms", "copy/terms"] {
                stopped.set(key, Some(vec![1])).await;
            }
        }
        let restore = "restore --replace --accept-loss --from wednesday";
        let restored = run(service, &service.stores(), 0, restore).await;
        assert_eq!(restored["floors"]["alice"], 0);
        service.cluster.coordinators[0].process.restart().unwrap();
        // A damaged store leaves its live jobs in doubt.
        if is_damaged {
            service.alice.retry(0).await.unwrap();
        }
        proves_batch_0(service).await;
    }
}

#[tokio::test]
async fn a_restore_that_has_begun_on_the_archive_must_be_finished_with_the_same_backup() {
    let service = &service_with_two_histories().await;
    stop_half_way(service).await;
    assert!(refusal(service, Some("wednesday")).await.contains("an unfinished restore"));

    // The other history's metadata store turns up, and is restored alone or with the common ancestor.
    bring_metadata_back(service);
    for backup in [None, Some("monday")] {
        assert!(refusal(service, backup).await.contains("an unfinished restore"));
    }
    METADATA.iter().for_each(|file| fs::remove_file(service.disk(file)).unwrap());
    let restore = "restore --replace --accept-loss --from tuesday";
    assert_eq!(run(service, &service.stores(), 0, restore).await["floors"]["alice"], 3);
}

#[tokio::test]
async fn the_claim_of_a_restore_that_has_finished_refuses_no_later_one() {
    let service = &service_with_two_histories().await;
    stop_half_way(service).await;
    let (claims, kept) = (service.blob("restoring"), service.folder.path("claims"));
    copy(&claims, &kept);
    run(service, &service.stores(), 0, "restore --replace --accept-loss --from tuesday").await;
    drop(fs::remove_dir_all(&claims));
    fs::rename(&kept, &claims).unwrap();
    run(service, &service.stores(), 0, "restore --replace --accept-loss --from monday").await;
}

#[tokio::test]
async fn an_old_copy_of_the_bucket_goes_on_after_a_later_backup_was_refused_there() {
    let service = &Service::start(ARCHIVING).await;
    let (stores, process) = (&service.stores(), &service.cluster.coordinators[0].process);
    service.alice.skip(0).await.unwrap();
    process.kill();
    let monday = service.folder.path("monday");
    copy(&service.disk("blobs"), &monday);
    process.restart().unwrap();
    for batch in 1..5 {
        service.alice.skip(batch).await.unwrap();
    }
    service.await_archive(&key::job("alice", 2)).await;
    service.submit(5, 5).await.unwrap();
    run(service, stores, 0, "backup --out tuesday").await;
    fs::remove_dir_all(service.folder.path("tuesday/_uploads")).unwrap();
    lose_both(service);
    fs::remove_file(service.disk("seen-marks")).unwrap();
    fs::rename(monday, service.disk("blobs")).unwrap();

    run(service, stores, 1, "restore --replace --from tuesday").await;
    assert!(!service.blob(&format!("archive/{}", key::job("alice", 1))).exists());
    let alone = run_on(stores, &["restore", "--replace", "--accept-loss"]).await;
    assert!(alone.status.success(), "{alone:?}");
    process.restart().unwrap();
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();
    service.submit(1, 1).await.unwrap();
    let proof = service.proved(1, 1).await;
    for batch in 2..5 {
        service.alice.skip(batch).await.unwrap();
    }
    service.await_archive(&key::job("alice", 2)).await;
    assert_eq!(service.proved(1, 1).await, proof);
}

#[tokio::test]
async fn a_refused_restore_revives_no_retired_circuit() {
    let service = &Service::start(NO_WORKERS).await;
    let (stores, shard) = (&service.stores(), keys::key(service.cut_key().await.chunks[0].shard));
    run(service, stores, 0, "backup --out monday").await;
    service.alice.retire(service.circuit).await.unwrap();
    eventually("the deletion", async || !service.blob(&shard).exists()).await;
    lose_all_records(service);
    run(service, stores, 1, "restore --replace --from monday").await;
    assert!(run_on(stores, &["restore", "--replace", "--accept-loss"]).await.status.success());
    service.cluster.coordinators[0].process.restart().unwrap();
    assert_eq!(service.alice.circuits().await.unwrap(), []);
}
